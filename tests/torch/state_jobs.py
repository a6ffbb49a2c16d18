"""Jobs of four ranks whose state is not just one optimizer over the model's own tensors.

Each takes the rank, and returns a model and an optimizer that the usual loop can train.
"""

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import AdamW
from torch.testing._internal.two_tensor import TwoTensor

RANKS, WIDTH = 4, 128


def layers():
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Dropout(), nn.Linear(WIDTH, 2 * WIDTH))


def mesh(*names):
    return init_device_mesh("cpu", (2, 2), mesh_dim_names=names)


def ddp(rank):
    model = DistributedDataParallel(layers().append(nn.BatchNorm1d(2 * WIDTH)))
    return model, AdamW(model.parameters(), fused=True)


def compiled(rank):
    inner = layers()
    inner[0] = torch.compile(inner[0], backend="eager")
    model = torch.compile(DistributedDataParallel(inner), backend="eager")
    return model, AdamW(model.parameters())


def uneven_fsdp(rank):
    """The last layer has fewer rows than there are ranks."""
    model = fully_shard(layers().append(nn.Linear(2 * WIDTH, 3)))
    return model, AdamW(model.parameters())


def hsdp(rank):
    model = fully_shard(layers(), mesh=mesh("replicas", "shards"))
    return model, AdamW(model.parameters())


def fsdp_and_tensor_parallel(rank):
    both, plan = mesh("dp", "tp"), {"0": ColwiseParallel(), "2": RowwiseParallel()}
    model = fully_shard(parallelize_module(layers(), both["tp"], plan), mesh=both["dp"])
    return model, AdamW(model.parameters())


class FlatShard:
    """As in Megatron and DeepSpeed: no `Optimizer`, and a float32 master of a quarter of it all."""

    def __init__(self, weights, rank):
        self.weights = list(weights)
        self.rank = rank
        self.flat = torch.zeros(sum(each.numel() for each in self.weights))
        self.parts, self.shapes = list(self.flat.chunk(RANKS)), [torch.empty(3, device="meta")]
        self.optimizer = AdamW([self.quarter(self.weights).requires_grad_()])

    @property
    def param_groups(self):
        return self.optimizer.param_groups

    def quarter(self, tensors):
        flat = torch.cat([each.detach().flatten() for each in tensors])
        return flat.chunk(RANKS)[self.rank].float()

    @torch.no_grad()
    def step(self):
        [master] = self.param_groups[0]["params"]
        master.grad = self.quarter(each.grad for each in self.weights)
        self.optimizer.step()
        dist.all_gather(self.parts, master.detach())
        sizes = [each.numel() for each in self.weights]
        for weight, values in zip(self.weights, self.flat.split(sizes), strict=True):
            weight.copy_(values.view_as(weight))


def flat_masters(rank):
    model = DistributedDataParallel(layers().bfloat16())
    return model, FlatShard(model.parameters(), rank)


def zero(rank):
    model = DistributedDataParallel(layers())
    options = {"optimizer_class": AdamW, "parameters_as_bucket_view": True}
    return model, ZeroRedundancyOptimizer(model.parameters(), **options)


class Lookahead(torch.optim.Optimizer):
    """It keeps its count and its slow weights in attributes, and makes those at its first step."""

    def __init__(self, inner):
        super().__init__(inner.param_groups, {})
        self.inner, self.count, self.slow = inner, 0, {}

    @torch.no_grad()
    def step(self):
        self.inner.step()
        self.count += 1
        for weight in self.param_groups[0]["params"]:
            slow = self.slow.setdefault(weight, weight.clone())
            self.state[weight]["drift"] = self.state[weight].get("drift", 0) + weight - slow
            if self.count % 2 == 0:
                weight.copy_(slow.lerp_(weight - 0.1 * self.state[weight]["drift"], 0.5))


def lookahead(rank):
    model = DistributedDataParallel(layers())
    return model, Lookahead(AdamW(model.parameters()))


class Scale:
    """Like DeepSpeed's loss scaler, it has no `state_dict`."""

    def __init__(self):
        self.value, self.kind = 1.0, torch.float16


class Scaled(AdamW):
    """It holds two objects whose state changes its steps."""

    def __init__(self, weights):
        super().__init__(weights)
        self.scale = Scale()
        self.schedule = torch.optim.lr_scheduler.LambdaLR(self, lambda step: 1 / (1 + step))

    def step(self):
        self.scale.value *= 2
        for weight in self.param_groups[0]["params"]:
            weight.grad /= self.scale.value
        super().step()
        self.schedule.step()


def helpers(rank):
    model = DistributedDataParallel(layers())
    return model, Scaled(model.parameters())


class InTurn(AdamW):
    """Like distributed Muon, each rank updates one weight, and only that one gets any state."""

    def step(self):
        weights = self.param_groups[0]["params"]
        for owner, weight in enumerate(weights):
            weight.grad = weight.grad if owner == dist.get_rank() else None
        super().step()
        for owner, weight in enumerate(weights):
            dist.broadcast(weight.data, owner)


def part_of_the_state(rank):
    model = DistributedDataParallel(layers())
    return model, InTurn(model.parameters())


def own_experts(rank):
    inner = layers()
    DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(inner, ["2.weight"])
    inner[2].weight.data.mul_(1 + rank)
    model = DistributedDataParallel(inner)
    return model, AdamW(model.parameters())


def sharded_experts(rank):
    """Two pairs of ranks, each with its own weights under the same names."""
    inner = layers()
    inner[2].weight.data.mul_(1 + rank // 2)
    model = fully_shard(inner, mesh=mesh("experts", "shards")["shards"])
    return model, AdamW(model.parameters())


def subclass(rank):
    """The gradients and the optimizer's state are of the subclass too."""
    model = nn.Linear(WIDTH, WIDTH, bias=False)
    model.weight = nn.Parameter(TwoTensor(model.weight.data, model.weight.data * (2 + rank)))
    model.register_buffer("pair", TwoTensor(torch.randn(2), torch.randn(2)))
    return model, torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)


def torchao_int8(rank):
    from torchao.optim import _AdamW
    from torchao.prototype.quantized_training import int8_weight_only_quantized_training
    from torchao.quantization import quantize_

    model = layers()
    quantize_(model, int8_weight_only_quantized_training())
    return fully_shard(model), _AdamW(model.parameters())


def torchao_float8(rank):
    from torchao import float8

    config = float8.Float8LinearConfig(enable_fsdp_float8_all_gather=True, emulate=True)
    model = fully_shard(float8.convert_to_float8_training(layers(), config=config))
    optimizer = AdamW(model.parameters())
    precompute = float8.precompute_float8_dynamic_scale_for_fsdp
    optimizer.register_step_post_hook(lambda *_: precompute(model))
    return model, optimizer


def torchao_8_bit_adam(rank):
    from torchao.optim import AdamW8bit

    model = fully_shard(layers())
    return model, AdamW8bit(model.parameters())


def torchao_4_bit_adam(rank):
    from torchao.optim import AdamW4bit

    model = DistributedDataParallel(layers())
    return model, AdamW4bit(model.parameters())


def accelerate_wrapper(rank):
    from accelerate import Accelerator

    model = DistributedDataParallel(layers())
    return model, Accelerator(cpu=True).prepare_optimizer(AdamW(model.parameters()))
