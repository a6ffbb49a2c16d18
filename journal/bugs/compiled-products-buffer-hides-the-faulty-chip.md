# A wrong product in a compiled graph only made a suspect

**How it showed.** In `make gpu-check`'s rehearsal, a compiled job with activation checkpointing caught a wrong product and redid the step, but named nobody. The eager job named the chip.
A suspect's next wrong product in a compiled job did not name it either.

**Cause.** A chip is named only if replays had its inputs. A compiled graph passes each product a buffer for its result, and we counted that buffer's old bytes among the inputs. They differ in every run.

**Fix.** `Call.inputs` leaves out a product's `out`. If that memory is an operand too, it still counts as one.

**Test.** `tests/torch/test_compiled_products.py`.

**Cost.** None. The hash that names such a call has changed.
