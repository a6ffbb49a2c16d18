"""What the script computes between steps is replayed if it is small. If it is not, it keeps the
doubt wherever training may go by it."""

import contextlib
import ctypes
import math
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from tests.torch.logged_jobs import replay, spoil
from tests.torch.small_jobs import DDP, NOW, batch, mlp, run
from tests.torch.test_beyond_gradients import LOGGED, STEPS, looked_back


def doubted(found):
    assert all(each == "matches" or each.startswith("the step rests on") for each in found.values())
    return [step for step, each in found.items() if each != "matches"]


def works_a_little(me, faults):
    """The optimizer has products of its own."""
    spoil(faults)
    model, encoder = DDP(nn.Linear(32, 32, bias=False)), torch.eye(32)
    optimizer = torch.optim.Muon(model.parameters())
    ahead = None
    for step, rows in enumerate(me.steps(model, optimizer, 16, **LOGGED), 1):
        if step % 4 == 0:
            rows = rows[None].bmm(encoder[None])[0]
        rows = (rows if ahead is None else ahead) + torch.rand(32).sin()
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        ahead = batch(step, me.rank).cos() if step == 6 else None
        optimizer.step()
        optimizer.zero_grad()
        dist.all_reduce(rate := torch.full((2,), 0.01).tan())
        optimizer.param_groups[0]["lr"] = rate.tolist()[0]


def test_small_work_is_replayed_wherever_its_results_go(tmp_path):
    wrong = {1: "sin", 4: "bmm", 6: "cos", 10: "tan", 16: "tan"}
    faults = [("h1", f"aten::{name}", step) for step, name in wrong.items()]
    found = looked_back(tmp_path, works_a_little, faults=faults, stretches=[(1, 0, 16)])
    # A rate is in the checkpoints of both steps around it.
    assert doubted(found) == [1, 4, 7, 10, 11, 16]
    assert all("gives other bits here" in found[step] for step in doubted(found))


def evaluates(me, _, declared):
    """Its rate follows a formula, and it reports every step's loss and every evaluation."""
    model, history, best = DDP(nn.Linear(32, 32)), [], math.inf
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    is_replayer = "REPLAYAUDIT_LOOK_BACK" in os.environ
    is_declared = declared == ("only for the look back" if is_replayer else "only for the job")
    options = LOGGED | {"evaluations_only_reported": is_declared}

    def gradient(rows):
        (loss := model(rows).square().mean()).backward()
        return loss.detach()

    def evaluate():
        with torch.no_grad():
            dist.all_reduce(total := sum(model(batch(at, 9)).square().mean() for at in range(3)))
        return total.item() / 3

    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **options), 1):
        optimizer.param_groups[0]["lr"] = 0.1 / step
        loss = me.gradient(gradient, rows)
        norm = nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        if not math.isfinite(norm):
            continue
        optimizer.step()
        optimizer.zero_grad()
        print(f"{step}: {loss / 2:.3f}")
        if step in (2, 3, 4):
            history.append(score := evaluate())
            if score < best:
                best = score
                print("the best so far", math.exp(best))


@pytest.mark.parametrize(
    ("declared", "steps"),
    [("never", [2, 3, 4, 5]), ("only for the job", []), ("only for the look back", [])],
)
def test_an_evaluation_keeps_the_doubt_unless_it_is_declared_only_reported(
    tmp_path, declared, steps
):
    found = looked_back(tmp_path, evaluates, declared)
    assert doubted(found) == steps
    assert all("REPLAYAUDIT_EVALUATIONS_ONLY_REPORTED=1" in found[step] for step in steps)


def test_the_job_tells_the_service_of_its_first_score(tmp_path):
    [status] = run(tmp_path, evaluates, (), "never").ask("status")["runs"]
    assert status["log"]["scored_step"] == 2


def test_a_step_that_rests_on_a_score_still_shows_that_its_gradient_matched(tmp_path):
    """That outvotes a faulty spare."""
    assert not run(tmp_path, evaluates, (), "never").error
    kept = [each for each in replay(tmp_path, (), "never", script=evaluates) if "problem" in each]
    assert kept and all(each["got"] == each["claimed"] for each in kept)
    assert not any("comparedAllItLeft" in each for each in kept)


def stops_after_a_save(me, _):
    model = DDP(nn.Linear(32, 32))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for done, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED)):
        with torch.no_grad():
            if done == 4 and model(rows).square().mean().item() > 0:
                break
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
    me.audit.finish()


def test_a_score_that_ends_the_job_after_its_last_save_keeps_the_doubt(tmp_path):
    assert doubted(looked_back(tmp_path, stops_after_a_save, stretches=[(1, 0, 4)])) == [4]


def adds_up_its_losses(me, _):
    model, total = DDP(nn.Linear(32, 32)), torch.zeros(())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def gradient(rows):
        (loss := model(rows).square().mean()).backward()
        return loss

    for step, rows in enumerate(me.steps(model, optimizer, 100, **LOGGED), 1):
        loss = me.gradient(gradient, rows)
        optimizer.step()
        optimizer.zero_grad()
        total += (loss * 4).detach().sqrt()
        if step == 99:
            dist.all_reduce(total)
            print(total.item(), (loss * 4).item())


def test_printing_the_training_loss_needs_no_declaration_however_long_it_is_added_up(tmp_path):
    assert doubted(looked_back(tmp_path, adds_up_its_losses, stretches=[(1, 0, 100)])) == []


def evaluates_its_shards(me, _):
    """FSDP2 leaves the root's weights gathered."""
    model = mlp()
    fully_shard(model[0])
    optimizer = torch.optim.AdamW(fully_shard(model).parameters())
    options = LOGGED | {"evaluations_only_reported": True}
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **options), 1):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        with torch.no_grad():
            print(step in (3, 6) and model(rows).sum().item())


def test_the_step_after_an_evaluation_of_a_sharded_model_is_cleared(tmp_path):
    assert doubted(looked_back(tmp_path, evaluates_its_shards)) == []


def goes_by_all_norms(me, faults):
    spoil(faults)
    model = DDP(nn.Linear(32, 32))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for rows in me.steps(model, optimizer, STEPS, **LOGGED):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        norm = nn.utils.clip_grad_norm_(model.parameters(), 100.0, foreach=False)
        optimizer.step()
        optimizer.zero_grad()
        dist.all_reduce(total := torch.tensor(norm.item()))
        optimizer.param_groups[0]["lr"] = 0.1 / (1 + total.item())


def test_a_wrong_norm_that_clipping_gives_the_script_keeps_the_doubt(tmp_path):
    faults = [("h1", "aten::linalg_vector_norm", 4)]
    assert doubted(looked_back(tmp_path, goes_by_all_norms, faults=faults)) == [4, 5]


def goes_by_a_model(me, _):
    model, encoder = DDP(nn.Linear(32, 32)), nn.Linear(32, 32)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def gradient(rows):
        model(rows).square().mean().backward()

    @torch.no_grad()
    @torch.autocast("cpu", enabled=False)
    def encoded(rows):
        return encoder(rows).tanh()

    for step, rows in enumerate(me.steps(model, optimizer, 30, **LOGGED), 1):
        if step == 2:
            rows = torch.cat([rows, encoded(rows)])
        if step == 5:
            rows = rows[encoded(rows).sum(1).numpy().argsort()[:4]]
        if step == 23:
            dist.all_gather_object(parts := [None] * me.size, encoded(rows))
            rows = torch.cat(parts)
        if step == 25:
            rows = rows[: len(encoded(rows).nonzero()) // 64]
        if step == 27:
            rows = torch.tensor(np.from_dlpack(encoded(rows)))
        me.gradient(gradient, rows)
        if step == 29:
            dist.all_reduce(count := encoded(rows).abs().sum())
            model.module.bias.grad /= count
        optimizer.step()
        optimizer.zero_grad()
        if step == 8 and encoded(rows).mean() > 9:
            optimizer.param_groups[0]["lr"] /= 2
        if step == 11:
            dist.all_reduce(change := encoded(rows).mean())
            model.module.bias.data += change
        if step == 14:
            dist.reduce(score := encoded(rows).mean(), 0)
            if me.rank == 0 and score.item() > 9:
                optimizer.param_groups[0]["lr"] /= 2
        if step == 17:
            (thread := threading.Thread(target=encoded, args=[rows])).start()
            thread.join()
        if step == 20:
            optimizer.param_groups[0]["lr"] = encoded(rows).mean() * 0 + 0.1


def test_a_pass_of_a_model_keeps_the_doubt_wherever_training_goes_by_it(tmp_path):
    found = looked_back(tmp_path, goes_by_a_model, stretches=[(1, 0, 30)])
    assert doubted(found) == [2, 5, 8, 9, 11, 12, 14, 15, 17, 18, 20, 21, 23, 25, 27, 29, 30]


def prepares_its_data(me, faults, way):
    spoil(faults)
    NOW["step"] = -1  # The chip is right again as the audit tests it.
    data, model = batch(0, me.rank).tanh(), DDP(nn.Linear(32, 32))
    if way == "an array":
        data = data.numpy()
    if way == "a glance as an array":
        data.numpy().mean()
    NOW["step"] = 0
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED), 1):
        if step == 2:
            rows = torch.as_tensor(data)
        if step == 4:
            rows = torch.as_tensor(data)[torch.tensor([1, 0])].cos()
        if step == 6:
            rows = torch.tensor(data.tolist())
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(("host", "steps"), [("h1", [2, 4, 5, 6]), ("h0", [])])
def test_data_from_before_the_audit_keeps_the_doubt_if_a_replayer_makes_other(
    tmp_path, host, steps
):
    found = looked_back(tmp_path, prepares_its_data, "a tensor", faults=[(host, "aten::tanh", -1)])
    assert doubted(found) == steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like data from a file")
@pytest.mark.parametrize("way", ["an array", "a glance as an array"])
def test_wrong_data_that_left_the_chip_before_the_audit_keeps_the_doubt(tmp_path, way):
    faults = [("h1", "aten::tanh", -1)]
    assert doubted(looked_back(tmp_path, prepares_its_data, way, faults=faults))


def works_unseen(me, _):
    model, total = DDP(nn.Linear(32, 32)), torch.zeros(())
    optimizer, buffer = torch.optim.SGD(model.parameters(), 0.1), np.ones((8, 32), np.float32)

    (pool := ThreadPoolExecutor(1)).submit(int)  # Its thread is older than the audit.

    def elsewhere(work):
        return pool.submit(work).result()

    def foreign_kernel(tensor):
        ctypes.memset(tensor.data_ptr(), 0, 4)
        return tensor

    def gradient(rows):
        (loss := model(rows).square().mean()).backward()
        total.add_(loss.detach())
        return loss.detach()

    for step, rows in enumerate(me.steps(model, optimizer, 16, **LOGGED), 1):
        if step == 2:
            rows = elsewhere(rows.tanh)
        if step == 3:
            rows = elsewhere(rows.tanh)[:4] + 1
        if step == 4:
            elsewhere(rows.tanh_)
        if step == 6:
            rows = foreign_kernel(torch.empty(8, 32)).nan_to_num()
        if step == 7:
            rows = foreign_kernel(rows).mul_(2)
        if step == 9:
            rows = rows[: 1 + elsewhere(rows[0].argmax).item() % 8]
        if step in (11, 12):  # The host's own data, in memory that it uses again.
            buffer += 1
            rows = torch.from_numpy(buffer)
        if step == 13:
            (filled := torch.empty(8, 32))[:4], filled[4:] = rows[4:], rows[:4]
            rows = filled
        loss = me.gradient(gradient, rows)
        optimizer.step()
        optimizer.zero_grad()
        if step == 15:  # The step's claim has both.
            dist.all_reduce(both := loss + total)
            optimizer.param_groups[0]["lr"] = 0.1 / (1 + both.item())


def test_what_another_thread_or_a_foreign_kernel_has_made_keeps_the_doubt(tmp_path):
    found = looked_back(tmp_path, works_unseen, stretches=[(1, 0, 16)])
    assert doubted(found) == [2, 3, 4, 6, 7, 9]


def loads_on_a_thread(me, faults):
    spoil(faults)
    model, pool = DDP(nn.Linear(32, 32)), ThreadPoolExecutor(1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def load(rows):
        return rows.sin() * rows[0, 0].cos().item()

    for rows in me.steps(model, optimizer, STEPS, **LOGGED):
        rows = pool.submit(load, rows).result()
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


def test_small_work_of_a_thread_that_the_loop_has_started_is_replayed(tmp_path):
    faults = [("h1", "aten::sin", 2), ("h1", "aten::cos", 6)]
    assert doubted(looked_back(tmp_path, loads_on_a_thread, faults=faults)) == [2, 5, 6]


def makes_micro_batches(me, faults):
    spoil(faults)
    model = DDP(nn.Linear(32, 32))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def gradient(rows, is_last):
        with contextlib.nullcontext() if is_last else model.no_sync():
            model(rows).square().mean().backward()

    for rows in me.steps(model, optimizer, STEPS, **LOGGED):
        me.audit.micro_batch(gradient, rows, False)
        me.audit.micro_batch(gradient, rows.sin(), True)
        me.audit.end_gradient()
        optimizer.step()
        optimizer.zero_grad()


def test_work_between_two_micro_batches_is_replayed(tmp_path):
    found = looked_back(tmp_path, makes_micro_batches, faults=[("h1", "aten::sin", 4)])
    assert doubted(found) == [4]


class WithMasters(torch.optim.SGD):
    def __init__(self, weights):
        self.weights = list(weights)
        super().__init__([each.detach().clone() for each in self.weights], 0.1)

    def step(self):
        for master, weight in zip(self.param_groups[0]["params"], self.weights, strict=True):
            master.grad, weight.grad = weight.grad, None
        super().step()


def changes_its_shard(me, faults, has_masters):
    spoil(faults)
    model = fully_shard(nn.Linear(32, 33))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    if has_masters:
        optimizer = WithMasters(model.parameters())
    trained = optimizer.param_groups[0]["params"]
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED), 1):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        for weight, each in zip(model.parameters(), trained, strict=True):
            if step == STEPS:
                weight.data.copy_(each.data.tanh())
            elif has_masters:
                weight.data.copy_(each)


@pytest.mark.parametrize("has_masters", [False, True])
def test_a_wrong_change_of_a_shard_after_the_last_step_keeps_its_doubt(tmp_path, has_masters):
    faults = [("h1", "aten::tanh", STEPS)]
    found = looked_back(tmp_path, changes_its_shard, has_masters, faults=faults)
    assert [step for step, each in found.items() if each != "matches"] == [STEPS]
