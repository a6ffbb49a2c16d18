#!/bin/sh
# replayers.sh COMMAND: runs the command. If it is to look back, it runs once for each host.
# A replayer serves its host's part of the log from the moment that it imports the audit.
[ "$REPLAYAUDIT_LOOK_BACK" ] || exec "$@"
for host in $(echo "$REPLAYAUDIT_HOSTS" | tr , ' '); do
    REPLAYAUDIT_HOST=$host REPLAYAUDIT_HOSTS=$host "$@" &
    started="${started-} $!"
done
for each in $started; do
    wait "$each" || code=1
done
exit "${code-0}"
