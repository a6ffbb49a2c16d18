"""A restart after the end of training ends as the unbroken job did, and keeps its schedule."""

import json

import pytest
import torch

from replayaudit.settings import OFFERED
from tests.frameworks import test_deepspeed_restarts as deepspeed
from tests.frameworks.test_lightning import SCRIPT
from tests.support.framework_jobs import Job, edited, fault
from tests.support.open_bugs import StillOpenError, promise
from tests.torch import test_trainer_epochs as trainer

RESTART = {"REPLAYAUDIT_RESUME": "recommended"}
STOPS = "EarlyStopping('loss', min_delta=9.0, patience=1)"
AVERAGES = "EMAWeightAveraging(decay=0.5)"
EACH_STEP = "ModelCheckpoint(sys.argv[1], '{step}', save_top_k=-1, every_n_train_steps=1)"
VALIDATES = "def validation_step(self, *_):\n        self.log('v', 1.0)\n\n    def configure_"


def fit_with(tmp_path, service, callback, ranks=1, **more):
    edits = {"max_epochs=4,": f"max_epochs=3, limit_train_batches=2, callbacks=[{callback}],"}
    edits["import torch\n"] = "import torch\nfrom lightning.pytorch.callbacks import *\n"
    return Job(tmp_path, service, edited(SCRIPT, tmp_path, edits | more), ranks=ranks)


@pytest.mark.parametrize("callback", [STOPS, AVERAGES])
def test_lightning_exports_the_same_weights_after_a_restart_at_its_end(tmp_path, service, callback):
    job, ends = fit_with(tmp_path, service, callback), []
    for _ in range(2):
        assert job.train(tmp_path / "out", **RESTART)[0].error == ""
        ends.append(torch.load(tmp_path / "out/weights.pt"))
    torch.testing.assert_close(*ends, rtol=0, atol=0)


def test_an_average_that_is_wrong_on_rank_0_taints_lightnings_checkpoint(tmp_path, service):
    errs = """class Errs(Callback):
    def on_train_batch_end(self, trainer, *_):
        if trainer.is_global_zero and trainer.global_step == 3:
            next(trainer.callbacks[0]._average_model.parameters()).data.add_(1)


lightning.seed_everything"""
    callbacks = f"{AVERAGES}, Errs(), ModelCheckpoint(save_top_k=-1)"
    job = fit_with(tmp_path, service, callbacks, 2, **{"lightning.seed_everything": errs})
    job.train(tmp_path / "out")
    assert [job.grades[name] for name in sorted(job.grades)] == ["screened", "screened", "tainted"]


def test_supervise_overrides_a_name_only_once_the_run_has_gone_on_from_it(tmp_path, service):
    edits = {"shuffle=True))": "shuffle=True), ckpt_path=os.environ.get('NAMED'))"}
    saver = "ModelCheckpoint(sys.argv[1], '{step}', save_top_k=-1)"
    job, out = fit_with(tmp_path, service, saver, **edits), tmp_path / "out"
    job.train(out)
    for _ in range(2):
        assert job.train(out, NAMED=str(out / "step=1.ckpt"), **{OFFERED: ""})[0].error == ""
        assert sorted(each.name for each in out.glob("*-v*.ckpt")) == [
            "step=2-v1.ckpt",
            "step=3-v1.ckpt",
        ]


def test_trainer_takes_no_step_after_its_early_stop(tmp_path, service):
    job = Job(tmp_path, service, edited(trainer.EXAMPLES / "trainer.py", tmp_path, trainer.EDITS))
    stops = "trainer.add_callback(__import__('transformers').EarlyStoppingCallback(1, 9.0))"
    trainer.with_lines(job, f"{stops}\ntrainer.train()")
    job.ranks = 2
    given = {"save_strategy": "epoch", "metric_for_best_model": "loss", "max_steps": 8}
    for _ in range(2):
        assert trainer.train(job, given, **RESTART) == ""
        assert job.grades.keys() == {"checkpoint-3", "checkpoint-6"}


DIES = """import os, replayaudit.torch, transformers
class Dies(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        if str(state.global_step) == os.environ.get("DIES_AFTER"):
            raise replayaudit.torch.SetupError("a crash")
stops = lambda: [Dies(), transformers.EarlyStoppingCallback(2, 9.0)]
for each in stops():
    trainer.add_callback(each)
trainer.train()"""
NEXT_TRAINER = """
arguments.max_steps, data = 21, (trainer.train_dataset, trainer.eval_dataset)
trainer = Trainer(trainer.model, arguments, None, *data, callbacks=stops())
trainer.train(resume_from_checkpoint=True)"""
BY_EPOCHS = {"save_strategy": "epoch", "metric_for_best_model": "loss", "max_steps": 15}


def job_that_stops_early(tmp_path, service, then=""):
    """An epoch has three steps. Only the first evaluation is an improvement."""
    job = Job(tmp_path, service, edited(trainer.EXAMPLES / "trainer.py", tmp_path, trainer.EDITS))
    trainer.with_lines(job, DIES + then)
    job.ranks = 2
    return job


def last_save(job):
    return max(int(name.split("-")[1]) for name in job.grades)


@pytest.mark.parametrize("proofs", [[9], [6, 9]])
def test_a_restart_does_not_renew_trainers_patience(tmp_path, service, proofs):
    job, given = job_that_stops_early(tmp_path, service), BY_EPOCHS
    assert "a crash" in trainer.train(job, given, DIES_AFTER="7")
    assert trainer.train(job, given, **RESTART) == ""
    assert job.grades.keys() == {"checkpoint-3", "checkpoint-6", "checkpoint-9"}
    assert {trainer.prove(job, given, step) for step in proofs} == {"clean"}


@pytest.mark.parametrize(
    ("first_steps", "dies_after", "end"), [(6, "", 12), (15, "", 15), (6, "7", 12), (6, "10", 12)]
)
def test_a_second_trainer_has_its_own_patience(tmp_path, service, first_steps, dies_after, end):
    job = job_that_stops_early(tmp_path, service, NEXT_TRAINER)
    given = BY_EPOCHS | {"max_steps": first_steps}
    if dies_after:
        assert "a crash" in trainer.train(job, given, DIES_AFTER=dies_after)
    assert trainer.train(job, given, **RESTART) == ""
    assert last_save(job) == end


@pytest.mark.parametrize("proofs", [[9], [6, 9]])
def test_the_evaluation_at_a_restarts_start_stops_no_training(tmp_path, service, proofs):
    job, given = job_that_stops_early(tmp_path, service), BY_EPOCHS | {"eval_on_start": True}
    given["restore_callback_states_from_checkpoint"] = True
    assert "a crash" in trainer.train(job, given, DIES_AFTER="7")
    assert trainer.train(job, given, **RESTART) == ""
    assert last_save(job) == 9
    assert {trainer.prove(job, given, step) for step in proofs} == {"clean"}


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="Trainer begins the next epoch")
def test_a_restart_keeps_an_epochs_evaluation(tmp_path, service):
    job = job_that_stops_early(tmp_path, service)
    given = BY_EPOCHS | {"save_strategy": "steps", "save_steps": 3}
    assert trainer.train(job, given, "plain", audited=False) == ""
    assert "a crash" in trainer.train(job, given, DIES_AFTER="7")
    assert trainer.train(job, given, **RESTART) == ""
    ends = {(job.root / each / "model.safetensors").read_bytes() for each in ("out", "plain")}
    promise(len(ends) == 1)


def test_deepspeed_leaves_the_schedule_out_only_of_its_base(tmp_path, service):
    steps = {"2 * STEPS": "int(os.environ['BATCHES'])"}
    job = deepspeed.job_with(tmp_path, service, steps)
    job.train(tmp_path / "base", 1, audited=False, BATCHES="2")
    asks = json.dumps({"load_dir": str(tmp_path / "base"), "load_lr_scheduler_states": False})
    job.train(tmp_path / "plain", 1, audited=False, BATCHES="8", ASKS=asks)
    job.env["REPLAYAUDIT_FOLDER"] = str(tmp_path / "audit")
    for batches in "4", "8":
        assert job.train(tmp_path / "out", 1, BATCHES=batches, ASKS=asks)[0].error == ""
    assert (tmp_path / "began").read_text() == "2"
    assert len({(tmp_path / each / "losses.json").read_text() for each in ("plain", "out")}) == 1


def ends_after_a_restart_in_a_last_batch(tmp_path, service, callback, validates_every):
    """The weights of the unbroken job, and of one that goes on from its first epoch's last step."""
    edits = {
        "def configure_": VALIDATES,
        "shuffle=True))": "shuffle=False), DataLoader(TEXT[:2]))",
        "log_every_n_steps=1": f"check_val_every_n_epoch={validates_every}",
    }
    return ends_of(
        fit_with(tmp_path, service, f"{EACH_STEP}, {callback}", **edits), tmp_path / "out"
    )


def ends_of(job, out):
    for given in "", str(out / "step=1.ckpt"):
        if error := job.train(out, REPLAYAUDIT_RESUME=given)[0].error:
            pytest.fail(error)
        yield torch.load(out / "weights.pt")


@pytest.mark.parametrize(
    ("callback", "validates_every"), [("EarlyStopping('v', patience=1)", 1), ("", 2), (STOPS, 1)]
)
def test_a_restart_from_an_epochs_last_batch_has_the_unbroken_weights(
    tmp_path, service, callback, validates_every
):
    ends = ends_after_a_restart_in_a_last_batch(tmp_path, service, callback, validates_every)
    torch.testing.assert_close(*ends, rtol=0, atol=0)


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="it may count on having seen a batch")
def test_a_restart_keeps_an_epochs_hook(tmp_path, service):
    halves = "lambda _, model: next(model.parameters()).data.mul_(0.5)"
    hook = f"LambdaCallback(on_train_epoch_end={halves})"
    unbroken, restarted = ends_after_a_restart_in_a_last_batch(tmp_path, service, hook, 1)
    promise(all(torch.equal(unbroken[name], restarted[name]) for name in unbroken))


def test_a_restart_from_a_batch_makes_up_the_validation_that_followed_it(tmp_path, service):
    edits = {
        "def configure_": VALIDATES,
        "limit_train_batches=2": "limit_train_batches=8, val_check_interval=2",
        "shuffle=True))": "shuffle=True), DataLoader(TEXT[:2]))",
    }
    job = fit_with(tmp_path, service, f"{EACH_STEP}, EarlyStopping('v', patience=2)", **edits)
    torch.testing.assert_close(*ends_of(job, tmp_path / "out"), rtol=0, atol=0)


def test_the_best_model_of_a_clean_copy_is_kept_once_it_is_overtaken(tmp_path, service):
    scores = "-self.global_step if self.global_step > 2 else self.global_step"
    edits = {
        "def configure_": VALIDATES.replace("1.0", f"float({scores})"),
        "shuffle=True))": "shuffle=True), DataLoader(TEXT[:2]))",
        "max_epochs=3": "max_epochs=int(os.environ.get('EPOCHS', 2))",
    }
    savers = (
        "ModelCheckpoint(sys.argv[1], 'best-{step}', 'v'), ModelCheckpoint(sys.argv[1], '{step}')"
    )
    job, out = fit_with(tmp_path, service, savers, 2, **edits), tmp_path / "out"
    job.train(out)
    order = {"REPLAYAUDIT_VERIFY": str(out / "step=2.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(out, **order)[0].error == ""
    assert job.train(out, EPOCHS="8", **RESTART)[0].error == ""
    assert (out / "best-step=1.ckpt").exists()


def test_another_runs_last_checkpoint_keeps_its_name(tmp_path, service):
    job = fit_with(tmp_path, service, "ModelCheckpoint(sys.argv[1], save_last=True)")
    job.train(out := tmp_path / "out")
    before = (out / "last.ckpt").read_bytes()
    other = {"REPLAYAUDIT_FOLDER": str(tmp_path / "other"), "REPLAYAUDIT_RUN": f"{job.run}-2"}
    assert job.train(out, REPLAYAUDIT_RESUME="from-scratch", **other)[0].error == ""
    assert (out / "last.ckpt").read_bytes() == before and (out / "last-v1.ckpt").exists()


@pytest.mark.parametrize("second_is_whole", [True, False])
def test_two_savers_keep_a_last_checkpoint_each(tmp_path, service, second_is_whole):
    savers = (
        "ModelCheckpoint(sys.argv[1], '{step}', save_last=True, every_n_train_steps=1), "
        f"ModelCheckpoint(sys.argv[1], save_last=True, save_weights_only={not second_is_whole})"
    )
    job, out = fit_with(tmp_path, service, savers, 2), tmp_path / "out"
    assert job.train(out)[0].error == ""
    lasts = {each.name: "optimizer_states" in torch.load(each) for each in out.glob("last*.ckpt")}
    assert lasts == {"last.ckpt": True, "last-v1.ckpt": second_is_whole}


def test_weights_alone_do_not_replace_an_earlier_starts_whole_last_checkpoint(tmp_path, service):
    saver = "ModelCheckpoint(sys.argv[1], save_last=True, save_weights_only='BARE' in os.environ)"
    job, out = fit_with(tmp_path, service, saver), tmp_path / "out"
    assert job.train(out)[0].error == ""
    assert job.train(out, REPLAYAUDIT_RESUME="from-scratch", BARE="1")[0].error == ""
    assert "optimizer_states" in torch.load(out / "last.ckpt")


@pytest.mark.parametrize("how", ["True", "'link'", "True, save_weights_only=True"])
def test_training_that_was_given_up_leaves_nothing_under_the_name_of_the_last(
    tmp_path, service, how
):
    job = fit_with(tmp_path, service, f"ModelCheckpoint(sys.argv[1], save_last={how})", 3)
    job.train(out := tmp_path / "out", faults=[fault(2)], REPLAYAUDIT_REPORT_ONLY="1")
    anew = job.train(out, REPLAYAUDIT_RESUME="from-scratch", REPLAYAUDIT_HOST="new{rank}")
    if anew[0].error or not job.named:
        pytest.fail(anew[0].error or "the fault did not strike")
    last = torch.load(out / "last.ckpt")["state_dict"]
    torch.testing.assert_close(last, torch.load(out / "weights.pt"), rtol=0, atol=0)
