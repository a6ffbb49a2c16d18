"""A job is killed just after its framework's save has returned, on storage that is slow to read."""

import shutil
import threading

import pytest

from replayaudit.group.background import Background
from replayaudit.torch.checkpoint import foreign
from tests.support.framework_jobs import EXAMPLES, Job, edited


def never_read_unless_awaited():
    """Holds each read-back until training waits for it. The script's `exit` is then as a kill."""
    awaited, certify, settle = threading.Event(), foreign.certify, Background.settle

    def held(*args):
        awaited.wait()
        return certify(*args)

    def waiting(background):
        if background:
            awaited.set()
            background._newest.join()
            awaited.clear()
        settle(background)

    foreign.certify, Background.settle, Background.join = held, waiting, lambda _: None


def test_a_deepspeed_script_that_keeps_only_its_last_save_can_go_on_from_it(tmp_path, service):
    save = 'engine.save_checkpoint(output, client_state={"losses": losses})\n'
    prune = """        if engine.global_steps == 6:
            shutil.rmtree(output / "global_step3")
            sys.exit()
"""
    edits = {"import sys": "import shutil, sys", save: save + prune, "2 * STEPS": "18"}
    script = edited(EXAMPLES / "deepspeed_zero.py", tmp_path, edits)
    job = Job(tmp_path, service, script, never_read_unless_awaited, ranks=1)
    job.train(tmp_path / "out", 1)
    assert "global_step6" not in job.grades
    job.prepare = None
    assert job.train(tmp_path / "out", 1)[0].error == ""
    assert (job.grades["global_step6"], job.grades["global_step9"]) == ("screened", "screened")


def test_a_deepspeed_script_may_move_each_save_as_soon_as_it_returns(tmp_path, service):
    save = 'engine.save_checkpoint(output, client_state={"losses": losses})\n'
    move = """        saved = output / f"global_step{engine.global_steps}"
        saved.rename(saved.with_suffix(".moved"))
"""
    script = edited(
        EXAMPLES / "deepspeed_zero.py", tmp_path, {save: save + move, "2 * STEPS": "18"}
    )
    job = Job(tmp_path, service, script, never_read_unless_awaited, ranks=1)
    assert job.train(tmp_path / "out", 1)[0].error == ""
    assert len(list(tmp_path.glob("out/*.moved/manifest.json"))) == 3


@pytest.mark.parametrize("has_notes", [False, True], ids=["from step 0", "from that save"])
def test_lightning_starts_again_if_its_first_save_had_two_names(tmp_path, service, has_notes):
    callbacks = """class Saver(lightning.pytorch.callbacks.ModelCheckpoint):
    def on_train_epoch_end(self, *args):
        super().on_train_epoch_end(*args)
        if os.environ.get("KILLED"):
            sys.exit()
saver = Saver(sys.argv[1] + "/saves", save_last=True)
trainer = lightning.Trainer(callbacks=[saver],"""
    edits = {"trainer = lightning.Trainer(": callbacks, "max_epochs=4": "max_epochs=1"}
    edits["shuffle=True))"] = 'shuffle=True), ckpt_path="last")'
    script = edited(EXAMPLES / "lightning_fit.py", tmp_path, edits)
    job = Job(tmp_path, service, script, never_read_unless_awaited, ranks=1)
    job.train(tmp_path / "out", KILLED="1")
    if not has_notes:
        shutil.rmtree(tmp_path / "out" / "replayaudit" / "unread")
    job.prepare = None
    assert job.train(tmp_path / "out")[0].error == ""
    assert job.grades["epoch=0-step=9.ckpt"] == "screened"
