"""An open bug of the exact library. The known issues describe it."""

from pathlib import Path
from typing import Any

import pytest

from replayaudit.job import PeerLostError
from replayaudit.standin.worker import PEER_LOST
from tests.exact.runs import Run, fault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a healthy crash leaves the same")
def test_a_chip_that_dies_as_it_errs_once_is_named(tmp_path: Path) -> None:
    def die(line: dict[str, Any]) -> None:
        if line["kind"] == "injected":
            raise PeerLostError("as if the job had been killed")

    first = Run(tmp_path, fault("activation"), on_worker_loss="resume_recommended", watch=die)
    if first.record.codes != {PEER_LOST}:
        pytest.fail("the job did not die")
    assert Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4").convicted == {"h2w1"}
