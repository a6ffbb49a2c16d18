"""What a job takes from the files that its agents leave."""

import fcntl
import os
from pathlib import Path

import pytest

from replayaudit import Chip, Claim, Settings
from replayaudit.record.spool import Spool

CHIP = Chip(host="h0", name="h0w0")


@pytest.mark.parametrize(
    ("service", "agent_runs", "shares"),
    [("", False, True), ("own:2", True, True), ("own:2", False, False), ("other:1", True, False)],
)
def test_a_job_without_a_credential_asks_its_agents_service_with_the_agents(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, service: str, agent_runs: bool, shares: bool
) -> None:
    monkeypatch.setenv("REPLAYAUDIT_CREDENTIAL", "")
    (tmp_path / "key.pem").touch()
    (tmp_path / "agent.credential").write_text(str(tmp_path))
    (tmp_path / "agent.service").write_text("own:1,own:2")
    with open(tmp_path / "agent.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX if agent_runs else fcntl.LOCK_UN)
        Spool.of(Settings(run="r", folder=tmp_path / "r", spool=tmp_path, service=service), CHIP)
    assert os.environ["REPLAYAUDIT_CREDENTIAL"] == str(tmp_path) * shares


def test_a_job_whose_spool_is_full_reads_the_feedback_of_its_second(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Spool, "_ensure_agent", lambda *_: None)
    spool = Spool.of(Settings(run="r", folder=tmp_path / "r", spool=tmp_path, service="s:1"), CHIP)
    (tmp_path / "outbox").rmdir()
    spool.claim(Claim())
    (record,) = tmp_path.glob("r/spools/h0/outbox/*.ev")
    runs = tmp_path / "r/spools/h0/agents" / record.stem.partition(".to-")[2] / "runs"
    runs.mkdir(parents=True)
    (runs / f"{spool.run}.json").write_text('{"named": ["chip"]}')
    assert spool.feedback().named == ["chip"]
