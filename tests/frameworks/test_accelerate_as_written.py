"""Loops on Accelerate, with what the stock examples have and ours lacks."""

import json
import os
import subprocess
import sys

import pytest
from safetensors.torch import load_file
from transformers import LlamaForCausalLM

from tests.frameworks.test_accelerate import SCRIPT, errors
from tests.support.framework_jobs import Job, edited, fault

slow = pytest.mark.slow
FAULTY = """
import os, sys
from pathlib import Path
from replayaudit import launch
from replayaudit.standin.torch_injector import TorchInjector
host = "h" + os.environ["RANK"]
injector = TorchInjector(Path(sys.argv[1]), host, emit=lambda **_: print("STRUCK"))
launch.main(sys.argv[2:], inner_mode=injector.working)
"""


def run_to_its_exit(tmp_path, service, edits, *faults):
    (plan := tmp_path / "plan.json").write_text(json.dumps({"corruptions": faults}))
    (faulty := tmp_path / "faulty.py").write_text(FAULTY)
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits))
    torchrun = "-m torch.distributed.run --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:0 "
    torchrun += "--local-addr 127.0.0.1 --nproc-per-node 3"
    env = os.environ | job.env | {"GLOO_SOCKET_IFNAME": "lo"}
    command = [sys.executable, *torchrun.split(), faulty, plan, job.script, tmp_path / "out"]
    return subprocess.run(command, env=env, capture_output=True, text=True)


def test_a_wrong_last_update_fails_a_script_that_never_calls_end_training(tmp_path, service):
    export = "accelerator.is_main_process and model.module.save_pretrained(sys.argv[1] + '/final')"
    edits = {"accelerator.end_training()": export, "STEPS:": "5:"}
    wrong = fault(5, "h0", output="any", buffer="sqrt", bits=[22], on_recompute="identical")
    done = run_to_its_exit(tmp_path, service, edits, wrong)
    assert "STRUCK" in done.stdout
    assert done.returncode and "Faulty chip: h0/cpu0" in done.stderr, done.stderr


def test_a_script_that_evaluates_in_training_mode_and_just_exits_is_delivered(tmp_path, service):
    edits = {"accelerator.end_training()": "", "STEPS:": "3:"}
    edits["accelerator.save_state()"] = "model(tokens), accelerator.save_state()"
    done = run_to_its_exit(tmp_path, service, edits)
    assert done.returncode == 0, done.stderr
    service.catch_up(tmp_path / "spools")
    given = service.command("deliver", tmp_path / "out", tmp_path / "m", "--accept", "screened")
    assert given.returncode == 0, given.stderr
    saved = load_file(tmp_path / "out/checkpoints/checkpoint_3/model.safetensors")
    loaded = LlamaForCausalLM.from_pretrained(tmp_path / "m").state_dict()
    assert saved and all(each.equal(loaded[name]) for name, each in saved.items())


@pytest.mark.parametrize("how", ["signal", "exit"])
def test_a_script_that_is_preempted_is_not_delivered_as_finished(tmp_path, service, how):
    edits = {"accelerator.end_training()": "sys.exit()" * (how == "exit"), "STEPS:": "3:"}
    if how == "signal":
        warned = "(s := __import__('signal')).signal(15, lambda *_: 0), accelerator.is_last_process"
        edits["accelerator.save_state()"] = (
            f"{warned} and s.raise_signal(15), accelerator.save_state()"
        )
    done = run_to_its_exit(tmp_path, service, edits)
    assert done.returncode == 0, done.stderr
    service.catch_up(tmp_path / "spools")
    given = service.command("deliver", tmp_path / "out", tmp_path / "m", "--accept", "screened")
    assert given.returncode == 1 and "--step 3" in given.stderr


def test_a_restarted_loop_with_dropout_and_a_plain_loader_is_proved(tmp_path, service):
    edits = {
        ", generator=torch.Generator()": "",
        "vocab_size=128": "attention_dropout=0.1, vocab_size=128",
        "STEPS:": "int(os.environ.get('STOP', 6)):",
        "import sys": "import os, sys",
    }
    job, out = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2), tmp_path / "out"
    assert errors(job.train(out, STOP="3")) == errors(job.train(out)) == {""}
    last = str(out / "checkpoints/checkpoint_6")
    assert errors(job.train(out, REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}")) == {""}
    assert job.grades["checkpoint_6"] == "clean"


SHUFFLES = """
import os, sys, torch
from pathlib import Path
from accelerate import Accelerator
torch.manual_seed(0)
out, drops = Path(sys.argv[1]), os.environ["WAY"] == "drops"
accelerator, model = Accelerator(cpu=True, project_dir=out), torch.nn.Linear(8, 8)
rows = torch.randn(6 * accelerator.num_processes, 8)
loader = torch.utils.data.DataLoader(rows, 2, shuffle=True)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
if done := max((int(each.name[5:]) for each in out.glob("step-*") if not each.suffix), default=0):
    accelerator.load_state(out / f"step-{done}")
step = 0 if drops else done
for epoch in range(step // 3, 4):
    for batch in accelerator.skip_first_batches(loader, step % 3) if step % 3 else loader:
        if (step := step + 1) > done:
            accelerator.backward(model(batch).square().mean())
            optimizer.step(), optimizer.zero_grad()
            accelerator.save_state(out / f"step-{step}")
        if step == int(os.environ["STOP"]):
            sys.exit(accelerator.end_training())
"""


@pytest.mark.parametrize(
    ("ranks", "way"),
    [(2, "skips"), pytest.param(1, "skips", marks=slow), pytest.param(2, "drops", marks=slow)],
)
def test_a_loop_that_shuffles_is_restarted_in_later_epochs_with_the_same_bits(
    tmp_path, service, ranks, way
):
    (script := tmp_path / "train.py").write_text(SHUFFLES)
    for name, stops in ("whole", [11]), ("broken", [4, 6, 11]):
        for stop in stops:
            job = Job(tmp_path, service, script, ranks=ranks)
            assert errors(job.train(tmp_path / name, WAY=way, STOP=str(stop))) == {""}
    whole, broken = (tmp_path / each / "step-11/model.safetensors" for each in ("whole", "broken"))
    assert whole.read_bytes() == broken.read_bytes()


OWN_AUDIT = """
import sys, torch
from accelerate import Accelerator
from replayaudit.torch import Audit, adapters
torch.manual_seed(0)
accelerator, model = Accelerator(cpu=True), torch.nn.Linear(8, 8)
model, optimizer = accelerator.prepare(model, torch.optim.SGD(model.parameters(), 0.1))
accelerator.backward(model(torch.eye(8)).sum())
optimizer.zero_grad()
audit = Audit(model, optimizer, **adapters.with_defaults({}, sys.argv[1]))
gradient = audit.gradient(lambda rows: accelerator.backward(model(rows).square().sum()))
for step in audit.steps(2):
    gradient(torch.eye(8) + step)
    optimizer.step(), optimizer.zero_grad()
"""


def test_a_script_that_makes_a_dry_run_before_its_own_audit_gets_no_second(tmp_path, service):
    (script := tmp_path / "train.py").write_text(OWN_AUDIT)
    job = Job(tmp_path, service, script, ranks=2)
    assert errors(job.train(tmp_path / "out")) == {""}
    assert job.grades["attempt-1-step-2"] == "screened"


def test_accelerates_saves_are_followed_though_it_was_imported_first():
    script = "import accelerate.utils.other as a, replayaudit.torch, safetensors.torch as s\n"
    script += "assert a.safe_save_file is s.save_file and s.save_file.__wrapped__"
    subprocess.run([sys.executable, "-c", script], check=True)
