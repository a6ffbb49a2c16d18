"""Software on a healthy host writes where it should not. Failing memory looks just the same.

The job must stop before it trains on that, with the host as its lone suspect, and name nobody.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch

from replayaudit.standin.torch_memory import bits, tensors_in
from replayaudit.torch.replay.threads import OtherThreads
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import DDP, NOW, Outside, flip, mlp, override, run
from tests.torch.test_whole_updates import sharded

STEP = 3


def overrun(tensor, one_bit):
    """Like a kernel that writes past its own buffer, it asks PyTorch for no pointer."""
    if one_bit:
        bits(tensor).flat[0] ^= 1 << 20
    else:
        bits(tensor).flat[:8] = 0
    NOW["strikes"] += 1


def stray_write(me, target, moment, one_bit=False, layer=0):
    """Rank 1 overruns a tensor of one layer, at one moment of a step, and not in reruns."""
    layers, seen = mlp(), Outside(done=False)
    model = DDP(layers)
    optimizer = torch.optim.AdamW(model.parameters())
    weight = layers[layer].weight

    def strike(now):
        if (me.rank, NOW["step"], now, seen["done"]) == (1, STEP, moment, False):
            seen["done"] = True
            moments = optimizer.state[weight]["exp_avg"]
            tensors = {"weight": weight, "moment": moments, "gradient": weight.grad}
            overrun(tensors[target], one_bit)

    def gradient(rows):
        loss = model(rows).square().mean()
        strike("in the gradient")
        loss.backward()

    for rows in me.steps(model, optimizer, 5, accept_doubtful=True):
        strike("before the gradient")
        me.gradient(gradient, rows)
        strike("before the update")
        optimizer.step()
        strike("after the update")
        optimizer.zero_grad()


@pytest.mark.parametrize(
    ("target", "moment", "one_bit", "options"),
    [
        ("weight", "before the gradient", True, {}),
        ("weight", "before the update", True, {}),
        ("weight", "after the update", True, {}),
        ("moment", "in the gradient", False, {"max_spare_bytes": 0}),
        ("gradient", "before the update", True, {}),
    ],
)
def test_a_stray_write_makes_a_lone_suspect_and_names_nobody(
    tmp_path, target, moment, one_bit, options
):
    got = run(tmp_path, stray_write, target, moment, one_bit, **options)
    assert (got.strikes, got.named, got.listed_suspects) == (1, set(), {"h1"})


@pytest.mark.parametrize("layers", [(0, 2), (0, 0)], ids=["another weight", "the same weight"])
def test_a_kernel_that_overruns_again_after_a_restart_names_nobody(tmp_path, layers):
    for layer in layers:
        got = run(tmp_path, stray_write, "weight", "in the gradient", False, layer)
        assert (got.strikes, got.named, got.suspects) == (1, set(), {"h1"})
        assert "a kernel that writes past its buffer" in got.error
        assert max(got.states, default=0) < STEP


def threaded_update(me, target, thread, fault=None):
    """On rank 1 a thread writes in the middle of the update. With a `fault` it only waits."""
    layers, seen = mlp(), Outside(done=False)
    model = sharded(layers) if target.startswith("sharded") else DDP(layers)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    pool = ThreadPoolExecutor(1)
    if thread in ("waiting", "busy"):
        pool.submit(int).result()

    def write(tensor):
        tensor.data.add_(1)
        NOW["strikes"] += 1

    def before(moment, gradient, *_):
        seen["tensors"] = {"weight": layers[0].weight, "gradient": gradient, "moment": moment}

    def after(result):
        if me.rank != 1 or NOW["step"] < STEP or seen["done"]:
            return
        seen["done"] = fault != "for good"
        if thread == "busy":
            pool.submit(int).result()
        if fault:
            return flip(result)
        pool.submit(write, seen["tensors"][target.split()[-1]]).result()
        if thread == "brief":
            pool.shutdown()

    override("aten::lerp_.Scalar", before, after)
    me.train(model, count=STEP + 1, optimizers=[optimizer])


@pytest.mark.parametrize(
    ("target", "thread"),
    [
        *(("weight", "waiting"), ("weight", "brief"), ("gradient", "waiting")),
        *(("sharded gradient", "waiting"), ("sharded moment", "brief")),
    ],
)
def test_a_thread_that_writes_during_the_update_names_nobody(tmp_path, target, thread):
    got = run(tmp_path, threaded_update, target, thread)
    assert (got.strikes, got.named, got.listed_suspects) == (1, set(), {"h1"})
    assert got.error.startswith("StoppedError") and "thread" in got.error


@pytest.mark.parametrize("layout", ["replicas", "sharded"])
def test_a_one_off_in_the_update_of_a_script_without_threads_is_named(tmp_path, layout):
    assert run(tmp_path, threaded_update, layout, None, "once").named == {"h1"}


def test_a_sampled_call_that_stays_wrong_is_named_despite_a_thread(tmp_path):
    got = run(tmp_path, threaded_update, "sharded", "waiting", "for good", replay_share=1)
    assert got.named == {"h1"}


@pytest.mark.parametrize("layout", ["replicas", "sharded"])
def test_a_one_off_in_the_update_of_a_script_with_idle_threads_is_named(tmp_path, layout):
    assert run(tmp_path, threaded_update, layout, "waiting", "once").named == {"h1"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a thread's write looks the same")
def test_a_one_off_in_the_update_is_named_beside_a_thread_that_runs_meanwhile(tmp_path):
    assert run(tmp_path, threaded_update, "replicas", "busy", "once").named == {"h1"}


def written_beside_the_update(me, wrap, when):
    """The thread is idle in every update, but writes a weight just outside one."""
    model, pool = wrap(layers := mlp()), ThreadPoolExecutor(1)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    pool.submit(int).result()

    def at(place):
        if (me.rank, NOW["step"], NOW["strikes"], place) == (1, STEP, 0, when):
            pool.submit(flip, tensors_in([layers[0].weight])[0]).result()

    def gradient(rows):
        model(rows).square().mean().backward()
        at("before")

    for rows in me.steps(model, optimizer, STEP + 1):
        me.gradient(gradient, rows)
        optimizer.step()
        at("after")
        optimizer.zero_grad()


@pytest.mark.parametrize(("wrap", "when"), [(DDP, "before"), (DDP, "after"), (sharded, "after")])
def test_a_thread_that_writes_just_outside_the_update_names_nobody(tmp_path, wrap, when):
    got = run(tmp_path, written_beside_the_update, wrap, when)
    assert (got.strikes, got.named) == (1, set())
    # A script may change its shard after the step, as in clipping it. No replica says otherwise.
    assert got.listed_suspects == ({"h1"} if wrap is DDP else set())


def notes_a_waiting_thread(_rank, _coordinator, wait, on_cpu):
    """The thread is asleep in the kernel before and after."""
    read = os.pipe()[0]
    if wait == "event, on a coarse clock":
        time.thread_time_ns = lambda: 10**7
    target = threading.Event().wait if "event" in wait else lambda: os.read(read, 1)
    thread = threading.Thread(target=target, daemon=True)
    thread.start()
    clock, was = time.pthread_getcpuclockid(thread.ident), None
    state = Path(f"/proc/self/task/{thread.native_id}/stat")
    while ") S " not in state.read_text() or was != (was := time.clock_gettime_ns(clock)):
        time.sleep(0.1)
    with (threads := OtherThreads()).noting(but_idle=on_cpu):
        pass
    return bool(threads.writer)


@pytest.mark.parametrize(
    ("wait", "on_cpu", "counts"),
    [
        ("event", True, False),
        ("event", False, True),
        ("a read into memory", True, True),
        ("event, on a coarse clock", True, True),
    ],
)
def test_a_thread_counts_if_something_may_be_writing_for_it(wait, on_cpu, counts):
    assert on_ranks(1, notes_a_waiting_thread, wait, on_cpu) == [counts]
