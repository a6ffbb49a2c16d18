# A named chip's earlier error was recommended

**How it showed.** A chip erred where no check looks, and was named for another error some steps later. `resume` gave a checkpoint that held
the first error, and exited with 0. A job whose later checkpoints were all withdrawn went back to checkpoint 0 without a word.

**Cause.** A naming only marked the chip's unproved checkpoints as doubtful, and left them on offer. A lone suspect's got no mark at all.

**Fix.** One function of the service, `newest`, decides for every job and command. It gives no checkpoint that holds an unproved step of a chip that
is named or the lone suspect, in any attempt since the chip joined, and not step 0 in its place. The ways on are `verify` and `--accept-doubtful`
(`REPLAYAUDIT_ACCEPT_DOUBTFUL=1`). That option takes a withdrawn checkpoint only if no other comes after step 0, and never a tainted one.
The job also notes the doubt in the run's folder. Commands send such notes with their question, so the rule holds before the case has reached the service.

**Test.** In `tests/torch/test_named_chips.py`, `test_no_unproved_step_of_a_named_chip_is_recommended` and `test_no_unproved_step_of_a_lone_suspect_is_recommended`. In
`cmd/replayaudit/doubts_test.go`, `TestNoUnprovedStepOfAFaultyChipIsRecommendedWithoutAnOrder` and the two tests after it.

**Cost.** A `screened` or `sampled` job no longer restarts by itself after a naming, unless a `clean` checkpoint exists, or one from before the chip joined.
A proof takes as long as the unproved steps did. The same holds after a one-off error that a job has redone, if one host was its only suspect, and so after
any alarm in a job on one host. Up to three more checkpoints are pinned. `NewestClean` has new fields, which older nodes ignore.
