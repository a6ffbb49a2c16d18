"""Weights on a disk name their run's folder, which may be on a store that an heir cannot read."""

import os

import pytest

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.record import checkpoint
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.provenance import exports
from tests.support.store import _forget_client


@pytest.fixture
def weights(tmp_path, store):
    (file := tmp_path / "weights.pt").write_bytes(b"of a tainted run")
    text = checkpoint.manifest_text(Lineage(grade=Grade.tainted), run="key")
    exports.note_delivery(file, store.url, checkpoint.parse_manifest(file, text))
    if not os.listxattr(file):
        pytest.skip("this file system has no extended attributes")
    assert (
        ownership.lineage_in(ownership.manifest_of(exports.record_of(file))).grade == Grade.tainted
    )
    return file


@pytest.mark.parametrize("secret", [None, "yesterday's"], ids=["no keys", "stale keys"])
def test_weights_whose_run_refuses_the_heir_are_not_taken_as_given(weights, monkeypatch, secret):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secret or "")
    if not secret:
        monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    _forget_client()
    with pytest.raises(ValueError, match="cannot be asked for its grade"):
        exports.record_of(weights)
    (copy := weights.with_name("copy.pt")).write_bytes(weights.read_bytes())
    assert exports.record_of(copy) is None
