"""The last step may schedule a check, but never excuse one. And a guess accuses nobody."""

import itertools
import random

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from replayaudit.torch import internals
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.kernels import products
from replayaudit.torch.screen.levels import Level, Shed
from replayaudit.torch.screen.recomputation import Recomputation
from replayaudit.torch.screen.recorder import Recorder
from tests.torch import budget_jobs
from tests.torch.small_jobs import DDP, NOW, batch, flip, mlp, override, run
from tests.torch.test_budget import CPU, one_thread  # noqa: F401

STEP = 4


def drawn_step(draws):
    """Which layers run and are recomputed, and whether a pass without gradients comes first."""
    builds = [draws.choice(["usual", "usual", "once", "split", None]) for _ in range(2)]
    return builds, draws.random() < 0.3


def recorded(model, step, learned, shed, target=None):
    """Returns the recorder of one gradient, and how many products that had."""
    (builds, repeats), seen = step, itertools.count()
    for layer, build in zip(model[1:3], builds, strict=True):
        layer.build = build
    used = nn.Sequential(*(each for each in model if getattr(each, "build", True)))
    recorder, overrides = Recorder(Level(), CPU, learned, [0], shed=shed), Overrides(CPU)
    hooks = [
        each.register_hook(lambda gradient, n=n: recorder.on_gradient(n, False, gradient))
        for n, each in enumerate(model.parameters())
    ]

    def listener(func, kernel, args, kwargs):
        def faulty(*args, **kwargs):
            result = kernel(*args, **kwargs)
            if func is torch.ops.aten.mm.default and next(seen) == target:
                flip(result, bit=23)
            return result

        return recorder.on_call(func, faulty, args, kwargs)

    overrides.listen(listener)
    try:
        with torch.no_grad():
            budget_jobs.loss_of(used, batch(0, 0)) if repeats else None
        budget_jobs.loss_of(used, batch(0, 0)).backward()
    finally:
        overrides.remove()
        for each in hooks:
            each.remove()
    recorder.resolve()
    return recorder, next(seen)


@pytest.mark.parametrize("shed", [Shed.NOTHING, Shed.RESULTS], ids=["all", "ends"])
@pytest.mark.parametrize("seed", range(2))
def test_each_wrong_product_of_a_varying_step_is_caught_or_owed(one_thread, seed, shed):  # noqa: F811
    torch.manual_seed(seed)
    draws, model, owing = random.Random(seed), budget_jobs.transformer("usual"), 0
    for _ in range(4):
        learned, before = Recomputation(), drawn_step(draws)
        for _ in range(2):
            recorded(model, before, learned, Shed.NOTHING)[0].teach(learned, with_ends=True)
        for step in before, drawn_step(draws):
            sound, count = recorded(model, step, learned, shed)
            assert sound.checked_share() + sound.share_owed() == pytest.approx(1)
            assert not sound.alarm(guesses=False)
            if sound.owed():  # It is sampled, whatever else it shows.
                owing += 1
                continue
            wrong = (recorded(model, step, learned, shed, n)[0] for n in range(count))
            assert [n for n, each in enumerate(wrong) if not (each.alarm() or each.owed())] == []
    assert 0 < owing < 8


def test_a_step_without_checksums_counts_what_it_did_not_recompute_as_unchecked(one_thread):  # noqa: F811
    model, learned = budget_jobs.transformer("usual"), Recomputation()
    for _ in range(2):
        recorded(model, (["usual"] * 2, False), learned, Shed.NOTHING)[0].teach(learned, True)
    recorder, _ = recorded(model, (["once"] * 2, False), learned, Shed.RESULTS | Shed.PRODUCTS)
    assert (recorder.checked_share(), recorder.owed()) == (0, set())


def strike_products(me, steps):
    def strike(result):
        if me.rank == 1 and NOW["step"] in steps and not NOW["strikes"]:
            flip(result, bit=23)

    override("aten::addmm", after=strike)


class Recomputed(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = mlp()

    def forward(self, rows, recomputes=True, second_factor=1):
        def layers(x):
            return self.layers(x * (second_factor if internals.in_backward() else 1))

        return checkpoint(layers, rows, use_reentrant=False) if recomputes else layers(rows)


def varying(me, steps, count=6):
    """From the third on, it recomputes in odd steps."""
    strike_products(me, steps)
    model, sampled = DDP(Recomputed()), set()

    def gradient(rows, recomputes):
        model(rows, recomputes).square().mean().backward()

    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, count):
        me.gradient(gradient, rows, NOW["step"] % 2 == 1 and NOW["step"] > 1)
        optimizer.step()
        optimizer.zero_grad()
        sampled.add(me.audit and me.audit.lineage.last_passed_sample.step)
    assert not me.audit or sampled - {0} == {1, STEP}, sampled


@pytest.mark.parametrize("reruns", [True, False])
def test_a_wrong_product_that_is_no_longer_recomputed_is_named(tmp_path, reruns):
    got = run(tmp_path, varying, [STEP], reruns=reruns)
    assert (got.strikes, got.named, max(got.states)) == (1, {"h1"}, STEP - 1)


def test_a_healthy_job_that_keeps_varying_pays_for_one_sample(tmp_path):
    got = run(tmp_path, varying, [], 10)
    assert (got.error, got.listed_suspects) == ("", set())
    assert got.states == run(tmp_path, varying, [], 10, audited=False).states


def recomputes_otherwise(me):
    """In one step of one rank, the script recomputes with another factor than it first had."""
    model = DDP(Recomputed())

    def gradient(rows):
        factor = 2 if (me.rank, NOW["step"]) == (1, STEP) else 1
        model(rows, second_factor=factor).square().mean().backward()

    me.train(model, gradient, reruns=False)


def test_without_reruns_a_recomputation_with_other_operands_accuses_nobody(tmp_path):
    got = run(tmp_path, recomputes_otherwise)
    assert (got.error, got.listed_suspects) == ("", set())
    assert got.states == run(tmp_path, recomputes_otherwise, audited=False).states


def wrong_once(me, operator):
    def strike(result):
        if (me.rank, NOW["step"], NOW["strikes"]) == (1, STEP, 0):
            flip(result[0], bit=0 if "attention" in operator else 22)

    override(operator, after=strike)
    model = DDP(budget_jobs.transformer("usual"))
    me.train(model, lambda rows: budget_jobs.loss_of(model, rows).backward(), reruns=False)


def test_without_reruns_two_results_for_the_same_operands_make_a_suspect(tmp_path):
    got = run(tmp_path, wrong_once, "aten::_scaled_dot_product_flash_attention_for_cpu")
    assert (got.strikes, got.suspects, max(got.states)) == (1, {"h1"}, STEP - 1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only a rerun tells it from a script that recomputes otherwise",
)
def test_without_reruns_a_wrong_activation_that_is_recomputed_is_not_applied(tmp_path):
    got = run(tmp_path, wrong_once, "aten::silu")
    if got.strikes != 1:
        pytest.fail("the fault did not strike")
    assert max(got.states) == STEP - 1


def like_a_gpu(me, steps):
    products._on_cpu = products._on_device
    strike_products(me, steps)
    me.train(DDP(mlp()), count=10, accept_doubtful=True)


@pytest.mark.parametrize("reruns", [True, False])
def test_a_gpu_is_named_at_its_second_wrong_product_even_after_a_restart(tmp_path, reruns):
    first = run(tmp_path, like_a_gpu, [3], reruns=reruns)
    assert (first.named, first.suspects) == (set(), {"h1"})
    again = run(tmp_path, like_a_gpu, [7], reruns=reruns)
    assert (again.strikes, again.named, max(again.states)) == (1, {"h1"}, 6)
