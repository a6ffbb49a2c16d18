# With TLS, a run refused its repaired chip in another host

**How it showed.** A convicted chip was repaired, and put in a host of another name. `check` passed, but its run would not start on it.

**Found by** an independent review of recent fixes.

**Cause.** With TLS a job ignores verdicts on other hosts, whose serials anyone could forge. That hid the repair, and only a repair clears a chip that the run has convicted.

**Fix.** The run's own verdicts count under any host name.

**Test.** `tests/exact/test_reopening.py::test_under_tls_a_runs_own_verdict_is_repaired_under_any_host_name`

**Cost.** None. If the run's folder was moved too, a person must still delete `convicted`, as the refusal says.
