# A fault hides in a first run that never repeats

**How it showed.** On every rank, a script's first run of each step had another loss than all its reruns. At `replay_share=1`, a one-off error in `gelu_backward` was applied with no suspect, and the checkpoints were recommended. Their certificates list such errors as unseen.

**Cause.** What happens on most replicas at once, before any sample has passed, is taken for the script's doing. That excuse then covers every difference between a first run and its reruns.

**Still open.** No comparison can mend it: once a rerun has parted from the first run, it shows nothing of what that run should have computed. The one remedy is to refuse such a job, which would take its checksums and other alarms too, or push it to `reruns=False`, which sees no more. A first run that only does more, such as filling a cache, is not affected: there the same fault stops the job.

**Test.** `test_nor_does_a_script_whose_first_runs_never_repeat` in `tests/torch/test_no_trace.py`, a strict expected failure.

**Closed.** Such a job is refused, unless its first run left the same gradients. See [Run a script again only if that can be undone](../reruns-only-if-undoable.md).
