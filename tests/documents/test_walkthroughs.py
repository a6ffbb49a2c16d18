"""The commands and the snippet of the README and the tutorial, run as they are printed there."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
#: What the README's snippet leaves to its reader.
BEFORE_THE_SNIPPET = """
import torch
from tiny import Model, batches, join
device = join()
model = torch.nn.parallel.DistributedDataParallel(Model().to(device))
optimizer = torch.optim.AdamW(model.parameters())
batch_for = lambda step: batches(step, device)[0]
"""
TUTORIAL = "docs/tutorial.md"
REHEARSE = "torchrun --standalone --nproc-per-node 3 -m replayaudit.standin.rehearse"


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / page).read_text(), re.S)


def commands(page, about):
    return [line for block in blocks(page, "sh") if about in block for line in block.splitlines()]


def weights(output):
    return (output / "model.safetensors").read_bytes()


@pytest.fixture
def shell(tmp_path):
    """Runs one command in a folder that has the examples, as the repository's root does."""
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    env = os.environ | {"PATH": path, "PYTHONPATH": "examples", "GLOO_SOCKET_IFNAME": "lo"}

    def run(command):
        command = command.replace(
            "torchrun", "python -m torch.distributed.run --local-addr=127.0.0.1"
        )
        return subprocess.run(
            command, shell=True, cwd=tmp_path, env=env, capture_output=True, text=True
        )

    return run


def test_the_readme_audits_a_trainer_script(shell):
    training, status = map(shell, commands("README.md", "out/first"))
    assert training.returncode == 0, training.stderr
    assert status.returncode == 0, status.stdout
    assert "no checkpoint is recommended" in status.stdout
    assert "UNPROVED, so not recommended: step 12 of attempt 1: screened" in status.stdout


def test_the_readmes_own_loop_is_audited_and_a_rehearsal_reaches_no_real_service(
    shell, tmp_path, service
):
    (snippet,) = blocks("README.md", "python")
    (tmp_path / "loop.py").write_text(BEFORE_THE_SNIPPET + snippet)
    training = shell(f"REPLAYAUDIT_SERVICE={service.address} {REHEARSE} --rank 2 --step 3 loop.py")
    assert training.returncode == 0, training.stderr
    verdict = shell("replayaudit verdicts out/my-run").stdout
    assert verdict.startswith("rehearsal2/cpu2 on host rehearsal2") and "step 3 " in verdict
    assert "my-run" not in service.command("status").stdout


def test_the_tutorial_names_the_chip_and_recovers_the_fault_free_weights(shell, tmp_path):
    lines, printed = commands(TUTORIAL, "out/tutorial"), ""
    shown = "".join(blocks(TUTORIAL, "text")).replace("...", str(tmp_path)).splitlines()
    for command in lines:
        done = shell(command)
        assert done.returncode == ("verdicts" in command or "status" in command), done.stderr
        printed += done.stdout + done.stderr
        if "replayaudit verdicts" in command:
            assert done.stdout.splitlines()[0] in shown
        if "replayaudit look-back" in command:
            assert next(line for line in shown if line.startswith("Looked")) in done.stderr
        if "replayaudit resume" in command:
            assert done.stdout == shown[-1] + "\n"
    assert [line for line in shown if line not in printed] == []
    assert "step 12 of attempt 2: screened" in done.stdout and "DOUBTFUL" not in done.stdout

    fault_free = shell(commands("README.md", "out/first")[0])
    assert fault_free.returncode == 0, fault_free.stderr
    assert weights(tmp_path / "out/tutorial") == weights(tmp_path / "out/first")

    again = shell(lines[0])
    assert again.returncode != 0 and "holds a run already" in again.stderr


def test_a_repair_and_a_restart_in_doubt_keep_the_mark_and_reach_the_same_weights(shell, tmp_path):
    rehearsal, *_, restart, status = commands(TUTORIAL, "out/tutorial")
    resume = "replayaudit resume out/tutorial/replayaudit --accept-doubtful"
    in_doubt = [rehearsal, resume, f"REPLAYAUDIT_ACCEPT_DOUBTFUL=1 {restart}", status]
    for command in in_doubt + commands(TUTORIAL, "out/repaired"):
        done = shell(command)
        assert done.returncode == ("status" in command), done.stderr
        if "status" in command:
            assert re.search(r"DOUBTFUL: .* to step 12 of attempt \d\), not recomm", done.stdout)
    assert weights(tmp_path / "out/tutorial") == weights(tmp_path / "out/repaired")


@pytest.mark.parametrize(
    ("file", "text"),
    [
        ("CHANGELOG.md", "## {}\n"),
        ("README.md", "Status: {},"),
        ("deploy/helm/replayaudit/Chart.yaml", 'version: {1}\nappVersion: "{0}"'),
        ("deploy/helm/replayaudit/values.yaml", "image: replayaudit:{}\n"),
    ],
)
def test_the_version_is_the_same_everywhere(file, text):
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    as_helm_spells_it = version.replace(".dev", "-dev")
    assert text.format(version, as_helm_spells_it) in (ROOT / file).read_text()
