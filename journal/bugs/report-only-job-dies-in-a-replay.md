# A report-only job died in a replay

**How it showed.** The marked function ended with `scaler.unscale_`, which raised when a sample called it again.

**Cause.** The scaler was not put back.

**Fix.** A `GradScaler` that the function reaches is put back.

For any other error, the ranks of a report-only job go through a replay in lockstep (`replay/lockstep.py`): a collective begins only once a tally has shown that no rank has failed. So all leave the replay together, reset DDP or FSDP2, put the first run's results back, and train on without the audit.

**Test.** `test_it_keeps_its_bits_and_has_no_suspect` in `tests/torch/test_no_trace.py`, for `unscaled_in_the_function`. So are `test_a_report_only_job_survives_an_error_in_a_replay` and `test_it_survives_an_error_in_one_ranks_replay`.

**Cost.** In a report-only job's replays, a tally before each collective. After a restart under DDP it has one more run.

**Still open.** Ranks that take turns, as in a pipeline, cannot go in lockstep: one would wait in a tally for another that waits for its message. Megatron-Core, DDP's `static_graph` and an older FSDP2 have no way to abandon a run, and a step that is being redone has no first run to go back to. There the error still ends the job, which is safer than training on: `test_so_does_one_whose_ranks_take_turns`, a strict expected failure. `reruns=False` avoids it.
