#!/bin/sh
# Starts a PyTorch job for `replayaudit supervise`, with a rank on this machine for each "host":
#     replayaudit supervise my-run --hosts h0,h1,h2,h3 --need 3 -- ./torchrun.sh -m replayaudit.launch train.py out/my-run
# It needs a service, at REPLAYAUDIT_SERVICE. For a real cluster, see ../slurm/supervise.sh.
ranks=$(echo "$REPLAYAUDIT_HOSTS" | awk -F, '{print NF}')
exec torchrun --standalone --nproc-per-node "$ranks" --no-python sh -c \
    'REPLAYAUDIT_HOST=$(echo "$REPLAYAUDIT_HOSTS" | cut -d, -f$((RANK + 1))) exec python "$@"' - "$@"
