# A later doubt did not reach a run with another service

**How it showed.** A one-machine run began from another's `screened` checkpoint. Then the first run's host became a lone suspect, and the second run's checkpoints were still recommended.
It was left open by [an earlier fix](a-later-dissent-does-not-reach-a-new-run.md), for a bug that an independent review found.

**Found by** an independent review of the fix that it follows.

**Cause.** Each such run has a service of its own, and neither ledger has the other's entries. A run that the service did not know counted as one with nothing against it.

**Fix.** An origin now gives its run's folder and key. Jobs and verifiers already note their doubts and proofs there, so the new run's service reads those before each answer, and those of that run's own origins.
An unproved origin that it cannot follow is in doubt: if the folder is gone or cannot be read in three seconds, or if its run has another shared service, where any run's naming would count.
A copy of a run follows the original in the same way. A job now notes a faulty chip even if its own steps are all proved, since earlier training in the folder may not be.

To start the other service for each answer would need write access there, and would have a shared node run a ledger that a host chose.

**Test.** `test_a_doubt_reaches_an_heir_that_has_a_service_of_its_own` and the three after it, in `tests/torch/test_named_chips.py`. `TestAnOriginOfAnotherServiceIsFollowedByItsFolderOrElseInDoubt` in `cmd/replayaudit/launches_test.go`.

**Cost.** Once the first run's folder is moved or deleted, a run that began from an unproved checkpoint of it restarts only with `--accept-doubtful`, or with a link in the old place.
Any unanswered dissent there puts all earlier steps in doubt for the new run, as the folder does not say whether a second verifier made a lone suspect of it.
Each answer about such a run lists a few folders. Nodes that differ in what they can see may differ in this doubt. An origin has two new fields, which older nodes ignore.

**Still open.** A folder has no note of a dispute, so that of a proved origin still reaches only runs with the same service (`TestKnownBugADisputeDoesNotReachAnotherService`).
Only the other service knows of it, and this one has neither its address nor a credential for it.
A node that cannot see the origin's folder also missed a doubt that is noted only there. [That is mended](a-node-that-sees-no-folders-misses-an-origins-note.md).

**Closed** for disputes too by [a later rule](../an-origin-that-cannot-be-followed.md).
