# A verifier on one host got no certificate, and blocked the next try

**How it showed.** The proof ran to its end, and nothing was certified. A second try was refused, because the checkpoint "had a proof".

**Cause.** The service ignores a single host's reports in a larger run, but the copy had been marked as proved.

**Fix.** Such a verifier is refused at its start, since its dissent would be ignored too. `verify` no longer goes by the mark.

**Test.** `tests/torch/test_verify_files.py::test_a_verifier_on_one_host_is_refused_and_leaves_nothing_behind`

**Cost.** None.
