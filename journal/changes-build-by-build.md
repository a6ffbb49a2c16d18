# Changes, build by build, up to 0.4.0.dev8

The changelog had grown to 20,000 words, mostly single fixes. It now has what a user must do, and what is new. This is its text from before.

## 0.4.0.dev10

### Fixed

- A restart keeps frozen layers, modes, an early stop, Lightning's average and DeepSpeed's schedule. Half an update gets no checkpoint.
- A healthy host is no longer suspected for DDP's compressing hooks, an edited script or a scheduled constant.
- The checks catch a wrong product that is no longer recomputed, a wrong cast before FSDP2's gather, and NaN from a sharded update.
- A delivered model keeps its mark through a restore, an unmounting or a kill. `..` is right in a linked working folder.
- A healthy DDP job with `bf16_compress_hook` or `fp16_compress_hook` no longer makes a suspect of a host.
- A hook can call `replayaudit` again.
- A job that wakes from a hang stops if a later start has gone on with its training.
- A log on the hosts' own disks is copied again after a host is lost. Megatron's `overlap_grad_reduce` can be looked back on. A proof outlasts a slow copy. `supervise` proves `Trainer`'s best model too, and looks back at a chip that is named after it has left.
- A look back and retention follow a run through any number of restarts, and no longer only the last 64. A job with a replay log keeps a checkpoint for each 2,048 of its last 20,000 steps.
- A look back no longer clears a wrong average in `extra` or in a callback, or a wrong buffer. `test-host` no longer passes a host whose replayed updates differ.
- A loop on Accelerate can go back, be proved twice, end with its best state, and return on more ranks. Megatron's saves are seen however they are imported.
- A node whose mount hangs no longer offers what an origin's folder has since put in doubt.
- A rehearsal runs while a real chip is named, and `verify --follow` waits for the first save.
- A restart keeps the layers that the loop froze and the modes that it set. Half an update gets no checkpoint, and a whole last turn always gets one.
- A restart no longer trains past an early stop, or loses Lightning's average or DeepSpeed's new schedule. `supervise` obeys a script that goes back to an earlier checkpoint.
- A restarted node keeps a long run's resume point, and its pin.
- A run on one host is still graded after `verify`.
- A script's `shutil.rmtree` no longer deletes a numbered save that the audit still needs.
- An edited script, or a constant that is scheduled through `functools.partial`, no longer makes replays blame a healthy chip.
- Commands read `..` as other programs do, also in a linked folder.
- Doubts follow the chips that each start reported: a lost part of that list counts, and a start that a host sat out, or an unaudited origin, does not.
- Look backs are recorded even if a node dies while the service starts.
- Old step logs are no longer deleted, since a later proof may have to begin at step 0.
- One machine's hung mount no longer hides a lost checkpoint, stops retention, or holds up other runs' evidence.
- Only the job's user can read its replay log.
- The Slurm example passes over drained nodes, and gives its ranks all of a node's cores. Copy it again.
- The checks catch a wrong product that is no longer recomputed, damage to state that compiled kernels read or DDP broadcasts, a wrong cast before FSDP2's gather, and NaN from a sharded update. A GPU is named at its second wrong product.
- The dashboard gives the advice of `status`, and finds a named chip by its name.
- The service elects a leader even if a sync takes seconds.
- The service starts about twice as fast on a slow disk, and though some nodes' home folders hang.
- Under the launcher, a replicated update that is wrong twice alike names its chip. A loop on Accelerate with `shuffle=True` restarts with the same bits. A script's copies of an export get their marks. A repair answers a case with several suspects.
- Weights that `torch.distributed.checkpoint` saves or loads keep their run's doubts. So does an export that was renamed to make way for the next.
- With TLS, a look back takes only results that its own replayers have signed. It clears no chip whose sums another run has caught. A faulty CPU puts all of its host's ranks in doubt.
- `checkpoints` and `supervise` work for a long run on storage that takes a few milliseconds a call.
- `deliver` gives a compiled or pipelined model its bare names. It refuses a damaged index, and a model that `from_pretrained` would fill at random. A `Trainer` that saves under other names is no longer tainted.
- `deliver` no longer gives a step that the run has since taken again with other results.
- `status RUN` answers though the run's storage hangs.
- `supervise` outlasts ordinary crashes, waits for a rescue checkpoint, and looks back however often the job restarts. It no longer exits with 0 after forgetting an idle spare's difference, if a job that it sent back did nothing, or if a pipe hides a crash.
- `verify` and `look-back` start on storage that takes no overlay, such as Lustre. They make none on GPFS, where it can crash the node.
- `verify` proves a checkpoint again if its clean copy has rotted.

## 0.4.0.dev8

### What you must do

- A PyTorch job keeps a [replay log](../docs/replay-log.md) if by its sizes that adds at most 3% to a step. The log holds weights and training data, and takes up to a tenth of the free space beside the run's folder, or two while steps are in doubt. `REPLAYAUDIT_REPLAY_LOG=0` turns it off.
- A PyTorch job's audit has a budget, 5% by default. After a run's first 1,000 steps, a job whose checks cost more has fewer samples and hashes, and then checksums on only a drawn share of its steps: at least about 67%, or 80% without activation checkpointing. A one-off error in a product can so pass unseen, but a chip that errs once in 5,000 steps is still named within 20,000, 99 times in 100. Certificates and `status` give the share, the odds and the measured cost. `budget=None` or `REPLAYAUDIT_BUDGET=none` keeps every check.
- Between samples, float32 sums over ranks have checksums in place of twins. That halves their traffic, but hides errors under about 4e-5 of a typical value on three ranks, and 8e-4 on 4,096. Certificates and `status` give the limit. `screen="full"` still compares every bit.
- If a job of an earlier release died during an inquest, restart it once with that release. This one makes the chip only a suspect, where that one could name it.
- Step logs keep a summary of each step's claim, and ranks of a job of over 64 share their files. Verify a run with this release or a later one. Older logs still open.
- The audit of a PyTorch job no longer makes a gloo group, which connected every pair of ranks. If you chose its network card with `GLOO_SOCKET_IFNAME`, give that card's address as `listen_host`.
- `supervise` now begins a job again at step 0 if no checkpoint can be cleared of a doubt, and stops rather than go back more than 20,000 steps to one that is in no doubt. `--redo-at-most` sets that limit for both. With a replay log it also runs your command on the spare hosts, with `REPLAYAUDIT_LOOK_BACK` set, which the command must pass on; `--look-back=false` turns that off.

### Changed

- A PyTorch step takes one tally, which also covers the update before. So a job stops one gradient after a wrong update, and rescues that step if it could be put right.
- A fused optimizer's update is checked faster on a CPU, and a sampled step needs less memory there.
- A job without deterministic algorithms is no longer refused. It keeps its alarms and gets a warning, but cannot be proved. `REPLAYAUDIT_DETERMINISTIC=0` has the launcher leave that choice to the script.
- After a naming, `supervise` always has a way back, with one spare. With a replay log the job trains on while other hosts look back at the chip's steps; otherwise those steps are done again, from step 0 if need be. `status` and the dashboard say whether a run is recoverable, and how an incident stands. A model that is exported in doubt gets a file `IN-DOUBT.txt`. `look-back` and `test-host` are new.
- Convolutions, variable-length attention and kernels that are declared with `declare_kernel` are compared with their recomputation. A marked function may take a `BlockMask`.
- Replayers repeat one chip's logged steps from your own script, for a plain loop, `Trainer`, TorchTitan, Lightning and Megatron-Core. See `docs/looking-back.md`.
- The stand-in goes on with its next step while a tally is taken.
- `late_tally=True` lets the update of a PyTorch job run before its gradient's tally, and takes it back if need be. It is for GPUs, and has not run on one yet.

### Fixed

- A PyTorch job's checkpoints were tainted on some shared file systems, such as MooseFS, since all ranks raced to make and write `.metadata`. Rank 0 now makes it, and one rank in 64 writes it.
- A checkpoint that meets a passing I/O error is written again, as one that does not read back is.
- A dry run before the loop no longer counts twice, at a restart, in a buffer such as a router's counts. That holds for runs that begin with this release.
- A named CPU worker also puts in doubt the earlier attempts in which its host had another local rank.
- A tensor that a script keeps from inside `torch.func.vmap` or `grad` no longer crashes its job. A chip that is named for wrong fingerprints no longer spoils the rescue checkpoint by them.
- A wrong update is now caught even if the script then broadcasts or averages the weights. A job that repairs now stops instead, if its script may have kept a value that it computed from the wrong weights. Any changing value in `extra` counts, even a count of steps, except for schedules, scalers and PyTorch's loaders.
- In a job of one replica, a product that kept failing its checksum was applied if one of its operands was a NumPy array or a mapped file. It now stops the step.
- Samples also compare the tensors that the marked function leaves in a library, or adds to a class or a weight. One wrong fingerprint of a sampled gradient no longer stops a job without reruns.
- `resume --accept screened` gives a step's proved copy, even if its evidence arrived before the run's own.
- `status` exits with 0 once a job has left its withdrawn checkpoints behind and the host's repair is recorded, also for a lone suspect.


## 0.4.0.dev7

### What you must do

- A `Trainer` or Lightning script that asks for no checkpoint no longer resumes by itself, even with `REPLAYAUDIT_FOLDER`. Set `REPLAYAUDIT_RESUME=recommended` for a restart by hand, and in the pod template of a Kubernetes job. Retries by torchrun, Slurm and `supervise` need nothing. An adapter of your own that overrides `Framework.command` or `looks_new` must override `asks_to_resume` instead.
- A new service begins its ledger only after `replayaudit ledger init --data DIR` on any one node. Add that step to whatever installs one, but not to a start script. Existing ledgers, restores and a job's own service need nothing.
- A restart under `Audit` undoes what the script does to layers' statistics, and to models and scalers in `extra`, between `Audit(...)` and its loop. Move a change that is meant for a restart into the loop's body, and also the first batch's draw if that moves the model's statistics. If the script changes its learning rates there at every start, do that before `Audit(...)`, or the restart may be refused.
- After a restore, an override or a change to a service whose former one is gone, each run is refused until you delete its `attempts/*.ledger-*`, since that ledger may lack a dispute. See "Runs after a restore" in docs/operations.md.
- If a job on one host is refused after step 1 because its gradient does not repeat, that host now fails `replayaudit check`, and hooks hear of it. A flaky host looks the same. If the script was the cause, run `replayaudit repair HOST`.
- If a run began from another's unproved checkpoint, and neither the nodes nor `resume` can see that folder, run `replayaudit end` for the other run. Its job's own end no longer lifts the doubt.
- If all ranks must share a value in `extra`, such as a count of tokens or your own average of weights, give its object `shared_by_ranks = True`. An undeclared one that differs now only warns, since a shorter data file made a healthy host a suspect. Schedulers, loss scalers and an `AveragedModel` need nothing.
- Nodes keep a small file under `$XDG_STATE_HOME`, or `~/.local/state`. Install the new `replayaudit.service`, which gives them such a folder; without one, `ledger add` moves a node to a new address only once another's `--cluster` has that. To go back to a snapshot of the data folders on purpose, run `ledger override`.
- Under DeepSpeed, TorchTitan and Megatron-Core, a verifier runs the script on from its target's save to the next step. Skip code there that needs an earlier save, or publishes this one, if `REPLAYAUDIT_VERIFY` is set. The first proof after the upgrade may begin before the newest `clean` copy.
- Under `--insecure`, browsers, `curl` and your own clients on other machines get 426, since their calls have no checksum. Use an SSH tunnel to a node, or credentials. Agents, commands, probes and `/metrics` are unaffected.
- `check` exits with 5 for a host that may have an accused chip. For a spare that no run has had, run it on that host, or give `--serials`. For a chip that is not given by a GPU's UUID or a name with a slash, give `--chip`. Install the new `slurm-prolog.sh`.
- `verify` sets `LD_PRELOAD`, so that its command's programs on other machines start in a private view of the files. If one of those needs `sudo` or a setuid container runtime, start the command with `env -u LD_PRELOAD`.

### Changed

- A framework's report-only restart has the bits of an unaudited one. Keep the checkpoint that it resumed from until `verify` has proved it.
- A script's later phase of training starts with the worst grade of its earlier ones, even for another model.
- After a naming, `supervise` has the other hosts prove a PyTorch job's newest sound checkpoint, and goes on from it. It does so for up to 20,000 steps, and for any number with `--verify`, which used to give up if no proof had ended yet or too few spares were left.
- `agent --shared --vouch-for HOST` ships a second spool whose host has lost both its disk and its credential.

### Fixed

- A cluster no longer forgets verdicts when its disks are all empty, when its data folders are rolled back, or when a replaced machine is switched on again. It waits, and says what to do.
- A halt reaches all of a moved or renamed folder's names and their heirs, also under TLS and on nodes that see no folders. No other halt or later dispute answers for a lost one, and `status` recommends nothing that `resume` refuses for such a loss. An unread finding in a one-machine run's spools holds its heirs back. One damaged note in `former-runs/` does no harm.
- A job is refused a halted or disputed checkpoint that is too old to be listed. The case that stops a job is listed after any number of others.
- A list of nodes may have spaces, semicolons or a last comma. An accused host is no longer missed for capitals or a domain in its name. A path with an unexpanded `$VARIABLE` is refused. `doctor` no longer calls a local disk shared.
- A restart of a script's earlier phase no longer gets a healthy later one withdrawn, or excuses its wrong first weights. The first proof trains the earlier phases from step 0.
- A sample also compares the buffers, attributes and variables that the marked function changes, and its result. A chip that miscounted a router's tokens used to pass. A timer in a buffer no longer stops a job that has one replica, or `replay_share=1`.
- A second experiment in one output folder never gets the first one's weights unasked, and torchrun's retry goes on whichever agent has rank 0. Restarts keep an unbroken job's bits after a dry run that moves statistics, on a coarse clock, and with Lightning's reloaded loaders. Lightning no longer skips batches that the script has skipped itself.
- A verifier whose hosts add a registered buffer in another order refuses, and withdraws nothing.
- An accused chip puts its unproved steps in doubt under any host's name, also with TLS. Steps of a start that was never reported count as its work.
- Many runs that report at once, as after an outage, no longer keep the service overloaded. A busy node tells reports when to come back and lets accusations pass, and agents send a list of chips only if the node lacks it. Older agents are served, but do not back off as far.
- Restarts of a large job no longer fill the ledger: a start is stored as its difference from an earlier one, once every node runs this release. Past 524,288 chips, a checkpoint no longer lists the chips again.
- A job with a large `checkpoint_keep` no longer slows down as its checkpoints pile up. One wrong fingerprint of a buffer no longer taints a checkpoint.
- Retention keeps the checkpoint from before a new chip joined, which is the resume point if that chip is named. That takes up to four more checkpoints of disk.
- The dashboard stays with the run that you opened when its name passes to another, counts the hosts that it does not know, and lists first a host that another run has named. It and `status` say when the service cannot see a checkpoint's files.
- Under DeepSpeed, TorchTitan and Megatron-Core, no proof passes if damage moved a generator after a save, whatever the other ranks drew.
- Under `srun`, a verifier's shell commands on other machines can no longer change the run's files.
- Weights that a job loads after its first step, reads with `get_slice`, or loads into a module in `extra` bring their run's grade and doubts. A late load of doubtful weights stops the job at its next save.
- `check` on a host reads its GPUs' serials, so a named chip no longer passes under a new or reused host name. With TLS, no accused host passes.
- `status` and `resume` no longer advise a proof that has failed. They advise an earlier checkpoint, give the reason for a refusal, or say that none is left.


## 0.4.0.dev6

### What you must do

- Before a restart, remove a script's own files of weights, such as `best.pt`, from the steps that the restart gives up. `verify` refuses a run that goes back to one.
- If a DeepSpeed, TorchTitan or Megatron-Core script reads or deletes a checkpoint just after saving it, and its ranks draw unequally, skip that code when `REPLAYAUDIT_VERIFY` is set.
- Under DeepSpeed, TorchTitan and Megatron-Core, a proof begins before a `clean` copy of an earlier release if the ranks drew unequally many random numbers after that save. If the run was restarted there with other bits, remove that copy and verify its checkpoint again.

### Fixed

- A Lightning restart with persistent workers gets the shuffle that an unbroken job has.
- A Lightning restart within an epoch no longer loses batches of a loader that the script resumes itself and that gives the batch which the run drew next, and a stream that begins again is caught up beside a DataModule's state.
- A PyTorch loop that began from another run's clean copy can be verified after its folder is moved, as long as that copy is kept.
- A `Trainer` run whose restart skipped an evaluation, or seeded its persistent workers again, is proved even if that restart's checkpoint was pruned.
- A halt counts under each later name of a run's folder, also if a reopened case found it or a later attempt followed it. A restore no longer undoes an operator's second choice of a checkpoint unnoticed.
- A halt just after a move or a renaming, and a doubt that a moved run notes only in its folder, reach the runs that began from it.
- A halt reaches the run's heirs also after a restore that lost it, a change of service, a reported move, or a start that the service never heard of.
- A halt whose evidence is lost with the spools counts even after an earlier halt or dispute.
- A leader that wakes from a pause, or is cut off, no longer sends agents old pins, by which retention could delete a needed checkpoint.
- A new run at the path of an unproved origin no longer hides that the origin's folder is gone.
- A run's first halt counts even if its evidence is lost with the spools.
- A self-check's miss halts the run even if there are too few hosts to name a chip.
- After a Lightning restart from a save of an epoch's last batch, a later restart no longer begins its epoch again, unless an earlier release made that first restart.
- Hosts for which a hook keeps failing, such as deleted nodes, take only half of its hourly limit.
- Retention keeps a moved or renamed run's best checkpoints, those of its halted former name, and the one that a halted heir began from. A run that begins after a lost `secret` inherits what is found against the one before.
- Retention keeps what another run began from until that run has a certified `clean` descendant, also in a copied folder or if that run was moved. A run that was moved, or moved back, keeps its best checkpoint and the one that a failed sample would leave.
- Under DeepSpeed, TorchTitan and Megatron-Core, a proof no longer accepts a damaged normal number in the cache of a random generator.
- Under DeepSpeed, TorchTitan and Megatron-Core, a proof no longer accepts a generator's position that was damaged between a save and the next step.
- Under ZeRO 3, weights that a script loads after `load_checkpoint` now bring their run's grade.
- Weights bring their run's grade also if a loop loads them in its first turn, or if they come from a loaded model's `state_dict()` or from `safe_open`. Those that are loaded after step 0 bring their taint, and must be proved before the run can be.
- `doctor`, and `check` without a name, heed `REPLAYAUDIT_HOST`.
- `verify` no longer withdraws a DDP loop that was restarted from a checkpoint of 0.4.0.dev1 or older within a `no_sync` accumulation, or from one of a bare model without reruns.
- `verify` no longer withdraws a restarted `Trainer` with persistent workers whose callback evaluates as training begins.
- `verify` no longer withdraws these healthy runs if 0.4.0.dev1 restarted them: DeepSpeed with dropout, Lightning with loader workers, and a DDP loop that gave the bare model. Prove the checkpoint of each such restart first.


## 0.4.0.dev5

### What you must do

- A second `Trainer` or Lightning experiment in one output folder is also told apart by its files of settings, its own modules, and the model, optimizer and schedule that it builds. A restart that changes one of those needs `REPLAYAUDIT_RESUME=recommended` once.
- Jobs and commands, `serve` and `agent` among them, refuse a `REPLAYAUDIT_` variable that they do not know. Rename any of your own before you upgrade.
- Upgrade every node before you lift a halt. An older one that takes the lead afterwards doubts the restarted job, until you trust one of its checkpoints.
- Upgrade verifiers no later than their jobs, since an earlier release cannot read the new step logs.

### Changed

- `verify` refuses settings that are known to matter, such as another batch size, clipping or stock schedule, before it takes any step.

### Fixed

- A DeepSpeed script that draws its batches from PyTorch's global generator restarts with the batch that came next.
- A Lightning restart makes up the validation and the steps of `ReduceLROnPlateau` that Lightning skips. It no longer skips batches a second time if the script resumes its own data.
- A `Trainer` job can come back on more ranks. Lightning restarts exactly with persistent workers or occasional reloads of its data, and a subclass of `ModelCheckpoint` no longer fails a proof. The launcher works under the `deepspeed` command.
- A host whose clock is ahead can no longer make a start on a faulty chip seem to follow that chip's repair.
- A job on NCCL needs no `GLOO_SOCKET_IFNAME` where its hosts' names lead to loopback.
- A job or verifier with a reader's credential starts if its spool's agent is running.
- A job refuses a damaged open claim or note of an origin, in place of ignoring it.
- A job that refuses a damaged or unaudited checkpoint prints a `resume` command that works as it stands.
- A job's agent takes up a new key even if its program was upgraded meanwhile.
- A lone suspect now makes its unproved checkpoints doubtful in every run, as a named chip does.
- A marked function that starts a process is no longer run again, which had repeated that work.
- A named chip with a serial like `rack1/cpu2` no longer gets the other hosts of `rack1` refused.
- A network that errs on all links now rarely gets a healthy host drained: damaged messages single out a host only once chance would explain them less than once in 100. That takes five faults on 4 or 5 hosts, four on up to 14, and three on more.
- A node stops acknowledging if an older copy is written over its raft log. One that has run out of file descriptors stays in its cluster.
- A node that is cut off no longer exports a resume point that may be out of date.
- A node that was down or cut off while the others' keys were replaced joins again by itself.
- A run that began from an unproved checkpoint is in doubt while nobody sees that run's folder and its job has not ended.
- A run that began from unreported steps of another run's halt is in doubt, also if that run has its own service.
- A run that changes its service keeps the doubts from other runs' namings, and the marks of checkpoints that the former one does not list.
- A second supervisor of a run is refused even if only one of the two has `--folder`.
- A verifier that gets past a step clears that step's suspects, in whichever order the reports arrive.
- A verifier's dissent in a copy of a run's folder withdraws those steps in the original too.
- After a restore, a crash no longer sends `supervise` from the path that you gave back to the backup's last checkpoint.
- After a restore, a supervised PyTorch job goes on from the path in `REPLAYAUDIT_RESUME`.
- An empty `--data`, or an agent's empty `--spool`, is refused.
- An override or a restore keeps the nodes' keys that are newer than its ledger, and `ledger override` takes `--keep` for others. `--keep` refuses a credential of another authority.
- Evidence in a second spool is no longer set aside when a host's key is replaced in place, and an agent with records of 256 dead runs still ships a new one.
- Exported weights keep their run's grade if another rank than 0 saves them, a script loads just one of their files, another job saves into their folder, or the disk is full.
- Hooks, alerts, `machines` and `supervise` follow a lone suspect's chip to its new host name, and so does `check` if the suspicion comes late.
- If a restore brings a halt back, the steps that are trained until its second lift stay in doubt, even if their reports come late.
- No number of dissents, failed samples or returns of a faulty chip holds back the sound steps between them.
- On NCCL, a receive that stays posted on the default group no longer hangs a job that makes its sums on other groups. This has run only on a stand-in.
- On NFS, commands and nodes see a run's first note of doubt at once.
- The Helm chart can cordon named hosts and lone suspects: set `service.cordon=true`.
- The alert `RunWithdrawn` pages while a job trains on from a withdrawn step.
- Under ZeRO 3 `verify` no longer lists healthy ranks as suspects. It withdraws a fault that shows on one chip after a copy from within an epoch, and one in the position of a random generator before a save.
- Weights that a framework's hook loads before the first step, as in `on_train_start`, bring their run's grade.
- With TLS, `check` exits with 5, and no longer with 0, for an accused host that has never called the service.
- Without root, a verifier's script can write beneath a folder of another user or group.
- `check` fails for a host that has reported a chip which was named in another host.
- `lift-halt --trust` takes a checkpoint that is too old to be listed, and `resume` then gives it.
- `resume` and `supervise` heed a verifier's dissent that a restore has taken out of the ledger.
- `resume` and `supervise` refuse a checkpoint if the run's folder shows that the ledger has lost a halt or a dispute, as in a restore.
- `revoke --keep` of a node's key is refused while another node's new key, or any other trouble, would leave no majority.
- `supervise` leaves out a named chip's new host whenever `check` fails for it.
- `supervise` replaces a host whose verdict a restore has lost, where it used to give up.
- `supervise` stops if the run's folder lies directly in a mount point whose storage is away. `REPLAYAUDIT_RESUME=from-scratch` begins anew.
- `supervise` waits for the evidence of a job whose service was away from its start.
- `verify --follow` and `supervise --verify` go on proving after an upgrade has replaced the program.
- `verify` and `end` exit with 5 if they would ask a service that the run has left.
- `verify` gets past one rank's lost step log, and proves a run that came back on fewer ranks in two parts. After a retry it gives earlier checkpoints back without further dissents.
- `verify` no longer blames a real fault on other arguments because of a counter such as `total_steps` in `extra`, or of an argument that holds the value of `REPLAYAUDIT_RESUME`.
- `verify` no longer withdraws a `Trainer` or Lightning run whose monitored metric does not repeat, and proves later checkpoints of a loop that sets a layer after `Audit(...)`. A supervised verifier's workers end with `supervise`.


## 0.4.0.dev4

### What you must do

- A checkpoint that a script names is loaded or refused, and no longer swapped for another, even if it is the newest. To let the audit choose, ask in the framework's own way, such as `resume_from_checkpoint=True`, `ckpt_path="last"` or no tag.
- A final model now has a folder `replayaudit-weights`. A job that loads it is refused if that run's folder cannot be found, and is proved only once a checkpoint with those weights is. To take them as given, delete the note and load them from outside their run's output folder.
- A hook that is given another program or URL is told of all verdicts and lone suspects that still stand. So is every hook, once, after this upgrade.
- A job refuses another word for one of its variables, such as `REPLAYAUDIT_DIR` for `REPLAYAUDIT_FOLDER`, and warns of other `REPLAYAUDIT_*` names that it does not read.
- A job that changes its service asks the former one whether its checkpoint is disputed or halted. Without an answer it is refused, unless the run's folder shows that the former ledger held nothing against it. Keep that service up for this start, or take its ledger along.
- A restart adds the optimizer's groups for modules in `extra`. A loop that adds weights which are neither the model's nor `extra`'s is refused, since it could never restart: put their module in `extra`.
- A script may set its first weights between `Audit(...)` and its loop. At a restart any change there is refused: make it only if `audit.lineage.step == 0`.
- A second `Audit` for another model in the same process and folder is refused, instead of loading the first one's weights. Give each model a folder, or pass `resume="recommended"` to go on.
- A supervised command that passes variables on by name must add `REPLAYAUDIT_OFFERED_LATER`, or torchrun's restarts keep going back to the `clean` copy that the job began from. Start any daemon that must outlive the job outside that command.
- Load the new `alerts.yml` once the nodes are upgraded. It has the alert `LoneSuspect`, and `CaseUnresolved` now fires for every case.
- The audit no longer advances `parametrizations.spectral_norm`, or starts a `StatefulDataLoader` before the script does. Prove an earlier release's run that has this parametrization before you upgrade, since its steps had other bits.
- To choose again after a lift, a caller of `LiftHalt` must send `replaces`, as this release's `lift-halt` does. `Machine` answers `not_found` for a run that the ledger does not know.
- Upgrade every node before `lift-halt --trust`, which is refused until then. Once it is recorded, a node of an earlier release stops at that entry, so the cluster cannot be rolled back.
- `REPLAYAUDIT_ACCEPT_DOUBTFUL=1` no longer makes a plain `resume` give an unproved checkpoint. Give `--accept-doubtful` or `--accept best`. Jobs read it as before.
- `push_to_hub`, and `Trainer`'s Comet, DagsHub and DVCLive loggers, uploaded the audit's folder, with the run's secret and real training inputs. They now leave it out. If you used one, delete `replayaudit*` from the repository and its history, and go on in a new output folder, which gets a new secret.
- `supervise --verify` fails if the run ends on a save that cannot be proved. With TorchTitan, turn `last_save_model_only` off.
- `supervise` now stops a job for any lone suspect while a spare is left, and passes `REPLAYAUDIT_RESUME` on to a run that has no checkpoint. Unset that variable for a run that has one.
- Where FlashAttention or Transformer Engine is installed, the launcher makes it deterministic. To go on with an older run there, or prove it, set `FLASH_ATTENTION_DETERMINISTIC` and `NVTE_ALLOW_NONDETERMINISTIC_ALGO` as they were, or empty if they were unset.
- Weights that an audited script saves with `torch.save` or safetensors bring their run's grade and marks to a job that begins from them. To prove such a job, first prove the run that saved them.
- These now exit with 2, and not 0: a command whose output cannot be written; `revoke --note` without a holder; `check` or `machines` with an empty name (leave it out instead); `machines` with a list; `credentials` with no name or `--days 0`; `token --for 0`; and `help` or `completion` with an unknown word.
- After `lift-halt`, restart the job with this release of the library. A job now notes that it has heard of the lift, and the checkpoints of one that has not stay doubtful, whatever the clocks say.
- A run that was ever halted or disputed no longer goes on from a given path under a service that has lost those records. Restore the ledger, or delete the notes that the refusal names.
- Under TLS, upgrade a job's library before you move its run's folder. Otherwise what is found in the moved run does not reach the runs that began from it.
- A PyTorch job that is given a doubtful or withdrawn checkpoint's path, in `REPLAYAUDIT_RESUME` or `resume=`, is refused unless you set `REPLAYAUDIT_ACCEPT_DOUBTFUL=1`. So is such a best model. Only a report-only job goes on from its run's tainted checkpoint.
- A `Trainer` or Lightning job that asks for no checkpoint no longer gets another experiment's weights. To go on with a run after you change its script or its arguments, other than its length, set `REPLAYAUDIT_RESUME=recommended`.

### Changed

- `resume` hashes a large checkpoint too before it recommends it, and refuses on an I/O error. Give `--quick` to leave the hashing to the audited job that loads it.
- `verify` tries again from an earlier start, or from the run's own restart, if that may explain a difference. A verifier that does not repeat its own gradient refuses, and withdraws nothing.
- `check` passes for a host that only two verifiers differ from, so no prolog or alert drains it. It fails for a lone suspect's new host name, and with TLS lists the verdicts against a host that never called, which `repair` can answer.

### Fixed

- A PyTorch chip is no longer named for an update that its rank made with other settings or optimizer groups than its replicas, or for a product whose operand another thread wrote. It is a suspect, and the message says why.
- A PyTorch loop that ends by `break`, or runs over `zip(loader, steps)`, now has its last update verified, and stops if that was wrong. `audit.finish()` ends such a loop at once, and writes its last checkpoint.
- A `folder`, `spool` or `resume` with `~`, quotes or spaces around it is refused, as it is in a variable.
- A cold start waits for a replaced machine's successor if any node's `--cluster` has its address.
- A command on another machine no longer takes a running job's own ledger where file locks are local, which lost later verdicts. A node whose files are deleted or replaced acknowledges nothing more, and a one-machine job on storage without locks is refused at its start.
- A convicted chip is named even if a witness later errs in another run, or a node with a fast clock recorded its last repair. With TLS, `check` fails for a named host whose agent is down, if it has trained with its accusers before.
- A follower with a larger `--quota-gib` marks its answers as stale while the leader is full.
- A framework's job that has only a standing agent's spool keeps the checkpoints that await a certificate. Lightning saves weights alone only once their last update is checked.
- A gradient that changed in memory could pass unseen under a fused optimizer, and an Adam moment that did could leave a wrong rescue checkpoint. A script that sets `fp32_precision` crashed at a conviction, and Gloo could abort a job that had ended well.
- A job no longer takes a damaged note in the run's folder, such as `convicted`, for an empty one. It refuses to start, and names the file to restore or delete.
- A job refuses a chip that its run has convicted until that is repaired, even if the service does not list it yet.
- A job refuses another run's checkpoint if its own folder has used the same attempt numbers, even without a checkpoint. It could inherit their taints.
- A job refuses to start, and names the file, if it cannot read its run's notes or those of the run that it begins from. It took them for absent.
- A job stops if a chip that was repaired before its start is named again.
- A job that begins from another run's final model inherits that run's grade and doubts. It can be proved once the checkpoint with those weights is.
- A job whose spool is full still hears of named chips and certificates.
- A job without `REPLAYAUDIT_CREDENTIAL` asks the service with its agent's credential, if it may read that. It could not learn of a repair, or restart.
- A kill during a save no longer sends a report-only job back to step 0, or taints it.
- A late repair clears no newer suspicion, a failover forgets no member of a run, and `end` ends a run whose last start was never heard.
- A loop restarts bit for bit if it gives `Audit` the model inside its DDP, uses `replicate`, or has a checkpoint between two updates of a `no_sync` accumulation.
- A misspelt `ledger` command, and `check` of a list of hosts, exit with 2. The Slurm prolog reads Windows line ends, and drains no host if its `env` file is missing.
- A node no longer calls checkpoints deleted if the run's folder is an empty mount point there.
- A node whose credential is revoked no longer leads or counts for a majority.
- A node whose log is deleted leaves its cluster and says why, so it no longer leads or counts towards a majority. Put the files back, or restart it.
- A reopened case from before a chip's repair no longer bars that chip.
- A repaired chip no longer hides another host's bad network path, and a lone suspect's chips put their steps in doubt under a new host name too.
- A replaced worker can rejoin with a `resume` path that retention has deleted since.
- A report-only loop may skip a batch on all ranks with `continue`.
- A restart from a `clean` copy has its position in the data checked, and a PyTorch job that cannot read its notes is refused.
- A restart no longer overwrites or prunes checkpoints that were trained without the audit, or TorchTitan's final model, and pruning spares a script's own files. They stay in `replayaudit-previous`, as do saves that a kill cut short, until you delete them.
- A restart or `settle` on too few hosts leaves an open case to a later job. It closed it undecided.
- A restart that gets no answer from the service takes its attempt's number from the clock, so a folder that was rolled back inherits no taints. One paused node no longer prevents that answer.
- A running job keeps its run's small files from a purge of old files on scratch storage.
- A sample no longer undoes what a prefetching thread or a signal's handler wrote meanwhile. A signal that arrives during a replay is handled once the replay is over.
- A signal's handler that writes to the state during an update no longer gets a healthy chip named.
- A standing agent finds the second spool of a job that started on a full disk. If it cannot be told, the job is refused.
- A step log that cannot be written is kept and written later, so a passing storage error no longer prevents all later proofs.
- A training loop that moves from its own service to a shared one is no longer doubted for steps of an attempt that it had proved.
- After 256 cases, a lone suspect or a late alarm is still recorded. Thousands of restarts no longer put a sound run in doubt.
- An FSDP2 loop may evaluate before `Audit(...)`, and may keep totals over an uneven split in `extra`.
- An agent keeps the list of named chips when a job spells the service's addresses anew.
- An exact job can repair a step if `Group.exchange` returns a read-only array.
- An exact job may change `micro_batches` between steps. Added ones were never sampled, even at `replay_share=1`.
- An exact job raises an alarm if a gradient is not the sum of its micro-batches. Without a self-check such an error was certified `clean`.
- An exact job stops if a case that it reopens convicts one of its chips, even while the service is away.
- An exact job with other settings no longer reopens a vote on an update, which could name a healthy chip.
- An outage no longer gets a chip named in a job that has reported itself as not deterministic.
- Another tool's `manifest.json` no longer taints a run, and is never overwritten: a save into such a folder is refused. A job whose checkpoints are all tainted begins again only with `REPLAYAUDIT_RESUME=from-scratch`, or under `supervise`.
- Commands find a run's own service by its folder even if `REPLAYAUDIT_SERVICE` names one that does not know the run.
- DeepSpeed's universal checkpoints are loaded, and the audit no longer ends a report-only DeepSpeed job that it cannot follow.
- Evidence in a second spool no longer goes to the service of an earlier job in the same folder.
- If a PyTorch job dies in the inquest after a failed sample, the checkpoints since the last passed sample stay withdrawn.
- If a script trains one model in several audited phases, a later phase inherits an earlier one's taint.
- If the run's folder is full when a step must be repaired, every worker stops. Rank 0 crashed, and the others waited for an hour.
- Jobs train on storage without hard links.
- One agent's backlog of harmless cases no longer taints a run.
- One host that misreads files no longer gets sound checkpoints marked as damaged, and one whose reads fail is no longer a suspect.
- Records from a start under a wrong host name no longer block the run's later evidence.
- Replacing a key no longer shuts out its holder while a node is cut off, reports failure for your own key, or takes one of another authority. A `revoke` that arrives late or twice does not undo a later one. An agent also uses the nodes that a job names beside its own.
- Retention keeps the checkpoint that an open case needs, and one that another run began from until that has a clean one.
- Retention leaves alone links to archived checkpoints, and checkpoints that were copied in from another run.
- Retention no longer counts failed, unfinished or damaged checkpoints among the two good ones that it keeps.
- Retention stops as soon as a job sees its self-check miss an error, even if it cannot hear of the halt from the service.
- Settling or reopening an old case no longer makes `resume` give a checkpoint of abandoned training.
- Taints, open cases, halts and doubts reach exactly their descendants through any number of attempts, and `status` keeps the first bad step. After 64 attempts a corrupt checkpoint could be recommended, or a sound one withdrawn.
- The `verify` command that a PyTorch job prints after a naming works as printed.
- The audit's side channel survives a failed `accept`, such as for too many open files.
- The dashboard no longer shows one run's answer under another's name. It shows repairs, other runs' verdicts and a lost node, and its commands work as copied under `dashboard FOLDER`.
- Weights that a script exports after a wrong update taint a run that begins from them.
- Where all replicas of a stage share a host, samples also have other hosts replay single calls.
- With `on_error="repair"`, an exact job also replaces the gradient of a chip whose weights were damaged. It could certify a state that was made from that gradient.
- Without TLS, raft's messages now have a checksum. One flipped bit between two nodes could damage the ledger on every disk.
- `REPLAYAUDIT_ACCEPT` also holds for a checkpoint that is given by its path, even another run's. A retry by torchrun or Slurm goes on from its job's checkpoints, and does not obey that variable again.
- `Status`, `Checkpoints` and `Watch` are marked stale while the ledger is full, and a `Watch` is fresh only after it has sent all that was acknowledged.
- `agent --shared` ships a dead host's second spool also if the job had no credential.
- `agent.error` stays for as long as any run's calls fail.
- `check` still knows a run's hosts after the service has restarted.
- `enable_jit_checkpoint` and Lightning's requeue under Slurm save a certified checkpoint between steps. An elastic Lightning job goes on when rank 0's machine is replaced.
- `ledger backup` never replaces a file that it cannot read, and `export` only a bundle of the same verdict. A backup is read whatever line ends or byte order mark an editor gave it, and a broken connection is no longer called a damaged ledger.
- `lift-halt --trust` works after a run's folder has moved, and refuses a repeated choice that a later one has replaced.
- `lift-halt` no longer trusts what a job trained during the halt, even if its reports come late, or lifts a second chip's miss unseen. An outage before a halt taints no earlier checkpoint.
- `load_best_model_at_end` checks a best model of an earlier run, and never takes a rescue checkpoint.
- `resume` no longer gives step 0 if the service has lost the run's only later checkpoint.
- `resume` no longer gives step 0 while an alarm holds later checkpoints back, or fails because a node's storage is slow. A restored checkpoint is found again, and an agent that cannot see the files hands their check on.
- `resume`, `verify` and `supervise` refuse, and name the file, if a part of the run's folder cannot be read. `resume NAME` no longer overlooks the folder if the service comes back while it waits.
- `status` counts corrupt records in second spools too.
- `supervise` ends all of a job's processes, also if it is itself hung up on or killed. It gives up on a job that never saves, heeds `REPLAYAUDIT_ACCEPT` and other runs' verdicts, and stops with a reason if it cannot see its run or the run's storage.
- `verify --follow` first proves the checkpoint that a loop restarted from, even if retention has deleted it.
- `verify` leaves a linked clean copy and folders that it did not write alone. A restart or a proof that cannot read one of the run's files refuses, instead of taking it for absent.
- `verify` proves a `Trainer` run that was given more steps. If another learning rate, length or option explains a difference, it withdraws nothing, and says which checkpoint to prove first. The run keeps that one.
- `verify` proves a `Trainer` run that evaluates and saves by epochs, and a rescue from an epoch's first step. It used to withdraw them.
- `verify` proves a loop that changes weights just before its gradient, and no rescue checkpoint holds such a change.
- `verify` proves runs with early stopping, Lightning's loader workers or `Tuner`, a mixture of experts, or a start from another run's clean copy.

- An agent that a job started takes up a credential that was replaced in place, once the old one fails.
- `ledger backup` follows a symbolic link, and gets past a node that has missed your new key.
- The end of a PyTorch audit no longer cuts, now and then, another connection of the job, which could abort a rank.
- Samples no longer change a `ContextVar` that the marked function sets.
- `resume` refuses if the folder around a checkpoint gives an I/O error.
- `status`, `verdicts`, `checkpoints` and `dashboard` exit with 5 if a folder leads to a service that its run has left. `status` and `supervise` no longer take an unreadable record of training for none.
- DeepSpeed, TorchTitan and Megatron-Core jobs that draw random numbers, as for dropout, restart with an unbroken job's random state. DeepSpeed's ZeRO 1 works with float32 sums.
- If the reports of over 64 attempts are lost, a conviction among them holds back the later checkpoints, until the job has sent those reports again.
- On a CPU, an idle thread no longer keeps a wrong update from naming its chip.
- Any number of alarms that prove harmless taints nothing, and a naming puts a chip's steps in doubt however many chips its run has had.
- A run's last sound checkpoint is no longer forgotten after 4,096 withdrawn ones.
- A backward pass that does not repeat stops no job of three hosts or more, even if it first shows late or in one batch.
- The alert `LedgerFull` pages when the ledger's disk is full. Load the new `alerts.yml`.
- SIGTERM ends a Lightning job between steps. A hyperparameter that is a text, such as the path to resume from, or that has an object as its key, no longer fails a proof.
- A Lightning job restarts within an epoch at its next batch. TorchTitan's `async_with_pinned_mem` is no longer refused. `doctor --folder` warns of storage without file locks.
- A Megatron script that is killed between its first save and its own record of it begins again, and is no longer refused.
- Under TLS an outsider can no longer pose as a moved run. A dissent in a copy of a run reaches those that began from the original.
- The audit no longer starts a stateful loader that lies inside another object of `extra`, which could change the batches. Until the script starts it, that object sees `{}` as its state.
- `status` and `resume` no longer offer `verify` for a job on one device, or one that was put under audit in mid-run.
- A node whose database is deleted or replaced no longer counts towards a majority. A cold start waits if a replaced machine's successor has called.
- `revoke` refuses to replace a node's key if that leaves no majority, and no longer calls healthy nodes silent. Give `--service` another node besides that one.
- A marked function may take a `BlockMask`, or any other argument that the audit cannot copy. The job then has no reruns.
- A node that becomes the leader again no longer sends its old pins, with which retention could delete the recommended checkpoint.
- A named CPU is refused under any rank, as after a restart under srun with the hosts in another order. The PyTorch audit takes IPv6 addresses, fits `.metadata` to pages of 64 KiB, and looks past NFS's cached absences as it starts.
- `verify` proves a script's second phase, a run that wrote over its own `config.json`, and a `last.ckpt` that the job has replaced since the proof was ordered. A Lightning job with persistent loader workers restarts with an unbroken job's bits.
- Two sharded ranks that each scale their gradients by a number of their own are no longer stopped.
- The Slurm prolog reads its environment file as text, as systemd does, and logs an error if it cannot check its host. Install the new `slurm-prolog.sh`.
- A verifier under `srun`, `ssh` or a container is in its private view of the files as soon as Python starts, even without the launcher. The package installs a `.pth` file for that.
- A case that is decided after its run's folder has moved withdraws checkpoints at once, before its evidence reaches the service.
- A PyTorch job that has crashed restarts from its last checkpoint while the service is away, unless the run's folder holds something against it.
- `supervise` swaps out a host that another run suspects or names meanwhile. It calls a person if its credential has expired, if a restart would give up checkpoints that the service has not heard of, or if another supervisor of the run is on its machine.
- `verify` refuses a script that builds other first weights each time, and no longer withdraws its run.
- `verify` no longer withdraws a healthy run for its own wrong sum or update, or because its hosts add the end of a sum in another order. It can use a spool that only the script names, and it gives back the withdrawn checkpoints on its way.

## 0.4.0.dev1

### What you must do

- `resume`, `status`, the dashboard and `replayaudit_resume_step` now recommend only a `clean` checkpoint, so for a PyTorch job `resume` exits with 1 until `verify` has run. To go on unproved, add `--accept screened` to your scripts, or `--accept best` for the former choice, and read a lesser checkpoint from `unproved` in `Status` and from `replayaudit_unproved_step`. Load the new `alerts.yml`, or `CleanPointAgeing` fires for every job without a verifier.
- A lone suspect, also one from an earlier run, now fails `check`, is left out by `supervise` and goes to hooks, until you record `replayaudit repair HOST`. To spare old suspects, upgrade the nodes without `--hook` and the prolog, and record a repair for those that `replayaudit machines` lists. A hook that should act only on verdicts must look at `REPLAYAUDIT_EVENT` or the `Replayaudit-Event` header, since `REPLAYAUDIT_VERDICT` is empty for a suspect. Install the new scripts from `deploy/hooks`.
- A Lightning or DeepSpeed checkpoint is tainted if it holds an object that pickles differently each time, since nothing can read that back: save its value instead. `Trainer` refuses to save a PEFT prompt under FSDP2, from which no job can resume: use DDP.
  A Lightning checkpoint of an earlier version cannot be proved if its ranking lacks a score that beats one in it.
- A PyTorch job's audit now waits for a rank as long as the job's most patient process group does, and `deadline_s` more. To give a hung rank up sooner, lower `timeout` in `init_process_group`.
- A collective or a message that outlasts its step is now checked when the job waits for it. One that is still unfinished after 8 more steps is a `SetupError`: wait for it sooner, or begin it outside the gradient and the update.
- A job is refused if an optimizer steps inside the gradient, or if the gradient leaves changed a weight that no replica has, as `max_norm` or a momentum encoder does on one GPU. Make such changes between the gradient and `optimizer.step()`.
- A run that began from another run's checkpoint, even a `clean` one, is doubtful while its service neither knows that run nor can follow it through its folder: keep the folder of a one-machine run in place, and do not begin from a run of another shared service. A checkpoint that was copied out of its run's folder is refused if that folder cannot be found; give its path there, or delete the copy's `manifest.json` to take it as unaudited.
- Give `ledger override` on the machine of a running node, with its `--data` in place of `--peer`. Under TLS a node now serves no client, not even `/metrics`, until it has read the ledger, since it cannot know who is revoked; its refusal and `/readyz` say what it waits for.
- Give `lift-halt` the newest checkpoint that you trust, as `--trust PATH`: all other steps from before a halt stay in doubt, also in the runs that began from them. For a halt that was lifted earlier, run it once more with the newest checkpoint that you trust. Retention deletes nothing during a halt.
- Give all hosts and verifiers the same variables for the maths libraries and NCCL, apart from those for logs, paths and network cards. Turn off CUDA graphs in the training step, as of `torch.compile(mode="reduce-overhead")`: their kernels went unchecked, and they are now refused. The launcher now sets `NCCL_NVLS_ENABLE=0`; to verify an older run that had NCCL's default, set it to 2.
- Import `replayaudit.torch` before the script loads a Transformers model or adds a PEFT adapter; a model from before that import is refused. In return, a loop without the launcher inherits the grade of weights from any `subfolder`, and of PEFT's adapters.
- List each host of `--hosts` in full, with only letters, digits, `.`, `_` and `-`: `h[0-7]` and `h0:8` are refused. Rename any variable of your own that is one or two letters from one of replayaudit's.
- To restart a Lightning job that saves under its logger's `version_N`, set `REPLAYAUDIT_RESUME=recommended` or `REPLAYAUDIT_FOLDER`. Otherwise it is refused as a possible second experiment, unless its script has a `ckpt_path`, or `supervise`, torchrun or Slurm restarts it.
  A restart that would lose a step of `ReduceLROnPlateau` is refused until you give that checkpoint's path.

### Changed

- While a script has a thread of its own running, a wrong update makes a lone suspect and names no chip, unless the error repeats, since that thread may have written to the state. `verify` refuses, and withdraws nothing, if it differs and its hosts add a trial sum differently in even a few elements. A DDP whose `static_graph` is turned on after the audit has begun is refused too.
- A PyTorch job is no longer run again if its marked function writes or reads an open file, reaches unknown native code, a queue or a socket, changes what another thread reaches, or reaches more than the audit can look through. It is told why, and gets no repairs. Such a job, and one with `reruns=False` or DeepSpeed, is now sampled by single calls of the run that trains.
- A PyTorch step with a damaged message or sum is redone only if the audit looked through the job's objects before it: in a sampled step, or with `on_error="repair"`. Otherwise the job stops with a rescue checkpoint. A job whose reruns leave other gradients than its first run gets a `SetupError`, also in its first step. If that step has several micro-batches, it goes on without reruns instead.
- A job or `supervise` that restarts from a checkpoint that is not `clean` logs "going on, unproved". `supervise` no longer goes back to an older `clean` checkpoint when a newer one is in no doubt; give it `--accept clean` for that.
- A library that adds a sum and its twin in different orders no longer stops a healthy job: those sums are checked only against the bound on rounding, and certificates say so. Replicas that add in different orders, and a `verify` on hosts that add otherwise than the run, get a `SetupError` in place of suspects or a withdrawal.
- Damaged messages no longer name a chip: three damaged links make that host's network path the lone suspect, also after a damaged probe. A tensor that changes at rest in a PyTorch job makes a lone suspect too, however often it happens, since a stray write by software looks the same.
- This build reports its own version, so `ledger members` shows how far an upgrade has got.

### Fixed

- A URL such as `s3://bucket/run` is refused wherever a path is expected: in settings, variables, commands and a framework's checkpoint folder. It used to become a local folder named `s3:`, and Lightning's uploads were tainted. To reach a run that was written there, give `./s3:/bucket/run`.
- A checkpoint is no longer certified if it lacks a weight beside an adapter that changed between two saves, or if a computed hyperparameter or a sparse or quantized tensor was damaged as it was written.
  A proof compares every score that Lightning has ranked, on every rank. A job that ended after a DDP model's first step restarts bit for bit.
- A host that alone differs from the others in a job's first step is now named or made the suspect. It used to get a `SetupError` that advised `reruns=False`, which hid the fault.
- A host's setting, such as `ONEDNN_DEFAULT_FPMATH_MODE`, no longer gets its healthy chip named. Jobs and proofs compare whole families of variables at the start, and what each kind of kernel gives on fixed inputs. A chip that differs there stops the job as a suspect.
- A ledger node that briefly misreads its disk no longer answers without a verdict as if it were current, even if a node of an older release recorded that verdict.
- After a restart from earlier training, `status`, the dashboard and the metrics show that training even on nodes that cannot see the run's folder.
- FSDP2's `PREMUL_SUM` reductions, as under TorchTitan, and coalesced batches such as those of `batch_isend_irecv` are now checked on NCCL. Certificates list any reduction that is no sum as unseen. A tally no longer waits for the whole GPU.
- Lists of hosts may have spaces, line ends and a byte order mark; before, `supervise` could then give a job a named host. A misspelt or repeated key in a fault plan or JOB.json, a misspelt `REPLAYAUDIT_*` variable, and a path or name with stray quotes or spaces are refused.
- On a GPU, float8 products with `use_fast_accum` run twice in place of a checksum that healthy chips could fail, and row-wise float8 no longer raises. A fault in a compiled elementwise kernel is no longer missed because hosts timed their way to other launch configurations; the audit turns that timing off.
- Ranks now compare the numbers that their hosts work out for an update, such as Adam's bias correction, and all copies that a DTensor's placements say are equal, or that tensor parallelism leaves alone under FSDP2. Under FSDP2 or tensor parallelism a wrong number, or norms that drifted apart, went unseen.
- `audit_coverage` and the last log line count products in other libraries' kernels as unchecked, as certificates do, and now also those of frozen weights and tied heads. A head that is multiplied in slices, as by TRL, no longer makes a job `sampled`. `addmm_` and its kin are checked, and `screen="full"` claims only the attention that it ran twice.
- `verify` no longer withdraws a healthy run that it cannot repeat, in two cases. It refuses to start if the job's backward pass is known not to repeat, and `resume` does not advise it then. It refuses, in place of a dissent, if its own start within a Lightning epoch may explain a difference.


## Later builds of 0.3.0

These are fixes of bugs that independent reviews found. Each has an entry in [the journal](README.md).
Together they took the time that the audit adds to a small Llama on CPUs [from 6% to 21%](../docs/results.md).

- **If the marked function waited for its own batch to arrive, a repair could train on stale data, and a sample could suspect a healthy chip.** Such a step is no longer run again.
- **A run lost the origin of its first weights if a second attempt began at step 0,** so later doubts about them did not reach it.
- A run that takes only the weights of a checkpoint from an ignored start on one host now counts from that start, so that a repair in between no longer clears a named chip's steps.
- **A rescue checkpoint could have the parameter groups, unfrozen weights or modes of the step that failed,** so a restart from it was refused or had other bits.
- **A run with weights of several runs' checkpoints heard later doubts about only one of them.** A launch has a new field, `further_origins`. A job with over 32 such sources is refused.
- **A run that began from a tainted PEFT adapter could be certified `clean`.** Under the launcher, an adapter and its base now each bring their grade and marks. A folder directly inside a checkpoint, such as a named adapter's, brings that checkpoint's.
- **A `Trainer` checkpoint with an adapter was certified though it lacked a trained weight of the base,** and no job could resume from it. It is tainted. List such a module in `modules_to_save`. One that lacks the network behind a prompt, as with P-tuning, is tainted too.
- A set of objects, or an object as a key, no longer taints a healthy Lightning checkpoint that has it among its hyperparameters.
- Healthy `Trainer` jobs with an adapter from Transformers' own `add_adapter` had only tainted checkpoints, and those whose PEFT adapter is not named "default" crashed at a save. Both now resume and can be proved.
- **With nodes that cannot see the folders, `resume` missed a doubt that was noted only in the folder of the run that its own began from.** It now reads that folder too.
- After a restart by path from earlier training, `status`, the dashboard and the metrics show the checkpoint that `resume` gives, if the nodes can see the run's folder.
- A chip that was repaired between two starts on one host no longer puts the next larger job in doubt. A launch has a new field, `starts`.
- `ledger members` exits with 1 for a node whose `--cluster` still has another's old address.
- **A Lightning checkpoint was certified though the module's own `state_dict` had left out a frozen weight that had changed,** and no job could resume from it. It is tainted, with a warning that names the weight. One that never changes may be built as late as `on_fit_start`.
- **Lightning's hyperparameters, a hook's key `rng`, long doubles, arrays of the other byte order, sets and objects were certified though they were written wrongly.** They are read back now, also in DeepSpeed's `client_state`. `verify` no longer withdraws a healthy run that saves an array of the other byte order.
- **A Lightning proof withdrew a healthy run that had been restarted from another save of the step that the proof began at,** if only one of them had `ReduceLROnPlateau`'s score. It is refused. A run's folder notes each restart in `inexact-starts/`. Older restarts are proved as before.
- **A loop of one's own lost the taint of weights that it loaded with `subfolder=`.** If the folder holds no model itself, the job now inherits from its one subfolder, or is refused if there are several.
- A Lightning proof now misses no best score that a chip made too bad to keep, if ranks have scores of their own and `save_top_k` is 1. A clean copy's `scores.json` lists each rank's, and earlier versions cannot read it.
- An empty NumPy array, or empty bytes, no longer taints a framework's checkpoint.
- **A node that kept running through an override could answer from entries that were lost,** and `revoke` could then record nothing. It now reads the ledger again, and no longer exits for that.
- **A node with a rotten stream head could skip a verdict, and answer as if it were current.** A skip now leaves a mark that stops the node, reads check the heads, and the nodes compare their progress.
- **One rotten bit in a node's list of members could split the cluster, and lose a verdict.** A copy whose list differs from the roster is refused.
- **A run that began under a shared service, from a run that had its own, was recommended though a chip of the earlier steps had been named and repaired in between.** It is doubtful.
- A script that loads nothing in a run that has a checkpoint was advised to set a path, which does not help it. It is told to load.
- **A halted run recommended `clean` checkpoints that could be corrupt, even one that the operator had gone back past.** They are doubtful until the halt is lifted and a restart has written one, so a restart needs a path or `--accept-doubtful`.
- **With `on_error="repair"`, a wrong value in a library's object, such as a running maximum, outlasted the repair.** Such a step now stops the job. Each step of a job that may repair looks through what its function reaches.
- **With `on_error="repair"`, a wrong value in a library's object, such as a running maximum, outlasted the repair.** It also outlasted a step that was redone for a damaged message. Such a step now stops the job. If a job repairs, or a sample has seen it write in such an object, each of its steps takes tens of milliseconds more.
- **A further optimizer for the model's weights is refused in its second step,** if it has state that `extra` does not save. A restart silently began it anew. If that state begins as zeros, the refusal may come later.
- **Damage to a collective that the job waits for only in the next step is now caught,** before that step is committed. A script that writes in its result before that `wait`, through `.data`, NumPy or a fused optimizer, is now stopped.
- **A job whose second DDP model first trains after step 1 could be stopped by a sample, get other bits after a restart, or be withdrawn by `verify`.** That step is no longer run again, and a checkpoint now has the order of each DDP's buckets, also if its gradients are dropped or a restart trains other weights. Older checkpoints load as before.
- A DDP restart no longer runs the hooks on a weight's accumulator node one more time.
- The Slurm prolog now refuses a named host even if the answer may be out of date. Update your copy.
- **A node that returned with an old `revoked.json` could stop the healthy majority.** Now only that node stays out, until the file is deleted.
- Deleting a `clean` copy by hand no longer puts in doubt a run that began from the checkpoint that it proved.
- A loop that began from another run's `clean` copy can now be verified.
- **Pruning a clean copy could make doubtful a healthy run that had begun from the checkpoint that it proved.** A note in `pruned/` now outlasts the copy.
- **Once a run's folder was moved or renamed, a dissent there did not reach the runs that had begun from it.** It now does, if they have the same service.
- One run's folder, if huge or on storage that hangs, can no longer take a node's memory or make `status` doubt other runs.
- **If a service missed a run's first start, a later naming of a chip that did its inherited steps left no doubt.** Each restart now tells of that start again.
- **An inquest in a launch's first step could change the bits of a DDP job with `gradient_as_bucket_view`** that zeroes its gradients in place, and `verify` then withdrew a healthy run.
- **A run with another service never learned that `verify` had refuted the checkpoint that it began from.** A run's folder now keeps that in `dissents/` and `refuted/`, until a proof answers it.
- **A run that was moved forgot which run it began from,** if the evidence of its starts had been lost. An origin has a new field, `earlier`.
- A Megatron-Core run that loads a base and counts from 0 can now resume from its own checkpoints.
- A revoked operator can no longer give an override through a node that has lost its disk, and a node that catches up during a call refuses a token that was revoked meanwhile.
- **A machine that had been replaced at a new address could answer for its successor,** and a cold start then lost entries. While there is a quorum, only `ledger add` now changes a node's address. Without one, a node on an empty disk at a new address needs an override.
- **On a Hopper GPU, most products of a healthy job failed their checksums,** and the job stopped.
- **An unfinished receive or collective no longer hides damage to a step's other messages,** and is itself checked with the update if the job has waited by then. Such a step takes a few more rounds. Certificates tell of a message that any step left unchecked.
- A script that writes in a gather's or a scatter's result, and never waits for it, is no longer stopped.
- After a restart, a report-only DDP job no longer trains on by its script's way round a lack of memory in a rerun. Its first step takes one run fewer.
- **A run that took a tainted checkpoint by TorchTitan's `initial_load_path`, or only its weights in any framework, was `screened`.** It now inherits the grade and the marks. So a run whose weights are from another run's unproved checkpoint can no longer be proved, and hashes that checkpoint at its start.
- **A DeepSpeed script that did not call `load_checkpoint` began again at step 0.** It is refused. In every framework, unaudited checkpoints from before the run are moved aside instead of being written over, and stay until you delete them.
- **A second Lightning or TorchTitan experiment went on from the first one's checkpoint,** if they had one `default_root_dir` or `dump_folder`. It is refused until `REPLAYAUDIT_FOLDER` is set, and so is a restart that saves in a new place. A run's folder has a new file, `saves-in`.
- **A Lightning restart lost NumPy's, Python's and the GPU's random state,** and `verify` then withdrew a healthy run. Checkpoints hold them now, in 14 KB more for each rank. Older ones still load.
- **A draw between `Audit(...)` and `audit.steps`, as by `iter(DataLoader)`, changed a restart's bits,** and `verify` withdrew a healthy run. `steps` now begins with the checkpoint's random state.
- A wrong fingerprint that a chip repeats in a sample no longer taints a job with replicas on other hosts, nor stops it unless the chip is named. An inquest into claims that keep differing takes two more runs.
- `supervise` exits with 1 if the run is halted when the job ends, or the job's last checkpoint is tainted or disputed.
- **A product with an `out=` of another shape had no checksum,** so an error that repeated in it was applied. A meta or zero tensor in a batch is refused.
- **A new run could begin from a doubtful checkpoint if the other run had once had a service of its own.** Both services are asked now, and both must answer.
- `verify --follow` keeps a clean copy that another run began from, until its name is deleted from `begun-from/`.
- After a restart from earlier training by path, `resume` gives that training at once, and not only from its next checkpoint. `NewestCleanRequest` has two new fields for this.
- `ledger restore --keep FOLDER` lets in a credential that is newer than the backup. An older `revoke --keep` could keep the restored cluster from forming.
- **A DeepSpeed checkpoint whose buffers were written wrongly was certified.** They are read back now, and so are its `client_state` and frozen shards, and Lightning's averaged weights and callbacks.
- **Lightning's `save_last="link"` deleted a certified `last.ckpt`.** It is moved aside first.
- **A Lightning restart from a save at a validation's end had other bits,** so a proof from there withdrew a healthy run, or took a real fault for other data.
- **A Lightning checkpoint was certified though a hook had left out a frozen weight that had changed.** It is tainted. Unchanged buffers may now be left out.
- **A Lightning restart could give `ReduceLROnPlateau` the score of the epoch before,** and `verify` then withdrew a healthy run. No proof begins at a checkpoint that was saved before its score was known.
- **A checkpoint was certified though a NumPy array, or what a Lightning hook had added, was written wrongly.** They are read back now. A `ds_config` in DeepSpeed's `client_state` no longer taints.
- A Lightning restart no longer loses a step of `ReduceLROnPlateau`. A checkpoint has a new key for its score.
- **After `add_param_group`, a loop's checkpoints could not be loaded.** They now list their groups. An optimizer that takes the place of those that `Audit` was given is refused.
- A Lightning hook that leaves frozen weights out no longer taints every checkpoint. `ModelPruning`, which did too, is refused.
- **A restart or a repair no longer applies a gradient without what a Lightning callback does to it.** A job is not repaired if a callback has `on_before_backward` or `on_after_backward`, nor if its script overrides `Trainer.training_step`, which lost a count.
- **After a restart, a DDP job keeps its first run** if the second computes other values or the same gradients. Its folder now nearly always has `ddp-buckets.json`, from which a restart gets the earlier order of sums.
- A ring that keeps a receive posted is no longer stopped, and no longer hangs in a sample. It has no samples, and its certificates say so.
- **An error in a second network that the marked function trains is no longer excused as harmless,** also in a job's first step. If that network joins in after a start's first step, its own first step has no sample or repair.
- A repair no longer trains on a wrong product that a library's cache has kept. The job stops.
- A wrong product in a compiled graph names its chip, as in an eager job. It only made a suspect.
- A report-only job whose audit breaks on one rank no longer stands still now and then, until `deadline_s`.
- A lone suspect's host puts every later attempt of the run that it takes part in in doubt. So after one alarm, every restart of a job on one host needs `verify` or `--accept-doubtful`.
- A run that began from another run's unproved checkpoint, or was moved or renamed, is put in doubt if a chip that did those steps is named later. A run's folder has new files for this, `inherited` and `launches/*.ids`.
- A later dissent, dispute or lone suspect reaches the runs that began from that checkpoint, if they have the same service. The ledger's launches have a new field for this, and every node must be upgraded to heed it.
- **Later doubts reach such a run even if the two have different services,** as one-machine runs do. Its service reads the other run's folder. **While that is moved, deleted or out of sight, or its run has another shared service, an unproved origin is in doubt.** Origins have two new fields, and a run's folder has `origins/`.
- So does a doubt that only the other run's folder has after an outage. Every start of such a run now lists its origin, since the first one's evidence may be lost.
- An exact job notes a sample that differs in its folder at once, so that `resume` heeds it even if the job dies in the inquest and its agents are away.
- A host cannot stall a node by listing many such checkpoints as its runs' origins.
- A run that is moved, copied or renamed no longer has a doubt again that was proved before.
- A proof of one save of a step no longer clears another save of it that has the same name. Reports and certificates have a new field, `earlier_saves`.
- A new run is refused a checkpoint whose earlier attempts the other run's folder notes as in doubt, even if it cannot ask that run's service.
- `supervise` exits with 1 if the job ends with checkpoints in doubt, unless `--accept-doubtful` is given.
- During an outage, an exact job that loses a chip before its first checkpoint keeps the report that lists that chip: one more record in the spool for each such loss.
- `supervise` exits with 1 if its service has not heard of the job's last checkpoint, after waiting up to `--grace` for that.
- `resume` no longer gives a `clean` step 0 in place of checkpoints that another run's naming has put in doubt.
- `supervise` exits with 1 if none of a job's evidence reached its service, also without `--folder`, and for a restart.
- **A checkpoint with unproved steps of a named chip or a lone suspect is no longer recommended,** nor is step 0 in its place. **So a `screened` or `sampled` job no longer restarts by itself after a naming.** Run `verify` first, which takes as long as the unproved steps did, or give `--accept-doubtful` (`REPLAYAUDIT_ACCEPT_DOUBTFUL=1`). Up to three more checkpoints are pinned. `NewestClean` has new fields for this and for the doubts in the run's folder, so upgrade every node before the commands and the jobs.
- **A sample no longer changes state inside a library's objects, globals or classes,** or in a container that only another method names. A sampled step walks all that its function reaches twice. A step that writes such state is no longer redone or repaired: the job stops before the update. One that advances a generator has no sample.
- A product that only one rank computes, as for its log, no longer stops a healthy job in a sampled step.
- Nor does a caught `OutOfMemoryError`. That step has no sample, and the next gets it.
- A `report_only` job survives an error that its function raises in a replay. Each collective of its replays now waits for a tally.
- **A ledger that shrank and took the same nodes back could lose entries** to two old disks. Growing by two in that way now needs every member up, and a cold start waits for the nodes in any member's `--cluster`: if a disk is lost, for removed ones too.
- **A small error in a sum over ranks is no longer applied.** Each sum is made twice, which **doubles the traffic of all-reduces and reduce-scatters** and copies their buffers. Every rank must make a given sum in the same part of the step, and the library must repeat its order of addition. `screen="light"` and `report_only` go without. Published costs are older than this.
- On a CPU, a bit that flips in a product's 16-bit result after the rounding is caught. It costs one more read of the result.
- On a CPU, a wrong fingerprint of a message, or of right weights that have a spare copy, no longer stops or taints the job, and only its own chip is a suspect. Those fingerprints are taken twice.
- **A wrong sum or message that changes no gradient is no longer applied,** as one that the marked function returns was. The step is run again, and if that is not possible the job stops.
- **A sum or a send that outlasts the marked function no longer switches off the checks of that step's messages.** The tally waits for such a sum, which so overlaps with less. A handle whose `is_completed` has said so counts as awaited.
- A sum of sparse tensors, or one that begins in inference mode and is awaited outside it, no longer crashes the job.
- Nor does a sum after an optimizer's step that only some ranks skip, one in a future's callback, one in a group that is then destroyed, or a collective that raises an error which the script catches. Sums between the optimizer's step and the step's end, such as an evaluation's, are now made twice too, which takes a copy of each until it has arrived, and on a CPU callbacks are never checked.
- A suspect is named for a fault that lasts through both runs of a call, if the job recomputes that call.
- **`ledger backup` no longer replaces a backup with one that lacks its entries,** as that of a cluster whose disks were all lost. It exits with 1, so a scheduled backup needs a new file after an override that lost entries.
- The runbook's command for a lost host's second spool lacked `--shared`, so another host could have had forged evidence shipped in that host's name.
- `export` no longer puts the paths of doubtful checkpoints, or other suspects, in the vendor's bundle.
- **A job that resumed from another folder's checkpoint deleted the earlier training in its own.** It is now refused, and needs a new folder. A PyTorch job's manifests have a new field, `key`.
- One host's doubts, certificates and taints no longer cost every node a pass over the run's checkpoints for each, then and at every restart.
- With `--insecure` beyond loopback a node refuses a foreign `Host`. Agents and commands may use any name; Prometheus, curl and browsers need an IP address, the machine's name, or one in `--listen` or `--cluster`.
- The Prometheus rules have a new alert, `LedgerNearQuota`.
- **A job's own service could answer before it had read the evidence in its spools.** A record that it cannot read now makes commands exit with 3, and they name the file.
- **A PyTorch job trained on for good though no checkpoint read back.** The writer is now a suspect, and `Audit` writes the checkpoint again, up to twice, each time under a new attempt. The job stops after two failed checkpoints in a row with a suspect, or five without, as on a full disk.
- **A fault in a pipeline's first step after each start was seen, and applied.** The pipeline's trial run is now left out of the claim, so a healthy pipeline also starts without an inquest.
- **A healthy chip could be named for a C++ kernel that was compiled with flags of its own.** A witness now takes some of the sender's options, and abstains unless it builds the kernel with the same command line. That includes the paths of Python and PyTorch.
- A witness that cannot build a kernel, as on a full disk, abstains and does not end the job. Nor does a script's own Inductor pass that cannot be copied.
- **A healthy chip could be named if its batch lay at an address that is no multiple of an element's size,** as in a mapped file with a header. Copies for replays held other values.
- `export` and `reproduce` run only plain matrix products and elementwise operators without `--compile`, since a crafted call of another may reach memory outside its tensors.
- A sparse batch no longer crashes a job at its first sample, which then replays single calls. A nested or quantized one is refused with a message, where the process died.
- A witness generates a C++ kernel that it lacks from the kernel's graph, so a fault in one stage of a compiled pipeline names its chip without `REPLAYAUDIT_COMPILE_FOREIGN`. That takes a few seconds, once for each graph. A sample on which a witness abstains no longer counts as passed.
- On a GPU, a right sum over ranks no longer fails its check when two streams meet. A product of 65,536 matrices or 33 million rows, or a GPU as the default device, no longer ends the job. Such products have a slower check.
- A suspect in a compiled job now runs its products twice too, so a small error in one names it.
- `revoke` works when the ledger is at its quota, so a host that has filled it can be shut out.
- Repeating a `ledger add` whose answer was lost now succeeds.
- **A chip that is named in one run puts its unproved steps in every other run in doubt.** Those runs then need `verify` or `--accept-doubtful`. Reports of unproved steps now list the job's chips, and the ledger takes 16 bytes a chip for each start. `Evidence` and `Entry` have a new field for that, `launch`. Older agents pass it on, and older nodes read such a ledger but ignore the list, so the doubt is certain only for starts after every node and the library are upgraded.
- **After a start at step 0, `resume` could give the earlier training's checkpoint,** if that was `clean`, or the new ones were in doubt. It no longer does while the new training has one whose files are intact. Certificates have a new field, `first_attempt`.
- **An exact job probes its links for 5,000 steps after a damaged message,** with three more exchanges a step: about 35% more time meanwhile. It names 93% of chips that damage one message in 5,000 steps at random within 20,000, where it named 76%.
- Damaged links that look like a faulty network's are remembered for 100,000 steps, so two stray faults elsewhere can keep a faulty chip a suspect for that long.
- A network that damages messages evenly gets a healthy chip named in at most 4% of simulated jobs on four hosts, where it was up to 89%. In return, once a probe has been damaged, naming takes five faults, or ten since a stray fault elsewhere. That breaks the promise of three, and is a known issue.
- Hosts take turns as a suspect's relay, and those ten faults must be spread over them, so that one bad cable does not bring them all.
- Ranks that lose touch as the others stop or finish no longer wait an hour to rejoin. A trainer that rejoins should call `Audit.may_rejoin` while it waits.
- A job that starts on new hosts while its service is down takes its attempt's number from the clock, in case the folder was rolled back in place. One with a service of its own does not.
- A convicted chip counts as no witness even if its own case reaches the service late. `Claim` has a new field, `barred`, and `Link` has `in_probe`.
- A chip's damaged links count together, whether it sent or received on them.
- A repaired chip is a witness again, and a case that arrives late still names its chip though a witness has failed since.
- Retention goes on in a job that has had more than 128 attempts. Its lineage has a new field, `first_attempt`.
- A chip that has the right sum but keeps getting its checksum wrong is named, and no longer blocks an exact job at that step.
- A folder that was copied or restored from a backup reuses no attempt's number, even if the service cannot be asked. Its attempts then have numbers of eight digits or more.
- The stand-in's workers no longer wait an hour if slot 0 loses power during a rendezvous.
- A job that ended while its evidence was several attempts behind is no longer shown as silent.
- **A faulty switch no longer gets healthy chips named one after another.** A link's end is named only if two hosts explain all remembered links. So three hosts that damage messages at once stay suspects, and an older verdict that breaks this rule is shown as not derivable.
- Checkpoints that fail to be written no longer push the last good one out of `checkpoint_keep`, so one more may stay on the disk.
- **A chip that spoils an exact job's checkpoints is named,** and `on_error` applies. A checkpoint that does not read back is written again by other hosts, as a new attempt, and no longer keeps a rescue from being written. The evidence has a new kind of work, `shard`: upgrade the service before the jobs.
- **A failed sample of an exact job withdraws checkpoints at once,** also if the job dies before the replays. Reports have a new field for it.
- `status` gives the same grade, first bad step and counts after a restart of the service. A taint is no longer lost after 64 attempts. Each attempt that goes on from a bad step may add one ledger entry.
- **A later proof no longer gives back a checkpoint whose contents a verifier differs from.** Dissents have a new field, `of_checkpoint`; upgrade the nodes first.
- **A dissent is no longer lost** if `verify` is killed while its agents are cut off. And what a restart trained from a refuted checkpoint stays withdrawn until that, or the training, is proved.
- **A Lightning proof that began within an epoch withdrew a healthy run's checkpoints.** It is now refused, also with a loader that saves its state, or from a save as a validation ends.
- A Lightning proof no longer withdraws a healthy run whose ranks, with scores of their own, once had the same.
- A verifier's job no longer runs on after `verify` is killed or interrupted as that job starts.
- **A proof compares the scores of Lightning's best checkpoints.** If a monitored metric does not repeat bit for bit, a proof fails and withdraws. None is taken as given, not even an infinite one: a verifier runs to the end of its last step, and leaves `scores.json` with the copy for the next.
- **A framework's proof no longer clears the checkpoints that it passes,** whose contents it has not compared. One that is doubtful or withdrawn stays so, behind the `clean` copy, until it or an earlier one is proved.
- **A new run no longer loses the mark on another run's checkpoint.** It asks that run's folder and service, and refuses one that is doubtful or withdrawn, or if the service does not answer. `REPLAYAUDIT_ACCEPT_DOUBTFUL=1` lets it train, tainted. A moved or copied folder counts as a new run.
- A verifier that is started by hand notes its dissent in the run's folder. `Audit(verify=...)` gets a private view of the files too, and so needs leave to mount.
- A kill while a framework's first checkpoint is read back or reported costs only time. Each save takes one more barrier.
- A job that begins at step 0 moves its run's tainted checkpoints to `replayaudit-unfinished-*`, and no longer trains over older ones behind them. TorchTitan, DeepSpeed and Megatron no longer overwrite what lies under a failed first save's name.
- **TorchTitan could delete a certified checkpoint that it took for abandoned,** after a kill in mid-save or a failed look at its files. Leftovers of later steps are now deleted before the save goes on.
- If a framework saved one step twice, with a validation in between, the second checkpoint could be tainted, and its proof withdrew a healthy run. Manifests have a new field, `nth`.
- What a failed first save left is moved to a folder `replayaudit-unfinished-*` beside it, which is yours to delete.
- A job that uses gloo on PyTorch 2.11 no longer deadlocks now and then.
- On PyTorch 2.11 the rehearsal works, and so does FSDP2 over tensor parallelism. **`torch.distributed.pipelining` is refused before 2.14,** where a healthy job got suspects.
- **Retention could delete the only good checkpoint:** on one host once the job was tainted, after a restart by another path, after a start at step 0, or the one that the run began from. One rule now binds own loops and all frameworks. Other lineages' checkpoints stay until you delete them.
- The checkpoint that a framework's run begins from is hashed once, kept for good and offered by `resume`. It takes an attempt's number, so training then begins with attempt 2.
- **Saving under one name could destroy the pinned checkpoint,** and so could a kill, a save on an exception or one on SIGTERM. Each moved checkpoint now has its own folder, `replayaudit-previous/step-S-DIGEST/`. There are usually two, and more while the service is away. Delete an older release's `replayaudit-previous/NAME` yourself.
- Checkpoints' paths are reported with links and `..` resolved, so `verify` no longer fails for an output folder such as `../out`. A link must lead to the same path on every host.
- A job that ends or is stopped during a background save waits for the writer before it takes the audit's kernels away, which could hang it.
- An audit that fails or is closed during a background save no longer breaks the writer.
- **A run could begin from a rotten checkpoint, and certify it.** An adopted checkpoint is now hashed at every start from it, and refused if it differs from another run's manifest or from what the run first found.
- **Lightning's `save_checkpoint` after `fit` could overwrite the certified checkpoint,** which is now moved aside first.
- **A checkpoint over 1 GiB that had lost files was still recommended.** Every file that its manifest lists must now be there at its size, in subfolders too, and `resume` says when it has not hashed them all. Each check costs one `stat` for each file.
- Megatron's asynchronous saves are written at once and certified, instead of ending the job. Training waits for the write.
- **`load_best_model_at_end` could load a corrupt checkpoint.** It is now hashed first, and `train` raises `SetupError` if it is not sound. Adapters get `make_room`, `why_not_to_load` and `newest_good`.
- **An empty `REPLAYAUDIT_RESUME` no longer starts again:** in a run with checkpoints it is refused, and the order is `from-scratch`. `Trainer` and Lightning also need that order to begin at step 0 beside existing checkpoints.
- `supervise` and `train.sbatch` no longer start over when the service knows of no checkpoint, or all are withdrawn. `resume FOLDER` then exits with 1, not 4, if the folder has checkpoints.
- A supervised PyTorch job asks the service itself at each start of its workers. **Its command must pass on `REPLAYAUDIT_OFFERED`, `REPLAYAUDIT_OFFERED_BY` and `REPLAYAUDIT_ACCEPT`,** and its first host must reach the service.
- `resume`, `status` and `supervise` no longer prefer checkpoint 0 to later ones of a lower grade, as for a job with convolutions.
- A restart takes no stale answer, and no checkpoint that the job has noted in its folder's `withdrawn/`. It may stop where it used to go on.
- A script that names its newest checkpoint by path gets the recommended one. An older one is refused if it is tainted, disputed or withdrawn, or while the service cannot say.
- A second model in one output folder is refused, where it got the first one's weights. So is a DeepSpeed or Megatron job that could be another experiment's restart, until it has a `REPLAYAUDIT_FOLDER`.
- An exact trainer that is given no checkpoint in a folder that has some is refused, unless `REPLAYAUDIT_RESUME=from-scratch`.
- Of two copies of one state, `resume` gives the one that was not moved aside. Both are kept.
- `supervise` no longer succeeds if the job's last checkpoint is withdrawn or it reported elsewhere, and keeps on with a job that advances under one name. A supervised job on one machine reports to the supervisor's service.
- A framework's job whose only save was cut short or wrong begins again without an order.
- A job whose `secret` is lost or damaged is refused, where it silently became another run.
- A DDP job that zeroes its gradients in place, and a Lightning job with `max_steps`, restart bit for bit.
- A PyTorch job uses `REPLAYAUDIT_SPOOL` itself if an agent has run there, so the systemd and Helm agents ship its evidence.
- A sample no longer adds to counts that only a backward or global hook, a tensor's attribute, a cache, a weak reference or a thread's own storage leads to. A step that writes one is no longer redone or repaired.
- A job may import a plug-in, define an operator or free memory through `ctypes` in a replay. Each module that its function imports costs one walk of what that reaches.
- **With FSDP2 and `ScheduleDualPipeV`, every replay was wrong,** so samples were given up and a fault that one saw was applied.
- A step is not applied if it runs out of memory as it is redone after a fault. The job stops instead.
- **A sample added its gradient to a second FSDP2 network** that only a library's object holds. A step of such a job is now repaired only if it was sampled.
- A DDP job's first step after a restart, which is run twice, no longer doubles a gradient that is added by hand. If only its second run is short of memory, the job gets a `SetupError`, where it had other bits or a healthy suspect.
- A repair after a failed checksum no longer counts a step twice in a library's object, or leaves the wrong loss there. Such a job stops. A repair costs two more walks.
- An inquest that runs out of memory no longer excuses the fault that began it: the job stops with suspects. At `replay_share=1`, certificates tell of any earlier step that had no sample.
- **A sample could change a healthy job's weights.** Replays now put back what lies in containers and other modules, and every leaf's gradient. A step whose first run changed checkpointed state is not run again. Each step pays for a walk of autograd's graph, and each micro-batch for two readings of `extra`.
- A sample no longer adds to counts in a callable object, a `partial`'s arguments, slots, classes or the script's modules. A step that writes a NumPy array, a tensor of over 1 MiB or another network's weights is not run again, so a job that does so in every step has no samples of its gradient. Such a DDP job now restarts bit for bit.
- **A job whose reruns differ from each other is refused.** `reruns=False` (`REPLAYAUDIT_RERUNS=0`) lets it run with alarms alone.
- **A healthy chip could be named** at its second odd sample, or for a write that the audit did not see. A name now takes replays with provably the same inputs, so a first one-off outside products, and damage at rest to a shard or a buffer, make only a suspect. A suspect runs its operators twice for 20,000 steps, which slows the whole job. Recomputed products also hash their operands.
- **A difference that a sample saw could be applied and recommended.** It now stops the step unless the script is shown to be the cause, and always withdraws. With two replicas, a tensor that depends on the rank must be passed as an argument.
- A sample tries an all-reduce whose exact result is known, and a lone replica's sample has one more run. A maximum or an integer sum over replicas is no longer in a claim, so `verify` needs step logs of this version for a job that has one.
- `torch.compile` of DDP, of a sharded model, of the gradient function or of the optimizer no longer crashes. Nor does `unscale_` in the marked function, and a retry after running out of memory raises no alarm. One wrong fingerprint of a right gradient no longer stops or taints a job.
- `make check-promises` runs real jobs while nodes, agents and workers fail, and checks what clients got against [the promises](../tests/promises.md).
- **`verify` no longer names chips, opens cases or taints steps.** Any difference from the run withdraws the checkpoints from there on until a proof gives them back, and `status` and `machines` show the chip that differs as a suspect. The costs: a faulty chip that only `verify` sees stays unnamed, and a verifier with other arguments or an unseeded script now withdraws sound checkpoints too. Reports and the ledger's doubts have a new field, so upgrade the service first.
- `supervise --verify` rolls back only when two verifiers agree, and only to a `clean` checkpoint. A verifier on a single host is refused at its start.
- **`verify` runs its command in a private view of the files,** and so does the library on each node, under `Audit` too. The costs: every verifier needs Linux 5.12 and root or user namespaces, what its script writes is lost, and proved step logs are no longer pruned. A verifier gets `REPLAYAUDIT_RESUME=verify-only`, with which a job that lacks `REPLAYAUDIT_VERIFY` refuses to train.
- A proof compares the insides of objects and the keys of mappings, and a framework's `clean` copy has only the files that were compared. The costs: the copy lacks `config.json` and the like, a checkpoint with a file of the script's own cannot be proved, and the step log has a new format, so an older release's `Audit` checkpoints must be proved by that release. An adapter lists its `compared_files`.
- `verify --follow` first proves the checkpoint of each restart. `supervise --verify` and `verify` exit with 1 if the run's last checkpoint cannot be proved, though an earlier one is clean.
- `verify` notes a difference in the run's folder until the service has heard of it, for which it waits up to 5 s. It refuses a spool whose folder holds the run, and compares a `Trainer`'s best metric, so that evaluation must repeat bit for bit.
- A naming that an earlier release's `verify` made stays in the ledger, and may be wrong. Its witnesses are the verifier's hosts; `replayaudit repair` puts the machine back to work.
- Each proof writes a folder of its own (`-verified`, `-verified-2` and so on). Where a proof begins, what `--follow` keeps, and `verify`'s exit code go by the service's certificates of intact copies.

- **Any user of the machine could read and change the ledger of a job's own service.** It now takes a key from the run's folder, and the address that `dashboard` prints holds a secret. Commands cannot ask a running job of an older release.
- A node without TLS refuses requests of other web origins, and on loopback a `Host` header that is not its own. `--listen ""` is refused. A caller with no credential can no longer make a node keep request bodies.
- The default spool is private. A job refuses one that another user owns or can write to.
- **`export`, `reproduce` and witnesses ran code that a host had chosen.** A call may now only compute on tensors, and a foreign kernel's source takes `--compile` or `REPLAYAUDIT_COMPILE_FOREIGN=1`.
- A caller with no credential could fill a node's memory with HTTP/2 streams. Under TLS, gRPC now takes a certificate and not a token, and other clients get HTTP/1.1.
- A crafted checkpoint could corrupt memory through NumPy. Only numeric arrays are loaded now. Sharded checkpoints are no longer tainted on Python 3.11.2.
- **`REPLAYAUDIT_REPORT_ONLY=false` turned the mode on.** Switches are now read strictly. A value that is not understood, an empty `REPLAYAUDIT_SPOOL`, and a host's name that the service would reject stop the job at its start.
- **A job's evidence could go to the previous job's service,** through an agent that lingered. A job now names its service in `SPOOL/services`, and the agent sends each run's records there. Restart older agents first.
- **Intact checkpoints were withheld and unpinned** if a node could not read them, or after an outage of the storage. Only a missing or changed file in a folder that can be seen is now lost, and `resume` reads again what the service calls lost. If a run's whole folder is deleted, the service goes on listing its checkpoints as usable.
- **Commands and restarts could hang in silence on a job's own service.** They now exit with 3 and the reason once it has made no progress for `--timeout`, so a restart on a full disk fails. Two commands at once both get an answer. A command by root runs that service as its owner, and one by another user does not start it.
- **A full ledger looked healthy.** `status` and `ledger members` now exit with 1 from 90% of the quota. When appends may be refused, `resume`, `verdicts`, `check` and `machines` give stale answers, so no job restarts by itself.
- A cold start prefers a disk with room. `ledger add` refuses to move a node that the quorum needs. `ledger backup` and `verify` exit with 3 after 20 s of silence. A hook's hourly limit also holds after it has failed for hours.
- **A grown cluster could split in two after a disk swap.** `ledger add` now refuses until every node has all the nodes in its `--cluster`, which costs a rolling restart. `ledger members` exits with 1 for a shorter list. A node that lists fewer than three listens for 5 s before it starts a new ledger.
- **One old disk could restart the ledger alone, and the good ones were then erased.** A cold start now also waits for the nodes in `--cluster`, so drop a removed node from it. A disk with entries that its replacement lacks is set aside, and a rejoining node reads its old copy once more to tell.
- Under TLS, `resume` and `supervise` refuse a bare name that only one host backs, since any host could have taken it. Give a one-host job's folder.
- `revoke` refuses the credential that the nodes share, and nodes no longer believe a revoked node that they dial.
- Outsiders could have the Slurm prolog drain a spare. It now uses `check --host`; update your copy. No file is hashed past its size.
- The doubts of one record are worked out together, so one call can no longer stall every node for minutes.
- **Steps that an exact job trained on one host could become `clean`** once it went on with more. Such a job is now tainted. Manifests have a new field, `hosts`.
- **A bit that flipped in a state that the audit had set aside could give a corrupt `clean` checkpoint.** It now costs a rejoin.
- **Faults from before a repair no longer get the chip named in another run.** A run's folder has a new file, `repairs`.
- Workers take a repaired chip as a witness again.
- **Resuming from a checkpoint of a folder with the same key deleted the earlier training in the job's own.** It is refused too. Manifests have a new field, `run_name`.
- A run that is moved twice, with no attempt between, keeps its doubts.
- **`verify --follow` deleted the clean copies of earlier training,** or of a branch that was given up. It now deletes only those that led to `--keep` newer ones.
- **`supervise` succeeds only once the job's last checkpoint has a grade,** which it waits 20 s or `--grace` for, and heeds the doubts in the run's folder. `verify` exits with 1 if the folder has a later checkpoint than the clean one, and with 5 on a stale answer.
- **Step 0 is not given in place of checkpoints that the service lacks,** as after `ledger restore`.
- A supervisor of release 0.3 no longer starts over when an upgraded service holds a run's checkpoints in doubt. `NewestClean` for `sampled`, without `with_files`, then has a `path` with `available` false.
- A chip that trained a run on one host puts the larger job that went on from there in doubt, if it is named later. A launch has a new field for this, `earlier`.
- After a rollback, `verify --follow` no longer proves the same checkpoint for ever.
- After a return to earlier training, `verify` proves that training, as `resume` gives it.
- A backup, `ledger verify` and the scrub notice a rotten key that ended their walk early.
- `agent --shared` with the wrong credential loses nothing: the right one takes the records back. A second spool's `set-aside` has no limit.
- An exact job that begins through a symbolic link heeds the other run's marks.
- What a proof refuted or gave back counts for other runs even if `verify` is killed.
- A run that goes from its own service to a shared one keeps its dissents, its chips and its origins. Its former own service no longer recommends a checkpoint, so going back takes a path.
- `ledger backup` does not replace a damaged file, unless that is only cut short.
- A doubt about the weights that a run took from another reaches its step 0 too. A third run cannot begin there, unless that checkpoint is `clean`.
- A DDP job that makes a backward pass before its `Audit` can be restarted.
- Checkpoints of P-tuning, and of prefix tuning with a projection, are tainted: PEFT does not save the network behind the prompt, so no job could resume from them.

## 0.3.0

Nothing has run on a GPU. [The results](../docs/results.md) have the cost and the recall.

- **A new, much cheaper PyTorch engine:** [alarms in every step, and peers that replay sampled micro-batches](../docs/screen.md). It sees less than the old one, as listed below.
  `screen` (`light`, `standard`, `full`) and `replay_share` say what is checked. A job whose backward pass is not deterministic is accepted.
- [TorchTitan](../docs/frameworks.md#torchtitan) is accepted with tensor, pipeline and expert parallelism, and with weights that get no gradient. A compiled pipeline with replicas no longer crashes in its first step.
- `verify` proves the checkpoints of [all five frameworks](../docs/verify.md), with the unchanged script. `verify --follow` and `supervise --verify` do so beside a live run. Proved step logs are pruned.
  A difference that witnesses cannot settle withdraws the later checkpoints until a second verifier does, **even if the first erred or read changed files.** With other arguments or modules than the run's, a difference records nothing. A proof ends with a sample, in case two chips share a defect.
- **Healthy chips could be named** in a bfloat16 job with very small products, such as an expert's with one token, and float16 raised false alarms. Two kernels of a product are no longer compared.
- **A healthy chip could be named** for a float8 product under a CPU's autocast. Witnesses now replay a call under the autocast that it had.
- A large error that repeats in a product of extreme or equal values is now caught.
- A product's checksum costs less time and memory on a CPU. That of `_int_mm` is slower, as its C kernels are gone.
- A checkpoint that a chip had already spoilt could be recommended after a sample caught the chip. All since its last passed sample are now [withdrawn](../docs/protocol.md#doubts),
  and retention keeps an earlier one. Every naming shows the chip's unproved checkpoints as doubtful, with the `verify` command. Upgrade every node before the library.
- **A job refuses to run on a chip that is named and not repaired,** in any run, unless `on_error` is `continue` or `repair`, or it is report-only. `status` and the dashboard then say so.
  `--service FOLDER` reaches a job's own service, as `repair` must.
- A PyTorch checkpoint with a corrupt loss scale or learning rate could be certified and recommended. Ranks now [vote on the small values that they share](../docs/pytorch.md#what-is-saved),
  and check the checkpoint's copies of buffers and `extra` against the job's own.
- `verify` no longer takes the state at step 0 as given, so **it proves only a script that seeds its weights.** A proof by 0.2.0 does not cover that state.
- A `screened` certificate can say in plain words what its checks do not see. `status`, `resume`, `checkpoints` and the dashboard show it.
- A drill's Llama takes `recompute`, for activation checkpointing.
- **Breaking:** `links_to_name` is gone. A chip that damages messages is named at its [third link](../docs/protocol.md#links), which takes four hosts, since two faulty chips could get a healthy one named at the second. Checking a ledger now reports an older verdict that rests on two links.
- A run whose folder was restored from a snapshot no longer inherits a lost attempt's taints or certificates on new hosts, if the service answers at the start.
- Without TLS, one flipped bit could get an intact record set aside, or change an answer. Every call and answer now has [a checksum](../proto/README.md#checksums), and so has the feedback file.
- An idle node or agent uses a quarter of the processor time. A silent leader is replaced after 1 to 1.8 s (it was 0.8 to 1.6), and a node reads a checkpoint again at no more than 4 MiB a second.
- An exact job that is `clean` takes a sample once in 199 steps, and not once in 50, unless `replay_share` is set.
- A stand-in worker that is early at the tally begins its next step meanwhile. `Job.state` is never called between `update` and `commit` or `discard`.
- [A stopped PyTorch job's last lines](../docs/pytorch.md#when-the-job-stops) give the chip, the step, the operator and how to go on. `StoppedError` has `suspects`.
- `replayaudit dashboard FOLDER` opens a one-machine job's dashboard.
- `export` exits with 0 for a verdict that has no reproducer.
- `Trainer` is accepted with FSDP2, and Megatron-Core with pipelines. A Megatron-Core step now has samples and repair. It is refused if it does not begin with `zero_grad_buffer`, or has a graph-safe RNG tracker.
- The wheel leaves out the stand-in's Llama and its `torch` exchange, and the extra `llama` is gone. Drills that use them run from a checkout.
- `REPLAYAUDIT_REPLAY_SHARE` sets the share of samples for an unchanged script. A job with one replica is told so as it starts.
- Another minor version of a framework gets a warning, where it was refused.

### Promises withdrawn

The new PyTorch engine does not follow every operator. An [independent review](independent-review-of-the-fault-tests.md) checked this list against the tests.

**No longer caught at the default,** unless it is huge or its step is sampled. `replay_share=1` catches it before it is applied:

- A one-off outside products: in the backward pass, and without activation checkpointing in the forward pass too. So also in compiled kernels, FSDP2's copies, and a maximum over ranks.
- An activation, a batch, a gathered weight or a temporary that changes in memory after its check.

**Not caught even at `replay_share=1`:** a small error that repeats in an all-reduce, on its way into one, or in FSDP2's cast after one; any in DDP's buckets in its first step. Under tensor parallelism, one that differs in every run is taken for the script's doing, and applied. Only `verify` refuses these.

**Named only at a second fault,** and a suspect until then:

- A one-off that only a sample saw, a witness's included. The step is redone.
- Damage at rest to more than one bit, or to a sign, a flag or a count. The job stops, and is no longer repaired from a replica.

**No longer named:**

- A value that changes on its way into a collective.
- Wrong fingerprints, between samples. In a gradient, or of the state at rest, a chip's first is no longer told from a wrong value, so it can stop a sound job or taint its checkpoints.
- A one-off that only a sample saw, in a job without two other replicas. Wide damage at rest that always strikes the same tensor.
- By `verify`: a wrong update, or any fault in a job with one replica or a script that depends on its rank. It refuses `clean` and withdraws the checkpoint, as after a wrong sum.
  An error where changed data would first show, as in the first product, makes only a suspect.

**No longer spared:** a sound checkpoint whose verifier errs or runs changed code. It is withdrawn until a second verifier proves it.

**No longer refused:**

- A script that writes through NumPy, or replaces a kernel after the start. Arithmetic outside PyTorch no longer lowers the grade; the certificate says that it is unseen.
- A script with a hidden counter, as in a custom operator. Replays advance it, so **the job's bits change,** and the warning comes only if a sample differs.

### Removed

- **The peer, which called some corrupt checkpoints `clean`.** Do not trust a `clean` that it gave; its checkpoints can no longer be resumed by the audit.
  `replayaudit verify` is now the only way to `clean` for a PyTorch job. See [why](removing-the-peer.md).
- With it: the settings `peer` and `ordered_sums`, `OrderedSums`, `replayaudit.torch.int8`, the API's `peer_shadow`, and a drill's `peer` and `arithmetic = "int8"`.
- The audit's own way to run Adam, which hid some flips. An update with an Adam that is not fused now costs more.
- The figure for the audit's cost in `status` and on the dashboard, the API's `audit_share` and the metric `replayaudit_run_audit_ratio`. They understated it.

## 0.2.0

The first release for real models. Nothing has run on a GPU, and on real models the audit misses its 5% limit: see [the known limits](../docs/limits.md).

### Breaking changes

[Upgrade](../docs/operations.md#upgrades) the service first, then the agents, then the library.

| in 0.1.0 (8223030) | now |
|---|---|
| `from replayaudit import Audit` gave the class for exact jobs | That class is `replayaudit.exact.Audit`. PyTorch jobs use `replayaudit.torch.Audit`, as before |
| `python -m standin` | `python -m replayaudit.standin`. The wheel installs no package but `replayaudit` |
| Modules such as `replayaudit.steward` and `replayaudit.folder` | Renamed, and grouped in folders by job. Import from `replayaudit`, `replayaudit.torch` and `replayaudit.exact` only |
| `replayaudit.Copy`, and a `Group` that shows its sums | `TracedGroup`, `Transfer` and `Relays`: see [another trainer](../docs/integration.md) |
| The protobuf message `Hearing`, and the field `hearing` | `CaseFile` and `case_file`. Only the names changed |
| `resume`, `supervise` and a restarting PyTorch job took only `clean` checkpoints | They take the best grade that the run has, and say which. **Set `--accept clean` or `REPLAYAUDIT_ACCEPT=clean` for the old behaviour** |
| A run was its name | A run is its name and its folder, `NAME@ID`. A name that two runs share is refused, so give scripts the folder |
| Any host's credential could send evidence to any run | Only a run's members can. Under TLS, 0.1 workers are refused unless the nodes have `--accept-old-workers` |
| Checkpoints of a PyTorch job | Have a new format. **0.2 cannot resume from those of 0.1.** Ledgers and their backups load as they are |
| The screen checked operators against formulas, and `replayaudit.torch.screen.Screen` could be used alone | It runs calls a second time, and only under an audit. It catches 99% of flips, up from 50 to 72%, and [costs more](../docs/results.md). `screen="products"` is cheaper |
| The fingerprints of an exact job's micro-batches | Have changed, so all workers of a job need the same release. Those of its state have not |
| The setting `max_tape_bytes` | Gone. The default of `max_sample_bytes` fell from 4 GiB to 512 MiB |
| `status` exited with 1 for a run in trouble | It also does for a silent run. `replayaudit end` records that one was killed on purpose |
| A job on one machine with no service only spooled its evidence | It runs a service of its own, in its folder |

### Added

- `replayaudit.launch` audits an unchanged script for Hugging Face `Trainer`, TorchTitan, Lightning, DeepSpeed or Megatron-Core. It has a report-only mode.
- `replayaudit.standin.rehearse` flips a bit in your own script, on one machine.
- In a PyTorch job with a peer, a chip that damages messages is named.
- `torch.compile`, expert parallelism, float8, sharded optimizers and tensor subclasses.
- `clean` while a real model trains, with a peer that redoes every call; and int8 layers, whose products are checked exactly.
- The commands `doctor`, `machines`, `export`, `reproduce`, `estimate`, `revoke`, `token`, `end` and `lift-halt`.
- A container image, a Helm chart, a Grafana dashboard, a Slurm example, and rolling upgrades.
- A manylinux wheel that needs neither Go nor a compiler (`make dist`), and a documentation site (`make docs`).

### Fixed

- Memory that changed between a check and its use could reach a `clean` checkpoint. Every buffer is now checked after its last use.
- A chip that damaged what it sent got its receivers named. A damaged message now accuses the link, and a second fault names its faulty end.
- Two jobs with one name were merged, and any host's credential could sabotage any run.
- Damage to the audit's own keys and tables could end a run's certification for good.
- Evidence that came after a certificate was ignored. It now withdraws the checkpoint and its descendants.
- A run whose hosts had gone silent looked healthy, and a full spool lost evidence.
- A job that started at step 0 by mistake could delete the earlier training's checkpoints.
- A restart could lose a taint: through one misread bit of a learning rate, or a script that loaded other weights after the audit had resumed.
- One flipped bit between an agent and the service could name a healthy chip. So could a compiled kernel that reads past its inputs.
- The library unpickled data from peers and from checkpoints without restriction.

## 0.1.0

Exact self-checks for the stand-in trainer, replays by witnesses, the judge, the replicated ledger, the dashboard, drills, and a first audit of eager PyTorch jobs.
