"""Each of the checker's rules can fail: a small sound record passes, and no doctored one does."""

import json
import re
from pathlib import Path

import pytest

from tests.promises import checker


def sound_record():
    """A chip errs in step 15 and is named. The job goes on from step 10, to step 20."""
    witnesses = [{"host": host, "fingerprint": "right"} for host in ("h0", "h1")]
    verdict = {"id": "v", "host": "h2", "step": 15, "claimed": "wrong", "witnesses": witnesses}
    ten = {"attempt": 1, "step": 10, "path": "/10", "grade": "clean", "state": "s10"}
    twenty = {"attempt": 2, "step": 20, "path": "/20", "grade": "clean", "state": "s20"}
    verdicts = {"verdicts": [verdict]}
    listing = {"checkpoints": [each | {"disputed": False} for each in (ten, twenty)]}
    offer = twenty | {"available": True}

    def answer(call, body):
        return {"kind": "answer", "node": "n0", "call": call, "accept": "clean", "body": body}

    want = {"named": ["h2"], "ends": "clean"}
    settled = {"promise": 5, "want": want, "verdicts": verdicts, "status": {}, "offer": offer}
    settled["recommendation"] = offer
    fault = {"fault": "kill", "nodes": ["n1"], "began": 0, "healed": 50, "recovered": True}
    change = {"change": "add", "node": "n3", "done": True, "recovered": True}
    look_back = {"id": "l", "chip": {"host": "h2"}, "differed": [{"attempt": 1, "step": 15}]}
    look_back["gradients_matched"] = [{"attempt": 1, "through": 10}]
    status = {"kind": "command", "args": ["status"], "code": 1}
    status["body"] = {"runs": [{"look_backs": [look_back]}]}
    lines = {
        "start": {"kind": "node started", "node": "n0", "run": None},
        "job": {"kind": "job", "story": "story", "steps": 20},
        "armed": {"kind": "armed", "host": "h2"},
        "struck": {"kind": "struck", "host": "h2", "step": 15},
        "first verdicts": answer("Verdicts", verdicts),
        "first listing": answer("Checkpoints", listing),
        "restart": {"kind": "node started", "node": "n0", "run": None},
        "verdicts": answer("Verdicts", verdicts),
        "listing": answer("Checkpoints", listing),
        "offer": answer("NewestClean", offer),
        "files": {"kind": "files", **twenty},
        "recommended": {"kind": "recommended", **twenty},
        "offered": {"kind": "offered", **twenty},
        "finished": {"kind": "finished", "state": "s20"},
        "result": {"kind": "result", "promise": 36, "what": "exit code", "got": 0, "want": [0]},
        "command": {"kind": "command", "args": ["resume"], "code": 0, "body": offer},
        "settled": {"kind": "settled", **settled},
        "checks see": {"kind": "checks see", "steps": [15]},
        "beyond replay": {"kind": "beyond replay", "host": "h2", "step": 9},
        "first status": status,
        "status": status.copy(),
        "stopped": {"kind": "trained", "launch": 1, "step": 10, "at": 1},
        "restarted": {"kind": "trained", "launch": 2, "step": 11, "at": 2},
        "trained": {"kind": "trained", "launch": 2, "step": 20, "at": 3},
        "nothing to redo": {"kind": "nothing to redo"},
        "supervise": {"kind": "supervise ended", "code": 0},
        "launch": {"kind": "supervised launch", "hosts": ["h0", "h1", "h3"], "since": 10},
        "first step": {"kind": "supervised start", "first_step": 21, "since": 10},
        "event": {"kind": "event", "body": {"verdict": verdict}},
        "event 10": {"kind": "event", "body": {"checkpoint": ten}},
        "event 20": {"kind": "event", "body": {"checkpoint": twenty}},
        "watched": {"kind": "watched to the end"},
        "change": {"kind": "member change", "run": None, **change},
        "fault": {"kind": "node fault", "run": None, **fault},
        "end": {"kind": "end", "run": None, "ledger_verify": 0, "hooked": ["v"]},
    }
    lines["job"]["reference"] = {"10": "s10", "20": "s20"}
    for t, line in enumerate(lines.values(), 1):
        line |= {"t": t, "sent": t - 0.5, "run": line.get("run", "run")}
    return json.loads(json.dumps(lines))  # so that no two lines share a part


def check(tmp_path, capsys, edits):
    """Sets each dotted path of the sound record. Returns the exit code, and what was printed."""
    lines = sound_record()
    for path, value in edits.items():
        *outer, last = (int(key) if key.isdigit() else key for key in path.split("."))
        part = lines
        for key in outer:
            part = part[key]
        part[last] = value
    record = tmp_path / "record.jsonl"
    record.write_text("".join(json.dumps(line) + "\n" for line in lines.values()))
    return checker.main(record), capsys.readouterr().out


def test_a_sound_record_passes(tmp_path, capsys):
    code, printed = check(tmp_path, capsys, {})
    assert code == 0, printed
    assert printed.count("is caught") == 8


GONE, LOOK_BACK = {"kind": "nothing"}, "status.body.runs.0.look_backs.0"


def suspecting(host, step=15):
    """Edits by which the story wants h2's path suspected, and `status` has `host` as that."""
    case = {"lone_suspect": host, "work": {"step": step}}
    return {
        "settled.want.suspected_path": "h2",
        "settled.status": {"runs": [{"unresolved": [case]}]},
    }


LOST = {"host": "h2", "step": 9, "t": 99, "run": "run"}
DOCTORED = [
    (1, "the healthy host h2", {"struck.host": "h3"}),
    (1, "no two other hosts", {"first verdicts.body.verdicts.0.witnesses.0.host": "h1"}),
    (1, "no two other hosts", {"first verdicts.body.verdicts.0.witnesses.0.host": "h2"}),
    (1, "no two other hosts", {"first verdicts.body.verdicts.0.witnesses.0.fingerprint": "third"}),
    (2, "corrupt, and `clean`", {"files.state": "wrong"}),
    (3, "a node that lags", {"fault.fault": "cut", "fault.nodes": ["n0"]}),
    (4, "a corrupt checkpoint", {"recommended.state": "wrong", "recommended.grade": "screened"}),
    (4, "only `screened`", {"recommended.grade": "screened"}),
    (4, "`status` recommends", {"settled.status": {"runs": [{"resume": {"grade": "screened"}}]}}),
    (4, "is not recommended", {"settled.recommendation.available": False}),
    (5, "h3 is not named", {"settled.want.named": ["h3"]}),
    (5, "step 20 is not `clean`", {"settled.offer.grade": "screened"}),
    (6, "lacks the verdict", {"verdicts.body": {}}),
    (6, "lacks the verdict", {"verdicts.body": {"error": "not_found"}}),
    (8, "other bits", {"finished.state": "wrong", "job.story": "restart_while_cut_off"}),
    (9, "lacks the verdict", {"verdicts.body": {"stale": True}}),
    (9, "lacks a certificate", {"listing.body": {"stale": True}}),
    (9, "a node that lags", {"fault.fault": "lost majority", "fault.nodes": ["n0"]}),
    (10, "none is usable", {"offer.body.available": False}),
    (11, "lacks a certificate", {"listing.body.checkpoints": []}),
    (12, "has changed the verdict", {"verdicts.body.verdicts.0.step": 16}),
    (12, "and then tainted", {"listing.body.checkpoints.0.grade": "tainted"}),
    (13, "is offered, and is screened", {"offer.body.grade": "screened"}),
    (13, "after its dispute", {"listing.body.checkpoints.1.disputed": True}),
    (13, "gone back", {"offer.body.attempt": 1, "offer.body.step": 10}),
    (14, "not all nodes serve", {"fault.recovered": False}),
    (14, "gave no answer", {"fault.began": 30}),
    (15, "not all nodes serve", {"fault.recovered": False, "fault.fault": "kill all"}),
    (17, "`ledger verify` fails", {"end.ledger_verify": 1}),
    (18, "is refused", {"change.done": False}),
    (18, "not all nodes serve", {"change.recovered": False}),
    (19, "hangs", {"command.code": "hung"}),
    (19, "its answer contradicts", {"command.code": 1}),
    (19, "its answer contradicts", {"command.body.stale": True}),
    (20, "named again", {"verdicts.body.verdicts.0.id": "another"}),
    (22, "never heard", {"end.hooked": []}),
    (23, "0 times", {"event": GONE}),
    (23, "2 times", {"event 20.body": {"verdict": {"id": "v"}}}),
    (30, "other bits", {"finished.state": "wrong", "job.story": "writes_through_data"}),
    (31, "without any fault", {"struck": GONE, "settled.status": {"runs": [{"disputes": [1]}]}}),
    (32, "despite a fault", {"files.state": "wrong"}),
    (35, "other bits", {"finished.state": "wrong"}),
    (36, "got hung", {"result.got": "hung"}),
    (41, "cannot be read", {"recommended.state": None}),
    (41, "cannot be read", {"offered.state": None}),
    (41, "are gone", {"settled.offer.lost": [{"step": 20}]}),
    (45, "exits with 3", {"end": {"kind": "end"}, "command.code": 3}),
    (46, "on h2, which is named", {"launch.hosts.2": "h2"}),
    (46, "back to step 10", {"first step.first_step": 11}),
    (
        46,
        "back to step 0",
        {"first step.first_step": 1, "armed.kind": "screen is blind"}
        | {f"first listing.body.checkpoints.{n}.grade": "screened" for n in (0, 1)},
    ),
    (
        48,
        "despite a fault",
        {"files.state": "wrong", "armed.kind": "screen is blind"}
        | {"restart.kind": "verify has seen it", "restart.run": "run"},
    ),
    (48, "despite a fault", {"files.state": "wrong", "armed.kind": "screen is blind"}),
    (51, "offers a corrupt", {"offered.state": "wrong", "armed.kind": "screen is blind"}),
    (73, "in place of later work", {"settled.recommendation.step": 0}),
    (
        73,
        "in place of unproved work",
        {"first listing.body.checkpoints.1.grade": "screened", "offer.body.step": 0},
    ),
    (1, "only messages were damaged", suspecting("h2")),
    (5, "the lone suspects are ['h1']", suspecting("h1")),
    (5, "more than 20,000 steps", suspecting("h2", step=20_016)),
    (22, "never heard of h2", suspecting("h2")),
    (23, "lacks an unresolved case", suspecting("h2")),
    (101, "`status` does not show", {"settled.offer.grade": "screened"}),
    (101, "`resume` does not show", {"settled.offer.grade": "screened"}),
    (101, "and is tainted", {"offer.body.unproved": {"checkpoint": {"grade": "tainted"}}}),
    (
        101,
        "and is in doubt",
        {"offer.body.unproved": {"checkpoint": {"grade": "screened", "doubt": "h2 is named"}}},
    ),
    (103, "the healthy host h1", suspecting("h1")),
    (
        103,
        "the healthy host h1",
        suspecting("h1") | {"armed": {"kind": "struck", "host": "h1", "run": "another"}},
    ),
    (103, "take out the healthy host", {"end.hooked": ["v", "suspect:run-h1"]}),
    (49, "take out the healthy", {"end.hooked": ["v", "suspect:run-h1"], "job.story": "verifiers"}),
    (124, "step 15 of h2 is cleared", {f"{LOOK_BACK}.gradients_matched.0.through": 15}),
    (125, "step 12 of h2 is called wrong", {f"{LOOK_BACK}.differed.0.step": 12}),
    (126, "only replays saw", {"checks see.steps": [19]}),
    (127, "step 9 is cleared", {"late": {"kind": "beyond replay", **LOST}}),
    (128, "has been forgotten", {f"{LOOK_BACK}.differed": []}),
    (129, "exits with 1", {"supervise.code": 1}),
    (129, "on other bits", {"finished.state": "wrong", "armed.kind": "screen is blind"}),
    (130, "step 10 was right", {"restarted.step": 10}),
    (131, "two jobs", {"stopped.at": 2.5}),
]


@pytest.mark.parametrize(("promise", "how", "edits"), DOCTORED)
def test_a_doctored_record_breaks_its_promise(tmp_path, capsys, promise, how, edits):
    code, printed = check(tmp_path, capsys, edits)
    assert code == 1
    assert re.search(rf"^BROKEN {promise}: .*{re.escape(how)}", printed, re.M), printed


@pytest.mark.parametrize(
    "edits", [{"end": GONE}, {"fault": GONE}, {"result": {"kind": "void", "why": "an error"}}]
)
def test_a_record_that_shows_too_little_is_void(tmp_path, capsys, edits):
    assert check(tmp_path, capsys, edits)[0] == 2


def test_no_promise_leaves_the_list():
    page = (Path(__file__).parents[1] / "promises.md").read_text()
    numbers = [int(number) for number in re.findall(r"^\| (\d+) \|", page, re.M)]
    assert numbers == list(range(1, max(len(numbers), 69) + 1))
