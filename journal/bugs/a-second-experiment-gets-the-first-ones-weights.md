# A second experiment in one output folder got the first one's weights

**How it showed.** An independent review of reruns and restarts gave two `Trainer` jobs one `output_dir`, and two Lightning jobs one `dirpath` or `--rdzv-id`. The second asked for no checkpoint, and went on from the first one's.

**Cause.** The audit resumes such a script by itself, and took every start in the folder for a restart.

**Fix.** The folder notes the commands that have trained in the run: the script without its comments, the arguments, and `Trainer`'s rate, decay and seeds or Lightning's fractional hyperparameters. A job that asks for nothing must have one of them, or be a scheduler's retry. A plain digest would refuse a run that is given more steps, so a number may differ where it is the total of steps or epochs in both. Experiments that differ only in an imported module, a file or a variable are still one run.

**Test.** `tests/torch/test_experiments.py`.

**Cost.** A restart with an edited script or other arguments needs `REPLAYAUDIT_RESUME=recommended` once.

**Since.** An independent review of this fix killed a second experiment before its first save. Its command was noted by then, so its restart got the first one's weights. The note now says from which attempt on the checkpoints are theirs.

The first rule also refused a preempted job whose restart had dropped a one-off option, or changed `--save_steps`. So options may be left out, and those for saving and logging are ignored. In return more of `Trainer`'s own settings count, and the model's sizes. Hashing the files that a command names was rejected: a restart changes those too, as for its length. That case has an expected failure.

**Later still.** That rejection was too quick: the rule for a length's number works in a file too. Three more things now count.

| what | catches | may still differ |
|---|---|---|
| Files of settings that the command or the code names, and the modules beside the script | `loss: focal` in a YAML file | The length, comments, and lines on saving, logging or resuming. A file that the job has just written is ignored |
| What the script has built before the restore (`built.py`): layers, frozen weights, a model's or adapter's configuration, 16 pretrained values, optimizer, schedule, and `Trainer`'s batch | A rate from a variable, Hydra, or a default, and another base model | The optimizer and batch on another number of ranks, the schedule for another length, and both after a `Tuner`'s search |
| Options that are left out, and the variables that the code names, if the run has trained its whole length and this job is no longer | An ablation that follows a finished run | Launchers' variables and secrets |

The last refusal costs no training, since such a job would take no step. A Lightning job with `REPLAYAUDIT_FOLDER` had skipped the whole check, and is now held to what it builds.

**What no rule can close.** Take an unfinished run whose script reads a variable only inside its steps. `CRASH_AFTER=4` and then none is a restart, and `FOCAL_AFTER=4` and then none is another experiment. Before the first step the two pairs differ only in that name. One could refuse both, but the documents promise that the same command restarts a job, and schedulers set variables that we cannot list. To compare first weights and a first step would refuse every unseeded script. `test_a_variable_that_builds_nothing_else_tells_an_unfinished_run_apart` is the expected failure.

An independent review of the connectors also gave `--eval_fold 1` the weights of fold 0, since every option that began with `eval_` was ignored. Only known names are now.

An independent review of this fix had a restart with `BackboneFinetuning` refused, since that callback restores the optimizer's groups early. The description no longer depends on that.

**Closed.** [Never resume unless asked](../never-resume-unless-asked.md) replaced all of this.
