# A Lightning stream that began again was refused beside other state

**How it showed.** A stream drew from the global generators, and its DataModule had a state that was not its place. A restart within an epoch was refused for its position in the data. 0.4.0.dev4 restarted it.

**Found by** us, while mending restarts that skipped their batches twice.

**Cause.** To know whether the stream begins again takes a second look at its first batch. That would cost a stream that resumes itself a batch, so the audit did not look where there was a state.

**Fix.** The run [notes the batch that follows a save](a-look-at-lightnings-loader-loses-batches.md). If a restart gets another, its stream has not resumed itself, and it looks again. If the looks have moved the stream on, it passes over that many batches fewer, and must then find the noted one.

**Test.** `test_a_stream_that_begins_again_beside_other_state_repeats_no_batch`.

**Cost.** None.

**What is left.** If the run ended with its save, there is no note, and such a stream begins again as without the audit. And if all its iterators share one place, and only one batch was done, the second look takes the very batch that comes next. That restart is refused: `test_a_stream_whose_iterators_share_a_place_is_caught_up_by_one_batch`, an expected failure.
