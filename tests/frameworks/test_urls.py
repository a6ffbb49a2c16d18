"""A framework that would keep its checkpoints at a URL is refused before it trains or uploads.

fsspec's `memory://` stands for an object store, so nothing is contacted.
"""

import os
from functools import partial

import fsspec
import pytest

from tests.support.framework_jobs import EXAMPLES, Job, edited

URL = "memory://bucket/run"
EPOCHS, LOADER = "max_epochs=4,", "shuffle=True))"
SAVER = f"callbacks=[lightning.pytorch.callbacks.ModelCheckpoint('{URL}')], max_epochs=1,"
LIGHTNING = {
    "root": {"default_root_dir=sys.argv[1]": f"default_root_dir='{URL}'"},
    "dirpath": {EPOCHS: SAVER},
    "logger": {"CSVLogger(sys.argv[1])": f"CSVLogger('{URL}')"},
    "ckpt_path": {LOADER: f"shuffle=True), ckpt_path='{URL}/last.ckpt')"},
}


def uploads(folder):
    os.chdir(folder)
    return lambda: fsspec.filesystem("memory").find("/")


def train(tmp_path, service, example, edits, *args, **env):
    script = edited(EXAMPLES / example, tmp_path, edits)
    job = Job(tmp_path, service, script, partial(uploads, tmp_path), ranks=1)
    [ending] = job.train(*args, **env)
    return ending


@pytest.mark.parametrize("place", LIGHTNING)
def test_lightning_refuses_a_url_before_it_uploads(tmp_path, service, place):
    ending = train(tmp_path, service, "lightning_fit.py", LIGHTNING[place], tmp_path / "out")
    assert ending.error.startswith("SetupError") and "is the URL memory:/" in ending.error
    assert ending.seen == [] and not list(tmp_path.glob("memory:"))


def test_a_report_only_lightning_job_goes_on_saving_at_its_url(tmp_path, service):
    how = tmp_path, service, "lightning_fit.py", LIGHTNING["dirpath"], tmp_path / "out"
    ending = train(*how, REPLAYAUDIT_REPORT_ONLY="1")
    assert (ending.error, ending.seen) == ("", ["/bucket/run/epoch=0-step=9.ckpt"])


def test_lightning_may_upload_its_model_once_it_has_trained(tmp_path, service):
    edits = {EPOCHS: "max_epochs=1,", LOADER: f"{LOADER}\ntrainer.save_checkpoint('{URL}/m.ckpt')"}
    ending = train(tmp_path, service, "lightning_fit.py", edits, tmp_path / "out")
    assert (ending.error, ending.seen) == ("", ["/bucket/run/m.ckpt"])


@pytest.mark.parametrize(
    ("example", "edits", "args"),
    [
        ("trainer.py", {}, [URL]),
        ("deepspeed_zero.py", {}, [URL, 1]),
        ("deepspeed_zero.py", {"save_checkpoint(output": f"save_checkpoint('{URL}'"}, ["out", 1]),
    ],
    ids=["trainer", "deepspeed loads", "deepspeed saves"],
)
def test_a_url_is_refused_though_the_audit_has_a_local_folder(
    tmp_path, service, example, edits, args
):
    local = {"REPLAYAUDIT_FOLDER": str(tmp_path / "audit"), "ACCELERATE_USE_CPU": "true"}
    ending = train(tmp_path, service, example, edits, *args, **local)
    assert ending.error.startswith("SetupError") and "is the URL memory:/" in ending.error
    assert not [each for each in tmp_path.glob("memory:/**/*") if each.is_file()]
