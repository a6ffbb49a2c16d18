"""The private names of PyTorch's dispatcher that the audit needs."""

import functools
import re
import sys
from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import Any, cast

import torch
from torch._ops import OpOverload, OpOverloadPacket, _OpNamespace

OPERATOR_TYPES = OpOverload, OpOverloadPacket
#: A context in which no subclass's or mode's `__torch_function__` is called.
without_torch_functions = torch._C.DisableTorchFunction
#: Where an operator or a kernel was registered, if that is another library's native code.
_FOREIGN_SOURCE = re.compile(
    r"registered at (?!\S*(?:aten/src/ATen|torch/csrc)/)\S+\.(?:c|cc|cpp|cxx|cu|hip|h):"
)


def has_compiled() -> bool:
    """Whether `torch.compile` has been called, though perhaps nothing has been compiled yet."""
    frames = sys.modules.get("torch._dynamo.eval_frame")
    return frames is not None and any(frames.cached_backends.values())


def is_unwatched() -> bool:
    return torch._C._dispatch_tls_is_dispatch_key_excluded(torch.DispatchKey.Python)


def with_key(name: str, on: bool) -> Any:
    """A context in which this thread's operators go to a dispatch key, or never do."""
    key, kinds = _key_named(name), cast(Any, torch._C)
    if on:
        return kinds._IncludeDispatchKeyGuard(key)
    return kinds._ExcludeDispatchKeyGuard(torch.DispatchKeySet(key))


_key_named = functools.cache(torch._C._dispatch_key_parse)


def operators_in(namespaces: Collection[str]) -> Iterator[OpOverload]:
    for name in torch._C._dispatch_get_all_op_names():
        namespace, _, rest = name.partition("::")
        packet, _, overload = rest.partition(".")
        if namespace in namespaces:
            with suppress(AttributeError):  # Python cannot name a few, such as `__and__`.
                yield getattr(getattr(getattr(torch.ops, namespace), packet), overload or "default")


def operators_named(names: set[str]) -> list[Any]:
    """Those in `torch.ops` that have been used, whose namespace and name are both among `names`."""
    named = (each for name, each in vars(torch.ops).items() if name in names)
    spaces = (vars(each) for each in named if isinstance(each, _OpNamespace))
    found = (each for space in spaces for name, each in space.items() if name in names)
    return [each for each in found if isinstance(each, OpOverloadPacket)]


def foreign_native_operator(func: Any, known: Collection[str]) -> str:
    """Its name, if another library has a native kernel for it and its namespace is not `known`."""
    overloads = (
        [getattr(func, n) for n in func.overloads()] if hasattr(func, "overloads") else [func]
    )
    for each in (each for each in overloads if each.namespace not in ("aten", *known)):
        if _FOREIGN_SOURCE.search(torch._C._dispatch_dump(each.name())):
            return str(each.name())
    return ""
