# A reader copied a doubt that was being written

**Who found it.** CI, in `TestEveryNodeDoubtsTheStepsOfAChipThatAnotherRunNames` and `TestEveryNodeSaysTheSameOfARunWithSeveralOrigins`.

**How it showed.** "Gave up waiting until the node is current", after 60 s. That was first taken for a slow cold start. But the full log of the first test has all three nodes ready within two seconds, and then a data race on the leader. The tests run nodes with `halt_on_error`, so that node exited. We lack the second test's log.

**Cause.** A node's readers share a lock, and the first that needs a checkpoint's doubt works them all out. `BeganAgain` needs no doubt, so it did not wait for that. But it called `FirstAttempt`, whose receiver was a value, and the copy read the doubt. The copy was thrown away, so no answer was wrong.

**Fix.** Every method of a `Checkpoint` takes a pointer.

**Test.** `TestNoReaderTouchesADoubtThatAnotherIsWorkingOut` calls each of the judge's readers that it can find arguments for, beside a refresh, under the race detector. Without the fix only `BeganAgain` fails.

**Cost.** None.
