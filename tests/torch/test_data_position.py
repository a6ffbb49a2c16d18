"""A checkpoint and its clean copy are followed by the same batch."""

from types import SimpleNamespace

import pytest

from replayaudit.evidence_pb2 import Chip
from replayaudit.torch import SetupError
from replayaudit.torch.checkpoint.restart import DataPosition

NAMES = "attempt-1-step-5", "attempt-1-step-5-verified-2"


@pytest.mark.parametrize("recorded", NAMES)
@pytest.mark.parametrize("resumed", NAMES)
def test_another_batch_is_refused_under_either_name(tmp_path, recorded, resumed):
    alone = SimpleNamespace(all_reduce=lambda mine, _: mine, size=1, path=tmp_path)
    world = SimpleNamespace(rank=0, step=6, chip=Chip(), folder=alone, group=alone)
    world.side_channel = alone
    settings = SimpleNamespace(check_data=True, verify="", report_only=False)
    position = DataPosition(world, settings, resumed)
    position.record(right := SimpleNamespace(step=6, fingerprints=[1]), recorded)
    position.check(right)
    with pytest.raises(SetupError, match="wrong position"):
        position.check(SimpleNamespace(step=6, fingerprints=[2]))
