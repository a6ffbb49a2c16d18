"""A checkpoint and its clean copy are followed by the same batch."""

from types import SimpleNamespace

import pytest

from replayaudit.evidence_pb2 import Chip
from replayaudit.record.notes import settle
from replayaudit.torch import SetupError
from replayaudit.torch.restart.data_position import DataPosition

NAMES = "attempt-1-step-5", "attempt-1-step-5-verified-2"


@pytest.mark.parametrize("recorded", NAMES)
@pytest.mark.parametrize("resumed", NAMES)
def test_another_batch_is_refused_under_either_name(tmp_path, recorded, resumed):
    alone = SimpleNamespace(all_reduce=lambda mine, merge: merge([mine]), rank=0, size=1)
    world = SimpleNamespace(rank=0, step=6, chip=Chip(), folder=alone, group=alone)
    world.side_channel, world.roster = alone, SimpleNamespace(chips=[Chip()])
    alone.path = tmp_path
    settings = SimpleNamespace(check_data=True, verify="", report_only=False)
    right = SimpleNamespace(step=6, fingerprints=[1])
    DataPosition(world, settings, "").record(right, recorded)
    settle()
    (position := DataPosition(world, settings, resumed)).check(right)
    with pytest.raises(SetupError, match="wrong position"):
        position.check(SimpleNamespace(step=6, fingerprints=[2]))


@pytest.mark.parametrize("files", [["3 1 2 3"], ["3 1", "3 2", "3 3"]], ids=["one", "one each"])
def test_other_batches_are_refused_unless_they_are_of_one_host(tmp_path, files):
    (notes := tmp_path / "batches" / NAMES[0]).mkdir(parents=True)

    def check(batches):
        for rank, text in enumerate(files):
            (notes / str(rank)).write_text(text)
        job = SimpleNamespace(all_reduce=lambda _, merge: merge([batches]), rank=0, size=3)
        job.path, job.chips = tmp_path, [Chip(host=each) for each in "abb"]
        world = SimpleNamespace(rank=0, step=6, folder=job, group=job, side_channel=job, roster=job)
        settings = SimpleNamespace(check_data=True, verify="", report_only=False)
        DataPosition(world, settings, NAMES[0]).check(SimpleNamespace(step=6, fingerprints=[]))
        settle()

    check(b"1 2 3")
    check(b"1 7 7")
    with pytest.raises(SetupError, match="wrong position"):
        check(b"7 7 3")
