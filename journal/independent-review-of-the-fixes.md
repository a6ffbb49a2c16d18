# Independent reviews of the fixes after release 0.3

Each part was reviewed by somebody who had not written it: the fault tests that changed, and then attacks on the fixes.
[The README](../README.md#known-issues) lists what stays open.

## Retention

**Changed tests.** `test_a_bad_checkpoint_does_not_overwrite_the_only_good_one` is as strict: only the moved copy's place differs. Megatron's new switch affects no older test.
The test of large checkpoints became stricter with its fix. Reading found no new test that depends on timing. All thirteen scripts pass, unadapted.

**Attacks that held.** TorchTitan saved in the background at every step, keeping two. It adopted a checkpoint, was stopped by a faulty chip, went back to that checkpoint,
began again over the same names, ended with weights alone, and was extended. The first checkpoint, the other lineage and the recommended one survived each time.

**Attacks that did not.** Each is mended, with a test.

- The hang during a background save was a use of freed memory, and could be reproduced in seconds. Waiting in `finish` had left out `close`, and a report-only audit that fails.
- A new run certified another run's checkpoint that had rotted, and a restart trained on from an adopted checkpoint that had changed.
- Lightning's `save_checkpoint` after `fit` overwrote the only certified checkpoint.
- Moving an earlier attempt's checkpoint aside made `status` report two jobs.

**Not attacked.** Kills of TorchTitan in mid-save, and folders written by the last release. A new run that is told to begin from another run's withdrawn checkpoint took it as given, which [has since been mended](bugs/new-run-loses-another-runs-mark.md).

## Restarts

**Changed tests.** One gave the order for step 0 by an empty variable, and now says `from-scratch`: as strict. Two expected failures became ordinary tests with the same case. A third had gained `--folder`, which made it easier; its first form is kept as an expected failure. The review itself gave the order `from-scratch` to seven tests of exact jobs, and changed none of their faults or limits.

**Attacks that held.**
- An own loop, `Trainer` and Lightning restart after a kill before their first checkpoint; the first two also under `supervise`.
- `Trainer` and Lightning restart after the audit stops them in step 1.
- Run twice, the README's launch and the tutorial's restart say that no step was trained, and the rehearsal asks for a new folder.
- Lightning refuses step 0 beside checkpoints, and Megatron another experiment's run. Both now have tests.

**Attacks that did not, all mended.**
- An exact trainer with no path began at step 0 beside its checkpoints.
- A run that had saved nothing trained over unaudited checkpoints.
- With the fix for a failed first save, a failed second copy of a step hid the good first one, and the job began at step 0.

`resume` also gave a moved `last.ckpt` while the same state lay in place. That was sound; it now prefers the one in place.

**Fixed later.** Without `--folder`, `supervise` [called a job that it never heard of a success](bugs/supervise-calls-an-unheard-job-a-success.md).

## `verify`

**Changed tests.** All keep their faults, seeds and limits, and those that demanded a name demand the withdrawal and no name. Four did not pin their suspects. Three now do so exactly, and one, about wrong sums, must list the faulty chip. Every replica is a suspect for a wrong sum, and none for a wrong starting weight.

One test failed once samples began to stop unexplained differences. Its fault now has two tests: that stop, and the proof of a job without reruns.

**What held.** All nineteen scripts pass. So does a selection of verify's tests for a user without root. The last release's ledger loads, its `Trainer` checkpoints are proved, and its own-loop checkpoints are refused without being withdrawn. A wrong naming in such a ledger stays.

**What did not, and is mended.**
- A restart took a refuted checkpoint until the dissent reached the service.
- A `clean` copy held an uncompared best metric.
- A verifier deleted checkpoints through a spool whose folder held the run.
- An agent started in a verifier's view reported sound checkpoints as lost.
- A script's `verify=""` made a verifier train.

**Mended since.** [A later proof gave back](bugs/later-proof-gives-back-a-refuted-checkpoint.md) a checkpoint that was refuted only for a value which the next step overwrites.

**Not attacked.** Real `srun`, `ssh` and network file systems, cut-off step logs, and runs under `continue`.

## The PyTorch audit

**Changed tests.** Those of damage at rest to a shard, of one-offs outside products and of the nondeterministic backward pass keep their faults and seeds. They demand exactly that suspect, the step not applied, and the name at a next fault. That next fault is milder in the last: it strikes one call only. `CustomOperatorWithACount` is stricter. The test of wrong prints under tensor parallelism was looser, since the whole group is suspected; its exact form is now an expected failure. So are the strict forms of the flips on the way into a sum, and of the CPU half of `test_any_flip_of_the_rounded_result`. The excuses in `draw_llamas.py` are unchanged, and it still expects a name for a stray bit in a shard.

**Held.** Healthy jobs kept their bits with a sharded second network, a contrastive loss, a loss scaled by a sum over ranks, and a suspect that doubles norms, an LSTM and CTC. Four faults that look like the script's doing named no healthy chip, and left no spoilt checkpoint on offer.

**Did not hold, and mended.** Samples silently advanced counts in callable objects, `partial`s, slots, classes, arrays and large tensors, and stepped a probe. They changed a second network's bucket views, and sparse gradients. A DDP job whose steps cannot be run again restarted with other bits.

**Open.** A sample adds to a container that only a helper method names. A product that only one rank computes stops a healthy job in a sampled step.

## The service

**Changed tests.** `TestGrowReplaceAndShrink` is as strict: it also requires the new refusal, and its later parts run on the old short lists. `TestDamageIsFound` changes one case, a deleted run's folder, from "lost" to "cannot be read", and gains another. Five expected failures now require their fixes.

**Attacks that held.** A rolling upgrade from a9cb277 under load. `make upgrade`. 500 faults on three nodes, 100 on five, and 250 changes of members with rolled-back disks. Changes of members while leaders fail.

**Attacks that did not, now mended.**

- Two empty spares let one old disk start without two nodes that had been added again. Only voters now count.
- A link in `SPOOL/services` made the agent write its private key to `agent.error`, and any host could redirect a second spool.
- With every disk full, followers did not know that appends were refused, and so did not mark their answers stale.
- A reworded message broke `TestRotUnderARunningNodeIsNeverServed`. The message is mended, and the test unchanged.

**Open.** Five nodes shrink to three and grow again under the same names. Two rolled-back disks and a third that lagged can then start without the later entries.

**Unexplained.** Growing from one node to three once failed to become ready within a minute, on an overloaded machine, and left no logs. 88 further runs passed. A port taken during a restart is suspected.

## The judge and the exact job

**Changed tests.** The bad-copy test and the `bad-checkpoint` drill expected the bug, and now assert more. The simulation's two changed oracles follow the new rules:
a witness is barred if named for an earlier step and not repaired by then, and three links count in either direction. Their checks on healthy chips are unchanged.
20,000 schedules pass, and none names a healthy chip for links.

**Attacks that held.** Storage that spoils every file named nobody. With two or three writers that erred differently, only those were named.
A faulty switch named nobody in six jobs, three of them with both directions counted together. Restored, copied and moved folders kept their
resume points with attempts of eight digits.

**Attacks that did not.** All three broke the [handling of spoilt checkpoints](bugs/chip-that-corrupts-checkpoints-is-never-named.md), and each is mended, with a test.

- If a job's `export` reuses its buffers, the vote on one shard overwrote the bytes of another's writer. Bad storage then got a healthy chip named.
- Two writers with the same fault outvoted the one chip whose file was right.
- On one host, or with retention "newest", the three tries at one step pushed out the last good checkpoint.

**From reading only.** Order still matters if a witness is named for an earlier step by evidence that arrives later. The chance that a faulty switch
frames a chip was not measured again with both directions counted.

## Security, and PyTorch 2.11

**Changed tests.** No older security test was changed. The staged over-read in test_compiled_kernels.py takes the same address by other means, and is as strict. The new Go tests of the holes fail at a9cb277.

**What held.** All twelve scripts pass. Of PyTorch's own operators the allow-list refuses only `from_file` and some that take no tensor; 120 operator cases replay. One test each of Lightning, DeepSpeed, Megatron and TorchTitan passes with the numeric unpickler.

**What broke, and is mended.**
- Stalled HTTP/2 streams let a stranger grow a node by 1 GiB with 823 KiB. The peer port took 1 MiB of headers.
- `revoke --keep` could still shut out the nodes that share a credential.
- The unpickler left stand-ins inside callable objects, and chance decided about a `getattr` that the script had allowed.
- Before PyTorch 2.14, the search for pipeline stages could crash another thread, and missed traced stages.

**What stays open.**
- Witnesses abstain on a compiled kernel that they lack. In a pipeline with two replicas its faulty chip is only a suspect, beside a healthy one. With one replica the fault goes unseen; checkpoints now say so. `REPLAYAUDIT_COMPILE_FOREIGN=1` restores naming.
- With `--insecure` beyond loopback, any `Host` is accepted.
- An outsider's doubts no longer block `revoke` in the known case, but each call still costs a pass over its run.

## The reviews' own fixes

**Changed tests.** The exact jobs that now pass `from-scratch` keep their faults, seeds, limits and assertions. The wrong table outside a buffer keeps its fault: its old job must now stop, and the same job without reruns must fail its proof. The pinned suspects are stricter.

`supervised_before_the_evidence` demands all that it did. But it now has three nodes of its own, so random node faults no longer strike its restart.

**Found.**
- A note of a failed first save outlives those files. If unaudited training then leaves its newest checkpoint under that name, the next audited start overwrites it. Reproduced, with a planted note.
- `verify` removes its note of a dissent if the checkpoint was withdrawn already, though the service has not heard of this one. Reproduced. By reading, an earlier checkpoint that only this dissent refutes stays on offer until it arrives.
- A best metric that differs withdraws every unproved step, and not just the proof. Reproduced.

**What held.** Reading found no healthy chip named and no wrong `clean`. Five of the new or changed tests passed two to six times each on one core.

The first two of those findings are mended, each with a test, and the third is recorded as a cost. A further review read those two fixes and the mending of the samples, and found [the first incomplete](bugs/a-failed-saves-note-condemns-later-files.md).
