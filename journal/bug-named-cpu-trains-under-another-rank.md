# A named CPU trains again under another rank

**How it showed.** An independent review of the clients restarted a job without `LOCAL_RANK`, as under srun, with its hosts in another order. The named host was let in.

**Cause.** `this_chip` then makes a CPU's serial from the global rank.

**Still open.** No fix was tried. The rank's place on its host would do, but changes the serials that stored verdicts have, so named chips would be let in after an upgrade. Setting `LOCAL_RANK` from the first launch avoids it.

**Test.** `test_a_cpu_keeps_its_serial_under_another_rank` in `tests/torch/test_known_bugs.py`, which is expected to fail.
