"""A scheduler's retry of the run's own job is told from its retry of another job."""

import json
import os
from functools import partial

import pytest

from replayaudit.torch.restart import relaunch
from tests.frameworks.asking_jobs import LOOP
from tests.support.framework_jobs import EXAMPLES, Job, fault
from tests.torch.test_framework import SCRIPT
from tests.torch.test_restarts import begins_at, dissent


@pytest.mark.parametrize("name", ["none", "a fixed --rdzv-id"])
def test_the_retry_of_a_new_experiment_that_failed_early_is_no_restart(tmp_path, monkeypatch, name):
    def start(launch, count):
        error_file = f"/tmp/torchelastic_{launch}/none_{launch}/attempt_{count}/0/error.json"
        monkeypatch.setenv("TORCHELASTIC_ERROR_FILE", error_file)
        monkeypatch.setenv("TORCHELASTIC_RUN_ID", name)
        monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", str(count))

    start("first", 0)
    relaunch.note_start(tmp_path, relaunch.own_agent())
    start("first", 1)
    assert relaunch.objection(tmp_path, relaunch.own_agent()) == ""
    start("second", 1)  # Its first try ended before `fit`.
    assert "like a new experiment" in relaunch.objection(tmp_path, relaunch.own_agent())


def test_a_job_that_keeps_one_of_its_agents_is_a_restart(tmp_path):
    """Rank 0's machine is new, and a new member raises no count."""
    relaunch.note_start(tmp_path, {"a": 0, "b": 0})
    assert relaunch.objection(tmp_path, {"c": 0, "b": 0}) == ""
    assert "like a new experiment" in relaunch.objection(tmp_path, {"a": 0, "b": 0})
    assert "like a new experiment" in relaunch.objection(tmp_path, {"c": 0, "d": 1})


@pytest.mark.parametrize(
    ("before", "now", "is_retry"),
    [
        ("20", "31", True),
        ("20", "01", True),  # The older one was replaced.
        ("11", "110", True),  # A machine has joined.
        ("00", "11", True),
        ("20", "00", False),
        ("20", "20", False),
        ("22", "11", False),
        ("55", "01", False),
    ],
)
def test_agents_without_logs_are_known_by_their_counts(tmp_path, before, now, is_retry):
    before, now = ({count: int(count) for count in each} for each in (before, now))
    relaunch.note_start(tmp_path, before)
    assert (relaunch.objection(tmp_path, now) == "") == is_retry
    relaunch.first_use_of("order", tmp_path, before, 1)
    assert (relaunch.first_use_of("order", tmp_path, now, 2) == 1) == is_retry


def test_rank_0_may_move_to_an_agent_with_a_lower_count(tmp_path, service):
    job = Job(tmp_path, service, EXAMPLES / "trainer.py", ranks=2)
    for counts in "20", "13":
        job.prepare = partial(count_restarts, counts)
        assert job.train(tmp_path / "out", TORCHELASTIC_RUN_ID="job-17")[0].error == ""


def count_restarts(counts):
    os.environ["TORCHELASTIC_RESTART_COUNT"] = counts[int(os.environ["RANK"])]


def test_a_refused_job_that_shares_the_runs_agents_stays_out_at_its_retry(tmp_path):
    """One launch runs two experiments, and its retry skips the first."""
    relaunch.note_start(tmp_path, {"a": 0})
    assert all(relaunch.objection(tmp_path, {"a": count}) for count in range(3))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a retry of the first looks the same")
@pytest.mark.parametrize(
    ("variable", "name", "count"),
    [
        ("SLURM_JOB_ID", "17", "SLURM_RESTART_COUNT"),  # The requeued script skips the first.
        ("TORCHELASTIC_RUN_ID", "fixed", "TORCHELASTIC_RESTART_COUNT"),  # Its agents keep no logs.
    ],
)
def test_a_second_experiment_that_first_starts_in_a_retry_is_refused(
    tmp_path, monkeypatch, variable, name, count
):
    monkeypatch.setenv(variable, name)
    relaunch.note_start(tmp_path, relaunch.own_agent())
    monkeypatch.setenv(count, "1")
    assert "like a new experiment" in relaunch.objection(tmp_path, relaunch.own_agent())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a second experiment looks the same")
def test_a_restart_that_raises_no_count_goes_on(tmp_path):
    """As when a machine that was joining dies before the rendezvous."""
    relaunch.note_start(tmp_path, {"a": 0, "b": 0})
    assert relaunch.objection(tmp_path, {"a": 0, "b": 0}) == ""


def test_another_jobs_refusal_does_not_lock_the_runs_own_retry_out(tmp_path, monkeypatch):
    monkeypatch.setenv("TORCHELASTIC_RUN_ID", "fixed")
    relaunch.note_start(tmp_path, {"a": 0})
    assert relaunch.objection(tmp_path, {"b": 0})
    assert relaunch.objection(tmp_path, {"a": 1}) == ""


def test_a_retry_goes_on_with_a_job_that_the_last_release_noted(tmp_path):
    job = {"slurm": ["", 0], "agents": {"a": 0}, "since": 1}
    (tmp_path / "commands.json").write_text(json.dumps({"commands": [], "job": job}))
    assert relaunch.objection(tmp_path, {"b": 1}, 1)
    assert relaunch.objection(tmp_path, {"a": 1}, 1) == ""


def test_the_last_releases_job_that_began_again_and_saved_nothing_gets_no_older_save(tmp_path):
    job = {"slurm": ["", 0], "agents": {"a": 0}, "since": 2}
    (tmp_path / "commands.json").write_text(json.dumps({"commands": [], "job": job}))
    assert relaunch.objection(tmp_path, {"a": 1}, 2) == ""
    assert "like a new experiment" in relaunch.objection(tmp_path, {"a": 1}, 1)


@pytest.mark.parametrize("note", ["", "{", "[1]", "7"])
def test_a_damaged_note_lets_no_job_in_unasked(tmp_path, note):
    (tmp_path / "scheduled-as.json").write_text(note)
    assert "REPLAYAUDIT_RESUME=recommended" in relaunch.objection(tmp_path, {"a": 1})


def test_a_retry_obeys_an_order_again_only_until_its_job_has_saved(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    job.env["REPLAYAUDIT_RESUME"] = "from-scratch"

    def start(agent, count, steps):
        job.env["TORCHELASTIC_ERROR_FILE"] = f"{tmp_path}/{agent}/attempt_{count}/0/error.json"
        return begins_at(job, steps, TORCHELASTIC_RESTART_COUNT=str(count))

    assert [start("a", 0, 2), start("a", 1, 3), start("b", 0, 1), start("b", 1, 1)] == [0, 2, 0, 0]


def test_a_supervised_job_does_not_go_back_to_the_path_that_it_began_from(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 4) == 0
    job.env["REPLAYAUDIT_RESUME"] = str(tmp_path / "out/step-2")
    assert begins_at(job, 5, REPLAYAUDIT_OFFERED=str(tmp_path / "out/step-4")) == 4


def test_a_retry_after_a_save_that_was_cut_short_does_not_undo_a_rollback(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 4) == 0
    job.env |= {"REPLAYAUDIT_RESUME": str(tmp_path / "out/step-2"), "SLURM_JOB_ID": "7"}
    assert begins_at(job, 3) == 2
    (tmp_path / "out/replayaudit/attempt-2-step-4").mkdir()
    assert begins_at(job, 3, SLURM_RESTART_COUNT="1") == 2


@pytest.mark.parametrize("order", ["out/step-2", "from-scratch"])
@pytest.mark.parametrize("by", ["a wrong step", "a wrong write"])
def test_a_retry_whose_only_saves_are_tainted_does_not_undo_a_rollback(
    tmp_path, service, order, by
):
    job, first = Job(tmp_path, service, SCRIPT, ranks=2), 2 * ("/" in order)
    job.train(tmp_path / "out", 6)
    job.env |= {"REPLAYAUDIT_RESUME": str(tmp_path / order) if first else order}
    job.env |= {"SLURM_JOB_ID": "7", "REPLAYAUDIT_ON_ERROR": "continue"}
    if by == "a wrong step":
        job.train(tmp_path / "out", 4, faults=[fault(first + 1, output="weight_grad")])
    else:
        job.train(tmp_path / "out", 4, "wrong-write")
        first = 2
    assert job.grades["step-4"] == "tainted"
    retry = {"SLURM_RESTART_COUNT": "1", "REPLAYAUDIT_ACCEPT_DOUBTFUL": "1"}
    assert job.train(tmp_path / "out", 3, **retry)[0].error == ""
    assert f'"first": {first},' in (tmp_path / "out/end.json").read_text()


def test_a_retry_leaves_an_ordered_checkpoint_that_was_withdrawn_since(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 4) == 0
    job.env |= {"REPLAYAUDIT_RESUME": str(tmp_path / "out/step-4"), "SLURM_JOB_ID": "7"}
    assert begins_at(job, 6) == 4
    dissent(job, tmp_path / "out/replayaudit", 3)
    assert begins_at(job, 3, SLURM_RESTART_COUNT="1") == 2


def test_a_retry_that_must_fall_back_still_takes_its_order_as_spent(tmp_path):
    assert relaunch.first_use_of("order", tmp_path, {"agent": 0}, 1) == 1
    assert [relaunch.first_use_of("order", tmp_path, {"agent": 1}, 2) for _ in range(2)] == [1, 1]


def test_a_report_only_retry_goes_on_from_its_last_save_whatever_the_grade(tmp_path, service):
    (tmp_path / "loop.py").write_text(LOOP.replace("steps(3)", "steps(int(sys.argv[2]))"))
    job = Job(tmp_path, service, tmp_path / "loop.py", ranks=1)
    job.env |= {"ASKS": "from-scratch", "SLURM_JOB_ID": "7", "REPLAYAUDIT_REPORT_ONLY": "1"}
    job.train(tmp_path / "out", 2)
    dissent(job, tmp_path / "out/replayaudit", 1)
    job.train(tmp_path / "out", 3, SLURM_RESTART_COUNT="1")
    saved = tmp_path.glob("out/replayaudit/attempt-*-step-*")
    assert sorted(each.name[-1] for each in saved) == ["0", "1", "2", "3"]
