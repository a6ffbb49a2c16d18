"""A job learns how its own checkpoint stands, though the service lists only newer ones."""

import json
from types import SimpleNamespace
from typing import Any

import pytest

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.torch.restart import asking, vetting


@pytest.mark.parametrize("answers", [True, False])
def test_a_dispute_of_a_checkpoint_that_is_too_old_to_be_listed_counts(
    monkeypatch: pytest.MonkeyPatch, answers: bool
) -> None:
    old: Any = Lineage(attempt=1, step=20, grade=Grade.clean)

    def run(_world: Any, _settings: Any, command: str, *more: str, wait_s: int) -> Any:
        said: dict[str, Any] = {"checkpoints": [{"attempt": 1, "step": 5000, "grade": "clean"}]}
        if command == "vet":
            said = {"state": json.loads(more[-1]) | {"disputed": True, "problem": "marked"}}
        code = 0 if answers or command != "vet" else 3
        return SimpleNamespace(returncode=code, stdout=json.dumps(said), stderr="")

    monkeypatch.setattr(asking, "run", run)
    nobody: Any = None
    listed, silence = asking.checkpoints(nobody, nobody, including=old)
    assert bool(silence) != answers
    if answers:
        assert "marked" in vetting.held_against(nobody, old, listed, is_current=True)[0]
