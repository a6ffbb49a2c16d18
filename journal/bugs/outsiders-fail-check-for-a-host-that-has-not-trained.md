# Outsiders can fail `check` for a host that has not trained

**How it showed.** Two outsiders give a chip of theirs a spare's name, and get it named. `check SPARE` then exits with 1, so the Slurm prolog drains that spare.

**Cause.** A name is looked up as a host, a chip or a serial, and is kept to hosts only if such a host has been a member of a run.

**Fix.** A request can say that it means a host. `check` does so without an argument and with `--host`, and so do the prolog and `supervise`. A host that asks about its own name always means that.

**Test.** `TestOutsidersCannotFailTheCheckOfAHostThatHasNotTrained` in cmd/replayaudit/outsiders_test.go.

**Cost.** A new field, `host_only`. A name alone, given by someone else, may still be a chip's or a serial.
