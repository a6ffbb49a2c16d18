"""Proofs of runs that have lost a rank's step log, or have changed their number of ranks."""

import pytest

from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.support.proofs import verify_by_command
from tests.support.service import spooled
from tests.torch.test_trainer_epochs import EDITS, prove, train
from tests.torch.test_verify_arguments import Run


def test_a_rank_that_has_lost_a_step_log_is_compared_after_it(tmp_path):
    (run := Run(tmp_path)).train(steps=6)
    (tmp_path / "run/trails/attempt-1-step-2/0.json").unlink()
    (tmp_path / "run/trails/attempt-1-step-4/1.json").write_text('{"cut')
    assert "is missing or damaged" in run.verify(steps=6)
    assert run.verify(name="attempt-1-step-6", steps=6) == "proved"


@pytest.mark.parametrize("fault", ["sum", "mean"])
def test_a_lost_step_log_hides_no_fault_and_makes_no_suspect(tmp_path, fault):
    (run := Run(tmp_path)).train(fault, steps=6)
    (tmp_path / "run/trails/attempt-1-step-4/1.json").unlink()
    assert "from step 3 are withdrawn" in run.verify(name="attempt-1-step-6", steps=6)
    assert not any(each.report.dissent_details.suspects for each in spooled(tmp_path / "spools"))


def test_a_lost_step_log_ends_a_proof_if_no_other_says_which_chip_it_was(tmp_path):
    (run := Run(tmp_path)).train(steps=2)
    run.train(resume=str(tmp_path / "run/attempt-1-step-2"))
    for each in tmp_path.glob("run/trails/attempt-1-*/1.json"):
        each.unlink()
    assert "is missing or damaged" in run.verify(name="attempt-2-step-4")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="is missing or damaged"),
    reason="only a step log says which steps and attempts led to its checkpoint",
)
def test_a_run_is_proved_past_a_step_log_that_every_rank_has_lost(tmp_path):
    (run := Run(tmp_path)).train(steps=4)
    for each in tmp_path.glob("run/trails/attempt-1-step-2/*.json"):
        each.unlink()
    end = run.verify(name="attempt-1-step-4", steps=4)
    assert end == "proved", end


@pytest.mark.parametrize("restart", [2, 3])
def test_a_run_that_came_back_on_fewer_ranks_is_proved_in_two_parts(tmp_path, service, restart):
    """A restart after step 3 skips an evaluation, and so must the verifier."""
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, EDITS))
    given = {"max_steps": 5, "save_steps": 1, "save_total_limit": 1 if restart == 2 else 3}
    given["lr_scheduler_type"] = "constant"
    assert train(job, given | {"max_steps": 1}) == ""
    job.ranks = 2
    for steps in restart, 5:  # The later start knows which checkpoints it may prune.
        assert train(job, given | {"max_steps": steps}, REPLAYAUDIT_RESUME="recommended") == ""
    assert "which is 3. First verify the checkpoint of step 1" in prove(job, given, 5)
    job.ranks = 3
    assert prove(job, given, 1) == "clean"
    job.ranks = 2

    def verifier(target):
        return train(job, given, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}")

    ends = verify_by_command(service, job.run, tmp_path / "out/checkpoint-5", verifier)
    assert job.grades["checkpoint-5"] == "clean" and not service.dissent_suspects(job.run)
    assert restart == 3 or ends == [""]
