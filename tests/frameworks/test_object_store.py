"""Lightning and TorchTitan keep their checkpoints, and the audit its folder, on an S3 server."""

import io
import subprocess

import pytest
import torch

from replayaudit.record.files import entries_in, files_in, read_file
from replayaudit.storage import place_of
from replayaudit.torch.state.formats import read_distributed, read_metadata
from tests.frameworks.test_lightning import ONE_NAME
from tests.frameworks.test_titan import Titan
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.service import BINARY, DOUBTFUL, GO_ON

SLOW = pytest.mark.slow
STOPPED = {"StoppedError: replays went against h1/cpu1"}


def test_lightning_names_a_chip_and_goes_on_from_a_proved_copy(tmp_path, store, service):
    url = store.url
    saver = f"lightning.pytorch.callbacks.ModelCheckpoint('{url}', save_last=True)"
    edits = {"max_epochs=4,": f"max_epochs=4, callbacks=[{saver}] * ('s3' in sys.argv[2]),"}
    edits["default_root_dir=sys.argv[1]"] = "default_root_dir=sys.argv[2]"
    job = Job(tmp_path, service, edited(EXAMPLES / "lightning_fit.py", tmp_path, edits))

    def errors(**how):
        return {each.error for each in job.train(tmp_path, url, **store.variables, **how)}

    assert errors(faults=[fault(8)]) == STOPPED
    assert (job.named, job.grades["epoch=1-step=6.ckpt"]) == ([("h1/cpu1", 8)], "screened")
    before = entries_in(url)
    assert errors(REPLAYAUDIT_VERIFY=f"{url}/epoch=1-step=6.ckpt", REPLAYAUDIT_HOST="v{rank}") == {
        ""
    }
    assert entries_in(url) == before
    clean = f"{url}/replayaudit/attempt-1-step-6-verified/epoch=1-step=6.ckpt\n"
    assert service.command("resume", job.run).stdout == clean

    assert errors(REPLAYAUDIT_HOST="new{rank}", REPLAYAUDIT_RESUME="recommended") == {""}
    saved = torch.load(io.BytesIO(read_file(place_of(service.offer(job.run)))), weights_only=False)
    job.train(tmp_path, tmp_path / "plain", audited=False)
    fault_free = torch.load(tmp_path / "weights.pt")
    assert saved["global_step"] == 12
    assert all(torch.equal(saved["state_dict"][name], each) for name, each in fault_free.items())


def test_titan_saves_on_a_store_and_restarts_from_there(tmp_path, store, service):
    job = titan_on(store, tmp_path, service)
    assert job.errors({"training.steps": 4}) == {""}
    assert job.errors(REPLAYAUDIT_HOST="new{rank}") == {""}
    assert job.grades == {"step-3": "screened", "step-6": "screened"}
    assert files_in(store.url / "saves/step-8/replayaudit-weights")


def titan_on(store, root, service):
    job = Titan(root, service)
    job.env |= store.variables | {"REPLAYAUDIT_FOLDER": f"{store.url}/replayaudit"}
    job.recipe |= {"checkpointer.folder": f"{store.url}/saves", "checkpointer.async_mode": "async"}
    return job


@pytest.mark.slow
def test_titan_names_a_chip_and_goes_on_from_a_proved_copy(tmp_path, store, service):
    job, saves = Titan(tmp_path, service), store.url / "saves"
    assert job.errors(audited=False) == {""}
    fault_free = weights_in(job.output / "checkpoint/step-8")

    job = titan_on(store, tmp_path, service)
    assert job.errors(faults=[fault(4)]) == STOPPED
    assert (job.named, service.offer(job.run)) == ([("h1/cpu1", 4)], f"{saves}/step-3")
    assert job.errors(REPLAYAUDIT_VERIFY=f"{saves}/step-3", REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["step-3"] == "clean"
    assert job.errors(REPLAYAUDIT_HOST="new{rank}") == {""}
    assert service.offer(job.run) == f"{saves}/step-6"
    assert weights_in(saves / "step-8") == fault_free


def weights_in(folder):
    parts, entries = read_distributed(folder), read_metadata(folder).state_dict_metadata.items()
    return {k: parts[k]([0] * len(e.size), list(e.size)).numpy().tobytes() for k, e in entries}


TAKES_WEIGHTS = """model = LanguageModel()
if base := os.environ.get("BASE"):
    model = LanguageModel.load_from_checkpoint(base)
else:
    model.load_state_dict(torch.load(os.environ["OWN"]))
"""


def lightning_on(store, root, service, edits, ranks=3):
    """The script's argument is its root, and its logger's too."""
    root.mkdir(exist_ok=True)
    edits = {'f"{sys.argv[1]}/weights.pt"': repr(f"{root}/weights.pt")} | edits
    job = Job(root, service, edited(EXAMPLES / "lightning_fit.py", root, edits), ranks=ranks)
    job.env |= store.variables
    return job


def errors_of(job, *args, **how):
    return {each.error for each in job.train(*args, **how)}


@pytest.mark.slow
def test_lightnings_retention_spares_the_good_checkpoint_and_heirs_inherit_a_taint(
    tmp_path, store, service
):
    export = f"trainer.save_checkpoint('{store.url}/final.ckpt', True)\nif trainer.is_global_zero:"
    job = lightning_on(store, tmp_path, service, {"if trainer.is_global_zero:": export})
    how = {"faults": [fault(5, output="weight_grad")], "REPLAYAUDIT_REPORT_ONLY": "1"}
    assert errors_of(job, store.url / "first", **how) == {""}
    saves = store.url / "first/lightning_logs/version_0/checkpoints"
    kept = [each.name for each in files_in(saves, "*.ckpt")]
    assert kept == ["epoch=0-step=3.ckpt", "epoch=3-step=12.ckpt"]
    assert [job.grades[name] for name in kept] == ["screened", "tainted"]

    edits = {"model = LanguageModel()\n": TAKES_WEIGHTS, "max_epochs=4": "max_steps=1"}
    sources = [
        {"BASE": str(saves / kept[1])},
        {"BASE": str(store.url / "final.ckpt")},
        {"OWN": str(tmp_path / "weights.pt")},
    ]
    for number, source in enumerate(sources):
        heir = lightning_on(store, tmp_path / str(number), service, edits, ranks=1)
        heir.env |= {"REPLAYAUDIT_HOST": "new"}
        assert errors_of(heir, store.url / str(number), **source) == {""}
        assert set(heir.grades.values()) == {"tainted"}


@pytest.mark.slow
def test_lightning_overwrites_no_good_checkpoint_on_a_store(tmp_path, store, service):
    job = lightning_on(store, tmp_path, service, {"trainer = lightning.Trainer(": ONE_NAME})
    job.train(store.url, audited=False)
    unaudited = read_file(store.url / "last.ckpt")
    assert all("but its folder holds" in each for each in errors_of(job, store.url))
    assert (
        errors_of(job, store.url, faults=[fault(8)], REPLAYAUDIT_RESUME="from-scratch") == STOPPED
    )
    [before] = files_in(store.url / "replayaudit-previous", "before-*")
    assert read_file(before / "last.ckpt") == unaudited
    assert "/replayaudit-previous/step-6-" in service.offer(job.run)
    assert errors_of(job, store.url, REPLAYAUDIT_HOST="new{rank}", **GO_ON | DOUBTFUL) == {""}
    assert service.offer(job.run) == f"{store.url}/last.ckpt"


@pytest.mark.slow
def test_titans_initial_load_from_a_store_inherits_a_taint(tmp_path, store, service):
    job = titan_on(store, tmp_path, service)
    recipe = {"training.steps": 1, "checkpointer.last_save_model_only": False}
    faults = [fault(1, output="weight_grad", bits=[24])]
    assert job.errors(recipe, faults=faults, REPLAYAUDIT_REPORT_ONLY="1") == {""}
    recipe |= {"training.steps": 2, "checkpointer.initial_load_path": f"{store.url}/saves/step-1"}
    for model_only in False, True:
        (new := tmp_path / str(model_only)).mkdir()
        other, how = Titan(new, service), {"checkpointer.initial_load_model_only": model_only}
        assert other.errors(recipe | how, REPLAYAUDIT_HOST="new{rank}", **store.variables) == {""}
        assert other.grades == {"step-2": "tainted"}


@pytest.mark.slow
def test_titan_may_save_on_a_store_and_leave_the_runs_folder_and_service_on_its_disk(
    tmp_path, store
):
    job = Titan(tmp_path, None)
    del job.env["REPLAYAUDIT_SERVICE"], job.env["REPLAYAUDIT_SPOOL"]
    job.env |= store.variables
    job.recipe |= {"checkpointer.folder": f"{store.url}/", "checkpointer.interval": 1}
    job.recipe |= {"checkpointer.keep_latest_k": 2, "checkpointer.last_save_model_only": False}
    assert job.errors({"training.steps": 5}) == {""}
    assert job.errors() == {""}
    said = subprocess.run([BINARY, "resume", job.output, "--accept=screened"], capture_output=True)
    assert said.stdout.decode() == f"{store.url}/step-8\n", said.stderr
    assert not files_in(store.url / "step-2")


@pytest.mark.parametrize(
    ("failing", "mode", "grades"),
    [
        ("step-3", "async", {"step-3": "tainted", "step-4": "screened"}),
        *(
            pytest.param("step-4", mode, {"step-3": "screened", "step-4": "tainted"}, marks=SLOW)
            for mode in ("async", "disabled")
        ),
    ],
    ids=["the save before", "the rescue", "a synchronous rescue"],
)
def test_an_upload_that_fails_hides_neither_titans_alarm_nor_a_later_rescue(
    tmp_path, store, service, failing, mode, grades
):
    store.trouble = lambda e: 403 if f"saves/{failing}/__1" in e.key and e.method == "PUT" else None
    job = titan_on(store, tmp_path, service)
    assert job.errors({"checkpointer.async_mode": mode}, faults=[fault(5)]) == STOPPED
    assert (job.named, job.grades) == ([("h1/cpu1", 5)], grades)
