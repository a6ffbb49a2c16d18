"""What the operator of a stopped one-machine job reads last, and the commands that it gives."""

import json
import os
import re
import shlex
import signal
import subprocess
import urllib.request
from zipfile import ZipFile

import pytest

from tests.support.service import BINARY, DOUBTFUL, GO_ON
from tests.torch.test_examples import ROOT, TORCHRUN

ENV = {name: value for name, value in os.environ.items() if "REPLAYAUDIT" not in name}
ENV |= {"ACCELERATE_USE_CPU": "true", "DISPLAY": "", "WAYLAND_DISPLAY": ""}
#: Runs a script, with the faults of plan.json.
FAULTY = """
import functools, os, pathlib, runpy, sys
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.torch import StepAudit
chip = TorchInjector(pathlib.Path("plan.json"), "rank" + os.environ["RANK"])
StepAudit.__init__ = functools.partialmethod(StepAudit.__init__, inner_mode=chip.working)
sys.argv, sys.path[0] = sys.argv[1:], os.path.dirname(sys.argv[1])
runpy.run_path(sys.argv[0], run_name="__main__")
"""
JOBS = {
    "own loop": ["faulty.py", ROOT / "examples/ddp_audited.py"],
    "launcher": ["-m", "replayaudit.launch", "faulty.py", ROOT / "examples/trainer.py", "out"],
}


def run(folder, *command, **env):
    return subprocess.run(command, cwd=folder, env=ENV | env, capture_output=True, text=True)


def stop(folder, job, **env):
    """Rank 1 flips a bit in step 5. Returns the last lines that torchrun prints."""
    flip = {"chips": ["rank1"], "steps": [5], "output": "activation", "bits": [30]}
    (folder / "plan.json").write_text(json.dumps({"corruptions": [flip]}))
    (folder / "faulty.py").write_text(FAULTY)
    done = run(folder, *TORCHRUN, *JOBS[job], **env)
    assert done.returncode == 1, done.stderr
    assert done.stderr.count("Traceback") == 1, done.stderr  # torchrun's own
    return "\n".join(done.stderr.splitlines()[-8:])


def suggested(text, name):
    return [BINARY, *shlex.split(re.search(f"replayaudit ({name} .*)", text)[1])]


@pytest.mark.parametrize("job", JOBS)
def test_the_last_lines_name_the_chip_and_their_commands_work(tmp_path, job):
    last = stop(tmp_path, job, REPLAYAUDIT_HOST="h{rank}")
    assert "at step 5" in last and "Faulty chip: h1/cpu1" in last and "replace host h1" in last
    assert re.search(r"aten\.\w*mm", last)
    resume = suggested(last, "resume")
    assert run(tmp_path, *resume, "--accept-doubtful").stdout.endswith("-4\n")

    verdicts = run(tmp_path, BINARY, "verdicts", resume[-1]).stdout
    exported = run(tmp_path, *suggested(verdicts, "export"), "--out", "chip.zip")
    assert exported.returncode == 0, exported.stdout + exported.stderr
    # That loop recomputes, so there the chip is named for a claim, and no one call is known.
    assert ("call.json" in ZipFile(tmp_path / "chip.zip").namelist()) == (job == "launcher")

    command = suggested(last, "dashboard")
    with subprocess.Popen(command, env=ENV, stdout=subprocess.PIPE, text=True) as dashboard:
        try:
            page = re.search(r"http\S+", dashboard.stdout.readline())[0]
            assert b"<title>replayaudit" in urllib.request.urlopen(page).read()
            assert status(page)["named"] == 1
            advised = dict(re.findall(r"(REPLAYAUDIT_\w+)=(\w+)", last))
            assert advised == DOUBTFUL | GO_ON
            again = run(tmp_path, *TORCHRUN, *JOBS[job], REPLAYAUDIT_HOST="spare{rank}", **advised)
            assert again.returncode == 0, again.stderr
            assert status(page)["attempt"] == 2
        finally:
            dashboard.send_signal(signal.SIGINT)
    assert dashboard.returncode == 0


def status(page):
    call = page + "replayaudit.api.Audit/Status", b"{}", {"Content-Type": "application/json"}
    return json.load(urllib.request.urlopen(urllib.request.Request(*call)))["runs"][0]


def test_faults_on_one_host_give_the_alarm_and_name_nobody(tmp_path):
    last = stop(tmp_path, "own loop", REPLAYAUDIT_HOST="only")
    assert "at step 5" in last and "Nobody is named" in last and "Faulty chip" not in last
    assert re.search(r"Suspects: .*only/cpu1", last)
    assert re.search(r"Alarm: only/cpu1, .*aten\.\w*mm", last)
