# A fault in a compiled kernel that only one stage has names nobody (open)

**How it showed.** A pipeline's last stage had a compiled kernel that no other stage had, and its chip repeated an error in it. With three replicas the chip was named.
With two, the job stopped with both replicas as suspects. With one, no sample saw the error, and the job ended with `screened` checkpoints.
With `REPLAYAUDIT_COMPILE_FOREIGN=1` the chip was named with two replicas and with one.

**Cause.** It is the price of [running no foreign code unasked](bug-export-runs-code-from-a-saved-call.md): a witness abstains on a kernel that its own graphs lack.

**What was tried.** Only its source can repeat a kernel's bits, and that source can do anything, so no witness can both replay it and distrust its host. To refuse the job
would stop healthy ones whose ranks merely differ in a shape. The checkpoints now list such kernels among what their checks do not see, and name the variable.

**Test.** `test_a_lane_that_is_stuck_in_one_stages_kernel_names_its_chip` in tests/torch/test_split_replicas.py is expected to fail. Beside it is `test_checkpoints_say_that_witnesses_lack_a_kernel`.
