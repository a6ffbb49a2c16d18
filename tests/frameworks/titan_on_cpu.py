"""TorchTitan's own `torchtitan.train`, with what it needs to run on a CPU, and a small recipe.

Nothing here knows of the audit.

    torchrun ... titan_on_cpu.py --module titan_on_cpu --config llama --output-dir OUT
"""

import json
import os
import warnings
from dataclasses import dataclass, replace
from functools import partial
from types import SimpleNamespace

import torch
import torch.nn.functional as F
from torch.distributed import ReduceOp
from torch.nn.attention.flex_attention import create_block_mask

C10D = torch.library.Library("c10d", "IMPL")


class Cpu:
    """Stands for `torch.cuda`."""

    def __getattr__(self, name):
        answers = {
            "device_count": 1,
            "current_device": 0,
            "get_device_name": "cpu",
            "get_device_properties": SimpleNamespace(total_memory=1 << 30),
            "memory_stats": {},
        }
        return lambda *_: answers.get(name)


def attention(q, k, v, starts, *_, scale, enable_gqa=False, **__):
    """Stands for the kernel that attends within each of the documents that are packed together."""
    document = (torch.arange(len(q))[:, None] >= starts).sum(1)
    mask = (document[:, None] == document).tril()
    q, k, v = (each.transpose(0, 1)[None] for each in (q, k, v))
    out = F.scaled_dot_product_attention(q, k, v, mask, scale=scale, enable_gqa=enable_gqa)
    return out[0].transpose(0, 1)


def flex_attention(q, k, v, *, block_mask, scale, enable_gqa, **_):
    """Stands for the compiled kernel, which has no backward pass on a CPU."""
    rows, columns = torch.arange(q.shape[2])[:, None], torch.arange(k.shape[2])
    mask = block_mask.mask_mod(torch.tensor(0), torch.tensor(0), rows, columns)
    return F.scaled_dot_product_attention(q, k, v, mask, scale=scale, enable_gqa=enable_gqa), None


def with_out_dtype(product):
    def widened(*args, out_dtype=None, **kwargs):
        return product(*(each.to(out_dtype) if out_dtype else each for each in args), **kwargs)

    return widened


def padded(all_to_all, rows=128):
    """gloo's takes only pieces of one size."""

    def uneven(outputs, inputs, group):
        sent = [F.pad(each, (0, 0) * (each.dim() - 1) + (0, rows - len(each))) for each in inputs]
        all_to_all(received := list(map(torch.empty_like, sent)), sent, group)
        for output, piece in zip(outputs, received, strict=True):
            output.copy_(piece[: len(output)])

    return uneven


def teach_gloo_premul_sum():
    """It is FSDP2's reduction under TorchTitan, and only NCCL has it. This sits in gloo's place."""

    def reduce_scatter(keys, result, terms, group, boxed, *rest, **named):
        if (how := ReduceOp.unbox(boxed)) == ReduceOp.PREMUL_SUM:
            terms, boxed = terms * how.factor, ReduceOp(ReduceOp.SUM).boxed()
        return gloo.call_boxed(keys, result, terms, group, boxed, *rest, **named)

    gloo = torch.library.get_kernel("c10d::_reduce_scatter_base_", "CPU")
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns of every override.
        C10D.impl(
            "_reduce_scatter_base_", reduce_scatter, "CPU", with_keyset=True, allow_override=True
        )


def stand_in_for_the_gpu():
    from torchtitan.tools import utils

    utils.device_type, utils.device_module = "cpu", Cpu()
    utils.get_local_device = lambda: torch.device("cpu")


def patch():
    stand_in_for_the_gpu()
    from torchtitan.components.checkpointer import dcp
    from torchtitan.models.common.attention import attention as kernels

    kernels.varlen_attn, kernels._compiled_create_block_mask = attention, create_block_mask
    kernels.FlexInnerAttention.compiled_flex_attn = staticmethod(flex_attention)
    staging = dcp.StagingOptions  # It still stages on a thread, and writes from another process.
    dcp.StagingOptions = lambda **given: staging(**given | {"use_non_blocking_copy": False})
    torch.mm, torch.addmm = with_out_dtype(torch.mm), with_out_dtype(torch.addmm)
    torch.distributed.all_to_all = padded(torch.distributed.all_to_all)
    teach_gloo_premul_sum()


def llama():
    """TorchTitan's debug Llama."""
    from torchtitan_recipes.tests.models.llama3 import llama3_debugmodel

    return cut_down(llama3_debugmodel)


def llama_with_an_idle_weight():
    from torchtitan.models.common.decoder import Decoder

    build = Decoder.__init__

    def with_idle_weight(model, *args, **kwargs):
        build(model, *args, **kwargs)
        model.idle = model.config.norm.build()

    Decoder.__init__ = with_idle_weight
    return llama()


def llama_with_dropout():
    from torchtitan.models.common.attention import attention as kernels

    kernels.varlen_attn = lambda *args, **kwargs: F.dropout(attention(*args, **kwargs))
    return llama()


def llama_with_its_own_transport():
    from torchtitan.config.transform import AsyncTensorParallelTransform, apply_transforms

    how = {"enable_sequence_parallel": True, "disable_inplace_wgrad_accum": True}
    return apply_transforms(llama(), [AsyncTensorParallelTransform(**how)])


def llama_with_flex_attention():
    """Under context parallelism it gathers the keys and values."""
    from torchtitan.models.common.attention.cp_attention import AllGatherKVFlexInnerAttention
    from torchtitan_recipes.tests.models.llama3 import llama3_debugmodel

    config = cut_down(partial(llama3_debugmodel, attn_backend="flex"))
    for layer in config.model.layers:
        layer.attention.inner_attention.block_size = 8
    return with_attention(config, AllGatherKVFlexInnerAttention)


def llama_with_ulysses():
    """Its ranks swap tokens for heads around each attention."""
    from torchtitan.models.common.attention.cp_attention import UlyssesVarlenInnerAttention

    return with_attention(llama(), UlyssesVarlenInnerAttention)


def with_attention(config, kind):
    from torchtitan.config.transform import ContextParallelTransform, apply_transforms

    transform = ContextParallelTransform(inner_attention_map={kind.__bases__[-1]: kind})
    return apply_transforms(config, [transform] * (config.parallelism.context_parallel_degree > 1))


def experts():
    """TorchTitan's debug Qwen3 with experts, of which it gets fewer and smaller ones."""
    from torchtitan.models.qwen3 import flavors
    from torchtitan_recipes.tests.models.qwen3 import qwen3_moe_debug

    build = flavors._build_qwen3_moe_layers
    sizes = {"n_heads": 2, "n_kv_heads": 2, "moe_hidden_dim": 64, "num_experts": 4, "top_k": 2}
    flavors._build_qwen3_moe_layers = lambda **given: build(**given | sizes)
    return cut_down(qwen3_moe_debug)


def cut_down(recipe):
    """A recipe with two layers, on $TEXTS. $RECIPE sets fields, as JSON: {"a.b": 1}."""
    from torchtitan.components.checkpointer import CheckpointManager
    from torchtitan.components.data.sources import IndexedJsonlSource
    from torchtitan.components.tokenizer import BaseTokenizer
    from torchtitan.config.parallelism import ParallelismConfig

    class Bytes(BaseTokenizer):
        @dataclass(kw_only=True, slots=True)
        class Config(BaseTokenizer.Config):
            pass

        def __init__(self, config, **_):
            self.eos_id = 0

        def encode(self, text, **_):
            return [*text.encode(), self.eos_id]

        def decode(self, tokens):
            return bytes(tokens).decode()

        def get_vocab_size(self):
            return 256

    fields = [(*k.split("."), v) for k, v in json.loads(os.environ.get("RECIPE", "{}")).items()]
    split = ParallelismConfig(**{name: v for part, name, v in fields if part == "parallelism"})
    # Context parallelism is valid only once `with_attention` has changed the model.
    config = recipe(seq_len=32, parallelism=replace(split, context_parallel_degree=1))
    config.model.layers = config.model.layers[:2]
    config.tokenizer, config.hf_assets_path = Bytes.Config(), "."
    packing = config.dataloader.dataset
    source = IndexedJsonlSource.Config(patterns=(os.environ["TEXTS"],))
    config.dataloader.dataset = replace(packing, dataset=replace(packing.dataset, source=source))
    config.training.steps, config.debug.seed, config.debug.deterministic = 8, 0, True
    config.training.num_tokens_per_microbatch_per_dp_rank = 64
    config.training.num_tokens_per_train_step = 2 * 64 * int(os.environ["WORLD_SIZE"])
    config.metrics.enable_tensorboard = True
    config.checkpointer = CheckpointManager.Config(interval=3, keep_latest_k=2)
    for part, name, value in fields:
        setattr(getattr(config, part), name, value)
    return config


if __name__ == "__main__":
    patch()
    if "MISCOUNTS" in os.environ:
        from tests.frameworks.miscounting import miscount

        miscount(int(os.environ["MISCOUNTS"]))
    from torchtitan.train import main

    main()
