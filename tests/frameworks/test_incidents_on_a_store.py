"""Looking back, proofs and delivery for the frameworks that save to an object store."""

import os
import subprocess
import sys

import pytest
from safetensors.torch import load_file

from replayaudit.record.files import delete_folder, entries_in
from replayaudit.torch.state.formats import read_distributed
from tests.frameworks.test_titan import Titan
from tests.support.framework_jobs import EXAMPLES, edited, fault
from tests.support.proofs import verify_by_command
from tests.torch.logged_jobs import look_back_on
from tests.torch.test_delivery import assert_same, certificate_in

pytestmark = pytest.mark.slow


def test_torchtitan_on_a_store_is_looked_back_on_proved_and_delivered(tmp_path, store, service):
    job, saves, folder = Titan(tmp_path, service), store.url / "saves", store.url / "audit"
    job.env |= store.variables | {"REPLAYAUDIT_FOLDER": str(folder)}
    job.recipe["checkpointer.folder"] = str(saves)
    unseen = fault(7, output="any", buffer=".*embedding.*backward", bits=[10], elements=16)
    logged = {"REPLAYAUDIT_REPLAY_LOG": "1", "REPLAYAUDIT_REPLAY_SHARE": "0"}
    assert job.errors(**logged, faults=[unseen]) == {""}
    before = entries_in(saves, deep=True)

    def verify(target):
        return max(job.errors(REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST="v{rank}"))

    for step in 3, 6:  # The second begins at the first one's copy.
        assert verify_by_command(service, job.run, str(saves / f"step-{step}"), verify) == [""]
    done = service.command("deliver", folder, out := tmp_path / "model", "--step", 6)
    assert (done.returncode, certificate_in(out)["grade"]) == (0, "clean"), done.stderr
    parts, delivered = read_distributed(saves / "step-6"), load_file(out / "model.safetensors")
    assert_same(delivered, {n: parts[n]([0] * t.dim(), [*t.shape]) for n, t in delivered.items()})

    found = look_back_on(job, job.errors, 8, folder=folder)
    [log] = tmp_path.glob("spools/replay-log-*")
    delete_folder(log)  # That ends its servers.
    assert found == dict.fromkeys(range(1, 9), "matches") | {7: "differs"}
    assert entries_in(saves, deep=True) == before


def test_lightning_on_a_store_recovers_from_an_unseen_error_and_is_proved(tmp_path, store):
    export = 'torch.save(model.state_dict(), f"{sys.argv[1]}/weights.pt")'
    script = edited(EXAMPLES / "lightning_fit.py", tmp_path, {export: "pass"})
    command = sys.executable, "-m", "replayaudit.standin.incident", script, f"{store.url}/out"
    before = os.listdir(tmp_path)
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    assert "ERRED at step 5" in ended.stdout and "the same weights, bit for bit" in ended.stdout
    assert {*os.listdir(tmp_path)} <= {*before, "__pycache__"}
