"""Does a Llama learn as well with int8 linear layers as in bfloat16?

The two runs of a pair share their first weights and every batch. Both keep float32 master weights
and compute all else in bfloat16. The text is the source of Python's standard library, a byte to a
token. It fails if the int8 run's held-out loss is over 1% worse in any pair.
"""

import argparse
import math
import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import torch
from job import record

from replayaudit.standin import llama
from replayaudit.torch import int8

LIMIT = 0.01
PAGE_BYTES, PAGES_TO_ONE_HELD_OUT = 4096, 40


def passages(length):
    """Those to train on, and those held out. Whole pages are held out, from all over the text."""
    text = b"".join(path.read_bytes() for path in sorted(Path(os.__file__).parent.glob("*.py")))
    pages = torch.tensor(list(text[: len(text) - len(text) % PAGE_BYTES])).view(-1, PAGE_BYTES)
    held_out = torch.arange(len(pages)) % PAGES_TO_ONE_HELD_OUT == 0
    return pages[~held_out].view(-1, length), pages[held_out].view(-1, length)


def train(options, seed, arithmetic):
    """Returns the held-out loss, in the arithmetic that it was trained in."""
    torch.set_num_threads(1)
    training, held_out = passages(options.length)
    experts = llama.EXPERTS * (options.model == "moe")
    model = llama.model(options.width, options.layers, torch.float32, seed, experts).train()
    if arithmetic in ("int8", "rotated"):
        int8.convert(model, rotate=arithmetic == "rotated")
    for layer in model.model.layers:
        layer.compile(dynamic=False)
    optimizer = torch.optim.AdamW(model.parameters(), options.rate, (0.9, 0.95), fused=True)
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, partial(share_of_rate, options.steps))

    @torch.autocast("cpu", torch.bfloat16, enabled=arithmetic != "float32")
    def loss(tokens):
        return model(tokens, labels=tokens).loss

    order, losses = torch.randperm(len(training)), []
    for step in range(options.steps):
        places = torch.arange(step * options.rows, (step + 1) * options.rows) % len(order)
        value = loss(training[order[places]])
        value.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
        losses.append(value.item())
        if len(losses) % 100 == 0:
            progress = f"loss {sum(losses[-100:]) / 100:.4f}, {time.process_time():.0f} s"
            print(f"  seed {seed}, {arithmetic}, step {len(losses)}: {progress}", flush=True)
    with torch.no_grad():
        batches = held_out[: len(held_out) - len(held_out) % options.rows].split(options.rows)
        return sum(loss(tokens).item() for tokens in batches) / len(batches)


def share_of_rate(steps, step):
    """A warm-up, and then a cosine down to a tenth."""
    return min(10 * (step + 1) / steps, 0.55 + 0.45 * math.cos(math.pi * step / steps))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="dense", choices=["dense", "moe"])
    parser.add_argument(
        "--arithmetic",
        default="int8",
        choices=["int8", "rotated", "float32"],
        help="float32 shows how far apart any two arithmetics end",
    )
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--rows", type=int, default=8)
    parser.add_argument("--length", type=int, default=256)
    parser.add_argument("--rate", type=float, default=1e-3)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--out", type=Path, help="also append the results to this file, as JSON")
    options, worst = parser.parse_args(), -math.inf
    with ProcessPoolExecutor(6, multiprocessing.get_context("spawn")) as pool:
        pairs = {
            seed: [
                pool.submit(train, options, seed, each) for each in ("bfloat16", options.arithmetic)
            ]
            for seed in options.seeds
        }
        for seed, pair in pairs.items():
            base, found = (run.result() for run in pair)
            worst = max(worst, found / base - 1)
            print(f"seed {seed}: bfloat16 {base:.4f}, against {found:.4f}, {found / base - 1:+.2%}")
            record(options, seed=seed, bfloat16=base, found=found)
    sys.exit(worst > LIMIT)
