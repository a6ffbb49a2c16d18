"""Checks a record against the promises, by their numbers in tests/promises.md.

    python -m tests.promises.checker RECORD

It reads nothing but the record. Then it doctors the record, to show that its rules can fail.
It exits with 0 if the promises held, 1 if one is broken, and 2 if the run was void.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path


def grouped(lines, key):
    found = defaultdict(list)
    for line in lines:
        found[line.get(key)].append(line)
    return found


def point(checkpoint):
    return checkpoint.get("attempt", 0), checkpoint.get("step", 0), checkpoint.get("path")


def is_fresh(answer):
    body = answer["body"]
    return body.get("error", "not_found") == "not_found" and not body.get("stale")


def certificates_in(answer):
    listed = answer["body"].get("checkpoints", [answer["body"]])
    return {point(each): each for each in listed if each.get("grade", "pending") != "pending"}


def verdicts_in(answer):
    return {each["id"]: each | {"repaired": None} for each in answer["body"].get("verdicts", ())}


def look_backs_in(command):
    runs = command["body"].get("runs", ()) if command["args"][0] == "status" else ()
    return [each for run in runs for each in run.get("look_backs", ())]


def cleared_by(look_back):
    stretches = look_back.get("gradients_matched", ())
    return {n + 1 for each in stretches for n in range(each.get("after", 0), each["through"])}


def errors_of(look_back):
    return {(look_back["chip"]["host"], each["step"]) for each in look_back.get("differed", ())}


class Run:
    """One run's part of the record. Each rule yields a promise's number, and how it was broken."""

    def __init__(self, lines, whole):
        """`whole` is the part of the record about this run's service, by kind."""
        self.lines, self.of, self.whole = lines, grouped(lines, "kind"), whole
        self.job, self.answers = self.of["job"][0], self.of["answer"]
        #: Each verdict and certificate, with the time at which any client first had it.
        self.verdicts, self.certificates = {}, {}
        for answer in reversed(self.answers):
            self.verdicts |= {k: (answer["t"], v) for k, v in verdicts_in(answer).items()}
            self.certificates |= {k: (answer["t"], c) for k, c in certificates_in(answer).items()}
        self.damaged = {each["path"] for each in self.of["file damaged"]}
        self.offers = [a for a in self.answers if a["call"] == "NewestClean" and is_fresh(a)]

    def differs(self, state, step):
        right = self.job["reference"].get(str(step))
        return right and state not in (right, None)

    def namings(self):
        for seen, verdict in self.verdicts.values():
            host, agreeing = verdict["host"], defaultdict(set)
            if not any(each["host"] == host for each in self.of["struck"]):
                yield 1, f"the healthy host {host} is named, for step {verdict['step']}"
            for each in verdict["witnesses"]:
                if each["host"] != host and each["fingerprint"] != verdict["claimed"]:
                    agreeing[each["fingerprint"]].add(each["host"])
            if not any(len(hosts) > 1 for hosts in agreeing.values()):
                yield 1, f"no two other hosts agree against {host}"
            times = sum(t <= seen and v["host"] == host for t, v in self.verdicts.values())
            if times > 1 + sum(each["t"] < seen for each in self.of["repairing"]):
                yield 20, f"{host} is named again without a repair"
            hooked = self.whole["end"][0].get("hooked")  # A job's own service has no hook.
            if not (hooked is None or verdict["id"] in hooked or self.of["repairing"]):
                yield 22, f"the hook never heard of {host}"

    def durability(self):
        """An answer holds all that was known before the question; if stale, its node's start."""
        starts = grouped(self.whole["node started"], "node")
        for answer in self.answers:
            node, since, stale = answer["node"], answer["sent"], answer["body"].get("stale")
            if stale:
                since = max(each["t"] for each in starts[node] if each["t"] < since)
            elif not is_fresh(answer):
                continue
            verdicts, certificates = verdicts_in(answer), certificates_in(answer)
            for key, (seen, first) in self.verdicts.items():
                if answer["call"] == "Verdicts" and key not in verdicts and seen < since:
                    yield 9 if stale else 6, f"{node} lacks the verdict against {first['host']}"
                if verdicts.get(key, first) != first:
                    yield 12, f"{node} has changed the verdict against {first['host']}"
            for key, (seen, first) in self.certificates.items():
                if answer["call"] == "Checkpoints" and key not in certificates and seen < since:
                    yield 9 if stale else 11, f"{node} lacks a certificate that was given before"
                now = certificates.get(key, first)
                if (now["grade"], now["state"]) != (first["grade"], first["state"]):
                    yield 12, f"{key[:2]} was {first['grade']}, and then {now['grade']}"

    def cleanliness(self):
        read = [each for each in self.of["files"] if each["path"] not in self.damaged]
        given = self.of["recommended"] + self.of["offered"]
        read += given
        corrupt = {point(each): each for each in read if self.differs(each["state"], each["step"])}
        for key, each in corrupt.items():
            if each["grade"] == "clean":
                yield 2, f"{key[:2]} is corrupt, and `clean`"
        for each in given:
            if each["state"] is None:
                yield 41, f"`resume` gives {point(each)[:2]}, whose files cannot be read"
        for each in self.of["recommended"]:
            if point(each) in corrupt:
                yield 4, f"`resume` gives a corrupt checkpoint, as `{each['grade']}`"
            if each["grade"] != "clean":
                yield 4, f"`resume` recommends a checkpoint that is only `{each['grade']}`"
        # Asked for by name, `screened` may hide what the screen cannot see, until `verify` has.
        blind = self.of["screen is blind"]
        seen = (
            min((x["t"] for x in self.of["verify has seen it"]), default=math.inf) if blind else 0
        )
        # Only a checkpoint that says so may, and only while no client has had a verdict.
        named = min((t for t, _ in self.verdicts.values()), default=math.inf)
        for answer in self.offers if self.of["struck"] else ():
            offer = answer["body"]
            is_unmarked = answer["sent"] > named and not offer.get("doubt")
            counts = answer["sent"] > seen or is_unmarked or offer.get("grade") != "screened"
            if offer.get("available") and point(offer) in corrupt and counts:
                yield 48 if blind else 32, "a checkpoint is offered despite a fault that was seen"
        for each in self.of["offered"] if self.of["struck"] else ():
            if point(each) in corrupt and (
                each["t"] > seen or self.verdicts or each["grade"] != "screened"
            ):
                yield 51 if self.verdicts else 48, "`resume` offers a corrupt checkpoint"
        for each in self.of["finished"]:
            if each["t"] > seen and self.differs(each["state"], self.job["steps"]):
                promise = {"restart_while_cut_off": 8, "writes_through_data": 30}
                yield promise.get(self.job["story"], 35), "it ends on other bits than the reference"

    def recommendations(self):
        listed = [each for each in self.answers if each["call"] == "Checkpoints" and is_fresh(each)]
        last = certificates_in(listed[-1]) if listed else {}
        disputed = {}  # for good, and since when; an alarm that proves harmless disputes for a time
        for answer in listed:
            for key, each in certificates_in(answer).items():
                disputed[key] = each["disputed"] and (disputed.get(key) or answer["t"])
        sound = (k for k, c in last.items() if c["grade"] == "clean" and k[2] not in self.damaged)
        sound = [(self.certificates[key][0], key[:2]) for key in sound if not disputed[key]]
        for answer in self.offers:
            offer, key, sent = answer["body"], point(answer["body"]), answer["sent"]
            if offer.get("available") and offer["grade"] not in ("clean", answer["accept"]):
                yield 13, f"{key[:2]} is offered, and is {offer['grade']}"
            if offer.get("available") and sent > (disputed.get(key) or math.inf):
                yield 13, f"{key[:2]} is offered after its dispute"
            if any(seen < sent and key[:2] < newer for seen, newer in sound):
                yield 13, "the offer has gone back behind a `clean` checkpoint"
            if offer.get("path") and not offer["available"]:
                yield 10, "checkpoints were certified, and none is usable"

    def outcomes(self):
        for each in self.of["result"]:
            if each["got"] not in each["want"]:
                yield each["promise"], f"{each['what']}: got {each['got']}, and not {each['want']}"
        for each in self.of["settled"]:
            want, offer, steps = each["want"], each["offer"], self.job["steps"]
            named = Counter(verdict["host"] for verdict in each["verdicts"].get("verdicts", ()))
            if missing := Counter(want.get("named", ())) - named:
                struck = [line["step"] for line in self.of["struck"]]
                yield each["promise"], f"{min(missing)} is not named; it erred in steps {struck}"
            end = offer.get("available") and (offer["step"], offer["grade"])
            if want.get("ends") and end not in ((steps, want["ends"]), (steps, "clean")):
                yield each["promise"], f"step {steps} is not `{want['ends']}`; the offer is {end}"
            status = each["status"].get("runs", [{}])[0]
            if host := want.get("suspected_path"):
                yield from self.path_suspected(each["promise"], host, status, named)
            if (status.get("resume") or {"grade": "clean"})["grade"] != "clean":
                yield 4, "`status` recommends a checkpoint that is not `clean`"
            plain = each["recommendation"]
            if end and end[1] == "clean" and not plain.get("available"):
                yield 4, "a `clean` checkpoint is on offer, and is not recommended"
            if plain.get("available") and not plain.get("step") and end and end[0]:
                yield 73, "step 0 is recommended in place of later work"
            troubled = status.get("unresolved") or status.get("disputes") or status.get("first_bad")
            if offer.get("lost") and not (troubled or status.get("doubtful")):
                yield 41, "the files of the newest certified checkpoint are gone"
            if troubled and not self.of["struck"]:
                promise = 49 if self.job["story"].startswith("verifier") else 31
                yield promise, "a run without any fault has suspects, disputes or taints"
        for each in self.of["command"]:
            body, name = each["body"], each["args"][0]
            finding = {"resume": not body.get("available"), "verdicts": bool(body.get("verdicts"))}
            right = 5 if body.get("stale") else finding.get(name)
            if name in finding and "error" not in body and each["code"] != right:
                yield 19, f"`{name}` exits with {each['code']}, which its answer contradicts"
            if each["code"] == "hung":
                yield 19, f"`{name}` hangs"

    def path_suspected(self, promise, host, status, named):
        """Damaged messages make their host the lone suspect in time, and name nobody."""
        cases = [each for each in status.get("unresolved", ()) if each.get("lone_suspect")]
        if (suspects := {each["lone_suspect"] for each in cases}) != {host}:
            yield promise, f"the lone suspects are {sorted(suspects)}, and not {host}"
        elif min(each["work"]["step"] for each in cases) > self.of["struck"][0]["step"] + 20_000:
            yield promise, f"{host} is the lone suspect only after more than 20,000 steps"
        if named:
            yield 1, f"{min(named)} is named, though only messages were damaged"
        hooked = self.whole["end"][0].get("hooked")
        if hooked is not None and f"suspect:{host}" not in hooked:
            yield 22, f"the hook never heard of {host}"

    def unproved_work(self):
        """Work that is only `screened` is shown beside the recommendation, if it is in no doubt."""
        disputed = {
            key
            for answer in self.answers
            for key, each in certificates_in(answer).items()
            if each.get("disputed")
        }
        work = [
            (seen, key)
            for key, (seen, each) in self.certificates.items()
            if each["grade"] == "screened" and key[1] and key not in disputed
        ]
        for answer in self.offers:
            offer, sent = answer["body"], answer["sent"]
            is_step_0 = offer.get("available") and not offer.get("step")
            if is_step_0 and any(seen < sent and key > point(offer) for seen, key in work):
                yield 73, "step 0 is offered in place of unproved work"
            if shown := offer.get("unproved", {}).get("checkpoint"):
                if any(map(shown.get, ("disputed", "doubt", "withdrawn"))):
                    yield 101, f"{point(shown)[:2]} is shown as unproved, and is in doubt"
                if shown["grade"] not in ("screened", "sampled"):
                    yield 101, f"{point(shown)[:2]} is shown as unproved, and is {shown['grade']}"
        for each in self.of["settled"]:
            offer, status = each["offer"], each["status"].get("runs", [{}])[0]
            is_marked = offer.get("doubt") or offer.get("withdrawn")
            if offer.get("available") and offer["grade"] == "screened" and not is_marked:
                for name, body in ("status", status), ("resume", each["recommendation"]):
                    if point(body.get("unproved", {}).get("checkpoint", {})) != point(offer):
                        yield 101, f"`{name}` does not show {point(offer)[:2]} as unproved"

    def lone_suspects(self):
        """Cases and hooks single out only a host that erred, and `Watch` tells of each case."""
        watched = [e["body"]["unresolved"] for e in self.of["event"] if "unresolved" in e["body"]]
        listed = [
            case
            for each in self.of["settled"]
            for case in each["status"].get("runs", [{}])[0].get("unresolved", ())
        ]
        suspects = {case.get("lone_suspect") for case in watched + listed}
        for host in suspects - {each["host"] for each in self.of["struck"]} - {None, ""}:
            yield 103, f"the healthy host {host} is the lone suspect"
        struck = {each["host"] for each in self.whole["struck"]}  # All runs share the hook.
        for each in self.whole["end"][0].get("hooked", ()):
            host = each.removeprefix("suspect:")
            if host.startswith(f"{self.job['run']}-h") and host not in struck:
                promise = 49 if self.job["story"].startswith("verifier") else 103
                yield promise, f"the hook is told to take out the healthy host {host}"
        for case in listed if self.of["watched to the end"] else ():
            if not any(each["work"] == case["work"] for each in watched):
                yield 23, "`Watch` lacks an unresolved case"

    def supervision(self):
        """`since` is a time before the supervisor can have begun to plan that start."""
        for start in self.of["supervised launch"]:
            for seen, verdict in self.verdicts.values():
                if seen < start["since"] and verdict["host"] in start["hosts"]:
                    yield 46, f"the job is started on {verdict['host']}, which is named"
        unseen = self.of["struck"] if self.of["screen is blind"] else ()
        wrong_from = min((each["step"] for each in unseen), default=math.inf)
        for start in self.of["supervised start"]:
            known = [c for seen, c in self.certificates.values() if seen < start["since"]]
            # A `screened` checkpoint may be withdrawn, but step 0 is only for when all are wrong.
            for each in known:
                step, first = each.get("step", 0), start["first_step"]
                if step >= first and (
                    each["grade"] == "clean" or (first == 1 and step < wrong_from)
                ):
                    yield 46, f"the job goes back to step {first - 1}, behind a certified one"

    def looking_back(self):
        """A chip errs in each attempt that has it run one of its steps, so numbers tell them."""
        struck = {(each["host"], each["step"]) for each in self.of["struck"]}
        found = {}  # each error, and when any client first had it
        for command in self.of["command"]:
            shown = set()
            for each in look_backs_in(command):
                host, shown = each["chip"]["host"], shown | errors_of(each)
                for step in cleared_by(each):
                    if (host, step) in struck:
                        yield 124, f"step {step} of {host} is cleared, though it erred there"
                    if any(x["host"] == host and x["step"] == step for x in self.lost(command)):
                        yield 127, f"step {step} is cleared, though nothing could replay it"
            for host, step in shown - struck:
                yield 125, f"step {step} of {host} is called wrong, and was right"
            found = dict.fromkeys(shown, command["t"]) | found
            is_status = command["args"][0] == "status" and command["body"].get("runs")
            for error, seen in found.items() if is_status and is_fresh(command) else ():
                if seen < command["sent"] and error not in shown:
                    yield 128, f"the error in step {error[1]} has been forgotten"
        for seen in self.of["checks see"]:
            for _, verdict in self.verdicts.values():
                if verdict["step"] not in seen["steps"]:
                    yield 126, f"{verdict['host']} is named for a step that only replays saw"

    def lost(self, command):
        """The steps that nothing could replay, from the first look back to that command."""
        return (x for x in self.of["beyond replay"] if command["t"] < x["t"])

    def recovery(self):
        steps = grouped(self.of["trained"], "launch").values()
        spans = sorted((min(x["at"] for x in each), max(x["at"] for x in each)) for each in steps)
        if any(later[0] < earlier[1] for earlier, later in pairwise(spans)):
            yield 131, "two jobs trained at once"
        for each in self.of["supervise ended"]:
            last = [x["state"] for x in self.of["finished"] if x["t"] < each["t"]][-1:]
            if each["code"] != 0:
                yield 129, f"`supervise` exits with {each['code']}"
            elif last != [self.job["reference"][str(self.job["steps"])]]:
                yield 129, "`supervise` exits with 0, on other bits than the reference"
        for _ in self.of["nothing to redo"]:
            launches = Counter(n for each in steps for n in {x["step"] for x in each})
            wrong = {each["step"] for each in self.of["struck"]}
            if redone := {step for step, count in launches.items() if count > 1} - wrong:
                yield 130, f"step {min(redone)} was right, and was done again"

    def watching(self):
        """One watcher went from node to node with its cursor. It must have each event once."""
        events = [each["body"] for each in self.of["event"]]
        seen = Counter(each["verdict"]["id"] for each in events if "verdict" in each)
        seen += Counter(point(each["checkpoint"]) for each in events if "checkpoint" in each)
        for key in [*self.verdicts, *self.certificates] if self.of["watched to the end"] else ():
            if seen[key] != 1:
                yield 23, f"`Watch` gives a verdict or certificate {seen[key]} times"

    def own_service(self):
        """Commands answer, unless the service is killed while they wait for it."""
        kills = [each["t"] for each in self.of["process fault"]]
        for each in self.of["command"] if "hooked" not in self.whole["end"][0] else ():
            is_excused = any(each["sent"] - 1 < t < each["t"] + 1 for t in kills)
            if each["code"] not in (0, 1, 4) and not is_excused:
                yield 45, f"`{each['args'][0]}` on the job's folder exits with {each['code']}"

    def broken(self):
        rules = self.namings, self.durability, self.cleanliness, self.recommendations, self.outcomes
        rules += self.unproved_work, self.lone_suspects, self.looking_back, self.recovery
        rules += self.supervision, self.watching, self.own_service
        return {finding for rule in rules for finding in rule()}


def service_broken(whole):
    fresh = [each for each in whole["answer"] if is_fresh(each)]
    for fault in whole["node fault"]:
        kind, began, healed = fault["fault"], fault["began"], fault["healed"]
        served = {each["node"] for each in fresh if began < each["sent"] and each["t"] < healed}
        majority_down = kind in ("kill all", "lost majority")
        if not fault["recovered"]:
            yield 15 if majority_down else 14, f"not all nodes serve 90 s after `{kind}`"
        if kind in ("cut", "lost majority") and served & set(fault["nodes"]):
            yield 3 if kind == "cut" else 9, f"in `{kind}`, a node that lags gave a fresh answer"
        # If every story has a service of its own, the shared one has no job to be asked about.
        if whole["job"] and not (majority_down or served) and healed - began > 9:
            yield 14, f"the majority gave no answer in 9 s of `{kind}`"
    for each in whole["member change"]:
        if not each["done"]:
            yield 18, f"the `{each['change']}` of {each['node']} is refused, though all are well"
        if not each["recovered"]:
            yield 18, f"not all nodes serve 90 s after the `{each['change']}` of {each['node']}"
    if whole["end"][0].get("ledger_verify"):
        yield 17, "`ledger backup` or `ledger verify` fails"


def forgeries(runs):
    """Doctors the last fitting line of a sound run. Yields whether the right rule objects."""

    def has(key):
        return lambda line: line["kind"] == "answer" and is_fresh(line) and line["body"].get(key)

    def is_read(kind):
        return lambda line: line["kind"] == kind and line["grade"] == "clean" and line["state"]

    def regrade(line):
        line["body"]["checkpoints"][0]["grade"] = "sampled"

    def accuse(line):
        line["body"]["verdicts"][0] |= {"id": "another", "host": "a-healthy-host"}

    def has_looked_back(line):
        return line["kind"] == "command" and any(map(errors_of, look_backs_in(line)))

    def clear_all(line):
        look_backs_in(line)[0]["gradients_matched"] = [{"attempt": 1, "through": 1000}]

    def blame_step_0(line):
        look_backs_in(line)[0]["differed"].append({"attempt": 1, "step": 0})

    sound = [run for run in runs if run.of["struck"] and not run.broken()]
    for name, promise, fits, forge in (
        ("a lost verdict", 6, has("verdicts"), lambda line: line["body"].clear()),
        ("a lost certificate", 11, has("checkpoints"), lambda line: line["body"].clear()),
        ("a changed grade", 12, has("checkpoints"), regrade),
        ("a healthy chip named", 1, has("verdicts"), accuse),
        ("a corrupt `clean`", 2, is_read("files"), lambda line: line.update(state="0")),
        ("a corrupt resume point", 4, is_read("recommended"), lambda line: line.update(state="0")),
        ("a wrong step cleared", 124, has_looked_back, clear_all),
        ("a right step called wrong", 125, has_looked_back, blame_step_0),
    ):
        if run := next((each for each in sound if any(map(fits, each.lines))), None):
            lines = json.loads(json.dumps(run.lines))
            forge([*filter(fits, lines)][-1])
            yield name, promise in dict(Run(lines, run.whole).broken())


def main(path):
    lines = [json.loads(line) for line in Path(path).read_text().splitlines()]
    whole, of_run = grouped(lines, "kind"), grouped(lines, "run")
    services = {name: grouped(part, "kind") for name, part in grouped(lines, "service").items()}
    if not (services and all(part["end"] for part in services.values())):
        print(*(f"VOID: {each['why']}" for each in whole["void"]), sep="\n")
        print("VOID: the record has no end")
        return 2
    runs = {
        job["run"]: Run(of_run[job["run"]], services[job.get("service")]) for job in whole["job"]
    }
    broken = {
        (promise, name or "the service", how)
        for name, part in services.items()
        for promise, how in service_broken(part)
    }
    broken |= {(promise, name, how) for name, run in runs.items() for promise, how in run.broken()}
    void = [each["why"] for each in whole["void"]]
    void += [
        f"{n}: no fault fired" for n, r in runs.items() if r.of["armed"] and not r.of["struck"]
    ]
    for name, caught in forgeries(runs.values()):
        print(f"A record doctored with {name} is {'caught' if caught else 'NOT caught'}.")
        void += [] if caught else [f"the checker missed {name}"]
    counts = {f"{kind}s": len(whole[kind]) for kind in ("job", "node fault", "process fault")}
    counts["changes of members"] = len(whole["member change"])
    counts |= {
        "chip faults": len(whole["struck"]),
        "answers": sum("error" not in each["body"] for each in whole["answer"] + whole["command"]),
        "verdicts": sum(len(run.verdicts) for run in runs.values()),
        "look backs": len({x["id"] for each in whole["command"] for x in look_backs_in(each)}),
        "certificates": sum(len(run.certificates) for run in runs.values()),
        "checkpoints read": sum(bool(each["state"]) for each in whole["files"]),
    }
    void += [f"no {name}" for name in ("answers", "node faults") if not counts[name]]
    print(", ".join(f"{number:,} {name}" for name, number in counts.items()))
    for why in void:
        print(f"VOID: {why}")
    for promise, name, how in sorted(broken):
        print(f"BROKEN {promise}: {name}: {how}")
    print(f"Broken promises: {sorted({promise for promise, _, _ in broken}) or 'none'}")
    return 1 if broken else 2 if void else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
