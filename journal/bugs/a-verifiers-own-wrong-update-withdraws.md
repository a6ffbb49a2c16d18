# A verifier's own wrong update or sum withdrew a healthy run

**How it showed.** An independent check of the promises gave a verifier a fault, and a sound run was withdrawn. [Reruns](verify-takes-every-difference-for-a-fault.md) mended that only for the values that a rank computes in its gradient.

**Cause.** A verifier ignored its own checks.

**Fix.** It refuses if, in the very step that differs, its update fails a check, its replicas differ, a sum is wrong, or its state has changed at rest. An update cannot be run again, so those checks stand in for a rerun. Two limits keep this from hiding a fault of the run. A wrong sum or update explains no value that a rank had computed before it. And once a check has failed in a step that matched, the checks explain nothing more.

**Test.** `test_a_verifier_whose_own_update_is_wrong_withdraws_nothing`, `test_a_verifiers_wrong_update_excuses_no_wrong_gradient_of_that_step` and `test_nothing_on_the_verifiers_side_is_held_against_a_sound_run`.

**Cost.** None.

**What is left.** A verifier's error that passes its checks and that its reruns repeat, or other files. That leaves the same evidence as an error of the run, so withdrawing is the safe side.
