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
REHEARSE = "torchrun --standalone --nproc-per-node 3 -m replayaudit.standin.rehearse"


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / page).read_text(), re.S)


def commands(page, about):
    return [line for block in blocks(page, "sh") if about in block for line in block.splitlines()]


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
    opening, closing = re.findall("replayaudit: .*replayaudit status .*", training.stderr)
    assert "3 chips on 1 host. It checks 100% of the matrix products, with a budget of" in opening
    assert "ended at step 12, graded screened" in closing
    assert "healthy" in status.stdout and "resume from" not in status.stdout
    assert "still unproved: step 12 of attempt 1: screened" in status.stdout
    assert len(status.stdout.splitlines()) < 10


def test_the_readme_gets_a_chip_named_and_shows_what_is_printed(shell, tmp_path):
    lines = commands("README.md", "out/rehearsal")
    training, verdicts, proof, resume = map(shell, lines)
    assert training.returncode == 0, training.stderr
    assert verdicts.returncode == 1
    assert verdicts.stdout.splitlines()[0] == blocks("README.md", "text")[0].splitlines()[0]
    assert proof.returncode == 0, proof.stderr
    shown = blocks("README.md", "text")[0].splitlines()[-1]
    assert resume.stdout == shown.replace("...", str(tmp_path)) + "\n"

    again = shell(lines[0])
    assert again.returncode != 0 and "holds a run already" in again.stderr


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


def test_the_tutorial_restarts_and_repairs_to_the_same_weights(shell, tmp_path):
    for command in commands("docs/tutorial.md", "out/"):
        done = shell(command)
        assert done.returncode == ("verdicts" in command or "status" in command), done.stderr
        if "status" in command:
            assert re.search(r"DOUBTFUL: .* to step 12 of attempt \d\), not recomm", done.stdout)
    restarted, repaired = (tmp_path / "out" / name for name in ("tutorial", "repaired"))
    weights = "model.safetensors"
    assert (restarted / weights).read_bytes() == (repaired / weights).read_bytes()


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
