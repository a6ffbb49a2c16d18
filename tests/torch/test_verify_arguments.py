"""A difference that other arguments would cause is refused. Any other still withdraws."""

import contextlib
import json
import sys

import pytest
import torch
import torch.distributed as dist
from torch import nn

from replayaudit.torch import Audit, SetupError, StoppedError
from tests.support.faulty_chip import RANKS, Chip, join
from tests.support.ranks import on_ranks
from tests.torch.test_verify import FlipOnce

USUAL = {"steps": 4, "rate": 0.01, "seed": 0, "scale": 1, "decays": False, "token": "hf_secret"}
#: The operator whose lowest bit each of these faults flips in step 3, and when.
FLIPS = {"sum": ("allreduce_", "train"), "update": ("add_", "update")}


def script(rank, coordinator, root, given, fault, target):
    sys.argv[1:] = [f"--{name}={value}" for name, value in given.items()]
    sys.modules["__main__"].__file__ = str(root / "train.py")
    join(rank, coordinator, root, "v" if target else "h")
    torch.manual_seed(given["seed"])
    model, (operator, during) = nn.Linear(8, 8), FLIPS.get(fault, ("", ""))
    optimizer = torch.optim.SGD(model.parameters(), given["rate"], momentum=1e-9)
    torch.manual_seed(rank)

    def flip(*now):
        strikes = now == (3, during) and (rank == 1 or fault == "sum")
        return FlipOnce(operator) if strikes else contextlib.nullcontext()

    def gradient(rows, step):
        if (fault, step) == ("mean, as a timer fires", 3):
            rows.mm(rows)  # for a log, which gives the claim another length
        model(rows).square().mean().backward()
        for each in model.parameters():
            dist.all_reduce(each.grad)

    options = {"checkpoint_every": 2, "reruns": False, "screen": "light", "inner_mode": flip}
    options |= {"resume": given.get("resume", "recommended")}
    try:
        with Chip() as chip:
            audit = Audit(model, optimizer, run="r", folder=root / "run", verify=target, **options)
            for done in audit.steps(given["steps"]):
                rows = torch.randn(8, 8) * given["scale"]
                with chip.wrong("mean", "mean" in fault and (rank, done) == (1, 2)):
                    mean = rows.mean(0)
                dist.all_reduce(mean)
                audit.gradient(gradient)(rows - mean, done + 1)
                share = 1 - given["decays"] * done / given["steps"]
                optimizer.param_groups[0]["lr"] = given["rate"] * share
                optimizer.step()
                optimizer.zero_grad()
    except (SetupError, StoppedError) as stop:
        return str(stop)
    except SystemExit:
        return "proved"
    return "finished"


class Run:
    def __init__(self, root):
        self.root = root
        (root / "train.py").write_text("the first version")

    def train(self, fault="", **given):
        assert on_ranks(RANKS, script, self.root, USUAL | given, fault, "")[0] == "finished"

    def verify(self, fault="", name="attempt-1-step-4", **given):
        target = str(self.root / "run" / name)
        return on_ranks(RANKS, script, self.root, USUAL | given, fault, target)[0]

    def is_withdrawn(self):
        return any(self.root.glob("run/withdrawn/*"))


@pytest.fixture
def run(tmp_path):
    return Run(tmp_path)


def test_arguments_that_matter_get_a_refusal_and_others_a_proof(run):
    run.train(decays=True)
    assert "the run had steps=4" in run.verify(decays=True, steps=8)
    assert "the run had lr=0.01" in run.verify(decays=True, rate=0.02)
    assert "other arguments, as for --seed" in run.verify(decays=True, seed=1)
    assert "other arguments, as for --scale" in run.verify(decays=True, scale=2)
    assert not run.is_withdrawn()
    assert run.verify(decays=True, token="another") == "proved"
    assert "secret" not in json.dumps([p.read_text() for p in run.root.glob("run/trails/*/*")])


@pytest.mark.parametrize("fault", ["sum", "mean", "mean, as a timer fires"])
def test_arguments_that_do_not_matter_excuse_no_fault(run, fault):
    run.train(fault)
    assert "from step 3 are withdrawn" in run.verify(steps=8, token="another")


def test_a_verifier_whose_own_update_is_wrong_withdraws_nothing(run):
    run.train()
    assert "does not repeat its own step 3" in run.verify("update") and not run.is_withdrawn()


def test_but_its_error_excuses_no_wrong_gradient_of_that_step(run):
    run.train("mean")
    assert "from step 3 are withdrawn" in run.verify("update")


def test_after_an_edit_of_the_script_it_says_what_to_verify_first(run):
    run.train(steps=2)
    (run.root / "train.py").write_text("the second version")
    run.train(resume=str(run.root / "run/attempt-1-step-2"))
    for version in "second", "first":
        (run.root / "train.py").write_text(f"the {version} version")
        assert "First verify the checkpoint of step 2" in run.verify(name="attempt-2-step-4")
    assert run.verify(name="attempt-1-step-2") == "proved"
    (run.root / "train.py").write_text("the second version")
    assert run.verify(name="attempt-2-step-4") == "proved"
