"""Checks a history against promises.md. It shares no code with the drill's own checker.

Each check yields what it finds wrong, as a line that begins with the promise: P1 for naming a
healthy chip, P2 for a wrong `clean`, P3 for a faulty chip that goes unnamed, P4 for a lost or
changed answer, and `live` for a lack of progress.
"""

import json
from collections import defaultdict

FIELDS = {
    "attempt": "run attempt from_attempt from_step",
    "injected": "run attempt step chip output during",
    "replayed": "run attempt step chip of",
    "path_suspected": "run attempt step chip",
    "checkpoint": "run attempt step path",
    "finished": "run attempt step sha256",
    "event": "event target",
    "answer": "sent node query run",
    "reads": "query count errors p50_ms p99_ms",
}
HARMLESS = {"evidence", "tally", "checkpoint", "checker"}
MESSAGES = {"sent", "received"}
#: Events that kill a job, or destroy what it has written.
FATAL = ("crash", "power_loss", "disk_loss", "remap_ranks")


def messages_to_suspect(hosts):
    """How many damaged messages make a chip's network path the lone suspect."""
    return 5 if hosts < 6 else 4 if hosts < 15 else 3


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def point(line):
    return line.get("attempt", 0), line.get("step", 0)


def differ(a, b):
    """A field at its zero value may be absent, as it is before an upgrade that adds it."""
    return any((a.get(key) or None) != (b.get(key) or None) for key in a.keys() | b.keys())


def shape(history):
    for line in history:
        missing = {"t", *FIELDS.get(line["kind"], "").split()} - line.keys()
        if missing:
            yield f"shape: a line of kind {line['kind']} lacks {sorted(missing)}"


class Run:
    """What really happened in one run, and what its readers were told."""

    def __init__(self, history, name):
        self.lines = defaultdict(list)
        for line in history:
            if line.get("run") == name:
                self.lines[line["kind"]].append(line)
        self.attempts = {line["attempt"]: line for line in self.lines["attempt"]}
        self.injected = self.lines["injected"]
        self.tainting = [
            i for i in self.injected if i["during"] == "train" and i["output"] not in HARMLESS
        ]

    def answers(self, query):
        return [a for a in self.lines["answer"] if a["query"] == query and "body" in a]

    def ancestry(self, attempt, step):
        """The last step of each attempt that led to this state."""
        last = {}
        while attempt in self.attempts and attempt not in last:
            last[attempt] = step
            began = self.attempts[attempt]
            attempt, step = began["from_attempt"], min(step, began["from_step"])
        return last

    def taint(self, attempt, step):
        last = self.ancestry(attempt, step)
        return [point(i) for i in self.tainting if i["step"] <= last.get(i["attempt"], -1)]

    def verdicts(self):
        """Each verdict, with the time at which a reader first got it."""
        first = {}
        for answer in self.answers("verdicts"):
            for verdict in answer["body"].get("verdicts", []):
                first.setdefault(verdict["id"], (answer["t"], verdict))
        return first

    def damaged_steps(self, chip, outputs):
        return {point(i) for i in self.injected if i["chip"] == chip and i["output"] in outputs}

    def naming(self):
        replays = {(*point(r), r["chip"]) for r in self.lines["replayed"]}
        for t, v in self.verdicts().values():
            who = f"P1: {v['chip']} named for {point(v)}"
            if not any(i["chip"] == v["chip"] and i["t"] <= t + 1 for i in self.injected):
                yield f"{who} is innocent"
            elif not any(i["chip"] == v["chip"] and i["step"] == v["step"] for i in self.injected):
                yield f"{who} was not wrong in that step"
            outputs = {i["output"] for i in self.injected if i["chip"] == v["chip"]}
            if outputs and outputs <= MESSAGES:
                yield f"{who} did nothing but damage messages"
            if len({w["host"] for w in v["witnesses"]} - {v["host"]}) < 2:
                yield f"{who} without two other hosts"
            prints = {w["fingerprint"] for w in v["witnesses"]}
            if len(prints) != 1 or v["claimed"] in prints:
                yield f"{who} though the witnesses do not agree against it"
            steps = {(step, chip) for _, step, chip in replays}
            if not all((v["step"], w["chip"]) in steps for w in v["witnesses"]):
                yield f"{who} by a witness that replayed nothing"

    def suspicion(self):
        for each in self.lines["path_suspected"]:
            if point(each) not in sorted(self.damaged_steps(each["chip"], MESSAGES))[2:]:
                yield f"P1: {each['chip']} singled out at {point(each)}, without a third message"

    def cleanliness(self):
        written = {(*point(c), c["path"]) for c in self.lines["checkpoint"]}
        for answer in self.answers("newest_clean") + self.answers("recommended"):
            body = answer["body"]
            if not body.get("path"):
                continue
            if answer["query"] == "recommended" and body["grade"] != "clean":
                yield f"P2: {point(body)} is recommended though only {body['grade']}"
            if (*point(body), body["path"]) not in written:
                yield f"P2: {point(body)} is offered but was never written"
            if body["grade"] in ("pending", "tainted"):
                yield f"P2: {point(body)} is offered though {body['grade']}"
            if body["grade"] == "clean" and (bad := self.taint(*point(body))):
                yield f"P2: {point(body)} is called clean after a corruption at {bad[0]}"
            spoilt = {point(i) for i in self.injected if i["output"] == "checkpoint"}
            if body.get("available") and point(body) in spoilt:
                yield f"P2: {point(body)} is offered though its writer spoilt it"
            for event in self.lines["event"]:
                # The API allows a few seconds for rot that leaves a file's stamps alone.
                damaged = (
                    event["event"].startswith("checkpoint_") and event["t"] + 3 < answer["sent"]
                )
                if damaged and body.get("available") and event.get("path") == body["path"]:
                    yield f"P2: {point(body)} is offered after {event['event']}"

    def durability(self):
        first = self.verdicts()
        chips = [v["chip"] for _, v in first.values()]
        if len(chips) != len(set(chips)):
            yield "P4: a chip is named twice"
        order = list(first)
        for answer in self.answers("verdicts"):
            got = {v["id"]: v for v in answer["body"].get("verdicts", [])}
            if list(got) != order[: len(got)] or any(differ(first[i][1], got[i]) for i in got):
                yield f"P4: {answer['node']} contradicts an earlier list of verdicts"
            due = {i for i, (t, _) in first.items() if t < answer["sent"]}
            if not answer["body"].get("stale") and due - got.keys():
                yield f"P4: {answer['node']} lacks an acknowledged verdict and is not stale"
        offers = [a for a in self.answers("newest_clean") if a["body"].get("path")]
        for a in self.lines["answer"]:
            if "not_found" in a.get("error", "") and offers and offers[0]["t"] < a["sent"]:
                yield f"P4: {a['node']} forgot the run"

    def freshness(self):
        """Holds only where nothing damages or deletes a checkpoint that was offered."""
        first = {}
        for answer in self.answers("newest_clean"):
            body = answer["body"]
            newer = [p for p, t in first.items() if t < answer["sent"] and p > point(body)]
            if newer and not body.get("stale"):
                yield f"P4: {answer['node']} went back from {max(newer)} to {point(body)}"
            if body.get("available"):
                first.setdefault(point(body), answer["t"])

    def safety(self):
        yield from self.naming()
        yield from self.suspicion()
        yield from self.cleanliness()
        yield from self.durability()

    def culprits_named(self):
        named = {v["chip"] for _, v in self.verdicts().values()}
        for i in self.tainting:
            if i["output"] not in MESSAGES and i["chip"] not in named:
                yield f"P3: {i['chip']} corrupted its {i['output']} and was never named"

    def paths_suspected(self, hosts, cut_short=0):
        """Enough damaged messages, and no fewer, make a chip's path the lone suspect.

        `cut_short` is how many of them a kill may have kept off the record.
        """
        needed = messages_to_suspect(hosts)
        for each in self.lines["path_suspected"]:
            if point(each) in sorted(self.damaged_steps(each["chip"], MESSAGES))[: needed - 1]:
                yield f"P1: {each['chip']} singled out at {point(each)}, though chance explains it"
        known = {line["chip"] for line in self.lines["path_suspected"]}
        known |= {v["chip"] for _, v in self.verdicts().values()}  # for other work
        for i in self.tainting:
            steps = self.damaged_steps(i["chip"], MESSAGES & {i["output"]})
            if len(steps) >= needed + cut_short and i["chip"] not in known:
                yield f"P3: {i['chip']} corrupted its {i['output']} and was never the lone suspect"

    def sound_checkpoints(self):
        """Those of the last attempt's lineage that are neither tainted nor damaged."""
        spoilt = {point(i) for i in self.injected if i["output"] == "checkpoint"}
        spoilt |= {point(e) for e in self.lines["event"] if e.get("path")}
        last = self.ancestry(max(self.attempts, default=0), float("inf"))
        return [
            c
            for c in self.lines["checkpoint"]
            if c["step"] <= last.get(c["attempt"], -1)
            and not self.taint(*point(c))
            and point(c) not in spoilt
        ]

    def ends_clean(self):
        """The final answers agree, and give the newest sound checkpoint of the last lineage."""
        finals = [a["body"] for a in self.answers("newest_clean") if a.get("final")]
        if not finals or any(body.get("stale") for body in finals):
            yield "live: a final answer is missing or stale"
        sound = [checkpoint["step"] for checkpoint in self.sound_checkpoints()]
        for body in finals:
            if body.get("step", 0) < max(sound, default=0) or not body.get("available"):
                yield f"live: clean ends at {point(body)}, but {max(sound, default=0)} is sound"
