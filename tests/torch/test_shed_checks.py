"""Real jobs whose budget is 0, so that they shed all that they may whatever the clocks read."""

import itertools
import math
import os
from functools import partial

import pytest
import torch

from replayaudit.record.folder import RunFolder
from replayaudit.standin.worker import FINISHED
from replayaudit.torch import clocks
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.screen.levels import Shed
from tests.torch import budget_jobs, llama_jobs, logged_jobs
from tests.torch.budget_jobs import CHECKED, REVIEWED, THIN, TIMED
from tests.torch.small_jobs import NOW, Ending, flip, override, run

HASHES = Shed.GATHERS | Shed.RESULTS
ALL = HASHES | Shed.PRODUCTS
#: Steps 7 to 10. The numbers of two products: the first layer's gate, and the last one of a step.
SHED, GATE, LAST = [ALL, HASHES, ALL, Shed.NOTHING], 4, 56
CHIP = llama_jobs.chip


def in_turn(_secret, step):
    return (THIN, CHECKED, THIN, TIMED)[(step - REVIEWED - 1) % 4]


def damage_a_weight(layer, _args):
    if NOW["step"] == 7 and not NOW["strikes"]:
        with torch.no_grad():
            layer.mlp.up.weight.data.neg_()
        NOW["strikes"] += 1


def job(me, steps, faults=(), build="usual", parallel="fsdp", twist=""):
    """Rank 1 errs in each (step, number of a product) of `faults`."""
    budget_jobs.hurry(in_turn)
    if twist == "wrong clock" and me.rank == 1:
        readings = itertools.cycle([0, math.inf, math.nan, -1e30, 1e30])
        clocks.wall_s = clocks.time.thread_time = partial(next, readings)
    model = budget_jobs.spread(budget_jobs.transformer(build), parallel, me.size)
    if twist == "damaged gather" and me.rank == 1:
        model[1].register_forward_pre_hook(damage_a_weight)
    counts = NOW.setdefault("products", {})

    def spoil(result):
        number = next(counts.setdefault(NOW["step"], itertools.count()))
        if me.rank == 1 and (NOW["step"], number) in faults:
            flip(result)

    if faults:
        override("aten::mm", after=spoil)
    gradient = lambda rows: budget_jobs.loss_of(model, rows).backward()  # noqa: E731
    me.train(model, gradient, steps, [torch.optim.AdamW(model.parameters())], budget=0)


def shed_in(ending, rank=0):
    """What each step left out, by the newest step logs."""
    found = {}
    for path in sorted((ending.folder / "trails").iterdir()):
        log = StepLog.read(ending.folder, path.name, rank)
        found |= dict(enumerate(log.entries, log.lineage.step - len(log.entries) + 1))
    return [found[step].shed for step in sorted(found)]


def test_a_job_sheds_to_the_floor_keeps_its_bits_says_so_and_restarts_with_its_costs(tmp_path):
    ending = run(tmp_path, job, 10)
    assert (ending.error, shed_in(ending)) == ("", [0] * REVIEWED + SHED)
    [status] = ending.ask("status")["runs"]
    now, certified = status["budget"], status["unproved"]["checkpoint"]["screening"]["budget"]
    assert now["share"] == certified["share"] == 0.8
    assert now["odds"] == certified["odds"] == 0.991
    assert now["cost"] == certified["cost"] > 0
    assert "named within 20,000, with odds of 99.1%" in ending._command("status")
    again = run(tmp_path, job, 16)
    assert shed_in(again)[10:] == [0, 0, 0, 0, ALL, HASHES]
    assert ending.states | again.states == run(tmp_path, job, 16, audited=False).states


@pytest.mark.parametrize(
    ("options", "shed"),
    [({"budget": None}, 0), ({"screen": "full"}, 0), ({"min_check_share": 1}, HASHES)],
)
def test_an_operator_may_keep_checks(tmp_path, options, shed):
    assert shed_in(run(tmp_path, job, 8, ranks=2, **options))[REVIEWED:] == [shed, shed]


def test_a_wrong_clock_neither_parts_the_ranks_nor_lowers_the_floor(tmp_path):
    ending = run(tmp_path, job, 10, (), "once", "fsdp", "wrong clock")
    expected = [0] * REVIEWED + [each & ~Shed.RESULTS for each in SHED]
    assert not ending.error and all(shed_in(ending, rank) == expected for rank in range(3))
    assert ending.ask("status")["runs"][0]["budget"]["share"] == 0.8


def test_a_drawn_checksum_names_its_chip_at_once(tmp_path):
    ending = run(tmp_path, job, 10, [(7, LAST), (8, LAST)], "usual", "ddp")
    assert (ending.strikes, ending.named, max(ending.states)) == (2, {"h1"}, 7)


def test_an_end_makes_a_suspect_whose_job_sheds_nothing_and_names_it_next(tmp_path):
    first = run(tmp_path, job, 20, [(9, GATE)], "usual", "ddp")
    assert (first.named, first.suspects, max(first.states)) == (set(), {"h1"}, 8)
    again = run(tmp_path, job, 20, [(15, LAST)], "usual", "ddp", accept_doubtful=True)
    assert (again.named, max(again.states)) == ({"h1"}, 14)
    assert not any(shed_in(again)[8:])


def test_a_job_that_repairs_sheds_nothing_from_the_step_after_a_suspicion(tmp_path):
    ending = run(tmp_path, job, 14, [(7, GATE)], "usual", "ddp", on_error="repair")
    assert (ending.error, ending.listed_suspects) == ("", {"h1"})
    assert shed_in(ending)[REVIEWED:] == [Shed.RESULTS | Shed.PRODUCTS] + [0] * 7
    assert ending.states == run(tmp_path, job, 14, (), "usual", "ddp", audited=False).states
    assert ending.ask("status")["runs"][0]["budget"]["share"] == 1


@pytest.mark.parametrize(
    ("note", "shed"), [({"h2": 8}, 0), ({"h2": 5, "spare": 8}, ALL), (None, 0)]
)
def test_a_suspicion_from_before_the_start_counts_while_its_host_is_in_the_job(
    tmp_path, note, shed
):
    (tmp_path / "run").mkdir()
    if note:
        RunFolder(tmp_path / "run").note_suspects_until(note)
    else:
        (tmp_path / "run/suspected-until").write_text("damaged")
    assert shed_in(run(tmp_path, job, 8))[REVIEWED] == shed


def test_a_damaged_gather_that_is_not_hashed_shows_in_the_recomputation_and_names_nobody(tmp_path):
    ending = run(tmp_path, job, 10, (), "usual", "fsdp", "damaged gather")
    assert (ending.strikes, ending.named, ending.suspects) == (1, set(), {"h1"})
    assert max(ending.states) == 6


def test_looking_back_finds_an_error_that_a_step_without_checksums_missed(tmp_path):
    args = 10, [(7, LAST)], "usual", "ddp"
    assert run(tmp_path, job, *args, replay_log=True).strikes == 1
    never = [(0, LAST)]  # The replayer has the job's kernels, but no fault.
    results = logged_jobs.replay(tmp_path, 10, never, *args[2:], stretches=[(1, 0, 10)], script=job)
    assert logged_jobs.findings(results) == dict.fromkeys(range(1, 11), "matches") | {7: "differs"}


def hurried_chip(*args):
    budget_jobs.hurry(in_turn)
    os.environ["REPLAYAUDIT_BUDGET"] = "0"
    return CHIP(*args)


@pytest.mark.parametrize("parallel", ["hsdp", "tp", "pp"])
def test_steps_of_every_kind_keep_their_bits_and_are_proved(
    tmp_path, service, monkeypatch, parallel
):
    monkeypatch.setattr(llama_jobs, "chip", hurried_chip)
    keys = {"steps": 10, "checkpoint_every": 10, "layers": 2, "recompute": True}
    job = llama_jobs.Job(tmp_path, service, parallel, dtype="bfloat16", **keys)
    record = job.train()
    assert (llama_jobs.final(record), record.of("alarm")) == (job.unaudited(), [])
    entries = StepLog.read(tmp_path / "run", "attempt-1-step-10", 0).entries
    assert any(each.shed & Shed.PRODUCTS and each.shed & Shed.RESULTS for each in entries)
    assert job.train(verify="attempt-1-step-10").codes == {FINISHED}
    assert job.grades["attempt-1-step-10-verified"] == "clean"


def misrouting(me, ranks, step):
    budget_jobs.hurry(in_turn)
    model = budget_jobs.spread(budget_jobs.transformer("experts"), "fsdp", me.size)

    def strike(result):
        if me.rank in ranks and NOW["step"] == step and result.shape[1] == 2 and not NOW["strikes"]:
            result[:, 0], NOW["strikes"] = 100, 1  # The router sends every token to one expert.

    override("aten::mm", after=strike)
    me.train(model, lambda rows: budget_jobs.loss_of(model, rows).backward(), 8, budget=0)


def crash(tmp_path, *args):
    with pytest.raises(AssertionError, match="CheckpointError"):
        run(tmp_path, misrouting, *args)
    return Ending(tmp_path / "run", "", set(), {}, 1)


@pytest.mark.parametrize("step", [3, REVIEWED + 1])
def test_an_error_that_changes_the_routing_of_a_recomputed_layer_leaves_a_suspect(tmp_path, step):
    ending = crash(tmp_path, [1], step)
    assert ending.named | ending.listed_suspects == {"h1"}
    assert ending.recommended == 0
    assert RunFolder(ending.folder).suspects_at(step + 1) == {"h1"}


def test_a_script_that_routes_otherwise_on_every_rank_leaves_no_suspect(tmp_path):
    ending = crash(tmp_path, [0, 1, 2], 3)
    assert not ending.named | ending.listed_suspects
