"""Replayers repeat a rank's steps of each framework, from the unchanged script."""

import os
import shutil
from functools import partial

import pytest
import torch

from replayaudit.torch.adapters import reporters
from tests.frameworks.test_megatron import Megatron
from tests.frameworks.test_titan import Titan
from tests.frameworks.test_trainer_fsdp import use_fsdp
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.torch.logged_jobs import look_back_on
from tests.torch.small_jobs import flip, override

LOGGED = {"REPLAYAUDIT_REPLAY_LOG": "1", "REPLAYAUDIT_REPLAY_SHARE": "0"}
UNSEEN = LOGGED | {
    "faults": [fault(5, output="any", buffer=".*(gelu|silu)_backward", bits=[10], elements=16)]
}


@pytest.mark.parametrize("prepare", [None, partial(use_fsdp, {})], ids=["ddp", "fsdp"])
def test_only_the_step_of_trainer_with_an_unseen_error_differs(tmp_path, service, prepare):
    job = Job(tmp_path, service, EXAMPLES / "trainer.py", prepare)
    assert {each.error for each in job.train(tmp_path / "out", **UNSEEN)} == {""}
    found = look_back_on(job, partial(job.train, tmp_path / "out"), 12)
    assert found == dict.fromkeys(range(1, 13), "matches") | {5: "differs"}


@pytest.mark.parametrize(("split", "team"), [("replicas", 1), ("experts", 2)])
def test_only_the_step_of_torchtitan_with_an_unseen_error_differs(tmp_path, service, split, team):
    job = Titan(tmp_path, service, split)
    unseen = fault(5, output="any", buffer=".*embedding.*backward", bits=[10], elements=16)
    assert job.errors(**LOGGED, faults=[unseen]) == {""}
    found = look_back_on(job, job.errors, 8, team)
    assert found == dict.fromkeys(range(1, 9), "matches") | {5: "differs"}


@pytest.mark.parametrize(
    ("factor", "finding"),
    [
        ("1", "differs"),
        ("(self.global_step < 99)", "its replay differs, but the log lacks _trainer"),
    ],
    ids=["plain", "reads its trainer"],
)
def test_only_the_step_of_lightning_with_an_unseen_error_differs(
    tmp_path, service, factor, finding
):
    text = (
        (EXAMPLES / "lightning_fit.py")
        .read_text()
        .replace("return loss", f"return loss * {factor}")
    )
    (script := tmp_path / "train.py").write_text(text)
    shutil.copy(EXAMPLES / "tiny.py", tmp_path)
    job = Job(tmp_path, service, script)
    assert {each.error for each in job.train(tmp_path / "out", **UNSEEN)} == {""}
    found = look_back_on(job, partial(job.train, tmp_path / "out"), 12)
    assert found == dict.fromkeys(range(1, 13), "matches") | {5: finding}


@pytest.mark.parametrize("layout", [(), (2,), (1, 2)], ids=["data", "tensor", "pipeline"])
def test_only_the_step_of_megatron_with_an_unseen_error_differs(tmp_path, service, layout):
    job = Megatron(tmp_path, service, 4 if layout else 2, layout)
    assert job.errors(**UNSEEN) == {""}
    found = look_back_on(job, job.errors, 8, 2 if layout else 1)
    assert found == dict.fromkeys(range(1, 9), "matches") | {5: "differs"}


def test_megatron_is_replayed_with_overlapped_sums_and_unasked_common_state(tmp_path, service):
    """A process's first sums do not overlap. The script reads `iteration`, and does not ask."""
    changes = {
        "DistributedDataParallelConfig": {"overlap_grad_reduce": True},
        "TransformerConfig": {"hidden_size": 256},
    }
    job = Megatron(tmp_path, service, 2, **changes)
    job.env["ASKS_ONLY_FOR_SHARDS"] = "1"
    assert job.errors(**LOGGED) == {""}
    assert look_back_on(job, job.errors, 3) == dict.fromkeys(range(1, 4), "matches")


def test_megatron_with_embeddings_that_stages_share_says_why_it_has_no_log(tmp_path, service):
    shared = {"share_embeddings_and_output_weights": True}
    assert Megatron(tmp_path, service, 4, (1, 2), GPTModel=shared).errors(**LOGGED) == {""}
    assert "after their sum" in (tmp_path / "audit/logged/1.json").read_text()


def test_a_replayer_matches_the_short_last_step_of_an_epoch(tmp_path, service):
    """`Trainer` divides a loss of the model's own by the number of micro-batches in the step."""
    text = (EXAMPLES / "trainer.py").read_text().replace("=texts)", "=texts[:18])")
    own_loss = "trainer.model_accepts_loss_kwargs = False\ntrainer.train()"
    (script := tmp_path / "train.py").write_text(text.replace("trainer.train()", own_loss))
    shutil.copy(EXAMPLES / "tiny.py", tmp_path)
    job = Job(tmp_path, service, script, None)
    assert {each.error for each in job.train(tmp_path / "out", **LOGGED)} == {""}
    found = look_back_on(job, partial(job.train, tmp_path / "out"), 12)
    assert found == dict.fromkeys(range(1, 13), "matches")


@pytest.mark.parametrize("use", ["", "metric_for_best_model='loss', lr_scheduler_type='greedy',"])
def test_an_evaluation_of_trainer_keeps_the_doubt_unless_stock_classes_only_report_it(
    tmp_path, service, use
):
    edits = {
        "save_steps=3,": f"save_steps=6, eval_strategy='steps', eval_steps=6, {use}",
        "=texts)": "=texts, eval_dataset=texts[:6])",
        "trainer.train()": "metrics = trainer.train().metrics; metrics['rows'] = len(texts)",
    }
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    assert {each.error for each in job.train(tmp_path / "out", **LOGGED)} == {""}
    found = look_back_on(job, partial(job.train, tmp_path / "out"), 8)
    assert (found[5], found[6] == "matches") == ("matches", not use)


def test_only_stock_classes_with_no_metric_to_go_by_are_known_to_report(tmp_path):
    import lightning
    import transformers

    def of_trainer(kind=transformers.Trainer, arguments=None, **options):
        args = transformers.TrainingArguments(str(tmp_path), use_cpu=True, **arguments or {})
        return reporters.of_trainer(kind(torch.nn.Linear(1, 1), args, **options))

    def of_lightning(*callbacks):
        trainer = lightning.Trainer(default_root_dir=tmp_path, callbacks=[*callbacks])
        return reporters.of_lightning(trainer)

    assert "transformers" in of_trainer()
    assert not of_trainer(type("Trainer", (transformers.Trainer,), {}))
    assert not of_trainer(arguments={"metric_for_best_model": "loss"})
    assert not of_trainer(callbacks=[transformers.EarlyStoppingCallback()])
    assert not of_trainer(callbacks=[type("PrinterCallback", (transformers.PrinterCallback,), {})])
    assert not of_trainer(compute_metrics=dict)
    sgd = torch.optim.SGD(torch.nn.Linear(1, 1).parameters())
    assert not of_trainer(optimizers=(sgd, torch.optim.lr_scheduler.LambdaLR(sgd, lambda _: 1)))
    stock = lightning.pytorch.callbacks
    assert "lightning" in of_lightning(stock.ModelCheckpoint(), stock.LearningRateMonitor())
    assert not of_lightning(stock.ModelCheckpoint(monitor="score"))
    assert not of_lightning(stock.EarlyStopping("score"))
    assert not of_lightning(stock.LambdaCallback())


@pytest.mark.parametrize("use", ["self.log('score', score, sync_dist=True)", "score.item()"])
def test_a_validation_of_lightning_keeps_the_doubt_if_the_module_reads_its_score(
    tmp_path, service, use
):
    step = f"score = self.llama(tokens, labels=tokens).loss; {use}"
    edits = {
        "    def configure_": f"    def validation_step(self, tokens): {step}\n    def configure_",
        "shuffle=True))": "shuffle=True), DataLoader(TEXT.unfold(0, 16, 3)[:6], batch_size=2))",
        "max_epochs=4,": "max_epochs=2, num_sanity_val_steps=0,",
    }
    job = Job(tmp_path, service, edited(EXAMPLES / "lightning_fit.py", tmp_path, edits))
    assert {each.error for each in job.train(tmp_path / "out", **LOGGED)} == {""}
    found = look_back_on(job, partial(job.train, tmp_path / "out"), 6)
    uncleared = [step for step, each in found.items() if each != "matches"]
    assert uncleared == ([3, 4, 6] if use == "score.item()" else [])


@pytest.mark.parametrize("width", [32, 4096], ids=["replayed", "too large"])
def test_a_callbacks_average_keeps_the_doubt_of_the_step_that_saves_it(tmp_path, service, width):
    """Only the job's host gets the average wrong, and the job ends with that save."""
    callback = f"""
class Average(lightning.Callback):
    def on_train_batch_end(self, trainer, module, *_):
        weights = module.llama.lm_head.weight.detach()[:, :1].expand(-1, {width}).contiguous()
        self.average = weights.erf()

    def state_dict(self):
        return {{"average": self.average}}

lightning.seed_everything(0)"""
    edits = {
        "lightning.seed_everything(0)": callback,
        "max_epochs=4,": "max_epochs=1, callbacks=[Average()],",
    }
    script = edited(EXAMPLES / "lightning_fit.py", tmp_path, edits)
    job = Job(tmp_path, service, script, _gets_erf_wrong)
    declared = LOGGED | {"REPLAYAUDIT_EVALUATIONS_ONLY_REPORTED": "1"}
    assert {each.error for each in job.train(tmp_path / "out", **declared)} == {""}
    found = look_back_on(job, partial(job.train, tmp_path / "out"), 3, rank=0)
    assert [step for step, each in found.items() if each != "matches"] == [3]


def _gets_erf_wrong():
    is_the_job = "REPLAYAUDIT_LOOK_BACK" not in os.environ
    override("aten::erf", after=lambda result: is_the_job and flip(result, 12))
