# Another user's run stopped retention

**How it showed.** A user with umask 077 began a run from another's checkpoint. That run then pruned nothing.

**Found by** an independent review of recent fixes.

**Cause.** The heir made `begun-from/` with its own umask, and a run that cannot list its pins keeps everything.

**Fix.** The folder gets the mode of the run's folder that it is in.

**Test.** `tests/library/test_failing_storage.py::test_an_heirs_umask_does_not_hide_the_pins_from_their_run`

**Cost.** The pinned checkpoint itself stays while its run cannot read the pin, or the heir's folder.
