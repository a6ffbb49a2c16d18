"""The scenarios that were written by hand. Each file says what it attacks, under `purpose`."""

from pathlib import Path

import pytest

HERE = Path(__file__).parent
WITHHOLDS_CHECKPOINTS = HERE / "llama-scenarios/sampled-update-and-misprints.toml"


def each_in(folder):
    paths = sorted({*(HERE / folder).glob("*.toml")} - {WITHHOLDS_CHECKPOINTS})
    return pytest.mark.parametrize("path", paths, ids=lambda path: path.stem)


@each_in("scenarios")
def test_scenario(check_drill, path):
    check_drill(path.read_text())


@each_in("llama-scenarios")
def test_llama_scenario(check_drill, path):
    check_drill(path.read_text())


def test_fingerprints_that_are_wrong_anew_each_time_cause_no_wrong_answer(check_drill):
    """The same drill as below, whose expected failure could hide a worse one."""
    check_drill(WITHHOLDS_CHECKPOINTS.read_text(), lambda *_: ["^r: live: clean ends"])


@pytest.mark.timed
@pytest.mark.xfail(strict=True, reason="the checkpoints of such a chip's steps are withheld")
def test_fingerprints_that_are_wrong_anew_each_time_withhold_no_checkpoint(check_drill):
    check_drill(WITHHOLDS_CHECKPOINTS.read_text())
