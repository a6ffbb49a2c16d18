"""Two experiments that have one output folder, and ask for no checkpoint."""

import sys

import pytest

from replayaudit.torch.checkpoint import experiments
from tests.support.framework_jobs import EXAMPLES, Job, edited

FIRST = "--profile --out out --lr 1e-3 --batch 8 --max_steps 8"


def test_a_second_experiment_does_not_get_the_first_ones_weights(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=int(sys.argv[2])", "3e-3": "float(sys.argv[3])"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)

    def error(*args, **env):
        return job.train(tmp_path / "out", *args, **env)[0].error

    assert error(3, 0.001) == ""
    assert "set REPLAYAUDIT_RESUME=recommended" in error(4, 0.002)
    assert error(4, 0.002, REPLAYAUDIT_RESUME="recommended") == error(6, 0.002) == ""
    assert job.grades["checkpoint-6"] == "screened"


def command(monkeypatch, arguments):
    monkeypatch.setattr(sys, "argv", ["train.py", *arguments.split()])
    return experiments.Command.here("out", (), [int(sys.argv[-1])])


@pytest.mark.parametrize(
    ("old", "new", "goes_on"),
    [
        ("steps 8", "steps 12", True),
        ("--out out", "--out=./out/", True),
        ("--batch", "--save_steps 2 --batch", True),
        ("--profile ", "", True),
        ("1e-3", "1e-4", False),
        ("batch 8", "batch 12", False),
        ("--batch", "--data b --batch", False),
    ],
)
def test_only_the_length_and_the_folders_spelling_may_differ(
    tmp_path, monkeypatch, old, new, goes_on
):
    experiments.note(tmp_path, command(monkeypatch, FIRST), {"agent": 0}, 1, goes_on=False)
    second = command(monkeypatch, FIRST.replace(old, new))
    assert (experiments.objection(tmp_path, second, {"another agent": 1}, 1) == "") == goes_on
    assert experiments.objection(tmp_path, second, {"agent": 1}, 1) == ""  # the first one's retry


def test_an_experiment_that_began_again_and_saved_nothing_gets_no_older_save(tmp_path, monkeypatch):
    experiments.note(tmp_path, second := command(monkeypatch, FIRST), {}, 2, goes_on=False)
    assert experiments.objection(tmp_path, second, {}, 1)
    assert not experiments.objection(tmp_path, second, {}, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart may change that file too")
def test_experiments_that_differ_only_in_a_file_of_settings_are_told_apart(tmp_path, monkeypatch):
    arguments = f"--config {(file := tmp_path / 'settings.yaml')} {FIRST}"
    file.write_text("loss: focal")
    experiments.note(tmp_path, command(monkeypatch, arguments), {}, 1, goes_on=False)
    file.write_text("loss: plain")
    assert experiments.objection(tmp_path, command(monkeypatch, arguments), {}, 1)
