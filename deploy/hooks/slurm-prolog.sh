#!/bin/sh
# For Prolog= in slurm.conf: a failure drains this host and requeues the job. Only a naming fails it,
# so that a service which is away cannot drain the fleet. Slurm gives a prolog no PATH.
set -a
. "${REPLAYAUDIT_ENV:-/etc/replayaudit/env}"
PATH=$PATH:/usr/local/bin
replayaudit check "$SLURMD_NODENAME" --host --timeout 2s >&2
test $? -ne 1
