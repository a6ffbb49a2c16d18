"""The examples and the stand-in, under torchrun, as a user would start them."""

import difflib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from replayaudit.standin import local
from replayaudit.standin.config import Config
from replayaudit.standin.worker import Host, Worker
from tests.support.ranks import on_ranks

ROOT = Path(__file__).parents[2]
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=3", "--standalone"]
TORCHRUN += ["--local-addr=127.0.0.1"]
#: Runs a script, but the first time its last rank dies in step 8, once step 5 is saved.
MORTAL = """
import os, runpy, sys, torch.optim.optimizer as optimizers
steps = []
def count(*_):
    steps.append(1)
    if len(steps) == 8 and os.environ["RANK"] + os.environ["TORCHELASTIC_RESTART_COUNT"] == "20":
        sys.modules["replayaudit.torch"].Audit.active[0]._stepper.writer.background.join()
        os._exit(1)
optimizers.register_optimizer_step_pre_hook(count)
sys.path.insert(0, os.path.dirname(sys.argv[1]))
runpy.run_path(sys.argv[1], run_name="__main__")
"""
ONLY_CLEAN = """
service = { service_nodes = 1, ledger_nodes = 1 }
run = [{ id = "r", workload = "llama", hosts = 3, spare_hosts = 1, steps = 3, pack = true }]
corruption = [{ worker = "h1w0", output = "activation", bits = [30], steps = [3] }]
"""


def torchrun(folder, *args, **env):
    done = subprocess.run(
        [*TORCHRUN, *args], cwd=folder, env=os.environ | env, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.parametrize("name", ["ddp", "fsdp", "nanogpt"])
def test_the_guide_shows_each_change_and_there_are_few(name):
    plain, audited = (ROOT / "examples" / f"{name}_{kind}.py" for kind in ("plain", "audited"))
    diff = difflib.ndiff(plain.read_text().splitlines(), audited.read_text().splitlines())
    changes = [line[0] + line[2:] for line in diff if line[0] in "+-"]
    assert len(changes) <= 10
    assert set(changes) <= set((ROOT / "examples" / "README.md").read_text().splitlines())


@pytest.mark.parametrize("name", ["ddp", "fsdp"])
def test_an_example_survives_a_crash_and_is_verified(tmp_path, service, name):
    script, spools = ROOT / "examples" / f"{name}_audited.py", tmp_path / "spools"
    env = {"REPLAYAUDIT_SPOOL": str(spools), "REPLAYAUDIT_SERVICE": service.address}
    (tmp_path / "mortal.py").write_text(MORTAL)
    expected = torchrun(tmp_path, ROOT / "examples" / f"{name}_plain.py")
    restarting = "--max-restarts=1", "mortal.py", script
    hosts = {"REPLAYAUDIT_HOST": "h{rank}"}
    assert torchrun(tmp_path, *restarting, **env, **hosts) == expected
    service.catch_up(spools)
    written = "attempt-1-step-0", "attempt-1-step-5", "attempt-2-step-10", "attempt-2-step-12"
    assert service.grades(name) == dict.fromkeys(written, "screened")
    assert service.command("resume", name).returncode == 1
    assert "Resume from step 12 of attempt 2: screened" in service.resume(name).stderr

    def verify(hosts):
        others = os.environ | env | {"REPLAYAUDIT_HOST": hosts}
        return service.command("verify", name, "--", *TORCHRUN, script, cwd=tmp_path, env=others)

    if name == "ddp":
        assert "give that rank to another host" in verify("h{rank}").stderr
    proof = verify("v{rank}")
    assert proof.stdout.endswith("attempt-2-step-12-verified\n"), proof.stderr
    assert service.command("resume", name).stdout == proof.stdout


def test_a_drill_replaces_a_llamas_faulty_host(tmp_path):
    drill = [Path(sys.executable).with_name("replayaudit"), "drill", ROOT / "scenarios/llama.toml"]
    done = subprocess.run([*drill, "--out", tmp_path], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "named h1w0; checkpoint 20 is screened" in done.stdout


def test_a_packed_llama_that_accepts_only_clean_starts_over_and_says_why(tmp_path):
    (tmp_path / "drill.toml").write_text(ONLY_CLEAN)
    drill = [Path(sys.executable).with_name("replayaudit"), "drill", tmp_path / "drill.toml"]
    done = subprocess.run([*drill, "--out", tmp_path / "out"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search(r"resume point: checkpoint 0 \(.* is only screened\)", done.stdout)
    assert re.search(r"finished with state \w+; named h1w0; no checkpoint has", done.stdout)


@pytest.mark.parametrize("output", ["reduced_grad", "reduction_sum"])
@pytest.mark.parametrize("seed", range(4))  # so that the chip's own share is hit, and others' too
def test_on_gloo_a_wrong_copy_or_sum_names_its_chip(tmp_path, output, seed):
    fault = {"chips": ["h1w0"], "output": output, "bits": [0], "steps": [3]}
    (tmp_path / "faults.json").write_text(json.dumps({"seed": seed, "corruptions": [fault]}))
    config = Config(hosts=3, steps=5, exchange="torch", folder=str(tmp_path / "run"))
    for line in on_ranks(3, last_words, config, tmp_path):
        assert (line["kind"], line["convicted"]) == ("stopped", ["h1w0"])


def last_words(rank, coordinator, config, root):
    name, faults, lines = f"h{rank}", root / "faults.json", []
    host = Host(name=name, slot=rank, coordinator=coordinator, spool=root / name, faults=faults)
    Worker(config, host, 0, lines.append).run()
    return lines[-1]


def test_the_stand_in_reaches_the_same_state_on_gloo(tmp_path):
    job = {"hosts": 3, "steps": 30, "features": ["momentum", "dropout"]}
    expected = local.train({**job, "folder": str(tmp_path / "sockets")}, tmp_path / "spools")
    (tmp_path / "job.json").write_text(json.dumps({**job, "exchange": "torch"}))
    lines = map(
        json.loads, torchrun(tmp_path, "-m", "replayaudit.standin", "job.json").splitlines()
    )
    finished = next(line for line in lines if line["kind"] == "finished")
    assert finished["sha256"] == expected.of("finished")[0]["sha256"]
