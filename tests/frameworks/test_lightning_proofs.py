"""Proofs of a Lightning run that has gone on since, or that had other settings."""

import pytest

from tests.frameworks.test_lightning_restarts import SAVES_LAST, SCRIPT, prove
from tests.support.framework_jobs import Job, edited
from tests.support.proofs import verify_by_command

#: It saves under one name, and has a schedule that depends on its length.
ONE_NAME = SAVES_LAST | {
    "max_epochs=2": "max_epochs=int(os.environ['EPOCHS'])",
    "save_top_k=-1": "save_top_k=0, every_n_train_steps=2",
    "CSVLogger(sys.argv[1])": "False",
}
OTHER_DATA = "TEXT.unfold(0, 16, int(os.environ.get('STRIDE', 3)))"


@pytest.fixture
def out(tmp_path):
    return tmp_path / "out"


def verifier(job, out, target, epochs):
    order = {"REPLAYAUDIT_VERIFY": str(target), "REPLAYAUDIT_HOST": "v{rank}"}
    return job.train(out, EPOCHS=epochs, **order)[0].error


def test_a_verifier_proves_the_save_that_has_been_replaced_since_its_order(tmp_path, service, out):
    """A report-only job's retention waits for no certificate."""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, ONE_NAME), ranks=2)
    job.env |= {"REPLAYAUDIT_REPORT_ONLY": "1", "REPLAYAUDIT_REPLAY_SHARE": "1", "ASKS": "last"}
    assert job.train(out, EPOCHS="1")[0].error == ""

    def starts_late(target):
        assert job.train(out, EPOCHS="5")[0].error == ""
        return verifier(job, out, target, "5")

    assert verify_by_command(service, job.run, out / "checkpoints/last.ckpt", starts_late) == [""]
    assert service.offer(job.run, "clean").endswith("-step-2-verified/last.ckpt")


def test_a_run_that_was_given_more_epochs_is_proved_in_two_parts(tmp_path, service, out):
    edits = ONE_NAME | {
        "LinearLR(optimizer, total_iters=8)": "LambdaLR(optimizer, lambda step: "
        "1 - step / self.trainer.estimated_stepping_batches / 2)"
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2)
    assert [job.train(out, EPOCHS=each, ASKS="last")[0].error for each in "12"] == ["", ""]
    first, last = *out.glob("checkpoints/*/step-2-*/last.ckpt"), out / "checkpoints/last.ckpt"
    refusal = verifier(job, out, last, "2")
    assert "max_epochs=1" in refusal and "First verify the checkpoint of step 2" in refusal
    assert [verifier(job, out, first, "1"), verifier(job, out, last, "2")] == ["", ""]


def test_a_restart_does_not_seed_persistent_workers_again(tmp_path, service, out):
    workers = "num_workers=1, persistent_workers=True, multiprocessing_context='fork'"
    edits = SAVES_LAST | {
        "batch_size=2": f"batch_size=2, {workers}",
        "    def configure_optimizers": f"""    def validation_step(self, tokens):
        pass

    def val_dataloader(self):
        return DataLoader(TEXT[:2], {workers})

    def configure_optimizers""",
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2)
    assert job.train(out)[0].error == ""
    assert [prove(job, out, step) for step in (2, 4)] == ["clean", "clean"]


def test_a_fault_after_a_restart_within_an_epoch_is_withdrawn_from_its_step(tmp_path, service, out):
    saves = "lightning.pytorch.callbacks.ModelCheckpoint(every_n_train_steps=1, save_top_k=-1)"
    edits = {"max_epochs=4": f"max_epochs=1, callbacks={saves}", "CSVLogger(sys.argv[1])": "False"}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2)
    job.env |= {"REPLAYAUDIT_CHECK_DATA": "0", "REPLAYAUDIT_REPLAY_SHARE": "0"}
    first, last = (out / f"checkpoints/epoch=0-step={each}.ckpt" for each in ("1", "3-v1"))
    assert job.train(out)[0].error == ""
    assert job.train(out, flip_step=3, REPLAYAUDIT_RESUME=str(first))[0].error == ""
    [moved] = out.glob("checkpoints/*/step-1-*/*.ckpt")  # A restart saves under that name again.
    assert verifier(job, out, moved, "1") == ""
    assert "from step 3 are withdrawn" in verifier(job, out, last, "1")


def test_a_proof_gives_back_both_saves_of_one_step(tmp_path, service, out):
    edits = ONE_NAME | {"save_top_k=-1": "save_top_k=1", "TEXT.unfold(0, 16, 3)": OTHER_DATA}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2)
    assert job.train(out, EPOCHS="1")[0].error == ""
    last, job.env["STRIDE"] = out / "checkpoints/last.ckpt", "2"
    assert "are withdrawn" in verifier(job, out, last, "1")
    del job.env["STRIDE"]
    verify_by_command(service, job.run, last, lambda target: verifier(job, out, target, "1"))
    assert job.grades == {"last.ckpt": "clean", "epoch=0-step=2.ckpt": "clean"}
