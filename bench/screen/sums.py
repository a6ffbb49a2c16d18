"""Compares the checksums of float32 sums with twins: their cost, and their room for rounding.

The gradients are those of a small Llama, as it learns from this project's documents.
"""

import re
import tempfile
import time
import zlib
from functools import reduce
from pathlib import Path

import torch
import torch.distributed as dist

from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.kernels.block_sums import block_sums
from replayaudit.torch.screen.exchange import Exchange
from replayaudit.torch.screen.sum_checksums import limits

CPU, LENGTH, VOCABULARY = torch.device("cpu"), 1 << 25, 4096


def time_sums(rank, store):
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=2)
    torch.set_num_threads(1)
    overrides, terms, result = Overrides(CPU), torch.randn(LENGTH), torch.empty(LENGTH // 2)
    times = {way: [] for way in ("unchecked", "checksums", "checksums and twin")}
    for way in list(times) * 6:
        exchange = Exchange(CPU)
        exchange.sums_twice, exchange.always_twins, exchange.sums.step = True, "twin" in way, 1
        dist.barrier()
        start_s = time.perf_counter()
        overrides.listen(None if way == "unchecked" else exchange.on_call)
        dist.reduce_scatter_tensor(result, terms)
        overrides.listen(None)
        assert not (exchange.wrong_sums()[0] or exchange.has_inexact_sum())
        times[way].append(round(1000 * (time.perf_counter() - start_s)))
    for way, each in times.items() if rank == 0 else ():
        print(f"a reduce-scatter of {terms.nbytes >> 20} MiB, {way}: {each[1:]} ms", flush=True)


def used_of_limit(gradients):
    """The most that any block uses of the usual limit, if a ring adds them."""

    def add(so_far, terms):
        return so_far[0] + terms, so_far[1] + block_sums(terms, 1, len(terms)), so_far[2] + 1

    total, expected, ranks = reduce(add, gradients, (0, 0, 0))
    found = block_sums(total, 1, len(total))
    return float(((expected - found)[:, 0].abs() / limits(expected, found, ranks, True)).max())


def try_real_gradients():
    from transformers import LlamaConfig, LlamaForCausalLM

    pages = sorted(Path(__file__).parents[2].glob("docs/*.md"))
    words = re.findall(r"\w+|\S", " ".join(each.read_text() for each in pages))
    tokens = torch.tensor([zlib.crc32(each.encode()) % VOCABULARY for each in words])
    sizes = {"hidden_size": 64, "intermediate_size": 192, "num_hidden_layers": 2}
    model = LlamaForCausalLM(LlamaConfig(vocab_size=VOCABULARY, num_attention_heads=2, **sizes))
    optimizer = torch.optim.AdamW(model.parameters(), 3e-3)

    def gradient(rows):
        batch = tokens[torch.randint(len(tokens) - 32, (rows, 1)) + torch.arange(32)]
        model.zero_grad()
        model(batch, labels=batch).loss.backward()
        return torch.cat([each.grad.view(-1) for each in model.parameters()])

    for _ in range(600):
        gradient(8)
        optimizer.step()
    for ranks, sums in (2, 200), (8, 50), (64, 6), (4096, 1):
        real = max(used_of_limit(gradient(1) for _ in range(ranks)) for _ in range(sums))
        seen = torch.randn(1 << 16)
        lost = used_of_limit(seen * (-3e-8 if rank else 1) for rank in range(ranks))
        print(f"{ranks} ranks use {real:.3f} of the limit, and {lost:.2f} if tiny terms are lost")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.spawn(time_sums, (f"{folder}/store",), 2)
    torch.set_num_threads(1)
    try_real_gradients()
