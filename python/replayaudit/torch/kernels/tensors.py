"""Reads where tensors lie and how, by calling tensors.c. None of it asks for a writable pointer.

A step asks this thousands of times. Each answer is one call here, and five or six of PyTorch's own
attributes. See journal/the-hosts-python-again.md.
"""

import ctypes
from collections.abc import Callable, Sequence
from pathlib import Path

from torch import Tensor, nn

from replayaudit.torch import internals

#: The address of its bytes, their number, and whether a CPU has them.
Span = tuple[int, int, int]
#: So many bytes at the start of a `place_of` are the tensor's offset in its storage.
OFFSET_BYTES = 8

#: In the order of `torch` in tensors.c.
_FUNCTIONS = """aoti_torch_get_dim aoti_torch_get_numel aoti_torch_get_storage_offset
    aoti_torch_get_sizes aoti_torch_get_strides aoti_torch_get_dtype aoti_torch_get_device_type
    aoti_torch_get_layout aoti_torch_is_contiguous torch_get_const_data_ptr
    aoti_torch_dtype_element_size aoti_torch_layout_strided"""

_torch = ctypes.CDLL(internals.LIBRARY)
_addresses = [ctypes.cast(_torch[name], ctypes.c_void_p) for name in _FUNCTIONS.split()]
_native = ctypes.PyDLL(str(Path(__file__).with_name("libtensors.so")))
_native.prepare.restype, _native.built_in.restype = None, ctypes.py_object
_native.prepare(
    (ctypes.c_void_p * len(_addresses))(*_addresses),
    *map(ctypes.py_object, (Tensor, nn.Parameter, None)),
)

#: Equal for strided tensors of one type, shape and strides.
form_of: Callable[[Tensor], bytes] = _native.built_in(b"form_of")
#: Equal for those that also have one offset.
place_of: Callable[[Tensor], bytes] = _native.built_in(b"place_of")
#: None unless it is contiguous, and of no subclass but `Parameter`.
span_of: Callable[[Tensor], Span | None] = _native.built_in(b"span_of")
#: The same for one that leaves no gaps, in whatever order its sides are.
span_as_stored: Callable[[Tensor], Span | None] = _native.built_in(b"span_as_stored")
#: Their addresses and their sizes in bytes. None unless each has a `span_of` on a CPU.
host_spans: Callable[[Sequence[Tensor]], tuple[Sequence[int], Sequence[int]] | None]
host_spans = _native.built_in(b"host_spans")
