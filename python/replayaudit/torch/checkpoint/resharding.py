"""Loads one of the audit's own checkpoints into a job that has another number of ranks.

Weights and the optimizer's state are cut anew. Each rank takes the rest, such as its buffers and
`extra`, from the rank that had its number, and a new rank from that number modulo the old count.
What cannot be cut anew without losing part of it is refused.

The state's fingerprint depends on the sharding, so the first tally cannot compare it with the
checkpoint's. Each piece is compared here instead, with the fingerprint that the ranks voted on.
The result depends only on the files and the job, so a verifier gets the same.
"""

import functools
import logging
import random
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.distributed.tensor import DTensor
from torch.utils.data import DataLoader

from replayaudit.digest import draw
from replayaudit.group.world import World
from replayaudit.torch.checkpoint import copies, shards, staging
from replayaudit.torch.checkpoint.shards import Record
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.state import formats, layouts
from replayaudit.torch.state.training import (
    TRIES,
    State,
    fingerprint_of,
    first_difference,
    leaves_of,
)

log = logging.getLogger("replayaudit")


def own_generators(world: World, state: State) -> set[str]:
    """The random generators that the script seeded by rank, or not at all. All ranks call it."""
    mine = {name: fingerprint_of(each) for name, each in _generators(state.rng_state()).items()}
    sums = world.tally.take(**mine)
    return {name for name, each in mine.items() if not world.tally.unanimous(sums[name], each)}


def load(
    rank: int,
    state: State,
    path: Path,
    ranks: int,
    read: Callable[[int], Any],
    own: set[str],
    check_data: bool,
) -> None:
    """Loads a checkpoint of `ranks` ranks. Raises ValueError if that would lose any of its state.

    `read` gives an old rank's small state, its tensors' sources and its layout. `own` is the result
    of `own_generators`. Without `check_data`, it may lose the position in the data.
    """
    small_state, sources, layout = read(rank % ranks)
    neighbours = read((rank + 1) % ranks)[0]
    if private := [name for name, (_, shared, *_) in sources.items() if not shared]:
        raise ValueError(f"each rank has its own {private[0]}")
    if check_data:
        _check_loaders(state, small_state["extra"], neighbours["extra"])
    _check_small_state(rank, state, small_state, neighbours)
    if rank >= ranks:
        mine, theirs = (_generators(each["chance"]) for each in (small_state, neighbours))
        own = own | {n for n in mine if fingerprint_of(mine[n]) != fingerprint_of(theirs[n])}
        _seed_anew(small_state["chance"], own, rank, state.device)
    weights = [each for each in state.parameters.values() if isinstance(each, DTensor)]
    forms = list({id(form): form for form in map(layouts.describe, weights)}.values())
    state.set_layout(_cut_anew(layout, forms))
    tensors = state.tensors()
    if unknown := tensors.keys() ^ sources.keys():
        raise ValueError(f"it and this job do not both have {min(unknown)}")
    _load_tensors(path, rank, tensors, state.device)
    small_state["gradients"] = _cut_anew(small_state["gradients"], forms)
    state.set_small_state(small_state)


def _check_loaders(state: State, mine: dict[str, Any], neighbours: dict[str, Any]) -> None:
    """A `DataLoader` counts its own rank's batches, even where all ranks have the same count."""
    for name, each in state.extra.items():
        gives_data = isinstance(each, Iterable) and not isinstance(each, Mapping | torch.nn.Module)
        differs = gives_data and first_difference(mine.get(name, {}), neighbours.get(name, {}))
        if differs or isinstance(each, DataLoader):
            raise ValueError(
                f"extra[{name!r}] has one rank's position in the data, so some of the data would "
                "be skipped or repeated. To accept that, set REPLAYAUDIT_CHECK_DATA=0"
            )


def _check_small_state(
    rank: int, state: State, small_state: dict[str, Any], neighbours: dict[str, Any]
) -> None:
    if any(values for _, values in small_state["gradients"].values()):
        raise ValueError("each rank has gradients that no update has used yet")
    mine, theirs = (
        dict(leaves_of("", {name: each[name] for name in ("extra", "modules", "helpers")}))
        for each in (small_state, neighbours)
    )
    differing = [n for n in mine if fingerprint_of(mine[n]) != fingerprint_of(theirs.get(n))]
    is_sharded = any(isinstance(each, DTensor) for each in state.parameters.values())
    for name, value in (mine | state.buffers()).items():
        # It may be an average of the weights, kept as plain shards.
        floats = isinstance(value, Tensor) and value.is_floating_point() and value.dim() > 0
        if isinstance(value, DTensor) or (floats and is_sharded and name in differing):
            raise ValueError(f"each rank has saved its own part of {name}")
    if differing and rank == 0:
        log.warning(
            "replayaudit: each rank had its own %s, which is not dealt out anew. If that is a "
            "position in the data, some of this epoch may be skipped or repeated",
            differing[0],
        )


def _generators(chance: dict[str, Any]) -> dict[str, Any]:
    return {"python": chance["python"], "numpy": chance["numpy"], **chance["torch"]}


def _seed_anew(chance: dict[str, Any], names: set[str], rank: int, device: torch.device) -> None:
    """Keeps a new rank from drawing the same numbers as the rank whose state it has taken."""
    for name in names:
        seed = draw(rank, fingerprint_of(_generators(chance)[name])) % 2**32
        if name == "python":
            chance[name] = random.Random(seed).getstate()
        elif name == "numpy":
            chance[name] = np.random.RandomState(seed).get_state()
        else:
            generator = torch.Generator("cpu" if name == "cpu" else device)
            chance["torch"][name] = generator.manual_seed(seed).get_state()


def _cut_anew(value: Any, weights: list[dict[str, Any]]) -> Any:
    """Gives each sharded tensor that `value` describes the shard of a weight of its shape."""
    if not layouts.is_description(value):
        if isinstance(value, dict):
            return {key: _cut_anew(each, weights) for key, each in value.items()}
        if type(value) in (list, tuple):
            return type(value)(_cut_anew(each, weights) for each in value)
        return value
    if "placed" not in value:
        return value
    alike = [each for each in weights if each["shape"] == value["shape"]]
    alike = [each for each in alike if each["placed"] == value["placed"]] or alike
    if not alike and all(each.is_replicate() for each in value["placed"]):
        return value
    ways = {repr((each["placed"], each["local"]["shape"])) for each in alike}
    if len(ways) != 1 or "parts" in value["local"]:
        raise ValueError(f"it is not known how to shard its tensor of shape {value['shape']}")
    part = {key: alike[0]["local"][key] for key in ("shape", "strides")}
    return value | {"placed": alike[0]["placed"], "local": value["local"] | part}


def _load_tensors(path: Path, rank: int, tensors: dict[str, Tensor], device: torch.device) -> None:
    """Reads only the files that hold some of this rank's part."""
    listing = formats.read_metadata(path)
    files = {
        (i.fqn, *i.offset): Path(at.relative_path).name for i, at in listing.storage_data.items()
    }

    @functools.cache
    def records_in(file_name: str) -> dict[str, Record]:
        with (path / file_name).open("rb") as file:
            return {record.key: record for record in shards.read_index(file).records}

    for name, mine in copies.chunks_of(tensors, rank).items():
        entry, part, filled = listing.state_dict_metadata[name], local(tensors[name]).detach(), 0
        saved = list(entry.size), entry.properties.dtype, mine.sizes
        if saved != (mine.whole, part.dtype, list(part.shape)):
            raise ValueError(f"its {name} has another shape or type")
        for chunk in entry.chunks:
            if overlap := formats.overlap(mine.offsets, mine.sizes, chunk):
                file_name = files[name, *chunk.offsets]
                record = records_in(file_name)[name]
                if (record.offsets, record.sizes) != (list(chunk.offsets), list(chunk.sizes)):
                    raise ValueError(f"its files differ on where {name} lies; start again")
                _copy_piece(path / file_name, record, overlap[1], part[overlap[0]], device)
                filled += part[overlap[0]].numel()
        if filled != part.numel():
            raise ValueError(f"its parts of {name} do not fit together")


def _copy_piece(
    source: Path, record: Record, piece: tuple[slice, ...], into: Tensor, device: torch.device
) -> None:
    for _ in range(TRIES):
        with source.open("rb") as file:
            values = shards.read(file, record)
        into.copy_(values[piece])
        copied, meant = (fingerprint_of(each) for each in (into.cpu(), values[piece]))
        found = staging.fingerprint_on(values.device if record.on_cpu else device, values)
        if (copied, found) == (meant, record.fingerprint):
            return
    raise ValueError(f"this rank cannot load {record.key} as it was voted on; start again")
