# `Audit(verify=...)` got no private view of the files

**How it showed.** A script that gave the order as an option overwrote the run's logs as it proved a checkpoint.

**Cause.** Only the environment variable led to a view.

**Fix.** The option does too, from the audit's construction to its end. What such a script does before and after is its own affair, as it knows that it is a verifier. The variable takes precedence, so a script cannot point a verifier at another checkpoint.

**Test.** `test_a_verifier_that_gets_its_order_as_an_option_writes_nothing` in `tests/torch/test_verify_files.py`.

**Cost.** The option is refused in a process that may not mount.
