"""The library writes and reads the sample folders as README.md specifies."""

import json
import re
from pathlib import Path

import pytest

from replayaudit import Lineage, RunFolder
from replayaudit.evidence_pb2 import Grade, Origin, Point
from replayaudit.record import files, marks
from replayaudit.record.folder import identity
from replayaudit.record.folder.services import Held

SAMPLES = {each.stem: json.loads(each.read_text()) for each in Path(__file__).parent.glob("*.json")}
#: Their contents depend on the folder's place, or on the time.
VARYING = "run.json", "attempts/stamp"


def contents_of(sample):
    def decoded(text):
        return bytes.fromhex(text[4:]) if text.startswith("hex:") else text.encode()

    return {name: decoded(text) for name, text in sample["files"].items()}


def contents_in(folder):
    return {e.name: files.read_file(folder / e.name) for e in files.entries_in(folder, deep=True)}


def lay_out(folder, contents):
    for name, data in contents.items():
        files.make_folder((folder / name).parent, parents=True)
        files.write_file(folder / name, data, sync=False)
    return RunFolder(folder)


def write_troubled_run(folder):
    folder.identify("llama")
    folder.note_shared_service("node-1:7400", plain=True, history="0a1b")
    origin = Lineage(attempt=4, step=70, grade=Grade.screened, state="5" * 32, digest="d" * 32)
    first = Point(attempt=1, step=1)
    folder.note_heir_of(Origin(run=f"base@{'b' * 24}", lineage=origin, at=first))
    for attempt in 1, 2, 3:
        assert folder.new_attempt(confirmed=True) == attempt
        folder.note_launch(attempt, ["gpu-a", "gpu-b"], bytes(range(32)))
    folder.note_newest_launch(3, Lineage(attempt=1, step=10))
    folder.note_training(3)
    folder.note_reported(Lineage(attempt=3, step=30, grade=Grade.screened))
    folder.note_withdrawn(Point(attempt=1, step=20), 1)
    folder.note_doubtful(2, 2, bytes(range(16)))
    folder.note_refuted(Point(attempt=3, step=40))
    folder.note_convicted(["gpu-b"])
    folder.note_refused({"gpu-b": "host-2"})
    folder.note_halt(3, 44)


def test_the_library_writes_the_very_bytes_of_a_sample(tmp_path):
    expected = contents_of(SAMPLES["troubled"])
    write_troubled_run(lay_out(tmp_path, {name: expected[name] for name in ("key", "secret")}))
    written, unknown = contents_in(tmp_path), dict.fromkeys(VARYING)
    assert written.keys() == expected.keys() and written | unknown == expected | unknown


@pytest.mark.parametrize("name", sorted(SAMPLES))
def test_the_library_finds_in_a_sample_what_the_specification_says(tmp_path, name):
    folder, found = lay_out(tmp_path, contents_of(SAMPLES[name])), SAMPLES[name]["found"]
    assert (folder.key().hex(), folder.full_name()) == (found["key"], found["run"])
    run, token = identity._identity(found["name"], found["folder"], folder.secret())
    assert (run, token.hex()) == (found["run"], found["token"])
    assert folder.full_names() == set(found["has_been"])
    assert folder.vetted(found["newest_attempt"]) == found["vetted"]
    assert folder.convicted() == set(found["convicted"])
    needed = found["ledger_needs"]
    misses = frozenset((each["attempt"], each["step"]) for each in needed["misses"])
    held = Held(frozenset([needed["history"]]), needed["count"], frozenset(needed["ids"]), misses)
    assert folder.ledger_notes(found["newest_attempt"], training_began=1).needed == held
    for state in found["states"]:
        lineage = Lineage(grade=Grade.screened, **state["lineage"])
        is_refuted = folder.has_heard_dissent((lineage.attempt, lineage.step))
        assert bool(marks.noted_doubt(folder, lineage, []) or is_refuted) == state["doubted"], state
        assert [each.run for each in folder.origins_of(lineage)] == state["origins"], state


def unspecified(names):
    """Those of a folder's names that the specification lacks."""
    rows = re.findall(r"^\| (`.*?) \|", Path(__file__).with_name("README.md").read_text(), re.M)
    known = [each.rstrip("/") for row in rows for each in re.findall("`(.*?)`", row)]
    tops = {Path(name.partition("/")[0]) for name in names if not name.endswith(".tmp")}
    return sorted(str(top) for top in tops if not any(map(top.match, known)))


def test_the_specification_has_every_name_of_the_samples():
    assert unspecified([name for each in SAMPLES.values() for name in each["files"]]) == []
    assert unspecified(["key", "other/key"]) == ["other"]
