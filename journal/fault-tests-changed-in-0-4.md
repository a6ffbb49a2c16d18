# The fault tests that changed in release 0.4

A fault test that fails must be met by mending the system. If the test is wrong, its replacement must be as strict, and be checked by someone who did not write it.
This lists the fault tests that were changed, replaced or deleted since 325464a1, also those that were new in this release. A row is one change, and may cover several tests.

It was compiled from the authors' notes, the independent reviews and git, and is not itself a review. Models wrote and reviewed all of it.
It leaves out new names, code that only followed a move, added cases and assertions, and expected failures that merely began to pass. Tests have their present names, unless they are gone.

- **Weaker:** it demands less than before, if only because a promise was withdrawn. The last column says whether a review saw it.
- **As strict:** a review read it and let it stand. A demand for a suspect or a refusal counts, where a new rule orders that. With †, the review left no entry about it in this journal.

‡ marks the verdicts of a last independent review, which read each change and ran none of these tests.

Of 51 changes, **15 are weaker, and 36 are as strict.**

| tests | what changed | why | independent review |
|---|---|---|---|
| `test_probes_that_draw_a_networks_faults_to_one_chip_get_nobody_named`, `test_a_bad_cable_to_a_relay_gets_nobody_named` | A healthy host is now the lone suspect. Nobody was blamed before | The rules of five and ten faults are gone | **Weaker.** [Accepted][rules] |
| Drawn drills of messages | Machines fail at the third message or a restart, no longer at a replay or a verdict | Messages bring neither now | **Weaker.** [Found empty in 11 of 30 seeds, and mended][rules] |
| `test_llamas` | Damage at rest must name nobody, but its suspect is not demanded. `test_llama.py` demands it | Only replays name a chip | **Weaker.** [Accepted][rules] |
| Megatron's `test_a_script_that_asks_for_a_tainted_checkpoint_gets_the_last_good_one` | Bit 17 of 16 values, for bit 10 of one. The test beside it has the old fault | That reached the weights in 1 draw of 6 | **Weaker.** [Accepted][rules] |
| Llama drills | Ranks are forked, so they share one seed for Python's hashes | CI's time | **Weaker.** [Accepted][rules], but for its last fix, which none read |
| Small errors in sums: four tests in `test_differences.py`, three in `test_llama.py`, one each in `test_nccl_traits.py` and `test_lowest_bits.py`, and drawn Llamas | They run at `full`. At the default, new tests demand a stop for larger errors, and that smaller ones are never proved | [Checksums replaced twins](sums-without-twins.md) | **Weaker** at the default. Accepted † |
| `test_a_damaged_tally_is_counted_again_and_a_damaged_file_spoils_one_checkpoint` | The save that makes up for step 2 may be of step 2 or 3. The fault strikes the chip's copy | Saves run in the background | **Weaker.** Accepted † |
| `TestNoDoubtDependsOnWhenANodeWasAsked` | It asks after every third entry on 300 entries, no longer on the full index | A question there takes 2 s | **Weaker.** [A seed and a workload were restored][record]. None read the later tightening |
| `test_an_error_that_both_runs_of_a_sharded_update_share_is_stated_and_never_proved`, `test_only_a_replayer_with_the_very_same_error_matches_a_wrong_step` | As expected failures they demanded that the step is not cleared. Now it is, and must never be recommended or proved | [Both became stated limits](what-a-clearance-claims.md) | **Weaker.** Accepted ‡: the old demand was never met, and the manual states both limits |
| `test_a_checksum_fails_just_above_the_stated_tolerance_and_passes_just_below` | A wider limit at 512 ranks. A second, finer limit has its own tests | Sound sums could exceed the old one | **Weaker.** Accepted ‡: 2.8 times as wide at 512 ranks, and the same up to 64 |
| `test_a_job_with_inner_ranks_names_its_chip_and_goes_on_with_a_spare` | At most 9 files of step logs, for exactly 3 | Their format changed | **Weaker.** Accepted ‡: the demands about its faults are the same. The count has lost its lower bound |
| `TestChaos` | A trainer's refusal is excused if the damage came after the scheduler's question was sent, no longer after its answer | Rot struck between the two | **Weaker.** Accepted ‡: the old test was wrong. A question sent after the damage still fails |
| All stories of `make check-promises` | Other processes hash the checkpoints, and workers are found faster | Clients and kills stalled | As strict ‡. As before, a checkpoint that is deleted before its read passes unread |
| The story `on_a_store`, its kill | The first start waits after step 30 for its kill | A late kill cut the rescue short | As strict ‡ |
| The stories `pruned_logs` and `log_on_own_disks` | The default share of samples. The unseen error keeps off step 10 | That step is always sampled | As strict ‡ |
| `test_the_tutorial_names_the_chip_and_recovers_the_fault_free_weights`, `test_a_repair_and_a_restart_in_doubt_keep_the_mark_and_reach_the_same_weights` | A shown line may be anywhere in the commands' output. The recovery must end on fault-free weights | The manual was rewritten | As strict ‡ |
| `test_replayers.py` | Other faults in two jobs, another refusal for a faulty replayer, and a spliced record that unpacks | One fault was not unseen, one did not strike, and a match now needs a control | As strict ‡. Its first two faults were never committed, so only the author's note was read for those |
| `TestASupervisedJobLeavesADoubtThatCannotBeEndedIfItCan` | With one spare, the job goes back only after its own hosts have tried. With two, at once | A gap takes two hosts' word | **Weaker.** Accepted ‡: the return comes later with one spare, but to the same checkpoint |
| Two tests of a lone suspect's note, in `tests/torch/test_named_chips.py` | They expect the chip in the note's name | A look back answers it | As strict ‡ on the steps and the refusal. They do not check which chip |
| Lightning's `test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state` | With a log it expects a pinned checkpoint. Without, it is as before | Lightning has a log | As strict ‡ |
| Megatron's `test_an_asynchronous_save_is_certified_once_the_script_has_finalized_it`, TorchTitan's `test_what_cannot_be_audited_is_refused_before_the_first_step` | The save ends two steps later. Another setting is refused | Asynchronous saves and pinned memory are supported | As strict ‡ |
| Two tests in `test_unread_saves.py` | Their framework saves beside training | To cover a step log that is written in the background | **Weaker** ‡: the faults and demands are the same, but the old workload, a read-back that training waits for, was not wrong and was not kept |
| `TestStepZeroIsNotGivenInPlaceOfALoneCheckpointThatTheJobTrainedPast` | A known bug's test now demands the refusal, once the folder has the job's note | The mend rests on that note | As strict ‡. Without the note, step 0 is still given |
| The drills' scheduler, and the frameworks' tests | It finds a suspect whose step was rescued. Their C++ is compiled first | Rescued updates; CI's load | As strict ‡. `supervise` got the same mend |
| `scenarios/million-in-one.toml` | A Llama's evidence, and `screened` is accepted | To send what PyTorch jobs do | **Weaker** ‡: the old scenario was not wrong, and this one earns no `clean` checkpoint to check |
| Tests that ask `resume`, in Go, Python, drills and stories | They ask at the job's own grade, and for the default too | Only `clean` is recommended | As strict, [once two refusals asked both ways][rules] |
| `TestAnHeirIsNotRecommendedThoughADissentInACopyDoesNotReachIt`, `TestAnHeirIsNotRecommendedThoughNobodySeesItsOriginsNote` | Known bugs became tests of a plain `resume` | The same | As strict. [Found empty, and mended][rules] |
| Damaged messages: `test_links.py`, the judge's transcripts and simulation, drills, `test_mistakes.py`, two stories and the campaign | Exactly that lone suspect and no verdict, for a name | Only replays name a chip | [As strict][rules] |
| Four cases in `test_links.py` | Deleted | Their code is gone: detours, the counts of faults, and witnesses of messages | [As strict][rules] |
| Damage at rest: `test_llama.py`, `LineOfAWeightIsZeroed`, the drill `odd-data-blind-chip` | The suspect, for a name | Only replays name a chip | As strict, [once an exit code was back][rules] |
| Reruns: `test_no_trace.py`, `test_differences.py`, `test_llama.py`, `test_verify_whole_script.py` | Stops, for redone steps. Each redo keeps a case. Whole jobs replace three tests of guessed handles | [A rerun must be undoable](reruns-only-if-undoable.md) | [As strict][rules] |
| Six tests of halts, and three of origins | The operator gives `--trust`. An origin that cannot be followed is in doubt | Nothing is inferred | [As strict][rules] |
| The ledger's skips, overrides and revoked operators | Overrides are given in the data folder. Three tests became one | A node that cannot know does not act | [As strict][rules] |
| `TestStockEtcdLosesAnAcknowledgedWrite` | It waits by dialling | Its port was once still in use | [As strict][rules] |
| Lightning's restarts and proofs | Restarts are ordered, and unclear proofs must refuse | [Unclear starts are refused](refusing-unclear-starts.md) | [As strict][rules] |
| `test_a_prompt_is_refused_under_fsdp`, and subfolders in `test_weights.py` | A refusal for a grade, and a grade for a refusal | PEFT cannot load that checkpoint. Loaders are followed | [As strict][rules] |
| Adversarial PyTorch cases, and threaded tests | The job's group has the case's deadline. Plans have only a plan's keys | The audit outwaits the group, and reads plans strictly | [As strict][rules] |
| Four mutants | Renamed, or refreshed | Links name nobody. Two no longer applied | [As strict][rules] |
| All, by CI's scheduling | Warm forks, lanes and seats. The judge's tests may take an hour | CI's time | As strict, [once a test used Inductor's pool again][rules] |
| `TestManyLaunchesTakeBoundedMemoryAndLoseNoChip` | Replaced, with four tests beside it | Launches are no longer merged | As strict, [once its bound was back][record] |
| The judge's tests of batches, indexes and old answers; two of storage and origins; the unused choice of checkpoints; notes in `test_restarts.py` | Deleted with their code, or asked of standings | [One record of the truth](facts-and-standing.md) | [As strict][record] |
| `internal/standing`, `internal/fact` and `test_fact_ids.py` | Rewritten. Cases for what nothing wrote are deleted | Standings come from plain values | As strict, [once two rules had tests again][standings] |
| `test_a_rank_that_closes_its_group_frees_the_others`, `test_pauses.py` | They test the tree, with four pauses for three | The audit's Gloo group is gone | As strict † |
| `test_an_example_survives_a_crash_and_is_verified` | The rank waits for its save before it dies. `test_background_saves.py` has kills within a save | Saves run in the background | As strict † |
| `Trainer`'s and TorchTitan's `test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state` | With a log they expect a pinned checkpoint. Without, they are as before | Looking back needs it | As strict † |
| `test_a_wrong_update_stops_the_job_before_another_and_only_the_right_one_is_saved`, and two in `test_llama.py` | A checkpoint of the faulty step must equal a fault-free run's. None was allowed before | A wrong update is put right | As strict † |
| `test_a_wrong_fingerprint_that_repeats_names_its_chip` | Under DDP it demands `tainted` just if the named call last writes the state. Three aimed cases taint | Its fault landed by a race | As strict. [Found weaker, and mended][step]; the mend † |
| `test_a_kill_as_the_first_checkpoint_is_certified_costs_only_time`, and Lightning's first save | They run with and without the notes of an unread save | A restart finishes a read-back | As strict, [once the first ran both ways][stores] |
| `test_a_set_up_that_could_get_a_healthy_chip_named_is_refused` | Ranks that differ in being deterministic, for a job that is not | Such a job is now screened | As strict † |
| The stories `supervised_way_back`, `wrong_update` and `on_a_store` | Each fault strikes what it was meant to. `supervised_outlier` keeps step 10 | The stories were wrong | [As strict][promises] |
| The story `unread_save`, and TorchTitan's poor storage | The reference comes from the shared folder. Only checkpoints' deletion is slowed | Both tests crashed | As strict † |

[rules]: independent-review-of-the-changed-tests.md
[record]: independent-review-of-one-record.md
[standings]: independent-review-of-drawn-steps-and-standings.md
[step]: independent-review-of-the-later-step.md
[stores]: independent-review-of-stores-and-unread-saves.md
[promises]: independent-check-of-the-new-promises.md
