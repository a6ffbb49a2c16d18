"""A Lightning script that saves its arguments among its hyperparameters."""

from replayaudit.torch.verify.isolation import VERIFY_ONLY
from tests.support.framework_jobs import EXAMPLES, Job, edited


def test_a_run_that_saves_its_resume_argument_can_be_proved(tmp_path, service):
    """The last argument is what a shell makes of "$REPLAYAUDIT_RESUME" under `supervise`."""
    saves = 'self.save_hyperparameters({"resume": sys.argv[2]})\n        sizes ='
    edits = {"sizes =": saves, "max_epochs=4": "max_steps=1"}
    job = Job(tmp_path, service, edited(EXAMPLES / "lightning_fit.py", tmp_path, edits), ranks=2)
    job.train(output := tmp_path / "out", "")
    order = {"REPLAYAUDIT_VERIFY": str(next(output.rglob("*.ckpt"))), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(output, VERIFY_ONLY, **order)[0].error == ""
