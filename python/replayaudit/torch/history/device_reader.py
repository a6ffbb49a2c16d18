"""Lets the replay log's thread read from a GPU, without holding up the job's stream."""

import contextlib
from collections.abc import Callable
from typing import Any, cast

import torch


class DeviceReader:
    def __init__(self, device: torch.device) -> None:
        self._device, self._cuda = device, cast(Any, torch.cuda)
        # Streams come in turn from a small pool, so a new one in each step would soon be the job's.
        self._stream = self._cuda.Stream(device) if device.type == "cuda" else None

    def mark(self) -> Callable[[], Any]:
        """Gives what that thread enters to read all that the device has been told to copy."""
        if self._stream is None:
            return contextlib.nullcontext
        (event := self._cuda.Event(blocking=True)).record()

        def reading() -> Any:
            self._cuda.set_device(self._device)  # Or a new thread would make a context on GPU 0.
            event.synchronize()
            return self._cuda.stream(self._stream)

        return reading
