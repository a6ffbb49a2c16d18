"""The share of single bit flips that the audit, and sdcguard, catch in the step they happen in.

A trial draws an operator call of the gradient or the update, one element of its result and one
bit, all uniformly. Half strike as the value is written, and half at rest. Only flips that change a
bit of the gradient or the state count. Caught means an alarm before the next step's update.

The job has one rank, so no replica helps. Each trial is a fork of it, taken between two steps.
"""

import json
import multiprocessing
import os
import re
import signal
from collections import Counter, defaultdict
from contextlib import contextmanager, nullcontext
from itertools import product

import torch.distributed as dist
import xxhash
from job import MODELS, Job, alone, arguments, record

from replayaudit.replay.sampling import Sampling
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.standin.torch_memory import bits, tensors_in
from replayaudit.standin.torch_work import PRODUCTS
from replayaudit.torch import SetupError, StoppedError

PLAIN_STEPS, WARM_STEPS, TRIALS_PER_STEP, PATIENCE_S = 20, 3, 100, 300
#: By the operator that wrote the value. Whatever is struck during the update is "update".
KINDS = {
    "products": "|".join(PRODUCTS) + "|grouped_mm_fallback.*",
    "attention": "scaled_dot_product.*",
    "compiled kernels": "compiled",
    "weights, optimizer state": "weights|optimizer_state",
    "softmax, loss": ".*softmax.*|nll.*",
    "embedding, routing": "embedding.*|index.*|topk|scatter.*|histc",
    "silu": "silu.*",
    "norm statistics": "sum|mean|pow|rsqrt|div",
    "mul, add": "mul|add",
    "casts, copies, other": ".*",
}
#: Few calls are products or attention, so they get trials of their own. "all" leaves those out.
DRAWS = [None] * 6 + ["products", "attention"]


class Trials:
    """The faultless job. In a fork, `trial` is set and the same loop goes on with one flip."""

    def __init__(self, options, job, folder):
        self.options, self.job, self.folder = options, job, folder
        self.injector = TorchInjector(None, "c", emit=self.struck, optimizer=job.optimizer)
        self.trial, self.digests, self.updating, self.results = None, [], False, []

    def run(self, detector):
        """`detector` gives the steps, the gradient function, and a context for each step."""
        self.plan(step=1, name="start", during="replay")  # so that compiled kernels are reached
        batches = range(0, self.options.trials, TRIALS_PER_STEP)
        steps, gradient, watching = detector(self, WARM_STEPS + len(batches) + 1)
        for step in (done + 1 for done in steps):
            if not self.trial:
                first = (step - 1 - WARM_STEPS) * TRIALS_PER_STEP
                self.digests = []
                self.fork(
                    step, range(self.options.trials)[first:][: TRIALS_PER_STEP * (first >= 0)]
                )
            with watching(step):
                gradient(self.job.batch(PLAIN_STEPS + step))
                if self.trial and step > self.trial["step"]:
                    self.end("missed")
                self.updating = True
                self.job.optimizer.step()
                self.digests.append(self.digest())
                self.updating = False
                self.job.optimizer.zero_grad()
            if not self.trial:
                self.collect()

    def gradient(self, tokens):
        self.job.gradient(tokens)
        if not self.digests:
            self.digests.append(self.digest())

    def digest(self):
        weights = list(self.job.model.parameters())
        moments = [list(each.values()) for each in self.job.optimizer.state.values()]
        held = tensors_in([weights, moments, [each.grad for each in weights]])
        return [xxhash.xxh3_64_intdigest(bits(each).ravel("K").data) for each in held]

    def plan(self, step, name, **keys):
        path = self.folder / f"{name}.plan"
        corruption = {"id": f"{name}", "chips": ["c"], "steps": [step], **keys}
        path.write_text(json.dumps({"seed": self.options.seed, "corruptions": [corruption]}))
        self.injector.follow(path)

    def fork(self, step, numbers):
        running = set()
        for number in numbers:
            if len(running) == self.options.processes:
                running.discard(os.wait()[0])
            if child := os.fork():
                running.add(child)
                continue
            signal.alarm(PATIENCE_S)
            leave_gloo()
            when, drawn = ("written", "at_rest")[number % 2], DRAWS[number // 2 % len(DRAWS)]
            self.trial = {"number": number, "step": step, "when": when, "uniform": not drawn}
            self.trial["kind"] = None
            self.plan(step, number, when=when, buffer=KINDS.get(drawn))
            return
        for child in running:
            os.waitpid(child, 0)
        self.plan(step + 1, "next")  # so that the injector learns what this step holds

    def struck(self, buffer, **_):
        kind = next(kind for kind, names in KINDS.items() if re.fullmatch(names, buffer))
        self.trial["kind"] = "update" if self.updating else kind

    def alarm(self):
        assert self.trial, "an alarm without a fault"
        self.digests += [self.digest()] * self.updating
        self.end("caught")

    def end(self, outcome):
        result = {**self.trial, "outcome": outcome, "digests": self.digests}
        (self.folder / f"{self.trial['number']}.result").write_text(json.dumps(result))
        os._exit(0)

    def collect(self):
        for path in self.folder.glob("*.result"):
            result = json.loads(path.read_text())
            result["harmful"] = any(each not in self.digests for each in result.pop("digests"))
            self.results.append(result)
            path.unlink()


def leave_gloo():
    """Its threads do not survive a fork. With one rank, a collective is at most a copy."""
    dist.all_reduce = dist.broadcast = dist.barrier = lambda *_, **__: None
    dist.all_gather = lambda everyone, mine, *_, **__: everyone[0].copy_(mine)
    dist.gather = lambda mine, everyone, *_, **__: everyone[0].copy_(mine)
    dist.scatter = lambda mine, everyone, *_, **__: mine.copy_(everyone[0])


def audit(trials, count):
    def observer(kind, _fields):
        if kind == "alarm":
            trials.alarm()

    # Forks would share one connection to fetch a sample, and hang. So no step has a sample.
    Sampling.at = lambda *_: None
    made = trials.job.audit(trials.folder, observer=observer, inner_mode=trials.injector.working)
    return made.steps(count), made.gradient(trials.gradient), nullcontext


def sdcguard(trials, count):
    """At its own defaults, but in every step."""
    from sdcguard import SDCGuard

    guard = SDCGuard(every=1)

    @contextmanager
    def watching(step):
        with trials.injector.working(step), guard.on_step(step):
            yield
        if guard.log.events:
            trials.alarm()

    return range(count), trials.gradient, watching


def measure(options, model, mode, detector):
    with alone() as folder:
        job = Job(options, model)
        for step in range(PLAIN_STEPS):
            job.gradient(job.batch(step))
            job.update()
        if mode == "compiled":
            job.compile()
        trials = Trials(options, job, folder)
        try:
            trials.run(DETECTORS[detector])
        except Exception as error:
            if not trials.trial:
                raise
            if isinstance(error, SetupError | StoppedError):
                trials.alarm()
            trials.end(f"crashed with {error!r:.100}")
    report(options, f"{model}, {mode}, {detector}", trials.results)


def report(options, title, results):
    counts, left_out = defaultdict(Counter), Counter({"no answer": options.trials - len(results)})
    for result in results:
        if result["outcome"].startswith("crashed"):
            left_out[result["outcome"]] += 1
        elif not result["harmful"]:
            left_out["changed nothing" if result["kind"] else "never struck"] += 1
        else:
            rows = [result["kind"], *["all"] * result["uniform"]]
            for row, column in product(rows, (result["when"], "both")):
                counts[row][f"{column} flips"] += 1
                counts[row][f"{column} caught"] += result["outcome"] == "caught"
    print(f"\n{title}. Of {options.trials} trials, left out: {dict(+left_out)}\n")
    print("| caught (of flips) | written | at rest | both |\n|---|---|---|---|")
    for row in filter(counts.get, ["all", *KINDS, "update"]):
        pairs = [
            (counts[row][f"{when} caught"], counts[row][f"{when} flips"])
            for when in ("written", "at_rest", "both")
        ]
        cells = [f"{caught / flips:.1%} ({flips})" if flips else "" for caught, flips in pairs]
        print(f"| {row} | {' | '.join(cells)} |", flush=True)
    record(options, job=title, counts=counts, left_out=+left_out)


DETECTORS = {"audit": audit, "sdcguard": sdcguard}

if __name__ == "__main__":
    parser = arguments(__doc__, width=512, rows=2, length=64)
    parser.add_argument("--models", nargs="+", default=MODELS, choices=MODELS)
    parser.add_argument("--detectors", nargs="+", default=[*DETECTORS], choices=DETECTORS)
    parser.add_argument("--trials", type=int, default=1000, help="for each table")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    options = parser.parse_args()
    for case in product(options.models, options.modes, options.detectors):
        if case[1:] != ("compiled", "sdcguard"):  # its dispatch mode turns the compiler off
            process = multiprocessing.get_context("spawn").Process(
                target=measure, args=(options, *case)
            )
            process.start()
            process.join()
