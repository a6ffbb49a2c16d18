"""Moves tensors between the chip and the host's memory, for a save that runs beside training."""

import contextlib
import ctypes
import os
import re
from collections.abc import Mapping
from pathlib import Path

import torch
from torch import Tensor

from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import blank, device_kernels, fingerprint


class Staging:
    """Host memory for a copy of all that this rank writes.

    It is kept from one save to the next, since new memory takes several times as long to fill.
    """

    def __init__(self, ranks_on_host: int) -> None:
        # Only torchrun sets this. It is the greater where one machine's ranks pose as hosts.
        self._ranks = max(ranks_on_host, int(os.environ.get("LOCAL_WORLD_SIZE") or 1))
        self._copies: dict[str, Tensor] = {}

    def has_room(self, tensors: Mapping[str, Tensor]) -> bool:
        """Whether the copies of all of this host's ranks would leave half of its free memory."""
        wanted, held = (sum(t.nbytes for t in each.values()) for each in (tensors, self._copies))
        return 2 * (wanted - held) * self._ranks <= _free_bytes()

    def copy(self, tensors: Mapping[str, Tensor]) -> dict[str, Tensor]:
        """The copies are good until the next call."""
        kept = {
            key: old
            for key, old in self._copies.items()
            if key in tensors and (old.shape, old.dtype) == (tensors[key].shape, tensors[key].dtype)
        }
        self._copies = kept
        for key, tensor in tensors.items():
            if key not in kept and tensor.is_cuda:
                with unwatched():
                    kept[key] = blank(tensor.shape, tensor.dtype, torch.device("cpu")).pin_memory()
            kept[key] = copy_out(tensor, kept.get(key))
        return kept


def copy_out(tensor: Tensor, into: Tensor | None = None) -> Tensor:
    """A copy on the host, in a storage of just its size: `torch.save` writes whole storages."""
    with unwatched():
        into = blank(tensor.shape, tensor.dtype, torch.device("cpu")) if into is None else into
        return into.copy_(tensor.detach())


def fingerprint_on(device: torch.device, values: Tensor) -> int:
    """The fingerprint that a host's tensor would have on `device`. Any thread may call it."""
    if device.type == "cpu" or not values.numel():
        return int(fingerprint(values))
    with unwatched():
        dense = values if values.layout == torch.strided else values.to_dense()
        return int(device_kernels().scan_from_host(dense.contiguous(), device))


def keep_to_one_core() -> None:
    """For a new thread, which would otherwise start an OpenMP thread for each core of the host.

    `torch.set_num_threads` would also change the job's own number, and so its bits.
    """
    torch.get_num_threads()  # PyTorch sets a thread's number at its first use.
    if set_for_this_thread := getattr(ctypes.CDLL(None), "omp_set_num_threads", None):
        set_for_this_thread(1)


def _free_bytes() -> int:
    """What Linux could give this process without swapping, also under a container's limit."""
    free = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with contextlib.suppress(OSError, ValueError):
        free = 1024 * _number_in(Path("/proc/meminfo"), "MemAvailable:")
    with contextlib.suppress(OSError):
        own = Path("/sys/fs/cgroup", Path("/proc/self/cgroup").read_text().split("::/")[-1].strip())
        for group in own, *own.parents:
            with contextlib.suppress(OSError, ValueError):  # It has no limit.
                limit = int((group / "memory.max").read_text())
                free = min(free, limit - _number_in(group / "memory.stat", "anon"))
    return max(free, 0)


def _number_in(table: Path, name: str) -> int:
    [number] = re.findall(rf"^{name} +(\d+)", table.read_text(), re.MULTILINE)
    return int(number)
