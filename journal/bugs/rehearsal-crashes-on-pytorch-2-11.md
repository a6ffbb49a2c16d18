# The rehearsal crashed on PyTorch 2.11

**How it showed.** The README's rehearsal ended with an `AttributeError` for `const_data_ptr`, on a version that pyproject.toml accepts.

**Cause.** That method came with 2.12. The injector called it, and the library fell back on `data_ptr`, which PyTorch takes for a write.

**Fix.** Both take the storage's address, which every accepted version gives without asking to write. `make test-oldest` runs the tests on 2.11.

**Test.** `test_memory_is_read_unnoticed_without_a_pointer_for_reading` in tests/torch/test_old_pytorch.py.

**Cost.** None.
