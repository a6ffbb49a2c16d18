"""One generated job of each kind. `make generated-jobs` runs many more."""

from itertools import islice

import pytest

from tests.generated.options import CHOICES, drawn
from tests.generated.run import Run
from tests.generated.story import Story

JOBS = {each["kind"]: each | {"ranks": 2} for each in islice(drawn(1), len(CHOICES))}


@pytest.mark.parametrize("kind", [each for each in JOBS if each != "deepspeed"])
def test_a_generated_job_is_proved_and_its_fault_withdrawn(tmp_path, service, kind):
    assert Story(tmp_path, service, JOBS[kind]).check().refusals == []


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="SetupError"),
    reason="the generator is restored later",
)
def test_a_deepspeed_script_that_draws_its_batches_restarts_as_it_is(tmp_path, service):
    run = Run(tmp_path, service, JOBS["deepspeed"] | {"loader": "random"})
    run.launch(KILL_AFTER="1")
    assert not (error := run.launch().error), error


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="are suspects after a fault"),
    reason="both ranks differ from their logs",
)
def test_a_fault_under_zero_3_makes_no_healthy_suspect(tmp_path, service):
    """That is the story's last check, so this fails if any other does."""
    assert Story(tmp_path, service, JOBS["deepspeed"]).check().refusals == []
