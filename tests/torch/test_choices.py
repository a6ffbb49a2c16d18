"""Each way to ask for a checkpoint, crossed with each state that it can be in.

The service is a stand-in here. tests/frameworks/test_asking.py has a real one, and each framework.
"""

import json
import subprocess
from types import SimpleNamespace

import pytest

from replayaudit.evidence_pb2 import Chip, Grade, Lineage
from replayaudit.record import checkpoint
from replayaudit.record.folder import RunFolder
from replayaudit.torch import SetupError
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.restart import asking, choosing, vetting

WAYS = "the newest", "either", "named", "ordered", "named, only clean", "ordered, only clean"
#: The job gets the service's offer, or the checkpoint, or neither.
TABLE = {
    "clean": "offer offer it it it it",
    "screened": "offer offer it it refused refused",
    "doubtful": "offer offer refused refused refused refused",
    "clean, with a doubtful origin": "offer offer refused refused refused refused",
    "clean, with a doubtful original": "offer offer it it it it",
    "withdrawn": "offer offer refused refused refused refused",
    "tainted": "offer offer refused refused refused refused",
    "of earlier training": "offer it it it refused refused",
    "another run's": "offer it it it refused refused",
    "unaudited": "offer it it it it it",
}


def run_with(root, state):
    """A run's world, its checkpoint of step 4, and what the service lists."""
    alone = SimpleNamespace(all_reduce=lambda mine, *_: mine, chips=[], size=1)
    world = SimpleNamespace(rank=0, chip=Chip(), side_channel=alone, roster=alone, spool=None)
    world.folder, path = RunFolder(root / "run"), root / "step-4"
    for attempt, step in (1, 4), (2 if state == "of earlier training" else 1, 2):
        world.lineage = Lineage(attempt=attempt, step=step, grade=Grade.screened)
        StepLog("", "", world.chip, {}).write(world, f"attempt-{attempt}-step-{step}", 0)
    grade = next((each for each in ("clean", "tainted") if each in state), "screened")
    writer = RunFolder(root / "other") if state == "another run's" else world.folder
    writer.identify("run")
    facts = {"run": writer.key().hex(), "folder": str(writer.path)}
    path.mkdir()
    if state != "unaudited":
        text = checkpoint.manifest_text(Lineage(attempt=1, step=4, grade=grade), **facts)
        (path / checkpoint.MANIFEST).write_bytes(text)
    if state in ("doubtful", "withdrawn"):
        (world.folder.path / state).mkdir(exist_ok=True)
        (world.folder.path / state / "1-0-1").touch()
    doubted = {"origin": "clean", "original": "screened"}.get(state.split()[-1])
    return world, path, [{"attempt": 1, "step": 4, "grade": doubted, "doubt": doubted}]


@pytest.mark.parametrize("state", TABLE)
def test_only_a_request_for_the_newest_lets_the_audit_choose(tmp_path, monkeypatch, state):
    world, path, listed = run_with(tmp_path, state)

    def answer(_world, _settings, command, *_, **__):
        said = "offer" if command == "resume" else json.dumps({"checkpoints": listed})
        return subprocess.CompletedProcess(command, 0, said, "")

    def outcome(way):
        settings = SimpleNamespace(report_only=False, accept_doubtful=False, screen=True)
        settings.resume = path if "ordered" in way else "recommended"
        settings.accept = "clean" if "only clean" in way else "best"
        newest = {"the newest": True, "either": None}.get(way, False)
        try:
            got, use = choosing.choose(world, settings, path, newest)
            vetting.vet(world, settings, got, use)
        except SetupError:
            return "refused"
        return str(got) if got != path else "it"

    monkeypatch.setattr(asking, "run", answer)
    monkeypatch.setattr(vetting.admission, "shared_service", lambda *_: "")
    monkeypatch.setattr(vetting.keeping, "hash_origin", lambda *_: [])
    assert " ".join(map(outcome, WAYS)) == TABLE[state]


def test_a_scripts_option_does_not_silently_replace_the_variables_path(tmp_path, monkeypatch):
    world, path, _ = run_with(tmp_path, "screened")
    monkeypatch.setenv("REPLAYAUDIT_RESUME", str(path))
    with pytest.raises(SetupError, match="Drop either"):
        choosing.choose(world, SimpleNamespace(resume=None, report_only=False))
