# Generating kernels for witnesses could end a healthy job

**How it showed.** An independent review gave Inductor a pass of the script's own that held a lock. The audit raised `TypeError` at the first compiled graph.
And a witness whose compiler's cache was on a full disk raised `OSError`.

**Cause.** To [list a graph's options](a-kernels-own-flags-get-a-healthy-chip-named.md), the audit made a deep copy of all of Inductor's settings. A witness abstained only on the errors that operators raise.

**Fix.** Only the options on the short list are read. A witness abstains on any error from the compiler.

**Test.** `test_a_scripts_own_compiler_pass_does_no_harm` and `test_a_witness_may_have_its_own_cache_and_abstains_if_that_is_full` in tests/torch/test_compiled_kernels.py. **Cost.** None.
