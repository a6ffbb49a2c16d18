# Keeping a way back

## Before a chip joined

**The problem.** In one of ten recorded runs under faults, a sampled job's resume point had been deleted by retention. We took it for a race between the pins and a doubt, and for a fault of the port of looking back.
It was neither. A chip that joins at a restart puts in doubt only the attempts from there on, so its naming makes the checkpoint before that restart the resume point. That was pinned only once the doubt existed, and was long gone by then.
It took a restart with no naming, onto a new chip that erred later, which is why it was rare. Staged with a real job (40 steps, one host changed, a fault from step 130) it showed at once, and 0.4.0.dev6 has the same pins. A new chip that fails its first sample lost the same checkpoint.

| option | result |
|---|---|
| Pin the checkpoint before every restart | Restarts on the same hosts need none, and would push out those that matter |
| Pin the one before every join | A large job takes in new chips every few hours, and each checkpoint may be a terabyte |
| **Pin the one before each of the last four launches with a new chip, as far back as a `clean` one** | Chosen. It costs up to four checkpoints of disk, and nothing for a job that keeps its hosts |

A chip that joined before those still leaves only a proof, or an older checkpoint.

## For a job with a log

**The problem.** `make check-promises SEED=740913` broke promise 118. A chip erred unseen in step 11, and was named in step 19. The job saved every four steps.
It trained on to step 36 while the spares looked back. By then only the checkpoint of step 0 was left from before the error, and `supervise` exited with 1.

| cause | rule |
|---|---|
| Ages counted from the newest checkpoint, so step 8 was let go during the look back | While a doubt is open, they also count from each chip's first known error, and from its last step in doubt |
| Step 0 was the first checkpoint of every long block, so the first save, step 4, was let go | Step 0 takes no part. An error then has a pinned checkpoint before it, or came before any save |
| Withdrawn checkpoints had no pins, though replays may give them back | They are thinned like the others, while the job goes on from them |
| A lost checkpoint still stood for its block | The next one is pinned too. The lost one keeps its pin, since its storage may come back |

| option | why not |
|---|---|
| Delete nothing while a doubt is open | A doubt that a person accepts never ends, and the disk would fill. What is saved after the chip has left is no way back |
| Remember the pins when a doubt opens | A new leader would have to learn them. The step numbers give the same set, as nothing is wanted again once it has been let go |
| Let `supervise` begin at step 0 if the earlier saves are gone | Storage that is away looks the same, and a run would be discarded without a person's word |

**The cost** is disk: the first save, and up to 11 more checkpoints for each chip in doubt, for a job that saves every 100 steps. They go when the doubt ends, or after 50,000 steps, which no log reaches.

## Two more ways that `supervise` lost its way back

| case | before | now |
|---|---|---|
| A sample finds an error in an update, and withdraws the steps since the last sample | Replays could not clear the newest checkpoint, so none was tried, and it stopped | It looks back first, and goes on from the newest that is cleared. It does not train meanwhile, since it cannot tell whether replays will suffice for that one |
| The error came before the first save, and torchrun later restarts the workers | `from-scratch` was still in their environment, so they began at step 0 again | The order lists the attempts that it gives up, and lapses once a later one has saved |

## What is pinned, kept and moved aside, in 0.4.0

The checkpoints that would be given with `--accept-doubtful` and without it are pinned, and so is the one to prove. In case the next sample fails, the newest checkpoint from before the last passed one is always pinned.
In case a new chip is accused, so is the last checkpoint before each of the four newest starts that brought one, until a later one is `clean`.

So `save_total_limit=1` usually leaves three, and while the service is away it leaves all. A report-only job does not wait for certificates: of its own
it keeps the newest good one, the one before the last passed sample, and the pinned ones. DeepSpeed and Megatron delete nothing, and the audit cannot stop a script that does.

Before a good checkpoint is written over, as when a job saves under one name or Lightning links `last.ckpt`, it is moved to `replayaudit-previous/step-S-DIGEST/NAME` beside it, and certified there. If the same state also lies under another name, `resume` gives that.
The new place is reported before the move, so a kill at any moment leaves a certificate that fits. The newest copy always stays, and older ones until they are no longer needed.
Files that the script has put into such a folder move with it, and are never deleted. A report-only job copies a single file, so that its name always leads to a checkpoint.
What an earlier job left without a manifest that fits, such as unaudited training or a save that was cut short, goes to `replayaudit-previous/before-RUN-ATTEMPT/NAME` instead of being written over. Delete those yourself.

On an alarm `Trainer` and TorchTitan write a rescue checkpoint of their own kind, unless they are set to save none.
A checkpoint that is written in the middle of a step, as on an exception, gets no grade. So `enable_jit_checkpoint`, and Lightning's requeue under Slurm, wait for the step's end and for an evaluation that is due. Lightning hears of SIGTERM at the end of a step or a validation. A job that resumes from Lightning's `hpc_ckpt` may begin its loader again.
`Trainer` skips a save in mid-step if that step's checkpoint is there already.
If it would replace a good one, and too few hosts come to save within a minute, it raises `TimeoutError`. A report-only job then moves the good one aside without a certificate.

With `checkpoint_keep`, the library deletes older checkpoints. It never deletes the newest certified
one, those that would replace it if a sample failed or a new chip were named, nor any newer one that may still be certified. The two newest that are whole and not tainted stay as well, in
case one is lost. So while the service is away, checkpoints pile up. It leaves alone links, other runs' checkpoints, and whatever it cannot read.
It keeps the checkpoint that an open case needs, and one that another run began from until that has a certified clean one that descends from it, or its pin is deleted from `begun-from/`. A job notes a certificate at its next save, so the last checkpoint of a job ends no pin. Nor does a framework's job, whose script loads its origin at each restart.
After a move or a renaming it keeps the former run's newest of each grade until it has one as good, those before the last passed sample until it has a fallback of its own, and all of them if that run has had a miss, a halt or a dispute. Such a past also keeps a run's pin in force. Delete those yourself.
Once a replay differs from work that passed the self-check, it deletes nothing until the service certifies a later step, as it does after a halt is lifted.
