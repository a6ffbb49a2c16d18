#!/bin/sh
# For `replayaudit serve --hook`: drains a named host or a lone suspect, so that Slurm starts no new job on it.
# The service's user must be a Slurm operator. Undo with: scontrol update NodeName=HOST State=RESUME
set -eu
# A rehearsal's host does not exist, so only see that Slurm answers.
[ -z "${REPLAYAUDIT_REHEARSAL:-}" ] || exec scontrol ping
# Hosts choose their own names, and Slurm reads "ALL" and "h[0-99]" as many.
case "$REPLAYAUDIT_HOST" in
'' | -* | *[!A-Za-z0-9._-]* | [Aa][Ll][Ll]) echo "not one host's name: $REPLAYAUDIT_HOST" >&2; exit 1 ;;
esac
reason=${REPLAYAUDIT_VERDICT:+wrong numbers, verdict $REPLAYAUDIT_VERDICT}
exec scontrol update NodeName="$REPLAYAUDIT_HOST" State=DRAIN Reason="replayaudit: ${reason:-lone suspect}"
