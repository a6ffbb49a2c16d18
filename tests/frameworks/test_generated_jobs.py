"""One generated job of each kind. `make generated-jobs` runs many more."""

from itertools import islice

import pytest

from tests.generated.options import CHOICES, drawn
from tests.generated.run import Run
from tests.generated.story import Story

JOBS = {each["kind"]: each | {"ranks": 2} for each in islice(drawn(1), len(CHOICES))}


@pytest.mark.parametrize("kind", JOBS)
def test_a_generated_job_is_proved_and_its_fault_withdrawn(tmp_path, service, kind):
    assert Story(tmp_path, service, JOBS[kind]).check().refusals == []


def test_a_deepspeed_script_that_draws_its_batches_restarts_as_it_is(tmp_path, service):
    run = Run(tmp_path, service, JOBS["deepspeed"] | {"loader": "random"})
    run.launch(KILL_AFTER="1")
    assert not (error := run.launch().error), error


def test_a_fault_under_zero_3_makes_no_healthy_suspect(tmp_path, service):
    """In the first steps after a load, ZeRO 3 sends other messages than an unbroken job."""
    run = Run(tmp_path, service, JOBS["deepspeed"] | {"stage": 3, "loader": "by step", "save": 4})
    assert not run.launch(flip_step=6, REPLAYAUDIT_REPLAY_SHARE="0").error
    assert run.verify(run.saves()[4]) == [""]
    [end] = run.verify(run.saves()[8])
    assert "from step 6 are withdrawn" in end and run.suspects() == ["h1/cpu1"]
