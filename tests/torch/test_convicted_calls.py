"""For `test-host`, a replayer also runs the call that a chip was convicted for."""

import json
from functools import partial

import torch

from tests.support.ranks import on_ranks
from tests.torch.logged_jobs import order_replays, replay, replayer, results_in
from tests.torch.small_jobs import flip, override, run
from tests.torch.test_rescued_updates import job


def still_faulty(me, *args):
    """A replay of a gradient never makes that call."""
    override("aten::addcdiv_", after=flip)
    job(me, *args)


def test_a_replayer_gets_a_convicted_call_right_only_if_it_lacks_the_fault(tmp_path):
    ending = run(tmp_path, job, "fsdp", [1], replay_log=True)
    [call] = map(str, ending.folder.glob("evidence/*.call"))
    for script in job, still_faulty:
        shared = order_replays(ending.folder, 0, 3, [(1, 0, 4)])
        order = json.loads((shared / "order.json").read_text())
        (shared / "order.json").write_text(json.dumps(order | {"calls": [call]}))
        on_ranks(1, replayer, shared, ["h1"], script, ("fsdp",))
        found = {(each.get("call"), each["claimed"] == each["got"]) for each in results_in(shared)}
        assert found == {(None, True), (call, script is job)}


def with_another_precision(me, *args):
    """PyTorch's older way to read that setting raises from then on."""
    torch.backends.cuda.matmul.fp32_precision = "tf32"
    job(me, *args)


def keeps_its_precision(me, *args):
    try:
        job(me, *args)
    finally:
        assert torch.backends.cuda.matmul.fp32_precision == "none"


def test_a_run_with_fp32_precision_saves_its_call_which_changes_no_replayers_setting(tmp_path):
    other = run(tmp_path / "other", with_another_precision, "fsdp", [1])
    assert other.error.startswith("StoppedError") and other.named == {"h1"}
    [call] = map(str, other.folder.glob("evidence/*.call"))
    shared = order_replays(run(tmp_path, job, "ddp", replay_log=True).folder, 0, 3, [(1, 0, 1)])
    order = json.loads((shared / "order.json").read_text())
    (shared / "order.json").write_text(json.dumps(order | {"calls": [call]}))
    on_ranks(1, replayer, shared, ["h1"], keeps_its_precision, ("ddp",))
    assert [each["claimed"] == each["got"] for each in results_in(shared)] == [True, True]


def with_wrong_products(me, *args):
    override("aten::addmm", after=partial(flip, bit=22))
    job(me, *args)


def test_a_replayer_that_raises_an_alarm_says_that_the_log_is_not_to_blame(tmp_path):
    assert not run(tmp_path, job, "ddp", replay_log=True).error
    results = replay(tmp_path, "ddp", stretches=[(1, 6, 8)], script=with_wrong_products)
    assert [each.get("ranOtherwise") for each in results] == [True, None]
    assert "raised an alarm" in results[0]["problem"] and "lacks step 8" in results[1]["problem"]
