"""Runs examples/megatron_gpt.py with the CPU in CUDA's place. Nothing here knows of the audit."""

import importlib
import itertools
import json
import multiprocessing
import os
import runpy
import shutil
import sys
from pathlib import Path

import torch


def on_cpu(make):
    def made(*args, **kwargs):
        return make(
            *args, **kwargs | {"device": "cpu"} if kwargs.get("device") == "cuda" else kwargs
        )

    return made


def mend_resuming(kind):
    """Without Transformer Engine's Adam, Megatron cannot resume: it expects PyTorch's to have a
    state before its first step, and then loses the count of steps."""
    save, load = kind.state_dict, kind.load_state_dict

    def state_dict(self):
        for weight in (each for group in self.optimizer.param_groups for each in group["params"]):
            zeros = {name: torch.zeros_like(weight) for name in ("exp_avg", "exp_avg_sq")}
            self.optimizer.state.setdefault(weight, zeros | {"step": torch.tensor(0.0)})
        return save(self)

    def load_state_dict(self, saved):
        load(self, saved)
        for state in self.optimizer.state.values():
            state["step"] = torch.tensor(float(saved["optimizer"]["param_groups"][0]["step"]))

    kind.state_dict, kind.load_state_dict = state_dict, load_state_dict


def import_megatron():
    torch.jit.script = lambda function: function  # PyTorch 2.16 has none, and Megatron names it
    importlib.import_module("megatron.core")


def patch():
    import_megatron()
    from megatron.core.optimizer import DistributedOptimizer
    from megatron.core.tensor_parallel import random
    from megatron.core.transformer.moe import moe_utils
    from megatron.core.transformer.moe.token_dispatcher import MoEAlltoAllTokenDispatcher

    moe_utils.te_general_gemm = None  # Without Transformer Engine, Megatron never sets that.
    torch.cuda.set_device = torch.cuda.synchronize = lambda *_: None
    torch.cuda.current_device = lambda: "cpu"
    torch.Tensor.cuda = torch.nn.Module.cuda = lambda self, *_, **__: self
    for name in "tensor", "zeros", "ones", "empty":
        setattr(torch, name, on_cpu(getattr(torch, name)))
    kind = torch.Tensor.type
    torch.Tensor.type = lambda t, *to: kind(t, *to) if to else kind(t).replace(".", ".cuda.", 1)
    torch.cuda.manual_seed = torch.default_generator.manual_seed
    torch.cuda.get_rng_state = random._get_cuda_rng_state = lambda **_: torch.get_rng_state()
    random._set_cuda_rng_state = lambda state, **_: torch.set_rng_state(state)
    mend_resuming(DistributedOptimizer)
    # Its counts of tokens are on the host already, so it needs no stream to copy them there.
    MoEAlltoAllTokenDispatcher.cuda_dtoh_stream = object()
    MoEAlltoAllTokenDispatcher._maybe_dtoh_and_synchronize = lambda _, __, counts=None: counts


def vary(example, changes):
    """`changes` has other arguments for the classes that the example uses, by their names."""

    def varied(make, others):
        return lambda *args, **given: make(*args, **given | others)

    example.update({name: varied(example[name], others) for name, others in changes.items()})
    splits = "expert_model_parallel_size", "context_parallel_size"
    config, state = changes.get("TransformerConfig", {}), example["parallel_state"]
    others = {name: config[name] for name in splits if name in config}
    state.initialize_model_parallel = varied(state.initialize_model_parallel, others)
    if "context_parallel_size" in others:
        split_sequences(example)


class Attention(torch.nn.Module):
    """Stands for Transformer Engine's, the only one that Megatron has for context parallelism."""

    def __init__(self, config, *, pg_collection, **_):
        super().__init__()
        self.group, self.in_a_ring = pg_collection.cp, config.cp_comm_type == "p2p"

    def forward(self, query, key, value, *_, **__):
        from megatron.core.tensor_parallel import gather_from_sequence_parallel_region

        both, rank, size = torch.cat([key, value], -1), self.group.rank(), self.group.size()
        if self.in_a_ring:
            pieces = {rank: both}
            for turn in range(1, size):
                pieces[(rank - turn) % size] = both = PassOn.apply(both, self.group, 1)
            both = torch.cat([pieces[each] for each in range(size)])
        else:
            both = gather_from_sequence_parallel_region(both, group=self.group)
        mask = torch.ones(len(query), len(both), dtype=torch.bool).tril(rank * len(query))
        heads = (each.permute(1, 2, 0, 3) for each in (query, *both.chunk(2, -1)))
        out = torch.nn.functional.scaled_dot_product_attention(*heads, mask)
        return out.permute(2, 0, 1, 3).flatten(2)


class PassOn(torch.autograd.Function):
    """Sends a tensor to the next rank of a ring, and gives that of the one before."""

    @staticmethod
    def forward(context, sent, group, way):
        context.group, sent, dist = group, sent.contiguous(), torch.distributed
        after, before = ((group.rank() + each) % group.size() for each in (way, -way))
        sending = dist.P2POp(dist.isend, sent, group=group, group_peer=after)
        getting = dist.P2POp(dist.irecv, torch.empty_like(sent), group=group, group_peer=before)
        for each in dist.batch_isend_irecv([sending, getting]):
            each.wait()
        return getting.tensor

    @staticmethod
    def backward(context, gradient):
        return PassOn.apply(gradient, context.group, -1), None, None


def split_sequences(example):
    """Gives each rank of a context-parallel group its own stretch of every sequence."""
    state, usual = example["parallel_state"], example["get_gpt_layer_local_spec"]

    def layer():
        spec = usual()
        spec.submodules.self_attention.submodules.core_attention = Attention
        return spec

    def forward_step(batches, model):
        tokens, size = next(batches), state.get_context_parallel_world_size()
        mine = torch.arange(tokens.shape[1] - 1).chunk(size)[state.get_context_parallel_rank()]
        positions = mine.expand(len(tokens), -1)
        losses = model(tokens[:, mine], positions, None, labels=tokens[:, mine + 1])
        return losses, lambda losses: (losses.mean(), {"loss": losses.mean().detach()})

    example.update(get_gpt_layer_local_spec=layer, forward_step=forward_step)


def evaluate_now_and_then(example):
    """Makes a forward pass before every other step, which gathers any weights that are due."""
    schedule, steps = example["get_forward_backward_func"], itertools.count()

    def run(**call):
        if next(steps) % 2:
            data = [example["batches"](100) for _ in call["model"]]
            with torch.no_grad():
                schedule()(**call | {"data_iterator": data}, forward_only=True)
        return schedule()(**call)

    example["get_forward_backward_func"] = lambda: run


def gather_before_saving(example):
    """As Megatron-LM does if it overlaps its gathers."""
    checkpoints, make, models = (
        example["dist_checkpointing"],
        example["DistributedDataParallel"],
        [],
    )

    def wrap(*args):
        models.append(make(*args))
        return models[-1]

    def save(*args, real=checkpoints.save):
        for each in models:
            each.disable_forward_pre_hook()
            each.enable_forward_pre_hook()
        real(*args)

    example["DistributedDataParallel"], checkpoints.save = wrap, save


def sum_in_the_script(example):
    """Sums the gradients after the forward-backward function, and not within it."""
    vary(example, {"TransformerConfig": {"finalize_model_grads_func": None}})
    schedule = example["get_forward_backward_func"]

    def run(**call):
        results = schedule()(**call)
        example["finalize_model_grads"](call["model"])
        return results

    example["get_forward_backward_func"] = lambda: run


def save_later(checkpoints):
    """Saves through Megatron's queue of asynchronous requests."""
    from megatron.core.dist_checkpointing.strategies.async_utils import AsyncCallsQueue

    save, queue = checkpoints.save, AsyncCallsQueue()

    def later(*args):
        queue.schedule_async_request(save(*args, async_sharded_save=True))
        queue.maybe_finalize_async_calls(blocking=True, no_dist=True)

    def beside_training(*args):
        """Each ends as the next begins."""
        queue.maybe_finalize_async_calls(blocking=True, no_dist=True)
        if "PRUNES_AND_DIES" in os.environ and args[1].name == "iter_6":
            shutil.rmtree(args[1].with_name("iter_2"), ignore_errors=True)
            sys.exit()
        queue.schedule_async_request(save(*args, async_sharded_save=True))
        assert not Path(args[1], ".metadata").exists()

    def destroy(real=torch.distributed.destroy_process_group):
        queue.maybe_finalize_async_calls(blocking=True, no_dist=True)
        real()

    checkpoints.save = beside_training if os.environ["SAVES_LATER"] == "overlaps" else later
    torch.distributed.destroy_process_group = destroy


def ask_only_for_shards(checkpoints):
    load, sharded = checkpoints.load, ("model", "optimizer")
    checkpoints.load = lambda wanted, folder: load({name: wanted[name] for name in sharded}, folder)


def count_from_0(checkpoints):
    """Forgets the loaded checkpoint's iteration, as Megatron-LM's `--finetune` does."""
    load = checkpoints.load
    checkpoints.load = lambda *args: load(*args) | {"iteration": 0}


if __name__ == "__main__":
    if "EAGER" in os.environ:  # Megatron compiles parts of its router, which `patch` prevents.
        torch.compile = lambda function=None, **_: function or (lambda function: function)
    patch()
    if "MISCOUNTS" in os.environ:
        from tests.frameworks.miscounting import miscount

        miscount(int(os.environ["MISCOUNTS"]))
    main = runpy.run_path(str(Path(__file__).parents[2] / "examples/megatron_gpt.py"))["main"]
    vary(main.__globals__, json.loads(os.environ.get("CHANGES", "{}")))
    if "SUMS_ITSELF" in os.environ:
        sum_in_the_script(main.__globals__)
    if "EVALUATES" in os.environ:
        evaluate_now_and_then(main.__globals__)
    if "GATHERS_TO_SAVE" in os.environ:
        gather_before_saving(main.__globals__)
    if "SAVES_LATER" in os.environ:
        save_later(main.__globals__["dist_checkpointing"])
    if "ASKS_ONLY_FOR_SHARDS" in os.environ:
        ask_only_for_shards(main.__globals__["dist_checkpointing"])
    if "FINETUNES" in os.environ:
        count_from_0(main.__globals__["dist_checkpointing"])
    try:
        main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
    finally:  # Megatron's checkpoint writer has a process, which would outlive a killed rank.
        for child in multiprocessing.active_children():
            child.kill()
