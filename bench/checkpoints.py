"""What a checkpoint and a restart cost one rank, as the job grows.

python bench/checkpoints.py ranks 4 16 64   real processes, each holding the same number of bytes
python bench/checkpoints.py llama           rank 0 of Llama 3 70B on 4,096 ranks, with real shards
python bench/checkpoints.py llama --all     also all ranks' `.metadata`, read by plain PyTorch
"""

import argparse
import multiprocessing
import os
import resource
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.side_channel import FAN_OUT
from replayaudit.standin import gloo
from replayaudit.standin.local import free_address
from replayaudit.torch import Audit
from replayaudit.torch.check.fingerprint import fingerprint, local
from replayaudit.torch.checkpoint import copies, metadata, saving, shards
from replayaudit.torch.checkpoint.state import State

LLAMA_RANKS, TREE_DEPTH = 4096, 4


def cost(work: Callable[[], Any]) -> list[float]:
    """Processor seconds, and megabytes read from files and written to them."""

    def now() -> list[float]:
        io = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
        return [time.process_time(), int(io["rchar"]) / 1e6, int(io["wchar"]) / 1e6]

    before = now()
    work()
    return [after - each for after, each in zip(now(), before, strict=True)]


def stepped(model: nn.Module) -> State:
    optimizer = torch.optim.AdamW(model.parameters())
    for weight in model.parameters():
        local(weight).detach().normal_()
        weight.grad = torch.ones_like(weight)
    optimizer.step()
    optimizer.zero_grad()
    return State([model], [optimizer], {})


def one_rank(ranks: int, coordinator: Any, root: Path, rank: int) -> dict[str, list[float]]:
    os.environ |= {"REPLAYAUDIT_HOST": "h{rank}", "REPLAYAUDIT_SPOOL": str(root / "spools")}
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, ranks)
    tiny = DistributedDataParallel(nn.Linear(1, 1))
    world = Audit(tiny, torch.optim.SGD(tiny.parameters()), run="r", folder=root / "run")._world
    with torch.device("meta"):
        model = nn.Sequential(*(nn.Linear(1024, 16 * ranks, bias=False) for _ in range(100)))
    state = stepped(fully_shard(model).to_empty(device="cpu"))
    held, rest = [fingerprint(each) for each in state.tensors().values()], state.small_state()

    fetched, fetch = [], world.side_channel.fetch

    def counted(*args: Any) -> bytes:
        fetched.append(len(value := fetch(*args)))
        return value

    costs = {}
    with patch.object(world.side_channel, "fetch", counted):
        for name, work in {
            "warm-up": partial(saving.save, world, state, held, rest, root / "first", False),
            "checkpoint": partial(saving.save, world, state, held, rest, root / "second", False),
            "restart": partial(saving.load, world, state, root / "second"),
        }.items():
            fetched.clear()
            costs[name] = [*cost(work), sum(fetched) / 1e6]
    dist.barrier()
    return costs


def real_ranks(counts: list[int]) -> None:
    print("median (largest) over the ranks: processor s; MB read; MB written; MB from peers")
    for ranks in counts:
        context = multiprocessing.get_context("fork")
        with tempfile.TemporaryDirectory() as root, context.Pool(ranks) as pool:
            costs = pool.map(partial(one_rank, ranks, free_address(), Path(root)), range(ranks), 1)
        for name in "checkpoint", "restart":
            columns = zip(*(each[name] for each in costs), strict=True)
            cells = (f"{statistics.median(c):.2f} ({max(c):.2f})" for c in columns)
            print(f"{ranks:3} ranks, {name:10}", *cells, sep="   ")


def llama_shards() -> State:
    from torch.testing._internal.distributed.fake_pg import FakeStore
    from transformers import LlamaConfig, LlamaForCausalLM

    dist.init_process_group("fake", rank=0, world_size=LLAMA_RANKS, store=FakeStore())
    sizes = {"hidden_size": 8192, "intermediate_size": 28672, "vocab_size": 128256}
    shape = {"num_hidden_layers": 80, "num_attention_heads": 64, "num_key_value_heads": 8}
    with torch.device("meta"):
        model = LlamaForCausalLM(LlamaConfig.from_dict(sizes | shape))
    mesh = init_device_mesh("cpu", (LLAMA_RANKS,))
    for module in *model.model.layers, model:
        fully_shard(module, mesh=mesh)
    return stepped(model.to_empty(device="cpu"))


def lone_world() -> Any:
    """Rank 0 reads its own file back, and does the merging of every level of the tree itself."""

    def all_reduce(item: bytes, merge: Callable[[list[bytes]], bytes] = b"".join) -> bytes:
        for _ in range(TREE_DEPTH if merge is copies._merge else 0):
            item = merge([item] * (FAN_OUT + 1))
        return item

    return SimpleNamespace(
        rank=0,
        chip=Chip(),
        lineage=Lineage(),
        group=SimpleNamespace(size=LLAMA_RANKS),
        side_channel=SimpleNamespace(rank=0, all_reduce=all_reduce, barrier=lambda: None),
        tally=SimpleNamespace(take=dict),
        roster=SimpleNamespace(audited_by=lambda *_: 0, chips=[Chip()]),
    )


def llama(all_ranks: bool) -> None:
    torch.set_num_threads(1)
    state, world = llama_shards(), lone_world()
    tensors, rest = state.tensors(), state.small_state()
    print(f"{len(tensors)} tensors, {sum(local(t).nbytes for t in tensors.values()) / 1e6:.0f} MB")
    for method in state.tensors, state.replicated, state.small_state, state.rng_state:
        seconds = statistics.median(cost(method)[0] for _ in range(21))
        print(f"State.{method.__name__}: {1e3 * seconds:.1f} ms")
    held, made = [fingerprint(each) for each in tensors.values()], list[Any]()
    with tempfile.TemporaryDirectory() as root:
        path = Path(root)
        phases: dict[str, Callable[[], Any]] = {
            "plan": lambda: saving._plan(world, state, held, rest),
            "write": lambda: saving._write(world, path, *made[0]),
            "read back": lambda: saving._read_back(world, state.device, path, made[0][0], made[1]),
            "restart: check": lambda: saving._find_damage(world, path),
            "restart: load": lambda: saving._load(world, state, path),
        }
        for name, work in phases.items():
            spent = cost(lambda work=work: made.append(work()))  # type: ignore[misc]
            print(name, "{:.2f} s, {:.0f} MB read, {:.0f} MB written".format(*spent), sep=": ")
        assert all(file.matches for file in made[2]) and not made[3] and not made[4][1]
        if all_ranks:
            all_metadata(path, made[0][0].shared)


def slot_of(shared: Any, records: list[shards.Record], rank: int) -> bytes:
    """Another rank's entries, from rank 0's records: the same tensors, at its own rows."""
    mine = [records[0]._replace(key=f"rank.{rank}")]
    for record in records[1:]:
        if record.sizes and record.sizes != shared[record.key][1]:
            start = rank * record.sizes[0]
            if (rows := min(record.sizes[0], shared[record.key][1][0] - start)) > 0:
                offsets, sizes = [start, *record.offsets[1:]], [rows, *record.sizes[1:]]
                mine.append(record._replace(offsets=offsets, sizes=sizes))
    return metadata.entries(rank, shared, mine if rank else records)


def all_metadata(path: Path, shared: Any) -> None:
    with open(path / shards.file_name(0), "rb") as file:
        make = partial(slot_of, shared, shards.read_index(file).records)
    with ProcessPoolExecutor(3) as pool:
        entries = list(pool.map(make, range(LLAMA_RANKS), chunksize=64))
    first, *others = map(metadata.slot_bytes, entries)
    slots = metadata.Slots(LLAMA_RANKS, first, max(others))
    for rank in range(LLAMA_RANKS):
        metadata.write(path, slots, rank, entries[rank])
    print(f".metadata: {slots.start(LLAMA_RANKS) / 1e6:.0f} MB, in slots of {max(others)} bytes")
    del entries
    start = time.process_time()
    stored: Any = dcp.FileSystemReader(path).read_metadata()
    seconds, peak = time.process_time() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    for name, (_, shape) in shared.items():
        covered = sum(chunk.sizes.numel() for chunk in stored.state_dict_metadata[name].chunks)
        assert covered == torch.Size(shape).numel(), name
    count = len(stored.storage_data)
    print(f"plain PyTorch reads its {count} chunks in {seconds:.0f} s and {peak / 1e6:.1f} GB")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["ranks", "llama"])
    parser.add_argument("counts", nargs="*", type=int, default=[4, 16])
    parser.add_argument("--all", action="store_true")
    options = parser.parse_args()
    real_ranks(options.counts) if options.what == "ranks" else llama(options.all)
