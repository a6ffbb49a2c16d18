"""Whatever differs between a run and its proof, `verify` at most withdraws, and accuses nobody."""

import contextlib
import os
from dataclasses import dataclass
from functools import partial

import torch
import torch.distributed as dist
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.digest import draw
from replayaudit.torch import Audit, SetupError, StoppedError
from tests.support.ranks import on_ranks, start_rank
from tests.support.service import spooled


@torch.library.custom_op("tests::third", mutates_args=())
def third(x: torch.Tensor) -> torch.Tensor:
    return x * (1 / 3) if os.environ["FLAW"] == "kernel" else x / 3


class FlipOnce(TorchDispatchMode):
    """Flips a lowest bit in the call after the first `skip`, or else in every product."""

    def __init__(self, operator, skip=0):
        super().__init__()
        self.operator, self.skip = operator, skip

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        out = result = func(*args, **(kwargs or {}))
        self.skip -= func._opname == self.operator
        if func._opname == self.operator and self.skip < 0:
            self.operator = self.operator if self.operator == "mm" else None
            if func.namespace == "c10d":
                dist.Work.unbox(result[1]).wait()
                out = args[0][0]
            out.view(torch.int32).view(-1)[1] ^= 1
        return result


@dataclass
class Refused:
    """It is no text, so that a test which expects a stop fails on it."""

    reason: str


def job(rank, coordinator, root, flaw, verify, by_rank):
    """Four steps on replicas. Returns why it stopped, or "" if it did not."""
    os.environ["FLAW"] = str(flaw)
    start_rank(rank, coordinator, root, host="v{rank}" if verify else "h{rank}")
    torch.manual_seed(0)
    model = nn.Linear(8, 8)
    model.register_buffer("ones", torch.ones(5, dtype=torch.int64))
    model.register_buffer("total", torch.zeros(8))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    torch.manual_seed(rank)
    if flaw == "file" and rank == 1:
        save = torch.save
        torch.save = lambda x, to: save(x + 1 if isinstance(x, torch.Tensor) else x, to)
    flip = FlipOnce("mm") if flaw == "product" else FlipOnce("allreduce_", flaw != (4, "update"))
    when = (3, "train") if flaw == "product" and rank == 1 else flaw
    if flaw == "sine":
        flip, when = FlipOnce("sin"), (4, "train")

    table = torch.tensor([1, 1, 1, 1, 2 if flaw == "table" else 1])

    def each_ranks_own(batch, step):
        if rank < 2:
            batch = nn.functional.gelu(batch, approximate="tanh" if flaw == "option" else "none")
            batch = batch.T if flaw == "view" else batch[:]
            halved = batch / 2
            batch = halved if flaw == "operand" else batch
        if (rank, step) == (2, 4):
            batch = third(batch)
        if (rank, step) == (1, 4):
            batch = batch.sin()
        return batch * (table if rank == 0 else model.ones)[step]

    def forward_backward(batch, step):
        model(each_ranks_own(batch, step) if by_rank else batch).square().sum().backward()
        for each in model.parameters():
            dist.all_reduce(each.grad)

    audit = Audit(
        model,
        optimizer,
        run="r",
        folder=root / "run",
        checkpoint_every=2,
        verify=str(root / "run" / f"attempt-1-step-{verify}") if verify else "",
        inner_mode=lambda *now: flip if now == when else contextlib.nullcontext(),
    )
    audited = audit.gradient(forward_backward)
    try:
        for done in audit.steps(4):
            audited(torch.randn(8, 8), done + 1)
            dist.all_reduce(model.total.copy_(model.weight.grad.sum(0)))
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as stop:
        return str(stop)
    except SetupError as refusal:
        return Refused(str(refusal))
    except SystemExit:
        pass
    return ""


def run(root, flaw="", verify=0, by_rank=True):
    return on_ranks(3, job, root, flaw, verify, by_rank)[0]


def accusations(root):
    return [record for record in spooled(root / "spools") if not record.HasField("report")]


def test_nothing_on_the_verifiers_side_is_held_against_a_sound_run(tmp_path):
    assert run(tmp_path) == ""
    assert "does not repeat its own step 1" in run(tmp_path, (1, "train"), verify=2).reason
    assert "written wrongly" in run(tmp_path, "file", verify=2)
    assert run(tmp_path, verify=2) == ""
    for flaw in "sine", (4, "train"), (4, "update"):
        assert "does not repeat its own step 4" in run(tmp_path, flaw, verify=4).reason, flaw
    assert not list(tmp_path.glob("run/withdrawn/*"))
    for flaw in "option", "view", "operand", "table", "kernel":
        assert "are withdrawn" in run(tmp_path, flaw, verify=4), flaw
    assert run(tmp_path, verify=4) == ""
    assert not accusations(tmp_path)


def test_a_proofs_first_step_suspects_a_chip_whose_peer_matches(tmp_path):
    keys = (bytes([n]) * 16 for n in range(256))
    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "key").write_bytes(next(k for k in keys if draw(k, "sample", 0) % 100 > 4))
    alike = partial(run, tmp_path, by_rank=False)  # or no witness could replay another's batch
    assert (alike("product"), alike(verify=2)) == ("", "")
    assert "Checkpoints from step 3 are withdrawn" in alike(verify=4)
    assert not accusations(tmp_path)
    dissents = (each.report.dissent_details for each in spooled(tmp_path / "spools"))
    assert {chip.name for each in dissents for chip in each.suspects} == {"h1/cpu1"}


def test_a_script_that_depends_on_its_rank_does_not_hide_a_sampled_error(tmp_path):
    """Its first steps are all sampled, until the audit gives up on replays by other ranks."""
    assert run(tmp_path, "product") == "replays went against h1/cpu1"
