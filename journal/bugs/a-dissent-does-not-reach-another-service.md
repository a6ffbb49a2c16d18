# A verifier's dissent did not reach a run with another service

**How it showed.** A one-machine run began from another's `screened` checkpoint, which `verify` then refuted. `resume` still gave the second run's corrupt checkpoints, and its restart trained on.

**Found by** an independent tester of [the fix that follows an origin by its folder](a-later-doubt-does-not-reach-another-service.md).

**Cause.** `verify` deleted the dissent's note once the first run's service had heard of it, and the second run's service has only the notes. Nor did any note say that a checkpoint's own contents differ, which a later checkpoint's proof does not answer.

**Fix.** The note moves to `dissents/`, until a proof covers its steps. A checkpoint whose contents differ gets a note in `refuted/`, which only its own proof deletes. A job that `verify` has started cannot write there, so it lists them in its proof's folder, and the command passes them on. Only a service that follows the run by its folder heeds these two.

**Test.** `TestADissentReachesARunOfAnotherServiceThoughItsOwnHasHeardOfIt` and `TestAnOriginOfAnotherServiceIsFollowedByItsFolderOrElseInDoubt` in `cmd/replayaudit`; `TestOnlyItsOwnProofTakesBackTheNoteOfARefutedCheckpoint` in `internal/proof`; `test_the_folder_says_so_to_other_runs_services_until_its_own_proof` in `tests/torch/test_verify_files.py`.

**Cost.** Two more folders. Until it is answered, a dissent puts in doubt such a run that began from any unproved checkpoint of those attempts, even one from before the step that differs. Dissents that an earlier release has deleted stay unknown.
