# A lone suspect's later steps were recommended

**How it showed.** A job on one host stopped at an alarm, and was started again on that host from step 0, or from a proved checkpoint.
`resume` recommended its new checkpoints without a mark, though the suspect had trained them.

**Cause.** The doubt ended with the attempt of the case. A named chip's later attempts were in doubt, but not a suspect's.

**Fix.** The ledger has [each start's chips and hosts](chip-named-in-another-run-leaves-no-doubt.md), and the judge doubts every later attempt that had a lone suspect's host.
The job also notes it in the run's folder, in case the case is late. Only the judge knows of a suspect that two verifiers agree against.

A first fix waited for that host's own report of a checkpoint. An independent review found that it missed a host that was cut off, and one that became a suspect only after its reports were in.

**Test.** `tests/torch/test_named_chips.py::test_no_step_that_a_lone_suspect_has_trained_since_its_error_is_recommended`, and the judge's transcripts `kept-suspect.txt` and `kept-suspect-found-late.txt`.

**Cost.** After one alarm, every restart of a job on one host needs `verify` or `--accept-doubtful`.
