# Under `supervise`, torchrun's own restart went back to the launch

**How it showed.** A worker was killed in step 11, after checkpoint 9 was certified. `torchrun --max-restarts` brought it back at step 0.

**Cause.** `REPLAYAUDIT_RESUME` is fixed at the launch, and the library obeyed it at every start of the workers.

**Fix.** A path that equals `REPLAYAUDIT_OFFERED` is no order, so the job asks the service each time. `REPLAYAUDIT_ACCEPT` carries `--accept`, or else the grade of the supervisor's own choice.

**Test.** `test_a_supervised_job_asks_again_whenever_its_workers_start` in `tests/torch/test_restarts.py`.

**Cost.** Rank 0's host must be able to ask the service.
