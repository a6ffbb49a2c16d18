"""A loop of one's own goes on with fewer or more ranks, and is proved stretch by stretch."""

import os
import random
import re
import shutil
import sys
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor
from torch.utils.data import DataLoader

from replayaudit.torch import Audit, SetupError, Variables
from replayaudit.torch.checkpoint import shards
from tests.support.faulty_chip import Chip
from tests.support.framework_jobs import EXAMPLES, Job
from tests.support.ranks import on_ranks, start_rank


def whole(model, optimizer):
    moments = (each for state in optimizer.state.values() for each in state.values())
    tensors = [*model.parameters(), *moments]
    return [(t.full_tensor() if isinstance(t, DTensor) else t).tolist() for t in tensors]


class Stream:
    def __init__(self, position):
        self.position = position

    def __iter__(self):
        return iter(range(self.position, 100))

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, state):
        self.position = state["position"]


class Loader(Stream, DataLoader):
    pass


def _rank(rank, coordinator, root, ranks, kind, steps, twist, options):
    """Returns why it was refused, or its first step, first and last state, and a first draw."""
    host = "v{rank}." if "verify" in options else "h{rank}."
    start_rank(rank, coordinator, root, ranks, host + root.name)
    sys.modules["__main__"].__file__ = str(root / "train.py")
    torch.manual_seed(0)
    random.seed(0)
    # The last layer has fewer rows than there are ranks.
    model = nn.Sequential(nn.Linear(5, 11), nn.Dropout(), nn.BatchNorm1d(11), nn.Linear(11, 2))
    if kind == "ddp":
        model = nn.parallel.DistributedDataParallel(model)
    else:
        shape = {"fsdp": (ranks,), "hsdp": (2, 2) if ranks == 4 else (ranks, 1)}[kind]
        names = ("replicas", "shards")[-len(shape) :]
        fully_shard(model, mesh=init_device_mesh("cpu", shape, mesh_dim_names=names))
    torch.manual_seed(rank)
    optimizer = torch.optim.AdamW(model.parameters())
    if twist == "zero":
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, lr=1e-3)
    extra = {"schedule": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)}
    if twist == "average":
        extra["average"] = Variables({"shard": model[0].weight.to_local().detach() * 1}, "shard")
    data = {"own stream": Stream(rank), "loader": Loader(2), "shared stream": Stream(2)}
    if twist in data:
        extra["data"] = data[twist]
    if twist == "late flip" and rank == 1:  # Between the load and the first tally.
        extra["schedule"].load_state_dict = lambda _: model[0].bias.to_local().detach().add_(1)
    if twist == "misread" and rank == 1:
        read = shards.read
        shards.read = lambda file, at: read(file, at) + (at.key == "model.0.bias")
    try:
        audit = Audit(model, optimizer, extra=extra, checkpoint_every=2, **options)
        first, began = audit.lineage.step, whole(model, optimizer)
        gradient, draws = audit.gradient(lambda rows: model(rows).square().mean().backward()), []
        for _ in audit.steps(steps):
            draws.append(((rows := torch.randn(4, 5)).sum().item(), random.random()))
            gradient(rows)
            optimizer.step()
            optimizer.zero_grad(set_to_none=kind != "hsdp")
            extra["schedule"].step()
    except SetupError as error:
        return str(error)
    except SystemExit:
        return "proved"
    assert optimizer.param_groups[0]["lr"] == 1e-3 / 2**steps
    return first, began, whole(model, optimizer), draws[0]


@pytest.fixture
def job(tmp_path, service):
    def run(kind, ranks, steps=8, twist="", **options):
        options |= {"run": tmp_path.name, "folder": tmp_path / "run", "service": service.address}
        results = on_ranks(ranks, _rank, tmp_path, ranks, kind, steps, twist, options)
        service.catch_up(tmp_path / "spools")
        return results

    return run


def stretches_in(refusal):
    pattern = r"after step (\d+) through (\d+), on (\d) ranks: --checkpoint (\S+)"
    return [(int(a), int(b), int(n), path) for a, b, n, path in re.findall(pattern, refusal)]


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
def test_a_job_goes_from_four_ranks_to_three_and_back_and_is_proved(job, service, tmp_path, kind):
    four, three, again = job(kind, 4, 2), job(kind, 3, 4), job(kind, 4, 6)
    assert [each[:2] for each in three] == [(2, four[0][2])] * 3
    assert [each[:2] for each in again] == [(4, three[0][2])] * 4
    seeded_by_rank, seeded_alike = map(set, zip(*(each[3] for each in again), strict=True))
    assert (len(seeded_by_rank), len(seeded_alike)) == (4, 1)

    stretches = stretches_in(job(kind, 4, verify=str(tmp_path / "run/attempt-3-step-6"))[3])
    assert [each[:3] for each in stretches] == [(0, 2, 4), (2, 4, 3), (4, 6, 4)]
    for _, _, ranks, path in stretches:
        assert job(kind, ranks, verify=path) == ["proved"] * ranks
    assert service.grades(tmp_path.name)["attempt-3-step-6-verified"] == "clean"


def test_verify_lists_the_stretches_of_each_version_of_a_script(job, tmp_path):
    script, last = tmp_path / "train.py", str(tmp_path / "run/attempt-2-step-6")
    first = str(tmp_path / "run/attempt-1-step-4")
    for version, steps in ("first", 4), ("second", 6):
        script.write_text(version)
        job("ddp", 2, steps)
    assert stretches_in(job("ddp", 2, verify=last)[0]) == [(0, 4, 2, first), (4, 6, 2, last)]
    for version, path in ("first", first), ("second", last):
        script.write_text(version)
        assert job("ddp", 2, verify=path) == ["proved"] * 2


def test_fewer_ranks_check_every_file_and_every_piece_that_they_load(job, tmp_path):
    job("fsdp", 4, 4)
    newest = tmp_path / "run/attempt-1-step-4"
    assert "cannot load model.0.bias as it was voted on" in job("fsdp", 3, twist="misread")[0]
    assert "model.0.bias differs from the checkpoint's" in job("fsdp", 3, twist="late flip")[0]
    with open(newest / "__3_0.distcp", "r+b") as file:
        file.write(b"?")
    assert "__3_0.distcp is damaged" in job("fsdp", 3, resume=newest)[0]
    assert job("fsdp", 3, 3)[0][0] == 2


def test_shards_that_a_script_keeps_in_extra_are_not_dealt_out_to_other_ranks(job):
    job("fsdp", 3, 2, "average")
    assert "its own part of extra.average.shard" in job("fsdp", 2, 4, "average")[0]


def test_checkpoint_0_of_other_ranks_is_not_loaded(job, tmp_path):
    job("fsdp", 3, 1)
    first = tmp_path / "run/attempt-1-step-0"
    assert "it holds no training" in job("fsdp", 2, 2, resume=first)[0]
    shutil.rmtree(tmp_path / "run/attempt-1-step-1")
    assert job("fsdp", 2, 2, report_only=True)[0][0] == 0
    assert job("fsdp", 2, verify=str(tmp_path / "run/attempt-2-step-2")) == ["proved"] * 2


def test_an_optimizer_that_each_rank_holds_a_part_of_is_refused(job):
    job("ddp", 3, 2, "zero")
    assert "parts of the optimizer" in job("ddp", 2, 4, "zero")[0]


@pytest.mark.parametrize("data", ["own stream", "loader"])
def test_one_ranks_position_in_the_data_goes_to_other_ranks_only_by_consent(job, data):
    job("ddp", 3, 2, data)
    assert "each rank has its own extra.data" in job("ddp", 2, 3, data)[0]
    assert job("ddp", 2, 3, data, check_data=False)[0][0] == 2


def test_a_position_in_the_data_that_all_ranks_share_goes_to_other_ranks(job):
    job("ddp", 3, 2, "shared stream")
    assert job("ddp", 2, 3, "shared stream")[0][0] == 2


def test_a_framework_on_other_ranks_must_go_on_from_what_was_certified(tmp_path, service):
    job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"))
    assert job.train(tmp_path / "out", 2)[0].error == ""
    job.ranks = 2
    for mishap, why in ("misread-rate", "only some ranks"), ("late-flip", "does not fit this job"):
        assert why in job.train(tmp_path / "out", 3, mishap)[0].error, mishap


#: It has one rank on each host that it is given. Replayers start as the job does.
LAUNCH = (
    "sh",
    "-c",
    'exec "$0" -m torch.distributed.run --standalone --local-addr=127.0.0.1 --nproc-per-node='
    '$(echo $REPLAYAUDIT_HOSTS | tr , " " | wc -w) train.py',
    sys.executable,
)


def train():
    """h1 gets a product wrong in step 5. In step 3 it errs too, where no check sees that."""
    host = os.environ["REPLAYAUDIT_HOSTS"].split(",")[int(os.environ["LOCAL_RANK"])]
    os.environ["REPLAYAUDIT_HOST"] = host
    torch.use_deterministic_algorithms(True)
    torch.manual_seed(0)
    torch.distributed.init_process_group("gloo")
    with Chip() as chip:
        model = nn.Sequential(nn.Linear(8, 9, bias=False), nn.Tanh())
        fully_shard(model, mesh=init_device_mesh("cpu", (torch.distributed.get_world_size(),)))
        optimizer = torch.optim.AdamW(model.parameters())
        options = {"checkpoint_every": 2, "replay_log": True, "replay_share": 1e-9}
        audit = Audit(model, optimizer, run="r", folder="run", **options)
        gradient = audit.gradient(lambda rows: model(rows).square().sum().backward())
        for done in audit.steps(8):
            with chip.wrong({2: "tanh", 4: "mm"}.get(done), host == "h1"):
                gradient(torch.randn(8, 8))
            optimizer.step()
            optimizer.zero_grad()


def test_a_supervised_job_with_no_spare_goes_on_with_fewer_hosts(tmp_path, service):
    """Three hosts look back at a chip that was one of four, and find its earlier error."""
    (tmp_path / "train.py").write_text("from tests.torch.test_other_ranks import train; train()")
    env = os.environ | Job(tmp_path, service, None).env
    env |= {"PYTHONPATH": str(EXAMPLES.parent)}

    def command(*words):
        done = service.command(*words, "--", *LAUNCH, env=env, cwd=tmp_path)
        assert done.returncode == 0, done.stderr
        return done

    sizes = "--hosts=h0,h1,h2,h3", "--need=4", "--need-at-least=3"
    said = command("supervise", "r", *sizes, "--settle=1s", "--folder=run").stderr
    assert service.named(tmp_path / "run") == [("h1/cpu1", 5)]
    starts = re.findall(r"starting the job hosts=(\d) resume=.*?(\d*)\"?$", said, re.MULTILINE)
    assert starts == [("4", ""), ("3", "4"), ("3", "2")], said
    proved = command("verify", tmp_path / "run", "--hosts=v0,v1,v2,v3").stdout
    assert "/attempt-3-step-8-verified" in proved
