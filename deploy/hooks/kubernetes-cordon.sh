#!/bin/sh
# For `replayaudit serve --hook`: cordons a named host or a lone suspect, so that no new pod lands on it.
# The service's kubeconfig must allow get and patch on nodes. Undo with: kubectl uncordon HOST
set -eu
# A rehearsal's host does not exist, so only see that a real one could be cordoned.
[ -z "${REPLAYAUDIT_REHEARSAL:-}" ] || exec kubectl auth can-i patch nodes
case "$REPLAYAUDIT_HOST" in
'' | -* | *[!a-z0-9.-]*) echo "not a node's name: $REPLAYAUDIT_HOST" >&2; exit 1 ;;
esac
kubectl annotate --overwrite node "$REPLAYAUDIT_HOST" "replayaudit/${REPLAYAUDIT_EVENT:-verdict}=${REPLAYAUDIT_VERDICT:-true}"
exec kubectl cordon "$REPLAYAUDIT_HOST"
