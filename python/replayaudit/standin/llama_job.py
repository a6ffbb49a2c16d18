"""An ordinary training step of a Llama, under each kind of parallelism. It has no audit code."""

import contextlib
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed import pipelining
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.nn import functional
from torch.nn.parallel import DistributedDataParallel

from replayaudit.standin import llama, llama_float8
from replayaudit.standin.config import Config
from replayaudit.standin.llama_parallel import Stage, split_experts, split_tensors

MAX_LENGTH = 512
#: What each anomaly multiplies the loss by. A step whose loss overflows is skipped.
_SCALES = {"overflow": float("inf"), "loss_spike": 1e4, "zero_grad": 0.0, "denormal": 1e-38}


class LlamaJob:
    def __init__(self, config: Config) -> None:
        self._config, self._rank, chips = config, dist.get_rank(), config.chips
        parallel, dtype = config.parallel, getattr(torch, config.dtype)
        layers = max(config.layers, chips) if parallel == "pp" else config.layers
        experts = llama.EXPERTS if config.model == "moe" else 0
        if parallel == "ep":  # Every chip gets as many.
            experts += -experts % chips
        whole: Any = llama.model(config.width, layers, dtype, config.model_seed % 2**63, experts)
        if config.arithmetic == "float8":
            llama_float8.convert(whole.model.layers)
        llama.wrap_layers(whole.model.layers, config.compile, config.recompute)
        for layer in whole.model.layers:
            layer.self_attn.attention_dropout = 0.1 if "dropout" in config.features else 0.0
        self._scale = 1.0
        #: Ranks that split one copy of the model between them have the same share of the data.
        self._share = 0 if parallel in ("tp", "pp") else self._rank
        self.model = self._spread(whole)
        eps = 1e-4 if dtype == torch.float16 else 1e-8
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 1e-3, eps=eps)
        torch.manual_seed((config.model_seed + self._share) % 2**63)

    def _spread(self, whole: Any) -> nn.Module:
        config, chips, parallel = self._config, self._config.chips, self._config.parallel
        if parallel == "ddp":
            return DistributedDataParallel(whole)
        if parallel == "pp":
            part = Stage(whole, self._rank, chips)
            stage = pipelining.PipelineStage(part, self._rank, chips, torch.device("cpu"))
            self._schedule = pipelining.ScheduleGPipe(stage, config.micro_batches, self._loss)
            return part
        within = config.workers_per_host if config.workers_per_host > 1 else 2 - chips % 2
        if parallel == "hsdp":
            mesh = _mesh(copy=chips // within, shard=within)
        elif parallel == "fsdp+tp":
            within = within if within > 1 else chips
            both = _mesh(shard=chips // within, tensor=within)
            split_tensors(whole, both["tensor"])
            mesh, self._share = both["shard"], self._rank // within
        else:
            mesh = _mesh(shard=chips)
        if parallel == "tp":
            split_tensors(whole, mesh)
        else:
            experts = split_experts(whole, mesh) if parallel == "ep" else None
            for module in (*whole.model.layers, whole):
                fully_shard(module, mesh=mesh, ignored_params=experts)
        return whole  # type: ignore[no-any-return]

    def batches(self, step: int) -> tuple[list[Tensor], float]:
        """This rank's micro-batches, and what to multiply the loss by."""
        config, count = self._config, self._config.micro_batches
        length = min(config.rows, MAX_LENGTH)
        uneven = "uneven_batches" in config.features and config.parallel != "pp"
        batches = []
        for index in range(self._share * count, (self._share + 1) * count):
            rows = config.rows // length + ((step + index) % 2 if uneven else 0)
            batches.append(llama.batch(step, index, rows, length + 1, config.data_seed))
        return batches, _SCALES.get(config.anomalies.get(step, ""), 1.0)

    def gradient(self, batches: list[Tensor], scale: float) -> float:
        """Returns the loss, where this rank knows it."""
        self._scale, losses = scale, list[Tensor]()
        if self._config.parallel == "pp":
            tokens, last = torch.cat(batches), self._rank == self._config.chips - 1
            inputs = [tokens[:, :-1]] if self._rank == 0 else []
            self._schedule.step(*inputs, target=tokens[:, 1:] if last else None, losses=losses)
        else:
            for tokens in batches:
                hold = isinstance(self.model, DistributedDataParallel) and tokens is not batches[-1]
                with self.model.no_sync() if hold else contextlib.nullcontext():  # type: ignore[operator]
                    losses.append(self._loss(self.model(tokens[:, :-1]).logits, tokens[:, 1:]))
                    torch.autograd.backward(losses[-1] / len(batches))
        return sum(loss.item() for loss in losses) / len(batches)

    def update(self) -> None:
        if self._scale != _SCALES["overflow"]:
            if "grad_clip" in self._config.features:
                self._clip()
            self.optimizer.step()
        self.optimizer.zero_grad()

    def _loss(self, logits: Tensor, targets: Tensor) -> Tensor:
        loss = functional.cross_entropy(logits.float().flatten(0, 1), targets.flatten())
        return loss * self._scale

    def _clip(self) -> None:
        parameters = list(self.model.parameters())
        if self._config.parallel not in ("tp", "pp", "fsdp+tp"):
            nn.utils.clip_grad_norm_(parameters, 1.0)
            return
        # PyTorch's own cannot mix whole tensors with split ones, or see other stages.
        norms = [p.grad.norm() for p in parameters if p.grad is not None]
        squares = (
            torch.stack([n.full_tensor() if isinstance(n, DTensor) else n for n in norms]) ** 2
        )
        total = squares.float().sum()
        if self._config.parallel == "pp":
            dist.all_reduce(total)
        nn.utils.clip_grads_with_norm_(parameters, 1.0, total.sqrt(), foreach=False)


def _mesh(**sizes: int) -> DeviceMesh:
    return init_device_mesh("cpu", tuple(sizes.values()), mesh_dim_names=tuple(sizes))
