"""`make pytorch-campaign`: many faults in small Llamas, judged by a real service.

One chip or one whole host is faulty, in every step of a job that repairs (`many`, and `outside`,
which flips bits from another process). A job that stops or crashes is resumed where the service
says. It exits with 1 if a healthy chip is named or crashes, if a job never finishes, or if any
checkpoint is called clean, which only `verify` can earn. The faults include those that the screen
cannot see, so it only counts the screened checkpoints that differ from a fault-free job's.
"""

import argparse
import contextlib
import gc
import hashlib
import json
import random
import re
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import replayaudit.standin.llama_worker  # noqa: F401 - imported once, so that forked workers start at once
from replayaudit.standin.damage import OPS, PICKS
from replayaudit.standin.worker import STOPPED
from replayaudit.torch.checkpoint import shards
from tests.bitflip.cluster import Job, Json, Service, wait_for
from tests.bitflip.memory import Array, Memory, flip_bit
from tests.bitflip.torch_storages import live_storages

CHECKPOINT_EVERY, PATIENCE_S, MAX_LAUNCHES = 2, 90, 70
SMALL = {"workload": "llama", "layers": 1, "micro_batches": 1, "width": 32, "rows": 16}
SMALL |= {"hosts": 3, "workers_per_host": 1, "max_steps_per_s": 1e6}
SMALL |= {"on_named": "repair", "checkpoint_keep": 0}
MODELS: dict[str, Json] = {
    "ddp": {"parallel": "ddp"},
    "fsdp": {"parallel": "fsdp", "dtype": "bfloat16", "features": ["grad_clip"]},
    "moe": {"parallel": "ddp", "model": "moe", "features": ["dropout", "uneven_batches"]},
    "compiled": {"parallel": "fsdp", "compile": True},
    "bfloat16": {"parallel": "ddp", "dtype": "bfloat16"},
    "hosts": {"parallel": "ddp", "workers_per_host": 2},
}
OUTPUTS = ["any"] * 6 + ["input", "activation", "nonlinearity", "weight_grad", "bias_grad"]
OUTPUTS += ["grad_after_evidence", "reduction_sum", "reduced_grad", "optimizer_state", "weights"]
OUTPUTS += ["sent", "received", "evidence", "tally"]


def state_digest(checkpoint: str) -> str:
    """Of the bytes of its weights and optimizer state."""
    parts = set()
    for path in Path(checkpoint).glob("*.distcp"):
        with path.open("rb") as file:
            for record in shards.read_index(file).records[1:]:
                file.seek(record.start)
                values = hashlib.sha256(file.read(record.length)).hexdigest()
                parts.add(f"{record.key} {record.offsets} {values}")
    return hashlib.sha256(repr(sorted(parts)).encode()).hexdigest()


def all_but_the_text(memory: Memory) -> list[Array]:
    """The data set is the job's input, and so large that it would take half the flips."""
    return [each for each in live_storages(memory) if each.size_bytes < 1 << 20]


def hosts_of(keys: Json) -> list[str]:
    return [f"h{slot}" for slot in range(keys["hosts"])]


def fault_free(model: str, steps: int) -> tuple[dict[int, str], str]:
    """Each step's state from an audited job, which must end on the state of an unaudited one."""
    states, ends = {}, set()
    with tempfile.TemporaryDirectory(prefix="campaign-") as folder, contextlib.chdir(folder):
        for audit, every in ("off", steps), ("full", 1):
            keys = (
                SMALL | MODELS[model] | {"audit": audit, "steps": steps, "checkpoint_every": every}
            )
            job = Job(keys | {"folder": f"{folder}/{audit}"}, hosts_of(keys), None)
            lines = list(job.lines(3 * PATIENCE_S))
            job.close()
            ends |= {line["sha256"] for line in lines if line["kind"] == "finished"}
        paths = {line["step"]: line["path"] for line in lines if line["kind"] == "checkpoint"}
        states = {step: state_digest(path) for step, path in paths.items()}
        if len(ends) != 1 or len(states) != steps + 1:
            raise RuntimeError(f"{model}: {Path(folder, 'full.log').read_text()[-3000:]}")
    return states, ends.pop()


def draw_faults(draws: random.Random, chips: list[str], steps: int) -> Iterator[Json]:
    for step in range(2, steps + 1):
        output = draws.choice(OUTPUTS)
        yield {
            "id": str(step),
            "chips": chips,
            "steps": [step],
            "output": output,
            "when": draws.choice(["written", "written", "at_rest"]),
            "op": draws.choice(["flip"] * 4 * len(OPS) + list(OPS)),
            "bits": [draws.choice([0, draws.randrange(32), draws.randrange(32)])],
            "elements": draws.choice([1, 1, 1, 2, 32]),
            "pick": draws.choice(PICKS),
            "during": ["replay" if output == "any" and draws.random() < 0.2 else "train"],
            "on_recompute": draws.choice(["correct", "identical", "different"]),
        }


#: Who makes the faults. The outside injector needs no plan.
INJECTORS = {"many": draw_faults, "outside": lambda *_: iter(())}


class Trial:
    def __init__(self, seed: str, model: str, injector: str, steps: int, folder: Path) -> None:
        self.draws, self.injector, self.steps, self.folder = (
            random.Random(seed),
            injector,
            steps,
            folder,
        )
        self.keys = SMALL | MODELS[model] | {"id": f"{model}-{seed}", "folder": f"{folder}/run"}
        self.keys |= {"checkpoint_every": CHECKPOINT_EVERY, "steps": steps}
        host = self.draws.choice(hosts_of(self.keys))
        self.faulty = [f"{host}w{chip}" for chip in range(self.keys["workers_per_host"])]
        self.faults = list(INJECTORS[injector](self.draws, self.faulty, steps))
        self.lines: list[Json] = []
        self.counts, self.broken = Counter[str](), list[str]()

    def of(self, kind: str) -> list[Json]:
        return [line for line in self.lines if line["kind"] == kind]

    def train(self, service: Service) -> None:
        plan, resume, reached = self.folder / "faults.json", "", 0
        for _ in range(MAX_LAUNCHES):
            # A fault that has stopped the job is gone after it, as if its host had been replaced.
            struck = {line["id"] for line in self.of("injected")}
            faults = [each for each in self.faults if each["id"] not in struck]
            plan.write_text(json.dumps({"seed": self.draws.getrandbits(32), "corruptions": faults}))
            job = Job(self.keys, hosts_of(self.keys), service, resume, plan)
            for line in job.lines(PATIENCE_S):
                self.lines.append(line)
                fresh = line["kind"] == "step" and reached < line["step"] < self.steps - 1
                if fresh and self.injector == "outside":
                    reached = line["step"]
                    time.sleep(self.draws.uniform(0, 0.15))
                    flip = flip_bit(job.pids[self.faulty[0]], all_but_the_text, self.draws)
                    self.counts["flips"] += bool(flip)
            codes = job.close()
            if 1 in (code for chip, code in codes.items() if chip not in self.faulty):
                self.broken.append("a healthy worker crashed")
            if self.of("finished"):
                return
            self.counts["restarts"] += 1
            self.counts[f"  restarts {self._cause_of_stop(codes)}"] += 1
            resume = self._resume_point(service)
        self.broken.append("the job never finished")

    def check(self, service: Service, states: dict[int, str], end: str) -> None:
        if self.of("finished") and self.of("finished")[0]["sha256"] != end:
            self.counts["jobs that ended on another state than the unaudited one"] += 1
        listed = service.ask("Checkpoints", run=self.keys["id"], page_size=1000)["checkpoints"]
        for each in listed:
            if each.get("grade") == "clean":
                self.broken.append(f"WRONG CLEAN: {each['path']}")
            elif each.get("grade") == "screened":
                right = state_digest(each["path"]) == states[each.get("step", 0)]
                self.counts[f"screened checkpoints that are {'right' if right else 'spoilt'}"] += 1
        verdicts = service.ask("Verdicts", run=self.keys["id"]).get("verdicts", [])
        named = {each["chip"] for each in verdicts}
        said = re.findall(
            r"replays went against ([hw0-9, ]+)", (self.folder / "run.log").read_text()
        )
        convictions = [*(chip for each in said for chip in each.split(", "))]
        convictions += [
            chip
            for each in self.of("stopped")[:: len(hosts_of(self.keys))]
            for chip in each["convicted"]
        ]
        if healthy := (named | set(convictions)) - set(self.faulty):
            self.broken.append(f"HEALTHY CHIP NAMED: {healthy}")
        if convictions and not named:
            self.broken.append("the service named nobody")
        self.counts["jobs"] += 1
        self.counts["alarms"] += len(self.of("alarm"))
        self._count_injections()

    def _cause_of_stop(self, codes: dict[str, int]) -> str:
        if STOPPED not in codes.values():
            return "after a crash"
        stop, hits = self.of("stopped")[-1], self.of("injected")
        output = f"{hits[-1]['output']} ({hits[-1]['during']})" if hits else "a flip"
        return f"for {output}, {'with a chip' if stop['convicted'] else 'with nobody'} convicted"

    def _count_injections(self) -> None:
        """A hearing with witnesses is what names a chip. A damaged message has none."""
        heard = {(each["attempt"], each["step"]) for each in self.of("replayed")}
        first = {(each["id"], each["chip"]): each for each in reversed(self.of("injected"))}
        for hit in first.values():
            fault = next(each for each in self.faults if each["id"] == hit["id"])
            witnessed = (hit["attempt"], hit["step"]) in heard
            kind = "in a replay" if hit["during"] == "replay" else fault["output"]
            self.counts["injections"] += 1
            self.counts[
                f"  {kind}, {'heard by witnesses' if witnessed else 'with no hearing'}"
            ] += 1

    def _resume_point(self, service: Service) -> str:
        """The newest screened checkpoint, doubtful or not, once the service has caught up."""
        wait_for(lambda: not list(self.folder.glob("spool-*/outbox/*.ev")), 10)
        ask = {"run": self.keys["id"], "accept": "screened", "accept_doubtful": True}
        return str(service.ask("NewestClean", **ask).get("path", ""))


def trial(
    seed: str, model: str, injector: str, reference: tuple[dict[int, str], str]
) -> tuple[Counter[str], list[str]]:
    folder = Path(tempfile.mkdtemp(prefix="campaign-"))
    job = Trial(seed, model, injector, max(reference[0]), folder)
    with contextlib.closing(Service(folder)) as service:
        job.train(service)
        job.check(service, *reference)
    (folder / "lines.json").write_text(json.dumps([job.faults, job.lines]))
    if not job.broken:
        shutil.rmtree(folder)
    return job.counts, [f"BROKEN {job.keys['id']} in {folder}: {each}" for each in job.broken[:3]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=180)
    parser.add_argument("--injector", choices=INJECTORS, default="many")
    parser.add_argument("--steps", type=int, default=60, help="in each job; an even number")
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--lanes", type=int, default=2, help="how many jobs run at once")
    parser.add_argument("--minutes", type=float, default=1e6, help="start no job after this")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    gc.freeze()  # or each worker's collector would walk through all of PyTorch
    totals, broken, deadline = Counter[str](), 0, time.monotonic() + 60 * args.minutes
    with ProcessPoolExecutor(args.lanes) as pool:
        found = pool.map(fault_free, args.models, [args.steps] * len(args.models))
        references = dict(zip(args.models, found, strict=True))
        models = (args.models[number % len(args.models)] for number in range(args.jobs))
        trials = [
            pool.submit(trial, f"{args.seed}-{number}", model, args.injector, references[model])
            for number, model in enumerate(models)
        ]
        for each in trials:
            if time.monotonic() > deadline:
                for later in trials:
                    later.cancel()
            if not each.cancelled():
                counts, reports = each.result()
                totals, broken = totals + counts, broken + bool(reports)
                progress = f"{totals['injections'] + totals['flips']} faults"
                print(*reports, f"{progress}, {totals['restarts']} restarts", sep="\n", flush=True)
    for name, count in sorted(totals.items()):
        print(f"{count:8} {name}")
    print(f"{broken:8} jobs in which a promise broke")
    return int(broken > 0)


if __name__ == "__main__":
    sys.exit(main())
