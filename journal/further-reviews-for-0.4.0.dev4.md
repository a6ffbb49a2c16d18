# Further independent reviews for 0.4.0.dev4

Six more models that had written none of the code tried the real programs, after [the first eight](independent-reviews-for-0.4.0.dev4.md). Three took 759c1d1e, and three the fixes that followed. Each find repeated, and passed without its trigger.

| part | finds | regressions among them | what held |
|---|---|---|---|
| The core | 8 | 1 | 90,351 recorded answers under 523 faults; 13 exact jobs under faults |
| PyTorch and the frameworks | 7 | 1 | Three fallbacks from damaged checkpoints; a run that was extended twice |
| The operator's tools | 15 | 1 | 54 procedures with kills, under TLS; an upgrade there and back |
| The fixes of `verify` and restarts | 8 | 2 | 11 jobs with races, threads or odd arguments named no healthy chip |
| The judge's fixes | 6 | 1 | Two loaded upgrades from 25607662, with 7,085 answers; its ledger, backup, spools and folders |
| The fixes of the ledger and `supervise` | 4 | 2 | No healthy node was stopped in 15 catch-ups, replacements, power cuts and changes of keys |

The fixes for the last three rows have had no review. Two further reviews read the changed tests. They found one checker that had been loosened, [which we restored](bugs/a-first-try-leaves-healthy-suspects.md).

The lists below are as of d984b150. Their outcomes are with the leads of [the judge](leads-about-the-judge-and-server.md), [the tools](the-leads-of-the-ledger-and-the-tools.md) and [the frameworks](leads-of-the-frameworks-and-restarts.md).

## Open, without a test

- If a restore loses both a verdict and its repair, the run's folder still refuses that chip, and `supervise` gives up. The job's message and the guide give the way on.
- `verify` withdraws a run whose monitored metric does not repeat.
- gloo binds by the host's name; a command may miss a new `doubtful/` on NFS; a checkpoint past the 4,096 listed may get no mark. See [what we assumed](what-we-assumed-of-other-systems.md).

## Tests that are still weaker than at 325464a1

- The drills' `culprits_named` and `draw_messages.py`, the sums of `test_llama.py`, and the promises' rule for corrupt offers.
- `others_write_meanwhile` is not sampled. The workloads `waits_for_its_batch` and "counter", and the trigger of the link case that is cut short, are others.
- The attacks set gloo's timeout, and forked ranks share one hash seed.
- The generated DeepSpeed job evaluates under `fork_rng`, and their checker ignores a withdrawn save that has been pruned.

## Leads that nobody has tried

- A raft log that alone is overwritten in place goes unnoticed. Two snapshots of one index might stop a node. A node that is out of descriptors drops raft's messages.
- After a restore to a standing halt, an old `lifted-halt` note may let late steps count as after the lift. `Distrust.MarkOn` ignores a halt's unreported steps, and `resume` may not read the `marks-N` notes.
- Hooks and `supervise` may miss a suspect's new host name. A move may drop the doubts from another run's naming.
- Nodes of 25607662 may misread parked alarms during an upgrade. A cut-off node may export an old `replayaudit_resume_step`.
- Damaged open claims and notes of origins are dropped in silence. `restore --keep` checks no authority.
- `verify` strips the value of `REPLAYAUDIT_RESUME` from unrelated arguments. A `total_steps` counter in `extra` may pass for a setting, and excuse a fault.
- Exports from another rank than 0, on a full disk, or by `save_16bit_model` under another name.
