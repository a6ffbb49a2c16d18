"""A small GPT on Megatron-Core, in bfloat16 with its distributed optimizer. It has no audit code.

torchrun --nproc-per-node 3 -m replayaudit.launch examples/megatron_gpt.py OUTPUT_DIR [TP PP CHUNKS]
"""

import json
import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from megatron.core import dist_checkpointing, parallel_state, tensor_parallel
from megatron.core.distributed import (
    DistributedDataParallel,
    DistributedDataParallelConfig,
    finalize_model_grads,
)
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.transformer import TransformerConfig
from megatron.core.transformer.module import Float16Module

STEPS, SAVE_EVERY, SEQUENCES, LENGTH, WORDS = 8, 2, 4, 32, 128


def batches(iteration):
    seed = 1000 * iteration + parallel_state.get_data_parallel_rank()
    generator = torch.Generator().manual_seed(seed)
    return iter(torch.randint(WORDS, (2, SEQUENCES, LENGTH + 1), generator=generator))


def forward_step(batches, model):
    tokens = next(batches).cuda()
    positions = torch.arange(LENGTH).expand(len(tokens), -1).cuda()
    losses = model(tokens[:, :-1], positions, None, labels=tokens[:, 1:])
    return losses, lambda losses: (losses.mean(), {"loss": losses.mean().detach()})


def chunk_of_gpt(config, chunk):
    first = parallel_state.is_pipeline_first_stage(ignore_virtual=False, vp_stage=chunk)
    last = parallel_state.is_pipeline_last_stage(ignore_virtual=False, vp_stage=chunk)
    layer = get_gpt_layer_local_spec()
    return GPTModel(config, layer, WORDS, LENGTH, first, last, vp_stage=chunk).cuda()


def main(output, tensor_ranks=1, stages=1, chunks=1):
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    dist.init_process_group()
    virtual = chunks if chunks > 1 else None  # for an interleaved pipeline
    parallel_state.initialize_model_parallel(tensor_ranks, stages, virtual)
    torch.manual_seed(0)
    tensor_parallel.model_parallel_cuda_manual_seed(0)
    config = TransformerConfig(
        num_layers=2 * chunks,
        hidden_size=64,
        num_attention_heads=4,
        hidden_dropout=0,
        attention_dropout=0,
        bf16=True,
        params_dtype=torch.bfloat16,
        use_cpu_initialization=True,
        tensor_model_parallel_size=tensor_ranks,
        pipeline_model_parallel_size=stages,
        virtual_pipeline_model_parallel_size=virtual,
        pipeline_dtype=torch.bfloat16,
        finalize_model_grads_func=finalize_model_grads,
    )
    gpts = [chunk_of_gpt(config, virtual and chunk) for chunk in range(chunks)]
    sums = DistributedDataParallelConfig(grad_reduce_in_fp32=True, use_distributed_optimizer=True)
    models = [DistributedDataParallel(config, sums, Float16Module(config, gpt)) for gpt in gpts]
    adam = OptimizerConfig(lr=1e-3, bf16=True, use_distributed_optimizer=True)
    optimizer = get_megatron_optimizer(adam, models)

    def checkpoint(iteration, is_loading=False):
        weights = [gpt.sharded_state_dict() for gpt in gpts]
        how = {"distrib_optim_sharding_type": "dp_reshardable"}
        moments = optimizer.sharded_state_dict(weights, is_loading=is_loading, metadata=how)
        return {"model": weights, "optimizer": moments, "iteration": iteration}

    iteration, latest = 0, output / "latest"
    if latest.exists():
        loaded = dist_checkpointing.load(checkpoint(0, True), output / latest.read_text())
        for gpt, weights in zip(gpts, loaded["model"], strict=True):
            gpt.load_state_dict(weights)
        optimizer.load_state_dict(loaded["optimizer"])
        iteration = loaded["iteration"]

    while iteration < STEPS:
        for model in models:
            model.zero_grad_buffer()
        optimizer.zero_grad()
        results = get_forward_backward_func()(
            forward_step_func=forward_step,
            data_iterator=[batches(iteration) for _ in models],
            model=models,
            num_microbatches=2,
            seq_length=LENGTH,
            micro_batch_size=SEQUENCES,
        )
        _, norm, _ = optimizer.step()
        iteration += 1
        folder = output / f"iter_{iteration}"
        if dist.get_rank() == dist.get_world_size() - 1:  # The last stage has the losses.
            output.mkdir(exist_ok=True)
            with open(output / "log.jsonl", "a") as log:
                losses = [each["loss"].item() for each in results]
                print(
                    json.dumps({"iteration": iteration, "losses": losses, "norm": norm}), file=log
                )
        if iteration % SAVE_EVERY == 0:
            folder.mkdir(parents=True, exist_ok=True)
            dist_checkpointing.save(checkpoint(iteration), folder)
            if dist.get_rank() == 0:
                latest.write_text(folder.name)

    dist.destroy_process_group()


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
