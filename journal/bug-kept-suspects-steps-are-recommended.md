# A lone suspect's later steps were recommended

**How it showed.** A job on one host stopped at an alarm, and was started again on that host from step 0, or from a proved checkpoint.
`resume` recommended its new checkpoints without a mark, though the suspect had trained them.

**Cause.** The doubt ended with the attempt of the case. A named chip's later attempts were in doubt, but not a suspect's.

**Fix.** Every host reports a checkpoint. When such a report comes from the host of a lone suspect, the judge puts that attempt in doubt.
The job also notes it in the run's folder, in case that host is cut off. Only the judge knows of a suspect that two verifiers agree against.

**Test.** `tests/torch/test_named_chips.py::test_nor_one_that_a_lone_suspect_has_trained_since`, and the judge's transcript `kept-suspect.txt`.

**Cost.** One entry for each such attempt, with a new field. After one alarm, every restart of a job on one host needs `verify` or `--accept-doubtful`.
