# A run's former own service hid what its shared one knew

**How it showed.** A run began on one machine, with a service of its own, and went on with a shared one. That put its checkpoint in doubt, as another run named one of its chips. A new run began from the checkpoint all the same.

**Found by** an independent tester.

**Cause.** If the other run's folder had a service of its own, only that was asked. The new run's service likewise took that folder's notes for all that there was to know.

**Fix.** A start asks both services, and heeds a mark from either. Each start with a shared service leaves `launches/shared-service`, and the notes of such a folder are no longer taken as complete.

**Test.** `test_a_former_own_service_hides_no_doubt_of_the_shared_one_from_a_new_run` and `test_a_folder_shows_that_its_run_has_had_a_shared_service` in `tests/exact/test_restarts.py`; `TestAFormerOwnServiceDoesNotSpeakForARunThatHasHadASharedOne` in `cmd/replayaudit`.

**Cost.** A start from a one-machine run's checkpoint is refused while the new run's shared service does not answer. Starts by an earlier release have left no such file.
