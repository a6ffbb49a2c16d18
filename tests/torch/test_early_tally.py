"""In a large job no rank waits for a quiet step's tally, and still no wrong step is saved."""

import contextlib
import threading
import time
from collections import Counter

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from replayaudit.evidence_pb2 import Grade
from replayaudit.group.tally import Tally
from replayaudit.record.checkpoint import read_lineage
from replayaudit.standin.torch_memory import bits
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.provenance.exports import record_of
from replayaudit.torch.screen import sum_checksums
from replayaudit.torch.step import early_tally
from replayaudit.torch.step.stepper import Stepper
from tests.torch import logged_jobs
from tests.torch.small_jobs import DDP, NOW, Outside, flip, mlp, override, run
from tests.torch.test_replayers import ALL_MATCH, UNSEEN
from tests.torch.test_rescued_updates import saved_state
from tests.torch.test_whole_updates import sharded

#: Step 4 is saved, step 5 waits for its tally, and steps 6 and 7 do not.
STEPS, AT, OPTIONS = 10, 6, {"checkpoint_every": 4, "save_in_background": False}


def saved_steps(got):
    return sorted(int(each.name.split("-")[-1]) for each in got.folder.glob("attempt-*-step-*"))


def is_a_long_sum(terms):
    return terms.dtype == torch.float32 and 900 < terms.numel() < 4000


def train(me, wrap, event="", at=AT, waits=None):
    """The `event` is rank 1's. If given, `waits` are the tallies that steps 6 and 7 wait for."""
    early_tally.MIN_RANKS, tallies, take, now = 2, Counter(), Tally.take, Outside(after=False)

    def counted(*args, **fields):
        tallies[NOW["step"]] += threading.current_thread() is threading.main_thread()
        return take(*args, **fields)

    def is_due(*kinds):
        return (me.rank, NOW["step"], NOW["strikes"]) == (1, at, 0) and event in kinds

    def spoil(terms):
        if is_a_long_sum(terms) and is_due("a sum"):
            flip(terms, 22)
        if is_a_long_sum(terms) and is_due("an unclear sum"):
            with torch._C._DisableTorchDispatch():
                terms.view(-1)[5] += 0.02 * terms.view(-1)[:1024].square().mean().sqrt()
            NOW["strikes"] += 1

    def rot(kind):
        if is_due(kind):
            NOW["strikes"] += 1
            bits(local(optimizer.state[last]["exp_avg"])).reshape(-1)[0] ^= 1

    def gradient(rows, weight):
        rot("rot")
        (model(rows).square().mean() * weight).backward()
        rot("late rot")
        if is_due("a late write"):
            model.get_buffer(("module." if wrap == "ddp" else "") + "table").data.add_(1)
        if event == "a late product" and NOW["step"] == at:
            now["after"] = True
            rows.T @ rows.cos()

    def product(result):
        if is_due("a product") or (now["after"] and is_due("a late product")):
            flip(result, 22)

    Tally.take = counted
    override("aten::mm", after=product)
    override("aten::addcdiv_", after=lambda result: is_due("an update") and flip(result))
    override("c10d::allreduce_", lambda tensors, *_: spoil(tensors[0]))
    override("c10d::_reduce_scatter_base_", lambda _, terms, *__: spoil(terms))
    if event in ("an unclear sum", "rounding"):
        pose_as_a_large_group(rounds_badly_from=at if event == "rounding" else STEPS + 1)
    model = nn.Sequential(nn.BatchNorm1d(32), mlp(), nn.Dropout(0.1))
    model.register_buffer("table", torch.ones(4))
    model = DDP(model) if wrap == "ddp" else sharded(model)
    optimizer, last = torch.optim.Adam(model.parameters(), foreach=False), [*model.parameters()][-1]
    for rows in me.steps(model, optimizer, STEPS):
        me.gradient(gradient, rows, torch.tensor(1000.0 if is_due("a spike") else 1.0))
        optimizer.step()
        optimizer.zero_grad()
        if event == "rounding":
            await_checksums(me)
    assert not (me.audit and waits) or [tallies[6], tallies[7]] == waits


def pose_as_a_large_group(rounds_badly_from):
    rounding, sum_checksums.SMALL_GROUP = sum_checksums._rounding, 2

    def of_4096(_, usual):
        return 1e-20 if usual and NOW["step"] >= rounds_badly_from else rounding(4096, usual)

    sum_checksums._rounding = of_4096


@pytest.mark.parametrize("wrap", ["ddp", "fsdp"])
@pytest.mark.parametrize(
    ("event", "waits"),
    [("", [0, 0]), ("a spike", None), ("rounding", None), ("a late write", None)],
)
def test_a_healthy_job_waits_for_no_quiet_tally_and_keeps_its_bits(tmp_path, wrap, event, waits):
    got = run(tmp_path, train, wrap, event, AT, waits, **OPTIONS)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), STEPS)
    assert got.states == run(tmp_path, train, wrap, event, audited=False).states


@pytest.mark.parametrize("wrap", ["ddp", "fsdp"])
@pytest.mark.parametrize(
    ("event", "saved", "named"),
    [("a product", 5, {"h1"}), ("an update", 6, {"h1"}), ("rot", 5, set())],
)
def test_what_is_known_before_the_last_sum_is_never_applied_and_has_its_rescue(
    tmp_path, wrap, event, saved, named
):
    got = run(tmp_path, train, wrap, event, **OPTIONS)
    assert (got.strikes, got.named, got.named | got.suspects) == (1, named, {"h1"})
    assert saved_steps(got)[-1] == max(got.states) == saved
    healthy = run(tmp_path / "healthy", train, wrap, checkpoint_every=saved, on_error="repair")
    assert saved_state(got.folder, saved) == saved_state(healthy.folder, saved)


@pytest.mark.parametrize("wrap", ["ddp", "fsdp"])
@pytest.mark.parametrize(
    ("event", "at"),
    [
        *(("a sum", 6), ("a sum", 8), ("a sum", 10), ("an unclear sum", 6), ("an unclear sum", 8)),
        *(("late rot", 6), ("a late product", 6)),
    ],
)
def test_what_shows_later_is_never_saved_and_accuses_the_same_hosts(tmp_path, wrap, event, at):
    """Step 8 is due for a checkpoint, and step 10 is the last."""
    got = run(tmp_path, train, wrap, event, at, **OPTIONS)
    assert got.error.startswith("StoppedError") and got.strikes == 1
    assert saved_steps(got) == [*range(0, at, 4)] and max(got.states) <= at
    named = {"h1"} if event == "a late product" else set()
    accused = {"h0", "h1", "h2"} if "sum" in event else {"h1"}
    assert (got.named, got.named | got.suspects) == (named, accused)


def exports_after_a_sum(me, is_wrong, how):
    def spoil(tensors, *_):
        due = is_wrong and (me.rank, NOW["step"], NOW["strikes"]) == (1, AT, 0)
        if due and is_a_long_sum(tensors[0]):
            flip(tensors[0], 22)

    def gradient(rows):
        if how == "fails in the next gradient" and NOW["step"] > AT:
            raise ArithmeticError
        model(rows).square().mean().backward()

    early_tally.MIN_RANKS, model = 2, DDP(mlp())
    override("c10d::allreduce_", spoil)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, 0.9)
    try:
        for rows in me.steps(model, optimizer, STEPS):
            me.gradient(gradient, rows)
            optimizer.step()
            optimizer.zero_grad()
            if NOW["step"] == AT:
                assert me.audit._stepper.update.pending.untold
                if me.rank == 0:
                    torch.save(model.state_dict(), me.options["folder"].with_name("weights"))
                    noted = read_lineage(record_of(me.options["folder"].with_name("weights")))
                    assert (noted.grade == Grade.tainted) == is_wrong  # even if it is killed now
                if how == "breaks":
                    break
                if how == "fails":
                    raise ArithmeticError
    except ArithmeticError:
        me.audit.close()
    me.audit.close()


@pytest.mark.parametrize("is_wrong", [False, True])
@pytest.mark.parametrize("how", ["goes on", "breaks", "fails", "fails in the next gradient"])
def test_exported_weights_are_tainted_just_if_their_sum_was_wrong(tmp_path, is_wrong, how):
    got = run(tmp_path, exports_after_a_sum, is_wrong, how, **OPTIONS)
    assert got.listed_suspects == ({"h0", "h1", "h2"} if is_wrong else set())
    noted = read_lineage(record_of(tmp_path / "weights"))
    assert (noted.step, noted.grade == Grade.tainted) == (AT, is_wrong)


def one_rank_lags(me, mark):
    """Rank 2 stays in step 6's gradient, after its sums, until rank 0 has made its update."""

    def gradient(rows):
        model(rows).square().mean().backward()
        while (me.rank, NOW["step"]) == (2, AT) and not mark.exists():
            time.sleep(0.01)

    early_tally.MIN_RANKS, model = 2, DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for rows in me.steps(model, optimizer, STEPS):
        me.gradient(gradient, rows)
        optimizer.step()
        optimizer.zero_grad()
        if (me.rank, NOW["step"]) == (0, AT):
            mark.touch()


def test_a_rank_that_leaves_the_sums_late_holds_nobody_up(tmp_path):
    got = run(tmp_path, one_rank_lags, tmp_path / "mark", **OPTIONS)
    assert (got.error, got.recommended) == ("", STEPS)


def fails_after_its_post(me, who, mark):
    """By then the others have committed step 5, and are about to leave step 6."""

    def gradient(rows):
        model(rows).square().mean().backward()
        if (me.rank, NOW["step"]) == (who, AT):
            while len(list(mark.glob("updated-*"))) < 2:
                time.sleep(0.01)
            raise ArithmeticError

    early_tally.MIN_RANKS, model = 2, DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with contextlib.suppress(ArithmeticError):
        for rows in me.steps(model, optimizer, STEPS):
            me.gradient(gradient, rows)
            optimizer.step()
            optimizer.zero_grad()
            if NOW["step"] == AT:
                (mark / f"updated-{me.rank}").touch()
                while not (mark / "failed").exists():
                    time.sleep(0.01)
                raise ArithmeticError
    if me.rank == who:
        assert me.audit._stepper._leaving.is_known_to_be_sound
        me.audit._world.side_channel.close()  # as its exit would
        (mark / "failed").touch()


@pytest.mark.parametrize("who", [0, 1])
def test_a_rank_that_fails_after_its_post_learns_that_its_last_update_was_sound(tmp_path, who):
    got = run(tmp_path, fails_after_its_post, who, tmp_path, **OPTIONS)
    assert (got.error, got.listed_suspects, saved_steps(got)) == ("", set(), [0, 4])


def one_rank_fails_on_a_wrong_sum(me, mark):
    """The others are busy until it has left."""

    def spoil(tensors, *_):
        if (me.rank, NOW["step"], NOW["strikes"]) == (1, AT, 0) and is_a_long_sum(tensors[0]):
            flip(tensors[0], 22)

    early_tally.MIN_RANKS, model = 2, DDP(mlp())
    override("c10d::allreduce_", spoil)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with contextlib.suppress(ArithmeticError):
        for rows in me.steps(model, optimizer, STEPS):
            me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
            while NOW["step"] == AT and me.rank != 1 and not mark.exists():
                time.sleep(0.01)
            if NOW["step"] == AT:
                raise ArithmeticError
            optimizer.step()
            optimizer.zero_grad()
    me.audit.close()
    mark.touch()


def test_a_wrong_sum_that_fails_one_ranks_script_still_makes_suspects(tmp_path):
    got = run(tmp_path, one_rank_fails_on_a_wrong_sum, tmp_path / "mark", **OPTIONS)
    assert (got.listed_suspects, got.named) == ({"h0", "h1", "h2"}, set())


def await_checksums(me):
    """Their limit goes by the step in progress, and another thread compares them."""
    if me.audit:
        me.audit._stepper.has_doubtful_gradient()


def works_more_in_step_6(me, how):
    def gradient(rows, size):
        checkpoint(model, rows, use_reentrant=False).square().mean().backward()
        if NOW["step"] == AT and how == "evaluates":
            checkpoint(model.module, rows.cos(), use_reentrant=False)
        elif NOW["step"] == AT:
            (model(rows.cos()).square().mean() * size).backward()

    early_tally.MIN_RANKS, model = 2, DDP(mlp())
    if how == "has no room":
        pose_as_a_large_group(rounds_badly_from=AT)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for rows in me.steps(model, optimizer, STEPS):
        size = torch.tensor(1000.0 if how == "has a spike" and me.rank == 1 else 1.0)
        me.gradient(gradient, rows, size)
        optimizer.step()
        optimizer.zero_grad()
        await_checksums(me)


def test_a_late_forward_pass_that_is_never_recomputed_stops_no_job(tmp_path):
    got = run(tmp_path, works_more_in_step_6, "evaluates", **OPTIONS)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), STEPS)


@pytest.mark.parametrize("how", ["has a spike", "has no room"])
def test_what_only_a_rerun_could_clear_is_not_saved_and_the_restart_decides(tmp_path, how):
    options = OPTIONS | {"max_spare_bytes": 30_000, "checkpoint_every": 3}
    got = run(tmp_path, works_more_in_step_6, how, **options)
    assert "only a rerun" in got.error and saved_steps(got) == [0, 3] and not got.listed_suspects
    got = run(tmp_path, works_more_in_step_6, how, **options)  # Step 6 is its third.
    oracle = run(tmp_path, works_more_in_step_6, how, audited=False)
    assert (got.error, got.listed_suspects, got.states[STEPS]) == ("", set(), oracle.states[STEPS])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a rerun could clear it")
def test_a_late_false_alarm_stops_no_job(tmp_path):
    assert not run(tmp_path, works_more_in_step_6, "has a spike", **OPTIONS).error


def uneven(me, how):
    """In step 6 its ranks do other work than in the step before, and than each other."""

    def gradient(rows):
        extra = (me.rank, NOW["step"]) == (1, AT)
        for _ in range(1 + (extra if how == "more" else -extra)):
            with model.no_sync():
                model(rows.cos()).square().mean().backward()
        model(rows).square().mean().backward()

    early_tally.MIN_RANKS, model = 2, DDP(mlp())
    me.train(model, gradient, count=STEPS)


@pytest.mark.parametrize("how", ["more", "less"])
def test_ranks_whose_work_changes_do_not_hang_and_keep_their_bits(tmp_path, how):
    got = run(tmp_path, uneven, how, **OPTIONS)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), STEPS)
    assert got.states == run(tmp_path, uneven, how, audited=False).states


def logged(me, *args):
    early_tally.MIN_RANKS, go_ahead, steps = 2, Stepper._go_ahead, []

    def noted(*args, **fields):
        steps.append(NOW["step"])
        return go_ahead(*args, **fields)

    Stepper._go_ahead = noted
    logged_jobs.job(me, *args)
    assert {6, 7, 8} <= set(steps)


@pytest.mark.parametrize("wrap", ["ddp", "fsdp"])
def test_a_look_back_replays_steps_whose_totals_came_late(tmp_path, wrap):
    assert not run(tmp_path, logged, wrap, 8, [("h1", UNSEEN, 6)]).error
    assert logged_jobs.findings(logged_jobs.replay(tmp_path, wrap, 8)) == ALL_MATCH | {6: "differs"}
