# Never resume unless asked

**The problem.** The launcher resumed a `Trainer` or Lightning script that asks for no checkpoint. Without the audit that script begins at step 0, so a second experiment in one output folder silently got the first one's weights.

| option | result |
|---|---|
| [Compare the command, its files and what it builds](bugs/a-second-experiment-gets-the-first-ones-weights.md) | About 400 lines, widened after four reviews. Two wrong answers stayed: an experiment that differs only in a variable, and one after an old release's run |
| Begin at step 0, as the script says | Not built. It trains over the run's checkpoints, and a crashed job loses its training in silence |
| Refuse, unless the script, a variable or a scheduler asks | Chosen. It closes both, and deletes the comparison |

**Cost.** A restart by hand or by Kubernetes needs `REPLAYAUDIT_RESUME=recommended`. It is harmless at a first start, so it can stay in a pod template. A job that has it there can again take another experiment's weights, but a person has said so. About 20 tests and the tutorial restarted unasked, and now ask.

## Knowing a retry

A false "no" locks a job out until a person acts. A false "yes" continues another experiment. Where the evidence is the same, we refuse.

There were two tests for a retry: one for unasked starts, and a narrower one for orders such as `from-scratch`. They are now one.

| evidence | what went wrong | now |
|---|---|---|
| Rank 0's count of restarts | An independent review moved rank 0 to a younger agent: counts of 2 and 0 became 1 and 3, and the job was refused | All agents count |
| torchrun's name for the job, with a higher count | With a fixed `--rdzv-id`, a new experiment whose first try failed early got in | An agent's folder of logs is unique to its launch. If agents have those, the job must keep one of the noted ones |
| The same, for agents without logs (`--log-dir /dev/null`) | An order was obeyed again at each retry. The highest count alone fails if the oldest machine is replaced: 2 and 0 become 0 and 1 | The name, and a higher count or uneven ones. A new job's counts are even |
| Being the same job | A batch script gives `from-scratch` only at its first start, and is requeued before its first save. The retry got the training that it had been told to leave | The note says which training the job had |

A job that is refused erases the part of the note that it shares, such as a Slurm id, so that its own retry stays out.

**What is still refused.** A restart that keeps all its agents and counts, as when a joining machine dies before the rendezvous: a shell script with two experiments under one launch looks the same. We thought of telling them apart by the worker's session id, and left it, since a wrapper can change that. So is a job whose agents were all replaced at once, which is Kubernetes' case.

**What still gets in.** A second experiment in one batch script and one output folder, if Slurm requeues the job between the two and the script then skips the first. With a fixed `--rdzv-id` and no logs, one whose first tries fail before the audit starts.
Only the comparison of commands, in the first row above, could tell some of those apart, and it failed on the same cases. They are known issues.

## What each request gets, in 0.4.0

A script that trains a second model in one output folder is refused, since that would look like a restart.
So is a Lightning or TorchTitan job that saves elsewhere than the run in its `default_root_dir` or `dump_folder`, until `REPLAYAUDIT_FOLDER` says which run it is. A logger's `version_N` does not count, but a folder named by the time does, and so does an online logger's id if there is no `default_root_dir`.

| the job asks for | it gets |
|---|---|
| a restart, or the newest in its framework's own way: `True`, `get_last_checkpoint`, `"last"`, its own `last.ckpt`, no tag, or step -1 | the newest of its own grade that is in no doubt. Under `supervise` it always gets that, if there is one |
| a checkpoint of this run, by its name | that one, with its history and its grade. It is refused if that is damaged, tainted, disputed or below `REPLAYAUDIT_ACCEPT`, if it is doubtful or withdrawn and you have not accepted that, or if the service cannot say and the last job did not descend from it |
| a checkpoint that this run did not audit | that one if the run begins there: it is taken as given, like the weights at step 0, and the run earns `screened` at best. If another run's audit gave it a lower grade, the new run inherits that, and one that the other run no longer trusts is refused. It is refused if that run graded it below `REPLAYAUDIT_ACCEPT`, or if a file differs from that run's manifest, or has changed since this run began. Later it is refused |

A path in `REPLAYAUDIT_RESUME` overrides the script, and counts as a name in this table. Once the job has saved, its retry by torchrun or Slurm goes on from there instead. Any other start obeys a path, or `from-scratch`, again.
