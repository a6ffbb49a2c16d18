"""The launcher's own arguments."""

import subprocess
import sys

import pytest

from replayaudit import launch


@pytest.mark.parametrize("rank", ["--local_rank=3", "--local-rank=3"])
def test_a_rank_that_another_launcher_puts_first_goes_to_the_script(tmp_path, monkeypatch, rank):
    monkeypatch.setattr(launch.adapters, "install", lambda: None)
    monkeypatch.setattr(sys, "argv", [])
    monkeypatch.setattr(sys, "path", [*sys.path])
    (script := tmp_path / "train.py").write_text("import sys; sys.exit(sys.argv[1:])")
    with pytest.raises(SystemExit) as end:
        launch.main([rank, str(script), "--steps", "2"])
    assert end.value.code == [rank, "--steps", "2"]


def test_without_pytorch_the_launcher_says_what_to_install():
    script = (
        "import runpy, sys; sys.modules['torch'] = None; runpy.run_module('replayaudit.launch')"
    )
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert ended.returncode == 1
    assert ended.stderr.endswith("pip install 'replayaudit[torch]'\n")
    assert "Traceback" not in ended.stderr
