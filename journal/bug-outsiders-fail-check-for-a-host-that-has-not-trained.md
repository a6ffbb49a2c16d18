# Outsiders can fail `check` for a host that has not trained (open)

**How it showed.** Two outsiders give a chip of theirs a spare's name, and get it named. `check SPARE` then exits with 1, so the Slurm prolog drains that spare.

**Cause.** A name is looked up as a host, a chip or a serial, and is kept to hosts only if such a host has been a member of a run.

**What was tried.** Nothing yet. It is open.

**Test.** `TestOutsidersCannotFailTheCheckOfAHostThatHasNotTrained` in cmd/replayaudit/outsiders_test.go, which passes while the bug shows.
