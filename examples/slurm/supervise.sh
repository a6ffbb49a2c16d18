#!/bin/bash
# Trains a PyTorch job under Slurm, and brings it through a faulty chip with nobody's help:
#     supervise.sh RUN NODES -m replayaudit.launch train.py --your --arguments
# Run it on a login node, under systemd or tmux, with REPLAYAUDIT_SERVICE set. Each start of the job, and each team of
# replayers, is a Slurm job of its own. The service's hook (deploy/hooks/slurm-drain.sh) drains a named node.
# srun reads its options from the environment, such as SLURM_PARTITION. Each node runs its own agent, outside the job.
set -eu
run=$1 nodes=$2
shift 2

# What runs on each node. Workers must call their host what Slurm calls it.
export ON_A_NODE='
first=$(scontrol show hostnames "$SLURM_STEP_NODELIST" | head -1)
address=$(sinfo --noheader --nodes "$first" --format %o | head -1)
export REPLAYAUDIT_HOST=$SLURMD_NODENAME
exec torchrun --nnodes "$SLURM_STEP_NUM_NODES" --node-rank "$SLURM_NODEID" --nproc-per-node "${PER_NODE:-gpu}" \
    --master-addr "$address" --master-port $((20000 + SLURM_JOB_ID % 10000)) "$@"'

# The nodes that are idle, and those that the job has or has just had. --states idle alone would list drained ones too.
spares="sinfo --noheader --Node ${SLURM_PARTITION:+--partition $SLURM_PARTITION} --format '%N %T' | sed -n 's/ idle~\\?$//p'
    squeue --noheader --me --name $run --states running,completing --format %N | xargs -rn1 scontrol show hostnames"

# --wait ends the tasks that a dead one leaves waiting. --kill-on-bad-exit would cut their rescue short.
# --immediate gives up on nodes that another job has taken meanwhile, so that others are asked for.
# Without --cpus-per-task, all of a node's ranks may be bound to one core. Set CPUS_PER_NODE if some are reserved.
exec replayaudit supervise "$run" --need "$nodes" --hosts-from "$spares" -- sh -c '
cpus=${CPUS_PER_NODE:-$(sinfo --noheader --Node --nodes "$REPLAYAUDIT_HOSTS" --format %c | sort -n | head -1)}
exec srun --job-name "$REPLAYAUDIT_RUN" --nodelist "$REPLAYAUDIT_HOSTS" --ntasks-per-node 1 --exclusive --wait 300 \
    --immediate=900 --cpus-per-task "$cpus" bash -c "$ON_A_NODE" - "$@"' - "$@"
