"""A stock script for Hugging Face's Trainer, under the launcher."""

import os

import pytest

from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.once import computed_once
from tests.support.proofs import prove_refuse_and_resume
from tests.support.service import DOUBTFUL, GO_ON


def keep_metrics():
    """Counts in an attribute as it computes the loss, as TRL's trainers do."""
    from transformers import Trainer

    compute_loss, trainers = Trainer.compute_loss, []

    def counting(self, model, inputs, **options):
        trainers.append(self)
        vars(self).setdefault("batches", []).append(self.state.global_step)
        return compute_loss(self, model, inputs, **options)

    Trainer.compute_loss = counting
    return lambda: trainers and (trainers[0].batches, trainers[0].state.log_history)


def outcome(output, endings):
    """The final weights, and what was logged of each step but the audit's own figures."""
    assert [each.error for each in endings] == [""] * 3
    logs = [entry for entry in endings[0].seen[1] if "loss" in entry]
    logs = [{k: v for k, v in entry.items() if not k.startswith("audit_")} for entry in logs]
    return (output / "model.safetensors").read_bytes(), logs


@computed_once
def unaudited(tmp_path_factory):
    root = tmp_path_factory.mktemp("unaudited")
    job = Job(root, None, EXAMPLES / "trainer.py", keep_metrics)
    endings = job.train(root, audited=False)
    return outcome(root, endings), endings[0].seen[0]


@pytest.fixture
def job(tmp_path, service):
    return Job(tmp_path, service, EXAMPLES / "trainer.py", keep_metrics)


def test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state(job, unaudited):
    output = job.root / "out"
    for ending in job.train(output, faults=[fault(5)]):
        assert ending.error == "StoppedError: replays went against h1/cpu1"
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades == {"checkpoint-3": "screened", "checkpoint-4": "screened"}
    offer = job.service.command(
        "resume", job.run, "--accept", "screened", "--accept-doubtful"
    ).stdout
    assert offer == f"{output / 'checkpoint-4'}\n"

    endings = job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **GO_ON)
    assert outcome(output, endings) == unaudited[0]
    assert endings[0].seen[0] == unaudited[1][8:]
    last = next(entry for entry in reversed(endings[0].seen[1]) if "loss" in entry)
    assert last["audit_certified_step"] >= 4
    assert 0.5 < last["audit_coverage"] <= 1
    assert job.grades["checkpoint-12"] == "screened"
    assert not (output / "checkpoint-3").exists()


def test_a_repair_leaves_no_trace(job, unaudited):
    endings = job.train(job.root / "out", faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair")
    assert job.named == [("h1/cpu1", 5)]
    assert (outcome(job.root / "out", endings), endings[1].seen[0]) == unaudited


COUNTING = """
class Counting(Trainer):
    calls = None

    def training_step(self, *args, **kwargs):
        loss = super().training_step(*args, **kwargs)
        self.calls += 1
        self.model.model.norm.weight.grad.mul_(self.calls / 30)
        return loss

    def _run_epoch(self, *args, **kwargs):
        self.calls = self.calls or 2 * self.state.global_step
        super()._run_epoch(*args, **kwargs)


trainer = Counting("""


def test_no_repair_or_restart_loses_a_count_in_training_step(tmp_path, service):
    edits = {"trainer = Trainer(": COUNTING}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    plain, output = job.root / "plain", job.root / "out"
    job.train(plain, audited=False)
    for ending in job.train(output, faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair"):
        assert ending.error == "StoppedError: replays went against h1/cpu1"
    endings = job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **GO_ON)
    assert [each.error for each in endings] == [""] * 3
    assert len({(each / "model.safetensors").read_bytes() for each in (plain, output)}) == 1


def test_report_only_trains_on_and_retention_spares_the_last_good_checkpoint(job):
    output = job.root / "out"
    endings = job.train(
        output, faults=[fault(5, output="weight_grad")], REPLAYAUDIT_REPORT_ONLY="1"
    )
    assert [each.error for each in endings] == [""] * 3
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades["checkpoint-12"] == "tainted"
    offer = job.service.command(
        "resume", job.run, "--accept", "screened", "--accept-doubtful"
    ).stdout
    assert offer == f"{output / 'checkpoint-4'}\n"
    assert not (output / "checkpoint-6").exists()


def forget_use_cpu():
    """A script that was written for GPUs, on a machine that has none."""
    import transformers

    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    arguments = transformers.TrainingArguments
    transformers.TrainingArguments = lambda use_cpu, **others: arguments(**others)


def test_processes_that_do_not_train_together_are_refused_with_advice(tmp_path, service):
    job = Job(tmp_path, service, EXAMPLES / "trainer.py", forget_use_cpu, ranks=2)
    for ending in job.train(tmp_path / "out"):
        assert ending.error.startswith("SetupError") and "ACCELERATE_USE_CPU" in ending.error


def use_mixtral_with_a_buffer():
    """Trainer saves its experts under other names, and only rank 0's value of the buffer."""
    import torch
    import transformers

    def note_tokens(embedding, inputs):
        embedding.tokens.add_(inputs[0].sum())

    def mixtral(llama):
        sizes = "vocab_size", "hidden_size", "intermediate_size", "num_hidden_layers"
        heads = {"num_attention_heads": 2, "num_key_value_heads": 2, "num_local_experts": 2}
        config = transformers.MixtralConfig(**{n: getattr(llama, n) for n in sizes}, **heads)
        model = transformers.MixtralForCausalLM(config)
        model.model.embed_tokens.register_buffer("tokens", torch.zeros(()))
        model.model.embed_tokens.register_forward_pre_hook(note_tokens)
        return model

    transformers.LlamaForCausalLM = mixtral


def test_renamed_weights_and_buffers_that_differ_by_rank_are_certified_and_resumed(
    tmp_path, service
):
    job = Job(tmp_path, service, EXAMPLES / "trainer.py", use_mixtral_with_a_buffer, ranks=2)
    for env in {}, GO_ON:  # The second run must load the very state that the first one ended on.
        assert [each.error for each in job.train(tmp_path / "out", **env)] == [""] * 2
        assert set(job.grades.values()) == {"screened"}
    assert b"block_sparse_moe" in (tmp_path / "out" / "model.safetensors").read_bytes()


def keep_two():
    import transformers

    arguments = transformers.TrainingArguments
    transformers.TrainingArguments = lambda **given: arguments(**given | {"save_total_limit": 2})


def test_verify_refuses_what_the_alarms_missed_and_the_run_goes_on_from_clean(job, unaudited):
    job.prepare, job.output = keep_two, job.root / "out"

    def errors(**how):
        return {each.error for each in job.train(job.output, **how)}

    job.env |= GO_ON
    good, bad = job.output / "checkpoint-9", job.output / "checkpoint-12"
    prove_refuse_and_resume(job, errors, good, bad, flip_step=11)
    assert (job.output / "model.safetensors").read_bytes() == unaudited[0][0]
