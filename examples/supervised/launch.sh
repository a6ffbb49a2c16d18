#!/usr/bin/env bash
# Starts the stand-in trainer for `replayaudit supervise`, with every "host" on this machine.
# On a real cluster this is srun, mpirun or a loop of ssh. It runs in the folder that holds job.json.
set -u
slot=0 pids=()
for host in ${REPLAYAUDIT_HOSTS//,/ }; do
    python -m replayaudit.standin job.json --host "$host" --slot $slot --pack --spool "$PWD/$host" \
        --coordinator "${COORDINATOR:-127.0.0.1:7400}" --service "${SERVICE-${REPLAYAUDIT_SERVICE:-127.0.0.1:7300}}" \
        ${REPLAYAUDIT_RESUME:+--resume "$REPLAYAUDIT_RESUME"} "$@" &
    pids+=($!) slot=$((slot + 1))
done
for pid in "${pids[@]}"; do
    wait "$pid" || exit
done
