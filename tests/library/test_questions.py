"""An answer that was asked for early must be as good as one that is asked for now."""

import subprocess
from concurrent.futures import wait

import pytest

from replayaudit.record import questions

LIMIT_S = 60


@pytest.fixture
def counting(tmp_path):
    """A command that says how often it has run."""
    yield ["sh", "-c", f"echo >> {tmp_path}/runs; wc -l < {tmp_path}/runs"]
    questions.forget()


def runs(command):
    return int(questions.ask(command, LIMIT_S).stdout)


def test_an_early_answer_is_given_once(counting):
    questions.begin(counting, LIMIT_S)
    questions.begin(counting, LIMIT_S)
    assert [runs(counting), runs(counting)] == [1, 2]


def test_one_that_has_lain_too_long_is_not_given(counting, monkeypatch):
    questions.begin(counting, LIMIT_S)
    monkeypatch.setattr(questions, "MAX_AGE_S", -1)
    assert runs(counting) == 2


def test_one_for_another_credential_is_not_given(monkeypatch):
    questions.begin(command := ["sh", "-c", "echo $REPLAYAUDIT_CREDENTIAL"], LIMIT_S)
    monkeypatch.setenv("REPLAYAUDIT_CREDENTIAL", "new")
    assert questions.ask(command, LIMIT_S).stdout == "new\n"
    questions.forget()


@pytest.mark.parametrize(
    ("command", "error"),
    [(["sleep", "600"], subprocess.TimeoutExpired), (["/no/such/command"], OSError)],
)
def test_a_command_that_hangs_or_is_missing_fails_where_its_answer_is_needed(command, error):
    questions.begin(command, 0.1)
    with pytest.raises(error):
        questions.ask(command, 0.1)


def test_silence_is_not_kept(counting):
    counting[-1] += "; exit 3"
    questions.begin(counting, LIMIT_S)
    wait(questions._begun.values())
    assert runs(counting) == 2
