# On a GPU, the budget counted checks that overlap with the step

**How it showed.** An independent review ran the clocks on an invented timeline that cost 1.6%. They gave 25%, and the job shed all that it could.

**Cause.** Events were recorded on the current stream, and all streams' spans were added. FSDP2 sums on a stream of its own, beside the backward pass.

**Fix.** All events are recorded on the stream that the step began on.

**Test.** `test_a_check_that_overlaps_with_the_step_on_another_stream_costs_it_nothing`, in `tests/torch/test_budget.py`, with mock events.

**Cost.** If the step has to wait for a check on another stream, that wait counts as the job's own time. The cost then reads too low, and fewer checks are shed.
