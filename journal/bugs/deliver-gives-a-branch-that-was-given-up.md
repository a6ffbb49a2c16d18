# `deliver` gave a branch that the run had given up

**Found by** independent reviews of checkpoints and of the tools. A run went back, and trained on with another rate. `--step 10` gave the old branch's clean copy. And if the new branch's last checkpoint was damaged, plain `deliver` gave the old branch's end, and `verify` called the run clean.

**Cause.** Only steps were compared.

**Fix.** `--step` passes over a checkpoint if the training that led to the newest one took that step in another attempt, and is not known to have had the same state. Without it, the offer must have the state of the newest checkpoint, usable or not.

**Test.** `TestOnlyTheStepsThatLedToTheNewestCheckpointAreTheRunsOwn`.

**Cost.** One more listing. A step that was given up and taken again can no longer be delivered.

**Left.** The listing does not show where an attempt began that saved nothing. It is taken to follow the one before.
