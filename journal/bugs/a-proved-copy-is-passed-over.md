# `resume --accept screened` passed over a proved copy of the same step

**Seen.** Once, on a loaded machine, a test's two `resume` commands differed after a proof: `--accept screened` gave the unproved checkpoint, and `--accept best` its `clean` copy. 24 runs on four shared cores did not repeat it.
With every seventh `fdatasync` delayed by 6 s under `strace`, six of seven did.

**Wrong guesses.** First, that a command had timed out as the ledger started; a start of 92 s still answered. Then, that an own service took a stalled write for quiet, and answered early. We built that fix, and the test failed as before, so it is undone.

**Cause.** On the slow disk the job's service ended before it had certified anything, and the verifier's reports were then read before the run's. Of one step's checkpoints, the one that was certified last was offered.

**Fix.** Of those, the best grade is offered. Only the answer is sorted, so that nodes of two releases still evict alike. `TestOfOneStepsCheckpointsTheBestIsOfferedThoughItWasCertifiedFirst` fails without it.
