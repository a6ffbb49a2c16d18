"""`verify` tries another start if its own may explain a difference. That excuses no fault."""

import contextlib
import json
import os
import shutil

import pytest
import torch
import torch.distributed as dist
from torch import nn

from replayaudit.torch import Audit, SetupError, StoppedError, Variables
from tests.support.faulty_chip import RANKS, Chip, join
from tests.support.proofs import verify_by_command
from tests.support.ranks import on_ranks
from tests.torch.test_verify import FlipOnce


def script(rank, coordinator, root, traits, fault="", verify="", steps=8):
    """Rank 0 has the fault. Returns how the script ended."""
    os.environ["REPLAYAUDIT_VERIFY"] = verify
    join(rank, coordinator, root, "v" if verify else "h")
    with Chip() as chip:

        def site(name, operator, when=True):
            return chip.wrong(operator, (name, rank, when) == (fault, 0, True))

        def exchange(*now):
            wrong = (fault, *now) == ("sum", 7, "train")
            return FlipOnce("allreduce_") if wrong else contextlib.nullcontext()

        try:
            options = {"run": root.name, "folder": root / "run", "inner_mode": exchange}
            train(rank, site, traits, steps, **options)
        except (SetupError, StoppedError) as stop:
            return str(stop)
        except SystemExit:
            return "proved"
    return "finished"


def train(rank, site, traits, steps, **options):
    torch.manual_seed(int.from_bytes(os.urandom(4)) * ("unseeded" in traits))
    model, loop = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8)), {"mean": torch.zeros(8)}
    for each in model.parameters():
        with site("first weights", "mul_"):
            each.detach().mul_(0.5)
        dist.broadcast(each.detach(), 0)
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=1e-9)
    torch.manual_seed(rank)
    extra = {"loop": Variables(loop, *loop)}
    audit = Audit(
        model, optimizer, extra=extra, checkpoint_every=2, reruns=False, screen="light", **options
    )

    if "sets a layer" in traits:
        model[0].bias.detach().fill_(0.25)
    if "inexact" in traits and audit._proof and audit._proof.start:
        audit._proof.lacks = "its start lacks something"  # as an adapter may say

    @audit.gradient
    def gradient(rows):
        model(rows).square().mean().backward()
        for each in model.parameters():
            dist.all_reduce(each.grad)

    for age, done in enumerate(audit.steps(steps)):
        rows = torch.randn(8, 8)
        with site("shared mean", "mean", done == 6):
            mean = rows.mean(0)
        dist.all_reduce(mean)
        with site("own batch", "mul", done == 6):
            rows = rows * 1.0
        gradient(rows - mean / RANKS + age * ("unsaved state" in traits) / 8)
        optimizer.step()
        optimizer.zero_grad()
        with site("shared rate", "sigmoid", done == 0):
            rate = rows.mean().sigmoid()
        dist.all_reduce(rate)
        optimizer.param_groups[0]["lr"] = float(rate) / 100
        loop["mean"] = loop["mean"].lerp(rows[0], 0.1)


class Run:
    def __init__(self, root, service, *traits, fault=""):
        self.root, self.service, self.traits = root, service, traits
        assert on_ranks(RANKS, script, root, traits, fault) == ["finished"] * RANKS
        service.catch_up(root / "spools")

    def verify(self, step, attempt=1):
        """Runs the command, and each job that it asks for. Returns how those ended."""

        def job(order):
            end = on_ranks(RANKS, script, self.root, self.traits, "", order)[0]
            self.service.catch_up(self.root / "spools")
            return "" if end == "proved" else end

        target = self.root / f"run/attempt-{attempt}-step-{step}"
        ends = verify_by_command(self.service, self.root.name, target, job)
        return [end or "proved" for end in ends]

    def outcome(self):
        """The steps that are clean, and those that are withdrawn."""
        said = self.service.command("checkpoints", self.root.name, "--json").stdout
        listed = json.loads(said)["checkpoints"]
        clean = sorted(each["step"] for each in listed if each["grade"] == "clean")
        return clean, sorted(each["step"] for each in listed if each.get("withdrawn"))


def test_a_proof_goes_back_until_it_begins_where_the_run_did(tmp_path, service):
    run = Run(tmp_path, service, "unsaved state")
    assert [len(run.verify(step)) for step in (2, 4, 8)] == [1, 2, 3]
    assert run.outcome() == ([2, 4, 8], [])
    assert not service.dissent_suspects(tmp_path.name)
    assert not list(tmp_path.glob("run/withdrawn/*"))


def test_a_script_that_sets_a_layer_at_each_start_is_proved_from_step_0(tmp_path, service):
    run = Run(tmp_path, service, "sets a layer")
    assert [run.verify(step)[-1] for step in (2, 4)] == ["proved"] * 2
    assert run.outcome() == ([2, 4], [])


def test_a_proof_first_proves_the_restart_on_its_way(tmp_path, service):
    on_ranks(RANKS, script, tmp_path, ["unsaved state"], "", "", 4)
    service.catch_up(tmp_path / "spools")
    run = Run(tmp_path, service, "unsaved state")
    ends = run.verify(8, attempt=2)
    assert ends[1:] == ["proved"] * 2 and run.outcome() == ([4, 8], []), ends


def test_a_fault_after_an_inexact_restart_withdraws_only_its_own_steps(tmp_path, service):
    on_ranks(RANKS, script, tmp_path, ["unsaved state"], "", "", 4)
    service.catch_up(tmp_path / "spools")
    run = Run(tmp_path, service, "unsaved state", fault="sum")
    ends = run.verify(8, attempt=2)
    assert "from step 5 are withdrawn" in ends[0] and run.outcome() == ([4, 6], [8]), ends


@pytest.mark.parametrize("fault", ["first weights", "shared rate", "shared mean"])
def test_a_fault_that_reaches_every_rank_withdraws(tmp_path, service, fault):
    run = Run(tmp_path, service, fault=fault)
    *starts, end = run.verify(8)
    assert len(starts) == (fault == "first weights")
    assert run.outcome() == ([], [8] if fault == "shared mean" else [2, 4, 6, 8]), end


def test_a_script_that_does_not_repeat_its_first_weights_withdraws_nothing(tmp_path, service):
    run = Run(tmp_path, service, "unseeded")
    assert "another state at step 0 each time" in run.verify(8)[-1] and run.outcome() == ([], [])


def test_a_wrong_sum_after_a_copy_withdraws_at_once_and_costs_one_more_try(tmp_path, service):
    run = Run(tmp_path, service, fault="sum")
    assert [run.verify(step) for step in (4, 6)] == [["proved"]] * 2
    ends = run.verify(8)
    assert len(ends) <= 2 and all("from step 7 are withdrawn" in end for end in ends), ends
    assert run.outcome() == ([4, 6], [8])


def test_a_checkpoint_stays_withdrawn_if_no_earlier_start_can_be_tried(tmp_path, service):
    run = Run(tmp_path, service, fault="sum")
    assert run.verify(6) == ["proved"]
    shutil.rmtree(tmp_path / "run/trails/attempt-1-step-2")
    ends = run.verify(8)
    assert run.outcome() == ([6], [8]), ends


def test_one_chips_fault_withdraws_though_only_an_inexact_start_is_left(tmp_path, service):
    run = Run(tmp_path, service, "inexact", fault="own batch")
    assert run.verify(4) == ["proved"]
    shutil.rmtree(tmp_path / "run/trails/attempt-1-step-2")
    ends = run.verify(8)
    assert run.outcome() == ([4], [8]), ends


def test_a_start_that_is_known_to_be_inexact_hides_no_fault(tmp_path, service):
    run = Run(tmp_path, service, "inexact", fault="shared mean")
    assert run.verify(4) == ["proved"]
    first, second = run.verify(8)
    assert "cannot tell" in first and "are withdrawn" in second and run.outcome() == ([4], [8])
