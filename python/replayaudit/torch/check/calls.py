"""Describes a *call*: one operator or compiled kernel with its arguments, the unit of evidence.

A call's result depends on nothing but what is captured here, so any chip can run it again.
"""

import functools
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum
from types import NoneType
from typing import Any

import torch
import xxhash
from torch import Tensor
from torch._ops import OpOverload

from replayaudit.digest import draw
from replayaudit.torch.check import memory, products
from replayaudit.torch.check.fingerprint import SEQUENCES, host_bytes, tensors_in
from replayaudit.torch.check.memory import View

#: The roles of a tensor argument: only read, read and written, or only written.
READ, UPDATE, OVERWRITE = range(3)

_OWN_NAMESPACES = ("aten", "prims", "fsdp", "inductor")
_COLLECTIVE_NAMESPACES = ("c10d", "_c10d_functional", "_dtensor")
#: They return views, although their schemas do not say so.
_VIEWS = {"_unsafe_view", "unsafe_split", "unsafe_split_with_sizes", "_reinterpret_tensor"}
_ALLOCATIONS = re.compile(r"(new_)?empty(_like|_strided|_permuted)?$")
_MULTIPLYING = re.compile(r"conv|rnn|attention|mm$|mv$|dot$|linalg_")
_TINY = sys.float_info.min
#: These write their first argument without reading it.
_OVERWRITING = {"copy_", "_foreach_copy_", "fill_", "zero_", "_foreach_zero_"}
_OVERWRITING |= {"_all_gather_copy_out_"}
#: These write some arguments without saying so: batch norms, and recurrent layers going backward.
_STATISTICS, _WORKSPACES = {"running_mean", "running_var"}, {"workspace", "reserve"}
_CONSTANTS = {NoneType, bool, int, float, complex, str, torch.dtype, torch.layout}
_CONSTANTS |= {torch.memory_format}
_KERNEL = re.compile(r"^(?:CPU|CUDA|Composite\S*): registered at (\S+)", re.MULTILINE)
_OWN_SOURCE = re.compile(r"aten/src/ATen/|torch/(csrc|_native|distributed)/|replayaudit/")
_is_grad_enabled, _thread_count = torch.is_grad_enabled, torch.get_num_threads
_is_mkldnn_enabled, _default_dtype = torch._C._get_mkldnn_enabled, torch.get_default_dtype


class Kind(Enum):
    """What an operator does. Only a COMPUTATION is checked as a call."""

    VIEW = "moves no values"
    METADATA = "may replace a tensor's memory, or needs its allocator"
    ALLOCATION = "makes memory without values"
    COMPOSITE = "only calls other operators"
    COLLECTIVE = "talks to other ranks"
    OPAQUE = "takes functions as arguments"
    COMPUTATION = "works out values from values"


@dataclass(frozen=True, eq=False)
class Operator:
    """What the checker needs to know about an operator or a compiled kernel."""

    name: str  #: the same in every process
    run: Callable[..., Any]
    kind: Kind = Kind.COMPUTATION
    #: What it does to an argument, by position and by name, if not READ.
    roles: dict[int | str, int] = field(default_factory=dict)
    #: Whether it is PyTorch's own code, and so the same on every host. Only a wrong result from
    #: such code can get a chip named.
    own: bool = True
    #: It looks only at its arguments' shapes.
    shapes_only: bool = False
    may_draw: bool = False
    takes_generator: bool = False
    attention: bool = False
    #: It does the same to each tensor of its lists, so it can be split into smaller calls.
    for_each: bool = False
    #: It does the same to each element, so it can be split likewise.
    pointwise: bool = False
    product: bool = False
    #: It has products inside it, whose precision PyTorch lets a script choose.
    multiplies: bool = False
    #: As the dispatcher knows it.
    func: Any = None
    #: For a compiled kernel, what another rank needs to build it.
    source: Any = None


#: A call that does nothing. Making it checks a tensor that no operator is about to read, such as
#: one that is sent or saved.
CHECK_TENSOR = Operator("hold", lambda _tensor: None)


_operators: dict[int, Operator] = {}


def operator_of(func: Any) -> Operator:
    """Hashing an operator is slow, and they live for ever, so they are looked up by address."""
    return _operators.get(id(func)) or _operators.setdefault(id(func), _describe(func))


def _describe(func: Any) -> Operator:
    if not isinstance(func, OpOverload):
        return Operator(str(func), func, Kind.OPAQUE, own=False, func=func)
    name, own, formals = func._opname, func.namespace in _OWN_NAMESPACES, func._schema.arguments
    seeded = torch.Tag.nondeterministic_seeded in func.tags
    roles: dict[int | str, int] = {}
    for place, formal in enumerate(formals):
        if formal.alias_info and formal.alias_info.is_write:
            overwrites = own and (formal.kwarg_only or name in _OVERWRITING)
            roles[place] = roles[formal.name] = OVERWRITE if overwrites else UPDATE
        elif formal.name in (_WORKSPACES if "backward" in name else _STATISTICS):
            roles[place] = roles[formal.name] = UPDATE
    return Operator(
        str(func),
        func._op,
        _kind_of(func),
        roles,
        own,
        shapes_only=own and (name.endswith("_like") or name.startswith("new_")),
        may_draw=seeded or not own,
        takes_generator=any(each.name == "generator" and each.kwarg_only for each in formals),
        attention=own and "attention" in name,
        for_each=own and name.startswith(("_foreach_", "_fused_adam", "_fused_sgd")),
        pointwise=own and (torch.Tag.pointwise in func.tags or name == "copy_") and not seeded,
        product=func in products.OPERATORS,
        multiplies=own and (func in products.OPERATORS or bool(_MULTIPLYING.search(name))),
        func=func,
    )


class Call:
    """An operator with its arguments. Constructing it reads no tensor's values."""

    #: It has an argument that cannot be fingerprinted or copied.
    opaque = False

    def __init__(self, operator: Operator, args: Sequence[Any], kwargs: dict[str, Any]) -> None:
        self.operator, self.args, self.kwargs = operator, args, kwargs
        #: Its tensors, in order, where each lies, and what it does to each.
        self.tensors: list[Tensor] = []
        self.views: list[View] = []
        #: A number for its operator, and for each constant and each tensor's form.
        self._numbers = [_number_for(operator.name)]
        if not (operator.roles or kwargs):
            self._note(args, READ)
            self.roles = [READ] * len(self.views)
            return
        self.roles = []
        named: list[tuple[Any, Any]] = [*enumerate(args), *kwargs.items()]
        for name, value in named:
            if name != "generator":
                role = operator.roles.get(name, READ)
                self._note((name, value) if type(name) is str else (value,), role)
                self.roles += [role] * (len(self.views) - len(self.roles))

    def _note(self, values: Sequence[Any], role: int) -> None:
        numbers = self._numbers
        for value in values:
            if type(value) in _CONSTANTS:
                # Zeros of either sign are equal, so they would share an entry in the cache.
                numbers.append(_number_for(value if value else repr(value)))
            elif isinstance(value, Tensor):
                if is_plain(value):
                    self.tensors.append(value)
                    self.views.append(view := View(value))
                    numbers.append(view.form + value.is_cpu)
                else:
                    if role != READ and (value.is_conj() or value.is_neg()):
                        memory.untrack(value.untyped_storage())
                    self.opaque = True
            elif isinstance(value, SEQUENCES):
                numbers.append(len(value))
                self._note(value, role)
            elif isinstance(value, torch.device):
                numbers.append(_number_for(value.type))
            else:
                self.opaque = True

    def places_read(self) -> Sequence[int]:
        """The indices of the tensors whose values its work number depends on.

        A tensor that it only overwrites is among them if that shares a block with other values,
        since a block has just one fingerprint.
        """
        if self.operator.shapes_only:
            return ()
        if OVERWRITE not in self.roles:
            return range(len(self.views))
        pairs = enumerate(zip(self.views, self.roles, strict=True))
        return [place for place, (view, role) in pairs if role != OVERWRITE or not view.whole]

    def signature(self, random_state: Tensor | None) -> int:
        """A hash of all that its result depends on, except its tensors' values.

        They must be open.
        """
        # Reading every switch is slow, and most operators depend on these alone.
        numbers = [
            *self._numbers,
            _is_grad_enabled(),
            _replaced_given(len(torch.ops.loaded_libraries), len(torch.library._impls)),
            _thread_count(),
            _is_mkldnn_enabled(),
            _TINY / 2 == 0,
            _number_for(_default_dtype()),
        ]
        if self.operator.multiplies:
            numbers.append(_number_for(_precisions(self.tensors[0].is_cpu)))
        for view in self.views:
            numbers.append(memory.skew_of(view) if view.tracked.exposed else 0)
        if random_state is not None:
            numbers.append(xxhash.xxh3_64_intdigest(host_bytes(random_state)))
        return hash(tuple(numbers))

    def with_tensors(self, tensors: Sequence[Tensor]) -> tuple[list[Any], dict[str, Any]]:
        """Its arguments, with others in place of its tensors."""
        others = iter(tensors)
        args = _replaced(self.args, others)
        return args, dict(zip(self.kwargs, _replaced(self.kwargs.values(), others), strict=True))

    def outputs(self, result: Any, tensors: Sequence[Tensor]) -> list[Tensor]:
        """What a run of it wrote, given that run's result and tensor arguments."""
        if self.operator.own and not self.operator.roles:
            return [result] if isinstance(result, Tensor) else list(tensors_in(result))
        written = [each for each, role in zip(tensors, self.roles, strict=True) if role != READ]
        if result is None or (written and result is written[0]):
            return written
        given = {id(each.untyped_storage()) for each in tensors}
        made = tensors_in(result)
        return written + [
            t for t in made if not is_plain(t) or id(t.untyped_storage()) not in given
        ]

    def generator(self) -> torch.Generator:
        """The random generator that it would draw from."""
        given: torch.Generator | None = self.kwargs.get("generator")
        device = self.kwargs.get("device") or (self.views[0].tensor.device if self.views else "cpu")
        return given or default_generator(torch.device(device))


def is_plain(tensor: Tensor) -> bool:
    """Whether its values are just the bytes in its storage."""
    unusual = tensor.is_meta or tensor.is_nested or tensor.is_quantized or tensor._is_zerotensor()
    return tensor.layout is torch.strided and not (unusual or tensor.is_conj() or tensor.is_neg())


def default_generator(device: torch.device) -> torch.Generator:
    if device.type == "cpu":
        return torch.default_generator
    generators: Sequence[torch.Generator] = torch.cuda.default_generators
    return generators[torch.cuda.current_device()]


def run_from(
    state: Tensor, call: Call, args: Sequence[Any], kwargs: dict[str, Any]
) -> tuple[Any, Tensor]:
    """Runs a call from a given random state, without advancing the job's own generator.

    Returns its result, and the random state after it.
    """
    generator = call.generator()
    if call.operator.takes_generator:  # Then no other thread can draw from the same one.
        generator = torch.Generator(generator.device)
        kwargs = kwargs | {"generator": generator}
    own = random_state(generator, state)
    try:
        result = call.operator.run(*args, **kwargs)
    finally:
        after = random_state(generator, own)
    return result, after


def random_state(generator: torch.Generator, replacement: Tensor | None = None) -> Tensor:
    with torch._C._DisableTorchDispatch():
        state = generator.get_state()
        if replacement is not None:
            generator.set_state(replacement)
        return state


def kernel_switches() -> list[object]:
    """The global settings that can change the bits of an operator's result."""
    return [
        *(_precisions(on_cpu=True), _precisions(on_cpu=False)),
        torch._C._get_deterministic_fill_uninitialized_memory(),
        *(torch._C._get_mkldnn_enabled(), torch.are_deterministic_algorithms_enabled()),
        *(torch.get_num_threads(), torch.get_default_dtype(), kernels_replaced()),
        _TINY / 2 == 0,  # denormals are flushed, as after loading -ffast-math code
    ]


def _precisions(on_cpu: bool) -> tuple[object, ...]:
    precision = torch._C._get_fp32_precision_getter
    if on_cpu:
        return precision("mkldnn", "matmul"), precision("mkldnn", "conv")
    matmul, cudnn = torch.backends.cuda.matmul, torch.backends.cudnn
    return (
        *(precision("cuda", "matmul"), precision("cuda", "conv"), matmul.allow_fp16_accumulation),
        matmul.allow_fp16_reduced_precision_reduction,
        matmul.allow_bf16_reduced_precision_reduction,
        *(cudnn.enabled, cudnn.benchmark, cudnn.deterministic),
        str(torch._C._get_blas_preferred_backend()),
    )


def kernels_replaced() -> bool:
    """Whether something in this process has replaced one of PyTorch's own kernels."""
    return _replaced_given(len(torch.ops.loaded_libraries), len(torch.library._impls))


@functools.lru_cache(1)
def _replaced_given(*_registrations: int) -> bool:
    """Reading all registrations is slow, so the answer is cached until their number changes."""
    names = torch._C._dispatch_get_all_op_names()
    dumps = (torch._C._dispatch_dump(name) for name in names if name.startswith("aten::"))
    return not all(_OWN_SOURCE.search(source) for dump in dumps for source in _KERNEL.findall(dump))


@functools.cache
def key_of_parts(func: OpOverload) -> Any:
    """The dispatch key under which a composite operator calls the operators that it is made of."""
    names = "CompositeImplicitAutograd", "CompositeExplicitAutogradNonFunctional", "CPU"
    has = functools.partial(torch._C._dispatch_has_kernel_for_dispatch_key, func.name())
    return getattr(torch._C.DispatchKey, next(filter(has, names)))


@functools.lru_cache(4096, typed=True)
def _number_for(constant: Any) -> int:
    return draw(repr(constant))


def _kind_of(func: OpOverload) -> Kind:
    name = func._opname
    if func.namespace in _COLLECTIVE_NAMESPACES:
        return Kind.COLLECTIVE
    if name in ("resize_", "resize_as_", "resize_storage_bytes_", "record_stream"):
        return Kind.METADATA
    # FSDP2's copy into its buffer does not declare that it writes; the operators inside it do.
    if _is_composite(func) or name == "all_gather_copy_in":
        return Kind.COMPOSITE
    if func.is_view or name in _VIEWS or torch.Tag.inplace_view in func.tags:
        return Kind.VIEW
    if func.namespace in ("profiler", "prim") or name.startswith(("sym_", "is_", "_has_")):
        return Kind.VIEW
    return Kind.ALLOCATION if _ALLOCATIONS.match(name) else Kind.COMPUTATION


def _is_composite(func: OpOverload) -> bool:
    """Under `inference_mode` these arrive whole, and may choose kernels by hidden switches."""
    has = functools.partial(torch._C._dispatch_has_kernel_for_dispatch_key, func.name())
    others = "CPU", "CUDA", "CompositeExplicitAutograd", "CompositeExplicitAutogradNonFunctional"
    known = torch._C._dispatch_has_kernel(func.name())
    return known and has("CompositeImplicitAutograd") and not any(map(has, others))


def _replaced(values: Iterable[Any], others: Iterator[Tensor]) -> list[Any]:
    """Puts the next of `others` in place of each tensor."""
    made: list[Any] = []
    for value in values:
        if isinstance(value, Tensor):
            made.append(next(others))
        else:
            made.append(_replaced(value, others) if isinstance(value, SEQUENCES) else value)
    return made
