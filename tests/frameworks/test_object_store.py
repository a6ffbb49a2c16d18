"""Lightning and TorchTitan keep their checkpoints, and the audit its folder, on an S3 server."""

import torch

from tests.frameworks.test_titan import Titan
from tests.support import store as s3
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault

OUTPUT = "s3://bucket/out"
store = s3.store


def test_lightning_names_a_chip_and_goes_on_from_a_proved_copy(tmp_path, store, service):
    saver = f"lightning.pytorch.callbacks.ModelCheckpoint('{OUTPUT}', save_last=True)"
    edits = {"max_epochs=4,": f"max_epochs=4, callbacks=[{saver}],"}
    edits["default_root_dir=sys.argv[1]"] = f"default_root_dir='{OUTPUT}'"
    job = Job(tmp_path, service, edited(EXAMPLES / "lightning_fit.py", tmp_path, edits))

    def errors(**how):
        return {each.error for each in job.train(tmp_path, **store.variables, **how)}

    assert errors(faults=[fault(8)]) == {"StoppedError: replays went against h1/cpu1"}
    assert (job.named, job.grades["epoch=1-step=6.ckpt"]) == ([("h1/cpu1", 8)], "screened")
    target = f"{OUTPUT}/epoch=1-step=6.ckpt"
    before = store.client.ls(OUTPUT, detail=True)
    assert errors(REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}") == {""}
    files = [each for each in store.client.ls(OUTPUT, detail=True) if each["type"] == "file"]
    assert files == [each for each in before if each["type"] == "file"]
    clean = f"{OUTPUT}/replayaudit/attempt-1-step-6-verified/epoch=1-step=6.ckpt\n"
    assert service.command("resume", OUTPUT).stdout == clean

    assert errors(REPLAYAUDIT_HOST="new{rank}", REPLAYAUDIT_RESUME="recommended") == {""}
    with store.client.open(service.offer(OUTPUT)) as file:
        assert torch.load(file, weights_only=False)["global_step"] == 12


def test_titan_names_a_chip_and_goes_on_from_a_proved_copy(tmp_path, store, service):
    job = Titan(tmp_path, service)
    job.env |= store.variables | {"REPLAYAUDIT_FOLDER": f"{OUTPUT}/replayaudit"}
    job.recipe |= {"checkpointer.folder": f"{OUTPUT}/saves", "checkpointer.async_mode": "async"}
    assert job.errors(faults=[fault(4)]) == {"StoppedError: replays went against h1/cpu1"}
    assert (job.named, service.offer(OUTPUT)) == ([("h1/cpu1", 4)], f"{OUTPUT}/saves/step-3")
    assert job.errors(REPLAYAUDIT_VERIFY=service.offer(OUTPUT), REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["step-3"] == "clean"
    assert job.errors(REPLAYAUDIT_HOST="new{rank}") == {""}
    assert service.offer(OUTPUT) == f"{OUTPUT}/saves/step-6"
