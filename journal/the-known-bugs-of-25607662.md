# The known bugs of 25607662, and what became of each

A reading of that commit's documents, tests and journal listed 115 bugs, limits and leads. "Outside the model" means that it takes an attacker among the job's own hosts, or an operator's order. "Feature" means that it needs a new check or a new design, or speed work. Where a row has several cases, its expected failure shows one of them. A reason with † rests on the documents, and was not checked against the code.

| row | what | outcome | test | journal |
|---|---|---|---|---|
| 1 | A replaced ledger machine starts the cluster without its successor, when most disks are bad | attempted: mended if the successor is on or one list is corrected; the rest looks byte for byte like a power cut that must start | `TestASuccessorThatCallsIsHeededThoughNoDiskOrCommandLineKnowsIt`; `TestKnownBugAReplacedMachineCountsIfNoDiskRemembersItsSuccessor` | [entry](bugs/replaced-machine-answers-for-its-successor.md) |
| 2 | Empty or rolled-back disks in the majority, or a list without the other nodes, begin a new or old ledger | no fix: the same bytes and command lines as a first start or a power cut | `TestKnownBugAClusterWhoseDisksAreAllEmptyForgetsItsVerdicts` | [entry](what-is-left-for-operators.md) |
| 3 | A verifier on another machine can overwrite the run's files | mended for every Python that has the package and the variables; no fix for a shell's own commands or a job with neither variable, which looks like a restart | `test_a_script_that_never_imports_the_library_can_write_only_its_proof`; `test_a_remote_verifiers_shell_cannot_change_the_runs_files` (xfail) | [entry](bugs/a-remote-verifier-writes-before-its-import.md); [entry](trying-the-bugs-that-had-no-fix.md) |
| 4 | Megatron's and DeepSpeed's scripts delete their own checkpoints | no bug: the script deletes its own files, and neither adapter deletes any. `resume` checks the files, and gives no checkpoint that is gone | - | - |
| 5 | A large checkpoint that has rotted is recommended | mended | `test_a_job_that_finds_rot_falls_back_by_itself_and_the_service_learns_of_it` | [entry](bugs/resume-does-not-hash-a-large-checkpoint.md) |
| 6 | A chip that returns after weeks withdraws all since it left | attempted: a kept checkpoint for each departure mends it, but left 41 after 40 replaced hosts | `test_a_checkpoint_is_left_if_a_chip_fails_a_sample_long_after_it_left` (xfail) | [entry](trying-the-bugs-that-had-no-fix.md) |
| 7 | Step 0 is given in place of a lone checkpoint | mended | `TestStepZeroIsNotGivenInPlaceOfALoneCheckpointThatWasReported` | [entry](bugs/step-0-in-place-of-a-lone-checkpoint.md) |
| 8 | An override or a restore loses what came later | outside the model: an operator orders it, once the disks that held the later entries are gone | - | - |
| 9 | A one-off's evidence is lost before it reaches a disk | no fix: what is left equals a healthy crash, and a reserve is finite | `test_a_chip_that_dies_as_it_errs_once_is_named` (xfail) | [entry](trying-the-bugs-that-had-no-fix.md) |
| 10 | A thread that `threading` did not start gets a healthy chip named | mended for Python's threads; attempted for native code, whose threads' clocks do not tell it from PyTorch's workers | `test_a_thread_that_threading_did_not_start_is_noted`; `test_a_native_threads_write_during_the_update_names_nobody` (xfail) | [entry](bugs/a-rank-with-other-settings-is-named.md); [entry](trying-the-bugs-that-had-no-fix.md) |
| 11 | A hidden setting that changes only some kernels gets a healthy chip named | attempted: with that kernel among the fixed inputs the host is still drained, and a chip that really errs there is no longer named | `test_a_hidden_setting_of_a_backward_kernel_names_nobody` | [entry](trying-the-bugs-that-had-no-fix.md) |
| 12 | Halts and disputes are lost with a ledger or a change of service | mended, unless no agent can write in the run's folder | tests/exact/test_changing_service.py | [entry](bugs/halt-is-lost-with-its-ledger.md) |
| 13 | Reruns change state that the audit cannot see | mended for a `ContextVar` and a child process; open for a bare fork, a log, a cache's keys or Python's own settings, which no walk reaches | `test_a_count_in_a_context_variable_keeps_the_jobs_bits`, `test_a_count_that_a_child_process_keeps_keeps_the_jobs_bits`; `test_state_inside_python_itself_keeps_the_jobs_bits` (xfail) | [entry](bugs/reruns-change-a-context-variable.md); [entry](bugs/reruns-repeat-a-child-process.md) |
| 14 | A faulty network makes a healthy lone suspect | mended: 48% of such jobs fell to 0.2% on 4 hosts, and to 1.2% at most on any. It takes five faults there | `test_a_faulty_switch_whose_first_faults_strike_one_chip_gets_nobody_named` | [entry](bugs/faulty-network-makes-a-healthy-lone-suspect.md) |
| 15 | A verifier that errs, or has other arguments or seeds, withdraws a healthy run | mended for errors that its checks or reruns show, known settings and unseeded scripts; no fix for other files, which leave the same evidence as a fault | test_verify_arguments.py, `test_a_script_that_does_not_repeat_its_first_weights_withdraws_nothing`; `test_a_verifier_with_other_files_withdraws_nothing` (xfail) | [entry](bugs/a-verifiers-own-wrong-update-withdraws.md), [entry](bugs/an-extended-run-is-withdrawn.md), [entry](bugs/an-unseeded-run-is-withdrawn.md) |
| 16 | Hosts that add a few elements in another order withdraw a healthy run | mended by trials at the real length; no fix for a registered buffer's order or an older log, which look like a small error in a sum | `test_a_proof_whose_plan_differs_in_a_few_elements_withdraws_nothing`; `test_a_verifiers_other_order_in_a_registered_buffer_withdraws_nothing` (xfail) | [entry](bugs/a-plan-differs-past-the-trials-length.md) |
| 17 | An unmet race, a metric that does not repeat, or unsaved state withdraws a healthy run | mended earlier for races that reruns show and for unsaved state (retries; tests now seen to fail at 25607662); a framework's monitored metric that does not repeat is now refused, and withdraws nothing unless it steers a scheduler | `test_a_proof_goes_back_until_it_begins_where_the_run_did`, `test_a_score_withdraws_only_if_the_verifier_repeats_its_own` | [entry](bugs/verify-takes-every-difference-for-a-fault.md), [entry](bugs/a-metric-that-does-not-repeat-withdraws.md) |
| 18 | A race in one batch of the first sample stops the job | mended, for three hosts or more | `test_a_race_that_the_first_sample_sees_in_one_hosts_batch_stops_no_job` | [entry](bugs/a-late-race-stops-a-healthy-job.md) |
| 19 | The variable for doubtful checkpoints also gives unproved ones | mended; the flag itself is an operator's order | - | - |
| 20 | A named `clean` checkpoint escapes its doubt | mended | - | [entry](bugs/loads-escape-the-check-of-grade-and-doubts.md) |
| 21 | An heir of a refuted, unproved checkpoint is still offered as `screened` | mended for a dissent in a copy, and for an unseen folder whose job has not ended. No fix after its end: that looks like a sound origin that was deleted (expected failure). Evidence in an own service's spool: [attempted](bugs/limits-of-the-service-that-stay.md) | `TestADissentInACopyReachesThoseThatBeganFromTheOriginal`; `TestKnownBugAnHeirIsOfferedIfNobodySeesANoteFromAfterItsOriginsEnd`; `TestKnownBugEvidenceInAStoppedOwnServicesSpoolReachesNoHeir` | [entry](bugs/an-heir-is-offered-though-nobody-sees-its-origin.md) |
| 22 | Another run's naming casts no doubt on unheard starts, or under TLS on a renamed host; a suspect puts no other run in doubt | no fix under TLS, where a stranger can claim any serial, or for starts that nobody reported. Mended for another run's suspect, and for a start whose host's clock stays ahead | `TestOutsidersCannotPutARunInDoubtByNamingItsChips`; `TestKnownBugANamingUnderTLSMissesTheChipsStepsUnderAnotherHostName` | [entry](bugs/a-naming-misses-some-starts.md) |
| 23 | The same damaged data, or the same defect twice, is `clean` | outside the model: a replay compares two results, and equal errors leave nothing to compare | - | - |
| 24 | After an inexact clean copy a real fault is only refused | mended, also where the run itself restarted there | `test_a_start_that_is_known_to_be_inexact_hides_no_fault`, `test_a_fault_after_a_restart_within_an_epoch_is_withdrawn_from_its_step` | [entry](bugs/a-fault-after-an-inexact-restart-is-misplaced.md) |
| 25 | A fault in the step in which a timer first differs is never withdrawn | already gone, since proofs no longer compare variables; a guard test is added | `test_arguments_that_do_not_matter_excuse_no_fault`[mean, as a timer fires] | none |
| 26 | A second experiment in one output folder gets the first one's weights | mended for other files, modules, models, optimizers and schedules, and for variables and left-out options once the run has ended; before that, those cannot be told from a restart's | `test_experiments_that_differ_only_in_a_file_of_settings_are_told_apart`; expected failure `test_a_variable_that_builds_nothing_else_tells_an_unfinished_run_apart` | [entry](bugs/a-second-experiment-gets-the-first-ones-weights.md) |
| 27 | A job resumes just before a case arrives | no fix: it costs time, and the verdict reaches it later | - | - |
| 28 | A hidden setting makes a healthy lone suspect | no fix: a hidden setting and a chip that is wrong from the start give the same results on the fixed inputs | `test_a_hidden_setting_of_a_forward_kernel_makes_no_suspect` (xfail) | [entry](comparing-hosts.md) |
| 29 | A naming depends on the order of two cases | no fix: each answer is right for what was known, and verdicts are final | `TestKnownBugOrderMattersIfTheWorkersDidNotKnowOfTheNaming` | - |
| 30 | Past 64 attempts, sound checkpoints are withdrawn | mended | internal/judge/history_test.go | [entry](bugs/ancestry-ends-after-64-attempts.md) |
| 31 | On one host, a flaky chip passes for a racy script | no fix: there is no second host to ask. It is narrower than listed: a host whose `gelu` is flaky does fail `check`, and one that errs in the script's own numbers passes | `test_a_flaky_host_that_trains_alone_fails_its_check` (xfail) | - |
| 32 | A restart has other bits with TorchTitan's random numbers, or within a Lightning epoch | mended for the frameworks: generators are kept for TorchTitan, DeepSpeed and Megatron, and Lightning goes on at its next batch; not from an hpc_ckpt, in report-only jobs, or for a loader's own generator | `test_a_model_with_dropout_restarts_bit_for_bit`, `test_a_restart_within_an_epoch_has_an_unbroken_jobs_bits` | [entry](bugs/deepspeed-restarts-without-its-random-state.md), [entry](bugs/lightning-restarts-its-epochs-data.md) |
| 33 | A rolled-back folder reuses an attempt's number | mended for every job that knows of a service; without one it equals a plain restart | `test_a_job_without_a_credential_reuses_no_attempt_of_a_rolled_back_folder` | [entry](bugs/hosts-confirm-a-rolled-back-folder.md) |
| 34 | A former service's proof answers no note; an heir of another shared service's run is never recommended | first case mended. Second is a feature: services would have to ask each other (expected failure) | `TestAFrameworksProofUnderAFormerServiceAnswersANoteForItsDescendantsOnly`; `TestKnownBugAnHeirOfAnotherSharedServicesRunIsNeverRecommended` | [entry](bugs/former-services-proof-answers-no-note.md); [entry](bugs/an-outsider-poses-as-a-moved-run.md) |
| 35 | An older release's node can skip a verdict | no fix: it is that release's code | - | - |
| 36 | The guide said that the audit turns fill_uninitialized_memory back on | mended: the guide was wrong, and the code handles it being off | none (a document) | [entry](what-is-left-for-operators.md) |
| 37 | A variable far from any known name is ignored | mended: it is refused | `test_a_variable_that_nothing_reads_is_refused` | [entry](bugs/other-words-for-a-variable-are-ignored.md) |
| 38 | A crafted call from a job's own host reaches a witness's memory | attempted earlier, in five ways: only a sandbox is left; back in the README | `test_a_call_reaches_no_other_memory_of_a_witness` | [entry](bugs/a-crafted-call-reaches-other-memory.md) |
| 39 | Clients never learn of a revoked node key | no fix without a feature, a signed list that expires: a revocation changes nothing that a client has or sees | `TestKnownBugClientsAndEmptyNodesTakeARevokedNodesKey` | [entry](what-is-left-for-operators.md) |
| 40 | A node that lost its disk takes a revoked node's key until it has read the ledger | not tried: it needs that list outside the disk, or a new round in every cold start, in which a majority vouches for each peer | `TestKnownBugClientsAndEmptyNodesTakeARevokedNodesKey` | [entry](what-is-left-for-operators.md) |
| 41 | One member can hold a run up, and two can frame a third | outside the model: two hosts' agreeing replays are the brief's own proof, so two that lie have one † | - | - |
| 42 | An outsider can pose as a moved run | mended: it must prove the former token | `TestWhatIsFoundInAMovedRunReachesThoseThatBeganFromItBefore` | [entry](bugs/an-outsider-poses-as-a-moved-run.md) |
| 43 | Any host's credential reads all runs, and can fill the ledger | outside the model: it takes a host's credential, which `revoke` ends | - | - |
| 44 | A host chooses its chips' serials | outside the model: only a host can read its chips' serials, and `check --host` does not use them | - | - |
| 45 | Whoever can write in a folder or spool can delete evidence | outside the model: the job itself must write and delete there, and tags only show who wrote a record | - | - |
| 46 | Without TLS, tokens are readable | outside the model: the operator has turned TLS off, which beyond loopback takes `--insecure` | - | - |
| 47 | Compiling others' kernels runs their code | no bug: compiling a kernel is running its author's code, so it takes `REPLAYAUDIT_COMPILE_FOREIGN=1` or `--compile` | - | - |
| 48 | A host can have another run's marks apply to its own run | no bug: another user's heir has no token and must inherit; marks only add doubt, to the host's own run | - | [entry](bugs/an-outsider-poses-as-a-moved-run.md) |
| 49 | A one-off outside products is applied unseen at the default share | no fix within 5%: naming it 99 times in 100 takes a share of 68% | `test_a_one_off_outside_products_is_not_applied_at_the_default_share` | - |
| 50 | A very small error hides in a product's rounding | feature: a checksum rounds otherwise than its product, so only a second product sees less | `test_an_error_that_no_alarm_covers_is_not_applied` (xfail) | - |
| 51 | An error that repeats in one sum is applied between samples | no fix: its twin has the same error | `test_nor_is_one_that_repeats_in_just_one_sum_between_samples` | - |
| 52 | Some jobs' sums have only a coarse bound | feature: the bound is the worst that rounding can do, and grows with the ranks; only twins are exact, and those jobs have none | `test_a_changing_order_of_addition_hides_no_small_error`, `test_a_report_only_job_notices_a_small_error_in_a_sum` (xfail) | - |
| 53 | An exactly repeated error is applied until a sample | feature: a chip that repeats an error agrees with itself, so it takes another host's replay of every step | `test_an_error_that_no_alarm_covers_is_not_applied` (xfail) | - |
| 54 | A kernel that witnesses cannot build names nobody | feature: witnesses would have to run a peer's code, as in row 47, which needs a sandbox | `test_a_fault_in_a_kernel_that_witnesses_cannot_build_names_its_chip` | - |
| 55 | A job without reruns has weaker samples | feature: a rerun needs state that can be put back, and such a job's cannot | `test_a_sample_without_reruns_sees_a_wrong_custom_operator` (xfail) | - |
| 56 | Some kernels and messages are not checked | feature: only the operators in `overrides.py` are heard, and each further one needs a check of its own | `test_an_error_that_no_alarm_covers_is_not_applied` (xfail) | - |
| 57 | Some messages' damage is unseen | feature: a message is read when its handle says that it has arrived, and these give no such moment | `test_an_error_that_no_alarm_covers_is_not_applied` (xfail) | - |
| 58 | Work outside the gradient and update is not sampled | feature: the audit listens only in the gradient and the update; `verify` repeats the rest | `test_an_error_that_no_alarm_covers_is_not_applied` (xfail) | - |
| 59 | A wrong number on the one smaller shard passes | no fix: a number that differs from step 1 is compared only among equal shapes, since it may come from the shard's size, and that shard has no equal | `test_a_wrong_number_on_the_one_smaller_shard_is_noticed` (xfail) | - |
| 60 | A chip that errs on the fixed inputs is only a suspect | no fix: to name it would name the healthy host of row 28 | `test_a_chip_that_is_far_wrong_on_the_fixed_inputs_is_named` | [entry](comparing-hosts.md) |
| 61 | Faults in collectives or at rest name nobody | no fix: there is no work to replay, and a bad cable leaves the same records | `test_a_bit_that_flips_on_its_way_into_a_sum_names_its_chip`; `test_a_chip_that_keeps_damaging_messages_is_named` | - |
| 62 | Any thread keeps a wrong update from naming its chip | mended for idle threads on a CPU; no fix for one that runs meanwhile | `test_a_one_off_in_the_update_of_a_script_with_idle_threads_is_named` | [entry](bugs/an-idle-thread-excuses-a-wrong-update.md) |
| 63 | Rare faults in messages are traced late | no fix without more healthy suspects. Row 14's fix raised the misses on 4 hosts from 3.8% to 6.4%, or from 25% to 63% if probes bring no faults | `test_rare_faults_that_ignore_the_traffic_are_traced_in_time` | [entry](bugs/faulty-network-makes-a-healthy-lone-suspect.md) |
| 64 | Two stray faults delay that | attempted: to rely on chance alone mends it, but made a healthy host the lone suspect behind a faulty switch | `test_a_chip_is_singled_out_despite_two_stray_faults_elsewhere` | [entry](bugs/faulty-network-makes-a-healthy-lone-suspect.md) |
| 65 | Two bad senders of four are not both singled out | no fix: a faulty network also gives two of four hosts half of its faults. Row 14's fix lowered those singled out from 34% to 1.2% | `test_two_bad_senders_among_four_hosts_are_singled_out` | [entry](bugs/faulty-network-makes-a-healthy-lone-suspect.md) |
| 66 | Several kinds of caught error name nobody | feature: a name takes two replays of the wrong call, and these leave no call or no witnesses | `test_a_chip_that_always_errs_in_a_custom_operator_is_named` (xfail) | - |
| 67 | Coinciding faults in an exact update name nobody | feature: the total's checksum is all that says what the update was given, and it is wrong too. We could reproduce it only beside another chip's wrong sum; without that the chip was named | `test_a_chip_with_a_wrong_checksum_and_a_wrong_update_is_convicted` (xfail) | - |
| 68 | Fewer outliers are caught at scale | feature: the bar rises so that false alarms stay as rare as the share, and 480 names fill a case file | `test_other_ranks_false_alarms_hide_no_outlier` (xfail) | - |
| 69 | A crashed job cannot restart without the service | mended for PyTorch jobs: it goes on where an unbroken job would be; an exact job still needs a path | tests/torch/test_outage.py | [entry](bugs/a-crashed-job-waits-for-the-service.md) |
| 70 | Slow storage makes answers stale | mended | `TestACallerThatChecksTheFilesDoesNotWaitForSlowStorage` | [entry](bugs/slow-storage-makes-resume-stale.md) |
| 71 | A node rejoins slowly after a long history | speed work: every start of a node copies all entries | `TestKnownBugANodeWithASoundDiskCopiesTheWholeLedgerToRejoin` | - |
| 72 | The PyTorch library would not pass about 1,000 ranks | speed work: the audit's gloo group connects every pair of ranks, and its gathers have a row for each | `test_the_audit_does_not_connect_each_rank_to_all_others` (xfail) | - |
| 73 | The cost misses 5% | speed work, which was put off | `test_the_pytorch_audit_adds_at_most_5_percent` | - |
| 74 | A naming needs a proof of the whole run | feature: only a replay shows whether a named chip had erred before | `test_a_naming_leaves_a_checkpoint_without_a_proof_of_the_whole_run` (xfail) | - |
| 75 | A sum on different threads of different ranks hangs | attempted: twins on every thread mend it, but crash a job whose background thread sums | `test_nor_does_one_that_only_some_ranks_make_on_the_jobs_thread` | [entry](bugs/a-sum-that-only-some-ranks-watch.md); [entry](trying-the-bugs-that-had-no-fix.md) |
| 76 | On NCCL, a receive across a tally hangs | mended on a stand-in for the default group, never on GPUs; open for a group on which the job sums | `test_a_receive_that_stays_posted_across_a_tally_hangs_no_job`; `test_a_receive_that_stays_posted_on_the_group_of_the_jobs_sums_hangs_no_job` (xfail) | [entry](bugs/a-tally-waits-behind-a-posted-receive.md) |
| 77 | An order of addition that changes slightly, or late, stops the job | no fix: a wrong sum looks the same | `test_an_order_of_addition_that_changes_in_mid_run_stops_no_job` (xfail) | - |
| 78 | A `BlockMask` argument ends the job | mended | `test_a_job_with_a_block_mask_or_an_iterator_keeps_its_bits_and_its_alarms` | [entry](bugs/an-odd-argument-ends-the-job.md) |
| 79 | A race that shows after a sample has passed gets the job refused | mended, for three hosts or more | `test_a_race_that_first_shows_after_a_sample_has_passed_stops_no_job`; `test_a_late_race_on_two_hosts_stops_no_job` (xfail) | [entry](bugs/a-late-race-stops-a-healthy-job.md) |
| 80 | Shared state that first changes in a rerun gets the job refused | no fix: another thread's write looks like the rerun's | `test_shared_state_that_first_changes_in_a_rerun_stops_no_job` | - |
| 81 | A result that is written before its `wait` stops the job | no fix: a wrong sum looks the same | `test_nor_does_one_whose_result_is_written_before_its_wait` | - |
| 82 | Two ranks with their own numbers are stopped | mended for the update; no fix for a gradient's tensor that depends on the rank | `test_numbers_that_differ_from_the_first_update_on_stop_no_job`; `test_a_tensor_that_depends_on_the_rank_stops_no_job_of_two` (xfail) | [entry](bugs/two-ranks-with-their-own-numbers-are-stopped.md) |
| 83 | An error in a replay ends a report-only pipeline | attempted: ranks that take turns deadlock in the lockstep that mends other jobs | `test_so_does_one_whose_ranks_take_turns` | [entry](bugs/report-only-job-dies-in-a-replay.md) |
| 84 | A wrong fingerprint stops the job where there is no spare copy | no fix: a flip just after a right fingerprint leaves the same readings, and trusting the later ones applied one | `test_a_wrong_fingerprint_that_nothing_can_correct_stops_no_job` | [entry](bugs/wrong-fingerprint-stops-or-taints-a-sound-job.md) |
| 85 | A wrong sum that always comes back holds the job up | no fix for one that comes back, which must not be applied. To redo a one-off takes a picture before every step, as `repair` has | `test_one_wrong_sum_between_samples_stops_no_job` (xfail) | - |
| 86 | A hung rank is given up late | no fix: it looks like a pause that the job would survive; the rendezvous already notices a lost coordinator | `test_a_worker_registers_again_when_the_coordinator_loses_power`; `test_a_hung_rank_is_given_up_at_the_audits_deadline` (xfail) | [entry](bugs/limits-of-the-exact-library.md); [entry](trying-the-bugs-that-had-no-fix.md) |
| 87 | A node with an old revoked.json stays out | mended: it takes the keys that a majority takes | `TestANodeWithAnOldListOfRevocationsTakesTheKeysThatAMajorityTakes` | [entry](bugs/a-node-with-an-old-list-stays-out.md) |
| 88 | After a power cut, the ledger waits for every node | no fix: a slow node and a lost one look the same | - | - |
| 89 | A Megatron script killed just after its first save is refused | mended: it begins again, as without the audit, and the save is kept | `test_a_job_restarts_though_its_script_has_no_record_of_a_save` | [entry](bugs/megatron-killed-after-its-first-save.md) |
| 90 | A Lightning run with an object as a hyperparameter's key cannot be proved | mended: such a mapping is compared by its contents | `test_a_run_with_an_object_as_a_key_is_proved` | [entry](bugs/an-object-as-a-key-cannot-be-proved.md) |
| 91 | After an edit of the script, verify refuses both versions with no way on | mended: that message, one rank's lost step log, a change of ranks, and EOVERFLOW beneath a folder; the loss of every rank's log was not attempted | `test_after_an_edit_of_the_script_a_verifier_says_what_to_verify_first`, test_proofs_across_gaps.py, `TestAVerifierWithoutRootWritesBeneathAnotherGroupsFolder` | [entry](bugs/an-extended-run-is-withdrawn.md), [entry](bugs/a-lost-step-log-ends-all-proofs.md), [entry](bugs/a-change-of-ranks-withdraws-a-run.md), [entry](bugs/a-verifier-cannot-write-beneath-another-groups-folder.md) |
| 92 | A wait for an earlier message costs samples | feature: a batch that may still have been on its way has no copy to run again from | `test_a_wait_for_something_else_than_the_batch_costs_no_repair` | - |
| 93 | Some healthy configurations are refused | feature: each is refused in place of a wrong answer, and needs a check of its own | `test_an_embedding_with_max_norm_needs_no_replicas` (xfail) | - |
| 94 | Inductor's sine reads past its input | no fix here: that kernel's bits do depend on other memory. It names nobody | `test_a_kernel_that_reads_past_its_input_names_nobody` | - |
| 95 | The shipped hook cannot cordon a node under the Helm chart | mended: `service.cordon` gives a role and a hook | `TestAPodCordonsANamedHostWithoutAShell` | [entry](bugs/the-chart-cannot-cordon.md) |
| 96 | The tests of races draw real random numbers | mended: they count their calls | `test_it_is_told_once_and_goes_on` | [entry](bugs/a-late-race-stops-a-healthy-job.md) |
| 97 | A test of wrong fingerprints failed in CI | that commit lacks the cause | - | [entry](the-work-that-did-not-land.md) |
| 98 | A test of TorchTitan's saves hung in CI | that commit refuses the option | - | [entry](the-work-that-did-not-land.md) |
| 99 | Tests that run by the clock time out under load | mended for the PyTorch jobs that CI runs, whose limits leave out their waits for a core. Drills, the service's tests and the long test of damaged memory still go by the wall clock, and need cores of their own | tests/torch/test_patience.py | [entry](bugs/starved-jobs-are-called-hung.md); [entry](starved-cores.md) |
| 100 | One hang of the stand-in's rendezvous | attempted: no port is let go; one hang of that look is mended, not shown to be the same | `test_every_rank_hears_of_failing_storage_though_the_first_exits_at_once` | [entry](bugs/limits-of-the-exact-library.md) |
| 101 | A port may be taken between its choice and its use in the Go tests and drills | attempted: it could, and that is mended (a forked child kept Reserve's probe, seen in 10 runs of 10; the ledger's tests assumed where the kernel's range begins), but neither is shown to be the cause of the old failures | `TestAReservedPortIsFreeThoughProcessesAreBeingStarted` | [entry](bugs/a-reserved-port-is-held-by-its-own-probe.md) |
| 102 | A Megatron test failed on a processor with AMX | mended: on AMX the old fault names its chip but never reaches the weights, so the test was wrong; the larger fault passes there, and the old one stays in a test that ties the grade to the weights | `test_a_script_that_asks_for_a_tainted_checkpoint_gets_the_last_good_one`, `test_report_only_taints_just_what_a_fault_has_changed` | [entry](a-faster-ci.md) |
| 103 | Nothing has run on several GPUs | not tried: no GPU could be had | - | - |
| 104 | The audit may run out of a GPU's memory | the same | - | - |
| 105 | The fix for fast maths was never shown on AMX | shown: on such a processor the job is refused at its start, and nobody is named | - | [entry](comparing-hosts.md) |
| 106 | A thread's write during a product gets a healthy chip named | mended | `test_a_thread_that_writes_an_operand_of_a_product_names_nobody` | [entry](bugs/a-rank-with-other-settings-is-named.md) |
| 107 | FlashAttention and Transformer Engine ignore the deterministic switch | mended, but never run on a GPU | `test_the_launcher_asks_attention_libraries_to_repeat_themselves` | [entry](bugs/attention-libraries-are-not-deterministic.md) |
| 108 | A GPU's grouped products may raise false alarms | not tried: no GPU could be had | - | - |
| 109 | NCCL's orders of addition may get a job refused | the same | - | - |
| 110 | Halts, origins and damage at rest were not checked under failing nodes | attempted, no bug found: the two loads cover halts, heirs and damage at rest under node faults. Origins that cannot be followed, and the new refusals, were not run so | `TestALongRunGetsTheTrueAnswersInAnyOrderOfArrival` | [entry](bugs/trust-stops-at-a-gap.md) |
| 111 | No PyTorch job had tried promise 3 at its rate | run once, at `replay_share=1`: one-offs in `gelu_backward` at steps 2,500 and 7,500 got their chip named at the second. Separate machines and other file systems are not tried | `test_a_one_off_outside_products_is_not_applied_if_sampled_and_the_next_is_named` | - |
| 112 | Raft's messages have no checksum | mended | `TestADamagedProposalReachesNoDisk` | [entry](bugs/damaged-proposal-ruins-every-disk.md) |
| 113 | A reopened case's note is ignored after a move; an origin recorded during an answer; pruned copies | the first two reproduced and mended; the third no longer holds, by reading | `TestTheNoteOfACaseThatIsReopenedAfterAMoveCounts`; `TestACheckpointIsNotOfferedBeforeItsOriginHasBeenLookedAt` | [entry](bugs/two-late-findings-miss-an-answer.md) |
| 114 | Five configurations were never tried | a second chip's miss in a halt is mended; Megatron's tensor parallelism under kills, and late sums into views, held; planted links and a GPU are not tried | tests/torch/test_late_views.py | [entry](leads-of-the-frameworks-and-restarts.md) |
| 115 | Graphs from C++, coarse clocks and one hash seed | hash seeds: tried, no bug. Coarse clocks: reproduced without reruns after one step, and as a hang after a dry run; [attempted](bugs/a-coarse-clock-misleads-a-ddp-restart.md), and open. Graphs from C++: not tried, as it takes a GPU | tests/torch/test_unlike_processes.py | [entry](trying-the-bugs-that-had-no-fix.md) |
