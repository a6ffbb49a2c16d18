"""Moves tensors between the chip and the host's memory, for a save that runs beside training."""

import contextlib
import ctypes
import logging
import os
import re
from collections.abc import Sequence
from pathlib import Path

import torch
from torch import Tensor

from replayaudit.group import background
from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import Fingerprint, blank, device_kernels, fingerprint

_ALIGNMENT_BYTES = 64
_CPU = torch.device("cpu")

log = logging.getLogger("replayaudit")


class Staging:
    """Host memory for a copy of all that this rank writes. It takes none of a GPU's.

    It is kept from one save to the next, since new memory takes several times as long to fill.
    """

    def __init__(self, device: torch.device, ranks_on_host: int) -> None:
        self._device = device
        # Only torchrun sets this. It is the greater where one machine's ranks pose as hosts.
        self._ranks = max(ranks_on_host, int(os.environ.get("LOCAL_WORLD_SIZE") or 1))
        self._blocks: list[torch.UntypedStorage] = []
        self._rooms: list[Tensor] = []

    def reserve(self, tensors: Sequence[Tensor]) -> bool:
        """Makes room for these, unless this host's ranks would take half of its free memory."""
        sizes = [each.nbytes + -each.nbytes % _ALIGNMENT_BYTES for each in tensors]
        kept = [each.nbytes() for each in self._blocks]
        blocks, places = lay_out(sizes, kept)
        if 2 * sum(blocks[len(kept) :]) * self._ranks > free_bytes():
            return False
        try:
            with unwatched():
                self._blocks += map(self._allocate, blocks[len(kept) :])
                self._rooms = [
                    _room_for(tensor, self._blocks[block], start)
                    for tensor, (block, start) in zip(tensors, places, strict=True)
                ]
        except RuntimeError as error:  # A host may allow little pinned memory.
            log.warning("replayaudit: no memory for a copy of the state: %s", error)
            return False
        return True

    def release(self) -> None:
        self._blocks, self._rooms = [], []

    def copy(self, tensors: Sequence[Tensor]) -> list[Tensor]:
        """Copies those that it has just reserved room for. They last until the next call."""
        copies = [copy_out(*pair) for pair in zip(tensors, self._rooms, strict=True)]
        if self._device.type == "cuda":
            torch.cuda.current_stream(self._device).synchronize()
        return copies

    def _allocate(self, size_bytes: int) -> torch.UntypedStorage:
        if self._device.type != "cuda":
            return torch.UntypedStorage(size_bytes, device=_CPU)
        block = torch.empty(size_bytes, dtype=torch.uint8, device=_CPU, pin_memory=True)
        return block.untyped_storage()


def lay_out(sizes: Sequence[int], kept: Sequence[int]) -> tuple[list[int], list[tuple[int, int]]]:
    """Packs pieces into the `kept` blocks, and more. Returns their sizes, and each piece's place.

    PyTorch rounds pinned memory up to a power of two. So each block is one, and little is wasted.
    """
    blocks, used, places, left = list(kept), [0] * len(kept), [(0, 0)] * len(sizes), sum(sizes)
    for piece in sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True):
        size = sizes[piece]
        at = next((i for i, each in enumerate(blocks) if used[i] + size <= each), len(blocks))
        if at == len(blocks):
            blocks.append(1 << max(left.bit_length() - 1, (size - 1).bit_length()))
            used.append(0)
        places[piece] = at, used[at]
        used[at] += size
        left -= size
    return blocks, places


def _room_for(tensor: Tensor, block: torch.UntypedStorage, start: int) -> Tensor:
    empty = torch.empty(0, dtype=tensor.dtype, device=_CPU)
    return empty.set_(block[start : start + tensor.nbytes]).view(tensor.shape)


def copy_out(tensor: Tensor, into: Tensor | None = None) -> Tensor:
    """A copy on the host, in a storage of just its size: `torch.save` writes whole storages.

    A GPU may still be filling `into` when this returns.
    """
    with unwatched():
        room = blank(tensor.shape, tensor.dtype, _CPU) if into is None else into
        return room.copy_(tensor.detach(), non_blocking=into is not None)


def fingerprint_on(device: torch.device, values: Tensor) -> Fingerprint:
    """The fingerprint that a host's tensor would have on `device`.

    Beside training it takes none of the device's memory, and none of the job's streams.
    """
    if device.type == "cpu" or not background.is_current():
        return fingerprint(values.to(device))
    if not values.numel():
        return fingerprint(values)
    with unwatched():
        dense = values if values.layout == torch.strided else values.to_dense()
        return int(device_kernels().scan_from_host(dense.cpu().contiguous(), device))


def keep_to_one_core() -> None:
    """For a new thread, which would otherwise start an OpenMP thread for each core of the host.

    `torch.set_num_threads` would also change the job's own number, and so its bits.
    """
    torch.get_num_threads()  # PyTorch sets a thread's number at its first use.
    if set_for_this_thread := getattr(ctypes.CDLL(None), "omp_set_num_threads", None):
        set_for_this_thread(1)


def free_bytes() -> int:
    """What Linux could give this process without swapping, also under a container's limit."""
    free = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with contextlib.suppress(OSError, ValueError):
        free = 1024 * _number_in(Path("/proc/meminfo"), "MemAvailable:")
    groups = []
    with contextlib.suppress(OSError):
        groups = [each.split(":", 2) for each in Path("/proc/self/cgroup").read_text().splitlines()]
    for _, controllers, name in (each for each in groups if each[1] in ("", "memory")):
        own = Path("/sys/fs/cgroup", controllers, name.lstrip("/"))
        limit, taken = ("limit_in_bytes", "total_rss") if controllers else ("max", "anon")
        for group in own, *own.parents:
            with contextlib.suppress(OSError, ValueError):  # It has no limit.
                most = int((group / f"memory.{limit}").read_text())
                free = min(free, most - _number_in(group / "memory.stat", taken))
    return max(free, 0)


def _number_in(table: Path, name: str) -> int:
    [number] = re.findall(rf"^{name} +(\d+)", table.read_text(), re.MULTILINE)
    return int(number)
