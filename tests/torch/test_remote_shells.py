"""An open bug of verifiers beyond `srun` or `ssh`. The README's known issues describe it."""

import os
import subprocess
from pathlib import Path

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`sh` loads nothing of ours")
def test_a_remote_verifiers_shell_cannot_change_the_runs_files(tmp_path: Path) -> None:
    target, proof = tmp_path / "run/attempt-1-step-4", tmp_path / "run/attempt-1-step-4-verified"
    target.mkdir(parents=True), proof.mkdir(), (proof / "order").touch()
    (saved := target / "manifest.json").write_text("{}")
    variables = {"REPLAYAUDIT_RESUME": "verify-only", "REPLAYAUDIT_VERIFY": str(target)}
    subprocess.run(["sh", "-c", 'echo new > "$0"', saved], env=os.environ | variables)
    assert saved.read_text() == "{}"
