"""Open bugs of restarts and proofs. The README's known issues describe them."""

import os
from types import SimpleNamespace

import pytest
import torch

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record import checkpoint
from replayaudit.record.folder import RunFolder
from replayaudit.torch.replay import isolation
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its last change is known")
def test_a_verifier_sees_an_input_that_the_run_wrote_again(tmp_path, monkeypatch):
    (target := tmp_path / "out/checkpoint-4").mkdir(parents=True)
    (config := target.with_name("config.json")).write_text("{}")
    folder = RunFolder(tmp_path / "run")
    folder.key(), folder.new_attempt()
    manifest = checkpoint.manifest_text(Lineage(attempt=1, step=4), folder=str(folder.path))
    (target / checkpoint.MANIFEST).write_bytes(manifest)
    later_s = (folder.path / "key").stat().st_mtime + 60
    os.utime(config, (later_s, later_s))
    monkeypatch.setattr(isolation, "unproved", lambda *_: [("", SimpleNamespace(previous=""))])
    assert config in isolation._look_around(target)[1]
