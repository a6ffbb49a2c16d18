"""A stock script for Lightning, under the launcher. It has 4 epochs of 3 steps."""

import csv
import json
import shutil

import pytest
import torch

from replayaudit.record.folder import RunFolder
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.proofs import files_in, verify_by_command
from tests.support.service import DOUBTFUL, GO_ON

SCRIPT = EXAMPLES / "lightning_fit.py"
#: Its checkpoints lack the position in their epoch, as an earlier release's do.
NO_POSITION = {"REPLAYAUDIT_CHECK_DATA": "0"}


def logged(output, version=0):
    with open(output / "lightning_logs" / f"version_{version}" / "metrics.csv") as file:
        return list(csv.DictReader(file))


def outcome(output, endings, version=0):
    """The final weights, and what was logged but the audit's own figures."""
    assert {each.error for each in endings} == {""}
    weights = {name: each.tolist() for name, each in torch.load(output / "weights.pt").items()}
    rows = logged(output, version)
    return weights, [{k: v for k, v in row.items() if not k.startswith("audit_")} for row in rows]


@pytest.fixture(scope="module")
def unaudited(tmp_path_factory):
    root = tmp_path_factory.mktemp("unaudited")
    return outcome(root, Job(root, None, SCRIPT).train(root, audited=False))


def test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state(
    tmp_path, service, unaudited
):
    job, output = Job(tmp_path, service, SCRIPT), tmp_path / "out"
    for ending in job.train(output, faults=[fault(5)]):
        assert ending.error == "StoppedError: replays went against h1/cpu1"
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades == {"epoch=0-step=3.ckpt": "screened"}

    weights, rows = outcome(
        output, job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **GO_ON), version=1
    )
    assert (weights, rows) == (unaudited[0], unaudited[1][4:])
    assert job.grades["epoch=3-step=12.ckpt"] == "screened"
    assert not list(output.glob("**/epoch=1-step=6.ckpt*"))
    last = logged(output, version=1)[-2]
    assert float(last["audit_certified_step"]) >= 3 and 0.5 < float(last["audit_coverage"]) <= 1


def test_a_repair_leaves_no_trace_and_is_proved(tmp_path, service, unaudited):
    job, output = Job(tmp_path, service, SCRIPT), tmp_path / "out"
    endings = job.train(output, faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair")
    assert job.named == [("h1/cpu1", 5)]
    assert outcome(output, endings) == unaudited

    before, [target] = files_in(output), output.glob("**/epoch=3-step=12.ckpt")
    endings = job.train(output, REPLAYAUDIT_VERIFY=str(target), REPLAYAUDIT_HOST="v{rank}")
    assert ({each.error for each in endings}, files_in(output)) == ({""}, before)
    assert job.grades[target.name] == "clean"


def test_a_step_may_have_only_one_micro_batch(tmp_path, service):
    """The optimizer's step then begins before the gradient does."""
    job, plain, audited = Job(tmp_path, service, SCRIPT), tmp_path / "plain", tmp_path / "out"
    expected = outcome(plain, job.train(plain, audited=False, ACCUMULATE="5"))
    assert outcome(audited, job.train(audited, ACCUMULATE="5")) == expected


#: Ways for the loop to change what a step's second micro-batch computes.
BETWEEN_MICRO_BATCHES = {
    "a running mean": """
        return loss * self.mean

    def on_train_batch_end(self, outputs, *_):
        self.mean.lerp_(outputs["loss"], 0.1)
""",
    "a counter that no replay can put back": """
        return loss * (1 + self.trainer.fit_loop.total_batch_idx)
""",
}


@pytest.mark.parametrize("way", BETWEEN_MICRO_BATCHES)
def test_a_step_that_a_rerun_would_get_wrong_is_not_repaired(tmp_path, service, way):
    edits = {"__init__()\n": "__init__()\n        self.mean = torch.ones(())\n"}
    edits["\n        return loss\n"] = BETWEEN_MICRO_BATCHES[way]
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits))
    for ending in job.train(tmp_path / "out", faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair"):
        assert ending.error.startswith("StoppedError")
    assert job.named == [("h1/cpu1", 5)]


def test_a_healthy_job_that_reads_the_trainers_count_trains_and_is_proved(tmp_path, service):
    edits = {
        "\n        return loss\n": BETWEEN_MICRO_BATCHES["a counter that no replay can put back"]
    }
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    expected = outcome(tmp_path / "plain", job.train(tmp_path / "plain", audited=False))
    assert outcome(output, job.train(output)) == expected
    [target] = output.glob("**/epoch=3-step=12.ckpt")
    endings = job.train(output, REPLAYAUDIT_VERIFY=str(target), REPLAYAUDIT_HOST="v{rank}")
    assert ({each.error for each in endings}, job.grades[target.name]) == ({""}, "clean")


#: It counts its calls, and asks the trainer for another callback.
MASKED = """
class Mask(lightning.Callback):
    calls = 0

    def on_after_backward(self, trainer, module):
        self.calls += 1
        assert trainer.checkpoint_callback and self.calls < 2 + trainer.fit_loop.total_batch_idx
        module.llama.lm_head.weight.grad[:64].zero_()


lightning.seed_everything(0)"""


def test_no_step_is_applied_without_what_a_callback_does_to_the_gradient(tmp_path, service):
    """Reruns leave the callback out. So a fault stops the job, whose restart has the same bits."""
    edits = {
        "\nlightning.seed_everything(0)": MASKED,
        "max_epochs=4": "callbacks=[Mask()],\nmax_epochs=2",
    }
    job, plain = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "plain"
    expected = outcome(plain, job.train(plain, audited=False))[0]
    for ending in job.train(tmp_path / "out", faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair"):
        assert ending.error.startswith("StoppedError")
    assert job.named == [("h1/cpu1", 5)]
    how = {"REPLAYAUDIT_HOST": "new{rank}", "REPLAYAUDIT_REPLAY_SHARE": "1", **DOUBTFUL}
    endings = job.train(output := tmp_path / "out", **how, **GO_ON)
    assert outcome(output, endings, version=1)[0] == expected


#: Lightning's own average of the weights. The original run may get it wrong, on all ranks alike.
AVERAGED = """
class Average(lightning.pytorch.callbacks.EMAWeightAveraging):
    def on_train_batch_end(self, trainer, *args):
        super().on_train_batch_end(trainer, *args)
        if "ERRS" in os.environ and trainer.global_step == 4:
            next(self._average_model.parameters()).data[0, 0] += float(os.environ["ERRS"])

    def state_dict(self):
        return super().state_dict() | {"text": str(os.environ.get("ERRS") == "0")}

trainer = lightning.Trainer(
    callbacks=[Average()],
"""


@pytest.mark.parametrize(
    ("errs", "part"), [({}, ""), ({"ERRS": "1e-3"}, "its average.llama"), ({"ERRS": "0"}, ".text")]
)
def test_a_proof_covers_what_a_callback_saves(tmp_path, service, errs, part):
    job = Job(
        tmp_path, service, edited(SCRIPT, tmp_path, {"trainer = lightning.Trainer(": AVERAGED})
    )
    output = tmp_path / "out"
    assert {each.error for each in job.train(output, **errs)} == {""}
    [target] = output.glob("**/epoch=3-step=12.ckpt")
    [ending, *_] = job.train(output, REPLAYAUDIT_VERIFY=str(target), REPLAYAUDIT_HOST="v{rank}")
    assert part in ending.error if errs else not ending.error
    assert job.grades[target.name] == ("screened" if errs else "clean")


def test_retention_spares_the_last_good_checkpoint(tmp_path, service):
    job, output = Job(tmp_path, service, SCRIPT), tmp_path / "out"
    faults = [fault(5, output="weight_grad")]
    endings = job.train(output, faults=faults, REPLAYAUDIT_REPORT_ONLY="1")
    assert ({each.error for each in endings}, job.named) == ({""}, [("h1/cpu1", 5)])
    assert job.grades["epoch=3-step=12.ckpt"] == "tainted"
    kept = sorted(each.name for each in output.glob("**/*.ckpt"))
    assert kept == ["epoch=0-step=3.ckpt", "epoch=3-step=12.ckpt"]


ONE_NAME = """trainer = lightning.Trainer(
    callbacks=[lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "last", enable_version_counter=False, save_on_exception=True
    )],"""


def test_a_save_on_the_audits_own_stop_leaves_a_resume_point(tmp_path, service):
    script = edited(SCRIPT, tmp_path, {"trainer = lightning.Trainer(": ONE_NAME})
    job, output = Job(tmp_path, service, script), tmp_path / "out"
    for ending in job.train(output, faults=[fault(8)]):
        assert ending.error == "StoppedError: replays went against h1/cpu1"
    listed = json.loads(service.command("checkpoints", job.run, "--json").stdout)["checkpoints"]
    assert next(each["step"] for each in listed if each.get("available")) == 6


def test_a_job_with_max_steps_restarts_bit_for_bit(tmp_path, service, unaudited):
    edits = {"max_epochs=4": 'max_steps=int(os.environ["STEPS"])'}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    outcome(output, job.train(output, STEPS="6"))
    assert outcome(output, job.train(output, STEPS="12", **GO_ON), version=1)[0] == unaudited[0]


#: The script changes its model after training, and saves that under the checkpoint's name.
SAVES_AFTERWARDS = """
model.half()
trainer.save_checkpoint(trainer.checkpoint_callback.best_model_path)
if trainer.is_global_zero:"""


def test_a_save_after_fit_leaves_the_certified_checkpoint_of_that_name(tmp_path, service):
    edits = {"\nif trainer.is_global_zero:": SAVES_AFTERWARDS, "max_epochs=4": "max_epochs=1"}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits))
    assert {each.error for each in job.train(tmp_path / "out")} == {""}
    offer = service.command("resume", job.run, "--accept", "screened").stdout
    assert "/replayaudit-previous/step-3-" in offer


def test_a_new_run_begins_at_step_0_beside_checkpoints_only_by_order(tmp_path, service):
    saver = "lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1])"
    edits = {"max_epochs=4": f"max_steps=2, callbacks=[{saver}]"}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1), tmp_path / "out"
    job.train(output, audited=False)
    assert "would begin at step 0, but its folder holds" in job.train(output)[0].error
    assert job.train(output, REPLAYAUDIT_RESUME="from-scratch")[0].error == ""


#: It saves after step 3, and again once the epoch's validation has drawn a random number.
SAVES_TWICE = {
    "max_epochs=4,": """max_epochs=1, callbacks=[
        lightning.pytorch.callbacks.ModelCheckpoint(filename="step", every_n_train_steps=3),
        lightning.pytorch.callbacks.ModelCheckpoint(filename="epoch"),
    ],""",
    "    def configure_optimizers": "    def validation_step(self, *_):\n        pass\n\n"
    "    def configure_optimizers",
    "shuffle=True))": "shuffle=True), DataLoader(TEXT[:1]))",
}


def test_the_second_checkpoint_of_a_step_is_compared_with_the_second_save(tmp_path, service):
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, SAVES_TWICE)), tmp_path / "out"
    assert {each.error for each in job.train(output)} == {""}
    [target] = output.glob("**/epoch.ckpt")
    endings = job.train(output, REPLAYAUDIT_VERIFY=str(target), REPLAYAUDIT_HOST="v{rank}")
    assert ({each.error for each in endings}, job.grades[target.name]) == ({""}, "clean")


def test_the_proof_of_a_steps_second_checkpoint_does_not_clear_the_first_though_they_have_one_name(
    tmp_path, service
):
    saves = """max_epochs=2, callbacks=[
        lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1] + "/a", "x", every_n_train_steps=3),
        lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1] + "/b", "x"),
    ],"""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, SAVES_TWICE | {"max_epochs=4,": saves}))
    job.train(output := tmp_path / "out", faults=[fault(5)])
    verifier = {"REPLAYAUDIT_VERIFY": str(output / "b/x.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(output, **verifier)[0].error == ""
    listed = json.loads(service.command("checkpoints", job.run, "--json").stdout)["checkpoints"]
    assert [each["path"] for each in listed if each.get("doubt")] == [str(output / "a/x.ckpt")]


def test_a_proof_that_cannot_go_on_within_an_epoch_withdraws_nothing(tmp_path, service):
    saves = """max_epochs=2, callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{step}", save_top_k=-1, every_n_train_steps=2
    ),"""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, {"max_epochs=4,": saves}))
    job.train(output := tmp_path / "out", **NO_POSITION)

    def verify(step):
        target = str(output / f"step={step}.ckpt")
        return job.train(output, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}")[0].error

    assert verify(2) == ""
    assert "was saved within an epoch" in verify(4)
    assert service.offer(job.run) == str(output / "step=6.ckpt")
    shutil.rmtree(output / "replayaudit/attempt-1-step-2-verified")
    assert verify(4) == ""


STATEFUL_LOADER = """class Loader(DataLoader):
    at = 0

    def __iter__(self):
        self.at %= len(self)
        for batch in list(super().__iter__())[self.at :]:
            self.at += 1
            yield batch

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


lightning.seed_everything"""
#: When a job saves, the step of its first checkpoint, and what else it does.
WITHIN_AN_EPOCH = {
    "a stateful loader": (
        "every_n_train_steps=2",
        2,
        {"lightning.seed_everything": STATEFUL_LOADER, "model, DataLoader": "model, Loader"},
    ),
    "work that depends on the batch": (
        "every_n_train_steps=2",
        2,
        {
            '        self.log("loss"': "        for _ in range(int(tokens.sum()) % 7):\n"
            "            loss = loss + (torch.zeros(2, 2) @ torch.ones(2, 2)).sum()\n"
            '        self.log("loss"'
        },
    ),
}


@pytest.mark.parametrize("case", WITHIN_AN_EPOCH)
def test_no_kind_of_job_loses_a_checkpoint_to_a_proof_that_cannot_go_on_within_an_epoch(
    tmp_path, service, case
):
    when, step, edits = WITHIN_AN_EPOCH[case]
    saves = f"""max_epochs=2, callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{{step}}", save_top_k=-1, {when}
    ),"""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits | {"max_epochs=4,": saves}))
    job.train(output := tmp_path / "out", **NO_POSITION)
    for each, error in (step, ""), (2 * step, "SetupError"):
        order = {"REPLAYAUDIT_VERIFY": str(output / f"step={each}.ckpt")}
        ending = job.train(output, REPLAYAUDIT_HOST="v{rank}", **order)[0]
        assert ending.error.partition(":")[0] == error
    assert "was saved within an epoch" in ending.error
    assert service.offer(job.run) == str(output / "step=6.ckpt")


@pytest.mark.parametrize("case", WITHIN_AN_EPOCH)
def test_with_default_settings_a_job_that_saves_within_an_epoch_is_proved_and_never_withdrawn(
    tmp_path, service, case
):
    verify = after_a_first_proof(tmp_path, service, *WITHIN_AN_EPOCH[case])

    def withdraws_nothing(_target):
        error = verify()
        assert service.offer(verify.run) == str(tmp_path / "out/step=6.ckpt")
        return error

    *refusals, last = verify_by_command(
        service, verify.run, tmp_path / "out/step=4.ckpt", withdraws_nothing
    )
    assert last == "" and all("was saved within an epoch" in each for each in refusals)
    assert len(refusals) == (case == "a stateful loader")


def test_a_proof_within_an_epoch_withdraws_nothing_if_a_later_step_draws(tmp_path, service):
    saves = """max_epochs=2, callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{step}", save_top_k=-1, every_n_train_steps=2
    ),"""
    edits = WITHIN_AN_EPOCH["a stateful loader"][2] | {
        "max_epochs=4,": saves,
        "attention_dropout=0.1": "attention_dropout=0.0",
        "return loss": "return loss * torch.rand(()) if self.global_step == 3 else loss",
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits))
    job.train(output := tmp_path / "out")
    for step in 2, 4:
        order = {"REPLAYAUDIT_VERIFY": str(output / f"step={step}.ckpt")}
        error = job.train(output, REPLAYAUDIT_HOST="v{rank}", **order)[0].error
    assert error.startswith("SetupError") and "was saved within an epoch" in error


def test_a_fault_in_the_first_step_after_a_copy_from_within_an_epoch_withdraws(tmp_path, service):
    saves = """max_epochs=2, callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{step}", save_top_k=-1, every_n_train_steps=3
    ),"""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, {"max_epochs=4,": saves}))
    job.train(output := tmp_path / "out")
    job.env["REPLAYAUDIT_HOST"] = "v{rank}"
    assert job.train(output, REPLAYAUDIT_VERIFY=str(output / "step=3.ckpt"))[0].error == ""
    faults = [fault(4, on_recompute="identical")]
    endings = job.train(output, faults=faults, REPLAYAUDIT_VERIFY=str(output / "step=6.ckpt"))
    assert "Checkpoints from step 4 are withdrawn" in endings[0].error


#: It saves after each epoch's steps, and then ranks the epoch by a validation. A chip may get that
#: wrong after step ERRS, by BY. If it KEEPS fewer, step 6 is the best. OWN sets the ranks apart.
SCORED = {
    "max_epochs=4,": """max_epochs=3, callbacks=[
        lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1], "any{step}", save_top_k=-1),
        lightning.pytorch.callbacks.ModelCheckpoint(
            sys.argv[1], "best{step}", "v", save_top_k=int(os.environ.get("KEEPS", 3))
        ),
    ],""",
    "    def configure_optimizers": """    def validation_step(self, tokens, _):
        errs = str(self.global_step) == os.environ.get("ERRS")
        error = float(os.environ.get("BY", -1)) if errs else 0.0
        own = self.global_rank * self.global_step * float(os.environ.get("OWN", 0))
        dip = float(self.global_step == 6 and "KEEPS" in os.environ)
        self.log("v", self.llama(tokens, labels=tokens).loss + error + own - dip)

    def on_train_end(self):
        assert "REPLAYAUDIT_VERIFY" not in os.environ, "it would publish the model"

    def configure_optimizers""",
    "shuffle=True))": "shuffle=True), DataLoader(TEXT[None, :16]))",
}


def scored_run(root, service, **fault):
    """Returns a function that verifies one of its checkpoints, and gives the error."""
    job, output = Job(root, service, edited(SCRIPT, root, SCORED)), root / "out"
    job.env |= {name: fault.pop(name) for name in ("KEEPS", "OWN") if name in fault}
    assert {each.error for each in job.train(output, **fault)} == {""}

    def verify(name, **env):
        order = {"REPLAYAUDIT_VERIFY": str(output / f"{name}.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
        error = job.train(output, **order, **env)[0].error
        assert (job.grades[f"{name}.ckpt"] == "clean") == (not error)
        return error

    return verify


def test_a_proof_compares_the_scores_of_the_best_checkpoints(tmp_path, service):
    verify = scored_run(tmp_path, service, ERRS="6")
    assert verify("anystep=3") == ""
    assert verify("beststep=6", ERRS="6") == ""  # It cannot get the score of step 3 again.
    assert "its ModelCheckpoint scores" in verify("beststep=9", ERRS="9")


def test_a_proof_compares_the_score_of_the_step_that_it_begins_at(tmp_path, service):
    verify = scored_run(tmp_path, service, ERRS="3")
    assert verify("anystep=3") == ""
    assert "a score from before the proof's start" in verify("beststep=6")
    shutil.rmtree(tmp_path / "out/replayaudit/attempt-1-step-3-verified")
    assert "its ModelCheckpoint scores" in verify("beststep=6")


def test_a_proof_misses_no_best_score_that_the_run_got_too_bad_to_keep(tmp_path, service):
    verify = scored_run(tmp_path, service, KEEPS="1", ERRS="6", BY="5")
    assert "its ModelCheckpoint scores" in verify("anystep=9")


def test_a_proof_accepts_the_lack_of_a_score_that_only_one_rank_would_keep(tmp_path, service):
    assert scored_run(tmp_path, service, KEEPS="1", OWN="1")("anystep=9") == ""


def test_a_proof_fails_on_the_lack_of_a_score_that_all_ranks_would_keep(tmp_path, service):
    assert scored_run(tmp_path, service, KEEPS="1", OWN="0.001", ERRS="6", BY="5")("anystep=9")


def test_a_healthy_run_whose_ranks_have_slightly_different_scores_is_proved(tmp_path, service):
    verify = scored_run(tmp_path, service, KEEPS="1", OWN="0.001")
    assert verify("anystep=6") == verify("anystep=9") == ""


def test_a_proof_misses_no_score_that_belongs_among_the_best_two(tmp_path, service):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, SCORED | {"epochs=3": "epochs=4"}))
    job.env |= {"KEEPS": "2", "OWN": "0.001"}
    job.train(output := tmp_path / "out", ERRS="9", BY="5")
    order = {"REPLAYAUDIT_VERIFY": str(output / "anystep=12.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert "its ModelCheckpoint scores" in job.train(output, **order)[0].error


def test_a_proof_misses_no_best_score_from_before_a_restart(tmp_path, service):
    edits = SCORED | {"epochs=3": "epochs=int(sys.argv[2])"}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2), tmp_path / "out"
    job.env |= {"KEEPS": "1", "ACCUMULATE": "3"}
    for epochs in 3, 4:
        assert job.train(output, epochs, ERRS="6", BY="5", **GO_ON)[0].error == ""
    order = {"REPLAYAUDIT_VERIFY": str(output / "anystep=12.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert "its ModelCheckpoint scores" in job.train(output, 4, **order)[0].error


def test_a_saver_that_ranks_an_old_score_by_steps_is_proved(tmp_path, service):
    """The second proof begins after the validation whose score the run ranked at step 4."""
    edits = SCORED | {'"v", save_top_k': '"v", every_n_train_steps=2, save_top_k'}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    job.train(output)
    job.env["REPLAYAUDIT_HOST"] = "v{rank}"
    for name in "anystep=3.ckpt", "anystep=9.ckpt":
        assert job.train(output, REPLAYAUDIT_VERIFY=str(output / name))[0].error == ""


def test_a_mean_over_a_restarted_epoch_withdraws_nothing(tmp_path, service):
    saves = """max_steps=int(sys.argv[2]), callbacks=[
        lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1], "mid", every_n_train_steps=2),
        lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1], "best", "loss_epoch"),
    ],"""
    edits = WITHIN_AN_EPOCH["a stateful loader"][2] | DRAWS_NOTHING | {"max_epochs=4,": saves}
    edits["__iter__(self):\n"] = "__iter__(self):\n        torch.manual_seed(0)\n"
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    job.train(output, 2)
    (output / "best.ckpt").unlink(missing_ok=True)
    assert job.train(output, 3, REPLAYAUDIT_RESUME=str(output / "mid.ckpt"))[0].error == ""
    order = {"REPLAYAUDIT_VERIFY": str(output / "best.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert "an epoch that was restarted" in job.train(output, 3, **order)[0].error


def record_no_scores():
    from replayaudit.torch.adapters import lightning_scores

    lightning_scores.Scores.record = lambda _: {}


@pytest.mark.parametrize(("errs", "error"), [("", ""), ("6", "did not record the scores")])
def test_a_checkpoint_without_recorded_scores_is_proved_unless_its_ranking_has_a_gap(
    tmp_path, service, errs, error
):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, SCORED), record_no_scores)
    job.env["KEEPS"] = "1"
    job.train(output := tmp_path / "out", ERRS=errs, BY="5")
    order = {"REPLAYAUDIT_VERIFY": str(output / "anystep=9.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    job.prepare = None
    ending = job.train(output, **order)[0]
    assert error in ending.error if error else not ending.error


def test_an_infinite_best_score_is_compared(tmp_path, service):
    verify = scored_run(tmp_path, service, KEEPS="1", ERRS="3", BY="-inf")
    assert "its ModelCheckpoint scores" in verify("anystep=6")


def test_a_score_that_ranks_share_by_chance_need_not_be_kept(tmp_path, service):
    """It is better than rank 0's first, and worse than the others'."""
    logs = 'self.log("v", 0.5 if self.global_step > 3 else 1.0 - self.global_rank)  # '
    edits = SCORED | {'self.log("v", ': logs}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    job.env["KEEPS"] = "1"
    job.train(output)
    order = {"REPLAYAUDIT_VERIFY": str(output / "anystep=9.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(output, **order)[0].error == ""


def test_a_part_of_a_loaded_model_brings_its_checkpoints_taint(tmp_path, service):
    takes = """model = LanguageModel()
if base := os.environ.get("BASE"):
    model.llama = LanguageModel.load_from_checkpoint(base).llama
"""
    edits = {"model = LanguageModel()\n": takes, "max_epochs=4": "max_epochs=1"}
    first = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits))
    faults = [fault(2, output="weight_grad")]
    first.train(tmp_path / "first", faults=faults, REPLAYAUDIT_REPORT_ONLY="1")
    [base], second = tmp_path.glob("first/**/*.ckpt"), Job(tmp_path, service, first.script)
    second.env["REPLAYAUDIT_HOST"] = "new{rank}"
    assert {each.error for each in second.train(tmp_path / "second", BASE=str(base))} == {""}
    assert first.grades == second.grades == {base.name: "tainted"}


def test_experiments_with_one_root_are_not_taken_for_one_run(tmp_path, service):
    edits = {"CSVLogger(sys.argv[1])": "CSVLogger(*sys.argv[1:])", "max_epochs=4": "max_steps=1"}
    job, root = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1), tmp_path / "out"
    assert job.train(root, "a")[0].error == ""
    assert "set REPLAYAUDIT_FOLDER" in job.train(root, "b")[0].error
    (root / "replayaudit/saves-in").unlink()  # as an older version left it
    assert "set REPLAYAUDIT_FOLDER" in job.train(root, "b")[0].error
    advised = GO_ON | {"REPLAYAUDIT_FOLDER": str(root / "replayaudit")}
    assert job.train(root, "b", **advised)[0].error == ""


#: It takes a learning rate, and perhaps a `ckpt_path`.
EXPERIMENT = {
    "max_epochs=4": "max_steps=1",
    "lr=3e-3": "lr=float(sys.argv[2])",
    "shuffle=True))": "shuffle=True), ckpt_path=os.environ.get('ASKS'))",
}
NEW = "asks for no checkpoint, like a new experiment"


def test_a_job_with_a_new_loggers_version_goes_on_only_if_it_is_told_to(tmp_path, service):
    job, root = (
        Job(tmp_path, service, edited(SCRIPT, tmp_path, EXPERIMENT), ranks=1),
        tmp_path / "o",
    )
    job.train(root, "0.1")
    first = (root / "weights.pt").read_bytes()
    assert NEW in job.train(root, "0.2")[0].error
    assert NEW in job.train(root, "0.2", REPLAYAUDIT_FOLDER=str(root / "replayaudit"))[0].error
    for told in {"ASKS": "last"}, GO_ON:
        assert job.train(root, "0.2", **told)[0].error == ""
        assert (root / "weights.pt").read_bytes() == first
    assert job.train(root, "0.2", REPLAYAUDIT_FOLDER=str(root / "second"))[0].error == ""
    assert (root / "weights.pt").read_bytes() != first


def test_a_scheduler_restarts_its_own_job_but_not_a_second_experiment(tmp_path, service):
    job, root = (
        Job(tmp_path, service, edited(SCRIPT, tmp_path, EXPERIMENT), ranks=1),
        tmp_path / "o",
    )
    job.env["TORCHELASTIC_RUN_ID"] = "none"  # as torchrun names every job by default
    job.train(root, "0.1")
    assert job.train(root, "0.1", TORCHELASTIC_RESTART_COUNT="1")[0].error == ""
    for count in "0", "2":
        assert NEW in job.train(root, "0.2", TORCHELASTIC_RESTART_COUNT=count)[0].error


#: It draws from each generator in its steps, and in what Lightning calls once at every start.
DRAWS = {
    "import os\n": "import os\nimport random\nimport numpy\n",
    "max_epochs=4": "max_epochs=int(sys.argv[2])",
    "        return loss\n": """        return loss * numpy.random.beta(2, 2) * random.gauss(1, 0.1)

    def on_train_start(self):
        torch.rand(1), numpy.random.rand(), random.random()

    def train_dataloader(self):
        texts = TEXT.unfold(0, 16, 3)[torch.randperm(36)[:12]]
        return DataLoader(texts, batch_size=2, shuffle=True)
""",
    ", DataLoader(TEXT.unfold(0, 16, 3)[:36], batch_size=2, shuffle=True))": ")",
}


def prove_last(job, output, *args):
    target = max(output.glob("lightning_logs/**/epoch=*.ckpt"))
    endings = job.train(output, *args, REPLAYAUDIT_VERIFY=str(target), REPLAYAUDIT_HOST="v{rank}")
    assert ({each.error for each in endings}, job.grades[target.name]) == ({""}, "clean")


def test_a_restart_has_every_generator_as_an_unbroken_job_has_it(tmp_path, service):
    """The proof runs unbroken from step 0."""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, DRAWS), ranks=2)
    for epochs in 1, 2:
        assert {each.error for each in job.train(tmp_path / "out", epochs, **GO_ON)} == {""}
    prove_last(job, tmp_path / "out", 2)


def save_only_pytorchs_generator():
    from replayaudit.torch.adapters import lightning_random

    lightning_random.current = lambda _: {"cpu": torch.get_rng_state()}


def test_a_checkpoint_with_only_pytorchs_generator_is_resumed_and_proved(tmp_path, service):
    """The script seeds no other, so no proof may compare them."""
    edits = {
        "lightning.seed_everything": "torch.manual_seed",
        "max_epochs=4": DRAWS["max_epochs=4"],
    }
    script, output = edited(SCRIPT, tmp_path, edits), tmp_path / "out"
    job = Job(tmp_path, service, script, save_only_pytorchs_generator, ranks=2)
    job.train(output, 1)
    job.prepare = None
    prove_last(job, output, 1)
    assert {each.error for each in job.train(output, 2, **GO_ON)} == {""}
    prove_last(job, output, 2)


def test_an_average_that_is_written_wrongly_taints(tmp_path, service):
    spoils = """save = torch.save

def spoil(state, *args, **kwargs):
    if state.get("global_step") == 9:
        state = state | {"state_dict": {k: v * 2 for k, v in state["state_dict"].items()}}
    save(state, *args, **kwargs)

torch.save = spoil
"""
    edits = {"trainer = lightning.Trainer(": spoils + AVERAGED, "max_epochs=4": "max_epochs=1"}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1)
    job.train(tmp_path / "out")
    assert job.grades == {"epoch=0-step=9.ckpt": "tainted"}


@pytest.mark.parametrize("spoiled", ["tensor", "array", "number", "bytes", "nothing"])
def test_a_value_that_a_hook_adds_taints_if_it_is_written_wrongly(tmp_path, service, spoiled):
    hook = """    def on_save_checkpoint(self, saved):
        saved |= {"tensor": torch.ones(2), "array": numpy.ones((3, 2))[::2].T, "bytes": b"1"}
        saved |= {"number": numpy.float32(1), "swapped": numpy.ones(2, ">f4"), "nothing": 0}
        saved["rng"] = {"mine": numpy.random.get_state()}

    def training_step"""
    spoils = f"""save = torch.save
torch.save = lambda s, *a, **k: save(s | {{n: s[n] * 2 for n in s if n == "{spoiled}"}}, *a, **k)
trainer = """
    edits = {"import os": "import os, numpy", "max_epochs=4": "max_steps=1", "trainer = ": spoils}
    script = edited(SCRIPT, tmp_path, edits | {"    def training_step": hook})
    job = Job(tmp_path, service, script, ranks=1)
    job.train(tmp_path / "out")
    assert [*job.grades.values()] == ["screened" if spoiled == "nothing" else "tainted"]


#: It saves many kinds of value, and after each step. A save spoils the next one of SPOILED.
ODD_VALUES = {
    "import os": "import argparse, collections, os, time, numpy",
    "class LanguageModel": """class Cached(argparse.Namespace):
    def __setstate__(self, state):
        vars(self).update(state, cache=os.getpid())

class Stamped(Cached):
    def __getstate__(self):
        return {"at": time.monotonic_ns()}

class Plain:
    def __reduce__(self):
        return collections.OrderedDict, ([("a", 1)],)

class Computed(collections.UserDict):
    def __getitem__(self, key):
        return self.data[key] + os.environ["RANK"]

class Key: ...

def quantized(scale):
    return torch.quantize_per_tensor(torch.ones(2) * scale, scale, 0, torch.qint8)

ALLOWED = [argparse.Namespace, Cached, Stamped, Computed, Key]
torch.serialization.add_safe_globals(ALLOWED)
long, save = numpy.arange(6, dtype="g").reshape(2, 3) / 3, torch.save
VALUES = {
    "swapped": (numpy.ones(2, ">f4"), numpy.ones(2, ">f4") * 2),
    "long": (long[:, ::2].T, numpy.nextafter(long[:, ::2].T, 9)),
    "longs": ([long[0, 1], long[0, 2] * 1j], [long[0, 1], long[0, 1] * 1j]),
    "rng": ({"cpu": 1}, {"cpu": 2}),
    "hyper_parameters": ({"sizes": (1, None), "lr": 0.1}, {"sizes": (1, None), "lr": 0.2}),
    "set": ({"a", "b"}, {"a", "c"}),
    "object": (argparse.Namespace(a=long[0, 1]), argparse.Namespace(a=long[0, 2])),
    "cached": (Cached(a=1), Cached(a=2)),
    "other_kind": (Plain(), {"a": 2}),
    "sparse": (torch.eye(2).to_sparse(), torch.eye(2).flip(0).to_sparse()),
    "quantized": (quantized(1.0), quantized(2.0)),
    "keyed": ({Key(): 0.5}, {Key(): 0.7}),
    "datamodule_hyper_parameters": ({"a": Computed(a="1")}, {"a": Computed(a="2")}),
}
SPOILED, KEPT = os.environ["SPOILED"].split(), os.environ.get("KEPT", "").split() or [*VALUES]
VALUES["stamped"] = Stamped(), None

def spoil(state, *args, **kwargs):
    names = SPOILED[state["global_step"] - 1 :][:1] if "global_step" in state else []
    save(state | {name: VALUES[name][1] for name in names}, *args, **kwargs)

torch.save = spoil

class LanguageModel""",
    "    def training_step": """    def on_save_checkpoint(self, saved):
        saved |= {name: VALUES[name][0] for name in KEPT}

    def training_step""",
    "max_epochs=4,": """max_steps=len(SPOILED) + 1,
    callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{step}", save_top_k=-1, every_n_train_steps=1
    ),""",
}


def grades_if_spoiled(root, service, *names):
    job = Job(root, service, edited(SCRIPT, root, ODD_VALUES), ranks=2)
    job.train(root / "out", SPOILED=" ".join(names), REPLAYAUDIT_ON_ERROR="continue")
    return [job.grades[f"step={step + 1}.ckpt"] for step in range(len(names) + 1)]


@pytest.mark.parametrize(
    "names",
    [
        *("swapped long", "longs rng", "hyper_parameters set", "object cached"),
        *("datamodule_hyper_parameters keyed", "sparse quantized", "other_kind swapped"),
    ],
)
def test_an_odd_value_that_is_written_wrongly_taints(tmp_path, service, names):
    assert grades_if_spoiled(tmp_path, service, *names.split()) == ["tainted"] * 2 + ["screened"]


def test_a_save_with_an_object_that_pickles_differently_each_time_is_not_certified(
    tmp_path, service
):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, ODD_VALUES), ranks=1)
    job.train(tmp_path / "out", SPOILED="", KEPT="stamped")
    assert job.grades == {"step=1.ckpt": "tainted"}


def with_an_object_as_a_key(tmp_path, service):
    hook = """    def on_save_checkpoint(self, saved):
        saved["hyper_parameters"] = {"weights": {Op(): 0.5}}

    def training_step"""
    allowed = "class Op: ...\ntorch.serialization.add_safe_globals([Op])\nclass LanguageModel"
    edits = {"class LanguageModel": allowed, "    def training_step": hook}
    script = edited(SCRIPT, tmp_path, edits | {"max_epochs=4": "max_steps=1"})
    return Job(tmp_path, service, script, ranks=2)


def test_objects_as_keys_of_hyperparameters_taint_nothing(tmp_path, service):
    job = with_an_object_as_a_key(tmp_path, service)
    assert job.train(tmp_path / "out")[0].error == ""
    assert [*job.grades.values()] == ["screened"]


def test_a_run_with_an_object_as_a_key_is_proved(tmp_path, service):
    job = with_an_object_as_a_key(tmp_path, service)
    job.train(output := tmp_path / "out")
    order = {"REPLAYAUDIT_VERIFY": str(next(output.rglob("*.ckpt"))), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(output, **order)[0].error == ""
    assert [*job.grades.values()] == ["clean"]


def test_a_run_that_saves_unusual_arrays_and_objects_is_proved(tmp_path, service):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, ODD_VALUES), ranks=2)
    job.env |= {"SPOILED": "", "KEPT": "swapped long longs hyper_parameters set object"}
    job.env["KEPT"] += " sparse quantized"
    job.train(output := tmp_path / "out")
    order = {"REPLAYAUDIT_VERIFY": str(output / "step=1.ckpt"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(output, **order)[0].error == ""


def test_an_empty_array_taints_nothing(tmp_path, service):
    hook = """    def on_save_checkpoint(self, saved):
        saved["empty"] = numpy.array([])

    def training_step"""
    edits = {"import os": "import os, numpy", "max_epochs=4": "max_steps=1"}
    script = edited(SCRIPT, tmp_path, edits | {"    def training_step": hook})
    job = Job(tmp_path, service, script, ranks=1)
    job.train(tmp_path / "out")
    assert [*job.grades.values()] == ["screened"]


def test_a_link_does_not_take_the_place_of_a_certified_checkpoint(tmp_path, service):
    saves = """max_epochs=int(sys.argv[2]), callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], enable_version_counter=False,
        **{"1": {"filename": "last"}, "2": {"save_last": "link"}}[sys.argv[2]],
    ),"""
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, {"max_epochs=4,": saves}), ranks=2)
    for epochs in 1, 2:
        assert {each.error for each in job.train(tmp_path / "out", epochs, **GO_ON)} == {""}
    assert (tmp_path / "out/last.ckpt").is_symlink()
    assert list(tmp_path.glob("out/replayaudit-previous/step-5-*/last.ckpt"))


VALIDATES = {old: new for old, new in SAVES_TWICE.items() if old != "max_epochs=4,"}
DRAWS_NOTHING = {"attention_dropout=0.1": "attention_dropout=0.0"}


def after_a_first_proof(root, service, when, first, edits):
    """Returns a function that verifies the second checkpoint, from the clean copy of the first."""
    saves = f"""max_epochs=2, callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{{step}}", save_top_k=-1, {when}
    ),"""
    job = Job(root, service, edited(SCRIPT, root, edits | {"max_epochs=4,": saves}))
    job.train(root / "out")

    def verify(step=2 * first, **how):
        order = {"REPLAYAUDIT_VERIFY": str(root / f"out/step={step}.ckpt")}
        return job.train(root / "out", REPLAYAUDIT_HOST="v{rank}", **order, **how)[0].error

    assert verify(first) == ""
    verify.run = job.run
    return verify


def test_a_proof_goes_on_from_a_save_as_the_validation_ends(tmp_path, service):
    verify = after_a_first_proof(tmp_path, service, "save_on_train_epoch_end=False", 3, VALIDATES)
    assert verify() == ""
    offered = service.offer(RunFolder(tmp_path / "out/replayaudit").full_name(), "clean")
    assert offered.endswith("step-6-verified/step=6.ckpt")


def test_a_proof_goes_on_from_a_save_just_before_the_validation(tmp_path, service):
    assert after_a_first_proof(tmp_path, service, "every_n_train_steps=3", 3, VALIDATES)() == ""


def test_a_shifted_generator_excuses_no_fault_and_is_none(tmp_path, service):
    """After a restart this loader draws a seed again, as it gives its first batch."""
    edits = WITHIN_AN_EPOCH["a stateful loader"][2] | DRAWS_NOTHING
    verify = after_a_first_proof(tmp_path, service, "every_n_train_steps=2", 2, edits)
    assert "was saved within an epoch" in verify()
    faults = [fault(3, bits=[22], on_recompute="identical")]
    target = tmp_path / "out/step=4.ckpt"
    first, *_, last = verify_by_command(
        service, verify.run, target, lambda _: verify(faults=faults)
    )
    assert "step 3 differs" in first and "was saved within an epoch" in first
    assert "from step 3 are withdrawn" in last
    assert service.offer(verify.run).endswith("-verified/step=2.ckpt")


@pytest.mark.parametrize("at_epoch_end", [True, False])
def test_a_restart_makes_up_the_step_of_a_plateau_scheduler(tmp_path, service, at_epoch_end):
    saves = f"""max_epochs=int(sys.argv[2]), limit_train_batches=2,
    callbacks=lightning.pytorch.callbacks.ModelCheckpoint(save_on_train_epoch_end={at_epoch_end}),"""
    edits = VALIDATES | {
        "max_epochs=4,": saves,
        "        pass": '        self.log("v", 1.0)',
        "LinearLR(optimizer, total_iters=8)": "ReduceLROnPlateau(optimizer, patience=0)",
        '"interval": "step"': '"monitor": "v"',
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1)
    plain, output = tmp_path / "plain", tmp_path / "out"
    expected, _ = outcome(plain, job.train(plain, 4, audited=False))
    job.train(output, 2)
    assert outcome(output, job.train(output, 4, **GO_ON), version=1)[0] == expected


PLATEAU = VALIDATES | {
    "LinearLR(optimizer, total_iters=8)": "ReduceLROnPlateau(optimizer, patience=0)",
    '"interval": "step"': '"monitor": "v"',
}


def test_a_plateau_schedule_is_proved_with_this_epochs_training_score_though_a_validation_saves(
    tmp_path, service
):
    logs = 'self.log("v", loss, on_step=False, on_epoch=True, sync_dist=True)\n        return loss'
    edits = PLATEAU | {"return loss": logs}
    verify = after_a_first_proof(tmp_path, service, "save_on_train_epoch_end=False", 3, edits)
    assert verify() == ""


#: Only the epoch's last hook logs the score, and Lightning's restart skips that.
LATE_SCORE = PLATEAU | {
    "        pass": """        pass

    def on_train_epoch_end(self):
        self.log("v", 1.0)"""
}


def test_no_proof_begins_before_a_plateaus_score_is_known(tmp_path, service):
    verify = after_a_first_proof(tmp_path, service, "every_n_train_steps=3", 3, LATE_SCORE)
    assert "before ReduceLROnPlateau's score" in verify()


def test_a_proof_makes_up_the_validation_that_brings_a_plateaus_score(tmp_path, service):
    edits = PLATEAU | {"        pass": '        self.log("v", 1.0)'}
    assert after_a_first_proof(tmp_path, service, "every_n_train_steps=3", 3, edits)() == ""


@pytest.mark.parametrize("left_a_note", [True, False])
def test_a_proof_begins_before_a_plateaus_score_if_the_run_was_restarted_there(
    tmp_path, service, left_a_note
):
    saves = """max_epochs=int(sys.argv[2]), callbacks=lightning.pytorch.callbacks.ModelCheckpoint(
        sys.argv[1], "{step}", save_top_k=-1, every_n_train_steps=3
    ),"""
    edits = LATE_SCORE | {"max_epochs=4,": saves}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits)), tmp_path / "out"
    for epochs in 1, 2:
        given = {"REPLAYAUDIT_RESUME": job.service.offer(job.run)} if epochs > 1 else {}
        assert job.train(output, epochs, **given)[0].error == ""
        if not left_a_note:
            as_an_older_version(output)
        order = {"REPLAYAUDIT_VERIFY": job.service.offer(job.run)}
        assert job.train(output, epochs, REPLAYAUDIT_HOST="v{rank}", **order)[0].error == ""


def as_an_older_version(output):
    for note in list(output.glob("**/inexact-starts/*")):
        note.unlink()


@pytest.mark.parametrize(
    ("resumed", "proved", "left_a_note"),
    [
        ("late", "early", True),
        ("early", "late", True),
        ("late", "early", False),
    ],
)
def test_a_proof_from_the_other_save_of_a_plateaus_step_withdraws_nothing(
    tmp_path, service, resumed, proved, left_a_note
):
    saves = """max_epochs=int(sys.argv[2]), limit_train_batches=3, callbacks=[
        lightning.pytorch.callbacks.ModelCheckpoint(
            sys.argv[1], "early{step}", save_top_k=-1, every_n_train_steps=3
        ),
        lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[1], "late{step}", save_top_k=-1),
    ],"""
    edits = LATE_SCORE | {"max_epochs=4,": saves}
    job, output = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2), tmp_path / "out"
    job.env["ACCUMULATE"] = "1"
    job.train(output, 1)
    job.train(output, 2, REPLAYAUDIT_RESUME=str(output / f"{resumed}step=3.ckpt"))
    if not left_a_note:
        as_an_older_version(output)
    job.env["REPLAYAUDIT_HOST"] = "v{rank}"
    first, second = (
        job.train(output, 2, REPLAYAUDIT_VERIFY=str(output / f"{name}.ckpt"))[0].error
        for name in (f"{proved}step=3", "latestep=6")
    )
    assert first == ""
    assert "Remove that copy" in second


def saving_before_the_score(tmp_path, service, edits):
    saves = """max_epochs=int(sys.argv[2]), limit_train_batches=2,
    callbacks=lightning.pytorch.callbacks.ModelCheckpoint(every_n_train_steps=1),"""
    edits = edits | {"max_epochs=4,": saves}
    return Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=1)


def test_a_restart_that_would_lose_a_step_of_a_plateau_scheduler_needs_its_path(tmp_path, service):
    job = saving_before_the_score(tmp_path, service, LATE_SCORE)
    job.train(output := tmp_path / "out", 1)
    [first] = output.glob("lightning_logs/**/*.ckpt")
    error = job.train(output, 3, **GO_ON)[0].error
    assert error.startswith("SetupError") and f"{first} was saved before ReduceLROnPlateau" in error
    assert list(output.glob("lightning_logs/**/*.ckpt")) == [first]
    assert job.train(output, 3, REPLAYAUDIT_RESUME=str(first))[0].error == ""


def test_a_restart_before_its_epochs_score_loses_no_step_of_a_plateau_scheduler(tmp_path, service):
    edits = PLATEAU | {"        pass": '        self.log("v", 1.0)'}
    job = saving_before_the_score(tmp_path, service, edits)
    for epochs in 1, 3:
        assert job.train(tmp_path / "out", epochs, **GO_ON)[0].error == ""
    [last] = tmp_path.glob("out/lightning_logs/**/*step=3.ckpt")
    assert torch.load(last, weights_only=False)["lr_schedulers"][0]["last_epoch"] == 2


def test_a_hook_may_leave_frozen_weights_out(tmp_path, service):
    edits = {
        "max_epochs=4": "max_steps=1",
        "    def training_step": """        self.llama.lm_head.requires_grad_(False)

    def on_save_checkpoint(self, saved):
        del saved["state_dict"]["llama.lm_head.weight"]

    def training_step""",
    }
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, edits), ranks=2)
    job.train(tmp_path / "out")
    prove_last(job, tmp_path / "out")


#: A frozen part, which a hook leaves out from step DROPS on. Step 1 may have CHANGED it.
LEAVES_OUT = {
    "max_epochs=4": "limit_train_batches=2, max_epochs=int(sys.argv[2])",
    "    def training_step": """        self.part = torch.nn.BatchNorm1d(2).requires_grad_(False)
        self.strict_loading = False

    def on_train_batch_end(self, *_):
        if "CHANGED" in os.environ and self.current_epoch == 0:
            self.part.bias.add_(1)

    def on_save_checkpoint(self, saved):
        if self.global_step >= int(os.environ.get("DROPS", 0)):
            part = "part.bias" if "CHANGED" in os.environ else "part."
            saved["state_dict"] = {k: v for k, v in saved["state_dict"].items() if part not in k}

    def training_step""",
}


def test_a_hook_may_leave_frozen_buffers_out(tmp_path, service):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, LEAVES_OUT), ranks=2)
    for epochs in 1, 2:
        job.train(tmp_path / "out", epochs, **GO_ON)
    prove_last(job, tmp_path / "out", 2)


def test_a_hook_that_leaves_out_a_changed_buffer_taints(tmp_path, service):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, LEAVES_OUT), ranks=1)
    job.train(tmp_path / "out", 1, CHANGED="1")
    assert job.grades == {"epoch=0-step=1.ckpt": "tainted"}


def hiding(root, service, hooks="", ranks=1, **edits):
    """A job whose module's `state_dict` lacks a weight, which is in no optimizer."""
    hides = f"""    def state_dict(self, **how):
        return {{k: v for k, v in super().state_dict(**how).items() if "part.bias" not in k}}

{hooks}
    def configure_optimizers"""
    edits = LEAVES_OUT | {"    def configure_optimizers": hides} | edits
    edits |= {"AdamW(self.parameters(),": "AdamW(self.llama.parameters(),"}
    return Job(root, service, edited(SCRIPT, root, edits), ranks=ranks)


CHANGES = {
    "frozen": {},
    "unused": {".requires_grad_(False)": "", "part.bias.add_": "part.bias.data.add_"},
    "like another": {"bias.add_(1)": "bias.copy_(self.part.weight.add_(0.3))"},
}


@pytest.mark.parametrize("how", CHANGES)
def test_a_module_that_leaves_out_a_changed_buffer_taints(tmp_path, service, how):
    job = hiding(tmp_path, service, **CHANGES[how])
    assert job.train(tmp_path / "out", 1, CHANGED="1")[0].error == ""
    assert job.grades == {"epoch=0-step=1.ckpt": "tainted"}


#: How a weight that `state_dict` lacks may get its value at a restart.
COMES_BACK = {
    "as it was built": "",
    "from another key": """    def on_save_checkpoint(self, saved):
        saved["teacher"] = self.part.bias.clone()

    def on_load_checkpoint(self, saved):
        self.part.bias.copy_(saved["teacher"])

    def on_train_batch_end(self, *_):
        self.part.bias.add_(0.3)
""",
    "built late": """    def on_fit_start(self):
        self.late_part = torch.nn.ParameterDict({"bias": torch.ones(2)}).requires_grad_(False)
""",
    "from elsewhere": """    def on_fit_start(self):
        self.part.bias.fill_(7)

    def on_load_checkpoint(self, saved):
        self.part.bias.fill_(7)
""",
}


@pytest.mark.parametrize("how", COMES_BACK)
def test_a_module_may_leave_out_a_weight_that_a_restart_gets_back(tmp_path, service, how):
    job = hiding(tmp_path, service, COMES_BACK[how], ranks=2)
    for epochs in 1, 2:
        assert {each.error for each in job.train(tmp_path / "out", epochs, **GO_ON)} == {""}
    assert set(job.grades.values()) == {"screened"}
    prove_last(job, tmp_path / "out", 2)


def test_a_frozen_weight_that_changed_before_a_restart_must_be_saved(tmp_path, service):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, LEAVES_OUT), ranks=1)
    for epochs in 1, 2:
        job.train(tmp_path / "out", epochs, CHANGED="1", DROPS="2", **GO_ON)
    assert job.grades == {"epoch=0-step=1.ckpt": "screened", "epoch=1-step=2.ckpt": "tainted"}


def test_model_pruning_is_refused(tmp_path, service):
    pruning = 'callbacks=lightning.pytorch.callbacks.ModelPruning("l1_unstructured", amount=0.1)'
    script = edited(SCRIPT, tmp_path, {"max_epochs=4": f"max_steps=1, {pruning}"})
    assert "ModelPruning" in Job(tmp_path, service, script, ranks=1).train(tmp_path)[0].error


def test_draws_that_training_does_not_use_spoil_nothing(tmp_path, service):
    """As another thread might, it changes Python's generator within each save."""
    draws = """    def on_train_epoch_end(self):
        save = self.trainer._checkpoint_connector.dump_checkpoint
        self.trainer._checkpoint_connector.dump_checkpoint = lambda *a: random.seed() or save(*a)

    def training_step"""
    edits = {"import os": "import os, random", "max_epochs=4": "max_steps=1"}
    script = edited(SCRIPT, tmp_path, edits | {"    def training_step": draws})
    job = Job(tmp_path, service, script, ranks=2)
    job.train(tmp_path / "out")
    prove_last(job, tmp_path / "out")


def test_a_job_that_saves_under_its_loggers_version_restarts(tmp_path, service):
    saver = 'lightning.pytorch.callbacks.ModelCheckpoint(CSVLogger(sys.argv[1]).log_dir + "/ckpt")'
    script = edited(SCRIPT, tmp_path, {"max_epochs=4": f"max_epochs=1, callbacks={saver}"})
    job = Job(tmp_path, service, script, ranks=1)
    assert [job.train(tmp_path / "out", **GO_ON)[0].error for _ in range(2)] == ["", ""]
