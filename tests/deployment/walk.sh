#!/usr/bin/env bash
# A newcomer's way with a Trainer job, outside the checkout: it is rehearsed, trained under `supervise`,
# recovered from a faulty chip, proved and delivered.
# Usage: walk.sh WHEEL-OR-URL [PART...], where a part is first, rehearsal, redone or replayed.
set -euo pipefail
. tests/deployment/installed.sh

say "Install $1"
install venv "$1"
use venv
mkdir "$work/job"
cp examples/{trainer.py,tiny.py,supervised/torchrun.sh} tests/deployment/faulty_node.py "$work/job"
cd "$work/job"
expect 1 'pip install' python -m replayaudit.launch trainer.py out/none
lend_pytorch venv
expect 0 "^$work/venv/" python -c 'import replayaudit.torch; print(replayaudit.torch.__file__)'
export ACCELERATE_USE_CPU=true

say "Train without the audit, and start a service"
expect 0 '' torchrun --standalone --nproc-per-node 3 trainer.py out/unaudited
wanted=$(weights out/unaudited)
service=$(loopback):7300
replayaudit ledger init --data "$work/ledger"
replayaudit serve --data "$work/ledger" --listen "$service" 2>"$work/serve.log" &

first() {
    say "Put the launcher before the script"
    local job=(torchrun --standalone --nproc-per-node 3 -m replayaudit.launch trainer.py out/first)
    expect 0 'ended at step 12' "${job[@]}"
    expect 0 healthy replayaudit status out/first/replayaudit
    [ "$(weights out/first)" = "$wanted" ]
    REPLAYAUDIT_HOST='spare{rank}' expect 0 clean replayaudit verify out/first -- "${job[@]}"
    expect 0 clean replayaudit deliver out/first models/first
    [ "$(weights models/first)" = "$wanted" ]
}

rehearsal() {
    say "Rehearse an incident against the service"
    expect 0 'the same weights' python -m replayaudit.standin.incident --service "$service" trainer.py out/rehearsal
    expect 0 '' replayaudit machines --service "$service"
}

# The host in FAULTY errs unseen, and later gets itself named.
recover() {
    local run=$1 how=$2 job=(./torchrun.sh faulty_node.py trainer.py "out/$1")
    local -x FAULTY=${run}1 REPLAYAUDIT_SERVICE=$service REPLAYAUDIT_SPOOL=$work/spools
    expect 0 "$how" replayaudit supervise "$run" --folder "out/$run" --hosts "$(echo "$run"{0..4} | tr ' ' ,)" --need 3 -- "${job[@]}"
    expect 1 "on host $FAULTY" replayaudit verdicts "$run"
    expect 1 'not clean' replayaudit deliver "$run" "models/$run"
    [ ! -e "models/$run" ]
    REPLAYAUDIT_HOSTS=v0,v1,v2 expect 0 clean replayaudit verify "$run" -- "${job[@]}"
    expect 0 clean replayaudit deliver "$run" "models/$run"
    expect 0 '' replayaudit repair "$FAULTY" --note replaced
    expect 0 '' replayaudit status "$run"
    expect 0 clean replayaudit check-model "models/$run"
    (cd "models/$run" && sha256sum --quiet -c SHA256SUMS)
    [ "$(weights "models/$run")" = "$wanted" ]
}

redone() {
    say "Recover with the default settings, under which so tiny a model has no replay log"
    recover redone 'starting the job'
}

replayed() {
    say "Recover by looking back"
    REPLAYAUDIT_REPLAY_LOG=1 recover replayed 'ERRED at step 5'
}

shift
for part in ${*:-first rehearsal redone replayed}; do "$part"; done
say "Each model loads, and has the weights of the job without a fault or an audit."
