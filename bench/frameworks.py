"""What the audit costs each framework and set-up in set_ups.py: make framework-overhead

A job takes short turns with its unaudited self, and both are timed by the clock. They must
end on the same bits. As in screen/overhead.py, "all" has every check, as a run's first 1,000 steps
do, and "budget" is what the run pays after those. Samples are charged at their true rate, and
checkpoints are left out. Linux only.
"""

import argparse
import ctypes
import functools
import hashlib
import mmap
import os
import signal
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from statistics import mean

from set_ups import JOBS

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "bench/screen"))
PATIENCE_S = 600
WARM_STEPS = 3  # The first is sampled, and DDP settles on its buckets in the second.


def orders_of(rounds):
    """Each timed step's phase and order: before the audit chooses its plan, and after."""
    from orders import LOTS

    before = [("usual", "")] * rounds + [("sample", "sample"), ("sample", "")]
    return before, [(each, each) for each in LOTS] * rounds


def shared_clock(output):
    with (output / "clock").open("r+b") as file:
        return ctypes.c_double.from_buffer(mmap.mmap(file.fileno(), 0))


def digest_of(optimizer):
    import torch

    digest = hashlib.sha256()
    with torch._C._DisableTorchDispatch():
        for weight in (each for group in optimizer.param_groups for each in group["params"]):
            own = getattr(weight, "_local_tensor", weight).detach()
            digest.update(own.contiguous().view(torch.uint8).numpy())
    return digest.hexdigest()


def train_by_turns(options, pipe):
    """A step lasts from one update to the next. One more gives the weights' digest."""
    import orders
    from torch.optim import Adam

    before, after = orders_of(options.rounds)
    options.warm, options.review = WARM_STEPS, WARM_STEPS + len(before)
    steps, done, order, told = options.review + len(after) + 1, 0, "", {}
    if "REPLAYAUDIT_FOLDER" in os.environ:
        from replayaudit.torch.step.spending import Spending

        def tell(spending, *args, usual=Spending._tell):
            usual(spending, *args)
            plan, cost = spending._reviewed, spending._world.lineage.budget.cost
            told.setdefault("plan", (plan.percent, plan.sample_period, bool(plan.hashes)))
            told.setdefault("told", cost)

        Spending._tell = tell
        orders.only_on_order(lambda: order)
        orders.hurry_budget(options, lambda: order, shared_clock(options.output))

    # A hook on the step would keep replicas from voting on it, and so have it run twice.
    @functools.wraps(Adam.step)
    def step_and_wait(optimizer, *args, usual=Adam.step, **kwargs):
        nonlocal done, order
        loss, done = usual(optimizer, *args, **kwargs), done + 1
        if done >= WARM_STEPS:
            pipe.send(told | {"digest": done == steps and digest_of(optimizer)})
            order = pipe.recv()
        return loss

    Adam.step = step_and_wait
    sys.path += [str(ROOT / "examples"), str(ROOT / "tests/frameworks")]
    JOBS[options.jobs[0]][1](options.width, steps, options.output)


def start(stack, name, audited, options):
    from turns import Running

    job, (ranks, _) = Running(), JOBS[name]
    folder = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
    output = Path(stack.enter_context(folder))
    (output / "clock").write_bytes(bytes(ctypes.c_double()))
    job.frozen_s = shared_clock(output)
    command = [sys.executable, *["-m", "replayaudit.launch"] * (audited and "plain" not in name)]
    command += [__file__, name, f"--width={options.width}", f"--rounds={options.rounds}"]
    listener = stack.enter_context(socket.socket())  # It holds the port, for rank 0 to share.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("127.0.0.1", 0))
    host, port = listener.getsockname()
    env = {"MASTER_ADDR": host, "MASTER_PORT": port, "GLOO_SOCKET_IFNAME": "lo"}
    env |= {"WORLD_SIZE": ranks, "LOCAL_WORLD_SIZE": ranks, "OMP_NUM_THREADS": 1}
    # DeepSpeed compiles an extension, which other checkouts must not rebuild meanwhile.
    env["TORCH_EXTENSIONS_DIR"] = ROOT / ".venv/torch-extensions"
    if audited:
        env |= {"REPLAYAUDIT_HOST": "h{rank}", "REPLAYAUDIT_FOLDER": output / "audit"}
    log = stack.enter_context((output / "log").open("w"))
    for rank in range(ranks):
        mine, theirs = Pipe()
        place = env | {"RANK": rank, "LOCAL_RANK": rank}
        process = subprocess.Popen(
            [*command, f"--output={output}", f"--pipe={theirs.fileno()}"],
            env=os.environ | {key: str(value) for key, value in place.items()},
            stdout=log,
            stderr=log,
            pass_fds=[theirs.fileno()],
            process_group=0,
        )
        theirs.close()
        stack.callback(kill, process)
        job.pipes.append(mine)
        job.ranks.append(process)
    return job, output


def kill(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def answers(job, output):
    with suppress(EOFError, ConnectionError):
        if all(pipe.poll(PATIENCE_S) for pipe in job.pipes):
            return [pipe.recv() for pipe in job.pipes]
    sys.exit(f"the job failed:\n{(output / 'log').read_text()[-6000:]}")


def time_steps(name, options):
    """Gives both jobs' steps by phase, the audit's own account, and whether it kept a log."""
    from rank import Step
    from turns import take_turns

    with ExitStack() as stack:
        jobs = dict(start(stack, name, audited, options) for audited in (False, True))
        steps = {job: {} for job in jobs}
        for each in jobs.items():
            answers(*each)
        for phase, order in (each for part in orders_of(options.rounds) for each in part):
            for job, wall_s in zip(jobs, take_turns(list(jobs), order), strict=True):
                job.ran_s += wall_s
                answers(job, jobs[job])
                step = Step(wall_s, 0, 1, order == "sample", 0, None, 0, False, {})
                steps[job].setdefault(phase, []).append(step)
        for job in jobs:
            job.go()
        plain, audited = (answers(*each) for each in jobs.items())
        if any(a["digest"] != b["digest"] for a, b in zip(plain, audited, strict=True)):
            sys.exit(f"{name}: the audit changed the job's bits")
        logs = any(any(output.glob("**/replay-log/*/*")) for output in jobs.values())
        for job in jobs:
            job.go()
        for job, output in jobs.items():
            if any(rank.wait(PATIENCE_S) for rank in job.ranks):
                sys.exit(f"the job ended badly:\n{(output / 'log').read_text()[-6000:]}")
    return *steps.values(), audited[0], logs


def measure(name, options):
    from job import record
    from overhead import Costs
    from rank import EVERY_CHECK

    plain, audited, account, logs = time_steps(name, options)
    costs, plan = Costs(audited, plain, plain), account["plan"]
    results = {
        "step_s": round(mean(step.wall_s for step in plain["usual"]), 2),
        "all": costs.row(*EVERY_CHECK)["time"],
        "budget": (row := costs.row(*plan))["time"],
        "best round": row["best round"],
        "worst": row["worst"],
        "told": round(100 * account["told"], 1),
        "checksums": plan[0],
        "sample": round(costs.sample, 1),
        "log": int(logs),
    }
    print(f"{name}:", ", ".join(f"{key} {each}" for key, each in results.items()), flush=True)
    record(options, job=name, **results)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", default=list(JOBS), help=", ".join(JOBS))
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--rounds", type=int, default=3, help="how many steps of each kind")
    parser.add_argument("--out", type=Path, help="also append the results to this file, as JSON")
    parser.add_argument("--output", type=Path, default=argparse.SUPPRESS, help=argparse.SUPPRESS)
    parser.add_argument("--pipe", type=int, default=argparse.SUPPRESS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if "pipe" in options:
        train_by_turns(options, Connection(options.pipe))
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        for name in options.jobs:
            measure(name, options)
