# Queued notes gave a restart other bits

**Found by** an independent review of [the notes' thread](../training-waits-for-no-file.md), before any release had it.

**How it showed.** On slow storage, an Accelerate job saved, drew random numbers, completed a step and was killed. Its restart ended on other weights. A restart with other data was not refused.

**Cause.** The notes of the generators and the batches that follow a checkpoint were queued like any other, and only the next checkpoint waited for them. But they belong to the one before.

**Fix.** The save's report waits for those that are queued by then. Once the save has ended, the next step waits for them on all ranks, before its update.

**Test.** `test_no_rank_ends_a_step_before_a_finished_checkpoint_has_the_note_of_its_next_batch`.

**Cost.** One round for each save, and the rest of that write. After 30 s the job warns and goes on. A restart that finds no note of its batches queues one, and does not wait.
