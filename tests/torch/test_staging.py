"""Whether a host has the memory for all of its ranks' copies."""

import pytest
import torch

from replayaudit.torch.checkpoint import staging


@pytest.mark.parametrize(
    ("on_host", "by_torchrun", "fits"), [(4, "", True), (8, "", False), (1, "8", False)]
)
def test_all_ranks_of_a_host_count_under_any_launcher(monkeypatch, on_host, by_torchrun, fits):
    monkeypatch.setenv("LOCAL_WORLD_SIZE", by_torchrun)
    monkeypatch.setattr(staging, "_free_bytes", lambda: 1000)
    assert staging.Staging(on_host).has_room({"weight": torch.zeros(25)}) == fits
