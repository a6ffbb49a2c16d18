# Megatron's asynchronous save lost all training

**How it showed.** The job trained until its first save, which was refused and wrote nothing.

**Cause.** Nothing tells the adapter earlier that saves will be asynchronous.

**Fix.** It saves at once, and returns an empty `AsyncRequest`, to which the script can add its own last steps.

**Test.** `tests/frameworks/test_megatron.py::test_an_asynchronous_save_is_written_at_once_and_certified`

**Cost.** Training waits for each write.
