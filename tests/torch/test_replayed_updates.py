"""A look back clears a step only if another host gets all that the chip's update left."""

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from replayaudit.evidence_pb2 import Chip
from replayaudit.torch.capture import after_sums, transcript
from replayaudit.torch.history import loans, log_choice, logged_weights
from replayaudit.torch.history.device_reader import DeviceReader
from replayaudit.torch.history.neighbours import neighbours_of
from replayaudit.torch.internals import local
from tests.torch.logged_jobs import findings, reader_of, replay
from tests.torch.small_jobs import DDP, NOW, batch, flip, mlp, override, run
from tests.torch.test_beyond_replays import going_bad
from tests.torch.test_whole_updates import sharded


class Mastering(torch.optim.AdamW):
    """It updates float32 copies of bfloat16 weights."""

    def __init__(self, weights):
        self.weights = list(weights)
        super().__init__([each.detach().float() for each in self.weights], 0.01, foreach=False)

    @torch.no_grad()
    def step(self):
        pairs = list(zip(self.weights, self.param_groups[0]["params"], strict=True))
        for weight, master in pairs:
            master.grad, weight.grad = weight.grad.float(), None
        super().step()
        for weight, master in pairs:
            weight.copy_(master)


class Average:
    shared_by_ranks = False

    def __init__(self, model):
        self.weights = list(model.parameters())
        self.values = [local(each).detach().clone() for each in self.weights]

    def update(self):
        torch._foreach_lerp_(self.values, [local(each).detach() for each in self.weights], 0.5)

    def state_dict(self):
        return {"values": self.values}

    def load_state_dict(self, state):
        torch._foreach_copy_(self.values, state["values"])


def job(me, kind, operator, faulty_step=3, count=3):
    """In one step, rank 1 gets that operator of its update wrong in every run of it."""

    def spoil(result):
        is_due = (me.rank, NOW["step"], NOW.get("updates")) == (1, faulty_step, True)
        if is_due and (kind != "tensor" or result.dim() == 2):  # Ranks compare their biases.
            flip(result, 12, place=0)

    if "fused" in operator:
        override(operator, lambda _weights, _gradients, means, *_: spoil(means[0]))
    elif "foreach" in operator:
        override(operator, lambda averages, *_: spoil(averages[0]))
    elif operator:
        override(operator, after=spoil)
    if "large" in kind:  # Its bytes are lent, and go to the file in pieces, as they are.
        loans.PIECE_BYTES = loans._MAPPED_BYTES = logged_weights.MAX_KEPT_BYTES = 1024
        after_sums._COPIED_BYTES = transcript.MAX_SUMS_BYTES = 0
    if "checked" in kind:
        log_choice.MAX_TAPED_BYTES = 0
    model, extra = mlp().to(torch.bfloat16 if kind == "masters" else torch.float32), {}
    if kind == "tensor":
        plan = {"0": ColwiseParallel(), "2": RowwiseParallel()}
        model = parallelize_module(model[:3], init_device_mesh("cpu", (me.size,)), plan)
    else:
        model = DDP(model) if "ddp" in kind else sharded(model)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False, fused="fused" in operator)
    if kind == "masters":
        optimizer = Mastering(model.parameters())
    elif "zero" in kind:
        inner = torch.optim.SGD if "sgd" in kind else torch.optim.AdamW
        optimizer = ZeroRedundancyOptimizer(model.parameters(), inner, lr=0.1, maximize=True)
    elif "average" in kind:
        extra["average"] = Average(model)
    factor = torch.tensor(1 + me.rank / 8 * (kind == "own factor"))

    def gradient(rows):
        (loss := model(rows.to(next(model.parameters()).dtype)).square().mean()).backward()
        return loss.detach()

    for rows in me.steps(model, optimizer, count, replay_log=True, replay_share=0, extra=extra):
        rows = batch(NOW["step"], 0) if kind == "tensor" else rows
        loss, NOW["updates"] = me.gradient(gradient, rows), True
        dist.all_reduce(loss)
        if "clipped" in kind:
            nn.utils.clip_grad_norm_(model.parameters(), 0.01, foreach=False)
        if "norm" in kind:
            norm = nn.utils.get_total_norm(
                [each.grad for each in model.parameters()], foreach=False
            )
        if "read norm" in kind:
            dist.all_reduce(total := torch.tensor(norm.item()))
            optimizer.param_groups[0]["lr"] = 0.01 / (1 + total.item())
        if kind == "noisy":
            (first := local(next(model.parameters()).grad)).add_(torch.randn_like(first))
        if "factor" in kind:
            local(next(model.parameters()).grad).mul_(factor)
        if kind == "numpy" and NOW["step"] == faulty_step:
            first, second, *_ = (local(each.grad) for each in model.parameters())
            first.mul_(2)  # The two share their storage.
            second.numpy()[0] *= 2
        optimizer.step()
        if "late norm" in kind:
            dist.all_reduce(norm)
            optimizer.param_groups[0]["lr"] = 0.01 / (1 + norm.item())
        for average in extra.values():
            average.update()
        optimizer.zero_grad()
        NOW["updates"] = False


def look_back(root, *args, ranks=3, hosts=("s0",), stretches=((1, 0, 3),)):
    ending = run(root, job, *args, ranks=ranks)
    assert not ending.error
    return findings(replay(root, *args, ranks=ranks, hosts=hosts, stretches=stretches, script=job))


@pytest.mark.parametrize(
    ("kind", "operator", "finding"),
    [
        ("fsdp", "aten::_fused_adamw_", "left another"),
        ("large clipped", "aten::linalg_vector_norm", "sent other values"),
        ("checked clipped", "aten::sqrt", "left another"),
        ("masters", "aten::sqrt", "left another"),
        ("ddp zero", "aten::sqrt", "sent other values"),
        ("ddp zero sgd", "aten::neg", "sent other values"),
        ("average", "aten::_foreach_lerp_.Scalar", "left another extra"),
        ("ddp read norm", "aten::linalg_vector_norm", "a norm or the like"),
        ("ddp late norm", "aten::linalg_vector_norm", "a norm or the like"),
        ("numpy", "", "code that is not PyTorch's"),
    ],
)
def test_only_the_step_with_a_repeated_error_in_its_update_is_not_cleared(
    tmp_path, kind, operator, finding
):
    found = look_back(tmp_path, kind, operator)
    assert finding in found.pop(3)
    assert found == {1: "matches", 2: "matches"}


def test_only_the_step_with_a_repeated_error_in_a_tensor_parallel_update_is_not_cleared(tmp_path):
    found = look_back(tmp_path, "tensor", "aten::sqrt", ranks=2, hosts=["s0", "s1"])
    assert "left another" in found.pop(3)
    assert found == {1: "matches", 2: "matches"}


def test_an_update_takes_a_tensor_from_outside_only_if_another_host_had_it(tmp_path):
    assert set(look_back(tmp_path / "a", "shared factor", "").values()) == {"matches"}
    found = look_back(tmp_path / "b", "own factor", "")
    assert len(found) == 3 and all("no other host had" in each for each in found.values())


@pytest.mark.parametrize("kind", ["large", "checked"])
def test_a_step_is_replayed_from_the_state_that_its_stretch_began_with(tmp_path, kind):
    stretches = [(1, 33, 34), (1, 29, 32)]
    found = look_back(tmp_path, kind, "aten::sqrt", 32, 34, stretches=stretches)
    assert "update in step 32 left another" in found.pop(32)
    assert found == dict.fromkeys((30, 31, 34), "matches")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tape has no generator's state")
def test_a_healthy_sharded_update_that_draws_random_numbers_is_cleared(tmp_path):
    assert set(look_back(tmp_path, "noisy", "").values()) == {"matches"}


def named_job(me):
    """Neighbours replay its updates. Rank 1 gets a product of step 6 wrong, and is named."""
    log_choice.MAX_TAPED_BYTES = 0
    going_bad(me, "", ())


def test_a_neighbours_verdicts_clear_all_steps_up_to_a_naming_and_their_loss_none(tmp_path):
    def found():
        return findings(replay(tmp_path, stretches=[(1, 0, 5)], script=named_job))

    assert run(tmp_path, named_job, replay_log=True).named == {"h1"}
    assert found() == dict.fromkeys(range(1, 6), "matches")
    [path] = tmp_path.glob("run/replay-log/rank-2/*")
    key, launch = (tmp_path / "run/key").read_bytes(), path.name.rpartition("-")[0]
    log = reader_of(path.parents[1], key, launch, 2)
    assert not log.update_values(1)
    path.write_bytes(path.read_bytes().replace(log.verdict(2), log.verdict(3)))
    assert [step for step, each in found().items() if each != "matches"] == [2]


@pytest.mark.parametrize("hosts", ["ab", "aabb", "abab", "abcc", "aabbbcc", "a", "aab"])
def test_each_rank_has_its_own_neighbour_on_another_host_or_none_has(hosts):
    chips = [Chip(host=each) for each in hosts]
    found = [neighbours_of(rank, chips) for rank in range(len(hosts))]
    if hosts in ("a", "aab"):
        assert not any(found)
        return
    for rank, (checker, _) in enumerate(found):
        assert hosts[checker] != hosts[rank] and found[checker][1] == rank


@pytest.mark.parametrize("read_bytes", [0, 3, 1024, 2500])
def test_a_loan_keeps_the_values_that_the_job_writes_once_it_has_them_back(monkeypatch, read_bytes):
    monkeypatch.setattr(loans, "PIECE_BYTES", 1024)
    tensors = [torch.rand(size) for size in (256, 0, 400, 7)]
    values = b"".join(each.numpy().tobytes() for each in tensors)
    loan = loans.Loan(tensors, DeviceReader(torch.device("cpu")))
    loan.read_into(first := np.empty(read_bytes, np.uint8))
    loan.recall()
    torch._foreach_zero_(tensors)
    loan.read_into(rest := np.empty(loan.unread_bytes, np.uint8))
    assert first.tobytes() + rest.tobytes() == values
