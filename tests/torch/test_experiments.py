"""Two experiments that have one output folder, and ask for no checkpoint."""

import json
import math
import sys
from types import SimpleNamespace

import pytest
import torch

from replayaudit.torch.checkpoint import built, experiments, loaders
from replayaudit.torch.replay.arguments import Plan
from tests.support.framework_jobs import EXAMPLES, Job, edited

FIRST = "--profile --out out --eval_fold 0 --lr 1e-3 --batch 8 --max_steps 8"


def test_a_second_experiment_does_not_get_the_first_ones_weights(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=int(sys.argv[2])", "3e-3": "float(sys.argv[3])"}
    edits["import sys"] = "import os, sys\nos.getenv('LOSS')"
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)

    def error(*args, **env):
        return job.train(tmp_path / "out", *args, **env)[0].error

    assert error(3, 0.001) == ""
    assert "set REPLAYAUDIT_RESUME=recommended" in error(4, 0.002)
    assert error(4, 0.002, REPLAYAUDIT_RESUME="recommended") == error(6, 0.002) == ""
    assert job.grades["checkpoint-6"] == "screened"
    assert "other settings" in error(6, 0.002, LOSS="focal")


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
        ("fold 0", "fold 1", False),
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


SETTINGS = "loss: focal\nsave_steps: 2\nbatch: 8\nsteps: 8\n"


@pytest.mark.parametrize(
    ("old", "new", "goes_on"),
    [
        ("focal", "plain", False),
        ("batch: 8", "batch: 4", False),
        ("steps: 8", "steps: 12", True),
        ("save_steps: 2", "# More seldom.\nsave_steps: 5", True),
    ],
)
def test_experiments_that_differ_only_in_a_file_of_settings_are_told_apart(
    tmp_path, monkeypatch, old, new, goes_on
):
    monkeypatch.setattr(experiments, "_STARTED_S", math.inf)
    arguments = f"--config {(file := tmp_path / 'settings.yaml')} --max_steps"
    file.write_text(SETTINGS)
    experiments.note(tmp_path, command(monkeypatch, f"{arguments} 8"), {}, 1, goes_on=False)
    file.write_text(SETTINGS.replace(old, new))
    second = command(monkeypatch, f"{arguments} 12")
    assert (experiments.objection(tmp_path, second, {}, 1) == "") == goes_on


@pytest.fixture
def script(tmp_path, monkeypatch):
    """A script that imports a module of its own, which reads a variable."""
    for name, code in ("__main__", "import losses"), ("losses", "kind = os.getenv('LOSS')"):
        (path := tmp_path / f"{name}.py").write_text(code)
        monkeypatch.setitem(sys.modules, name, SimpleNamespace(__file__=str(path)))
    monkeypatch.setenv("LOSS", "focal")
    experiments.note(tmp_path, command(monkeypatch, FIRST), {}, 1, goes_on=False)
    return lambda words=FIRST: experiments.objection(tmp_path, command(monkeypatch, words), {}, 1)


def test_an_edit_in_one_of_the_scripts_modules_makes_another_experiment(tmp_path, script):
    assert not script()
    (tmp_path / "losses.py").write_text("kind = 'plain'")
    assert script()


def test_a_file_that_the_code_names_counts_unless_the_run_has_made_it(
    tmp_path, monkeypatch, script
):
    monkeypatch.setattr(experiments, "_STARTED_S", math.inf)
    (tmp_path / "losses.py").write_text("os.path.join('conf', 'a.yaml'), Path('conf') / 'b.yaml'")
    (tmp_path / "conf").mkdir()
    for name in "ab":
        (tmp_path / f"conf/{name}.yaml").write_text("x: 1")
        experiments.note(tmp_path, command(monkeypatch, FIRST), {}, 1, goes_on=name == "b")
    for name in "ba":
        (tmp_path / f"conf/{name}.yaml").write_text("x: 2")
        assert bool(script()) == (name == "a")


def test_a_run_that_has_ended_is_only_for_all_of_its_options_and_variables(
    tmp_path, monkeypatch, script
):
    experiments.note_end(tmp_path)
    assert not script()
    assert script(fewer := FIRST.replace("--profile ", ""))
    monkeypatch.setenv("LOSS", "plain")
    assert script()
    assert not script(fewer.replace("steps 8", "steps 12"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart may change a variable too")
def test_a_variable_that_builds_nothing_else_tells_an_unfinished_run_apart(monkeypatch, script):
    monkeypatch.setenv("LOSS", "plain")
    assert script()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it noted nothing to compare with")
def test_a_second_experiment_is_told_from_an_old_releases_run(tmp_path, script):
    (tmp_path / "commands.json").unlink()
    assert script(FIRST.replace("1e-3", "1e-4"))


def building(dropout=0.1, rate=0.1, decay=0.5, steps=8, ranks=2, base=1.0):
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Dropout(dropout))
    torch.nn.init.constant_(model[0].weight, base)
    loaders.note_source(model, "base")
    model.append(torch.nn.Linear(2, 2))  # It is new, and not seeded.
    optimizer = torch.optim.SGD(model.parameters(), rate * ranks)
    plan = Plan({"max_steps": steps}, [torch.optim.lr_scheduler.StepLR(optimizer, steps, decay)])
    found = built.of_model(model) | built.of_optimizers([optimizer], plan, ranks)
    return experiments.Command({}, [steps]).having(found)


@pytest.mark.parametrize("names_its_run", [False, True])
@pytest.mark.parametrize(
    ("change", "other"),
    [
        ({"steps": 12}, ""),
        ({"ranks": 1}, ""),
        ({"dropout": 0.2}, "model"),
        ({"rate": 0.2}, "optimizer"),
        ({"decay": 0.1}, "schedule"),
        ({"base": 2.0}, "pretrained model"),
    ],
)
def test_experiments_are_told_apart_by_what_they_build(tmp_path, change, other, names_its_run):
    experiments.note(tmp_path, building(), {}, 1, goes_on=False)
    objection = experiments.objection(tmp_path, building(**change), {}, 1, names_its_run)
    assert f"with another {other}," in objection if other else objection == ""


def test_a_run_whose_note_has_only_its_script_and_arguments_goes_on(tmp_path, script):
    noted = json.loads((path := tmp_path / "commands.json").read_text())
    parts, lengths, *_ = noted["commands"][0]
    parts = {name: each for name, each in parts.items() if not name.endswith("?")}
    path.write_text(json.dumps(noted | {"commands": [(parts, lengths)]}))
    assert not script()
