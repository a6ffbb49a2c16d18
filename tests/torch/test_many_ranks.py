"""A small case of bench/scale."""

import json
import subprocess
import sys
from pathlib import Path

BENCHMARK = Path(__file__).parents[2] / "bench/scale"


def output_of(script, *arguments):
    command = sys.executable, BENCHMARK / script, *arguments
    done = subprocess.run(command, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_a_job_with_inner_ranks_loses_hosts_names_its_chip_looks_back_and_restarts(tmp_path):
    output_of("ranks.py", "--ranks=12", "--per-host=3", "--checkpoint-every=6", f"--out={tmp_path}")
    rows = list(map(json.loads, output_of("table.py", tmp_path / "record").splitlines()))
    jobs = {row["job"]: row for row in rows if "phase" not in row}
    flipped, restart = jobs["restart to a flip"], jobs["last restart"]
    assert (flipped["named"], flipped["stopped_in_step"]) == (["h2/gpu0"], 15)
    assert jobs["look back"]["passes"] >= restart["from_step"]
    # A fault in a sampled step withdraws the checkpoints since the sample before it.
    assert restart["from_step"] in (6, 12, 14)
    assert (restart["to_step"], restart["weights"]) == (17, jobs["plain"]["weights"])

    of_flip = (row for row in rows if row["job"] == "restart to a flip" and "phase" in row)
    assert {row["phase"] for row in of_flip} >= {"start", "first step", "fault"}
    phases = {row["phase"]: row for row in rows if row["job"] == "audited" and "phase" in row}
    assert phases.keys() >= {"start", "first step", "step", "checkpoint"}
    assert phases["step"]["tallies_s"]["count"] >= 12 * len(phases["step"]["each_s"])
    assert phases["step"]["first_90_percent"]["seconds"]["computing"] > 0
    counts = phases["step"]["counts"]
    # A step has more if it notes its batch, or follows two samples in a row.
    rounds = phases["step"]["each_rounds"]
    assert (min(rounds), counts["store_calls"]["all"]) == (1, 0) and max(rounds) <= 4
    assert min(phases["start"]["counts"][each]["all"] for each in counts if each != "collectives")
