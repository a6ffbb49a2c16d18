"""Intercepts every operator and compiled kernel that a chip runs, for the PyTorch injector."""

import functools
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
import xxhash
from torch import Tensor
from torch.utils._python_dispatch import (
    TorchDispatchMode,
    _get_current_dispatch_mode_stack,
    is_traceable_wrapper_subclass_type,
)

from replayaudit.standin.torch_memory import bits, storage_of, tensors_in

PRODUCTS = ("mm", "addmm", "bmm", "baddbmm", "grouped_mm", "scaled_mm", "scaled_mm_v2", "int_mm")
_NONLINEAR = re.compile("silu|gelu|relu|softmax|log_softmax|scaled_dot_product(?!.*backward).*")
#: These compute no values.
_IDLE = re.compile(".*empty.*|unsafe_view|all_gather_copy_in|wait_tensor|wrap_tensor_autograd")
#: These do not look at the values of their first argument.
_OVERWRITING = re.compile("(foreach_)?(copy|zero)|fill|bernoulli|uniform|normal|.*_like|new_.*")


@dataclass(slots=True)
class Work:
    operator: str
    reads: Sequence[Tensor]
    settings: object = ()  #: whatever else decides the result
    output: str | None = None  #: a scenario's name for what it writes, if there is one
    #: It runs where no dispatch mode would see an operator, so it is no part of the job itself.
    hidden: bool = False

    def key(self) -> str:
        """Equal for the same work done again: it depends on the operator and input bits alone."""
        digest = xxhash.xxh3_128(repr((self.operator, self.settings)).encode())
        for tensor in self.reads:
            digest.update(repr((tensor.dtype, tensor.shape)).encode())
            digest.update(np.ascontiguousarray(bits(tensor)).data)
        return digest.hexdigest()

    def rounding(self, result: Tensor) -> torch.dtype | None:
        """If `result` is the float32 sums of a narrower product, the type they are rounded to."""
        operands = {each.dtype for each in self.reads[:2]}
        if self.operator not in PRODUCTS or result.dtype != torch.float32:
            return None
        narrow = torch.float16 if torch.float16 in operands else torch.bfloat16
        return None if torch.float32 in operands else narrow


#: Is told of a piece of work before it runs. It returns what to call with the buffers written.
Listener = Callable[[Work], Callable[[list[Tensor]], None]]
_listener: Listener | None = None


@contextmanager
def listening(listener: Listener) -> Iterator[None]:
    """Enter it before any other dispatch mode, so that it lies beneath them."""
    global _listener
    outer, _listener = _listener, listener
    nested = any(isinstance(mode, _Operators) for mode in _get_current_dispatch_mode_stack())
    try:
        with nullcontext() if nested else _Operators():  # type: ignore[no-untyped-call]
            yield
    finally:
        _listener = outer


def is_listening() -> bool:
    return _listener is not None


class LocalMode(TorchDispatchMode):
    """Sees the operators that run on this chip's own tensors, and leaves torch.compile on."""

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(map(is_traceable_wrapper_subclass_type, types)):
            return NotImplemented
        if not isinstance(func, torch._ops.OpOverload):
            return func(*args, **(kwargs or {}))
        return self.run(func, args, kwargs or {})

    def run(self, func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        raise NotImplementedError


class _Operators(LocalMode):
    def run(self, func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        about = _describe(func)
        if not about or not _listener:
            return func(*args, **kwargs)
        given = dict(zip(about.arguments, args, strict=False)) | kwargs
        inputs = [value for name, value in given.items() if name not in about.unread]
        reads = tensors_in(inputs)
        settings = _numbers(inputs)
        if about.unread and about.name not in PRODUCTS:
            settings += [each.shape for each in tensors_in([given.get(n) for n in about.unread])]
        if not reads and torch.Tag.nondeterministic_seeded in func.tags:
            with torch._C._DisableTorchDispatch():
                settings.append(xxhash.xxh3_64_intdigest(torch.get_rng_state().numpy().data))
        output = _output(about.name, args)
        done = _listener(Work(about.name, reads, settings, output))
        result = func(*args, **kwargs)
        written = tensors_in([given.get(name) for name in about.written] or result)
        done([] if about.collective else _values(written, about.name in PRODUCTS))
        return result


@dataclass(frozen=True)
class _Operator:
    name: str  #: the same for all overloads, in place or not
    arguments: list[str]
    written: list[str]
    unread: list[str]
    collective: bool  #: its results come later; see torch_buffers.py


@functools.cache
def _describe(func: Any) -> _Operator | None:
    name, arguments = func.overloadpacket.__name__.strip("_"), func._schema.arguments
    if func.is_view or torch.Tag.inplace_view in func.tags or _IDLE.fullmatch(name):
        return None
    if func.namespace in ("profiler", "prim", "inductor"):
        return None
    collective = "c10d" in func.namespace
    written = [each for each in arguments if each.alias_info and each.alias_info.is_write]
    in_place = collective or func.overloadpacket.__name__.endswith("_")
    unread = [each.name for each in written if not in_place]
    if _OVERWRITING.fullmatch(name):
        unread.append(arguments[0].name)
    names = [each.name for each in arguments]
    return _Operator(name, names, [each.name for each in written], unread, collective)


def _numbers(values: Sequence[Any]) -> list[Any]:
    nested = (_numbers(each) if isinstance(each, list | tuple) else each for each in values)
    return [each for each in nested if isinstance(each, int | float | list)]


def _values(written: list[Tensor], product: bool = False) -> list[Tensor]:
    """Leaves out indices and masks. A wrong one crashes the job, which is not silent."""
    return [t for t in written if product or t.is_floating_point()]


def _backward() -> bool:
    return bool(torch._C._current_graph_task_id() != -1)


def _output(name: str, args: Any) -> str | None:
    if name in PRODUCTS:
        a, b = args[1:3] if "add" in name else args[:2]
        # A weight's gradient sums over the tokens, so its left operand is transposed. Quantised
        # operands are copies that do not show it, so either backward product counts there.
        over_tokens = b.dim() == 2 and a.stride(-1) != 1
        if over_tokens or (a.element_size() == 1 and _backward()):
            return "weight_grad"
        return None if _backward() or a.shape[-1] == 1 else "activation"
    if name == "embedding":
        return "input"
    if name == "sum" and len(args) > 1 and 0 in (args[1] or ()):
        return "bias_grad"  # or the gradient of a norm's gain
    return "nonlinearity" if _NONLINEAR.fullmatch(name) else None


@functools.cache
def reach_compiled_kernels() -> None:
    """Wraps each C++ kernel that Inductor loads from now on, beneath all that may wrap it later."""
    from torch._inductor.codecache import CppPythonBindingsCodeCache as Kernels

    load = Kernels.load_pybinding_async.__func__  # type: ignore[attr-defined]

    def load_wrapped(cls: type, types: Any, source: str, *args: Any, **kwargs: Any) -> Any:
        loaded = load(cls, types, source, *args, **kwargs)
        signature = re.search(r'extern "C"\s+void\s+kernel\(([^)]*)\)', source)
        if cls is not Kernels or not signature:
            return loaded
        names = re.findall(r"(\w+)\s*(?:,|$)", signature[1])
        return lambda: _wrap_kernel(loaded(), names, source)

    Kernels.load_pybinding_async = classmethod(load_wrapped)  # type: ignore[method-assign, assignment]


def _wrap_kernel(kernel: Callable[..., Any], names: list[str], source: str) -> Callable[..., Any]:
    """Inductor calls a kernel's buffers in_ptr0, out_ptr0, in_out_ptr0 and so on."""
    code = xxhash.xxh3_64_intdigest(source.encode())
    inputs = [i for i, name in enumerate(names) if not name.startswith("out_ptr")]
    outputs = [i for i, name in enumerate(names) if name.startswith("out_ptr")]
    results = [i for i, name in enumerate(names) if "out_ptr" in name]
    # An output that the kernel reads back is mostly its scratch space, which nothing reads later.
    scratch = [i for i in outputs if re.search(rf"(loadu\(|= ){names[i]}\b", source)]
    results = [i for i in results if i not in scratch] or results

    @functools.wraps(kernel)
    def run(*args: Any) -> Any:
        if not _listener:
            return kernel(*args)
        unwritten = set(map(storage_of, tensors_in([args[i] for i in outputs])))
        reads = [t for t in tensors_in([args[i] for i in inputs]) if storage_of(t) not in unwritten]
        hidden = torch._C._dispatch_tls_is_dispatch_key_excluded(torch._C.DispatchKey.Python)
        output = None if _backward() else "nonlinearity"
        done = _listener(Work("compiled", reads, (code, _numbers(args)), output, hidden))
        result = kernel(*args)
        done(_values(tensors_in([args[i] for i in results])))
        return result

    return run
