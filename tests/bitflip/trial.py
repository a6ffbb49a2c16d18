"""One trial: flip bits in a chip or two, replace their hosts, and check what the service says."""

import random
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from tests.bitflip.cluster import Job, Json, Service, state_digest, wait_for, workers_grade
from tests.bitflip.memory import Flip, flip_bit
from tests.bitflip.numpy_arrays import live_arrays

FEATURES = ["momentum", "dropout", "grad_clip", "uneven_batches"]
MODELS: list[Json] = [
    {"hosts": 4, "workers_per_host": 1, "micro_batches": 2, "features": FEATURES},
    {"hosts": 3, "workers_per_host": 1, "micro_batches": 3, "layers": 3, "features": ["momentum"]},
    {"hosts": 4, "workers_per_host": 1, "micro_batches": 1, "width": 136, "rows": 40},
    {"hosts": 3, "workers_per_host": 2, "micro_batches": 2, "width": 8, "features": FEATURES},
    {"hosts": 5, "workers_per_host": 1, "micro_batches": 2, "width": 64, "features": FEATURES},
]
#: Under `continue` the checkpoints show whether a flip changed the state. Under `repair` one chip
#: collects many flips, so earlier damage to the audit gets its chance to hide a later one.
POLICIES = ["continue"] * 5 + ["repair"] * 4 + ["replace_and_resume"]
MAX_FLIPS = 25
LAST_STRUCK_STEP = 300
LAST_STEP = LAST_STRUCK_STEP + 24
PATIENCE_S = 30


def fault_free_states(model: Json, folder: Path) -> dict[int, str]:
    """The digest of the state after each step, from a job that runs no audit code."""
    keys = model | {"audit": "off", "folder": str(folder), "steps": LAST_STEP}
    keys |= {"checkpoint_every": 1, "checkpoint_keep": 0, "max_steps_per_s": 1e6}
    job = Job(keys, [f"h{slot}" for slot in range(model["hosts"])], None)
    paths = {x["step"]: x["path"] for x in job.lines(PATIENCE_S) if x["kind"] == "checkpoint"}
    job.close()
    states = {step: state_digest(path) for step, path in paths.items()}
    if len(set(states.values())) != LAST_STEP + 1:
        raise RuntimeError(f"the fault-free job failed; see {folder}.log")
    return states


@dataclass
class Strike:
    chip: str
    flip: Flip
    step: int  #: the newest that had finished
    checkpoint_before: str  #: empty if it came during an inquest, when the run may be tainted
    outcome: str = "no effect seen"

    def __str__(self) -> str:
        return f"{self.chip} after step {self.step}, {self.flip}: {self.outcome}"


@dataclass
class Trial:
    run: str
    model: Json
    fault_free: dict[int, str]
    service: Service
    folder: Path
    draws: random.Random
    strikes: list[Strike] = field(default_factory=list)
    broken: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        draws, hosts = self.draws, self.model["hosts"]
        self._policy = draws.choice(POLICIES)
        self._keys: Json = self.model | {
            "id": self.run,
            "folder": str(self.folder / self.run),
            "on_named": self._policy,
            "on_worker_loss": "resume_recommended",
            "checkpoint_every": draws.choice([4, 4, 6]),
            "checkpoint_keep": 0,
            "max_steps_per_s": 1e6,
        }
        self._hosts = [f"h{slot}" for slot in range(hosts)]
        # With two faulty hosts, one can be the other's witness.
        self._slots = draws.sample(range(hosts), 2 if draws.random() < 0.25 else 1)
        chips = self.model["workers_per_host"]
        self._victims = [f"h{slot}w{draws.randrange(chips)}" for slot in self._slots]
        self._step, self._paths = 0, dict[int, str]()
        self._alarms, self._stopped = 0, False  # alarms since the last checkpoint
        self._sound = ""  # the newest checkpoint, if it holds the fault-free state
        self._last_checkpoint = ""
        self._called_clean: dict[str, int] = {}

    def __str__(self) -> str:
        return f"{self.run} ({self._policy}, {self.model})"

    def strike(self, most_flips: int) -> None:
        """Flips one bit after another, with a checkpoint between them, until the run is tainted."""
        job = Job(self._keys | {"steps": LAST_STRUCK_STEP}, self._hosts, self.service)
        try:
            self._await_checkpoint(job, 1)
            while self._sound and len(self.strikes) < most_flips:
                time.sleep(self.draws.uniform(0, 0.03))
                if self._step > LAST_STRUCK_STEP - 20 or not self._flip(job, self._sound):
                    break
                # The next step may be half done, so the one after it is the first to be all later.
                self._await_checkpoint(job, self._step + 2)
        finally:
            codes = job.close()
        if 1 in (codes[chip] for chip in codes if chip not in self._victims):
            self.broken.append("a healthy worker crashed")
        if not self.strikes:
            self.broken.append("the job did not start")

    def replace_hosts(self) -> None:
        """Resumes as the service recommends, with spares, and trains past two more checkpoints."""
        path = wait_for(lambda: self._ask("NewestClean").get("path"), PATIENCE_S)
        if not path:
            self.broken.append("the service offers no clean checkpoint")
            return
        self._read_grades()
        for slot in self._slots:
            self._hosts[slot] = f"spare{slot}"
        every = self._keys["checkpoint_every"]
        last = (self._called_clean[path] // every + 2) * every
        job = Job(self._keys | {"steps": last}, self._hosts, self.service, path)
        lines = list(job.lines(PATIENCE_S))
        if set(job.close().values()) != {0}:
            self.broken.append("the job did not finish after the host was replaced")
            return
        self._last_checkpoint = [x["path"] for x in lines if x["kind"] == "checkpoint"][-1]

    def check(self) -> Counter[str]:
        """Holds the service to its promises. Returns the outcomes of the flips that count."""
        if self._last_checkpoint and not wait_for(self._certified_again, PATIENCE_S):
            status = self._ask("Status").get("runs")
            self.broken.append(f"certification did not go on after the host was replaced: {status}")
        self._read_grades()
        for path, step in self._called_clean.items():
            if state_digest(path) != self.fault_free[step]:
                self.broken.append(f"WRONG CLEAN: {path}")
        verdicts = self._ask("Verdicts").get("verdicts", [])
        for verdict in verdicts:
            struck = (each.step for each in self.strikes if each.chip == verdict["chip"])
            if verdict["step"] <= min(struck, default=LAST_STEP):
                self.broken.append(f"HEALTHY CHIP NAMED: {verdict}")
        counted = [each for each in self.strikes if each.checkpoint_before in self._called_clean]
        counts = Counter(f"{self._policy}: {each.outcome}" for each in counted)
        counts["flips"] = len(counted)
        counts["flips while computing"] = sum(each.flip.computing for each in counted)
        counts["flips that do not count"] = len(self.strikes) - len(counted)
        counts["clean checkpoints compared"] = len(self._called_clean)
        counts["jobs"], counts["chips named"] = 1, len(verdicts)
        return counts

    def _flip(self, job: Job, checkpoint_before: str) -> bool:
        chip = self.draws.choice(self._victims)
        for line in job.lines(0):
            self._note(line)
        if flip := flip_bit(job.pids[chip], live_arrays, self.draws):
            self.strikes.append(Strike(chip, flip, self._step, checkpoint_before))
        for line in job.lines(0):
            self._note(line)
        return bool(flip)

    def _await_checkpoint(self, job: Job, first_step: int) -> None:
        """Notes what came of the last flip. Now and then it flips once more, during an inquest."""
        strike, self._sound = self.strikes[-1] if self.strikes else None, ""
        began = time.monotonic()
        outcome, again = "ended the job", self.draws.random() < 0.5
        for line in job.lines(PATIENCE_S):
            self._note(line)
            if line["kind"] == "alarm" and again:
                again = False
                time.sleep(self.draws.uniform(0, 0.01))
                self._flip(job, "")
            due = self._step >= first_step and self._step % self._keys["checkpoint_every"] == 0
            if line["kind"] == "step" and due:
                path = self._paths[self._step]
                if state_digest(path) != self.fault_free[self._step]:
                    outcome = "changed the state"
                else:
                    outcome = "alarm, and the state stayed right"
                    outcome = outcome if self._alarms else "no effect seen"
                    self._sound = "" if workers_grade(path) == "tainted" else path
                self._alarms = 0
                break
        else:
            if self._stopped:
                outcome = "stopped the job before the update"
            elif time.monotonic() - began >= PATIENCE_S:
                outcome = "stalled the job"
        if strike:
            strike.outcome = outcome

    def _note(self, line: Json) -> None:
        if line["kind"] == "step":
            self._step = line["step"]
        elif line["kind"] == "checkpoint" and not line["rescue"]:
            self._paths[line["step"]] = line["path"]
        self._alarms += line["kind"] == "alarm"
        self._stopped |= line["kind"] == "stopped"

    def _certified_again(self) -> bool:
        return self._ask("NewestClean").get("path") == self._last_checkpoint

    def _read_grades(self) -> None:
        for each in self._ask("Checkpoints", page_size=1000).get("checkpoints", []):
            if each.get("grade") == "clean":
                self._called_clean[each["path"]] = each.get("step", 0)

    def _ask(self, call: str, **request: int) -> Json:
        return self.service.ask(call, run=self.run, **request)
