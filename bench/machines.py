"""The audit's overhead with one stand-in worker on each of several machines; see docs/scale.md.

    machines.py run --slot I --hosts N --coordinator H:P --service A,B,C --folder DIR --save FILE
    machines.py report FILE... --plot FILE.svg

Start `run` on every machine. It trains with and without the audit in turn, and times each step.
The machines need no common storage, so no checkpoint falls in the timed steps.
"""

import argparse
import itertools
import json
import os
import socket
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean, median

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from replayaudit.files import write_file
from replayaudit.sampling import MAX_WINDOW_STEPS, Sampling
from standin.config import Config
from standin.exchange import Butterfly
from standin.worker import FINISHED, Host, Worker

MICRO_BATCHES = 4
NEVER = 1_000_000


def key_that_samples(step: int) -> bytes:
    """Every machine finds the same key, with which the window's one sampled replay is in `step`."""
    keys = (number.to_bytes(16, "little") for number in itertools.count())
    return next(key for key in keys if Sampling(key, MICRO_BATCHES, 0, NEVER).at(step))


def train(args: argparse.Namespace, number: int, audit: str) -> dict:
    ends, exchanges, states, exchange = [], [], [], Butterfly.exchange

    def timed(*arguments):
        start = time.monotonic()
        total = exchange(*arguments)
        exchanges.append(time.monotonic() - start)
        return total

    def hear(line: dict) -> None:
        if line["kind"] == "step":
            ends.append(time.monotonic())
        elif line["kind"] in ("alarm", "finished"):
            states.append(line.get("sha256", "an alarm"))

    Butterfly.exchange = timed
    name, _, port = args.coordinator.rpartition(":")
    run_id = f"machines-{args.hosts}-{number}-{audit}"
    folder = args.folder / run_id
    folder.mkdir(parents=True, exist_ok=True)
    write_file(folder / "key", key_that_samples(args.steps))
    config = Config(
        id=run_id,
        hosts=args.hosts,
        steps=args.steps,
        micro_batches=MICRO_BATCHES,
        width=args.width,
        rows=args.rows,
        model_seed=2,
        features=["momentum"],
        audit=audit,
        checkpoint_every=NEVER,
        on_worker_loss="resume_recommended",
        folder=str(folder),
    )
    host = Host(
        name=f"h{args.slot}",
        slot=args.slot,
        coordinator=(socket.gethostbyname(name), int(port)),
        spool=args.folder / f"spool-{args.slot}",
        service=args.service,
    )
    if Worker(config, host, 0, hear).run() != FINISHED:
        raise RuntimeError("a peer was lost")
    steps_s = [after - before for before, after in itertools.pairwise(ends)]  # without the first
    run = {"hosts": args.hosts, "round": number, "audit": audit}
    return run | {"steps_s": steps_s, "exchange_s": median(exchanges[1:]), "states": states}


def run(args: argparse.Namespace) -> None:
    for number in range(1, args.rounds + 1):
        for audit in ("off", "full")[:: 1 if number % 2 else -1]:
            with ProcessPoolExecutor(1) as fresh:
                result = fresh.submit(train, args, number, audit).result()
            with args.save.open("a") as file:
                print(json.dumps(result), file=file)


def summarize(results: list[dict]) -> dict:
    timed = {(r["round"], r["audit"]): r["steps_s"] for r in results if r["steps_s"]}
    rounds = [n for n, audit in timed if audit == "full" and (n, "off") in timed]
    overheads, shares = [], []
    for n in rounds:
        *usual, sampled = timed[n, "full"]
        window_s = (MAX_WINDOW_STEPS - 1) * mean(usual) + sampled
        overheads.append(100 * (window_s / (MAX_WINDOW_STEPS * mean(timed[n, "off"])) - 1))
        # Whoever comes last to the exchange waits for nobody.
        waits = [r["exchange_s"] for r in results if (r["round"], r["audit"]) == (n, "off")]
        shares.append(100 * min(waits) / median(timed[n, "off"]))
    if len({state for r in results for state in r["states"]}) != 1:
        raise SystemExit("an alarm was raised, or the final states differ")
    step_s = median(mean(timed[n, "off"]) for n in rounds)
    return {"overheads": overheads, "exchange": median(shares), "step_s": step_s}


def plot(sizes: dict[int, dict]) -> str:
    values = [0, 6, *(percent for size in sizes.values() for percent in size["overheads"])]

    def y(percent: float) -> float:
        return round(230 - 190 * (percent - min(values)) / (max(values) - min(values)), 1)

    parts = ['<rect width="560" height="290" fill="white"/>']
    parts.append('<text x="280" y="20">Time that the audit adds; a dot for each round</text>')
    for percent, colour in (0, "gray"), (5, "red"):
        parts.append(f'<path d="M50 {y(percent)}H550" stroke="{colour}"/>')
        parts.append(f'<text x="25" y="{y(percent) + 4}">{percent}%</text>')
    for i, (hosts, size) in enumerate(sizes.items()):
        x, middle = 50 + 500 * (2 * i + 1) // (2 * len(sizes)), median(size["overheads"])
        parts += [f'<circle cx="{x}" cy="{y(p)}" r="4" fill="teal"/>' for p in size["overheads"]]
        parts.append(f'<path d="M{x - 18} {y(middle)}h36" stroke="black" stroke-width="2"/>')
        parts.append(f'<text x="{x + 42}" y="{y(middle) + 4}">{middle:.1f}%</text>')
        parts.append(f'<text x="{x}" y="256">{hosts} machines</text>')
        parts.append(f'<text x="{x}" y="274">exchange: {size["exchange"]:.0f}% of a step</text>')
    style = 'font-family="sans-serif" font-size="13" text-anchor="middle"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="560" height="290" {style}>'
    return "\n".join([head, *parts, "</svg>\n"])


def report(args: argparse.Namespace) -> None:
    by_size = defaultdict(list)
    for path in args.files:
        for result in map(json.loads, path.read_text().splitlines()):
            by_size[result["hosts"]].append(result)
    sizes = {hosts: summarize(results) for hosts, results in sorted(by_size.items())}
    for hosts, size in sizes.items():
        rounds = ", ".join(f"{percent:.1f}" for percent in size["overheads"])
        print(
            f"{hosts} machines: overhead {median(size['overheads']):.1f}% (rounds: {rounds}); "
            f"a step takes {size['step_s']:.1f} s, and the exchange {size['exchange']:.0f}% of it"
        )
    if args.plot:
        args.plot.write_text(plot(sizes))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    running, reporting = commands.add_parser("run"), commands.add_parser("report")
    running.set_defaults(command=run)
    running.add_argument("--slot", type=int, required=True, help="this machine's place, from 0")
    running.add_argument("--hosts", type=int, required=True)
    running.add_argument("--coordinator", required=True, help="HOST:PORT at which slot 0 listens")
    running.add_argument("--service", required=True, help="the service's nodes")
    running.add_argument("--save", type=Path, required=True, help="append the figures here")
    running.add_argument("--folder", type=Path, required=True, help="new, and named alike on all")
    for name, default in ("rounds", 4), ("steps", 8), ("width", 4096), ("rows", 1024):
        running.add_argument(f"--{name}", type=int, default=default)
    reporting.set_defaults(command=report)
    reporting.add_argument("files", type=Path, nargs="+", help="what every machine saved")
    reporting.add_argument("--plot", type=Path)
    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
