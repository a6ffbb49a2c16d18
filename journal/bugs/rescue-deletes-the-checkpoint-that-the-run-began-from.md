# A rescue deleted the checkpoint that the run began from

**How it showed.** A `Trainer` job took up the audit at checkpoint-50. A sample failed, the rescue rotated checkpoint-50 away, and the
rescue was withdrawn.

**Cause.** That checkpoint had no certificate, so nothing pinned or offered it.

**Fix.** It is never deleted, and is moved aside if its name is used again. Two hosts hash it, and it is certified as an attempt of its own,
in which no chip took part, so no doubt withdraws it. Nothing is written into it.

**Test.** `tests/torch/test_keeping.py::test_trainer_keeps_the_checkpoint_that_a_run_began_from_and_no_doubt_withdraws_it`, and
`test_the_checkpoint_that_a_run_began_from_outlasts_its_name`

**Cost.** One checkpoint stays on disk, and is read twice more at the first start. Training begins with attempt 2. One with no file at its
top level is kept but not offered.
