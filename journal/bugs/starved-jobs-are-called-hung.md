# Tests called a starved job hung

**How it showed.** A full run on fbac7fad took 42 minutes, and three tests failed with "the job hangs".

**Found by** CI.

**Cause.** `on_ranks` gave a job 180 s by the wall clock. But `tests/side_by_side.py` runs these tests at the lowest priority, on what the lanes leave, so that limit measured the machine.

| test | what the log shows |
|---|---|
| TorchTitan's split job, `tensors` | No hang. Its proof's steps took 9 to 44 s each, and the last one ended 2 s before the limit |
| TorchTitan's `test_a_repair_leaves_no_trace` | No hang. The repaired step took 104 s, and the next one ended 18 s before the limit |
| `test_a_wrong_fingerprint_that_repeats_names_its_chip[2-3-tp-repair]` | It began in the same minute as that repair. It had named its chip, and rank 2 was in a sum of the repaired step's update. Its lines have no times |

**Was the third a real hang?** We think not, and cannot prove it. That update is only about 1% of the job's time, which made us look for a deadlock there. We read its path and found none.
We ran the job through that step 62 times on a crowded machine, and three times with 150 times the sums in that update and the next, on two crowded cores. All ended.
The job needs about 50 s of processor time, and 23 s on an idle machine. Starved, it fails as it did in CI. A job that reaches its limit now writes every rank's stacks, so the next one explains itself.

**Fix.** Each limit keeps its value, but leaves out the time in which a rank was ready to run and had no core, as Linux counts it in `/proc/PID/schedstat` (`tests/support/patience.py`).
That goes for `on_ranks`, and for `isolated` and `Run` among the attacks. A finished rank now keeps its sockets until its job ends.
An independent review accepted this, having tried ranks that sleep, spin, poll, stop and vanish. It found that a starved rank that spins could outlast CI, so ten times the limit by the wall clock also ends a job.

Ranks wait side by side, so there are several ways to count. For the third job:

| what is left out of each second | counted of 23 s, nearly idle | counted of 137 s, starved | |
|---|---|---|---|
| the sum of all threads' waits, up to 90% | 18 | 14 | Too lenient: less than a rank's processor time |
| the sum of the main threads' waits | 21 | 4 | The same |
| the longest wait of any thread | 22 | 34 | Gloo's threads poll in a deadlock too, which would count slowly |
| **the longest wait of a main thread** | | 30 of 140, in another run | Never leaves out more than the row above |

We did not count printed steps as progress, since a job that repeats a step for ever prints them too. We did not raise the tests' priority, since the lanes would then starve.

**Test.** `tests/torch/test_patience.py` has the count, and a rank that sleeps and one that spins. We also confined the ranks to one core, beside busy loops:

| job | by the wall clock | now |
|---|---|---|
| the wrong fingerprint | "the job hangs" | passes in 221 s, of which 36 count |
| TorchTitan's repair | past the limit | passes in 211 s, of which 34 count |

**Cost.** On a crowded machine these tests no longer fail a job for being slow by the wall clock. Time that a hypervisor takes from a running rank still counts, and so does a wait for a disk or a starved compiler.
Drills and the service's tests promise times, so they still go by the wall clock, and need their lanes. `test_memory_damage.py`, which only `--long` runs, also keeps the wall clock.
