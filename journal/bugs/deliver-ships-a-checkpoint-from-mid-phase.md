# `deliver` took a checkpoint from mid-phase for the final model

**Found by** an independent review of recovery.

**How it showed.** A script with phases of 20 and 60 steps restarted from step 40, and died at 47. `deliver` gave step 40.

**Cause.** The first phase reported that training was finished, and the second reported nothing before its first save.

**Fix.** A loop that is loaded past its own end finishes nothing. And `deliver` refuses if the run's folder shows that a later attempt has begun to train.

**Tests.** `test_a_phase_that_a_restart_passes_over_finishes_nothing`, `test_the_end_of_a_first_phase_is_not_delivered_once_the_next_has_begun`.

**Cost.** A finished run that is started again with fewer steps needs `--step`.

**Left.** Between two phases, nothing shows that another is to come. `test_a_crash_between_phases_delivers_nothing` is expected to fail.
