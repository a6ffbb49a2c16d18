"""What waiting at the tally costs the stand-in. See journal/reading-the-tally-late.md.

One machine poses as many. The model is tiny, and each product sleeps for as long as a large one
would take, so the figures hardly depend on the cores. Every message is delayed, and ranks leave the
exchange at uneven times. The same seed gives every variant the same delays:

    off     unaudited
    waits   audited, and idle at the tally
    ahead   audited, as shipped
"""

import argparse
import json
import multiprocessing
import random
import tempfile
import time
from pathlib import Path

from replayaudit.standin import worker
from replayaudit.standin.chip import Chip
from replayaudit.standin.config import Config
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.local import free_address
from replayaudit.standin.model import Model

FORK = multiprocessing.get_context("fork")
VARIANTS = "off", "waits", "ahead"


def slow_down(options: argparse.Namespace, seed: str) -> None:
    product, exchange, swap = Chip.product, Butterfly.exchange, Butterfly._swap

    def slow_product(*arguments: object) -> None:
        time.sleep(options.product_ms / 1000)
        product(*arguments)

    def uneven_exchange(group: Butterfly, step: int, values: object) -> object:
        draws = random.Random(f"{seed} {step}")
        time.sleep(draws.expovariate(1) * options.uneven_gradients_ms / 1000)
        total = exchange(group, step, values)
        time.sleep(draws.expovariate(1) * options.uneven_exchange_ms / 1000)
        return total

    def late_swap(group: Butterfly, phase: int, outgoing: dict, incoming: dict) -> None:
        swap(group, phase, outgoing, incoming)
        time.sleep(bool(incoming) * options.delay_ms / 1000)

    Chip.product, Butterfly.exchange, Butterfly._swap = slow_product, uneven_exchange, late_swap


def train(
    options: argparse.Namespace, variant: str, seed: int, config: Config, host: worker.Host
) -> None:
    def keep(line: worker.Line) -> None:
        if line["kind"] in ("finished", "alarm"):
            Path(config.folder, line["kind"]).write_text(json.dumps(line))

    slow_down(options, f"{seed} {host.slot}")
    worker.COARSE_TERMS = 0
    if variant == "waits":
        Model.work_ahead = lambda _model: False
    raise SystemExit(worker.Worker(config, host, 0, keep).run())


def run(options: argparse.Namespace, variant: str, seed: int) -> dict:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        (folder := Path(name, "run")).mkdir()
        (folder / "key").write_bytes(random.Random(seed).randbytes(16))
        config = Config(
            hosts=options.ranks,
            steps=options.steps,
            checkpoint_every=options.steps + 1,
            audit="off" if variant == "off" else "full",
            folder=str(folder),
        )
        coordinator, ranks = free_address(), []
        for slot in range(options.ranks):
            spool = Path(name, f"spool-{slot}")
            host = worker.Host(name=f"h{slot}", slot=slot, coordinator=coordinator, spool=spool)
            ranks.append(FORK.Process(target=train, args=(options, variant, seed, config, host)))
            ranks[-1].start()
        for each in ranks:
            each.join()
        if any(each.exitcode for each in ranks) or (folder / "alarm").exists():
            raise SystemExit(f"{variant}: a rank failed, or raised an alarm")
        return json.loads((folder / "finished").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--product-ms", type=float, default=40, help="a step has 20")
    parser.add_argument("--delay-ms", type=float, default=1, help="of each message")
    parser.add_argument("--uneven-exchange-ms", type=float, default=15, help="the mean lateness")
    parser.add_argument("--uneven-gradients-ms", type=float, default=15, help="the mean lateness")
    options = parser.parse_args()
    for seed in range(1, options.rounds + 1):
        ends = {each: run(options, each, seed) for each in VARIANTS[:: 1 if seed % 2 else -1]}
        if len({each["sha256"] for each in ends.values()}) > 1:
            raise SystemExit("the variants reached different weights")
        off_s = ends["off"]["wall_s"]
        added = (f"{v} {100 * (ends[v]['wall_s'] / off_s - 1):+.1f}%" for v in VARIANTS[1:])
        print(f"round {seed}: {1000 * off_s / options.steps:.0f} ms a step,", ", ".join(added))


if __name__ == "__main__":
    main()
