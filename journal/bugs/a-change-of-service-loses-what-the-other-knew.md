# A run that changed its service lost what the other one knew

**How it showed.** A run that had its own service went on under a shared one. Then `resume` recommended, in six ways, what it should not have:

1. the descendants of a checkpoint that a verifier had withdrawn before the change;
2. asked without `REPLAYAUDIT_SERVICE`, a checkpoint that was withdrawn after it;
3. steps of a chip of the first start, which the shared service had since named;
4. the descendants of another run's refuted checkpoint, if the folder had been moved before the change;
5. the descendants of a withdrawn checkpoint, in a folder that was moved to another cluster;
6. a run that began from a withdrawn checkpoint, once the other run had come to its service.

A job also trained on a chip that its own service had named.

**Found by** an independent tester of the core.

**Cause.** Each service has only its own part of such a run. A dissent's note was no longer sent once one service had heard of it. The starts of a run that was always on one host were taken as known. And a moved run noted its origin's origin only if its service of that time did not know it. The third and fourth came with earlier fixes.

**Fix.** In a folder that has had both kinds of service, the dissents that were heard count too, for the run and its heirs. So they do at a start from a checkpoint that no service lists. A job asks its former service about the chips that it has convicted. The folder notes each attempt that has a shared service, and such a start sends the chips of the attempts before it that had none. While the newest start is one, the run's own service recommends nothing, and says which to ask. A restart from a refuted checkpoint under the other service is refused. A moved run always notes both origins.

**Test.** `TestADissentThatAnotherOfTheRunsServicesHeardStillWithdraws` and `TestADissentThatAnotherServiceHeardStillReachesTheRunsHeirs` in cmd/replayaudit/dissents_test.go; `test_a_shared_service_is_told_of_the_starts_that_had_the_runs_own` and `test_a_new_run_is_refused_a_checkpoint_whose_dissent_only_another_service_has_heard` in tests/exact/test_restarts.py; `test_a_chip_that_a_jobs_own_service_named_is_still_refused_under_a_shared_service`, `test_a_runs_former_own_service_recommends_nothing_once_it_has_had_a_shared_one` and `test_a_run_that_moves_to_a_shared_service_tells_it_of_its_origin` in tests/torch/test_named_chips.py.

**The first fix** noted only the last attempt before the first shared service. Another tester showed that one refused start then stopped a healthy run and hid its later chips, that a run which went back and forth hid them too, and that a refuted checkpoint still got through. `test_a_run_does_not_go_on_from_its_refuted_checkpoint_under_another_service` shows the last.

**Since.** A new run under a shared service that began from such a run's checkpoint was recommended though a chip of those steps had been named and repaired in between, since it dated them by its own start. It now sends their starts too (`test_a_shared_service_is_told_of_the_earlier_starts_of_the_run_that_a_job_begins_from` in tests/exact/test_restarts.py).

**Still open.** A shared service does not know the former one's proofs, so a note of a named chip's steps puts in doubt even the descendants of their `clean` copy. That is a needless stop, and one more proof ends it. No fix was tried: it would have to take a proof on the folder's word. `TestKnownBugAProofOfARunsFormerServiceAnswersNoNote` shows it.

**Cost.** To go back to its own service, a run needs a checkpoint's path. `attempts/` has a further file for each attempt with a shared service.
