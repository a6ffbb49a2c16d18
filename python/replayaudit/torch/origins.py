"""Whose code an operator runs.

PyTorch's own is the same build on every host, and gives the same bits each time. Other code may
not, and perhaps only on rare numbers. That leaves the very evidence that a defect does.
"""

import functools
import importlib.metadata
import re
import sys
from pathlib import Path

import torch
from torch._ops import OpOverload

from replayaudit.digest import digest

_OWN_NAMESPACES = ("aten", "prims", "fsdp")
_KERNEL = re.compile(r"^(?:CPU|CUDA|Composite\S*): registered at (\S+)", re.MULTILINE)
_OWN_SOURCE = re.compile(r"aten/src/ATen/|torch/(csrc|_native|distributed)/")
_LIBRARY = re.compile(
    r"/\S*/lib(?:torch_c(?:pu|uda)|m|mvec|mkl_core|arm_compute|cublas|cublasLt)[.-]\S*"
)
#: A library begins with its build's id, and the addresses of its functions.
_HEAD_BYTES = 1 << 16


def is_custom(operator: str) -> bool:
    return operator.partition(".")[0] not in _OWN_NAMESPACES


@functools.cache
def is_composite(func: OpOverload) -> bool:
    """It only calls others, and may choose them by switches that no tape holds."""
    has = functools.partial(torch._C._dispatch_has_kernel_for_dispatch_key, func.name())
    others = "CPU", "CUDA", "CompositeExplicitAutograd", "CompositeExplicitAutogradNonFunctional"
    known = torch._C._dispatch_has_kernel(func.name())
    return known and has("CompositeImplicitAutograd") and not any(map(has, others))


def overridden() -> bool:
    """Whether something in this process has replaced one of PyTorch's own kernels."""
    return _overridden(len(sys.modules), len(torch.ops.loaded_libraries), len(torch.library._impls))


def builds() -> str:
    """Tells apart builds of the loaded libraries that compute, even of one version."""
    maps, heads = Path("/proc/self/maps"), []
    for path in map(Path, set(_LIBRARY.findall(maps.read_text() if maps.exists() else ""))):
        try:
            with path.open("rb") as library:
                heads.append(digest(library.read(_HEAD_BYTES)))
        except OSError:  # it was replaced while in use
            heads.append(b"gone")
    triton = [each.version for each in importlib.metadata.distributions(name="triton")]
    return digest(*sorted(heads), *triton).hex()[:16]


@functools.lru_cache(1)
def _overridden(*_: int) -> bool:
    """It reads every registration, so only when something may have made or removed one."""
    names = torch._C._dispatch_get_all_op_names()
    dumps = (torch._C._dispatch_dump(name) for name in names if name.startswith("aten::"))
    return not all(_OWN_SOURCE.search(source) for dump in dumps for source in _KERNEL.findall(dump))
