#!/usr/bin/env bash
# Starts a worker on each of $REPLAYAUDIT_HOSTS, for `supervise`: exact_job.sh COORDINATOR PYTHON
set -u
slot=0 code=0
for host in ${REPLAYAUDIT_HOSTS//,/ }; do
    "$2" "$(dirname "$0")/exact_worker.py" job.json --host "$host" --slot $slot --chip 0 --coordinator "$1" \
        --spool "$REPLAYAUDIT_SPOOL/$host" --service "$REPLAYAUDIT_SERVICE" \
        ${REPLAYAUDIT_RESUME:+--resume "$REPLAYAUDIT_RESUME"} &
    slot=$((slot + 1))
done
# A worker that was killed ends the job at once, as under srun. The others may finish their rescue.
for ((; slot > 0 && code < 128; slot--)); do
    wait -n || code=$?
done
exit $code
