# A fault after a restart within an epoch was withdrawn from the wrong step

**How it showed.** The generated jobs found it. A Lightning job restarted after step 6, and had a fault in step 11. The proof from the copy of step 6 only refused, and the one from step 0 withdrew from step 7.

**Cause.** A copy from within an epoch always counted as an inexact start, even where the run itself had gone on from it, and had lost the same.

**Fix.** A step log says whether its start lost its position. If the verifier's start is alike, and its first step matches with the same batch, a later difference is a dissent.

**Test.** `test_a_fault_after_a_restart_within_an_epoch_is_withdrawn_from_its_step`.

**Cost.** None.
