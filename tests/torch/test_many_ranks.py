"""A small case of bench/scale/ranks.py."""

import json
import subprocess
import sys
from pathlib import Path

from replayaudit.group.side_channel import FAN_OUT

BENCHMARK = Path(__file__).parents[2] / "bench/scale/ranks.py"


def test_a_job_with_inner_ranks_names_its_chip_and_goes_on_with_a_spare(tmp_path):
    command = sys.executable, BENCHMARK, "--ranks=12", "--per-host=3", f"--out={tmp_path}"
    done = subprocess.run(command, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    jobs = list(map(json.loads, done.stdout.splitlines()))
    tree, plain, healthy, killed, fault, restart = jobs
    assert tree["counted"] == 12
    assert tree["phases"]["tally"]["sends"] == [1, FAN_OUT]
    assert (fault["named"], fault["steps_to_verdict"]) == (["h2/cpu0"], 0)
    assert (restart["from_step"], restart["to_step"]) == (14, 16)
    assert restart["weights"] == plain["weights"]
    assert killed["lost_in_step"] == 15
    assert healthy["stored"]["trails"][0] <= 3 * 3  # a log, its summary and its ranks
    assert max(phase["sockets"][1] for job in jobs for phase in job["phases"].values()) < 40
