"""A sample compares all that the marked function leaves, and blames nobody for what rightly varies.

Each job counts its rows by class, beside its gradient. Its update then goes on from the counts.
"""

import sys
import sysconfig
import time
from dataclasses import dataclass
from types import ModuleType, SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from replayaudit.torch.capture.claim import StepClaim
from replayaudit.torch.capture.leftovers import Leftovers
from replayaudit.torch.replay import leads
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.screen.outliers import Outliers
from tests.torch.small_jobs import DDP, NOW, Outside, flip, mlp, override, run

BAD_STEP = 3


@dataclass
class Output:
    counts: torch.Tensor
    seconds: float


class Counted:
    __slots__ = ("counts",)

    def __init__(self, counts):
        self.counts = counts


def in_a_buffer(model, persistent):
    model.register_buffer("load", torch.zeros(4), persistent=persistent)
    return model.load.add_, lambda _: model.load


def in_an_attribute(model):
    return lambda counts: setattr(model, "load", counts), lambda _: model.load


def in_a_dict_of_the_module(model):
    model.stats = {}
    return lambda counts: model.stats.update(load=counts), lambda _: model.stats["load"]


def in_a_dict_by_modules(model):
    stats = {}
    return lambda counts: stats.update({model[0]: counts}), lambda _: stats[model[0]]


def in_a_variable(_):
    load = torch.zeros(4)

    def keep(counts):
        load.add_(counts)

    return keep, lambda _: load


def in_an_object(_):
    meter = SimpleNamespace(load=None)
    return lambda counts: setattr(meter, "load", counts), lambda _: meter.load


class Statistics:
    """The marked function adds an attribute to it."""


def in_a_class(_):
    return lambda counts: setattr(Statistics, "load", counts), lambda _: Statistics.load


def in_a_weight(model):
    weight = model[0].weight
    return lambda counts: setattr(weight, "load", counts), lambda _: weight.load


def in_a_library(source):
    sys.modules["routing"] = library = ModuleType("routing")
    library.__file__ = f"{sysconfig.get_path('purelib')}/routing.py"
    exec(source, vars(library))
    return library.keep, library.read


IN_A_GLOBAL = "def keep(counts): global load; load = counts\ndef read(_): return load"
IN_A_METER = """
class Meter: pass
meter = Meter()
def keep(counts): meter.load = counts
def read(_): return meter.load
"""


def in_a_sum(_):
    def keep(counts):
        dist.all_reduce(counts)
        return counts.sign()  # All ranks have the same, whoever erred.

    return keep, lambda result: result


#: Each gives what the function does with its counts, and how the update gets them from its result.
PLACES = {
    "a buffer": lambda model: in_a_buffer(model, True),
    "a buffer that is not saved": lambda model: in_a_buffer(model, False),
    "an attribute": in_an_attribute,
    "a dict of a module": in_a_dict_of_the_module,
    "a variable": in_a_variable,
    "an object": in_an_object,
    "a new attribute of a class": in_a_class,
    "a new attribute of a weight": in_a_weight,
    "a library's global": lambda _: in_a_library(IN_A_GLOBAL),
    "a library's object": lambda _: in_a_library(IN_A_METER),
    "a dict by modules": in_a_dict_by_modules,
    "a sum over replicas": in_a_sum,
    "an object that is the result": lambda _: (Counted, lambda result: result.counts),
    "the result": lambda _: (lambda counts: counts, lambda result: result),
    "the result, beside a timer": lambda _: (
        lambda counts: Output(counts, time.perf_counter()),
        lambda result: result.counts,
    ),
    "a number in the result": lambda _: (
        lambda counts: {"most": (counts.max() / 7.3).item()},
        lambda result: torch.full([4], result["most"]),
    ),
}


def counting(me, place, fault, wrap="fsdp"):
    def err(counts):
        due = NOW["step"] >= BAD_STEP and me.rank == 1
        if due and (fault == "always" or (fault == "once" and not NOW["strikes"])):
            flip(counts)

    override("aten::histc", after=err)
    bare = mlp()
    keep, read = PLACES[place](bare)
    model = fully_shard(bare) if wrap == "fsdp" else DDP(bare, broadcast_buffers=False)
    optimizer = torch.optim.SGD(model.parameters(), 0.5)

    def function(rows):
        out = model(rows)
        result = keep(torch.histc(out.detach()[:, :4].argmax(1).float(), 4, 0, 4))
        out.square().mean().backward()
        return result

    for rows in me.steps(model, optimizer, 4):
        load = read(me.gradient(function, rows))
        dist.all_reduce(total := load.square().sum())
        load.zero_()
        for weight in model.parameters():
            weight.grad.mul_(1 + total / 1000)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("place", PLACES)
def test_a_chip_that_always_miscounts_is_named(tmp_path, place):
    got = run(tmp_path, counting, place, "always", replay_share=1)
    assert got.named == {"h1"} and got.listed_suspects <= {"h1"}
    assert max(got.states) < BAD_STEP > got.recommended


@pytest.mark.parametrize(
    "place", ["a buffer", "a sum over replicas", "the result", "a number in the result"]
)
def test_a_chip_that_miscounts_once_is_suspected_and_the_step_is_redone(tmp_path, place):
    got = run(tmp_path, counting, place, "once", "ddp", replay_share=1)
    assert (got.strikes, got.error, got.named, got.listed_suspects) == (1, "", set(), {"h1"})
    assert got.states == run(tmp_path, counting, place, "", "ddp", audited=False).states


def test_a_miscount_is_repaired_to_the_bits_of_a_healthy_job(tmp_path):
    got = run(tmp_path, counting, "the result", "always", replay_share=1, on_error="repair")
    assert (got.error, got.named) == ("", {"h1"})
    assert got.states == run(tmp_path, counting, "the result", "", audited=False).states


def test_a_job_that_goes_on_from_a_miscount_offers_no_later_checkpoint(tmp_path):
    got = run(tmp_path, counting, "an attribute", "always", replay_share=1, on_error="continue")
    assert (got.error, got.named) == ("", {"h1"}) and got.recommended < BAD_STEP


def test_a_miscount_on_one_of_two_hosts_stops_the_job(tmp_path):
    got = run(tmp_path, counting, "an attribute", "always", ranks=2, replay_share=1)
    assert "h1" in got.suspects and not got.named and max(got.states) < BAD_STEP


def counting_for_good(me):
    """Each rank's total is its own, so no witness can leave the same."""
    override("aten::histc", after=lambda t: NOW["step"] >= BAD_STEP and me.rank == 1 and flip(t))
    model, total = DDP(mlp()), torch.zeros(4)

    def function(rows):
        total.add_(torch.histc(rows, 4, -3, 3))
        model(rows).square().mean().backward()

    me.train(model, function, count=4)


def test_a_miscount_in_a_running_total_is_named_at_once_if_every_step_is_sampled(tmp_path):
    got = run(tmp_path, counting_for_good, replay_share=1)
    assert got.named == {"h1"} and max(got.states) < BAD_STEP


def counting_by_a_product(me):
    """The error shows in that product, which changes no gradient."""

    def err(result):
        if (me.rank, NOW["step"], NOW["strikes"]) == (1, BAD_STEP, 0):
            flip(result)

    override("aten::sigmoid", after=err)
    model = DDP(bare := mlp())

    def function(rows):
        (out := model(rows)).square().mean().backward()
        bare.load = torch.ones(2, 8) @ out.detach().sigmoid()

    me.train(model, function, count=4)


def test_a_one_off_that_changes_only_a_product_and_an_attribute_makes_a_suspect(tmp_path):
    got = run(tmp_path, counting_by_a_product, replay_share=1)
    assert (got.strikes, got.error, got.named, got.listed_suspects) == (1, "", set(), {"h1"})


def counting_with_an_outlier(me):
    Outliers.alarm = Outliers.stands_out = lambda *_: NOW["step"] == BAD_STEP
    counting(me, "the result", "always")


def test_a_sample_that_an_outlier_brings_about_sees_a_miscount(tmp_path):
    got = run(tmp_path, counting_with_an_outlier)
    assert got.named == {"h1"} and max(got.states) < BAD_STEP


def is_first_run_of_the_bad_step(me):
    """It stands for a clock, so it does not ask the audit as a script would."""
    return NOW["step"] == BAD_STEP and not (
        me.audit and me.audit._stepper.gradient.current.replaying
    )


def healthy(me, wrap):
    """It leaves every kind of value that healthy runs of one batch do not repeat."""
    bare = nn.Sequential(mlp(), nn.BatchNorm1d(32))
    bare.register_buffer("seconds", torch.zeros(()), persistent=False)
    bare.register_buffer("never_set", torch.empty(64), persistent=False)
    model = fully_shard(bare) if wrap == "fsdp" else DDP(bare)
    optimizer, total, times = torch.optim.SGD(model.parameters(), 0.5), torch.zeros(()), []
    cache, rank = Outside(), torch.tensor(float(me.rank == 1))
    torch.utils.deterministic.fill_uninitialized_memory = False

    def function(rows):
        began = time.perf_counter()
        loss = (out := model(rows)).square().mean()
        loss.backward()
        # In one run of one rank, a coarse clock ticks, a cache misses, and new memory is not 0.
        is_odd = me.rank == 1 and is_first_run_of_the_bad_step(me)
        bare.minute = torch.tensor(7.0 + is_odd)
        bare.scratch = torch.empty(4)
        bare.scratch.numpy()[:] = is_odd
        bare.scratch[:2] = out.detach()[0, :2]
        if (key := (me.rank, NOW["step"]) == (1, BAD_STEP)) not in cache:
            cache[key] = bare.table = out.detach().sum(0)
        bare.seconds += (seconds := time.perf_counter() - began)
        bare.rate, bare.own = loss.detach() / seconds, loss.detach() * rank
        total.add_(loss.detach()), times.append(seconds)
        dist.all_reduce(mean := loss.detach() / 3)
        return mean, loss.item() if me.rank == 0 else None, seconds, 7 + is_odd

    for rows in me.steps(model, optimizer, 5):
        me.gradient(lambda rows: list(map(function, rows.chunk(2))), rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(("wrap", "ranks"), [("ddp", 1), ("ddp", 2), ("ddp", 3), ("fsdp", 3)])
def test_timers_caches_scratch_and_own_metrics_stop_and_blame_nobody(tmp_path, wrap, ranks):
    got = run(tmp_path, healthy, wrap, ranks=ranks, replay_share=1)
    assert (got.error, got.named, got.listed_suspects, got.recommended) == ("", set(), set(), 5)
    assert got.states == run(tmp_path, healthy, wrap, ranks=ranks, audited=False).states


def logging_once(me, branch):
    """In one run of one rank, the function takes a branch that no other run takes."""
    model, log = DDP(mlp()), SimpleNamespace(total=torch.zeros(()), window=[], due=0)

    def function(rows):
        (loss := model(rows).square().mean()).backward()
        log.window.append(loss.item())
        log.total = log.total.add_(loss.detach()) if "in place" in branch else log.total + loss.data
        if branch == "guarded":
            if (me.rank, NOW["step"]) == (0, BAD_STEP) and not me.audit.replaying:
                log.total = log.total / 2
        elif me.rank == 0 and is_first_run_of_the_bad_step(me):
            BRANCHES[branch](log)

    me.train(model, function, count=4)


BRANCHES = {
    "guarded": None,
    "halves in place": lambda log: log.total.div_(2),
    "begins again at 0": lambda log: setattr(log, "total", torch.zeros(())),
    "clears a list": lambda log: log.window.clear(),
    "sets its next time": lambda log: vars(log).update(total=log.total / 2, due=60),
}


@pytest.mark.parametrize(("branch", "ranks"), [*((b, 1) for b in BRANCHES), ("clears a list", 3)])
def test_a_branch_that_only_one_run_takes_for_its_log_blames_nobody(tmp_path, branch, ranks):
    got = run(tmp_path, logging_once, branch, ranks=ranks, replay_share=1)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), 4)


def rescaled_by_a_clock(me):
    model = DDP(mlp())

    def function(rows):
        (loss := model(rows).square().mean()).backward()
        return loss.detach() / (1 + (me.rank == 1 and is_first_run_of_the_bad_step(me)))

    me.train(model, function, count=4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a one-off")
def test_a_metric_that_a_coarse_clock_changes_in_one_run_makes_no_suspect(tmp_path):
    assert not run(tmp_path, rescaled_by_a_clock, replay_share=1).listed_suspects


def timed(me, expected):
    leads.EXCUSED_SAMPLES, trace_both, steps = 4, Runner.trace_both, []
    Runner.trace_both = lambda *args: steps.append(NOW["step"]) or trace_both(*args)
    model = DDP(mlp())
    me.train(model, lambda rows: (model(rows).sum().backward(), time.perf_counter_ns()), count=6)
    assert steps == expected


def test_a_timer_is_traced_only_now_and_then(tmp_path):
    assert not run(tmp_path, timed, [1, 4], replay_share=1).error


def test_an_expanded_tensor_is_compared_without_being_copied():
    def claim(value):
        mask = torch.full((4,), value).expand(1 << 20, 1 << 20, 4)  # 16 TiB, as a copy
        (left := Leftovers()).look({("mask", ""): mask}, counts=True)
        return left.claim()

    assert claim(1.0) == claim(1.0) != claim(2.0)


def test_a_claim_that_an_earlier_release_kept_is_read_and_matches():
    kept = StepClaim.unpack("[[0,4],[5,6],[7,7],[11,12],[1,2],[0,0],9]")
    now = StepClaim([0, 4], [5, 6], [7, 7], [11, 12], [1, 2], [0, 0], 9, {"its result": 1})
    assert kept.digest() == now.digest() and StepClaim.unpack(now.pack()) == now


def keeps_a_tensor_of_a_transform(me, transform):
    model, kept = DDP(mlp()), SimpleNamespace(row=None)

    def keep(row):
        kept.row = row * 2
        return row.sum()

    def function(rows):
        getattr(torch.func, transform)(keep)(rows)
        model(rows).square().mean().backward()

    me.train(model, function, count=3)


@pytest.mark.parametrize("transform", ["vmap", "grad"])
def test_a_tensor_that_escapes_from_a_transform_stops_no_job(tmp_path, transform):
    got = run(tmp_path, keeps_a_tensor_of_a_transform, transform, ranks=2)
    assert (got.error, len(got.states), got.listed_suspects) == ("", 3, set())
