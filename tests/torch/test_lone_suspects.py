"""A lone suspect is kept out, and its steps are in doubt, until its repair is recorded."""

import subprocess

from tests.support.service import BINARY
from tests.torch.small_jobs import run
from tests.torch.test_stray_writes import stray_write


def test_a_lone_suspect_fails_check_and_is_trusted_again_after_its_repair(tmp_path):
    def exit_code(*words):
        return subprocess.run([BINARY, *words, "--service", tmp_path / "run"]).returncode

    def train_anew():
        return run(tmp_path, stray_write, "weight", "never", resume="from-scratch")

    assert run(tmp_path, stray_write, "weight", "before the gradient").suspects == {"h1"}
    assert (exit_code("check", "h0"), exit_code("check", "h1")) == (0, 1)
    suspected = train_anew()
    assert (suspected.error, suspected.recommended) == ("", 0)
    assert (exit_code("repair", "h1", "--note", "swapped"), exit_code("check", "h1")) == (0, 0)
    repaired = train_anew()
    assert (repaired.error, repaired.recommended) == ("", 4)
