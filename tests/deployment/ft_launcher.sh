#!/bin/bash
# Runs the Trainer example beneath NVIDIA's ft_launcher, under each of its policies. A rank is killed in step 8.
# The launcher's restart must go on from a checkpoint, and end on the weights of an unbroken job.
set -euo pipefail
root=$PWD work=$(mktemp -d)
trap 'echo "the logs are in $work"' EXIT
export PATH=$root/.venv/bin:$PATH ACCELERATE_USE_CPU=true OMP_NUM_THREADS=1 GLOO_SOCKET_IFNAME=lo
unset REPLAYAUDIT_SERVICE
cp examples/tiny.py "$work"
sed 's/^trainer.train()$/import os, transformers\
class Dies(transformers.TrainerCallback):\
    def on_step_begin(self, args, state, *_, **__):\
        if (state.global_step, args.process_index) == (7, 1) and not os.path.exists(sys.argv[1] + ".died"):\
            open(sys.argv[1] + ".died", "x"), os.kill(os.getpid(), 9)\
trainer.add_callback(Dies)\
&/' examples/trainer.py >"$work/train.py"

# Prints the digest of the final weights.
train() {
    python -m nvidia_resiliency_ext.fault_tolerance.launcher --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:0 --local-addr 127.0.0.1 \
        --nproc-per-node 3 --max-restarts 1 --ignore-missing-fault-tol-cfg --ft-restart-policy "$2" \
        -m replayaudit.launch "$work/train.py" "$work/$1" >"$work/$1.log" 2>&1 || return
    sha256sum <"$work/$1/model.safetensors"
}
touch "$work/unbroken.died"
want=$(train unbroken any-failed)
for policy in any-failed min-healthy; do
    got=$(train "$policy" "$policy")
    [ "$got" = "$want" ]
    grep -o 'auditing .* from step [36]' "$work/$policy.log"
done
