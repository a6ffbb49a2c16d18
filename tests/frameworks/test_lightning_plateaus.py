"""Restarts of a Lightning job with `ReduceLROnPlateau`, from any place in an epoch."""

import pytest
import torch

from tests.frameworks.test_lightning import PLATEAU, SCRIPT
from tests.support.framework_jobs import Job, edited

VALIDATION = {"        pass": '        self.log("v", torch.rand(()), sync_dist=True)'}
MEAN = 'self.log("v", loss, on_step=False, on_epoch=True, sync_dist=True)\n        return loss'
BY_STEP = VALIDATION | {
    '"interval": "step"': '"monitor": "v", "interval": "step"',
    "gradient_clip_val=1.0": "val_check_interval=1",
}
LONG_EPOCH = VALIDATION | {
    "max_steps=4, limit_train_batches=2": "max_steps=6, limit_train_batches=5, val_check_interval=3"
}
BY_BATCH, BY_VALIDATION = "every_n_train_steps=1", "save_on_train_epoch_end=False"
#: When a job saves, the step that it restarts from, and its score. Most epochs have two steps.
CASES = {
    "an epoch's last batch": (BY_BATCH, 2, VALIDATION),
    "within an epoch": (BY_BATCH, 1, VALIDATION),
    "a mean over training": (BY_BATCH, 2, {"return loss": MEAN}),
    "within such a mean": (BY_BATCH, 1, {"return loss": MEAN}),
    "after an epoch's last validation": (BY_BATCH, 4, LONG_EPOCH),
    "by steps, before a validation": (BY_BATCH, 1, BY_STEP),
    "by steps, after a validation": (BY_VALIDATION, 1, BY_STEP),
}


@pytest.mark.parametrize("case", CASES)
def test_a_restart_has_the_unbroken_jobs_scheduler_and_bits(tmp_path, service, case):
    when, step, edits = CASES[case]
    saves = f"""max_steps=4, limit_train_batches=2,
    callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{{step}}", save_top_k=-1, {when}
    ),"""
    script = edited(SCRIPT, tmp_path, PLATEAU | {"max_epochs=4,": saves} | edits)
    job, out = Job(tmp_path, service, script, ranks=1), tmp_path / "out"
    for given in "", str(out / f"step={step}.ckpt"):
        assert job.train(out, ACCUMULATE="1", REPLAYAUDIT_RESUME=given)[0].error == ""
    last = 6 if edits is LONG_EPOCH else 4
    unbroken, restarted = (torch.load(out / f"step={last}{each}.ckpt") for each in ("", "-v1"))
    assert unbroken["lr_schedulers"][0]["last_epoch"]
    for key in "epoch", "lr_schedulers":
        assert restarted[key] == unbroken[key]
    torch.testing.assert_close(restarted["state_dict"], unbroken["state_dict"], rtol=0, atol=0)
