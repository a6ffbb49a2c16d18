"""The workloads' way into torch.distributed, and the stand-in's exchange over it."""

import os
import socket
from collections.abc import Sequence
from datetime import timedelta

import torch.distributed as dist

from replayaudit.job import Array
from replayaudit.torch.group import GlooGroup, peers
from standin import links
from standin.injector import Injector


def connect(coordinator: links.Address, rank: int, size: int) -> None:
    """Waits for all ranks. Under torchrun, its own store takes the coordinator's place."""
    if coordinator[0].startswith("127."):
        os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
    timeout = timedelta(seconds=links.DEADLINE_S)
    with peers():
        if dist.is_torchelastic_launched():
            store = next(dist.rendezvous("env://", timeout=timeout))[0]
            store = dist.PrefixStore(os.environ["TORCHELASTIC_RESTART_COUNT"], store)
        else:  # left to itself, the store would listen on every address of the machine
            port = socket.create_server(coordinator).detach() if rank == 0 else None
            store = dist.TCPStore(*coordinator, size, rank == 0, timeout, master_listen_fd=port)
        dist.init_process_group("gloo", store=store, rank=rank, world_size=size, timeout=timeout)


class Gloo(GlooGroup):
    """Has the methods of `Butterfly`, but can form only once."""

    def __init__(
        self, coordinator: links.Address, rank: int, size: int, injector: Injector | None
    ) -> None:
        connect(coordinator, rank, size)
        super().__init__(links.DEADLINE_S)
        self._injector, self._step = injector, 0

    def form(self) -> None:
        """It has formed already."""

    def close(self) -> None:
        dist.destroy_process_group()

    def tally(self, phase: int, words: Array) -> Array:
        return self._hit("tally", super().tally(phase, words))

    def exchange(self, step: int, gradient: Array) -> Array:
        self._step = step
        self._hit("grad_after_evidence", gradient.reshape(-1))
        return self._hit("reduced_grad", super().exchange(step, gradient))

    def add(self, pieces: Sequence[Array]) -> Array:
        return self._hit("reduction_sum", super().add(pieces))

    def _hit(self, output: str, array: Array) -> Array:
        if self._injector and self._step and array.size:
            self._injector.hit(output, self._step, array)
        return array
