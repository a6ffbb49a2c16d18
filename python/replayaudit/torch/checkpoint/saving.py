"""Writes and loads the audit's own checkpoints, in a way that lets them be certified.

Each rank writes one file, and reads back one that another host wrote, so its work does not grow
with the job. The manifest has the sum of all files' digests, and the certificate has the manifest's
digest. At a restart each rank hashes its own file, and together they check that sum.
"""

import contextlib
import io
import json
import logging
import pickle
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mode
from typing import Any, BinaryIO, NamedTuple

import torch
import xxhash
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Checkpoint, File, Lineage
from replayaudit.group import reporting
from replayaudit.group.patterns import BLOCK_RANKS
from replayaudit.group.shared_rounds import going_ahead, let_others_follow
from replayaudit.group.world import World
from replayaudit.job import PRIME
from replayaudit.record import checkpoint, notes
from replayaudit.record.files import (
    delete_file,
    make_folder,
    read_file,
    sync_folder,
    write_file,
)
from replayaudit.torch.checkpoint import copies, failures, metadata, resharding, shards, staging
from replayaudit.torch.checkpoint.failures import persistently
from replayaudit.torch.checkpoint.fallback import first_undamaged, with_way_on
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees
from replayaudit.torch.checkpoint.metadata import Slots
from replayaudit.torch.checkpoint.ownership import lineage_in
from replayaudit.torch.checkpoint.shards import Record
from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import Fingerprint, fingerprint, local
from replayaudit.torch.preflight import SetupError, refuse, refuse_later
from replayaudit.torch.state import formats
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import TRIES, SmallState, State, resolved

#: A report names at most this many files that do not match.
MAX_WRONG_FILES = 8

#: What reading a wrong file, or one of another job, can raise.
_UNREADABLE = (OSError, RuntimeError, ValueError, LookupError, EOFError, pickle.UnpicklingError)
#: What a lack of memory can raise.
_SHORT = RuntimeError, MemoryError
_MOST_GPUS = 128
#: How many writers' files a rank opens at once, since each takes several trips to the storage.
_OPEN_FILES = 16

log = logging.getLogger("replayaudit")


class Written(NamedTuple):
    """How a checkpoint came out. It is the same on every rank."""

    matches: bool
    #: Whether a rank found no room. Another I/O error may pass.
    is_full: bool = False
    #: The ranks whose values were wrong before they reached the storage.
    miscopied: list[int] = []  # noqa: RUF012
    #: Those whose files are not the bytes that they gave to the storage.
    damaged: list[int] = []  # noqa: RUF012


class Snapshot(NamedTuple):
    """This rank's share of a checkpoint."""

    plan: copies.Plan
    #: What it writes. They are the job's own tensors, unless it `is_staged`.
    tensors: list[tuple[Record, Tensor]]
    #: Whether its `small_state` survived pickling.
    faithful: bool
    device: torch.device
    #: Whether all ranks have copied their shares, so that training may go on.
    is_staged: bool
    #: What else its manifest says.
    facts: dict[str, Any] = {}  # noqa: RUF012

    def on_host(self) -> Iterator[tuple[Record, Tensor]]:
        for record, tensor in self.tensors:
            yield record, tensor if self.is_staged else staging.copy_out(tensor)


def snapshot(
    world: World,
    state: State,
    state_fingerprints: list[Fingerprint],
    small_state: SmallState,
    suspects: Collection[int] = (),
    memory: staging.Staging | None = None,
    guess: copies.Plan | None = None,
) -> Snapshot:
    """Shares out the writing, and copies the shares into `memory` if they fit. All ranks call it.

    `state_fingerprints` are those of `state.tensors()` that the ranks voted on, and `small_state`
    is `state.small_state()` as of then. The ranks in `suspects` write only what no other holds.
    If the plan is the `guess`, which all ranks give alike, it takes one round and not two.
    """
    held, plans = _Held.of(state, state_fingerprints, small_state, world.rank), list[copies.Plan]()
    avoided = {each.first_rank for each in held.chunks.values() if world.rank in suspects}
    avoided = set(failures.gather(world, avoided)) if suspects else avoided
    held.plan_later(world, avoided, plans.append)
    share = _share_out(world, state, held, guess, memory) if guess else None
    world.side_channel.shared.settle()
    if not share or share.plan != plans[0]:
        if share and memory:
            memory.release()
        share = _share_out(world, state, held, plans[0], memory)
    if memory and share.is_staged:
        records, tensors = zip(*share.tensors, strict=True)
        return share._replace(tensors=list(zip(records, memory.copy(tensors), strict=True)))
    if memory:
        memory.release()
    return share


def guess_later(
    world: World, state: State, small_state: SmallState, then: Callable[[copies.Plan], object]
) -> None:
    """The next round gives `then` the plan for copies that are all equal. All ranks call it."""
    _Held.of(state, [0] * len(state.tensors()), small_state, world.rank).plan_later(world, (), then)


def store(world: World, share: Snapshot, path: Path, rescue: bool) -> Written:
    """Writes a checkpoint, reads it back, and reports it to the service. All ranks call it.

    If the files do not hold the state that was voted on, or cannot be written, it is tainted.
    """
    manifest, errors = _write(world, path, share)
    files = _read_back(world, share, path, manifest)
    world.notify("checkpoint", step=world.lineage.step, path=str(path), rescue=rescue)
    if world.rank == 0 and (wrong := [file.name for file in files if not file.matches]):
        log.warning("%s will be tainted: %s does not hold the job's state", path, wrong[0])
    notes.settle_sequels()
    reporting.report_checkpoint(world, Checkpoint(path=str(path), files=files, rescue=rescue))
    if all(file.matches for file in files):
        return Written(True)
    fault = "full" * any(each.errno in failures.NO_ROOM for each in errors)
    doubted = any(each.name == shards.file_name(world.rank) and not each.matches for each in files)
    if not errors and (doubted or not share.faithful):
        fault = _own_fault(path, world.rank, share)
    full, miscopied, damaged = (
        failures.gather(world, [world.rank] if fault == each else [])
        for each in ("full", "miscopied", "damaged")
    )
    return Written(False, bool(full), miscopied, damaged)


def _own_fault(path: Path, rank: int, share: Snapshot) -> str:
    """A writer reads its own file, so that it does not answer for a faulty reader.

    The file ends with a hash of the bytes as they were in memory. If that fits, the storage is not
    what made them wrong. A file that is there and cannot be read shows nothing, nor does a lack of
    memory to read it into.
    """
    fault = "damaged"
    try:
        _, unmatched = _scan(own := path / shards.file_name(rank), share.device)
        fault = "miscopied"
        if share.faithful and _match_when_read_again(own, unmatched, share.device):
            return ""
    except (*_UNREADABLE, *_SHORT) as error:
        if isinstance(error, (OSError, *_SHORT)) and not isinstance(error, FileNotFoundError):
            log.warning("cannot read %s: %s", path, error)
            return ""
    return fault


def resume(
    world: World, state: State, choose: Callable[[], Path | None], check_data: bool
) -> Path | None:
    """Loads the checkpoint that `choose` gives, and returns its path. All ranks call it.

    If it is damaged it is marked, so that `replayaudit resume` passes it over, and `choose` is
    asked again. Raises SetupError if that gives the same path, or if the job does not fit the
    checkpoint. `check_data` is as in `resharding.load`.
    """
    manifests: dict[Path, dict[str, Any]] = {}

    def damage_in(path: Path) -> str:
        manifests[path], damage = _find_damage(world, path)
        return damage

    with going_ahead(world.side_channel):
        path = first_undamaged(world, choose, damage_in)
    if path:
        world.lineage, problem = _load(world, state, path, manifests[path], check_data)
        refuse(world, problem or (world.folder.take_in(path) if world.rank == 0 else ""))
    return path


def load(world: World, state: State, path: Path) -> tuple[Lineage, str]:
    """Loads this rank's part. Returns the lineage, and what went wrong or "". All ranks call it.

    The caller must then compare the state's fingerprint with the lineage's.
    """
    manifest, damage = _find_damage(world, path)
    if damage:
        return world.lineage, damage
    return _load(world, state, path, manifest, check_data=False)


def read_start(world: World, device: torch.device, path: Path) -> tuple[Lineage, dict[str, Any]]:
    """Reads a checkpoint's lineage and this rank's `small_state`, and loads nothing into the job.

    All ranks call it. Raises SetupError if the checkpoint is damaged.
    """
    lineage, small_state, (manifest, problem) = world.lineage, {}, _find_damage(world, path)
    if not problem:
        try:
            small_state = _unpack(_read_small_state(path, world.rank), device)[0]
            lineage = lineage_in(manifest)
        except _UNREADABLE as error:
            problem = str(checkpoint.unusable(path, error))
    refuse(world, problem)
    return lineage, small_state


def _read_small_state(path: Path, rank: int) -> bytes:
    """A rank's pickle. The file was hashed in an earlier reading, and this one may differ.

    The tensors need no such check, as the first tally compares the whole state with the lineage.
    """
    with open(path / shards.file_name(rank), "rb") as file:
        record = shards.read_index(file).records[0]
        blob = shards.read(file, record)
    if _steady_fingerprint(blob) != record.fingerprint:
        raise ValueError(f"{shards.file_name(rank)} changed between two readings; start again")
    return blob.numpy().tobytes()


class _Held(NamedTuple):
    """All that a rank holds of a checkpoint."""

    tensors: dict[str, Tensor]
    chunks: dict[str, copies.Chunk]
    #: Of those that the ranks have voted on.
    fingerprints: dict[str, int]
    small_state: SmallState

    @classmethod
    def of(
        cls, state: State, voted: list[Fingerprint], small_state: SmallState, rank: int
    ) -> "_Held":
        tensors = state.tensors()
        fingerprints = dict(zip(tensors, map(int, resolved(list(voted))), strict=True))
        # Each rank's own buffers are in its `small_state`. One copy is also stored under the usual
        # names, for users who load only the model.
        buffers = {
            name: buffer
            for name, buffer in state.buffers().items()
            if name in small_state["buffers"]
            and small_state["buffers"][name].shape == local(buffer).shape
            if buffer.layout == torch.strided
        }
        chunks = copies.chunks_of(tensors | {f"model.{n}": b for n, b in buffers.items()}, rank)
        tensors |= {f"model.{name}": small_state["buffers"][name] for name in buffers}
        return cls(tensors, chunks, fingerprints, small_state)

    def plan_later(
        self, world: World, avoided: Collection[int], then: Callable[[copies.Plan], object]
    ) -> None:
        dtypes = {name: str(tensor.dtype) for name, tensor in self.tensors.items()}
        copies.plan_writers(
            world.side_channel, self.chunks, dtypes, self.fingerprints, avoided, then
        )


def _share_out(
    world: World, state: State, held: _Held, plan: copies.Plan, memory: staging.Staging | None
) -> Snapshot:
    """Gives what this rank is to write. It `is_staged` if all ranks have reserved room for theirs.

    All ranks call it. Raises SetupError if a restart could not load that.
    """
    chunks, fingerprints = held.chunks, held.fingerprints
    writers = {name: plan.writer_of(name, chunk, world.rank) for name, chunk in chunks.items()}
    sources = {n: (writers[n], n in plan.shared, *chunks[n][:2]) for n in fingerprints}
    mine = []
    for name, tensor in held.tensors.items():
        if writers[name] == world.rank and (part := local(tensor)).numel():
            verified = fingerprints[name] if name in fingerprints else _steady_fingerprint(part)
            record = _own_record(f"rank.{world.rank}.{name}", part, verified)
            if name in plan.shared:
                record = record._replace(key=name, offsets=chunks[name].offsets)
            mine.append((record, part))
    # Last, so that it also checks the copies of the buffers that were fingerprinted above.
    blob, faithful, problem = _pack(state, held.small_state, sources)
    mine.insert(0, (_own_record(f"rank.{world.rank}", blob), blob))
    refuse_later(world, problem)
    is_short = not (memory and memory.reserve([tensor for _, tensor in mine]))
    is_staged = not world.tally.take(short=is_short)["short"]
    world.side_channel.shared.settle()
    return Snapshot(plan, mine, faithful, state.device, is_staged)


def _own_record(key: str, tensor: Tensor, verified: int | None = None) -> Record:
    verified = _steady_fingerprint(tensor) if verified is None else verified
    shape = list(tensor.shape)
    return Record(key, str(tensor.dtype), [0] * len(shape), shape, verified, tensor.is_cpu)


def _steady_fingerprint(tensor: Tensor) -> int:
    """The most common of several fingerprints, in case this chip gets one wrong."""
    return int(mode(resolved([fingerprint(tensor) for _ in range(TRIES)])))


def _pack(
    state: State, small_state: SmallState, sources: dict[str, Any]
) -> tuple[Tensor, bool, str]:
    """Pickles `small_state`. Also returns whether it reads back as it was, and why not at all."""
    blob, problem, faithful = io.BytesIO(), "", False
    try:
        torch.save([dict(small_state), json.dumps(sources), state.layout(small_state)], blob)
        again = _unpack(blob.getvalue(), state.device)[0]
        faithful = any(state.is_true_copy(again, of=small_state) for _ in range(TRIES))
    except (*_UNREADABLE, pickle.PicklingError, TypeError, AttributeError) as error:
        problem = (
            "a restart could not load the optimizer's settings or `extra`; keep to tensors, arrays "
            f"and plain values, or call torch.serialization.add_safe_globals. {error}"
        )
    pickled = bytearray(blob.getvalue() or b"?")
    return torch.frombuffer(pickled, dtype=torch.uint8), faithful, problem


def _unpack(blob: bytes, device: torch.device) -> Any:
    """Unpickles onto `device`, since the rank that wrote it may have had another GPU index."""
    here = {f"cuda:{index}": str(device) for index in range(_MOST_GPUS)}
    return formats.load(io.BytesIO(blob), map_location=here)


def _write(world: World, path: Path, share: Snapshot) -> tuple[bytes, list[OSError]]:
    """Writes this rank's files. Returns the manifest, and the errors met. All ranks call it.

    A failure raises nothing, since reading back will show it.
    """
    rank, entries, digest, size_bytes = world.rank, b"", "", 0
    errors: list[OSError] = []

    def write_shard() -> tuple[bytes, str, int]:
        make_folder(path, parents=True)
        describe = partial(metadata.entries, rank, share.plan.shared)
        return shards.write(path / shards.file_name(rank), share.on_host(), describe)

    def seal() -> None:
        delete_file(path / checkpoint.DAMAGED)
        write_file(path / checkpoint.MANIFEST, manifest)
        sync_folder(path.parent)

    with _warn_if_unwritable(path, errors):
        entries, digest, size_bytes = persistently(write_shard)

    notes.settle()  # A restart or a proof from this checkpoint counts on them, and on its step log.
    slot_bytes, widest = metadata.slot_bytes(entries), list[bytes]()
    first_bytes, other_bytes = (0, slot_bytes) if rank else (slot_bytes, 0)
    world.side_channel.shared.later(b"%020d" % other_bytes, max, widest.append)
    sums = world.tally.take(
        digests=draw(rank, digest) * share.faithful, size=size_bytes, first=first_bytes
    )
    world.side_channel.shared.settle()
    slots = Slots(world.group.size, sums["first"], int(widest[0]))
    facts = {"digests": sums["digests"], "size_bytes": sums["size"] + slots.start(slots.ranks)}
    whose = {"key": world.key.hex(), "run_name": world.spool.run, **share.facts}
    manifest = checkpoint.manifest_text(
        world.lineage, ranks=slots.ranks, slots=slots[1:], **whose, **facts
    )
    if rank == 0:
        with _warn_if_unwritable(path, errors):
            persistently(partial(metadata.create, path, slots))
    world.side_channel.barrier()
    with _warn_if_unwritable(path, errors):
        metadata.write(path, slots, world.side_channel, entries)
        if rank == _sealer(world):
            persistently(seal)
    world.side_channel.barrier()
    return manifest, errors


def _sealer(world: World) -> int:
    """Writes the manifest, on rank 0's host. In a large job that overlaps with `.metadata`."""
    chips = world.roster.chips
    return int(len(chips) > BLOCK_RANKS and chips[1].host == chips[0].host)


@contextlib.contextmanager
def _warn_if_unwritable(path: Path, errors: list[OSError]) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        log.warning("cannot write %s: %s", path, error)
        errors.append(error)


def _read_back(world: World, share: Snapshot, path: Path, manifest: bytes) -> list[File]:
    """Each rank checks what a rank on another host wrote. Returns the files to report.

    For a small checkpoint those are all files, so that the service can recheck them later. For a
    large one they are the manifest, which covers the others, and a few of any that are wrong.
    """
    facts, writer = json.loads(manifest), world.roster.audited_by(world.rank, 0)
    shard, wrong = File(name=shards.file_name(writer)), list[File]()

    def compare() -> None:
        (shard.digest, shard.size_bytes, index), unmatched = _scan(path / shard.name, share.device)
        shard.matches = _match_when_read_again(path / shard.name, unmatched, share.device)
        wrong[:] = [File(name=metadata.NAME)]
        found = metadata.check(path, _slots(facts), writer, *index.entries)
        if found == metadata.entries(writer, share.plan.shared, index.records):
            wrong.clear()

    try:
        persistently(compare)
    except (*_UNREADABLE, *_SHORT) as error:
        log.warning("cannot read back rank %d's part of %s: %s", writer, path, error)

    small = facts["ranks"] <= checkpoint.MAX_SHARDS
    small &= facts["size_bytes"] + len(manifest) <= checkpoint.MAX_HASHED_BYTES
    files = [shard, *wrong] if small or not shard.matches else wrong
    if writer == 0:
        if small:
            files.append(_hashed(path / metadata.NAME))
        files.append(_hashed(path / checkpoint.MANIFEST))
        files[-1].matches = files[-1].digest == xxhash.xxh3_128_hexdigest(manifest)
    for each in files:
        each.writer_host, each.reader_host = world.roster.chips[writer].host, world.chip.host
    merged, shared = list[bytes](), world.side_channel.shared
    shared.later(Checkpoint(files=files).SerializeToString(), _merge_files, merged.append)
    complete = world.tally.take(digests=draw(writer, shard.digest))["digests"] == facts["digests"]
    shared.settle()
    listed = Checkpoint.FromString(merged[0])
    for each in listed.files:
        each.matches &= complete or each.name != checkpoint.MANIFEST
    return list(Checkpoint.FromString(_merge_files([listed.SerializeToString()])).files)


def _scan(path: Path, device: torch.device) -> tuple[shards.Checked, list[Record]]:
    """Hashes a rank's file and fingerprints its tensors, in one pass. Raises DamageError.

    It also returns the records that it did not find to hold the verified values.
    """
    taken: dict[str, Fingerprint] = {}

    def look(file: BinaryIO, record: Record) -> None:
        with contextlib.suppress(Exception):  # The hash will tell of damage, or a second reading.
            taken[record.key] = _fingerprint_in(file, record, device)

    checked = shards.check(path, look)
    found = dict(zip(taken, resolved(list(taken.values())), strict=True))
    return checked, [e for e in checked.contents.records if found.get(e.key) != e.fingerprint]


def _match_when_read_again(path: Path, records: list[Record], device: torch.device) -> bool:
    """This rank may have read or fingerprinted right bytes wrongly."""
    for _ in range(TRIES - 1):
        if records:
            with open(path, "rb") as file:
                found = resolved([_fingerprint_in(file, record, device) for record in records])
            records = [r for r, each in zip(records, found, strict=True) if each != r.fingerprint]
    return not records


def _fingerprint_in(file: BinaryIO, record: Record, device: torch.device) -> Fingerprint:
    with unwatched():
        values = shards.read(file, record)
        return staging.fingerprint_on(values.device if record.on_cpu else device, values)


def _hashed(path: Path) -> File:
    try:
        data = persistently(partial(read_file, path))
    except OSError:
        return File(name=path.name)
    digest = xxhash.xxh3_128_hexdigest(data)
    return File(name=path.name, size_bytes=len(data), digest=digest, matches=True)


def _merge_files(messages: list[bytes]) -> bytes:
    """Keeps a few files that are wrong, and those that no reader found wrong."""
    files = Checkpoint.FromString(b"".join(messages)).files
    wrong = {file.name: file for file in files if not file.matches}
    right = [file for file in files if file.name not in wrong]
    # The manifest goes last, since it counts as wrong whenever any file is missing.
    telling = sorted(wrong.values(), key=lambda file: file.name == checkpoint.MANIFEST)
    return Checkpoint(files=telling[:MAX_WRONG_FILES] + right).SerializeToString()


def _slots(manifest: dict[str, Any]) -> Slots:
    return Slots(manifest["ranks"], *manifest["slots"])


def _find_damage(world: World, path: Path) -> tuple[dict[str, Any], str]:
    """Hashes a checkpoint before it is loaded, some of its files on each rank. All ranks call it.

    Returns its manifest too. Damage that a second host sees in the same file is marked in the
    folder, and described on every rank. Damage that only one host sees, or an I/O error, raises
    SetupError instead, since the checkpoint itself may be good.
    """
    manifest, problem = as_rank_0_sees(world, lambda: _read_manifest(world, path))
    refuse(world, problem)

    def anyones(text: str) -> str:
        return world.side_channel.all_reduce(text.encode(), max).decode()

    digest, own_damage = _check_file(world, path, manifest, world.rank)
    if world.tally.take(digests=int(digest or 0))["digests"] == manifest["digests"]:
        return manifest, ""
    # A host that does not see the checkpoint at all must not have it marked.
    refuse(world, _read_manifest(world, path)[1])
    world.side_channel.post("digest of own file", digest.encode())
    writer = world.roster.audited_by(world.rank, 0)
    digest, damage = _check_file(world, path, manifest, writer)
    world.side_channel.shared.settle()  # A rank that has objected may have posted nothing.
    agreed = world.side_channel.fetch(writer, "digest of own file").decode() == digest
    if not (confirmed := anyones(damage * agreed)):
        hosts = f"{world.roster.chips[writer].host} and {world.chip.host}"
        files = " or ".join(map(shards.file_name, _share(world, manifest, writer)))
        doubt = f"{hosts} read {path / files} differently"
        if found := anyones(own_damage or damage):
            doubt = f"{found} in {path}, but other hosts read it well"
        if doubt := anyones("" if agreed else doubt):
            raise SetupError(f"{doubt}; start again, and if that recurs, on other hosts")
    confirmed = confirmed or "a file is of another state"
    if world.rank == 0:
        checkpoint.mark_damaged(path, confirmed)
    return manifest, str(checkpoint.unusable(path, confirmed))


def _read_manifest(world: World, path: Path) -> tuple[dict[str, Any], str]:
    """Also gives what is wrong with it, or ""."""
    try:
        manifest = checkpoint.read_manifest(path)
    except ValueError as error:
        return {}, with_way_on(world, str(error))
    older = str(checkpoint.unusable(path, "an older replayaudit wrote it"))
    return manifest, "" if "slots" in manifest else older


def _share(world: World, manifest: dict[str, Any], rank: int) -> range:
    """The writers whose files a rank checks. That is itself, unless the number of ranks is new."""
    return range(rank, manifest["ranks"], world.group.size)


def _check_file(world: World, path: Path, manifest: dict[str, Any], rank: int) -> tuple[str, str]:
    """Returns the sum of the digests of a rank's share, or else its damage. All ranks call it."""
    let_others_follow(world.side_channel)
    digests, damage, trouble = 0, "", ""
    try:
        for writer in _share(world, manifest, rank):
            checked = shards.check(path / shards.file_name(writer))
            digests += draw(writer, checked.digest)
            metadata.check(path, _slots(manifest), writer, *checked.contents.entries)
    except FileNotFoundError as error:
        damage = f"{world.chip.name} found that {Path(str(error.filename)).name} is missing"
    except checkpoint.DamageError as error:
        damage = f"{world.chip.name} found that {error}"
    except _UNREADABLE as error:
        trouble = f"cannot read {path}: {error}"
    refuse(world, trouble)
    return "" if damage else str(digests % PRIME), damage


def _load(
    world: World, state: State, path: Path, manifest: dict[str, Any], check_data: bool
) -> tuple[Lineage, str]:
    def read(rank: int) -> Any:
        return _unpack(_read_small_state(path, rank), state.device)

    if manifest["ranks"] != world.group.size:
        return resharding.load(world, state, path, read, check_data, _UNREADABLE), ""
    try:
        small_state, sources, layout = read(world.rank)
        state.set_layout(layout)
        _load_tensors(path, world.rank, state.tensors(), json.loads(sources))
        extra = small_state["extra"].items()
        state.extra_states.loaded = {name: whole_fingerprint(each) for name, each in extra}
        state.set_small_state(small_state)
        return lineage_in(manifest), ""
    except _UNREADABLE as error:
        return world.lineage, str(checkpoint.unusable(path, error))


def _load_tensors(path: Path, rank: int, tensors: dict[str, Tensor], sources: Any) -> None:
    if unknown := tensors.keys() ^ sources.keys():
        raise ValueError(f"it and this job do not both have {min(unknown)}")
    wanted: dict[int, dict[str, Tensor]] = {}
    for name, chunk in copies.chunks_of(tensors, rank).items():
        writer, shared, *place = sources[name]
        if place != [chunk.whole, chunk.offsets]:
            raise ValueError(f"its {name} has another shape, or was sharded in another way")
        if (part := local(tensors[name])).numel():
            wanted.setdefault(writer, {})[name if shared else f"rank.{rank}.{name}"] = part
    writers = list(wanted)
    for batch in (writers[at : at + _OPEN_FILES] for at in range(0, len(writers), _OPEN_FILES)):
        with contextlib.ExitStack() as files, ThreadPoolExecutor(len(batch)) as openers:
            opened = openers.map(partial(_open_indexed, files, path), batch)
            for writer, (file, records) in zip(batch, opened, strict=True):
                _load_from(file, records, wanted[writer])


def _open_indexed(
    files: contextlib.ExitStack, path: Path, writer: int
) -> tuple[BinaryIO, dict[str, Record]]:
    file = files.enter_context(open(path / shards.file_name(writer), "rb"))  # noqa: SIM115
    return file, {record.key: record for record in shards.read_index(file).records}


def _load_from(file: BinaryIO, records: dict[str, Record], parts: dict[str, Tensor]) -> None:
    for key in sorted(parts, key=lambda each: records[each].start):
        values, part = shards.read(file, records[key]), parts[key]
        if (values.dtype, values.shape) != (part.dtype, part.shape):
            raise ValueError(f"its {key} is {values.dtype} of shape {list(values.shape)}")
        part.detach().copy_(values)
