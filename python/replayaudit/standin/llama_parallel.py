"""Tensor, pipeline and expert parallelism for the Llama workload."""

from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed import _functional_collectives as collectives
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn import functional


def split_tensors(model: Any, mesh: DeviceMesh) -> None:
    """Splits the linear layers. Experts are not `nn.Linear`, so every chip keeps them whole."""
    by_head = model.config.num_key_value_heads % mesh.size() == 0
    whole = None if by_head else Replicate()  # then every chip attends with all heads
    plan: dict[str, Any] = {
        **{f"self_attn.{x}_proj": ColwiseParallel(output_layouts=whole) for x in "qkv"},
        "self_attn.o_proj": RowwiseParallel(input_layouts=whole),
    }
    if hasattr(model.model.layers[0].mlp, "down_proj"):
        plan |= {f"mlp.{x}_proj": ColwiseParallel(use_local_output=False) for x in ("gate", "up")}
        plan["mlp.down_proj"] = RowwiseParallel()
    for layer in model.model.layers:
        parallelize_module(layer, mesh, plan)


def split_experts(model: Any, mesh: DeviceMesh) -> set[nn.Parameter]:
    """Returns the experts' weights, which FSDP2 must leave alone."""
    for layer in model.model.layers:
        layer.mlp.experts = _SpreadExperts(layer.mlp.experts, mesh)
    return {weight for layer in model.model.layers for weight in layer.mlp.experts.parameters()}


class _SpreadExperts(nn.Module):
    """Each rank holds some experts. Tokens travel to them, and back, by all-to-all."""

    def __init__(self, experts: Any, mesh: DeviceMesh) -> None:
        super().__init__()
        self._mesh, self._count = mesh, experts.num_experts
        self.gate_up_proj, self.down_proj = (
            nn.Parameter(distribute_tensor(whole.detach(), mesh, [Shard(0)], src_data_rank=None))
            for whole in (experts.gate_up_proj, experts.down_proj)
        )

    @torch.compiler.disable  # type: ignore[untyped-decorator]  # its shapes change with each batch
    def forward(self, hidden: Tensor, chosen: Tensor, weights: Tensor) -> Tensor:
        mesh, ranks = self._mesh, self._mesh.size()
        order = chosen.flatten().argsort(stable=True)
        outgoing = chosen.flatten().bincount(minlength=self._count)
        incoming = collectives.all_to_all_single(outgoing, None, None, mesh).view(ranks, -1)
        sent, received = outgoing.view(ranks, -1).sum(1).tolist(), incoming.sum(1).tolist()
        tokens = collectives.all_to_all_single(
            hidden[order // chosen.shape[1]], received, sent, mesh
        )

        expert = torch.arange(incoming.shape[1]).repeat(ranks).repeat_interleave(incoming.flatten())
        by_expert = expert.argsort(stable=True)
        counts = incoming.sum(0)
        gate, up = self._multiply(tokens[by_expert], self.gate_up_proj, counts).chunk(2, -1)
        results = self._multiply(functional.silu(gate) * up, self.down_proj, counts)

        results = collectives.all_to_all_single(results[by_expert.argsort()], sent, received, mesh)
        weighted = results[order.argsort()].unflatten(0, chosen.shape) * weights[..., None]
        return weighted.sum(1).to(hidden.dtype)  # type: ignore[no-any-return]

    def _multiply(self, tokens: Tensor, weight: Any, counts: Tensor) -> Tensor:
        mine = weight.to_local()
        # An expert sums the gradients of all ranks' tokens, where FSDP2 takes their mean.
        mine.register_hook(lambda gradient: gradient / self._mesh.size())
        ends = counts.cumsum(0, dtype=torch.int32)
        return functional.grouped_mm(tokens, mine.transpose(1, 2), offs=ends)


class Stage(nn.Module):
    """One pipeline stage: some of a Llama's layers."""

    def __init__(self, whole: Any, stage: int, stages: int) -> None:
        super().__init__()
        inner = whole.model
        first, end = (len(inner.layers) * i // stages for i in (stage, stage + 1))
        self.embed = inner.embed_tokens if stage == 0 else nn.Identity()
        self.rotary = inner.rotary_emb
        self.layers = nn.ModuleDict({str(i): inner.layers[i] for i in range(first, end)})
        is_last = stage == stages - 1
        self.head = nn.Sequential(inner.norm, whole.lm_head) if is_last else nn.Identity()

    def forward(self, hidden: Tensor) -> Any:
        hidden = self.embed(hidden)
        positions = self.rotary(hidden, torch.arange(hidden.shape[1])[None])
        for layer in self.layers.values():
            hidden = layer(hidden, position_embeddings=positions)
        return self.head(hidden)
