"""A verifier beyond `srun` or `ssh` has only its variables. It is in a view from its first line."""

import json
import os
import subprocess
import sys

import pytest

WRITES = "import pathlib, sys; [pathlib.Path(each).write_text('new') for each in sys.argv[1:]]"


def write_as_a_verifier(*paths, **variables):
    env = os.environ | {"REPLAYAUDIT_RESUME": "verify-only"} | variables
    return subprocess.run([sys.executable, "-c", WRITES, *paths], env=env, capture_output=True)


@pytest.mark.parametrize("name", ["run/attempt-1-step-4", "out/checkpoint-4"])
def test_a_script_that_never_imports_the_library_can_write_only_its_proof(tmp_path, name):
    target, proof = tmp_path / name, tmp_path / "run/attempt-1-step-4-verified"
    target.mkdir(parents=True), proof.mkdir(parents=True), (proof / "order").touch()
    manifest = json.dumps({"folder": str(proof.parent)} if "out" in name else {})
    (saved := target / "manifest.json").write_text(manifest)
    ended = write_as_a_verifier(saved, proof / "proved", REPLAYAUDIT_VERIFY=str(target))
    assert ended.returncode == 0, ended.stderr
    assert (saved.read_text(), (proof / "proved").read_text()) == (manifest, "new")


def test_a_verifier_that_has_lost_its_order_does_not_start(tmp_path):
    ended = write_as_a_verifier(tmp_path / "weights")
    assert ended.returncode == 1 and b"must not train" in ended.stderr
    assert not (tmp_path / "weights").exists()
