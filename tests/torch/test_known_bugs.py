"""Open bugs of restarts and proofs. The README's known issues describe them."""

import pytest
import torch

from replayaudit.torch.settings import this_chip


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the serial has the global rank")
def test_a_cpu_keeps_its_serial_under_another_rank(monkeypatch):
    def serial(rank):
        monkeypatch.setattr(torch.distributed, "get_rank", lambda: rank)
        return this_chip(torch.device("cpu")).serial

    monkeypatch.delenv("LOCAL_RANK", raising=False)
    monkeypatch.setenv("SLURM_LOCALID", "0")
    monkeypatch.setenv("REPLAYAUDIT_HOST", "b")
    assert serial(1) == serial(0)
