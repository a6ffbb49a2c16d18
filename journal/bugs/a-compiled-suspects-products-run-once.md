# A suspect in a compiled job ran its products only once

**How it showed.** An independent review made one product of a suspect wrong in its last bits. The eager job named the chip. The compiled job raised no alarm, and applied the result.

**Cause.** A suspect runs a product again after its checksum, unless the product has overwritten an input. We asked only whether it writes an argument, and a compiled graph passes every product a buffer for its result.

**Fix.** `Call.writes_an_input` leaves that buffer out, unless it shares an operand's memory.

**Test.** The last case in `tests/torch/test_compiled_products.py`.

**Cost.** Such a suspect now computes each product twice, as an eager one does.
