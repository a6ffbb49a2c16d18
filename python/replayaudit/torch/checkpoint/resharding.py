"""Loads one of the audit's own checkpoints into a job that has another number of ranks.

Weights and the optimizer's state are cut anew. Each rank takes the rest, such as its buffers and
`extra`, from the rank that had its number, and a new rank from that number modulo the old count.
What cannot be dealt out without losing a part of it is refused.

The state's fingerprint depends on the sharding, so the first tally cannot compare it with the
checkpoint's. Each piece is compared instead with the fingerprint that the ranks voted on, and once
more after that tally. The result depends only on the files and the job, so a verifier gets the
same. See journal/restarting-on-other-ranks.md.
"""

import contextlib
import json
import random
import re
from collections.abc import Callable, Iterator
from pathlib import Path, PurePath
from typing import Any, BinaryIO

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.settings import FROM_SCRATCH
from replayaudit.torch.checkpoint import copies, shards
from replayaudit.torch.checkpoint.shards import Record
from replayaudit.torch.checkpoint.shared import DIFFERS, agree
from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import combine, local
from replayaudit.torch.preflight import refuse
from replayaudit.torch.state import formats, layouts
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import TRIES, State, fingerprint_of, leaves_of

#: Gives an old rank's small state, its tensors' sources in JSON, and its layout.
Read = Callable[[int], tuple[dict[str, Any], str, dict[str, Any]]]

_HELD, _CHANCE = "the tensors that it holds", "chance."


def is_anothers_start(world: World, path: Path) -> bool:
    """Whether it is the run's checkpoint 0, of another number of ranks.

    The job then begins anew and loses nothing. A proof from step 0 begins with what the script
    builds, and that may depend on the number of ranks.
    """
    is_first = re.fullmatch(r"attempt-\d+-step-0", path.name)
    return bool(is_first) and _has_other_ranks(world, path)


def _has_other_ranks(world: World, path: Path) -> bool:
    with contextlib.suppress(ValueError):  # Loading it says what is wrong.
        return bool(checkpoint.read_manifest(path)["ranks"] != world.group.size)
    return False


def load(
    world: World,
    state: State,
    path: Path,
    read: Read,
    check_data: bool,
    unreadable: tuple[type[Exception], ...],
) -> Lineage:
    """Loads a checkpoint whose files have been checked. All ranks call it, and later `confirm`.

    Raises SetupError if that would lose any of its state, or if reading raises what is
    `unreadable`. Without `check_data`, it may lose the position in the data.
    """
    rank, ranks = world.rank, 0

    @contextlib.contextmanager
    def refusing() -> Iterator[None]:
        problem = ""
        try:
            yield
        except unreadable as error:
            problem = f"{path} is of {ranks} ranks, and cannot go to {world.group.size}: {error}"
        refuse(world, problem)

    with refusing():
        ranks, lineage = checkpoint.read_manifest(path)["ranks"], checkpoint.read_lineage(path)
        if not lineage.step:
            raise ValueError(f"it holds no training. Set REPLAYAUDIT_RESUME to {FROM_SCRATCH}")
        small_state, sources, layout = own = read(rank % ranks)
        # The ranks that are gone are looked at too, so that nothing of theirs is lost unseen.
        gone = map(read, range(rank + world.group.size, ranks, world.group.size))
        seen = agree([json.dumps(_summary(*each)).encode() for each in (own, *gone)])
    differed = _differing(world, seen)
    job = {_HELD: draw(repr(state.groups()))} | _fingerprints(_generators(state.rng_state()))
    differs_now = _differing(world, json.dumps(job).encode())

    with refusing():
        if _HELD in differed | differs_now:
            raise ValueError("the ranks hold different weights, or parts of the optimizer")
        _check_own_values(state, small_state, differed, check_data)
        if rank >= ranks:
            _seed_anew(small_state["chance"], differed | differs_now, rank // ranks, state.device)
        weights = [each for each in state.parameters.values() if isinstance(each, DTensor)]
        forms = list({id(form): form for form in map(layouts.describe, weights)}.values())
        state.set_layout(_cut_anew(layout, forms))
        if unknown := state.tensors().keys() ^ json.loads(sources).keys():
            raise ValueError(f"it and this job do not both have {min(unknown)}")
        with unwatched():
            _load_tensors(path, rank, state)
        small_state["gradients"] = _cut_anew(small_state["gradients"], forms)
        extra = small_state["extra"].items()
        state.extra_states.loaded = {name: whole_fingerprint(each) for name, each in extra}
        state.set_small_state(small_state)
    # The first tally takes a new fingerprint, which no other chip has reproduced.
    lineage.state, lineage.grade = "", min(lineage.grade, Grade.screened)
    return lineage


def confirm(world: World, state: State) -> None:
    """Shows that the first tally was of the checkpoint's values. All ranks call it after that."""
    pieces, state.loaded_pieces = state.loaded_pieces, None
    if pieces is None:
        return
    tensors, problem = state.tensors(), ""
    for name, place, meant in pieces:
        with unwatched():
            part = local(tensors[name]).detach()[place]
            if not any(fingerprint_of(part) == meant for _ in range(TRIES)):
                problem = f"{name} differs from the checkpoint's since it was loaded; start again"
    refuse(world, problem)


def _summary(small_state: dict[str, Any], sources: str, layout: dict[str, Any]) -> dict[str, int]:
    """Fingerprints of what an old rank had. Raises ValueError if no other rank can take that."""
    writers = json.loads(sources)
    if private := [name for name, (_, is_shared, *_) in writers.items() if not is_shared]:
        raise ValueError(f"each rank has its own {private[0]}")
    if any(values for _, values in small_state["gradients"].values()):
        raise ValueError("each rank has gradients that no update has used yet")
    held = draw(repr((sorted(writers), layout["optimizers"].get("groups"))))
    extra = small_state["extra"].items()  # Some ranks may have a value that others lack.
    names = {f"extra.{name}": sorted(dict(leaves_of("", each))) for name, each in extra}
    values = names | _values(small_state) | _generators(small_state["chance"])
    values["numbers in the optimizer's state"] = _without_tensors(layout["optimizers"])
    return {_HELD: held} | _fingerprints(values)


def _without_tensors(layout: Any) -> Any:
    if layouts.is_description(layout):
        return None
    if isinstance(layout, dict):
        return {key: _without_tensors(each) for key, each in layout.items()}
    return list(map(_without_tensors, layout)) if type(layout) in (list, tuple) else layout


def _values(small_state: dict[str, Any]) -> dict[str, Any]:
    kinds = "extra", "modules", "helpers", "numbers", "settings"
    values = dict(leaves_of("", {kind: small_state.get(kind, {}) for kind in kinds}))
    if parted := [name for name, each in values.items() if isinstance(each, DTensor)]:
        raise ValueError(f"each rank has saved its own part of {parted[0]}")
    return values


def _fingerprints(values: dict[str, Any]) -> dict[str, int]:
    """A value that cannot be looked into is not known to be alike on all ranks."""
    return {name: whole_fingerprint(each) or DIFFERS for name, each in values.items()}


def _differing(world: World, mine: bytes) -> set[str]:
    agreed = json.loads(world.side_channel.all_reduce(mine, agree))
    return {name for name, each in agreed.items() if each == DIFFERS}


def _check_own_values(
    state: State, small_state: dict[str, Any], differed: set[str], check_data: bool
) -> None:
    """Raises ValueError if the old ranks `differed` in what the job cannot do without.

    Their buffers may differ, such as a batch norm's means. A job has no use for those of a rank
    that is gone.
    """
    modules = {name: each for name, each in state.extra.items() if isinstance(each, nn.Module)}
    buffers = {n for name, each in modules.items() for n, _ in each.named_buffers(f"extra.{name}")}
    own = sorted(name for name in differed - buffers if not name.startswith(_CHANCE))
    parts = [name for name, each in state.buffers().items() if isinstance(each, DTensor)]
    if any(isinstance(each, DTensor) for each in state.parameters.values()):
        values = _values(small_state)  # One may be an average of the weights, in plain shards.
        parts += [name for name in own if _is_array_of_floats(values.get(name))]
    if parts:
        raise ValueError(f"each rank has saved its own part of {parts[0]}")
    # A loader counts its own rank's batches, even where all ranks have the same count.
    started = (name for name in state.extra if small_state["extra"].get(name))
    own += [f"extra.{name}" for name in started if state.extra_states.has_loader(name)]
    if own and check_data:
        raise ValueError(
            f"each rank has its own {own[0]}. If that is a position in the data, some of it would "
            "be skipped or repeated. To accept that, set REPLAYAUDIT_CHECK_DATA=0"
        )


def _is_array_of_floats(value: Any) -> bool:
    return isinstance(value, Tensor) and value.is_floating_point() and value.dim() > 0


def _generators(chance: dict[str, Any]) -> dict[str, Any]:
    states = {"python": chance["python"], "numpy": chance["numpy"], **chance["torch"]}
    return {_CHANCE + name: each for name, each in states.items()}


def _seed_anew(chance: dict[str, Any], own: set[str], turn: int, device: torch.device) -> None:
    """Keeps a new rank from drawing the same numbers as the rank whose state it has taken.

    That is only for the generators that are each rank's `own`. `turn` counts how often the old
    ranks' states have been dealt out, so ranks that shared a generator have heirs that do too.
    """
    for key, saved in _generators(chance).items():
        name, seed = key.removeprefix(_CHANCE), draw(turn, whole_fingerprint(saved)) % 2**32
        if key not in own:
            continue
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


def _load_tensors(path: Path, rank: int, state: State) -> None:
    """Reads only the files that hold some of this rank's part, each in one pass."""
    listing, tensors, state.loaded_pieces = formats.read_metadata(path), state.tensors(), []
    places = listing.storage_data.items()
    files = {(i.fqn, *i.offset): path / PurePath(at.relative_path).name for i, at in places}
    wanted: dict[Path, dict[str, Any]] = {}
    for name, mine in copies.chunks_of(tensors, rank).items():
        entry, part, filled = listing.state_dict_metadata[name], local(tensors[name]).detach(), 0
        saved = list(entry.size), entry.properties.dtype, mine.sizes
        if saved != (mine.whole, part.dtype, list(part.shape)):
            raise ValueError(f"its {name} has another shape or type")
        for chunk in entry.chunks:
            if overlap := formats.overlap(mine.offsets, mine.sizes, chunk):
                wanted.setdefault(files[name, *chunk.offsets], {})[name] = chunk, *overlap
                filled += part[overlap[0]].numel()
        if filled != part.numel():
            raise ValueError(f"its parts of {name} do not fit together")
    for source, pieces in wanted.items():
        with open(source, "rb") as file:
            records = {record.key: record for record in shards.read_index(file).records}
            for name in sorted(pieces, key=lambda each: records[each].start):
                record, (chunk, here, there) = records[name], pieces[name]
                if (record.offsets, record.sizes) != (list(chunk.offsets), list(chunk.sizes)):
                    raise ValueError(f"its files differ on where {name} lies; start again")
                into = local(tensors[name]).detach()[here]
                meant = _copy_piece(file, record, there, into, state.device)
                state.loaded_pieces.append((name, here, meant))


def _copy_piece(
    file: BinaryIO, record: Record, piece: tuple[slice, ...], into: Tensor, device: torch.device
) -> int:
    """Returns the fingerprint of the piece as it was voted on, which `into` has now."""
    for _ in range(TRIES):
        values = shards.read(file, record)
        into.copy_(values[piece])
        meant = fingerprint_of(values[piece].to(into.device))
        # The whole comes last, so that it also speaks for what the piece was taken from.
        whole = fingerprint_of(values.to("cpu" if record.on_cpu else device))
        if (fingerprint_of(into), whole) == (meant, combine([record.fingerprint])):
            return meant
    raise ValueError(f"this rank cannot load {record.key} as it was voted on; start again")
