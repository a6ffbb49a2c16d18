"""Runs a job of the stand-in as threads, and reads the evidence that it spooled."""

import zlib
from pathlib import Path

from replayaudit.evidence_pb2 import Evidence, Grade
from replayaudit.replay.ruling import rule
from replayaudit.standin.local import train


def fault(output, chips=("h2w1",), **more):
    return {
        "id": output,
        "chips": list(chips),
        "output": output,
        "op": "flip",
        "bits": [0],
        "elements": 1,
        "pick": "random",
        "steps": [6],
        "during": ["train"],
        "on_recompute": "correct",
        **more,
    }


class Run:
    def __init__(self, tmp: Path, *faults, resume=None, watch=lambda _: None, settle=False, **job):
        self.spools = tmp / "spools"
        defaults = {"hosts": 4, "workers_per_host": 2, "steps": 8, "checkpoint_every": 4}
        job = {"id": "r", "folder": str(tmp / "r"), "features": ["momentum"], **defaults, **job}
        self.record = train(job, self.spools, faults, resume=resume, watch=watch, settle=settle)
        self.evidence = []
        for path in sorted(self.spools.glob("*/outbox/*.ev"), key=lambda path: path.name):
            raw = path.read_bytes()
            assert raw[:8] == b"RAE1" + zlib.crc32(raw[8:]).to_bytes(4, "little")
            self.evidence.append(Evidence.FromString(raw[8:]))
        self.case_files = [e.case_file for e in self.evidence if e.HasField("case_file")]

    @property
    def convicted(self):
        return {c.chip.name for h in self.case_files for c in rule(h.claims, ()).convicted}

    @property
    def grades(self):
        """By the checkpoint's step, in the last attempt that saved it."""
        return {step: grade for (_, step), grade in sorted(self.grades_by_point.items())}

    @property
    def grades_by_point(self):
        reports = [e.report for e in self.evidence if e.report.HasField("checkpoint")]
        return {
            (r.lineage.attempt, r.lineage.step): Grade.Name(r.lineage.grade)
            if all(file.matches for file in r.checkpoint.files)
            else "spoiled"
            for r in reports
        }

    @property
    def sha256(self):
        return self.record.of("finished")[-1]["sha256"]
