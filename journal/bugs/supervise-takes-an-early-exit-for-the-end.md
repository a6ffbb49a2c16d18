# `supervise` took an early exit for the end of training

**Found by** two independent reviews.

**How it showed.** A pipe hid a script's `sys.exit(1)`. And one SIGTERM made a stock Lightning job exit with 0 at step 24 of 60. Both times `supervise` exited with 0.

**Cause.** Rank 0 noted its script's end unless an exception had been printed. `SystemExit` prints none, and Python's exit handlers are not told the status.

**Fix.** The note is a draft until C's `on_exit` has seen a status of 0. There is none if any rank is known to have had a signal, or if a framework that owns the loop has not come to its end. Only the script's last phase writes one.

**Other options.** Wrapping `sys.exit` would miss `raise SystemExit`. The main frame's last instruction cannot tell `exit(0)` from `exit(1)`.

**Tests.** `test_a_script_that_exits_with_1_is_not_noted_to_have_ended_well`, `test_a_job_that_a_signal_has_ended_with_0_is_started_again`.

**Cost.** One more round as a job ends, and one more C file. An unfinished script that has had a harmless signal is started again. So is one with a handler whose event loop holds Python's wake-up descriptor, each time.

**Left.** A script that exits with 0 by its own choice, with no signal, is still taken at its word.
