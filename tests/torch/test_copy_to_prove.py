"""Ranks keep meeting while one copies a large checkpoint, so that none gives it up."""

import threading
from types import SimpleNamespace

import pytest

from replayaudit.torch.verify import framework_proof


@pytest.mark.parametrize(("stalled_s", "problem"), [(900, ""), (0, "has stopped growing")])
def test_ranks_meet_until_the_copy_ends_or_stands_still(tmp_path, monkeypatch, stalled_s, problem):
    meetings, may_end = [], threading.Event()

    def all_reduce(item):
        meetings.append(item)
        if len(meetings) == 3:
            may_end.set()
        return item

    monkeypatch.setattr(framework_proof, "_copy", lambda *_: may_end.wait())
    monkeypatch.setattr(framework_proof, "_MEETING_S", 0.01)
    monkeypatch.setattr(framework_proof, "_STALLED_S", stalled_s)
    world = SimpleNamespace(rank=0, side_channel=SimpleNamespace(all_reduce=all_reduce))
    found = framework_proof._copy_on_rank_0(world, tmp_path, SimpleNamespace(path=tmp_path))
    may_end.set()
    assert problem in found and bool(found) == bool(problem)
    assert meetings[-1] == b"" and all(meetings[:-1]) and (len(meetings) > 3) != bool(problem)
