"""Rewrites a run's step logs with only the fields that 0.4.0.dev1 had."""

from google.protobuf.json_format import ParseDict

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record.checkpoint import manifest_text, read_manifest


def age_step_logs(folder):
    for each in folder.glob("trails/*/*.json"):
        old = read_manifest(each.parent, each.name)
        old["setup"].pop("the generators are the script's", None)
        kept = "previous", "began", "chip", "setup", "entries", "small_state", "plans", "serials"
        lineage = ParseDict(old["lineage"], Lineage())
        each.write_bytes(manifest_text(lineage, **{key: old[key] for key in kept}))
