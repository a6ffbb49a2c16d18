import os
import subprocess
from pathlib import Path

EXAMPLE = Path(__file__).parents[2] / "examples/slurm/supervise.sh"
NODES = "h0 drained\nh1 idle\nh2 idle*\nh3 reserved\nh4 idle~\nh5 allocated"
TOOLS = {
    "sinfo": f"case $* in *%c*) echo 96; echo 64;; *) echo '{NODES}';; esac",
    "squeue": "",
    "srun": 'echo "$@"',
    # It asks for hosts, and starts the job.
    "replayaudit": 'sh -c "$6"; shift 7; REPLAYAUDIT_HOSTS=h1,h4 "$@"',
}


def test_it_takes_only_nodes_that_can_run_a_job_and_gives_the_ranks_their_cores(tmp_path):
    for name, text in TOOLS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    said = subprocess.check_output([EXAMPLE, "run", "2", "train.py"], env=env, text=True)
    spares, options = said.split("--job-name")
    assert spares.split() == ["h1", "h4"]
    assert "--cpus-per-task 64 " in options and "--immediate=" in options
