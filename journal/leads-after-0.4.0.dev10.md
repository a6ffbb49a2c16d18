# Leads after 0.4.0.dev10

The known issues have the open bugs that a test shows. These have no test yet. They come from reading the code, or from a single run.

## May give a wrong answer

- A resume of only the weights, by a route that no adapter watches, inherits no doubt. So does `load_state()` without a name.
- A script's own deletion of a needed save is put off only for `shutil.rmtree` on numbered saves.
- Without reruns, damage to a buffer that only a compiled kernel reads is not seen.
- The checkpoints of a job that diverges to NaN on healthy chips are certified.
- A replayer that is named more than 20,000 steps after a look back no longer voids its clearance.
- `status` does not notice that a log on a host's own disk is lost.

## May stop a healthy run, or cost

- `supervise` gave up in 9 of 1,000 simulated runs of the brief's length. A start that hangs before its first step has no deadline.
- The failures of a job on a chip that only another run has named count against the job.
- After a restart the dashboard can miscount a run's hosts.
- Step logs are never deleted. For the brief's run that is about 104 GB, by calculation.
- None of these was timed: a replay log of 45,000 steps, checksums in at least 80% of the steps, samples of FSDP2's own calls, and one more collective in each start and save.
- The crashes of `make upgrade` wait 15 s, so none falls within a background save.

## Fixes to try for known issues

- A pipeline's log: its sums come outside the backward pass, so the transcript takes them for activations.
