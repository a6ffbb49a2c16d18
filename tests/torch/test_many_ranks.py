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


def test_a_job_with_inner_ranks_names_its_chip_looks_back_and_restarts(tmp_path):
    output_of("ranks.py", "--ranks=12", "--per-host=3", "--checkpoint-every=5", f"--out={tmp_path}")
    rows = list(map(json.loads, output_of("table.py", tmp_path / "record").splitlines()))
    plain, audited, look_back, restart = (row for row in rows if "phase" not in row)
    assert (audited["named"], audited["steps_to_verdict"]) == (["h2/cpu0"], 0)
    assert look_back["steps"] >= restart["from_step"]
    # A fault in a sampled step withdraws the checkpoints since the sample before it.
    assert restart["from_step"] in (5, 10, 12)
    assert (restart["to_step"], restart["weights"]) == (15, plain["weights"])

    phases = {row["phase"]: row for row in rows if row["job"] == "audited" and "phase" in row}
    assert phases.keys() >= {"start", "first step", "step", "checkpoint", "fault"}
    assert phases["step"]["tallies_s"]["count"] >= 12 * len(phases["step"]["each_s"])
    assert phases["step"]["first_90_percent"]["seconds"]["computing"] > 0
    counts = phases["step"]["counts"]
    # A step has more if it notes its batch, or follows two samples in a row.
    rounds = phases["step"]["each_rounds"]
    assert (min(rounds), counts["store_calls"]["all"]) == (1, 0) and max(rounds) <= 4
    assert min(phases["start"]["counts"][each]["all"] for each in counts if each != "collectives")
