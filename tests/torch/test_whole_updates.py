"""All of an update is checked, or the job is refused.

That includes the numbers that a host works out, writes inside the gradient, and the copies that a
placement says are equal. Each has a healthy neighbour, which must keep its bits.
"""

import random
import sys

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from tests.torch.small_jobs import DDP, NOW, batch, mlp, run


def sharded(model):
    """Three ranks get shards of 11, 11 and 10 rows."""
    return fully_shard(model, mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),)))


def stage(rank):
    """Weights of its own name, with no copy or other shard anywhere, as in a pipeline."""
    layers = nn.Sequential(*(nn.Linear(32, 32) for _ in range(1 + rank)))
    model = nn.Sequential()
    model.add_module(f"stage{rank}", layers)
    return model


def on_a_bad_core(value, once=False):
    """Rank 1 gets it a little wrong in step 4."""
    if (NOW["step"], dist.get_rank()) != (4, 1) or (once and NOW["strikes"]):
        return value
    NOW["strikes"] += 1
    return value * (1 + 2**-20)


def spoil_powers(function, once):
    class Beta(float):
        def __pow__(self, exponent):
            return on_a_bad_core(float(self) ** exponent, once)

    adam = sys.modules["torch.optim.adam"]
    real = getattr(adam, function)
    setattr(adam, function, lambda *args, beta2, **more: real(*args, beta2=Beta(beta2), **more))


class Decaying(torch.optim.Optimizer):
    """Its rate is worked out on the host, and passed as `form` makes it."""

    def __init__(self, weights, form):
        super().__init__(weights, {})
        Decaying.form = staticmethod(form)

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            steps = self.state[weight]["steps"] = self.state[weight].get("steps", 0) + 1
            part, gradient = weight.to_local(), weight.grad.to_local()
            part.sub_(gradient * self.form(0.1 / steps**0.5, part))


def wrong_number(me, where):
    model = stage(me.rank) if where == "stages" else sharded(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=where == "foreach")
    if where == "own optimizer":
        optimizer = Decaying(model.parameters(), lambda rate, _: on_a_bad_core(rate))
    elif where == "as a tensor":
        optimizer = Decaying(model.parameters(), lambda rate, _: torch.tensor(on_a_bad_core(rate)))
    elif where not in ("clipping", "new gradients"):
        function = "_multi_tensor_adam" if where == "foreach" else "_single_tensor_adam"
        spoil_powers(function, once=where == "once")
    for rows in me.steps(model, optimizer, 6):
        loss = me.gradient(lambda rows: backward(model, rows), rows)
        loss.item()  # as for a log
        if where == "clipping":
            nn.utils.clip_grad_norm_(model.parameters(), on_a_bad_core(0.01))
        for each in model.parameters() if where == "new gradients" else ():
            each.grad = (each.grad * on_a_bad_core(0.5)).tanh()
        optimizer.step()
        optimizer.zero_grad()


def backward(model, rows):
    (loss := model(rows).square().mean()).backward()
    return loss.detach()


@pytest.mark.parametrize(
    "where",
    [
        *("adam", "once", "foreach", "stages", "own optimizer", "as a tensor", "clipping"),
        "new gradients",
    ],
)
def test_a_number_that_one_host_gets_wrong_stops_a_job_without_replicas(tmp_path, where):
    ending = run(tmp_path, wrong_number, where)
    assert ending.strikes and "its host worked out another number" in ending.error
    assert (ending.suspects, ending.listed_suspects, ending.named) == ({"h1"}, {"h1"}, set())
    assert not list(ending.folder.glob("attempt-*-step-4")) and max(ending.states) == 4


def test_of_two_hosts_that_differ_in_a_number_both_are_suspects(tmp_path):
    ending = run(tmp_path, wrong_number, "adam", ranks=2)
    assert (ending.suspects, ending.named) == ({"h0", "h1"}, set())


#: Healthy rules by which each rank has a rate of its own.
OWN_RATES = {
    "the shard's size": lambda rate, part: rate / part.numel(),
    "the shard's norm": lambda rate, part: rate * part.norm().item(),
    "chance": lambda rate, _: rate * random.random(),
}


def own_numbers(me, why):
    random.seed(me.rank)
    model = {"thawing stages": stage(me.rank), "ZeRO": DDP(mlp())}.get(why) or sharded(mlp())
    if why == "ZeRO":
        groups = [{"params": [each], "lr": 0.1 / i} for i, each in enumerate(model.parameters(), 1)]
        optimizer = ZeroRedundancyOptimizer(groups, torch.optim.SGD, lr=0.1)
    elif why in OWN_RATES:
        optimizer = Decaying(model.parameters(), OWN_RATES[why])
    else:
        optimizer = torch.optim.AdamW(model.parameters())
    for rows in me.steps(model, optimizer, 4, checkpoint_every=4):
        loss = me.gradient(lambda rows: backward(model, rows), rows)
        if why == "thawing stages" and NOW["step"] <= me.rank:
            optimizer.zero_grad()
        if why == "logging" and me.rank == 0:
            (loss * NOW["step"] + next(model.parameters()).grad.to_local().norm() / 2).item()
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("why", [*OWN_RATES, "thawing stages", "ZeRO", "logging"])
def test_ranks_that_rightly_have_other_numbers_go_on(tmp_path, why):
    ending = run(tmp_path, own_numbers, why)
    assert (ending.error, max(ending.states)) == ("", 4)


def divides_by_its_rows(me):
    model = sharded(mlp())
    optimizer = torch.optim.AdamW(model.parameters())
    for rows in me.steps(model, optimizer, 4):
        rows = rows[: len(rows) - ((me.rank, NOW["step"]) == (1, 3))]
        me.gradient(lambda rows: backward(model, rows), rows)
        for each in model.parameters():
            each.grad /= len(rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a wrong number")
def test_a_number_that_one_shorter_batch_changes_makes_no_suspect(tmp_path):
    assert not run(tmp_path, divides_by_its_rows).listed_suspects


def logs(me, what):
    model = sharded(mlp())
    optimizer = torch.optim.AdamW(model.parameters())
    for rows in me.steps(model, optimizer, 4):
        loss = me.gradient(lambda rows: backward(model, rows), rows)
        if what == "a shard's mean" and NOW["step"] == 3:
            part = next(model.parameters()).grad.to_local()
            (part.sum() / part.numel()).abs()
        if what == "a mean over ranks":
            dist.all_reduce(total := loss.clone())
            total /= 100 + (me.rank == 2)
        nn.utils.clip_grad_norm_(model.parameters(), 0.01)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("what", ["a shard's mean", "a mean over ranks"])
def test_a_ranks_own_number_that_only_goes_into_a_log_stops_nothing(tmp_path, what):
    ending = run(tmp_path, logs, what)
    assert (ending.error, max(ending.states), ending.listed_suspects) == ("", 4, set())


@pytest.mark.parametrize(
    ("why", "ranks", "is_told"),
    [("", 2, False), ("", 1, True), ("the shard's norm", 2, True), ("chance", 3, True)],
)
def test_a_certificate_says_if_no_other_rank_had_the_same_numbers(tmp_path, why, ranks, is_told):
    offer = run(tmp_path, own_numbers, why, ranks=ranks).ask("resume")
    assert ("that the host works out" in str(offer["screening"]["unseen"])) == is_told


def updates_early(me, how, wrap):
    model = wrap(mlp())
    first, *_ = weights = list(model.parameters())
    optimizers = {weight: torch.optim.AdamW([weight]) for weight in weights}

    def update(weight):
        if how == "by hand":
            weight.data.sub_(weight.grad / 8)
        else:
            optimizers[weight].step()
        weight.grad = None

    for weight in weights[how == "not given" :]:
        weight.register_post_accumulate_grad_hook(update)
    given = optimizers[first] if how == "not given" else list(optimizers.values())
    for rows in me.steps(model, given, 2):
        me.gradient(lambda rows: backward(model, rows), rows)
        optimizers[first].step() if how == "not given" else None


@pytest.mark.parametrize(
    ("how", "wrap", "reason"),
    [
        ("given", sharded, "an optimizer stepped inside the gradient"),
        ("given", nn.Sequential, "an optimizer stepped inside the gradient"),
        ("not given", sharded, "the weight 0.bias changed inside the gradient"),
        ("by hand", sharded, "the weight 0.weight changed inside the gradient"),
    ],
)
def test_an_update_from_a_hook_of_the_backward_pass_is_refused(tmp_path, how, wrap, reason):
    ending = run(tmp_path, updates_early, how, wrap, ranks=2 if wrap is sharded else 1)
    assert ending.error.startswith("SetupError") and reason in ending.error
    assert not ending.states


def updates_late(me):
    model = sharded(mlp())
    optimizer = torch.optim.AdamW(model.parameters())
    for rows in me.steps(model, optimizer, 3, checkpoint_every=100):
        if NOW["step"] > 1:
            optimizer.step()
            optimizer.zero_grad()
        me.gradient(lambda rows: backward(model, rows), rows)


def test_an_update_of_shards_that_is_put_off_to_the_next_step_is_refused(tmp_path):
    ending = run(tmp_path, updates_late, ranks=2)
    assert ending.error.startswith("SetupError") and "after its step had ended" in ending.error


def perturbs_and_restores(me):
    model = mlp()

    def gradient(rows):
        weight = model[0].weight.data
        kept = weight.clone()
        weight.add_(0.01)
        backward(model, rows)
        weight.copy_(kept)

    me.train(model, gradient, count=3)


def test_a_gradient_may_change_a_weight_if_it_puts_it_back(tmp_path):
    ending = run(tmp_path, perturbs_and_restores, ranks=1)
    oracle = run(tmp_path, perturbs_and_restores, ranks=1, audited=False)
    assert (ending.error, ending.states) == ("", oracle.states)


class Normed(nn.Module):
    """Each tensor rank norms its own part of the sequence, with its copy of one weight."""

    def __init__(self, mesh):
        super().__init__()
        self.up, self.down = nn.Linear(32, 48, bias=False), nn.Linear(48, 32, bias=False)
        self.gain = nn.Parameter(distribute_tensor(torch.ones(32), mesh, [Replicate()]))
        self.register_buffer("count", distribute_tensor(torch.zeros(2), mesh, [Replicate()]))
        plan = {"up": ColwiseParallel(), "down": RowwiseParallel(output_layouts=Shard(0))}
        parallelize_module(self, mesh, plan)

    def forward(self, rows, summed):
        gain = self.gain.redistribute(placements=[Replicate()])
        gain = gain.to_local(grad_placements=[Partial()] if summed else None)
        return nn.functional.rms_norm(self.down(self.up(rows).relu()), [32], gain) - 1


def tensor_parallel(me, layout, flaw):
    mesh = dist.init_device_mesh("cpu", layout, mesh_dim_names=("dp", "tp"))
    model = Normed(mesh["tp"])
    if layout[0] > 1:
        fully_shard(model, mesh=mesh["dp"])
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    gradient = lambda rows: model(rows, flaw != "unsummed").square().mean().backward()  # noqa: E731
    for _ in me.steps(model, optimizer, 4):
        me.gradient(gradient, batch(NOW["step"], mesh["dp"].get_local_rank())[:6])
        optimizer.step()
        optimizer.zero_grad()
        copies = {"model.gain": model.gain, "count": model.count}
        copies["optimizer.state.gain.exp_avg"] = optimizer.state[model.gain]["exp_avg"]
        if flaw in copies and (me.rank, NOW["step"]) == (1, 3):
            copies[flaw].detach().to_local().add_(1)


@pytest.mark.parametrize("layout", [(2, 2), (1, 3)])
def test_copies_of_a_norm_whose_gradient_nobody_sums_are_refused(tmp_path, layout):
    ending = run(tmp_path, tensor_parallel, layout, "unsummed", ranks=layout[0] * layout[1])
    assert ending.error.startswith("SetupError") and "copy of model.gain differs" in ending.error
    assert not ending.named and not list(ending.folder.glob("attempt-*-step-[1-9]"))


@pytest.mark.parametrize("name", ["model.gain", "optimizer.state.gain.exp_avg", "count"])
def test_a_placed_copy_that_drifts_later_makes_its_rank_a_suspect(tmp_path, name):
    ending = run(tmp_path, tensor_parallel, (1, 3), name)
    assert ending.error.startswith("StoppedError") and f"copy of {name} differs" in ending.error
    assert (ending.suspects, ending.named, max(ending.states)) == ({"h1"}, set(), 3)


def test_placed_copies_that_stay_equal_keep_their_bits(tmp_path):
    how = tmp_path, tensor_parallel, (2, 2), ""
    ending, oracle = run(*how, ranks=4), run(*how, ranks=4, audited=False)
    assert (ending.error, ending.states) == ("", oracle.states)


def with_a_plain_norm(me, how):
    """Tensor parallelism leaves the norm alone, and FSDP2 shards it over its own dimension."""
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp"))
    model = nn.Sequential(nn.Linear(32, 48), nn.Linear(48, 32), nn.LayerNorm(32))
    layout = Replicate() if how == "whole sequence" else Shard(0)
    plan = {"0": ColwiseParallel(), "1": RowwiseParallel(output_layouts=layout)}
    parallelize_module(model, mesh["tp"], plan)
    if how == "each rank's own":
        nn.init.constant_(model[2].weight, 1 + mesh["tp"].get_local_rank())
    fully_shard(model, mesh=mesh["dp"])
    optimizer = torch.optim.AdamW(model.parameters(), 0.01, foreach=False)
    for _ in me.steps(model, optimizer, 3):
        rows = batch(NOW["step"], mesh["dp"].get_local_rank())[:6]
        me.gradient(lambda rows: backward(model, rows), rows)
        optimizer.step()
        optimizer.zero_grad()


def test_copies_that_drift_along_a_dimension_that_their_mesh_lacks_are_refused(tmp_path):
    ending = run(tmp_path, with_a_plain_norm, "part of the sequence", ranks=4)
    assert ending.error.startswith("SetupError") and "copy of model.2.bias differs" in ending.error
    assert not ending.named and not list(ending.folder.glob("attempt-*-step-[1-9]"))


@pytest.mark.parametrize("how", ["whole sequence", "each rank's own"])
def test_weights_on_a_narrower_mesh_may_stay_equal_or_differ_from_the_start(tmp_path, how):
    ending = run(tmp_path, with_a_plain_norm, how, ranks=4)
    assert (ending.error, max(ending.states)) == ("", 3)
