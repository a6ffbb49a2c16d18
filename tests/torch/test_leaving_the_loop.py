"""A script that never asks for the next step still has its last update verified."""

import contextlib
import os
import subprocess
import sys
from functools import partial

import pytest
import torch
import torch.distributed as dist
from torch.optim.lr_scheduler import LinearLR

from replayaudit.torch import Audit, leaving
from tests.support.open_bugs import StillOpenError, promise
from tests.torch.small_jobs import DDP, NOW, batch, flip, mlp, override, run
from tests.torch.test_whole_updates import sharded


def leaves(me, how, faulty=True, wrap=DDP):
    """The loop ends after step 4, whose update is wrong on rank 1."""
    model, leaving.BRIEF_WAIT_S = wrap(mlp()), 0.01 if how == "alone" else 60
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)

    def strike(result):
        if faulty and (me.rank, NOW["step"], NOW["strikes"]) == (1, 4, 0):
            flip(result, 22)

    def train(rows):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()

    override("aten::sqrt", after=strike)
    if how in ("zip", "finish"):
        steps = me.steps(model, optimizer, 4)
        for _, rows in zip(range(4), steps, strict=False):
            train(rows)
        me.audit.finish() if how == "finish" else dist.destroy_process_group()
        if me.rank == 0:  # as in loading its best weights
            next(model.parameters()).detach().zero_()
        del steps
    else:
        with contextlib.suppress(EOFError):
            for rows in me.steps(model, optimizer, 9):
                train(rows)
                if NOW["step"] == 4 and how == "break":
                    break
                if NOW["step"] == 4:
                    if how == "alone" and me.rank != 1:
                        dist.barrier()
                    raise EOFError
    me.states["published"] = True


@pytest.mark.parametrize(("how", "wrap"), [("break", sharded), ("zip", DDP), ("error", DDP)])
def test_a_wrong_last_update_names_its_chip_and_stops_the_script(tmp_path, how, wrap):
    got = run(tmp_path, leaves, how, True, wrap)
    assert (got.named, "published" in got.states) == ({"h1"}, False)
    assert got.error.startswith("StoppedError")


def leaves_alone(me):
    try:
        leaves(me, "alone", True, sharded)
    finally:
        if me.rank == 1:
            dist.barrier()


def test_a_rank_that_leaves_alone_stops_for_its_own_failed_check(tmp_path):
    got = run(tmp_path, leaves_alone)
    assert got.error.startswith("StoppedError") and "h1/cpu1: its last update" in got.error


@pytest.mark.parametrize("ranks", [2, 3])
def test_weights_that_one_rank_changes_after_the_loop_make_no_suspect(tmp_path, ranks):
    got = run(tmp_path, leaves, "zip", False, ranks=ranks)
    assert (got.error, got.listed_suspects) == ("", set())


def is_interrupted(me, where):
    """Rank 1 has not finished the update of step 3, and the others have."""
    model, leaving.BRIEF_WAIT_S = DDP(mlp()), 60
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)

    def interrupt(here):
        if NOW["step"] == 3 and here == (where if me.rank == 1 else "after"):
            raise KeyboardInterrupt

    override("aten::sqrt", before=lambda *_: interrupt("within"))
    with contextlib.suppress(KeyboardInterrupt):
        for rows in me.steps(model, optimizer, 9):
            me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
            interrupt("before")
            optimizer.step()
            optimizer.zero_grad()
            interrupt("after")


@pytest.mark.parametrize("where", ["before", "within"])
def test_an_interrupt_that_finds_one_update_unfinished_makes_no_suspect(tmp_path, where):
    got = run(tmp_path, is_interrupted, where)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), 2)


def test_finish_writes_the_checkpoint_of_the_last_step(tmp_path):
    assert run(tmp_path, leaves, "finish", False).recommended == 4


def ends_at_step_3(me, how):
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    for rows in me.steps(model, optimizer, 3 if how == "by itself" else 9):
        if NOW["step"] == 4:
            if how == "with other weights":
                next(model.parameters()).detach().zero_()
            torch.rand(1)
            me.audit.finish()
            break
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(
    ("how", "last"), [("by itself", 3), ("in the next turn", 3), ("with other weights", 2)]
)
def test_a_last_step_gets_a_checkpoint_though_none_is_due(tmp_path, how, last):
    got = run(tmp_path, ends_at_step_3, how, ranks=2)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), last)
    if last == 3:
        [path] = got.folder.glob("attempt-*-step-3")
        assert run(tmp_path, proves_step_3, how, ranks=2, verify=str(path)).error == ""
        assert "step-3-verified" in got._command("resume", accept="clean")


def proves_step_3(me, how):
    os.environ["REPLAYAUDIT_HOST"] = f"v{me.rank}"
    with contextlib.suppress(SystemExit):
        ends_at_step_3(me, how)


def leaves_in_a_turn(me, last, is_whole):
    model, best = DDP(mlp()), torch.optim.SGD(mlp().parameters())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    steps = me.steps(model, optimizer, 9, extra={"schedule": schedule, "seldom": best})
    for rows in steps:
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        best.param_groups[0]["lr"] = min(NOW["step"], 1)
        if NOW["step"] < last or is_whole:
            schedule.step()
        if NOW["step"] == last:
            break
    me.audit and me.audit.finish()


@pytest.mark.parametrize(("last", "is_whole"), [(3, True), (3, False), (4, False)])
def test_a_restart_passes_over_a_turn_that_was_left(tmp_path, last, is_whole):
    train = partial(run, tmp_path, leaves_in_a_turn, ranks=2, checkpoint_keep=1)
    got = train(last, is_whole)
    assert (got.error, got.recommended) == ("", last)
    again = train(10, True)
    assert (again.error, min(again.states)) == ("", 3)
    assert again.first_difference(train(10, True, audited=False)) is None


def leaves_before_a_clamp(me, last):
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    steps = me.steps(model, optimizer, 9, replay_share=1e-6)
    for rows in steps:
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if NOW["step"] == last:
            return me.audit.finish()
        model.module[0].bias.data.clamp_(-0.05, 0.05)


def test_no_restart_trains_on_from_a_turn_that_was_left_before_it_wrote_weights(tmp_path):
    train = partial(run, tmp_path, leaves_before_a_clamp, ranks=2)
    assert train(5).error == ""
    again = train(None)
    assert (again.error, min(again.states)) == ("", 5)
    assert again.first_difference(train(None, audited=False)) is None


def finishes_within_an_update(me, ranks_within):
    """As a signal's handler does. The other ranks have not begun that update."""
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)

    def leave(is_the_place):
        if is_the_place and NOW["step"] == 3:
            me.audit.finish()
            raise EOFError

    override("aten::sqrt", before=lambda *_: leave(me.rank in ranks_within))
    with contextlib.suppress(EOFError):
        for rows in me.steps(model, optimizer, 3):
            me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
            leave(me.rank not in ranks_within)
            optimizer.step()
            optimizer.zero_grad()


@pytest.mark.parametrize("ranks_within", [(0, 1, 2), (1,)])
def test_half_an_update_gets_no_checkpoint_and_makes_no_suspect(tmp_path, ranks_within):
    got = run(tmp_path, finishes_within_an_update, ranks_within)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), 2)


def warms_up_in_a_zip(me):
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters())
    schedule = LinearLR(optimizer, total_iters=18)
    steps = me.steps(model, optimizer, 21, extra={"schedule": schedule}, checkpoint_every=20)
    for _, rows in zip(range(21), steps, strict=False):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
    me.audit.finish()


def test_a_last_turn_gets_a_checkpoint_though_its_rate_no_longer_changes(tmp_path):
    assert run(tmp_path, warms_up_in_a_zip, ranks=1).recommended == 21


def breaks_and_finishes(me):
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters())
    for rows in me.steps(model, optimizer, 9):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if NOW["step"] == 3:
            break
    me.audit.finish()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the `break` has ended the audit")
def test_a_loop_that_drops_its_iterator_before_finish_gets_its_last_checkpoint(tmp_path):
    assert run(tmp_path, breaks_and_finishes, ranks=2).recommended == 3


def leaves_before_a_rare_change(me, last, count=6):
    """As a job does that is told to stop."""
    if me.options and me.options.get("verify"):
        os.environ["REPLAYAUDIT_HOST"] = f"v{me.rank}"
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    steps = me.steps(model, optimizer, count, extra={"schedule": schedule})
    with contextlib.suppress(SystemExit):
        for rows in steps:
            me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
            optimizer.step()
            optimizer.zero_grad()
            if NOW["step"] == last:
                me.audit.finish()
                break
            if NOW["step"] % 3 == 0:
                schedule.step()


def test_no_restart_trains_on_from_a_turn_that_was_left_before_an_epochs_schedule(tmp_path):
    train = partial(run, tmp_path, leaves_before_a_rare_change, ranks=2, checkpoint_keep=1)
    left = train(3)
    assert (left.error, left.recommended) == ("", 3)
    whole_turn = train(None, verify=str(left.folder / "attempt-1-step-3"))
    assert "cannot tell whether a chip erred" in whole_turn.error
    assert (left.listed_suspects, left.recommended) == (set(), 3)
    assert train(3, verify=str(left.folder / "attempt-1-step-3")).error == ""
    assert "step-3-verified" in left._command("resume", accept="clean")
    refused = train(None, accept="clean")
    assert "step-2 is only screened" in refused.error and not refused.states
    refused = train(None, resume=left._command("resume").strip())
    assert "extra['schedule'] may have missed" in refused.error and not refused.states
    assert refused.error.endswith(f"{left.folder}/attempt-1-step-2")
    again = train(None)
    assert (again.error, list(again.states)) == ("", [3, 4, 5, 6])
    assert again.first_difference(train(None, audited=False)) is None


def test_a_run_that_was_left_in_its_last_turn_gets_more_steps_only_by_a_persons_order(tmp_path):
    train = partial(run, tmp_path, leaves_before_a_rare_change, ranks=2)
    folder = train(3, 3).folder
    same = train(3, 3)
    assert (same.error, same.states) == ("", {})
    assert f"REPLAYAUDIT_RESUME to {folder}/attempt-1-step-2" in train(None).error
    ordered = train(None, resume=str(folder / "attempt-1-step-3"))
    assert (ordered.error, list(ordered.states)) == ("", [4, 5, 6])


def leaves_after(me, last, halves_every=0, warms_up=False):
    """It sets its rate by hand, unless it `warms_up`."""
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    extra = {"schedule": LinearLR(optimizer, total_iters=1)} if warms_up else {}
    for rows in me.steps(model, optimizer, 6, extra=extra):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        for schedule in extra.values():
            schedule.step()
        if NOW["step"] == last:
            me.audit.finish()
            break
        if halves_every and NOW["step"] % halves_every == 0:
            optimizer.param_groups[0]["lr"] /= 2


@pytest.mark.parametrize("warms_up", [False, True])
@pytest.mark.parametrize(("stops", "first"), [((3, 4), 1), ((3, 4, 5), 5)])
def test_a_job_that_is_preempted_between_its_checkpoints_goes_on_by_itself(
    tmp_path, warms_up, stops, first
):
    train = partial(run, tmp_path, leaves_after, ranks=2, checkpoint_every=10)
    for step in stops:
        left = train(step, 0, warms_up)
        assert (left.error, left.recommended) == ("", step)
    last = train(None, 0, warms_up)
    assert (last.error, list(last.states)) == ("", [*range(first, 7)])
    assert last.first_difference(train(None, 0, warms_up, audited=False)) is None


@pytest.mark.parametrize("warms_up", [False, True])
def test_the_checkpoint_before_a_left_turn_is_kept_for_the_restart(tmp_path, warms_up):
    train = partial(run, tmp_path, leaves_after, ranks=2, checkpoint_keep=1)
    for step in 3, 5:
        left = train(step, 0, warms_up)
        assert (left.error, left.recommended) == ("", step)
    last = train(None, 0, warms_up)
    assert (last.error, list(last.states)) == ("", [5, 6])
    assert last.first_difference(train(None, 0, warms_up, audited=False)) is None


def test_jobs_that_are_shorter_than_the_time_between_checkpoints_advance(tmp_path):
    train = partial(run, tmp_path, leaves_after, ranks=1, checkpoint_every=10)
    assert [min(train(step).states) for step in (3, 3, 3, 4, 5)] == [1, 1, 1, 3, 4]
    last = train(None)
    assert (list(last.states), last.first_difference(train(None, audited=False))) == ([5, 6], None)


@pytest.mark.xfail(raises=StillOpenError, strict=True, reason="The turn may not have been whole.")
def test_a_job_that_leaves_at_a_turns_end_repeats_no_step(tmp_path):
    train = partial(run, tmp_path, leaves_after, ranks=1, checkpoint_every=10)
    assert train(3).error == ""
    promise(min(train(None).states) == 4)


def test_a_change_that_two_breaks_in_the_second_step_have_skipped_is_not_lost(tmp_path):
    train = partial(run, tmp_path, leaves_before_a_clamp, ranks=1, checkpoint_every=10)
    train(2), train(2)
    again = train(None)
    assert (again.error, again.first_difference(train(None, audited=False))) == ("", None)


def test_a_change_that_two_breaks_in_a_row_have_skipped_is_not_lost(tmp_path):
    train = partial(run, tmp_path, leaves_before_a_clamp, ranks=1, checkpoint_every=10)
    train(5), train(5)
    again = train(None)
    assert again.error or again.first_difference(train(None, audited=False)) is None


def test_a_rate_that_has_changed_by_hand_before_may_have_missed_a_change(tmp_path):
    train = partial(run, tmp_path, leaves_after, ranks=2)
    assert train(3, 2).error == ""
    assert train(4, 2).error == ""  # It has not changed in this start.
    [left] = tmp_path.rglob("run/attempt-*-step-4")
    assert "the optimizer's settings may have missed" in train(None, 2, resume=left).error
    last = train(None, 2)
    assert (last.error, last.first_difference(train(None, 2, audited=False))) == ("", None)


def test_a_first_change_by_hand_that_a_break_has_skipped_is_not_lost(tmp_path):
    train = partial(run, tmp_path, leaves_after, ranks=2)
    train(2, 2)
    again = train(None, 2)
    assert again.error or again.first_difference(train(None, 2, audited=False)) is None


def is_told_to_stop(me, place):
    """In step 3 it calls `finish` before that line of its body, each of which changes something."""
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    for rows in me.steps(model, optimizer, 5, extra={"schedule": schedule}):
        body = [
            partial(me.gradient, lambda rows: model(rows).square().mean().backward(), rows),
            optimizer.step,
            optimizer.zero_grad,
            schedule.step,
            partial(model.module[0].bias.data.mul_, 0.5),
            lambda: None,
        ]
        for number, line in enumerate(body):
            if (NOW["step"], number) == (3, place):
                return me.audit.finish()
            line()


@pytest.mark.parametrize("place", range(6))
def test_a_loop_that_is_left_at_any_line_restarts_with_the_unbroken_bits(tmp_path, place):
    train = partial(run, tmp_path, is_told_to_stop, ranks=2)
    assert train(place).error == ""
    again = train(None)
    assert (again.error, list(again.states)) == ("", [3, 4, 5])
    assert again.first_difference(train(None, audited=False)) is None


class Progress:
    seen, scale = 0, 1.0

    def state_dict(self):
        return {"seen": self.seen, "scale": self.scale}

    def load_state_dict(self, state):
        vars(self).update(state)


def scales_its_loss_now_and_then(me, last):
    model, progress = DDP(mlp()), Progress()
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 4, extra={"progress": progress}):
        me.gradient(lambda rows: (model(rows).square().mean() * progress.scale).backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        progress.seen += 1
        if NOW["step"] == last:
            return me.audit.finish()
        if NOW["step"] % 2 == 0:
            progress.scale /= 2


def test_a_rare_change_to_a_busy_object_that_a_break_has_skipped_is_not_lost(tmp_path):
    train = partial(run, tmp_path, scales_its_loss_now_and_then, ranks=2)
    train(2)
    again = train(None)
    assert again.error or again.first_difference(train(None, audited=False)) is None


class CountingLoader:
    drawn = 0

    def state_dict(self):
        return {"drawn": self.drawn}

    def load_state_dict(self, state):
        self.drawn = state["drawn"]

    def __iter__(self):
        while True:
            self.drawn += 1
            yield batch(self.drawn, 0)


def draws_from_a_loader(me, stop, order):
    """Notes which batch each step gets."""
    model, loader = DDP(mlp()), CountingLoader()
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    audit = Audit(model, optimizer, extra={"loader": loader}, **me.options)
    steps = audit.steps(6)
    batches = iter(loader)
    turns = zip(batches, steps, strict=False) if order == "zip" else ((None, e) for e in steps)
    for rows, done in turns:
        if done == stop:
            return audit.finish()
        rows = next(batches) if rows is None else rows
        audit.gradient(lambda rows: model(rows).square().mean().backward())(rows)
        optimizer.step()
        optimizer.zero_grad()
        me.states[done + 1] = loader.drawn


def test_a_restart_that_would_skip_the_batch_that_zip_has_drawn_is_refused(tmp_path):
    train = partial(run, tmp_path, draws_from_a_loader, ranks=2, checkpoint_every=10)
    assert train(3, "zip", check_data=False).error == ""
    refused = train(None, "zip")
    assert "would skip a batch" in refused.error and not refused.states
    assert train(None, "zip", check_data=False).states[4] == [5, 5]


def test_a_stateful_loader_in_a_zip_is_refused_before_it_is_saved(tmp_path):
    got = run(tmp_path, draws_from_a_loader, None, "zip", ranks=2, checkpoint_every=1)
    assert "each restart would skip a batch" in got.error
    assert not list(got.folder.glob("attempt-*-step-[1-9]"))
    mended = run(tmp_path, draws_from_a_loader, None, "in the body", ranks=2)
    assert (mended.error, mended.states[1]) == ("", [1, 1])


def evaluates_first(me):
    model, progress = mlp(), Progress()
    optimizer = torch.optim.SGD(model.parameters())
    audit = Audit(model, optimizer, extra={"progress": progress}, **me.options)
    progress.seen += 1
    for done in audit.steps(3):
        audit.gradient(lambda rows: model(rows).sum().backward())(batch(done, 0))
        optimizer.step()
        optimizer.zero_grad()
        progress.seen += done % 4 == 0


def test_a_count_that_moves_before_the_loop_and_then_seldom_is_no_loader(tmp_path):
    assert run(tmp_path, evaluates_first, ranks=1).error == ""


def test_a_loader_that_is_drawn_from_in_the_body_goes_on_with_its_next_batch(tmp_path):
    train = partial(run, tmp_path, draws_from_a_loader, ranks=2, checkpoint_every=10)
    assert train(3, "in the body").error == ""
    again = train(None, "in the body")
    assert (again.error, again.states[4]) == ("", [4, 4])


def draws_as_its_body_ends(me, stop):
    model, loader = DDP(mlp()), CountingLoader()
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    audit = Audit(model, optimizer, extra={"loader": loader}, **me.options)
    rows = next(batches := iter(loader))
    for done in audit.steps(6):
        audit.gradient(lambda rows: model(rows).square().mean().backward())(rows)
        optimizer.step()
        optimizer.zero_grad()
        me.states[done + 1], rows = loader.drawn, next(batches)
        if done + 1 == stop:
            return audit.finish()


def test_a_batch_that_was_drawn_just_before_a_break_is_not_skipped(tmp_path):
    train = partial(run, tmp_path, draws_as_its_body_ends, ranks=2, checkpoint_every=10)
    assert "extra['loader'].drawn moves before the script asks" in train(3).error
    assert train(3, check_data=False).error == ""
    assert train(None, check_data=False).states[4] == [4, 4]


KEEPS_ITS_STEPS = """
import sys, torch
from replayaudit.torch import Audit
from tests.torch.small_jobs import NOW, batch, flip, mlp, override

torch.use_deterministic_algorithms(True)
override("aten::sqrt", after=lambda result: NOW == {"step": 4, "strikes": 0} and flip(result))
optimizer = torch.optim.AdamW((model := mlp()).parameters(), foreach=False)
audit = Audit(model, optimizer, run="r", folder=sys.argv[1])
steps = audit.steps(4)
for NOW["step"], _ in zip(range(1, 5), steps):
    audit.gradient(lambda rows: model(rows).sum().backward())(batch(0, 0))
    optimizer.step()
    optimizer.zero_grad()
torch.distributed.destroy_process_group()
"""


def test_a_script_that_keeps_its_iterator_to_the_end_exits_with_the_error(tmp_path):
    command = sys.executable, "-c", KEEPS_ITS_STEPS, tmp_path / "run"
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1 and "stopped the job at step 4" in done.stderr, done.stderr
