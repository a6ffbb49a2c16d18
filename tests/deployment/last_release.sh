#!/bin/bash
# Has the last release write a run's folder, a ledger, a backup and spools, all with doubts, and opens them with this one.
set -Eeuo pipefail
cd "$(dirname "$0")/../.."
dir=$(mktemp -d) new=$PWD/.venv/bin/replayaudit python=$PWD/.venv/bin/python
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT
trap 'echo "FAILED at line $LINENO"; tail -n 8 "$dir"/*.log | cut -c-400' ERR
unset "${!REPLAYAUDIT_@}"

# The old release gets an environment of its own, which borrows PyTorch from ours.
mkdir "$dir/source"
git archive 325464a1 | tar -xC "$dir/source"
"$python" -m venv --without-pip "$dir/old"
"$python" -m pip install -q --disable-pip-version-check --no-deps --no-build-isolation --ignore-installed --prefix "$dir/old" -e "$dir/source"
packages() { "$1" -c 'import site; print(site.getsitepackages()[0])'; }
packages "$python" > "$(packages "$dir/old/bin/python")/borrowed.pth"
old=$dir/old/bin/replayaudit
cd "$dir"

exits() { local code=0; "${@:2}" > said.log 2>&1 || code=$?; [ "$code" = "$1" ]; }
eventually() { for _ in $(seq 120); do "$@" && return; sleep 1; done; false; }
# answers COMMAND RUN prints how each checkpoint stands, and who is named.
answers() {
  "$1" checkpoints "$2" --json --timeout 1m | "$python" -c 'import json, sys
for c in json.load(sys.stdin)["checkpoints"]:
    print(*map(c.get, "path grade available disputed withdrawn".split()), "doubtful" * bool(c.get("doubt")))'
  exits 1 "$1" verdicts "$2" --json
  "$python" -c 'import json; print([v["id"] for v in json.load(open("said.log"))["verdicts"]])'
}
# agrees RUN compares this release's answers with those in the file `before`.
agrees() {
  grep -q doubtful before
  answers "$new" "$1" | diff before -
  exits 1 "$new" resume "$1" --accept screened
  exits 0 "$new" resume "$1" --accept-doubtful
}

torchrun=(-m torch.distributed.run --standalone --nproc-per-node 3)
old/bin/python "${torchrun[@]}" -m replayaudit.standin.rehearse source/examples/trainer.py out > rehearsal.log 2>&1
answers "$old" out/replayaudit > before
agrees out/replayaudit
restart=(env 'REPLAYAUDIT_HOST=spare{rank}' "$python" "${torchrun[@]}" -m replayaudit.launch source/examples/trainer.py out)
exits 1 "${restart[@]}"
grep -q DOUBTFUL said.log
REPLAYAUDIT_ACCEPT_DOUBTFUL=1 exits 0 "${restart[@]}"
exits 1 "$new" resume out/replayaudit --accept screened
exits 0 "$new" resume out/replayaudit --accept-doubtful
grep -q 'Resume from .* of attempt 2' said.log
echo "A run's folder keeps its doubts, and passes them on to this release's checkpoints."

cat > drill.toml <<'TOML'
service = { ledger_nodes = 1 }
corruption = [{ worker = "h1w0", output = "weight_grad", bits = [30], steps = 7 }]
event = [{ kind = "partition", run = "job-1", sides = [["host:all"], ["others"]], at_step = 3 }]
run = [{ id = "job", count = 2, workload = "llama", accept = "screened", hosts = 3, steps = 8, max_steps_per_s = 2, checkpoint_every = 2, checkpoint_keep = 9, on_named = "continue" }]
TOML
"$old" drill drill.toml --out drill > drill.log 2>&1
REPLAYAUDIT_SERVICE=127.0.0.1:$("$python" -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
export REPLAYAUDIT_SERVICE
serve() {
  if [ -n "${node-}" ]; then kill "$node"; wait "$node"; fi
  "$1" serve --data "$2" --listen "$REPLAYAUDIT_SERVICE" >> node.log 2>&1 &
  node=$!
}
serve "$old" drill/drill-disks/nodes/n0
answers "$old" job-0 > before
exits 0 "$old" ledger backup backup
serve "$new" drill/drill-disks/nodes/n0
agrees job-0
exits 0 "$new" ledger verify
echo "So does a ledger."

exits 0 "$new" ledger restore backup --data restored
serve "$new" restored
agrees job-0
echo "So does a backup."

exits 0 "$new" verdicts job-1
rm -r drill/drill-disks/runs/job-1/checkpoints/doubtful # Only the spools may bring its doubts.
for spool in drill/drill-disks/runs/job-1/h?; do
  "$new" agent --spool "$spool" >> agents.log 2>&1 &
done
eventually exits 1 "$new" verdicts job-1
eventually exits 1 compgen -G 'drill/drill-disks/runs/job-1/h?/outbox/*'
answers "$new" job-1 | grep checkpoints | sed s/job-1/job-0/ | diff <(grep checkpoints before) -
exits 0 "$new" ledger verify
echo "Spools that never reached the old service give this one the same answers."
