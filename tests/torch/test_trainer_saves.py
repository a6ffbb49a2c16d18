"""What a restart of `Trainer` needs that its checkpoint may not hold."""

import pytest

from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.support.service import GO_ON


@pytest.mark.parametrize(("trained", "grade"), [(True, "tainted"), (False, "screened")])
def test_a_weight_that_a_model_never_saves_must_not_change(tmp_path, service, trained, grade):
    drops = f"""trainer.model._keys_to_ignore_on_save = ["model.norm.weight"]
trainer.model.model.norm.requires_grad_({trained})
trainer.train("""
    edits = {"max_steps=STEPS": "max_steps=1", "trainer.train(": drops}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    assert job.train(tmp_path / "out")[0].error == ""
    assert job.grades == {"checkpoint-1": grade}


def test_a_job_without_reruns_that_ended_after_one_step_restarts_bit_for_bit(tmp_path, service):
    """DDP had not rebuilt its buckets by then. The proof runs unbroken from step 0."""
    edits = {"max_steps=STEPS": "max_steps=int(sys.argv[2]), ddp_find_unused_parameters=False"}
    edits["learning_rate=3e-3"] = "learning_rate=3e-3, lr_scheduler_type='constant'"
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    job.env["REPLAYAUDIT_RERUNS"], out = "0", tmp_path / "out"
    for steps in 1, 2:
        assert job.train(out, steps, **GO_ON)[0].error == ""
    order = {"REPLAYAUDIT_VERIFY": str(out / "checkpoint-2"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(out, 2, **order)[0].error == ""
    assert job.grades["checkpoint-2"] == "clean"
