"""A loop keeps its run on a real S3 server, and its hosts share no file system."""

import os
import threading

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import nn

from replayaudit.record.files import entries_in, files_in, read_file, write_file
from replayaudit.torch import StoppedError
from replayaudit.torch.checkpoint import metadata
from tests.support.ranks import on_ranks
from tests.support.store import CUT_SHORT, HANG, LOSE_REPLY, every
from tests.torch import small_jobs
from tests.torch.saving_jobs import Loop, good, train_on
from tests.torch.test_bad_checkpoints import suspects_of

PIECE_BYTES = 8 << 20


def _rank(rank, coordinator, root, address, variables, url, ranks, story, *args):
    os.environ.update(variables)
    os.chdir(root)
    loop = Loop(rank, coordinator, root, address, ranks)
    loop.options |= {"run": "run", "folder": url, "replay_log": False}
    metadata.BLOCK_RANKS = 2  # so that three ranks have two blocks
    return story(loop, *args)


@pytest.fixture
def play(tmp_path, store, service):
    """Runs a story on new hosts. Returns rank 0's result, and each step's newest grade."""

    def run(story, *args, ranks=3):
        root = tmp_path / f"job{len(os.listdir(tmp_path))}"
        (root / "spools").mkdir(parents=True)
        where = root, service.address, store.variables, str(store.url), ranks
        results = on_ranks(ranks, _rank, *where, story, *args)
        service.catch_up(root / "spools")
        assert os.listdir(root) == ["spools"]
        grades = sorted(service.grades("run").items())
        return results[0], {int(name.split("-")[3]): grade for name, grade in grades}

    return run


def load_without_the_audit(loop, url):
    weights = {f"model.{name}": each for name, each in loop.model.module.state_dict().items()}
    dcp.load(weights, checkpoint_id=url)
    return loop.weights()


def test_a_run_on_a_troubled_store_restarts_falls_back_and_is_read_by_pytorch(play, store):
    troubles = [every(7, 503), every(11, LOSE_REPLY), every(13, CUT_SHORT)]
    store.trouble = lambda request: next(filter(None, [each(request) for each in troubles]), None)
    (first, weights), grades = play(train_on, 10)
    assert (first, grades) == (0, good(0, 4, 8, 10))

    shard = store.url / "attempt-1-step-10/__1_0.distcp"
    write_file(shard, read_file(shard).replace(b"data.pkl", b"data.PKL", 1))
    assert play(train_on, 10)[0] == (8, weights)
    store.come_back()
    assert play(load_without_the_audit, f"{store.url}/attempt-2-step-10", ranks=1)[0] == weights

    (first, _), grades = play(train_on, 13, {"checkpoint_keep": 1, "honour_pin": False}, ranks=2)
    assert (first, grades[13]) == (10, "screened")
    assert [each.name for each in files_in(store.url, "attempt-*")] == ["attempt-3-step-13"]


def with_many_tensors(loop, count):
    """Some are far smaller than a request, and some are larger."""
    sizes = [5 << 20, 3 << 20, 9 << 19, *[1 << 20] * 6, *[3000] * 240]
    ballast = (nn.Parameter(torch.randn(size), requires_grad=False) for size in sizes)
    loop.model.module[0].ballast = nn.ParameterList(ballast)
    return min(loop.steps(count, checkpoint_every=1))


def reads_by_ranks(store, place):
    """The service and its agents look at a small checkpoint too."""
    reads = (e for e in store.requests if e.method in ("GET", "HEAD") and place.key in e.key)
    return [each for each in reads if "aws-sdk-go" not in each.headers["user-agent"]]


def test_a_read_back_takes_a_request_for_each_8_mib_and_a_few_for_each_file(play, store):
    assert play(with_many_tensors, 1)[1] == good(0, 1)
    saved = store.url / "attempt-1-step-1"
    reads = reads_by_ranks(store, saved)
    files = entries_in(saved)
    assert sum(each.size_bytes for each in files) > 9 * PIECE_BYTES
    for file in (each for each in files if each.name.endswith(".distcp")):
        count = sum(each.key.endswith(file.name) for each in reads)
        assert file.size_bytes / PIECE_BYTES <= count <= file.size_bytes / PIECE_BYTES + 3
    assert len(reads) <= sum(each.size_bytes / PIECE_BYTES + 4 for each in files)


#: The requests of a save, in order.
STAGES = [
    (method, name)
    for method in ("PUT", "GET")
    for name in ("__1_0.distcp", ".metadata", "manifest.json")
]


def is_at(request, step, stage):
    return request.method == stage[0] and request.key.endswith(f"-step-{step}/{stage[1]}")


def await_each_save(loop, count):
    for _ in loop.steps(count, checkpoint_keep=1):
        loop.await_save()


def test_a_store_that_fails_at_any_stage_of_a_save_costs_only_that_save(play, store, service):
    failing = dict(zip(range(4, 28, 4), STAGES, strict=True))
    store.limit_tries(1)
    store.trouble = lambda asked: 500 if any(is_at(asked, *e) for e in failing.items()) else None
    _, grades = play(await_each_save, 26)
    assert {step for step, grade in grades.items() if grade == "tainted"} == failing.keys()
    assert good(*(step + 1 for step in failing)).items() <= grades.items()
    assert not suspects_of(service, "run")


def killed_in_its_next_save(loop, is_hanging):
    """`on_ranks` kills the ranks once they have returned."""
    small_jobs.NOW["unfinished loop"] = steps = loop.steps(99, checkpoint_keep=1)
    first = next(steps)
    while next(steps) < 10:
        pass
    while not is_hanging.exists():
        threading.Event().wait(0.05)
    return first


@pytest.mark.parametrize(
    "stages", [STAGES[2:4], pytest.param([*STAGES[:2], *STAGES[4:]], marks=pytest.mark.slow)]
)
def test_a_kill_while_the_store_hangs_at_any_stage_loses_only_that_save(
    play, store, tmp_path_factory, stages
):
    for number, stage in enumerate(stages):
        is_hanging = tmp_path_factory.mktemp("signs") / "hanging"

        def trouble(request, stage=stage, is_hanging=is_hanging):
            return (is_hanging.touch() or HANG) if is_at(request, 8, stage) else None

        store.trouble = trouble
        assert play(killed_in_its_next_save, is_hanging) == (4 * bool(number), good(0, 4))
    store.come_back()
    (first, _), grades = play(train_on, 8)
    assert (first, grades) == (4, good(0, 4, 8))


def alarm_during_a_save(loop, is_awaited):
    def strike(result):
        if small_jobs.NOW["step"] == 7 and loop.rank == 1:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    with pytest.raises(StoppedError) as stop:
        for done in loop.steps(8):
            if done == 0:
                background = loop.audit._stepper.writer.background
                background.join = lambda join=background.join: (is_awaited.touch(), join())
    return [name[:2] for name in stop.value.convicted]


@pytest.mark.parametrize(("answer", "grade"), [(None, "screened"), (500, "tainted")])
def test_an_alarm_while_the_store_holds_up_a_save_gets_its_rescue(
    play, store, tmp_path_factory, answer, grade
):
    is_awaited = tmp_path_factory.mktemp("signs") / "awaited"

    def trouble(request):
        while is_at(request, 4, STAGES[0]) and not is_awaited.exists():
            threading.Event().wait(0.05)
        return answer if is_at(request, 4, STAGES[0]) else None

    store.limit_tries(2 if answer else 20)
    store.trouble = trouble
    assert play(alarm_during_a_save, is_awaited) == (["h1"], good(0, 6) | {4: grade})
