"""A job tells its spool's agent, which may be an earlier job's, where its evidence must go."""

from pathlib import Path

import pytest

from replayaudit.evidence_pb2 import Chip
from replayaudit.record.spool import Spool

CHIP = Chip(host="h0", name="h0w0")


def test_the_spool_names_the_service_of_the_runs_latest_job(tmp_path: Path) -> None:
    note = tmp_path / "services" / "run"
    for service in "trial:1", "real:1,real:2":
        Spool(tmp_path, "run", CHIP, service)
        assert note.read_text() == service
    Spool(tmp_path, "run", CHIP, "")
    assert not note.exists()


def test_a_job_that_cannot_redirect_another_services_agent_is_refused(tmp_path: Path) -> None:
    (tmp_path / "services").touch()  # so that no file can be made in it
    (tmp_path / "agent.service").write_text("trial:1,trial:2")
    Spool(tmp_path, "run", CHIP, "trial:2")
    with pytest.raises(ValueError, match="would send this job's evidence to trial:1"):
        Spool(tmp_path, "run", CHIP, "real:1")
