"""The stock script for Hugging Face's Trainer, with `deepspeed=`, under the launcher."""

from functools import partial

import pytest

from tests.support.framework_jobs import EXAMPLES, Job, edited, fault
from tests.support.proofs import NAMED
from tests.support.service import DOUBTFUL, GO_ON


def use_deepspeed(stage, gathers=False):
    """Returns a function that gives this rank's master weights after 6 steps, and the losses."""
    from accelerate import DistributedType, PartialState
    from transformers import Trainer, TrainingArguments

    # Accelerate finds no backend for DeepSpeed without a GPU.
    PartialState._prepare_backend = lambda *_: ("gloo", DistributedType.MULTI_CPU)
    zero = {"stage": stage, "reduce_bucket_size": 10_000}
    zero["stage3_gather_16bit_weights_on_model_save"] = gathers
    names = "train_micro_batch_size_per_gpu", "gradient_accumulation_steps", "gradient_clipping"
    config = dict.fromkeys(names, "auto") | {"zero_optimization": zero}
    make, train, trainers = TrainingArguments.__init__, Trainer.train, []
    changes = {"deepspeed": config, "use_cpu": False, "max_steps": 6}
    TrainingArguments.__init__ = lambda self, **given: make(self, **given | changes)
    Trainer.train = lambda self, *args: (trainers.append(self), train(self, *args))[1]

    def outcome():
        inner, history = trainers[0].deepspeed.optimizer, trainers[0].state.log_history
        name = "fp32_partitioned_groups_flat" if stage == 3 else "single_partition_of_fp32_groups"
        return [e.tolist() for e in getattr(inner, name)], [e.get("loss") for e in history]

    return lambda: trainers and trainers[0].state.global_step == 6 and outcome()


@pytest.mark.parametrize(
    ("stage", "gathers"),
    [(3, True), *(pytest.param(stage, False, marks=pytest.mark.slow) for stage in (1, 2, 3))],
)
def test_trainer_with_deepspeed_names_its_chip_restarts_keeps_its_bits_and_is_proved(
    tmp_path, service, stage, gathers
):
    job = Job(tmp_path, service, EXAMPLES / "trainer.py", partial(use_deepspeed, stage, gathers))
    plain, output = job.train(tmp_path / "plain", audited=False), tmp_path / "out"
    assert {each.error for each in job.train(output, faults=[fault(5)])} == NAMED
    assert (job.named, job.grades) == ([("h1/cpu1", 5)], {"checkpoint-3": "screened"})

    assert job.train(output, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **GO_ON) == plain
    assert (plain[0].error, job.grades["checkpoint-6"]) == ("", "screened") and plain[0].seen
    verifier = {"REPLAYAUDIT_VERIFY": str(output / "checkpoint-6"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert {each.error for each in job.train(output, **verifier)} == {""}
    assert job.grades["checkpoint-6"] == "clean"


@pytest.mark.parametrize("stage", [2, pytest.param(3, marks=pytest.mark.slow)])
def test_trainer_with_deepspeed_still_saves_only_an_adapter(tmp_path, service, stage):
    wrapped = (
        "peft.get_peft_model(LlamaForCausalLM(config), peft.LoraConfig(task_type='CAUSAL_LM'))"
    )
    edits = {"LlamaForCausalLM(config)": wrapped, "import torch": "import peft, torch"}
    script = edited(EXAMPLES / "trainer.py", tmp_path, edits)
    job = Job(tmp_path, service, script, partial(use_deepspeed, stage), ranks=2)
    assert {each.error for each in job.train(tmp_path / "out")} == {""}
    assert job.grades["checkpoint-6"] == "screened"
    assert (tmp_path / "out/checkpoint-6/adapter_model.safetensors").exists()
