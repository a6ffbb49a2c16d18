"""One trial: flip bits in one chip of a job, replace its host, and check what the service says."""

import random
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from bitflip.cluster import Job, Json, Service, state_digest, wait_for
from bitflip.memory import Flip, flip_bit
from bitflip.numpy_arrays import live_arrays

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
    flip: Flip
    step: int  #: the newest that had finished
    checkpoint_before: str
    outcome: str = "no effect seen"

    def __str__(self) -> str:
        return f"after step {self.step}, {self.flip}: {self.outcome}"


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
        self._keys: Json = self.model | {
            "id": self.run,
            "folder": str(self.folder / self.run),
            "on_named": self.draws.choice(POLICIES),
            "on_worker_loss": "resume_recommended",
            "checkpoint_every": self.draws.choice([4, 4, 6]),
            "checkpoint_keep": 0,
            "max_steps_per_s": 1e6,
        }
        self._hosts = [f"h{slot}" for slot in range(self.model["hosts"])]
        self._slot = self.draws.randrange(len(self._hosts))
        self._victim = f"h{self._slot}w{self.draws.randrange(self.model['workers_per_host'])}"
        self._last_checkpoint = ""
        self._called_clean: dict[str, int] = {}

    def __str__(self) -> str:
        return f"{self.run} ({self._victim} struck, {self._keys['on_named']}, {self.model})"

    def strike(self, most_flips: int) -> None:
        """Flips one bit after another, with a checkpoint between them, until the state is wrong."""
        job = Job(self._keys | {"steps": LAST_STRUCK_STEP}, self._hosts, self.service)
        self._step, self._paths = 0, dict[int, str]()
        try:
            sound = self._await_checkpoint(job, 1)
            while sound and len(self.strikes) < most_flips and self._step < LAST_STRUCK_STEP - 20:
                time.sleep(self.draws.uniform(0, 0.03))
                if not (flip := flip_bit(job.pids[self._victim], live_arrays, self.draws)):
                    break
                for line in job.lines(0):
                    self._note(line)
                self.strikes.append(Strike(flip, self._step, sound))
                # The next step may be half done, so the one after it is the first to be all later.
                sound = self._await_checkpoint(job, self._step + 2)
        finally:
            codes = job.close()
        if 1 in (codes[chip] for chip in codes if chip != self._victim):
            self.broken.append("a healthy worker crashed")
        if not self.strikes:
            self.broken.append("the job did not start")

    def replace_host(self) -> None:
        """Resumes as the service recommends, with a spare, and trains past two more checkpoints."""
        path = wait_for(lambda: self._ask("NewestClean").get("path"), PATIENCE_S)
        if not path:
            self.broken.append("the service offers no clean checkpoint")
            return
        self._read_grades()
        self._hosts[self._slot] = "spare"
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
            early = not self.strikes or verdict.get("step", 0) < self._first_step_at_risk
            if verdict["chip"] != self._victim or early:
                self.broken.append(f"HEALTHY CHIP NAMED: {verdict}")
        counted = [each for each in self.strikes if each.checkpoint_before in self._called_clean]
        counts = Counter(f"{self._keys['on_named']}: {each.outcome}" for each in counted)
        counts["flips"] = len(counted)
        counts["flips while computing"] = sum(each.flip.computing for each in counted)
        counts["clean checkpoints compared"] = len(self._called_clean)
        counts["jobs"], counts["chips named"] = 1, len(verdicts)
        return counts

    def _await_checkpoint(self, job: Job, first_step: int) -> str:
        """Returns the path of the next checkpoint if it holds the fault-free state."""
        outcome, began = "ended the job", time.monotonic()
        for line in job.lines(PATIENCE_S):
            self._note(line)
            if line["kind"] == "stopped":
                outcome = "stopped the job before the update"
            due = self._step >= first_step and self._step % self._keys["checkpoint_every"] == 0
            if line["kind"] == "step" and due:
                if not self.strikes:
                    self._first_step_at_risk = self._step
                if state_digest(self._paths[self._step]) == self.fault_free[self._step]:
                    return self._paths[self._step]
                outcome = "changed the state"
                break
        if outcome == "ended the job" and time.monotonic() - began >= PATIENCE_S:
            outcome = "stalled the job"
        if self.strikes:
            self.strikes[-1].outcome = outcome
        return ""

    def _note(self, line: Json) -> None:
        if line["kind"] == "step":
            self._step = line["step"]
        elif line["kind"] == "checkpoint" and not line["rescue"]:
            self._paths[line["step"]] = line["path"]
        elif line["kind"] == "alarm" and self.strikes:
            self.strikes[-1].outcome = "alarm, and the state stayed right"

    def _certified_again(self) -> bool:
        return self._ask("NewestClean").get("path") == self._last_checkpoint

    def _read_grades(self) -> None:
        for each in self._ask("Checkpoints", page_size=1000).get("checkpoints", []):
            if each.get("grade") == "clean":
                self._called_clean[each["path"]] = each.get("step", 0)

    def _ask(self, call: str, **request: int) -> Json:
        return self.service.ask(call, run=self.run, **request)
