# A check of the tests that changed for 0.4.0.dev11

An independent review, by a model that wrote none of the changes, read every change to an existing test from 11fc7396 to ad28f014, and two later ones. Every case that it restored passes.

| Test | Change | Finding |
|---|---|---|
| `test_a_step_log_that_could_not_be_written_is_written_later` | Its fault moved to the notes' thread | **It never struck,** since that thread writes after the step. The fault now goes by the file, and the test asserts the strike |
| `make lost-ranks`, in a restart | None, but only rank 0 still posts in `_check_file` | **It missed the other ranks,** so 6 of 141 cases failed. It now strikes in the tally of the files' digests |
| `test_a_job_that_is_preempted_between_its_checkpoints_goes_on_by_itself` | A third short job | **Another workload.** Both are now tested. With the old one the bits are right, but the restart begins at step 1, not 5: [the fix's cost](bugs/two-breaks-in-a-row-lose-a-change.md) |
| A cut in a partner's log, in `test_replay_teams.py` | A flipped byte, as two ranks share the file | **Weaker:** no test cut a shared file. One does now |
| TorchTitan's `test_verify_refuses_...` | It refuses the audit's whole copy, which is now the newest | **Narrower.** A new test refuses a checkpoint that TorchTitan wrote |
| `rerun_at_a_restart` in `test_no_trace.py` | It hides the buckets' order, to force a second run | As strict. A new case has views with a known order |
| Promises 74 and 100 | From 16 ranks on, a wrong sum may be applied, though never saved | **Weaker promises,** for speed. The early tally has since been taken out, and both are as they were |
| Two other tests in `test_leaving_the_loop.py` | Short jobs repeat more steps. A refusal needs the checkpoint's name | Deliberate, by the same fix. Both compare the bits |
| `test_many_ranks.py` | Two hosts are lost first, in 17 steps for 15 | As strict: the chip is still named in the step of its flip |
| `test_a_job_whose_last_save_fails_does_not_end_well` | It wants an exit code, not an exception | As strict. The saved steps are still checked, and so is the export |
| Other expected failures, in `test_recoveries.py`, `test_endings.py`, `test_lightning_restarts.py`, `test_unrepeatable_scores.py`, `test_leaving_the_loop.py`, `test_progress.py` and `test_woken_jobs.py` | The marks went | Each keeps its workload and its assertion, or a stricter one. A job that hangs in its first save is a new expected failure |
| `test_late_tally.py` with its expected failure, and the test of `from_rank_before` | Deleted | So is their code. `test_group.py` tests the latter's one use, with as many ranks |
| Two other tests in `test_titan.py` | They expect the whole copy's grade too | As strict |
| `test_a_step_log_that_the_storage_refused_is_written_as_the_job_ends`, in c12b719a | The storage stays down until it has refused every try of one write | As strict as at 11fc7396. It passes with the notes' thread slowed, and fails for the missing log if failed notes are not tried again |
| `test_a_restart_does_not_renew_trainers_patience`, in f6059711 | Its set-up is shared with new tests | As strict: the same callbacks, settings, crash, assertions and proofs |
| All others | Set-up follows the code, or cases are added | As strict, or stricter |

At ad28f014 `make check-promises` found no broken promise with seed 7848, in 69 jobs with 73 node faults, 30 process faults and 73 chip faults.

The phase "step log" of `make lost-ranks` strikes as the first save begins, since 4 ranks send no step logs. In a single trial with blocks of 2 ranks and the early tally's threshold at 2, a kill, a pause and a freeze of a rank that sends its step log did no harm.

In a second run of `make lost-ranks`, every restart case passed, but three others ended with "evidence stays in the spools". In the one whose folder was kept, a kill had left an empty temporary file, which the check took for a record. It now passes over those. The other two, with a frozen rank, are unexplained, and the run was not repeated.

`test_a_start_and_a_restart_train_on_while_the_storage_hangs` counted on the notes' thread coming to the storage before the job's last step. It passed with a delay of 0.3 s before each note, but failed with 2 s. The storage now hangs until it holds that thread, and the assertions are the same.
