"""Measures the replay log, and looking back against `verify`, on a small Llama.

    python bench/look_back.py log --width 256 --rows 2048
    python bench/look_back.py clear --ranks 64 --steps 2000 --verified 200

`log` runs the job with its log off and on by turns, and gives rank 0's processor time, bytes and
peak memory. `clear` runs it once, replays one rank's steps with one replayer and with eight, and
proves the same steps as `verify` does, or only the first of them, which is a lower bound for all.
Its times leave out starting Python and importing PyTorch.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import resource
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

from replayaudit.standin import llama
from replayaudit.torch import Audit
from replayaudit.torch.history.log_files import STRETCH_STEPS
from replayaudit.torch.lookback.posing import pose

FORK = multiprocessing.get_context("fork")


def worker(args: argparse.Namespace, root: Path, out: Path, rank: int, env: dict[str, str]) -> None:
    os.environ.update(env, RANK=str(rank), GLOO_SOCKET_IFNAME="lo")
    report = (out / f"{rank}.json").open("w")  # before any private view of the files
    pose()  # as the import of replayaudit.torch does, which a forked process has behind it
    torch.set_num_threads(1)
    torch.use_deterministic_algorithms(True)
    dist.init_process_group("gloo", f"file://{out}/store", rank=rank, world_size=args.ranks)
    model: Any = llama.model(args.width, args.layers, torch.float32)
    llama.wrap_layers(model.model.layers, compiled=False, recompute=True)
    if args.parallel == "ddp":
        model = torch.nn.parallel.DistributedDataParallel(model)
    else:
        for module in *model.model.layers, model:
            fully_shard(module, mp_policy=MixedPrecisionPolicy(torch.bfloat16, torch.float32))
    optimizer = torch.optim.AdamW(model.parameters(), 1.5e-4)
    marks = []
    with contextlib.suppress(SystemExit):
        every = args.verified or args.steps
        audit = Audit(model, optimizer, run="r", folder=root / "run", checkpoint_every=every)
        gradient = audit.gradient(lambda tokens: model(tokens, labels=tokens).loss.backward())
        for step in audit.steps(args.steps):
            marks.append(time.process_time())
            gradient(llama.batch(step, rank, args.rows // 128, 128))
            optimizer.step()
            optimizer.zero_grad()
    steps_s = [b - a for a, b in itertools.pairwise(marks[8:])] or [0]
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    json.dump([time.process_time(), statistics.median(steps_s), peak_mib], report)
    report.close()


def launch(args: argparse.Namespace, root: Path, count: int, **env: str) -> tuple[float, ...]:
    """Returns the time, all workers' processor time, and rank 0's step and peak memory."""
    out, began_s = Path(tempfile.mkdtemp(dir=root)), time.monotonic()
    env = {f"REPLAYAUDIT_{name}": value for name, value in env.items()}
    workers = [FORK.Process(target=worker, args=(args, root, out, r, env)) for r in range(count)]
    for each in workers:
        each.start()
    for each in workers:
        each.join()
    rows = [json.loads((out / f"{rank}.json").read_text()) for rank in range(count)]
    return time.monotonic() - began_s, sum(row[0] for row in rows), *rows[0][1:]


def measure_log(args: argparse.Namespace) -> None:
    for switch in ["off", "on"] * args.repeats:
        with tempfile.TemporaryDirectory() as name:
            root = Path(name)
            *_, step_s, peak_mib = launch(args, root, args.ranks, HOST="h{rank}", REPLAY_LOG=switch)
            size_bytes = sum(each.stat().st_size for each in root.glob("run/replay-log/rank-0/*"))
        print(
            f"log {switch:3}: {step_s * 1e3:.1f} ms and {size_bytes / args.steps / 1e3:.0f} kB a "
            f"step, and at most {peak_mib:.0f} MiB",
            flush=True,
        )


def look_back(args: argparse.Namespace, root: Path, replayers: int) -> tuple[float, ...]:
    shared = Path(tempfile.mkdtemp(dir=root))
    for name in "todo", "taken", "results":
        (shared / name).mkdir()
    order = {"folder": str(root / "run"), "chip": {"host": "h1"}, "rank": 1, "attempt": 1}
    (shared / "order.json").write_text(json.dumps(order | {"ranks": args.ranks}))
    for after in range(0, args.steps, STRETCH_STEPS):
        steps = {"attempt": 1, "after": after, "through": min(after + STRETCH_STEPS, args.steps)}
        (shared / "todo" / f"{args.steps - after:08}").write_text(json.dumps({"steps": steps}))
    times = launch(args, root, replayers, HOST="s{rank}", LOOK_BACK=str(shared))
    lines = (line for path in shared.glob("results/*") for line in path.read_text().splitlines())
    matched = {r["at"]["step"] for r in map(json.loads, lines) if r.get("comparedAllItLeft")}
    assert matched == set(range(1, args.steps + 1))
    return times[:2]


def measure_clearing(args: argparse.Namespace) -> None:
    def say(what: str, wall_s: float, cpu_s: float, step_s: float = 0, *_: float) -> None:
        usual = f"; rank 0's usual step took {step_s * 1e3:.0f} ms of that" * bool(step_s)
        print(f"{what}: {wall_s:.1f} s, and {cpu_s:.1f} s of processor time{usual}", flush=True)

    with tempfile.TemporaryDirectory() as name:
        root = (args.keep or Path(name)).absolute()
        if not (root / f"run/attempt-1-step-{args.steps}").exists():
            root.mkdir(exist_ok=True)
            say("the job", *launch(args, root, args.ranks, HOST="h{rank}", REPLAY_LOG="on"))
        for replayers in args.replayers * args.repeats:
            say(f"{replayers} replaying", *look_back(args, root, replayers))
        if args.verify:
            last = root / f"run/attempt-1-step-{args.verified or args.steps}"
            times = launch(args, root, args.ranks, HOST="v{rank}", VERIFY=str(last))
            say(f"verify of {last.name}", *times)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["log", "clear"])
    for name, default in {"ranks": 4, "steps": 64, "width": 64, "rows": 512, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--replayers", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--verify", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--verified", type=int, help="the steps to prove, if not all")
    parser.add_argument("--layers", type=int, default=2)
    parser.add_argument("--parallel", choices=["fsdp", "ddp"], default="fsdp")
    parser.add_argument(
        "--keep", type=Path, help="a folder for the job, which a later `clear` reuses"
    )
    args = parser.parse_args()
    llama.model(8, 1, torch.float32)  # It imports the rest of Transformers.
    measure_log(args) if args.what == "log" else measure_clearing(args)


if __name__ == "__main__":
    main()
