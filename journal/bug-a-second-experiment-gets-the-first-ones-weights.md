# A second experiment in one output folder got the first one's weights

**How it showed.** An independent review of reruns and restarts gave two `Trainer` jobs one `output_dir`, and two Lightning jobs one `dirpath` or `--rdzv-id`. The second asked for no checkpoint, and went on from the first one's.

**Cause.** The audit resumes such a script by itself, and took every start in the folder for a restart.

**Fix.** The folder notes the commands that have trained in the run: the script without its comments, the arguments, and `Trainer`'s rate, decay and seeds or Lightning's fractional hyperparameters. A job that asks for nothing must have one of them, or be a scheduler's retry. A plain digest would refuse a run that is given more steps, so a number may differ where it is the total of steps or epochs in both. Experiments that differ only in an imported module, a file or a variable are still one run.

**Test.** `tests/torch/test_experiments.py`.

**Cost.** A restart with an edited script or other arguments needs `REPLAYAUDIT_RESUME=recommended` once.

**Since.** An independent review of this fix killed a second experiment before its first save. Its command was noted by then, so its restart got the first one's weights. The note now says from which attempt on the checkpoints are theirs.

The first rule also refused a preempted job whose restart had dropped a one-off option, or changed `--save_steps`. So options may be left out, and those for saving and logging are ignored. In return more of `Trainer`'s own settings count, and the model's sizes. Hashing the files that a command names was rejected: a restart changes those too, as for its length. That case has an expected failure.
