"""`replayaudit deliver` with the checkpoints of each framework."""

import json
from functools import partial

import torch
from safetensors.torch import load_file
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

from tests.frameworks.test_peft import EDITS
from tests.frameworks.test_titan import Titan
from tests.frameworks.test_trainer_fsdp import use_fsdp
from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.torch.test_delivery import assert_same, certificate_in

SHARDS = partial(use_fsdp, {"state_dict_type": "SHARDED_STATE_DICT"})


def deliver(job, *flags):
    done = job.service.command("deliver", job.run, job.root / "m", "--accept", "screened", *flags)
    assert done.returncode == 0, done.stderr
    return job.root / "m"


def tensors_in(shards):
    dcp_to_torch_save(shards, file := shards.with_suffix(".pt"))
    return torch.load(file)


def sharded_trainer(tmp_path, service, model):
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, EDITS), SHARDS, ranks=2)
    assert job.train(tmp_path / "a", 1, model)[0].error == ""
    return deliver(job), tensors_in(tmp_path / "a/checkpoint-1/pytorch_model_fsdp_0")["model"]


def test_a_trainers_shards_load_with_from_pretrained(tmp_path, service):
    from transformers import AutoModelForCausalLM

    out, saved = sharded_trainer(tmp_path, service, "fresh()")
    assert_same(AutoModelForCausalLM.from_pretrained(out).state_dict(), saved)
    assert json.loads((out / "config.json").read_text())["architectures"] == ["LlamaForCausalLM"]


def test_an_adapters_shards_load_with_from_pretrained(tmp_path, service):
    from peft import AutoPeftModelForCausalLM, get_peft_model_state_dict
    from transformers import LlamaConfig, LlamaForCausalLM

    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2}
    config = LlamaConfig(vocab_size=128, num_hidden_layers=1, **sizes)
    LlamaForCausalLM(config).save_pretrained(tmp_path / "base")
    model = "get_peft_model(LlamaForCausalLM.from_pretrained(base), lora)"
    out, saved = sharded_trainer(tmp_path, service, model)
    assert_same(get_peft_model_state_dict(AutoPeftModelForCausalLM.from_pretrained(out)), saved)


def test_lightning_gives_its_modules_state_dict(tmp_path, service):
    job = Job(tmp_path, service, EXAMPLES / "lightning_fit.py", ranks=2)
    job.train(tmp_path / "a")
    [last] = (tmp_path / "a").glob("**/epoch=3-*.ckpt")
    assert_same(load_file(deliver(job) / "model.safetensors"), torch.load(last)["state_dict"])


def test_titan_gives_only_its_model(tmp_path, service):
    job = Titan(tmp_path, service)
    assert job.errors() == {""}
    found = load_file(deliver(job, "--step", 6) / "model.safetensors")
    saved = tensors_in(job.output / "checkpoint/step-6")
    assert_same(found, {name: each for name, each in saved.items() if name.endswith(".weight")})


def test_deepspeed_is_delivered_as_it_was_saved(tmp_path, service):
    job = Job(tmp_path, service, EXAMPLES / "deepspeed_zero.py", ranks=2)
    job.train(tmp_path / "a", 3)
    last = "--step", 12  # These ranks do not run `atexit`, where the job says that it has ended.
    refused = service.command("deliver", job.run, tmp_path / "m", "--accept", "screened", *last)
    assert refused.returncode == 1 and "--as-saved" in refused.stderr
    saved = {each.name: each.read_bytes() for each in (tmp_path / "a/global_step12").glob("*.pt")}
    out = deliver(job, "--as-saved", *last)
    assert saved == {name: (out / name).read_bytes() for name in certificate_in(out)["files"]}
