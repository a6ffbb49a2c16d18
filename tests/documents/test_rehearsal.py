"""The rehearsal of a whole incident, against a lab's own service."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from replayaudit.standin import incident
from replayaudit.standin.incident import FAULTY, HOSTS
from replayaudit.standin.links import loopback_address

BINARY = Path(sys.executable).with_name("replayaudit")
SCRIPT = Path(__file__).parents[2] / "examples/trainer.py"


@pytest.mark.slow
def test_a_rehearsal_under_tls_reaches_the_hook_and_leaves_nobody_named(tmp_path):
    address, secrets, hook = f"{loopback_address()}:7400", tmp_path / "secrets", tmp_path / "hook"
    hook.write_text(f'#!/bin/sh\necho "$REPLAYAUDIT_HOST $REPLAYAUDIT_REHEARSAL" >>{tmp_path}/told')
    hook.chmod(0o755)
    env = os.environ | {"REPLAYAUDIT_CREDENTIAL": str(secrets / "operator-ana")}

    def run(*words, **how):
        return subprocess.run(words, capture_output=True, text=True, **how)

    run(BINARY, "credentials", secrets, "--node", "n0", "--operator", "ana", check=True)
    rehearse = sys.executable, "-m", "replayaudit.standin.incident", "--service", address
    rehearse += "--secrets", secrets, SCRIPT, tmp_path / "out"
    assert ",".join(HOSTS) in run(*rehearse, env=env).stderr
    run(BINARY, "credentials", secrets, "--host", ",".join(HOSTS), check=True)
    run(BINARY, "ledger", "init", "--data", tmp_path / "ledger", check=True)
    serve = BINARY, "serve", "--data", tmp_path / "ledger", "--listen", address, "--hook", hook
    with subprocess.Popen([*serve, "--credential", secrets / "node-n0"]) as node:
        try:
            run(BINARY, "status", "--service", address, "--timeout", "60s", env=env, check=True)
            ended = run(*rehearse, env=env)
            assert ended.returncode == 0, ended.stdout + ended.stderr
            status = run(BINARY, "status", "--service", address, "--json", env=env, check=True)
        finally:
            node.terminate()
    assert "the same weights, bit for bit" in ended.stdout
    assert set((tmp_path / "told").read_text().splitlines()) == {f"{FAULTY} 1"}
    [seen] = json.loads(status.stdout)["runs"]
    assert seen["run"].startswith("rehearsal-") and (seen["named"], seen["unrepaired"]) == (1, 0)


def test_it_takes_back_only_its_own_accused_hosts(monkeypatch):
    machines = {"real": "named", HOSTS[0]: "repaired", HOSTS[1]: "named"}
    listed = json.dumps({"machines": [{"host": h, "state": s} for h, s in machines.items()]})
    repaired = []

    def ask(verb, *words):
        repaired.extend(words[:1] if verb == "repair" else ())
        code = {"machines": 1, "check": 5, "repair": 0}[verb]
        return subprocess.CompletedProcess(words, code, listed)

    monkeypatch.setattr(incident, "ask", ask)
    assert incident.take_back() and repaired == [HOSTS[1]]
