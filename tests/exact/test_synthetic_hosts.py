"""The library's side of a comparison with the drills' synthetic hosts.

Both must give the lines of one file. internal/drill/synthetic/library_test.go is the other side.
"""

import hashlib
from pathlib import Path
from types import SimpleNamespace

from replayaudit.evidence_pb2 import Chip, Grade, Launch, Report
from replayaudit.group import roster
from replayaudit.group.rendezvous import CHIPS_PER_PART, _chip_ids, _part
from replayaudit.group.reporting import _launch_for
from tests.exact.runs import Run

LINES = Path(__file__).parents[2] / "internal/drill/synthetic/testdata/library.txt"


def expected(kind):
    lines = [line.split() for line in LINES.read_text().splitlines()]
    found = [words[1:] for words in lines if words[:1] == [kind]]
    assert found
    return found


def world_of(hosts, workers, slot):
    """The first rank of one host, in a job whose hosts are in reverse order."""
    names = [(f"h{host}", f"h{host}w{w}") for host in range(hosts)[::-1] for w in range(workers)]
    chips = [Chip(host=host, name=name, serial=f"r/{name}") for host, name in names]
    return SimpleNamespace(
        rank=slot * workers,
        chip=chips[slot * workers],
        roster=roster.Roster([roster.greeting(chip, ("127.0.0.1", 0), "") for chip in chips]),
        lineage=SimpleNamespace(step=0),
        took_weights=False,
        first_attempt=1,
        launch=Launch(first_attempt=1),
    )


def test_synthetic_hosts_list_the_same_chips_as_the_library():
    for *shape, digest in expected("list"):
        world = world_of(*map(int, shape))
        assert hashlib.sha256(_part(world, _chip_ids(world))).hexdigest()[:16] == digest, shape


def test_a_host_of_a_large_job_hashes_only_the_chips_that_it_lists(monkeypatch):
    world, hashed, plain = world_of(1024, 8, 5), [], roster.name_hash
    monkeypatch.setattr(roster, "name_hash", lambda name: hashed.append(name) or plain(name))
    listed = len(_part(world, _chip_ids(world))) // 16
    assert CHIPS_PER_PART < listed <= CHIPS_PER_PART + 8 and len(hashed) == 2 * listed


def test_synthetic_hosts_send_their_lists_with_the_same_reports_as_the_library():
    for grade, kind, count in expected("listing"):
        report = Report()
        report.lineage.attempt, report.lineage.grade = 1, Grade.Value(grade)
        if kind == "checkpoint":
            report.checkpoint.path = "/saved"
        listing = [slot for slot in range(12) if _launch_for(world_of(12, 1, slot), report)]
        assert listing == list(range(int(count))), (grade, kind)


def test_synthetic_hosts_reports_have_the_same_fields_as_a_real_jobs(tmp_path):
    def fields(message, prefix=""):
        for field, value in message.ListFields():
            yield prefix + field.name
            if field.name in ("report", "lineage", "launch"):
                yield from fields(value, f"{field.name}.")

    evidence = [each for each in Run(tmp_path).evidence if each.report.lineage.step == 8]
    sent = {
        ("end" if each.report.ended else "checkpoint", *sorted(fields(each)))
        for each in evidence
        if each.report.ended or each.report.HasField("checkpoint")
    }
    assert sent == set(map(tuple, expected("fields")))
