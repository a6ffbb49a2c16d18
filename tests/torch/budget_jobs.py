"""Small transformers whose audit comes to its first review within a few steps."""

from functools import partial

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn import functional
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts

from replayaudit.torch.screen import budget
from replayaudit.torch.step import spending
from tests.torch.small_jobs import DDP

WIDTH, HEADS, TOKENS, WORDS = 64, 2, 32, 96
#: Steps 3 to 5 are timed, and this is the last that has every check.
REVIEWED = 6
#: A step's lot if it is to be timed, to have checksums all the same, or to shed all that it may.
TIMED, CHECKED, THIN = 0, budget.TIMED_PERCENT, 99


def hurry(lot_of):
    """`lot_of` gives the lots of the steps after the review, from the secret and the step."""
    budget.FULL_STEPS = spending.REVIEW_STEPS = REVIEWED
    spending.WARM_UP_STEPS, spending.ENOUGH = 2, 1
    budget.lot_of = lambda secret, step: TIMED if step <= REVIEWED else lot_of(secret, step)


def linear(takes, gives):
    return nn.Linear(takes, gives, bias=False)


class Gated(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate, self.up = linear(WIDTH, 7 * WIDTH // 2), linear(WIDTH, 7 * WIDTH // 2)
        self.down = linear(7 * WIDTH // 2, WIDTH)

    def forward(self, x):
        return self.down(functional.silu(self.gate(x)) * self.up(x))


class Bypassed(nn.Module):
    """As in xLSTM, half of the wide values go round the next product."""

    def __init__(self, inner):
        super().__init__()
        self.up, self.inner = linear(WIDTH, 4 * WIDTH), linear(2 * WIDTH, inner)
        self.down = linear(2 * WIDTH, WIDTH)

    def forward(self, x):
        x, z = self.up(x).chunk(2, -1)
        return self.down(self.inner(x).sigmoid().mean(-1, keepdim=True) * x * functional.silu(z))


class Experts(nn.Module):
    def __init__(self):
        super().__init__()
        self.router, self.experts = linear(WIDTH, 2), nn.ModuleList([Gated(), Gated()])

    def forward(self, x):
        weights, chosen = self.router(x).softmax(-1).max(-1)
        total = torch.zeros_like(x)
        for number, expert in enumerate(self.experts):
            [rows] = (chosen == number).nonzero(as_tuple=True)
            total = total.index_add(0, rows, expert(x[rows]) * weights[rows, None])
        return total


class Layer(nn.Module):
    """`build` says what is recomputed, and how its two halves are joined."""

    def __init__(self, build):
        super().__init__()
        self.build, self.norms = build, nn.ModuleList([nn.RMSNorm(WIDTH), nn.RMSNorm(WIDTH)])
        self.q, self.k, self.v, self.o = (linear(WIDTH, WIDTH) for _ in range(4))
        inner = {"bypassed": 2 * WIDTH, "bypassed narrowly": WIDTH}.get(build)
        self.mlp = Bypassed(inner) if inner else Experts() if build == "experts" else Gated()

    def forward(self, x):
        again = partial(checkpoint, use_reentrant=False, preserve_rng_state=False)
        if self.build == "selective":
            kept = [torch.ops.aten._scaled_dot_product_flash_attention_for_cpu.default]
            again = partial(again, context_fn=partial(create_selective_checkpoint_contexts, kept))
        if self.build == "split":  # The product that narrows is not in the recomputed stretch.
            x, mlp = x + self.attend(x), self.mlp
            return x + mlp.down(again(lambda y: functional.silu(mlp.gate(y)) * mlp.up(y), x))
        return self.whole(x) if self.build == "once" else again(self.whole, x)

    def whole(self, x):
        attended = x + self.attend(x)
        return attended + self.mlp(self.norms[1](x if self.build == "parallel" else attended))

    def attend(self, x):
        x = self.norms[0](x)
        heads = (f(x).view(1, len(x), HEADS, -1).transpose(1, 2) for f in (self.q, self.k, self.v))
        mixed = functional.scaled_dot_product_attention(*heads, is_causal=True)
        if self.build == "unprojected":  # The product that follows attention does not read it.
            return mixed.transpose(1, 2).reshape(x.shape) + self.o(x)
        return self.o(mixed.transpose(1, 2).reshape(x.shape))


def transformer(build):
    layers = Layer(build), Layer(build)
    return nn.Sequential(nn.Embedding(WORDS, WIDTH), *layers, linear(WIDTH, WORDS))


def spread(model, parallel, ranks):
    if parallel == "ddp":
        return DDP(model)
    mesh = init_device_mesh("cpu", (ranks,))
    narrow = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    for each in *model[1:-1], model:
        fully_shard(each, mesh=mesh, mp_policy=narrow)
    return model


def loss_of(model, rows):
    """Makes words of a batch of small_jobs.py."""
    words = (rows.flatten()[: TOKENS + 1].abs() * 1000).long() % WORDS
    return functional.cross_entropy(model(words[:-1]).float(), words[1:])
