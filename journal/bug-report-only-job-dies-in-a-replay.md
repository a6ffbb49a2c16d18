# A report-only job died in a replay

**How it showed.** The marked function ended with `scaler.unscale_`, which raised when a sample called it again.

**Cause.** The scaler was not put back.

**Fix.** A `GradScaler` that the function reaches is put back. Any other error in a replay still ends the job, since other ranks may be inside that replay's collectives; `reruns=False` avoids that.

**Test.** `test_it_keeps_its_bits_and_has_no_suspect` in `tests/torch/test_no_trace.py`, for `unscaled_in_the_function`. The rest is `test_a_report_only_job_survives_an_error_in_a_replay`, a strict expected failure.

**Cost.** None.
