#!/bin/sh
# For Prolog= in slurm.conf: a failure drains this host and requeues the job. Only a naming or a lone
# suspect fails it, so that a service which is away cannot drain the fleet. Slurm gives a prolog no PATH.
# Slurm holds the requeued job, unless SchedulerParameters has nohold_on_prolog_fail.

# The file is systemd's, not a script: drop comments, join continued lines, and strip spaces, quotes and a byte order mark.
settings=$(command -p tr -s '\r' '\n' <"${REPLAYAUDIT_ENV:-/etc/replayaudit/env}" | command -p sed -E -n \
    -e '/^[[:space:]]*[#;]/d' -e :join -e '/\\$/{N;s/\\\n//;bjoin' -e '}' \
    -e "s/=[[:space:]]*(\"([^\"]*)\"|'([^']*)')/=\\2\\3/" -e 's/[[:space:]]+(#.*)?$//' \
    -e 's/^[^A-Za-z_#;]*(export +)?([A-Za-z_][A-Za-z0-9_]*)[[:space:]]*=[[:space:]]*/\2=/p')
set -f
IFS='
'
for setting in $settings; do command export "${setting?}"; done
export PATH="$PATH:/usr/local/bin"
answer=$(replayaudit check "$SLURMD_NODENAME" --here --timeout 8s 2>&1)
code=$?
echo "$answer" >&2
# Either counts even in an answer that may be out of date, whose code is 5.
case $answer in "$SLURMD_NODENAME is named"* | "$SLURMD_NODENAME is the lone suspect"*) exit 1 ;; esac
# Slurm discards the output of a prolog that passes.
[ $code -le 1 ] || logger -p daemon.err -t replayaudit "$SLURMD_NODENAME takes job $SLURM_JOB_ID unchecked: $answer"
test $code -ne 1
