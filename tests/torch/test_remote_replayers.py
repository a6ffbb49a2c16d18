"""A replayer makes its own way where the command's private view of the files does not reach."""

import os
import subprocess
import sys

from tests.torch.logged_jobs import findings, order_replays, results_in
from tests.torch.small_jobs import run

#: It has sharded its model, and may have written to the run's folder, when it imports the audit.
LATE = """
import os, pathlib, sys
import torch, torch.distributed as dist
from torch.distributed.fsdp import fully_shard

def job(me, folder):
    if not me:
        pathlib.Path(folder, "written").touch()
        torch.use_deterministic_algorithms(True)
        dist.init_process_group("gloo")
    model = fully_shard(torch.nn.Linear(32, 32))
    from replayaudit.torch import Audit

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    audit = Audit(model, optimizer, run="r", folder=folder, replay_log=True)
    for step in audit.steps(3):
        audit.gradient(lambda rows: model(rows).square().sum().backward())(torch.randn(8, 32))
        optimizer.step()
        optimizer.zero_grad()

if __name__ == "__main__":
    job(None, sys.argv[1])
"""


def train(me, script):
    exec(compile(script.read_text(), script, "exec"), space := {"__name__": "script"})
    space["job"](me, me.options["folder"])


def test_a_replayer_on_another_machine_needs_no_early_import_and_changes_no_file(tmp_path):
    (script := tmp_path / "train.py").write_text(LATE)
    assert not run(tmp_path, train, script).error
    board = order_replays(tmp_path / "run", 1, 3, [(1, 0, 3)])
    passed_on = {"REPLAYAUDIT_LOOK_BACK": str(board), "REPLAYAUDIT_RESUME": "verify-only"}
    env = os.environ | passed_on | {"REPLAYAUDIT_HOST": "s0"}
    subprocess.run([sys.executable, script, tmp_path / "run"], env=env, check=True, timeout=300)
    assert findings(results_in(board)) == dict.fromkeys((1, 2, 3), "matches")
    assert not (tmp_path / "run/written").exists()
