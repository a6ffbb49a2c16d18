"""State is checked at rest even if kernels take writable pointers to it, or DDP broadcasts it."""

import pytest
import torch
from torch import nn

from replayaudit.standin.torch_memory import bits
from replayaudit.torch import internals
from replayaudit.torch.screen.held import Held
from tests.torch.small_jobs import DDP, NOW, mlp, run
from tests.torch.test_whole_updates import sharded

STEP = 3


def rot(tensor):
    if not NOW["strikes"]:
        bits(internals.local(tensor)).flat[0] ^= 1 << 21
        NOW["strikes"] += 1


def take_pointer(tensor):
    """As a compiled kernel or another library's does, even to read."""
    internals.local(tensor).detach().untyped_storage().data_ptr()


class WithATable(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = mlp()
        self.register_buffer("table", torch.randn(32))

    def forward(self, rows):
        return self.layers(rows + self.table)


def damaged(me, target, wrap, rank=1, micro_batches=1, takes_pointers=True):
    """One bit flips after a forward pass."""
    bare = WithATable()
    model = sharded(bare) if wrap == "fsdp" else DDP(bare, broadcast_buffers=wrap == "ddp")
    tensor = bare.table if target == "buffer" else bare.layers[0].weight

    def gradient(rows):
        for each in rows.chunk(micro_batches):
            loss = model(each).square().mean()
            take_pointer(tensor) if takes_pointers else None
            rot(tensor) if (me.rank, NOW["step"]) == (rank, STEP) else None
            loss.backward()

    me.train(model, gradient)


def assert_caught(got, host="h1"):
    assert got.error.startswith("StoppedError") and "changed between two operators" in got.error
    assert (got.strikes, got.named, got.listed_suspects) == (1, set(), {host})
    assert max(got.states) == STEP - 1


@pytest.mark.parametrize("wrap", ["ddp without broadcasts", "fsdp"])
@pytest.mark.parametrize("target", ["weight", "buffer"])
def test_damage_to_what_a_kernel_has_read_is_caught_before_the_update(tmp_path, target, wrap):
    assert_caught(run(tmp_path, damaged, target, wrap))


@pytest.mark.parametrize("micro_batches", [1, 2])
def test_ddp_does_not_spread_a_damaged_buffer(tmp_path, micro_batches):
    got = run(tmp_path, damaged, "buffer", "ddp", 0, micro_batches, False, reruns=False)
    assert_caught(got, "h0")


def writing(me, target):
    """The script writes in a way that PyTorch does not count: a buffer on one rank, or a weight."""
    bare = WithATable()
    model = DDP(bare, broadcast_buffers=False)

    def gradient(rows, writes):
        if writes:
            (bare.table if target == "buffer" else bare.layers[0].weight).data.mul_(0.5)
        model(rows).square().mean().backward()

    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 5):
        me.gradient(gradient, rows, NOW["step"] == STEP and (me.rank == 1 or target == "weight"))
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("target", ["weight", "buffer"])
def test_a_scripts_own_write_is_no_damage(tmp_path, target):
    got = run(tmp_path, writing, target)
    assert (got.error, got.listed_suspects) == ("", set())
    assert got.states == run(tmp_path, writing, target, audited=False).states


class UnseenKernel(torch.optim.SGD):
    """Its kernel is unseen, like an extension's. With `then_own`, an own one follows."""

    def step(self):
        for weight in self.param_groups[0]["params"]:
            mean = self.state[weight].setdefault("momentum_buffer", torch.zeros_like(weight))
            with internals.unwatched(), torch.no_grad():
                internals.local(mean).lerp_(internals.local(weight.grad), 0.1)
            with torch.no_grad():
                weight.sub_(mean.mul_(0.9) if self.then_own else mean)


def with_an_unseen_kernel(me, step, then_own):
    model = sharded(mlp())
    optimizer = UnseenKernel(model.parameters())
    optimizer.then_own, first = then_own, model[0].weight

    def gradient(rows):
        model(rows).square().mean().backward()
        if (me.rank, NOW["step"]) == (1, step):
            rot(optimizer.state[first]["momentum_buffer"])

    me.train(model, gradient, optimizers=[optimizer], max_spare_bytes=0)


@pytest.mark.parametrize(("step", "then_own"), [(2, False), (STEP, True)])
def test_a_large_state_is_checked_before_an_unseen_kernel_writes_it(tmp_path, step, then_own):
    got = run(tmp_path, with_an_unseen_kernel, step, then_own)
    assert (got.strikes, got.listed_suspects, max(got.states)) == (1, {"h1"}, step - 1)


def damaged_between_steps(me):
    """After a checkpoint the script may write the state, so only the replicas' vote shows it."""
    layers = mlp()
    model = DDP(layers)
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 5):
        take_pointer(layers[2].weight)
        rot(layers[2].weight) if (me.rank, NOW["step"]) == (1, STEP) else None
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


def test_a_step_whose_gradient_came_from_other_weights_is_not_rescued(tmp_path):
    got = run(tmp_path, damaged_between_steps)
    assert got.error.startswith("StoppedError") and got.suspects == {"h1"}
    assert not list(got.folder.glob(f"attempt-*-step-{STEP}"))


def test_a_gpus_checksum_leaves_its_operands_held(monkeypatch):
    triton = pytest.importorskip("triton")
    from triton.backends.compiler import GPUTarget
    from triton.runtime.jit import create_function_from_signature

    from replayaudit.torch.kernels import gpu
    from replayaudit.torch.kernels.products.terms import Terms

    backend, forms = triton.compiler.make_backend(GPUTarget("cuda", 90, 32)), []

    def bind(kernel, _grid, *args, **options):
        binder = create_function_from_signature(kernel.signature, kernel.params, backend)
        forms.append(binder(*args, **options)[1])

    monkeypatch.setattr(gpu, "launch", bind)
    monkeypatch.setattr(gpu, "slot", lambda _, dtype=torch.int64: torch.zeros((), dtype=dtype))
    a, b, bias = (torch.ones(64, 64, dtype=torch.bfloat16) for _ in range(3))
    for held in [], [a, b, bias]:
        Held().hold(held)
        gpu.check_product(Terms(a, b.T, a.dtype, bias), torch.ones(64, 64), a.clone(), 0.0)
    assert all(map(internals.is_copy_on_write, held))
    assert len(forms) == 6 and forms[:3] == forms[3:], "they must be the very same kernels"
