"""A `Trainer` job whose number of ranks changes."""

from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.support.service import GO_ON


def test_a_job_comes_back_on_more_ranks(tmp_path, service):
    edits = {"max_steps=STEPS": "max_steps=int(sys.argv[2])"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    for job.ranks, steps in (2, 1), (3, 2):
        assert job.train(tmp_path / "out", steps, **GO_ON)[0].error == ""
    assert job.grades["checkpoint-2"] == "screened"
