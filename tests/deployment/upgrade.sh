#!/usr/bin/env bash
# What an earlier commit stored opens whole. That commit's package trains real jobs, and this one
# upgrades its cluster, restores its backup, drains its spools, and goes on with and proves its runs.
# Usage: upgrade.sh COMMIT WHEEL [PART...], where a part is readme, cluster or one of the examples.
set -euo pipefail
. tests/deployment/installed.sh
export ACCELERATE_USE_CPU=true
ON_THREE=(torchrun --standalone --nproc-per-node 3)

say "Install $1 and $2"
mkdir "$work/source"
git archive "$1" | tar -xC "$work/source"
install old "$work/source"
install new "$2"
lend_pytorch old
lend_pytorch new
shift 2

# Goes to a new folder with the old examples. They crash in the first update after DIES_AFTER has appeared.
enter() {
    say "$1"
    cp -r "$work/source/examples" "$work/$1"
    cd "$work/$1"
    cat >>tiny.py <<'PYTHON'


def crash(*_):
    if __import__("glob").glob(os.environ.get("DIES_AFTER", "")):
        __import__("time").sleep(15)  # The save may still be written in the background.
        os._exit(9)


__import__("torch.optim.optimizer", fromlist=[""]).register_optimizer_step_pre_hook(crash)
PYTHON
    use old
}

# Runs the old README's commands: with the new package on the old one's runs, and then on none.
readme() {
    enter readme
    ln -s . examples
    sed -n '/^## Audit a job/,/^## Results/p' "$work/source/README.md" | grep -E '^(torchrun|replayaudit|REPLAYAUDIT_)' >commands
    local trains command
    mapfile -t trains < <(grep ^torchrun commands)
    for command in "${trains[@]}"; do expect 0 '' sh -c "$command"; done
    use new
    each_works < <(grep -v ^torchrun commands)
    mv out out-of-the-old
    each_works <commands
}

each_works() {
    local command
    while read -r command; do
        case $command in
        *verdicts*) expect 1 'rehearsal1.* step 5 ' sh -c "$command" ;;
        *resume*) expect 0 step-4-verified sh -c "$command" ;;
        *) expect 0 '' sh -c "$command" ;;
        esac </dev/null
    done
}

# The old package trains, crashes, proves a checkpoint, goes on and crashes again. The new one ends the run.
# Usage: run NAME FOLDER FIRST-CHECKPOINT SECOND-CHECKPOINT RESULT ARGS-OF-TORCHRUN...
run() {
    local name=$1 folder=./$2 first=$3 second=$4 result=$5 job=("${ON_THREE[@]}" "${@:6}") wanted
    enter "$name-unbroken"
    REPLAYAUDIT_HOST='a{rank}' expect 0 '' "${job[@]}"
    wanted=$(eval "$result")
    use new
    prove

    enter "$name"
    REPLAYAUDIT_HOST='a{rank}' DIES_AFTER=$first expect 1 'exitcode *: 9' "${job[@]}"
    REPLAYAUDIT_HOST='v{rank}' expect 0 clean replayaudit verify "$folder" -- "${job[@]}"
    REPLAYAUDIT_HOST='a{rank}' REPLAYAUDIT_RESUME=recommended DIES_AFTER=$second expect 1 'exitcode *: 9' "${job[@]}"
    use new
    REPLAYAUDIT_HOST='b{rank}' REPLAYAUDIT_RESUME=recommended expect 0 '' "${job[@]}"
    [ -n "$wanted" ]
    [ "$(eval "$result")" = "$wanted" ]
    prove
    expect 0 clean replayaudit deliver "$folder" model ${AS_SAVED:+--as-saved}
    expect 0 clean replayaudit check-model model
}

prove() {
    REPLAYAUDIT_HOST='w{rank}' expect 0 clean replayaudit verify "$folder" -- "${job[@]}"
    expect 0 verified replayaudit resume "$folder"
}

loop() { run "$1" checkpoints 'checkpoints/*-step-5' 'checkpoints/*-step-10' 'grep -o "weights [0-9a-f]\{16\}" "$work/said"' "$1_audited.py"; }
ddp() { loop ddp; }
fsdp() { loop fsdp; }
nanogpt() { loop nanogpt; }
trainer() {
    run trainer out/replayaudit out/checkpoint-3 out/checkpoint-9 'sha256sum <out/model.safetensors' -m replayaudit.launch trainer.py out
}
lightning() {
    PYTHONPATH=$root/.venv-frameworks run lightning out/replayaudit 'out/*/*/*/*step=3.ckpt' 'out/*/*/*/*step=9.ckpt' 'sha256sum <out/weights.pt' -m replayaudit.launch lightning_fit.py out
}
deepspeed() {
    PYTHONPATH=$root/.venv-frameworks AS_SAVED=1 run deepspeed out/replayaudit out/global_step3 out/global_step9 'sha256sum <out/losses.json' \
        -m replayaudit.launch deepspeed_zero.py out 2
}

serve() {
    replayaudit serve --data "n$1" --name "n$1" --listen "$at:73${1}0" --peer-listen "$at:73${1}1" \
        --cluster "n1=$at:7311,n2=$at:7321,n3=$at:7331" 2>>"n$1.log" &
    nodes[$1]=$!
}

end() { kill "$@" && wait "${@: -1}" 2>/dev/null || true; }

eventually() { timeout 120 sh -c "until $1; do sleep 0.2; done" >>"$work/log" 2>&1; }

# All that the ledger says of the runs and the machines.
answers() {
    for name in supervised ddp; do
        replayaudit checkpoints $name --limit 1000 --json | grep -E '"(path|grade|step|attempt)"'
        { replayaudit verdicts $name --json || true; } | { grep -E '"(chip|host|step|attempt)"' || true; }
    done
}

cluster() {
    enter cluster
    local -x REPLAYAUDIT_SERVICE REPLAYAUDIT_SPOOL=$PWD/spools COORDINATOR=$(loopback):7400
    local at=$(loopback) nodes=() agents=() each supervisor
    REPLAYAUDIT_SERVICE=$at:7310,$at:7320,$at:7330
    replayaudit ledger init --data n1 >/dev/null || true # The oldest releases have no such command.
    for each in 1 2 3; do serve $each; done
    eventually 'replayaudit ledger members'
    REPLAYAUDIT_HOST='a{rank}' expect 0 '' "${ON_THREE[@]}" ddp_audited.py

    say "Upgrade the nodes one by one, while an old supervisor brings an old job through two faulty chips"
    sed -i 's/"steps": 300/"steps": 1500/' supervised/job.json
    sed -i 's/"onset": 180/"onset": 1000/' supervised/faults.json
    (cd supervised && exec replayaudit supervise supervised --hosts h0,h1,h2,h3,h4,h5 --need 4 -- ./launch.sh --faults faults.json >job.log 2>&1) &
    supervisor=$!
    eventually 'replayaudit verdicts supervised | grep h2w1'
    use new
    for each in 1 2 3; do
        end "${nodes[each]}"
        serve $each
        eventually 'replayaudit ledger members'
    done
    kill -0 $supervisor
    wait $supervisor
    expect 1 'h0w0' replayaudit verdicts supervised
    expect 0 'step-1500' replayaudit resume supervised
    expect 0 '2 namings.* 0 problems' replayaudit ledger verify
    for each in 1 2 3; do end "${nodes[each]}"; done

    say "Restore a backup of old nodes, and drain old spools into it"
    use old
    rm -r n1 n2 n3 "$XDG_STATE_HOME"
    eventually 'rm -rf checkpoints spools supervised/checkpoints supervised/h?' # The last job's agents may still write there.
    at=$(loopback)
    REPLAYAUDIT_SERVICE=$at:7310,$at:7320,$at:7330
    replayaudit ledger init --data n1 >/dev/null || true
    for each in 1 2 3; do serve $each; done
    cp "$work"/source/examples/supervised/* supervised
    (cd supervised && expect 0 '' replayaudit supervise supervised --hosts h0,h1,h2,h3,h4,h5 --need 4 -- ./launch.sh --faults faults.json)
    for each in 0 1 2; do
        replayaudit agent --spool "spools/a$each" 2>>agents.log &
        agents[each]=$!
    done
    REPLAYAUDIT_HOST='a{rank}' DIES_AFTER='checkpoints/*-step-5' expect 1 'exitcode *: 9' "${ON_THREE[@]}" ddp_audited.py
    eventually 'replayaudit resume ddp --accept screened | grep step-5'
    kill -STOP "${agents[@]}"
    REPLAYAUDIT_HOST='a{rank}' DIES_AFTER='checkpoints/*-step-10' expect 1 'exitcode *: 9' "${ON_THREE[@]}" ddp_audited.py
    for each in "${agents[@]}"; do end -KILL "$each"; done
    expect 0 step-5 replayaudit resume ddp --accept screened
    answers >before
    expect 0 '' replayaudit ledger backup backup
    for each in 1 2 3; do end "${nodes[each]}" && mv "n$each" "n$each-old"; done

    use new
    expect 0 Restored replayaudit ledger restore backup --data n1
    rm -f {.,supervised}/checkpoints/attempts/*.ledger-* # Vouches for the runs, as docs/operations.md says.
    for each in 1 2 3; do serve $each; done
    eventually 'replayaudit ledger members'
    answers | diff before -
    expect 1 'h2: named' replayaudit machines
    for each in 0 1 2; do
        replayaudit agent --spool "spools/a$each" 2>>agents.log &
        agents[each]=$!
    done
    eventually '! ls spools/*/outbox/*.ev && replayaudit resume ddp --accept screened | grep step-10'
    REPLAYAUDIT_HOST='a{rank}' expect 0 '' "${ON_THREE[@]}" ddp_audited.py
    REPLAYAUDIT_HOST='v{rank}' expect 0 clean replayaudit verify ddp -- "${ON_THREE[@]}" ddp_audited.py
    expect 0 step-12-verified replayaudit resume ddp
    expect 0 '2 namings.* 0 problems' replayaudit ledger verify
    for each in "${agents[@]}" "${nodes[@]}"; do end "$each"; done
}

for part in ${*:-readme cluster ddp fsdp nanogpt trainer lightning deepspeed}; do "$part"; done
say "All that the old package stored has opened whole."
