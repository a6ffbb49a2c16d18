#!/bin/bash
# Runs examples/slurm/train.sbatch under a real slurmctld and five slurmds, all on this machine: once
# without faults, and once with a faulty chip on h2. It needs root, and Debian's slurmctld, slurmd,
# slurm-client and munge. It touches no other Slurm installation.
set -euo pipefail
root=$PWD work=$(mktemp -d) port=${PORT:-17400}
chmod 755 "$work"
trap 'scancel --me || true; sleep 2; kill $(jobs -p); wait; echo "the logs are in $work"' EXIT
export PATH=$root/.venv/bin:$PATH:/usr/sbin SLURM_CONF=$work/slurm.conf SPOOL=$work/spool-%n
export REPLAYAUDIT_SERVICE=127.0.0.1:$((port + 1)) COORDINATOR=127.0.0.1:$((port + 2))

cat >"$SLURM_CONF" <<CONF
ClusterName=check
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$port
SlurmUser=root
AuthInfo=socket=$work/munge.socket,cred_expire=10
StateSaveLocation=$work/state
SlurmctldPidFile=$work/slurmctld.pid
SlurmdPidFile=$work/%n.pid
SlurmdSpoolDir=$work/slurmd-%n
ProctrackType=proctrack/linuxproc
MpiDefault=none
NodeName=h[0-4] NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 Port=[$((port + 10))-$((port + 14))]
PartitionName=all Nodes=ALL Default=YES
CONF
mungekey --create --keyfile "$work/munge.key"
munged --foreground --key-file "$work/munge.key" --socket "$work/munge.socket" --pid-file "$work/munge.pid" \
    --seed-file "$work/munge.seed" 2>"$work/munged.log" &
sleep 1
slurmctld -D 2>"$work/slurmctld.log" &
replayaudit ledger init --data "$work/ledger"
replayaudit serve --data "$work/ledger" --listen "$REPLAYAUDIT_SERVICE" --hook "$root/deploy/hooks/slurm-drain.sh" 2>"$work/service.log" &
for host in h{0..4}; do
    slurmd -D -N "$host" 2>"$work/$host.log" &
    replayaudit agent --spool "$work/spool-$host" 2>"$work/agent-$host.log" &
done
timeout 60 sh -c 'until [ "$(sinfo --noheader --states idle --format %D)" = 5 ]; do sleep 1; done'

# Prints the digest of the final weights.
train() {
    mkdir "$work/$1" && cd "$work/$1" && shift
    cp "$root"/examples/supervised/job.json .
    timeout 300 sbatch --wait --output job.log "$root/examples/slurm/train.sbatch" "$@" >&2
    grep -o '"sha256": "[0-9a-f]*"' job.log | tail -1
}
echo '{"seed": 1, "corruptions": [{"id": "a", "chips": ["h2w1"], "output": "weight_grad", "bits": [0], "onset": 70, "every": 10}]}' >"$work/faults.json"
want=$(train healthy)
got=$(train faulty --faults "$work/faults.json")
sinfo --list-reasons --format '%N %T %E'
scontrol show job 2 | grep -E 'JobState|Restarts| NodeList'
echo "without the fault: $want"$'\n'"with the fault:    $got"
[ -n "$want" ] && [ "$got" = "$want" ] && [ "$(sinfo --noheader --states drain --format %N)" = h2 ] && scontrol show job 2 | grep -q Restarts=1
