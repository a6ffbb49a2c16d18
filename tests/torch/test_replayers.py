"""Replayers repeat one rank's logged steps, and match only a step that was right."""

import contextlib
import json
import os
import shutil
import signal

import pytest
import zstandard

from replayaudit.replayer_pb2 import ReplayResult
from replayaudit.torch.history import log_files
from replayaudit.torch.lookback.board import Board
from tests.support.ranks import on_ranks
from tests.torch.logged_jobs import (
    findings,
    job,
    order_replays,
    reader_of,
    replay,
    replayer,
    results_in,
)
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run

ALL_MATCH = dict.fromkeys(range(1, 9), "matches")
UNSEEN = "aten::tanh_backward"


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Two runs with one key. In the first, rank 1 erred unseen in step 6."""
    roots = [tmp_path_factory.mktemp(name) for name in ("faulty", "healthy")]
    for root, faults in zip(roots, ([("h1", UNSEEN, 6)], []), strict=True):
        assert not run(root, job, "ddp", 8, faults).error
    return roots


@pytest.fixture
def faulty(runs, tmp_path):
    return shutil.copytree(runs[0] / "run", tmp_path / "run", symlinks=True).parent


def file_of(root, rank):
    [path] = root.glob(f"run/replay-log/rank-{rank}/*")
    return path


def names_of(root):
    """The run's key, and its launch."""
    launch = json.loads((root / "run/logged/1.json").read_text())["launch"]
    return (root / "run/key").read_bytes(), launch


def log_of(root, rank):
    return reader_of(root / "run/replay-log", *names_of(root), rank)


def places_in(root, rank):
    """By step: its frame, and where that begins. Also gives the key of their checksums."""
    log, data = log_of(root, rank), file_of(root, rank).read_bytes()
    seed = log_files.seed_of(*names_of(root), rank, data[: data.index(b"\n") + 1])
    return {n: (log.frame(n), data.index(log.frame(n).pack(seed))) for n in range(1, 9)}, seed


@pytest.mark.parametrize(
    ("parallel", "twist"),
    [
        ("ddp", "views"),
        ("ddp", "sums each"),
        ("ddp", "compiled"),
        ("fsdp", ""),
        ("hsdp", "compiled"),
        ("hsdp", ""),
    ],
)
def test_only_the_step_with_an_unseen_error_differs(tmp_path, parallel, twist):
    faults = [("h1", UNSEEN, 6)]
    ending = run(tmp_path, job, parallel, 8, faults, twist, ranks=4)
    assert (ending.error, ending.strikes) == ("", 2)
    results = replay(tmp_path, parallel, 8, (), twist, ranks=4)
    assert findings(results) == ALL_MATCH | {6: "differs"}


def test_a_healthy_ranks_steps_all_match_beside_a_faulty_one(faulty):
    assert findings(replay(faulty, "ddp", 8, rank=0)) == ALL_MATCH


@pytest.mark.parametrize("parallel", ["ddp", "fsdp"])
def test_a_gradient_that_is_spoilt_after_its_claim_was_taken_differs(tmp_path, parallel):
    """DDP has yet to sum it then, and FSDP2 has just added its sum to the shard."""
    ending = run(tmp_path, job, parallel, 8, (), "spoils a sum")
    assert not ending.error and ending.strikes
    assert findings(replay(tmp_path, parallel, 8)) == ALL_MATCH | {6: "differs"}


def test_replayers_share_the_steps_of_two_launches_and_repeat_none(tmp_path):
    for steps in 36, 40:
        assert not run(tmp_path, job, "ddp", steps).error
    stretches = (2, 36, 40), (1, 32, 36), (1, 20, 32), (1, 0, 20)
    results = replay(tmp_path, "ddp", 40, stretches=stretches, hosts=("s0", "s1"))
    assert len(results) == 40 and findings(results) == dict.fromkeys(range(1, 41), "matches")


def test_a_faulty_replayer_matches_no_step_and_fails_its_control(faulty):
    found = findings(replay(faulty, "ddp", 8, [("s0", UNSEEN, 1)]))
    same_fault = {6: "this replayer cannot repeat step 6 of any other host"}
    assert found == dict.fromkeys(range(1, 9), "unrepeated") | same_fault


def test_a_replayer_on_the_host_in_doubt_replays_nothing(faulty):
    found = findings(replay(faulty, "ddp", 8, hosts=["h1"]))
    assert found == {None: "h1 is the host in doubt; replay on another"}


def test_a_script_that_shards_its_model_otherwise_replays_no_step(faulty):
    [problem] = set(findings(replay(faulty, "fsdp", 8)).values())
    assert "builds another model" in problem


@pytest.mark.parametrize("rank", [1, 2])
@pytest.mark.parametrize("harm", ["cut", "frame", "weights"])
def test_a_log_that_is_harmed_in_step_5_gives_only_earlier_steps(faulty, rank, harm):
    data, (_, at) = bytearray(file_of(faulty, rank).read_bytes()), places_in(faulty, rank)[0][5]
    if harm == "cut":
        del data[at + 500 :]
    else:
        data[at + (20 if harm == "frame" else 500)] ^= 1
    file_of(faulty, rank).write_bytes(data)
    found = findings(replay(faulty, "ddp", 8))
    assert [found.pop(step) for step in range(1, 5)] == ["matches"] * 4
    assert [each.startswith(f"rank {rank}'s log") for each in found.values()] == [True] * 4


def test_a_damaged_batch_in_the_log_costs_only_its_own_step(faulty):
    data = bytearray(file_of(faulty, 1).read_bytes())
    data[places_in(faulty, 1)[0][4][1] - 9] ^= 1
    file_of(faulty, 1).write_bytes(data)
    damaged = {3: "rank 1's log is cut or damaged at step 3", 6: "differs"}
    assert findings(replay(faulty, "ddp", 8)) == ALL_MATCH | damaged


def test_a_log_that_lacks_a_rank_gives_no_step(faulty):
    file_of(faulty, 2).unlink()
    [problem] = set(findings(replay(faulty, "ddp", 8)).values())
    assert "rank 2's log is missing" in problem


def test_a_healthy_twin_runs_log_gives_no_step_even_under_the_same_names(faulty, runs):
    for rank in range(3):
        shutil.copy(file_of(runs[1], rank), file_of(faulty, rank))
    assert all("lacks step" in each for each in findings(replay(faulty, "ddp", 8)).values())


def test_a_chip_that_logs_the_right_claim_and_sent_another_does_not_match(faulty, runs):
    right, (own, seed) = log_of(runs[1], 1), places_in(faulty, 1)
    details = zstandard.compress(right.details(6))
    checked = {"details_checksum": log_files.checksum(details), "details_bytes": len(details)}
    frame, body = right.frame(6)._replace(**checked), right.packed_weights(6) + details
    data = file_of(faulty, 1).read_bytes()
    file_of(faulty, 1).write_bytes(data[: own[6][1]] + frame.pack(seed) + body + data[own[7][1] :])
    untallied = {6: "the log of step 6 is not what the ranks tallied in that step"}
    assert findings(replay(faulty, "ddp", 8)) == ALL_MATCH | untallied


def wiping_job(me, *args):
    shutil.rmtree(me.options["folder"] / "attempt-1-step-8")
    job(me, *args)


def test_a_replayers_script_cannot_delete_the_runs_checkpoints(faulty):
    assert findings(replay(faulty, "ddp", 8, rank=0, script=wiping_job)) == ALL_MATCH
    assert (faulty / "run/attempt-1-step-8").exists()


def killed_in_step_6(me, *args):
    def inner_mode(step, _):
        if step == 6:
            os.kill(os.getpid(), signal.SIGKILL)
        return contextlib.nullcontext()

    me.options["inner_mode"] = inner_mode
    job(me, *args)


def killed_replayer(*args):
    if not (child := os.fork()):
        replayer(*args, ["s0"], killed_in_step_6, ("ddp", 8))
        os._exit(0)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def test_a_killed_replayer_costs_only_the_rest_of_its_stretch(faulty):
    shared = order_replays(faulty / "run", 1, 3, [(1, 4, 8), (1, 0, 4)])
    assert list(on_ranks(1, killed_replayer, shared)) == [-signal.SIGKILL]
    on_ranks(1, replayer, shared, ["s1"], job, ("ddp", 8))
    assert findings(results_in(shared)) == dict.fromkeys(range(1, 6), "matches")


def errs_in_products(me, faults):
    """Unless it replays, only in step 3."""
    is_replayer = "REPLAYAUDIT_LOOK_BACK" in os.environ
    is_faulty = os.environ["REPLAYAUDIT_HOST"] in faults

    def strike(result):
        if is_faulty and (is_replayer or NOW["step"] == 3):
            flip(result, 22)

    override("aten::addmm", after=strike)
    me.train(DDP(mlp()), replay_log=True, replay_share=0)


def test_a_host_that_was_named_first_repeats_the_call_that_convicted_it(tmp_path):
    assert run(tmp_path, errs_in_products, ["h2"]).named == {"h2"}
    options = {"hosts": ["h2"], "stretches": [(1, 0, 2)], "script": errs_in_products}
    [result] = replay(tmp_path, ["h2"], **options)
    assert result["ranOtherwise"]
    assert "the call of aten.addmm.default wrong that h2 was named for" in result["problem"]
    assert findings(replay(tmp_path, [], **options)) == {1: "matches", 2: "matches"}


def test_a_replayer_signs_its_results_with_the_key_in_its_order(tmp_path, monkeypatch):
    """internal/lookback/signatures_test.go has the same line."""
    monkeypatch.setenv("REPLAYAUDIT_LOOK_BACK", f"{tmp_path}#{'a' * 64}")
    (tmp_path / "results").mkdir()
    Board(tmp_path).add(ReplayResult(problem="none"))
    signature = "6c0954765981f3b6de92c3d242cc993c041fb05cacf934c301584c6b70a69ff2"
    [written] = (tmp_path / "results").iterdir()
    assert written.read_text() == f'{{"signature":"{signature}","problem": "none"}}\n'
