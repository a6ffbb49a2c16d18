# A loop that began from another run's `clean` copy could not be proved

**How it showed.** `verify` refused, and blamed a missing step log. Nothing was withdrawn.

**Found by** an independent tester who attacked the last fixes.

**Cause.** A proof looked for its start only in the run's own folder.

**Fix.** If the run's origin is another run's `clean` copy, a proof may begin there. As with any copy, its files are checked, and its state must be the one that the step log began with.
The run's first step may have had no record of DDP's buckets, and the one that it made later could round otherwise. So a step log says whether its launch found one, and the verifier does as the run did.

**Test.** `test_a_run_that_began_from_anothers_clean_copy_can_be_proved` in `tests/torch/test_named_chips.py`.

**Cost.** A step log has a new field, `found_buckets`. A run that an earlier release began in this way is still refused, and so is one whose origin's copy is gone.
