#!/usr/bin/env bash
# Checks that a wheel is all that a user needs: it installs with no Go and no compiler on the PATH,
# adds one package, one command and the verifier's hook, and runs the demo's drill. Usage: wheel.sh WHEEL
set -euo pipefail
wheel=$(realpath "$1")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

[[ $wheel == *manylinux* ]] || { echo "$wheel is not a manylinux wheel"; exit 1; }
"${PYTHON:-python3}" -m venv venv
bare() { env -u PYTHONPATH -u CC PATH="$scratch/venv/bin" "$@"; }
bare pip install -q --disable-pip-version-check --only-binary :all: "$wheel"

bare python - <<'PYTHON'
import ctypes
from importlib.metadata import distribution

installed = distribution("replayaudit")
tops = {str(file) if file.parts[0] == ".." else file.parts[0] for file in installed.files}
expected = {"replayaudit", f"replayaudit-{installed.version}.dist-info", "../../../bin/replayaudit"}
expected |= {"_replayaudit_verifier.pth", "_replayaudit_verifier.py", "__pycache__"}
assert tops == expected, f"the wheel installs {tops}"

# The drill does not use the PyTorch audit's kernels or a verifier's view, so see at least that each library loads.
sources = [file.locate() for file in installed.files if file.suffix == ".c"]
assert "view.c" in {source.name for source in sources}
for source in sources:
    ctypes.CDLL(source.with_name(f"lib{source.stem}.so"))
PYTHON

bare replayaudit --version
bare replayaudit drill demo
echo "The wheel installs and runs without Go or a compiler."
