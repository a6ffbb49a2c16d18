"""Large CPU buffers that are used again in every step.

The C library gives a large allocation back to the system when it is freed, so the next one begins
with page faults, which cost more than filling it. A device's allocator keeps its memory already.
"""

from collections import defaultdict

import torch
from torch import Tensor

from replayaudit.torch.check import memory

#: The C library keeps smaller buffers by itself.
MIN_KEPT_BYTES = 1 << 20


class Buffers:
    def __init__(self) -> None:
        #: By size: those that have been used since the last `trim`, and those that have not.
        self._recent = defaultdict[int, list[torch.UntypedStorage]](list)
        self._older = defaultdict[int, list[torch.UntypedStorage]](list)

    def allocate(
        self, size_bytes: int, skew_bytes: int, device: torch.device
    ) -> torch.UntypedStorage:
        """As `memory.allocate`. The memory is free again once nothing refers to the result."""
        if size_bytes < MIN_KEPT_BYTES or device.type != "cpu":
            return memory.allocate(size_bytes, skew_bytes, device)
        end = skew_bytes + size_bytes
        # Sizes are rounded up by at most an eighth, so that similar ones share their buffers.
        rounded = end + -end % (1 << end.bit_length() - 4)
        recent, older = self._recent[rounded], self._older[rounded]
        if (buffer := next(filter(_is_free, recent), None)) is None:
            buffer = older.pop() if older else memory.allocate(rounded, 0, device)
            recent.append(buffer)
        return buffer[skew_bytes:end]  # type: ignore[no-any-return]

    def copy_of(self, tensor: Tensor) -> Tensor:
        """A contiguous copy. Call it `unwatched`."""
        if tensor.nbytes < MIN_KEPT_BYTES:
            return tensor.clone(memory_format=torch.contiguous_format)
        storage = self.allocate(tensor.nbytes, 0, tensor.device)
        return tensor.new_empty(0).set_(storage).view(tensor.shape).copy_(tensor)

    def trim(self) -> None:
        """Frees the buffers that have not been used since the last call. Call it once a step."""
        self._older.clear()
        for size_bytes, buffers in self._recent.items():
            self._older[size_bytes] = list(filter(_is_free, buffers))
            buffers[:] = [each for each in buffers if each not in self._older[size_bytes]]


def _is_free(buffer: torch.UntypedStorage) -> bool:
    """A slice of a storage is a storage of its own, which holds a reference to the whole."""
    return torch._C._storage_Use_Count(buffer._cdata) == 1
