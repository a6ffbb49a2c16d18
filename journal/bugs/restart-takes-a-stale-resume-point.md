# A restart took a stale answer

**How it showed.** A job that reached only a cut-off node resumed from a checkpoint that the majority had disputed.

**Cause.** `resume` prints a stale path and exits with 5. The library looked only at the output.

**Fix.** It takes a path only with exit code 0.

**Test.** `test_a_stale_answer_is_not_taken` in `tests/torch/test_restarts.py`.

**Cost.** A job cannot restart while its nodes have no majority, unless a person gives the path.
