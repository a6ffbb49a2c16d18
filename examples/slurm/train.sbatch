#!/bin/bash
#SBATCH --job-name=supervised
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --requeue
#SBATCH --open-mode=append
# Trains from the newest clean checkpoint. When a chip is named the job stops itself, the service's hook
# (deploy/hooks/slurm-drain.sh) drains that node, and this script has Slurm run it again on others.
# Submit it from the folder that holds job.json. Each node runs its own agent, outside the job.
set -u

# The stand-in's checkpoints are clean. A PyTorch job's are unproved: add --accept screened to go on from those.
resume=$(replayaudit resume ./checkpoints --timeout 10m)
answer=$?
# 4 says that the service does not know the run. It has not begun only if its folder has no checkpoint either.
if [ $answer = 4 ] && ! compgen -G './checkpoints/attempt-*-step-[1-9]*' >/dev/null; then
    resume=
elif [ $answer != 0 ]; then
    exit 1 # To start over, or to go on from a doubtful checkpoint, is for a person to decide.
fi

# Put your own training command here. Its workers must call each host what Slurm calls it.
export COORDINATOR=${COORDINATOR:-$(scontrol show hostnames | head -1):7400} SPOOL=${SPOOL:-/var/lib/replayaudit-spool}
# --wait ends the tasks that a dead one leaves waiting. --kill-on-bad-exit would cut their rescue short.
srun --wait=300 bash -c 'exec python -m replayaudit.standin job.json --host "$SLURMD_NODENAME" --slot "$SLURM_NODEID" --pack \
    --spool "${SPOOL//%n/$SLURMD_NODENAME}" --coordinator "$COORDINATOR" "$@"' - ${resume:+--resume "$resume"} "$@" && exit

# The verdict and the drain take a few seconds. A job that failed for another reason stays failed.
for _ in {1..60}; do
    if [ -n "$(sinfo --noheader --nodes "$SLURM_JOB_NODELIST" --states drain --format %N)" ]; then
        exec scontrol requeue "$SLURM_JOB_ID"
    fi
    sleep 1
done
exit 1
