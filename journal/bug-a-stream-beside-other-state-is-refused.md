# A Lightning stream that begins again is refused beside other state

**How it shows.** A stream draws from the global generators, and its DataModule has a state that is not its place. A restart within an epoch is refused for its position in the data. 0.4.0.dev4 restarted it.

**Found by** us, while mending restarts that skipped their batches twice.

**Cause.** To know whether the stream begins again takes a second look at its first batch. That would cost a stream that resumes itself a batch, so the audit does not look where there is a state.

**Still open.** We kept that rule, since the older bug left batches untrained in silence.

**Test.** `test_a_stream_that_begins_again_beside_other_state_repeats_no_batch`, an expected failure.
