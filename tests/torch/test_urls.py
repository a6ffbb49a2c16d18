"""A URL in place of a path is refused. No library serves the scheme here, so none is contacted."""

import os
from pathlib import Path

import pytest
import torch

from replayaudit import exact
from replayaudit.evidence_pb2 import Chip
from replayaudit.settings import Settings
from replayaudit.standin.config import Config
from replayaudit.torch import Audit
from tests.support.ranks import on_ranks, start_rank
from tests.torch.small_jobs import DDP, mlp, run

URL = "nowhere://bucket/run"
#: The options and the variables of each try.
PLACES = [
    *(({name: URL}, {}) for name in ("folder", "spool", "resume", "verify")),
    *(({name: URL, "report_only": True}, {}) for name in ("folder", "resume")),
    *(({}, {f"REPLAYAUDIT_{name}": URL}) for name in ("SPOOL", "RESUME", "VERIFY")),
]


def try_each_place(rank, coordinator, root):
    start_rank(rank, coordinator, root, ranks=1)
    os.chdir(root)
    model, errors, before = mlp(), [], dict(os.environ)
    for options, variables in PLACES:
        os.environ.update(variables)
        with pytest.raises(ValueError) as refusal:
            optimizer = torch.optim.SGD(model.parameters())
            Audit(model, optimizer, **{"run": "r", "folder": "run"} | options)
        errors.append(str(refusal.value))
        os.environ.clear(), os.environ.update(before)
    return errors


def test_a_url_is_refused_in_every_option_and_variable_before_anything_is_written(tmp_path):
    [errors] = on_ranks(1, try_each_place, tmp_path)
    assert len(errors) == len(PLACES) and all("is the URL nowhere:/" in each for each in errors)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("url", [URL, Path(URL), "file:///run", f"cache::{URL}", f"out/{URL}"])
def test_a_url_is_known_in_each_of_its_forms(url):
    with pytest.raises(ValueError, match="folder is the URL"):
        Settings(run="r", folder=url, spool=Path("spool"))


def test_an_exact_job_refuses_a_url(tmp_path):
    with pytest.raises(ValueError, match="folder is the URL"):
        Config(folder=URL, audit="off")
    settings = Settings(run="r", folder=tmp_path / "run", spool=tmp_path / "spool")
    with pytest.raises(ValueError, match="resume is the URL"):
        exact.Audit(None, Chip(), settings, Path(URL))


def train(me):
    me.train(DDP(mlp()), count=2)


def test_a_path_may_be_a_string_and_have_a_colon(tmp_path):
    folder, spool = tmp_path / "12:30:00", tmp_path / "lr:3"
    ending = run(tmp_path, train, ranks=1, folder=str(folder), spool=str(spool))
    assert not ending.error and (folder / "attempt-1-step-2").is_dir() and spool.is_dir()
