"""`verify` takes nothing on trust: not what a script computes between steps, nor its start."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from replayaudit.torch import Audit, StoppedError, Variables
from tests.support.faulty_chip import RANKS, Chip, join
from tests.support.ranks import on_ranks

#: Each fault's step, where 0 is the start-up. After step 1 the ranks would vote on the counter.
FAULTS = {
    "running mean": 3,
    "counter": 1,
    "token count": 3,
    "teacher": 3,
    "rollouts": 3,
    "rope": 0,
    "rope outside a buffer": 0,
    "weights": 0,
    "first mean": 0,
}
#: The first sample stops this one's job, so only a job without reruns leaves it to a proof.
SEEN_BY_A_SAMPLE = "rope outside a buffer"
#: Ranks compare the host's numbers, so only a job that keeps it in a tensor leaves it to a proof.
SEEN_IN_A_NUMBER = "counter"
#: Faults in the last thing that is computed before a checkpoint.
MEANS = {"saved mean": ("running mean", 2), "last mean": ("running mean", 4)}


def script(rank, coordinator, root, fault, verify=None, reruns=True, number=int):
    """The original's rank 1 has the fault. Returns how the script ended."""
    join(rank, coordinator, root, "v" if verify else "h")
    with Chip() as chip:

        def site(name, operator, step=0):
            due = MEANS.get(fault, (fault, FAULTS.get(fault)))
            return chip.wrong(operator, (name, step, rank) == (*due, 1))

        try:
            options = {"verify": str(verify or ""), "reruns": reruns}
            train(rank, site, number, run=root.name, folder=root / "run", **options)
        except StoppedError as stop:
            return str(stop)
        except SystemExit:
            return "proved"
    return "finished"


def train(rank, site, number, **options):
    model, teacher, average = nn.Linear(8, 6), nn.Linear(8, 6), nn.Module()
    with site("rope", "cos"):
        model.register_buffer("cos", torch.arange(8.0).cos(), persistent=False)
    with site("rope outside a buffer", "sin"):
        sin = torch.arange(8.0).sin()
    fully_shard(model)
    with site("weights", "mul_"), torch.no_grad():
        model.weight.to_local().mul_(0.5)
    average.register_buffer("count", torch.tensor(0))
    average.register_buffer("bias", torch.zeros_like(model.bias.to_local()))
    with site("first mean", "log"):
        loop = {"mean": torch.tensor(6.0).log(), "tokens": 0}
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    extra = {"average": average, "loop": Variables(loop, *loop)}
    torch.manual_seed(rank)
    audit = Audit(model, optimizer, extra=extra, checkpoint_every=2, **options)

    @audit.gradient
    def gradient(rows, targets, scale):
        loss = (model(rows * model.cos + sin) - targets).square().sum() * scale
        loss.backward()
        return loss.detach()

    for done in audit.steps(4):
        step = done + 1
        with torch.no_grad():
            with site("rollouts", "tanh", step):
                rows = torch.cat([model(torch.randn(4, 8)).tanh(), torch.randn(4, 2)], 1)
            model.reshard()
            with site("teacher", "addmm", step):
                targets = teacher(rows)
        with site("token count", "sum", step):
            tokens = (rows > 0).sum()
        dist.all_reduce(tokens)
        loop["tokens"] += int(tokens)
        loss = gradient(rows, targets, 1 / (tokens * loop["mean"]))
        optimizer.step()
        optimizer.zero_grad()
        with site("running mean", "lerp", step):
            loop["mean"] = loop["mean"].lerp(loss, 0.1)
        with site("counter", "add", step):
            count = average.count + 1
        average.count.copy_(count)
        average.bias.lerp_(model.bias.detach().to_local(), 1 / number(count))


def train_and_verify(root, service, fault, *steps):
    """Returns how each proof ended, and the checkpoints that are clean."""
    setup = fault != SEEN_BY_A_SAMPLE, torch.as_tensor if fault == SEEN_IN_A_NUMBER else int
    assert on_ranks(RANKS, script, root, fault, None, *setup) == ["finished"] * RANKS
    paths = [root / "run" / f"attempt-1-step-{step}" for step in steps]
    ends = [on_ranks(RANKS, script, root, "", path, *setup)[0] for path in paths]
    service.catch_up(root / "spools")
    assert not service.named(root.name)
    return ends, [name for name, grade in service.grades(root.name).items() if grade == "clean"]


@pytest.mark.parametrize("fault", FAULTS)
def test_one_wrong_operator_anywhere_keeps_a_checkpoint_from_being_proved(tmp_path, service, fault):
    [end], clean = train_and_verify(tmp_path, service, fault, 4)
    assert end != "proved"
    assert not clean
    offer = service.resume(tmp_path.name)
    if FAULTS[fault] > 1:
        assert offer.stdout.endswith(f"-step-{FAULTS[fault] - 1}\n")
    else:
        assert not offer.stdout and "no checkpoint after step 0" in offer.stderr
    # All ranks apply the summed count, and a wrong weight shows only in the whole job's state.
    ranks = {"token count": range(RANKS), "weights": ()}.get(fault, [1])
    assert service.dissent_suspects(tmp_path.name) == [
        f"h{r}.{tmp_path.name}/cpu{r}" for r in ranks
    ]


@pytest.mark.parametrize("fault", [SEEN_BY_A_SAMPLE, SEEN_IN_A_NUMBER])
def test_a_wrong_value_that_training_sees_stops_the_job_in_its_first_step(tmp_path, service, fault):
    for end in on_ranks(RANKS, script, tmp_path, fault):
        assert f"h1.{tmp_path.name}/cpu1" in end and "h0." not in end and "h2." not in end
    service.catch_up(tmp_path / "spools")
    assert not service.named(tmp_path.name)
    assert [each.name for each in tmp_path.glob("run/attempt-*")] == ["attempt-1-step-0"]


def test_a_wrong_number_that_training_sees_is_in_no_checkpoint_without_reruns(tmp_path):
    """So the counter as a plain number can reach no proof, whether or not the job is sampled."""
    assert "finished" not in on_ranks(RANKS, script, tmp_path, SEEN_IN_A_NUMBER, None, False)
    assert [each.name for each in tmp_path.glob("run/attempt-*")] == ["attempt-1-step-0"]


def test_a_proof_of_an_earlier_checkpoint_does_not_give_back_a_refuted_one(tmp_path, service):
    ends, clean = train_and_verify(tmp_path, service, "last mean", 4, 2)
    assert "all steps match, but not" in ends[0] and clean == ["attempt-1-step-2-verified"]
    assert service.resume(tmp_path.name).stdout.endswith("-step-2-verified\n")
    assert service.dissent_suspects(tmp_path.name) == [f"h1.{tmp_path.name}/cpu1"]


def test_a_checkpoint_is_withdrawn_if_its_wrong_extra_shows_only_later(tmp_path, service):
    [end], _ = train_and_verify(tmp_path, service, "saved mean", 4)
    assert "step 3 differs" in end
    assert "no checkpoint after step 0" in service.resume(tmp_path.name).stderr


def test_a_script_whose_extra_shows_only_later_is_proved_if_no_chip_errs(tmp_path, service):
    ends, clean = train_and_verify(tmp_path, service, "", 2, 4)
    assert ends == ["proved", "proved"]
    assert sorted(clean) == ["attempt-1-step-2-verified", "attempt-1-step-4-verified"]
