"""A job that is given a path starts while its service is still coming up."""

import os

import pytest

from replayaudit.record import marks
from replayaudit.torch.restart import asking
from tests.support.ranks import on_ranks
from tests.torch.test_state import audited


def resume_as_it_comes_up(rank, coordinator, path, *arguments):
    """The service is silent until the job has made its long wait."""
    ask, checkpoints, waits = marks._ask, asking.checkpoints, []

    def ask_briefly(*question):
        if not waits:
            raise OSError("the service did not answer")
        return ask(*question)

    def wait_for_it(*question, **options):
        waits.append(question)
        return checkpoints(*question, **options)

    marks._ask, asking.checkpoints = ask_briefly, wait_for_it
    os.environ["REPLAYAUDIT_RESUME"] = str(path)
    audited(rank, coordinator, *arguments)


def test_a_service_that_answers_only_after_a_wait_is_asked_for_its_marks(tmp_path, service):
    on_ranks(3, audited, tmp_path, service.address)
    service.catch_up(tmp_path / "spools")
    newest = tmp_path / "run" / "attempt-1-step-7"
    (tmp_path / "run" / "attempts" / "1.ledger-0123456789abcdef").touch()  # as before a restore
    with pytest.raises(AssertionError, match="ledger is not the one that it was reported to"):
        on_ranks(3, resume_as_it_comes_up, newest, tmp_path, service.address)
