# Serials that look like a CPU's got healthy hosts refused

**How it showed.** An exact trainer called its chips `rack1/cpu0`, `rack1/cpu1` and so on, over all hosts. Once one was named, every job with any of them was refused.

**Found by** an independent review of 0.4.0.dev4. It came with [the fix for a named CPU under another rank](named-cpu-trains-under-another-rank.md).

**Cause.** Whatever came before `/cpuN` was taken for a host.

**Fix.** It counts only if it is the host of the job's own chip.

**Test.** `test_a_serials_prefix_that_is_no_host_refuses_no_other_chip`. **Cost.** None.
