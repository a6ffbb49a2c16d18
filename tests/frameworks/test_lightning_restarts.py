"""Which checkpoint a Lightning job gets as it starts again."""

import sys

from tests.support.framework_jobs import EXAMPLES, Job, edited

SCRIPT = EXAMPLES / "lightning_fit.py"
#: It has two epochs of two steps, and notes where it began.
SAVES_LAST = {
    "max_epochs=4": "max_epochs=2, limit_train_batches=4,\n"
    "    callbacks=lightning.pytorch.callbacks.ModelCheckpoint(save_last=True)",
    "shuffle=True)": "shuffle=True), ckpt_path=os.environ.get('ASKS')",
    "    def training_step": """    def on_train_start(self):
        open(f"{sys.argv[1]}/began", "w").write(f"{self.global_step} {self.trainer.ckpt_path}")

    def training_step""",
}


def die_before_last_is_replaced():
    from lightning.pytorch.plugins import TorchCheckpointIO

    save = TorchCheckpointIO.save_checkpoint

    def dying(self, checkpoint, path, **options):
        if checkpoint["global_step"] == 4 and str(path).endswith("last.ckpt"):
            sys.exit(0)
        save(self, checkpoint, path, **options)

    TorchCheckpointIO.save_checkpoint = dying


def test_a_report_only_job_that_dies_in_a_save_goes_on_untainted(tmp_path, service):
    script = edited(SCRIPT, tmp_path, SAVES_LAST | {"CSVLogger(sys.argv[1])": "False"})
    job, out = Job(tmp_path, service, script, die_before_last_is_replaced, 1), tmp_path / "out"
    job.env |= {"REPLAYAUDIT_REPORT_ONLY": "1", "ASKS": "last"}
    job.train(out)
    job.prepare = None
    assert job.train(out)[0].error == ""
    assert (out / "began").read_text() == f"2 {out}/checkpoints/last.ckpt"
    assert set(job.grades.values()) == {"screened"}
