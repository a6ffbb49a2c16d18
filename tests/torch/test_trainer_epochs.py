"""Proofs and restarts of a `Trainer` job that evaluates. An epoch has two steps."""

import json

import pytest

from tests.support.framework_jobs import EXAMPLES, Job, edited, fault

EDITS = {
    "import sys": "import json\nimport sys",
    "max_steps=STEPS": "max_steps=5, eval_strategy='epoch', **json.loads(sys.argv[2])",
    "    save_steps=3,\n    save_total_limit=1,\n": "",
    "train_dataset=texts": "train_dataset=texts[:24], eval_dataset=texts[:6]",
}


@pytest.fixture
def job(tmp_path, service):
    return Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, EDITS))


def train(job, arguments, output="out", **how):
    return job.train(job.root / output, json.dumps(arguments), **how)[0].error


def prove(job, arguments, step):
    target = job.root / f"out/checkpoint-{step}"
    error = train(job, arguments, REPLAYAUDIT_VERIFY=str(target), REPLAYAUDIT_HOST="v{rank}")
    return error or job.grades[target.name]


def test_a_job_that_evaluates_and_saves_by_epochs_is_proved(job):
    assert train(job, by_epochs := {"save_strategy": "epoch"}) == ""
    assert [prove(job, by_epochs, step) for step in (2, 4)] == ["clean", "clean"]


def test_a_rescue_in_an_epochs_first_step_is_proved(job):
    assert train(job, {}, faults=[fault(3)]) == "StoppedError: replays went against h1/cpu1"
    assert prove(job, {}, 2) == "clean"
