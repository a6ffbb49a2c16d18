"""A difference that other arguments would cause is refused. Any other still withdraws."""

import contextlib
import json
import os
import sys

import pytest
import torch
import torch.distributed as dist
from torch import nn

from replayaudit.torch import Audit, SetupError, StoppedError
from replayaudit.torch.replay.arguments import Arguments, Plan
from tests.support.faulty_chip import RANKS, Chip, join
from tests.support.ranks import on_ranks
from tests.torch.test_verify import FlipOnce

USUAL = {"steps": 4, "rate": 0.01, "seed": 0, "scale": 1, "decays": False, "token": "hf_secret"}
#: The operator whose lowest bit each of these faults flips in step 3, and when.
FLIPS = {"sum": ("allreduce_", "train"), "update": ("add_", "update")}


class Progress:
    """It has an optimizer and a `total_steps`, as a scheduler may. But that is a counter."""

    def __init__(self, optimizer):
        self.optimizer, self.total_steps, self.tokens = optimizer, 0, 0

    def state_dict(self):
        return {"total_steps": self.total_steps, "tokens": self.tokens}

    def load_state_dict(self, state):
        vars(self).update(state)


def script(rank, coordinator, root, given, fault, target):
    sys.argv[1:] = [f"--{name}={value}" for name, value in given.items() if name != "resume"]
    os.environ["REPLAYAUDIT_RESUME"] = "verify-only" if target else "recommended"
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
    progress, done = Progress(optimizer), None
    options["extra"] = {"progress": progress} if given.get("counts") else {}
    if given.get("anneals"):
        scheduler = options["extra"]["scheduler"] = torch.optim.lr_scheduler.StepLR(optimizer, 9)

    def anneal(done):
        if given.get("anneals") and done >= 4:
            scheduler.gamma = 0.5

    try:
        with Chip() as chip:
            audit = Audit(model, optimizer, run="r", folder=root / "run", verify=target, **options)
            anneal(audit.lineage.step)
            for done in audit.steps(given["steps"]):
                if "preempted" in fault and done == 4:
                    audit.finish()
                    break
                anneal(done)
                rows = torch.randn(8, 8) * given["scale"]
                is_due = (rank, done) == (1, 0 if fault == "first mean" else 2)
                with chip.wrong("mean", "mean" in fault and is_due):
                    mean = rows.mean(0)
                dist.all_reduce(mean)
                audit.gradient(gradient)(rows - mean, done + 1)
                share = 1 - given["decays"] * done / given["steps"]
                optimizer.param_groups[0]["lr"] = given["rate"] * share
                optimizer.step()
                optimizer.zero_grad()
                progress.total_steps += 1
                progress.tokens += len(rows) + ((fault, done) == ("count", 2))
    except (SetupError, StoppedError) as stop:
        return str(stop) + " (before any step)" * (done is None)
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
    refusal = run.verify(decays=True, rate=0.02)
    assert "the run had lr=0.01" in refusal and "before any step" in refusal
    assert "other arguments, as for --seed" in run.verify(decays=True, seed=1)
    assert "other arguments, as for --scale" in run.verify(decays=True, scale=2)
    assert not run.is_withdrawn()
    assert run.verify(decays=True, token="another") == "proved"
    assert "secret" not in json.dumps([p.read_text() for p in run.root.glob("run/trails/*/*")])


@pytest.mark.parametrize("fault", ["sum", "mean", "mean, as a timer fires"])
def test_arguments_that_do_not_matter_excuse_no_fault(run, fault):
    run.train(fault)
    assert "from step 3 are withdrawn" in run.verify(steps=8, token="another")


def test_a_counter_with_the_name_of_a_setting_excuses_no_fault(run):
    run.train("count", counts=True)
    assert run.verify(name="attempt-1-step-2", counts=True) == "proved"
    assert "from step 3 are withdrawn" in run.verify(counts=True)


def test_a_setting_that_the_script_changes_where_it_restarted_excuses_no_fault(run):
    run.train("mean, preempted", anneals=True, steps=6)
    run.train(anneals=True, steps=6, resume=str(run.root / "run/attempt-1-step-4"))
    assert "from step 3 are withdrawn" in run.verify(name="attempt-2-step-6", anneals=True, steps=6)


def test_an_argument_that_only_looks_like_the_order_to_resume_excuses_no_fault(run):
    run.train("first mean", data="recommended-mix")
    assert "from step 1 are withdrawn" in run.verify(data="recommended-mix")


@pytest.mark.parametrize(
    ("resume", "runs", "verifiers", "differ"),
    [
        ("out/4", "--resume out/4", "--resume verify-only", False),
        ("out/4", "--resume=out/4 --teacher out/4", "--resume=verify-only --teacher out/4", False),
        ("out/4", "--resume=out/4", "--resume=", False),
        ("out/4", "--tokenizer out/4/words", "--tokenizer out/4/words", False),
        ("", "--seed 1", "--resume verify-only --seed 1", False),
        ("", "--seed 1", "--seed 1 --resume=verify-only", False),
        ("", "--seed 1", "--resume verify-only --seed 2", True),
        ("", "--seed 1", "--seed 1 --fast --resume=verify-only", True),
    ],
)
def test_a_command_line_may_pass_on_the_order_to_resume(
    monkeypatch, resume, runs, verifiers, differ
):
    def started(line, order):
        monkeypatch.setattr(sys, "argv", ["train.py", *line.split()])
        monkeypatch.setenv("REPLAYAUDIT_RESUME", order)
        return Arguments.of(Plan(), [])

    assert bool(started(runs, resume).other_words(started(verifiers, ""))) == differ


def test_a_verifier_whose_own_update_is_wrong_withdraws_nothing(run):
    run.train()
    assert "does not repeat its own step 3" in run.verify("update") and not run.is_withdrawn()


def test_a_verifiers_wrong_update_excuses_no_wrong_gradient_of_that_step(run):
    run.train("mean")
    assert "from step 3 are withdrawn" in run.verify("update")


def test_after_an_edit_of_the_script_a_verifier_says_what_to_verify_first(run):
    run.train(steps=2)
    (run.root / "train.py").write_text("the second version")
    run.train(resume=str(run.root / "run/attempt-1-step-2"))
    for version in "second", "first":
        (run.root / "train.py").write_text(f"the {version} version")
        assert "First verify the checkpoint of step 2" in run.verify(name="attempt-2-step-4")
    assert run.verify(name="attempt-1-step-2") == "proved"
    (run.root / "train.py").write_text("the second version")
    assert run.verify(name="attempt-2-step-4") == "proved"
