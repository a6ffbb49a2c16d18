"""Hugging Face's Trainer with PEFT's adapters, under the launcher."""

import re
from functools import partial

import pytest

from replayaudit.evidence_pb2 import Grade
from tests.frameworks.test_trainer_fsdp import use_fsdp
from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.support.service import GO_ON
from tests.torch.test_weights import OWN_LOOP

#: It takes the output folder, the steps, and an expression that makes the model.
EDITS = {
    "max_steps=STEPS": "max_steps=int(sys.argv[2])",
    "save_steps=3": "save_steps=1",
    "learning_rate=3e-3": "learning_rate=3e-3, lr_scheduler_type='constant'",
    "Trainer(LlamaForCausalLM(config),": "Trainer(eval(sys.argv[3]),",
    "trainer = ": """from peft import LoraConfig, PeftModel, PromptEncoderConfig, get_peft_model
from peft import PromptTuningConfig
from transformers import AutoModelForCausalLM

wrap = PeftModel.from_pretrained
lora = LoraConfig(r=4, target_modules=["q_proj", "v_proj"])
root = sys.argv[1].rpartition("/")[0]
base, adapter = f"{root}/base", f"{root}/adapter"

def fresh():
    return LlamaForCausalLM(config)

def after(model, method, *args, **kwargs):
    getattr(model, method)(*args, **kwargs)
    return model

def trainable(model):
    adapters = [each for name, each in model.named_parameters() if "lora" in name]
    for each in adapters or model.parameters():
        each.requires_grad_()
    return model

def with_head(model):
    model.lm_head.requires_grad_()
    return model

def frozen_after_a_step(model):
    from transformers import DefaultFlowCallback as Flow
    end = Flow.on_step_end
    Flow.on_step_end = lambda *args, **kw: model.lm_head.requires_grad_(False) and end(*args, **kw)
    return model

def thawed_in_step_2(model):
    from transformers import DefaultFlowCallback as Flow
    def switch(flow, args, state, control, **_):
        model.lm_head.requires_grad_(state.global_step == 1)
        control.should_save = control.should_training_stop = state.global_step == 3
    Flow.on_step_end = switch
    return model

def halved_in_step_2(model):
    from transformers import DefaultFlowCallback as Flow
    def step_by_hand(flow, args, state, control, **_):
        if state.global_step == 1:
            import torch
            with torch.no_grad():
                model.lm_head.weight.mul_(0.5)
    Flow.on_optimizer_step = step_by_hand
    return model

def with_norm(model):
    model.base_model.model.model.norm.requires_grad_()
    return model

def with_unused(model):
    import torch
    model.unused = torch.nn.Linear(2, 2)
    return model

def with_p_tuning(model):
    sizes = {"num_virtual_tokens": 2, "encoder_hidden_size": 4}
    return get_peft_model(model, PromptEncoderConfig(task_type="CAUSAL_LM", **sizes))

def with_a_prompt(model):
    return get_peft_model(model, PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2))

def with_an_optimizer_for_all(model):
    import torch
    make = Trainer.__init__
    optimizers = torch.optim.AdamW(model.parameters()), None
    Trainer.__init__ = lambda *args, **kwargs: make(*args, optimizers=optimizers, **kwargs)
    return model

def save_both():
    fresh().save_pretrained(base)
    get_peft_model(LlamaForCausalLM.from_pretrained(base), lora).save_pretrained(adapter)
    return fresh()

trainer = """,
}


@pytest.fixture
def script(tmp_path):
    return edited(EXAMPLES / "trainer.py", tmp_path, EDITS)


@pytest.mark.parametrize(
    ("model", "tainted"),
    [
        ("wrap(fresh(), adapter, is_trainable=True)", "adapter"),
        ("wrap(fresh(), root, subfolder='adapter').merge_and_unload()", "adapter"),
        ("after(fresh(), 'load_adapter', adapter)", "adapter"),
        ("AutoModelForCausalLM.from_pretrained(adapter)", "adapter"),
        ("LlamaForCausalLM.from_pretrained(adapter)", "base"),
        ("AutoModelForCausalLM.from_pretrained(adapter)", ""),
    ],
    ids=["wrapped", "merged", "loaded", "auto", "the base it names", "neither"],
)
def test_an_adapter_and_its_base_each_bring_their_taint(tmp_path, service, script, model, tainted):
    """A checkpoint whose manifest is damaged counts as tainted."""
    if tainted:
        (tmp_path / tainted).mkdir()
        (tmp_path / tainted / "manifest.json").touch()
    job = Job(tmp_path, service, script, ranks=1)
    made = f"save_both() and trainable({model})"
    assert job.train(tmp_path / "out", 1, made)[0].error == ""
    assert job.grades == {"checkpoint-1": "tainted" if tainted else "screened"}


@pytest.mark.parametrize(("beside", "grade"), [("trainer_state", "tainted"), ("other", "screened")])
def test_an_adapter_with_a_name_of_its_own_brings_the_taint_of_a_damaged_manifest(
    tmp_path, service, script, beside, grade
):
    """Only in a checkpoint does a manifest that cannot be read count as a damaged one."""
    (tmp_path / "adapter").mkdir()
    for name in "manifest", beside:
        (tmp_path / f"adapter/{name}.json").touch()
    saves = "after(get_peft_model(fresh(), lora, 'mine'), 'save_pretrained', adapter)"
    made = f"{saves} and wrap(fresh(), adapter + '/mine', is_trainable=True)"
    job = Job(tmp_path, service, script, ranks=1)
    assert job.train(tmp_path / "out", 1, made)[0].error == ""
    assert job.grades == {"checkpoint-1": grade}


@pytest.mark.parametrize(
    ("model", "grade"),
    [
        ("with_head(get_peft_model(fresh(), lora))", "tainted"),
        ("with_head(after(fresh(), 'add_adapter', lora))", "tainted"),
        ("get_peft_model(fresh(), LoraConfig(modules_to_save=['lm_head']))", "screened"),
        ("with_an_optimizer_for_all(get_peft_model(fresh(), lora))", "screened"),
        ("with_unused(get_peft_model(fresh(), lora))", "screened"),
        ("with_p_tuning(fresh())", "tainted"),
        ("frozen_after_a_step(with_head(get_peft_model(fresh(), lora)))", "tainted"),
    ],
    ids=["wrapped", "without the wrapper", "saved", "frozen", "unused", "P-tuning", "frozen again"],
)
def test_a_trained_weight_of_the_base_must_be_saved(tmp_path, service, script, model, grade):
    job = Job(tmp_path, service, script, ranks=1)
    assert job.train(tmp_path / "out", 1, model)[0].error == ""
    assert job.grades == {"checkpoint-1": grade}


@pytest.mark.parametrize(
    "model",
    [
        "thawed_in_step_2(with_an_optimizer_for_all(get_peft_model(fresh(), lora)))",
        "halved_in_step_2(get_peft_model(fresh(), lora))",
    ],
    ids=["by the optimizer", "by hand"],
)
def test_a_weight_that_changed_while_frozen_at_every_save_must_be_saved(
    tmp_path, service, script, model
):
    job = Job(tmp_path, service, script, ranks=1)
    assert job.train(tmp_path / "out", 3, model)[0].error == ""
    assert job.grades["checkpoint-3"] == "tainted"


def test_an_adapter_brings_its_taint_to_a_loop_without_the_launcher(tmp_path, service):
    (tmp_path / "manifest.json").touch()
    loads = f"""import peft
net = torch.nn.Sequential(torch.nn.Linear(4, 4))
wrapped = peft.get_peft_model(net, peft.LoraConfig(target_modules=["0"]))
wrapped.save_pretrained("{tmp_path}")
model = peft.PeftModel.from_pretrained(wrapped.unload(), "{tmp_path}", is_trainable=True)
"""
    loop = Job(tmp_path, service, tmp_path / "loop.py", ranks=1)
    loop.script.write_text(re.sub("model = .*\n", loads, OWN_LOOP))
    assert loop.train(tmp_path / "out", audited=False)[0].error == ""
    assert (tmp_path / "out/grade").read_text() == str(Grade.tainted)


@pytest.mark.parametrize(
    "model",
    [
        "get_peft_model(fresh(), lora, 'mine')",
        "after(get_peft_model(fresh(), lora), 'add_adapter', 'reference', lora)",
        "after(fresh(), 'add_adapter', lora)",
    ],
    ids=["named", "two", "without the wrapper"],
)
def test_a_healthy_job_resumes_and_is_proved(tmp_path, service, script, model):
    job, out = Job(tmp_path, service, script, ranks=2), tmp_path / "out"
    for steps, env in (1, {}), (2, GO_ON):
        assert job.train(out, steps, model, **env)[0].error == ""
        assert job.grades[f"checkpoint-{steps}"] == "screened"
    order = {"REPLAYAUDIT_VERIFY": str(out / "checkpoint-2"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(out, 2, model, **order)[0].error == ""
    assert job.grades["checkpoint-2"] == "clean"


@pytest.mark.parametrize(
    ("model", "saves", "grade"),
    [
        ("with_norm(get_peft_model(fresh(), lora))", "SHARDED", "tainted"),
        ("with_norm(get_peft_model(fresh(), lora))", "FULL", "screened"),
        ("get_peft_model(fresh(), LoraConfig(modules_to_save=['norm']))", "SHARDED", "screened"),
    ],
    ids=["left out", "saved by Accelerate", "saved by PEFT"],
)
def test_a_trained_weight_must_be_saved_under_fsdp(tmp_path, service, script, model, saves, grade):
    sharding = partial(use_fsdp, {"state_dict_type": f"{saves}_STATE_DICT"})
    job = Job(tmp_path, service, script, sharding, ranks=2)
    assert job.train(tmp_path / "out", 1, model)[0].error == ""
    assert job.grades == {"checkpoint-1": grade}


@pytest.mark.parametrize(
    ("model", "encoder"),
    [("with_p_tuning(fresh())", "PromptEncoder"), ("with_a_prompt(fresh())", "PromptEmbedding")],
    ids=["P-tuning", "a plain prompt"],
)
def test_a_prompt_is_refused_under_fsdp(tmp_path, service, script, model, encoder):
    """PEFT can save one if its encoder is sharded by itself, but cannot load it again."""
    units = {"transformer_layer_cls_to_wrap": ["LlamaDecoderLayer", encoder]}
    sharding = partial(use_fsdp, units | {"state_dict_type": "SHARDED_STATE_DICT"})
    job = Job(tmp_path, service, script, sharding, ranks=2)
    assert "a PEFT prompt under FSDP2" in job.train(tmp_path / "out", 1, model)[0].error
    assert not list(tmp_path.glob("out/checkpoint-*"))

    # The refusal costs nothing that works without the audit.
    assert job.train(tmp_path / "plain", 1, model, audited=False)[0].error == ""
    script.write_text(script.read_text().replace("trainer.train()", "trainer.train(True)"))
    with pytest.raises(AssertionError, match="_load_from_checkpoint"):
        job.train(tmp_path / "plain", 2, model, audited=False)
