"""Lets the checker see the kernels that `torch.compile` generates.

A compiled graph is a Python function that calls kernels. Its products, attention and collectives go
through the dispatcher, like eager code. Its generated kernels do not, so each is wrapped where the
function looks it up. No graph is rewritten, so the job keeps its bits, and the compiler cannot
optimise a check away. All that relies on Inductor's private names is in this module.
"""

import ast
import functools
import re
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import torch
from torch._inductor.async_compile import AsyncCompile
from torch._inductor.codecache import PyCodeCache
from torch._inductor.cpp_builder import get_compiler_version_info, get_cpp_compiler
from torch._inductor.output_code import CompiledFxGraph

from replayaudit.digest import digest
from replayaudit.torch.check.calls import OVERWRITE, UPDATE, Operator
from replayaudit.torch.check.fingerprint import unwatched
from replayaudit.torch.preflight import SetupError

#: A Triton kernel's source names its GPU's index, which is no part of what it computes.
_DEVICE = re.compile(r"(DeviceProperties\(type='cuda', index=)\d+")
#: The kernels that this process has loaded, by name.
_kernels: dict[str, Operator] = {}


def install() -> None:
    """From now on, compiled graphs hand their kernels to the checker, if one is active."""
    if not hasattr(CompiledFxGraph.__call__, "audited"):
        CompiledFxGraph.__call__ = _wrapping_kernels(CompiledFxGraph.__call__)  # type: ignore[method-assign]


def kernel_from(source: list[Any]) -> Operator:
    """Another rank's kernel. It is compiled here if this rank's own graphs lack it."""
    if source[0] == "zeroing":
        return _zeroing_first(kernel_from(source[2]), tuple(source[1]))
    if _name_of(source) not in _kernels and source[0] == "triton":
        _register_triton(source)
    elif _name_of(source) not in _kernels:
        method, *arguments = source
        with unwatched():
            compiler = AsyncCompile()
            built = {"kernel": getattr(compiler, method)(*arguments)}
            compiler.wait(built)
        _register(source, built["kernel"])
    return _kernels[_name_of(source)]


def _wrapping_kernels(run_graph: Any) -> Any:
    @functools.wraps(run_graph)
    def call(graph: Any, inputs: Any) -> Any:
        if not (checker := active_checker()):
            return run_graph(graph, inputs)
        if not hasattr(graph, "audited"):
            _wrap(graph)
            graph.audited = True
        try:
            return run_graph(graph, inputs)
        finally:
            checker.zero_new_buffers()

    call.audited = True  # type: ignore[attr-defined]
    return call


def _wrap(graph: Any) -> None:
    """Finds each `name = async_compile.method(...)` in a graph's source."""
    if (
        getattr(graph, "compiled_fn_runner", None) is None
        or "CppWrapperCodeCache" in graph.source_code
    ):
        raise SetupError("the audit cannot see inside a graph that is compiled with cpp_wrapper")
    if graph.cudagraph_info:
        raise SetupError("the audit cannot see inside CUDA graphs; use another compile mode")
    names = graph.compiled_fn_runner.call.__globals__
    if names.setdefault("audited_graph", graph) is not graph:
        return  # Graphs with the same source share one module.
    for line in ast.parse(graph.source_code).body:
        match line:
            case ast.Assign(
                [ast.Name(name)], ast.Call(ast.Attribute(ast.Name("async_compile"), method), args)
            ):
                if method not in ("cpp_pybinding", "triton"):
                    raise SetupError(f"the audit cannot check compiled kernels of type {method}")
                source = [method, *map(ast.literal_eval, args)]
                if method == "triton":
                    source[2] = _DEVICE.sub(r"\g<1>0", source[2])
                    names[name] = _Launcher(kernel_from(source))
                else:
                    names[name] = functools.partial(_run, _register(source, names[name]))
    for name in [name for name in names if name.startswith("empty_strided")]:
        names[name] = _announcing(names[name])


def _register(source: list[Any], kernel: Any) -> Operator:
    """A kernel may write only part of a buffer, so all that it writes counts as read too."""
    types = source[1]
    written = (i for i, kind in enumerate(types) if "*" in kind and not kind.startswith("const"))
    roles: dict[int | str, int] = dict.fromkeys(written, UPDATE)
    operator = Operator(_name_of(source), kernel, roles=roles, source=source)
    return _kernels.setdefault(operator.name, operator)


def _register_triton(source: list[Any]) -> None:
    """Builds a Triton kernel in the first of its configurations, for the job and witnesses alike.

    Inductor would choose by timing them, and so perhaps differently on each host. The added line
    makes this a new module, for which Inductor has cached no such choice.
    """
    _, name, code = source
    index = torch.cuda.current_device() if torch.cuda.is_available() else 0
    with unwatched():
        module = PyCodeCache.load(_DEVICE.sub(rf"\g<1>{index}", code) + "\n# audited\n")
        kernel = getattr(module, name)
        kernel.configs, facts = kernel.configs[:1], kernel.inductor_meta
        facts |= {"coordinate_descent_tuning": False, "dynamic_scale_rblock": False}
        facts.pop("combo_tuning_groups", None)
    # The arguments of a user's own kernel have any names, so all of them count as written.
    own = "triton_heuristics.user_autotune" not in code
    read = r"(in_ptr|arg_)" if own else "$"
    roles: dict[int | str, int] = {
        place: UPDATE
        for place, argument in enumerate(kernel.fn.arg_names)
        if not re.match(read, argument) or argument in facts.get("mutated_arg_names", ())
    }

    def run(*args: Any) -> None:
        stream = torch._C._cuda_getCurrentRawStream(index) if torch.cuda.is_available() else 0
        kernel.run(*args, stream=stream)

    _kernels[_name_of(source)] = Operator(
        _name_of(source), run, roles=roles, own=own, source=source
    )


class _Launcher:
    """Stands for a Triton kernel in its graph, which launches it on the current stream."""

    def __init__(self, operator: Operator) -> None:
        self._operator = operator

    def run(self, *args: Any, stream: int) -> None:
        _run(self._operator, *args)


def _run(operator: Operator, *args: Any) -> Any:
    if not (checker := active_checker()):
        return operator.run(*args)
    if checker.new_buffers:
        places = tuple(p for p in operator.roles if checker.take_new_buffer(args[p], args))  # type: ignore[index]
        checker.zero_new_buffers()
        operator = _zeroing_first(operator, places) if places else operator
    return checker.call(operator, args, {})


@functools.cache
def _zeroing_first(kernel: Operator, places: tuple[int, ...]) -> Operator:
    """A kernel that begins by zeroing these arguments, which are new buffers.

    Its result then cannot depend on what they held, so that is neither fingerprinted nor copied.
    """

    def run(*args: Any) -> Any:
        with unwatched():
            for place in places:
                args[place].data.zero_()  # Its version stays, or this would look like a race.
        return kernel.run(*args)

    return replace(
        kernel,
        name=f"compiled.{digest(kernel.name, *places).hex()}",
        run=run,
        roles=kernel.roles | dict.fromkeys(places, OVERWRITE),
        source=["zeroing", list(places), kernel.source],
    )


def _announcing(allocate: Callable[..., torch.Tensor]) -> Callable[..., torch.Tensor]:
    """Tells the checker of each buffer that a graph allocates; see `Checker.zero_new_buffers`."""

    def announce(*args: Any, **kwargs: Any) -> torch.Tensor:
        tensor, checker = allocate(*args, **kwargs), active_checker()
        if checker and checker.follows_values:
            checker.new_buffers[id(tensor.untyped_storage())] = tensor
        return tensor

    return announce


def active_checker() -> Any:
    """The one on this thread's stack of dispatch modes, if any."""
    for place in range(torch._C._len_torch_dispatch_stack()):
        if hasattr(mode := torch._C._get_dispatch_stack_at(place), "follows_values"):
            return mode
    return None


def _name_of(source: list[Any]) -> str:
    """Another compiler, or other flags, make another kernel of the same source."""
    if source[0] == "triton":  # Its flags are in its source, and preflight.py compares the rest.
        return f"compiled.{digest(repr(source)).hex()}"
    flags = torch._inductor.config.cpp
    build = flags.enable_floating_point_contract_flag, flags.enable_unsafe_math_opt_flag
    return f"compiled.{digest(repr(source), repr(build), _compiler()).hex()}"


@functools.cache
def _compiler() -> str:
    return str(get_compiler_version_info(get_cpp_compiler()))
