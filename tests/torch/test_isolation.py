"""What a framework's verifier may see beside the checkpoint that it proves."""

import os
from pathlib import Path
from types import SimpleNamespace

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record import checkpoint, notes
from replayaudit.record.folder import RunFolder
from replayaudit.record.upkeep import Upkeep
from replayaudit.torch.checkpoint import foreign
from replayaudit.torch.replay import for_verifiers
from replayaudit.torch.verify import isolation


def test_a_proof_from_step_0_sees_only_what_is_older_than_the_run(tmp_path, monkeypatch):
    folder, target = RunFolder(tmp_path / "run"), tmp_path / "out/checkpoint-4"
    folder.key(), folder.new_attempt(), target.mkdir(parents=True)
    (notes := foreign.sidecar_folder(target)).mkdir(exist_ok=True)
    manifest = checkpoint.manifest_text(Lineage(attempt=1, step=4), folder=str(folder.path))
    (notes / checkpoint.MANIFEST).write_bytes(manifest)
    (config := target.with_name("config.json")).touch()
    for time_s, path in enumerate([config, folder.path / "attempts/1", target, notes]):
        os.utime(path, (time_s, time_s))
    Upkeep(folder.path).refresh()
    monkeypatch.setattr(isolation, "unproved", lambda *_: [("", SimpleNamespace(previous=""))])
    assert isolation._look_around(target) == (folder.path, [config])


def test_a_run_notes_a_pattern_for_its_hosts_spools(tmp_path):
    for_verifiers.note_spool(tmp_path, Path("/scratch[1]/node7/spool"), "node7")
    notes.settle()
    assert (tmp_path / "scripts-spool").read_text() == r"/scratch\[1]/*/spool"
