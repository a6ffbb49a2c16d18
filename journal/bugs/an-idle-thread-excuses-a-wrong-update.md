# Any thread, even an idle one, kept a wrong update from naming its chip

**How it showed.** With a pool that was waiting for work, a one-off error in the update made only a suspect.

**Found by** an independent review of the known bugs.

**Cause.** Every live thread of the script counted as one that could have written to the state.

**Fix.** On a CPU, a thread does not count if its processor clock stood still through the update, and it was waiting for work, an event or a socket, or asleep. The clock alone is not enough: gloo's threads write for one that waits in a collective. Nor is it on a GPU, where a kernel that was queued earlier may write, or where that clock moves only in ticks.

**Test.** `test_a_one_off_in_the_update_of_a_script_with_idle_threads_is_named` in `tests/torch/test_stray_writes.py`. Beside it, threads that write within or just outside the update name nobody.

**Cost.** Two readings of a clock for each such thread in each step.

**No fix** for a thread that does run meanwhile. Its write during an in-place call, and a chip's wrong result, leave the same bytes.
