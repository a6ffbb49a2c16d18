# A copy from within an epoch excused a fault that showed on one chip

**How it showed.** A Lightning proof from such a copy matched one step, and then differed on one host. It only refused, and the try from step 0 was refused for an edit of the script. The corrupt checkpoint stayed on offer.

**Found by** an independent review of the PyTorch jobs.

**Cause.** An inexact start put off every dissent until an earlier start had been tried.

**Fix.** Once a step has matched, a difference in one rank's claim withdraws at once. The earlier start is still tried, and gives the checkpoints back if it succeeds.

**Test.** `test_one_chips_fault_withdraws_though_only_an_inexact_start_is_left`.

**Cost.** None.

**What is left.** A difference on several ranks still waits for the earlier start. A lost position gives healthy jobs just that.
