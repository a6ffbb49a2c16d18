# A check of the tests that the fixes changed

A model that wrote none of the changes read every change to an existing test from 61696d4a to bbe64a36, the one altered copy of a bug's script, and the settings, flags, commands and messages added since 9e0bf51e, and ran nothing.

| Test | Change | Finding |
|---|---|---|
| `test_a_change_that_two_breaks_in_a_row_have_skipped_is_not_lost` | Added as an expected failure, with breaks in step 2. With its fix, the breaks moved to step 5 and the mark went | **Weaker.** The fix learns nothing from step 1, which is sampled. So breaks in step 2 should still give wrong bits, as they probably did at 9e0bf51e. They do, and that case is again an expected failure and a known issue |
| `tests/deployment/upgrade.sh`, its crashes | Each waits 15 s first | **Weaker timing.** No crash can fall within a background save, and the check depends on the clock |
| The script of Lightning's wrong average that a look back cleared | Its copy leaves out the fault that names the chip, which no longer strikes | **Weaker.** It shows that the save catches the average, and tries no look back. `test_a_callbacks_average_keeps_the_doubt_of_the_step_that_saves_it` tries one, with a script's own callback |
| `test_a_job_that_is_preempted_between_its_checkpoints_goes_on_by_itself`, `test_a_rate_that_has_changed_by_hand_before_may_have_missed_a_change` | One lost its long interval, and the other its middle start | Were weaker, and are restored. The long interval is the case in which short jobs never advanced |
| `test_without_reruns_a_wrong_activation_that_is_recomputed_is_not_applied` | A new expected failure | Deliberate: without a rerun, that alarm also accused healthy hosts. At first it passed on any outcome, and it is now strict |
| `TestNodesStartAndStopThoughTheirMarksHang` | One of three marks stays readable | Deliberate: with no mark, a cold start waits. A new test restores the case in which all hang and one node runs |
| The other changed tests in `test_leaving_the_loop.py` | A left turn is saved and passed over. A checkpoint's name replaces `accept_left_turn`. A loader that is drawn ahead is refused at the first start | Deliberate. They check the restart's step or its refusal, and two more compare its bits. Three expected failures became tests that must pass |
| `test_between_steps.py`, and `Trainer`'s evaluation in `test_look_back.py` | The 32 cases of reading source are gone, with the plateau scheduler and the loading of a state. Clearing needs a declaration, or no metric to go by | Deliberate: every score keeps the doubt, and those three checks are deleted |
| `test_old_logs.py` | Two tests of deletion became one that nothing is deleted | Deliberate: a proof may need any step log |
| `test_doubtful_exports.py` | `deliver`'s refusal no longer names the fault's step | Deliberate: it refuses any run that has only stopped |
| `test_importing.py` | An import may replace two more functions | Deliberate: distributed checkpoints are followed |
| `TestWhatTheJobHasWithdrawnIsNotOfferedBeforeTheServiceHearsOfIt` | Exit code 1 for 0, with the same path | Deliberate: `supervise` does not succeed during a doubt |
| `TestAFaultySparesLeadWithdrawsNothing` | One lead and no difference, for no record | Deliberate: leads are recorded first |
| `TestOldStepsAreExcusedOnlyFarBeforeTheEarliestError` | Steps are excused after 20,000 matches before a gap | Deliberate: a gap is planned for like an error |
| `test_log_choice.py` | 45,000 steps for 25,000 | Deliberate: the log is longer |
| `test_a_proof_covers_what_a_callback_saves` | All ranks err, where only rank 0 did | As strict. Only the proof can see that, and `test_endings.py` has rank 0 alone |
| `test_budget.py`, `test_shed_checks.py` | Floors of 79% and 80%, for 57% to 67% | Stricter |
| `TestLostRecordsOnlyWidenDoubtsAndWithoutLossTheyAreExact` | 2,000 seeds for 600. A woken job has its own ancestry, and may lose records | Stricter. The seed that failed led to a fix in the judge |
| `test_synthetic_hosts.py` and its list of fields | Two new fields are expected, and a third from the log's thread is left out | As strict. Every earlier field is still compared |
| `asking_jobs.py`, `test_lost_look_back.py`, `test_odd_exports.py`, `test_background_read_backs.py`, `delivery_test.go`, `etcd_test.go`, `slow_disk_test.go`, the rest of `upgrade.sh` | Probes, stand-ins and set-up follow the code | As strict |
| Other existing tests | Only gain cases or assertions. One average is larger | As strict, or stricter |
| Tests of object stores, and the checker's rule for their outages | Deleted with that feature. One sample folder has a path for its URL | Deliberate. Shared tests keep their half for file systems, and three new files test locks, failed reads and plain files |
| `TestSerialsAreNeverProse` | Added and deleted | Its fix was taken back, as the bug did not repeat |
| Four other new expected failures, in `test_endings.py`, `test_progress.py` and `test_woken_jobs.py` | They show open bugs | All are strict, and none replaces a test that passed |
| Features | No new flag, command or call. One new setting, `evaluations_only_reported` | None. That setting is the way on from a safe default. The new fields serve fixes, and `examples/supervised/torchrun.sh` is only an example |
