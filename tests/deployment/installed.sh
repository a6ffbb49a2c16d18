# What the checks of an installed package share. Source it from the repository's root.
root=$PWD
work=$(mktemp -d)
export GLOO_SOCKET_IFNAME=lo OMP_NUM_THREADS=1 HF_HUB_OFFLINE=1 XDG_STATE_HOME=$work/state
unset PYTHONPATH "${!REPLAYAUDIT_@}"

finish() {
    local code=$?
    jobs -p | xargs -r kill 2>/dev/null || true
    wait
    if [ $code = 0 ]; then rm -rf "$work"; else echo "FAILED. The files are in $work"; fi
}
trap finish EXIT

say() { printf '\n== %s\n' "$*"; }

# Runs a command, and fails unless it has this exit code and prints this pattern. It keeps the output in $work/said.
expect() {
    local wanted=$1 pattern=$2 code=0
    shift 2
    echo "\$ $*"
    "$@" >"$work/said" 2>&1 || code=$?
    cat "$work/said" >>"$work/log"
    [ $code = "$wanted" ] && { [ -z "$pattern" ] || grep -qE -- "$pattern" "$work/said"; } && return
    tail -n 40 "$work/said"
    echo "It exited with $code. We expected $wanted, and the pattern '$pattern'."
    return 1
}

# Makes the virtual environment $work/NAME, with the package that pip finds at SOURCE.
install() {
    "${PYTHON:-python3}" -m venv "$work/$1"
    "$work/$1/bin/pip" install -q --disable-pip-version-check "$2"
}

# PyTorch is gigabytes, so an environment borrows the checkout's. Its own packages come first.
lend_pytorch() {
    local venv=$work/$1
    "$root/.venv/bin/python" -c 'import torch; print(torch.__path__[0].rpartition("/")[0])' \
        >"$(echo "$venv"/lib/python*/site-packages)/pytorch.pth"
    printf '#!/bin/sh\nexec %s -m torch.distributed.run --local-addr 127.0.0.1 "$@"\n' "$venv/bin/python" >"$venv/bin/torchrun"
    chmod +x "$venv/bin/torchrun"
}

use() { PATH=$work/$1/bin:/usr/bin:/bin; }

# An address that nothing else is likely to use.
loopback() { echo "127.$((RANDOM % 250 + 2)).$((RANDOM % 250 + 2)).$((RANDOM % 250 + 2))"; }

# Prints the SHA-256 of each tensor's name and bytes, for a folder that `from_pretrained` loads.
weights() {
    python - "$1" 2>>"$work/log" <<'PYTHON'
import hashlib, sys
from transformers import AutoModelForCausalLM

model, found = AutoModelForCausalLM.from_pretrained(sys.argv[1], output_loading_info=True)
assert not any(found.values()), found
digest = hashlib.sha256()
for name, tensor in sorted(model.state_dict().items()):
    digest.update(name.encode() + tensor.numpy().tobytes())
print(digest.hexdigest())
PYTHON
}
