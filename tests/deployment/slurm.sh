#!/bin/bash
# Runs both scripts of examples/slurm under a real slurmctld and six slurmds, all on this machine: once
# without faults, and once with a faulty chip. It needs root, and Debian's slurmctld, slurmd,
# slurm-client and munge. It touches no other Slurm installation.
set -euo pipefail
root=$PWD work=$(mktemp -d) port=${PORT:-17400}
# A replayer's command has an overlay on the temporary folder, and no socket answers through one.
munge=$(mktemp -d -p /run)
chmod 755 "$work" "$munge"
trap 'scancel --me || true; sleep 2; kill $(jobs -p); wait; rm -r "$munge"; echo "the logs are in $work"' EXIT
export PATH=$root/.venv/bin:$PATH:/usr/sbin SLURM_CONF=$work/slurm.conf SPOOL=$work/spools/%n
export REPLAYAUDIT_SERVICE=127.0.0.1:$((port + 1)) COORDINATOR=127.0.0.1:$((port + 2))

cat >"$SLURM_CONF" <<CONF
ClusterName=check
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$port
SlurmUser=root
AuthInfo=socket=$munge/socket,cred_expire=10
StateSaveLocation=$work/state
SlurmctldPidFile=$work/slurmctld.pid
SlurmdPidFile=$work/%n.pid
SlurmdSpoolDir=$work/slurmd-%n
ProctrackType=proctrack/linuxproc
MpiDefault=none
NodeName=h[0-5] NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 Port=[$((port + 10))-$((port + 15))]
PartitionName=all Nodes=ALL Default=YES
CONF
mungekey --create --keyfile "$work/munge.key"
munged --foreground --key-file "$work/munge.key" --socket "$munge/socket" --pid-file "$work/munge.pid" \
    --seed-file "$work/munge.seed" 2>"$work/munged.log" &
sleep 1
slurmctld -D 2>"$work/slurmctld.log" &
replayaudit ledger init --data "$work/ledger"
replayaudit serve --data "$work/ledger" --listen "$REPLAYAUDIT_SERVICE" --hook "$root/deploy/hooks/slurm-drain.sh" 2>"$work/service.log" &
for host in h{0..5}; do
    slurmd -D -N "$host" 2>"$work/$host.log" &
    replayaudit agent --spool "$work/spools/$host" 2>"$work/agent-$host.log" &
done
timeout 60 sh -c 'until [ "$(sinfo --noheader --states idle --format %D)" = 6 ]; do sleep 1; done'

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
[ -n "$want" ]
[ "$got" = "$want" ]
[ "$(sinfo --noheader --states drain --format %N)" = h2 ]
scontrol show job 2 | grep -q Restarts=1

# A Trainer job. h2 stays drained, so there are two spares. The log is too dear for so tiny a model, unless it is asked for.
export PER_NODE=1 ACCELERATE_USE_CPU=true OMP_NUM_THREADS=1 GLOO_SOCKET_IFNAME=lo REPLAYAUDIT_SPOOL=$work/spools REPLAYAUDIT_REPLAY_LOG=1
supervise() {
    FAULTY=$2 timeout 900 "$root/examples/slurm/supervise.sh" "$1" 3 "$root/tests/deployment/faulty_node.py" \
        "$root/examples/trainer.py" "$work/$1" >"$work/$1.log" 2>&1 || return
    sha256sum <"$work/$1/checkpoint-12/model.safetensors"
}
want=$(supervise torch-healthy none)
got=$(supervise torch-faulty h1)
grep -E 'starting the job|Looked back' "$work/torch-faulty.log"
echo "without the fault: $want"$'\n'"with the fault:    $got"
grep -q 'Looked back' "$work/torch-faulty.log"
[ "$got" = "$want" ]
[ "$(sinfo --noheader --states drain --format %N)" = 'h[1-2]' ]
