"""A tape: the operators that one chip ran, and the values that came to it from outside.

Any chip can play a tape by itself, with no model, data loader or collective. That is how a witness
redoes the work of one shard or one stage, which no other rank holds. Tensors are written down as
views of numbered storages, so that aliases, writes in place and alignment come out the same.
"""

import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor
from torch._ops import OpOverload
from torch.multiprocessing.reductions import StorageWeakRef

from replayaudit.digest import digest
from replayaudit.torch import origins
from replayaudit.torch.prints import Print, fingerprint, tensors_in, unwatched
from replayaudit.torch.spans import Span, bytes_of, gaps, is_dense, span_of, union

#: An instruction is ["load", view, leaf], ["probe", view], ["custom"] before code that is not
#: PyTorch's own, or ["call", operator, args, kwargs, outputs' views, chance, grad mode]. In JSON.
Instruction = list[Any]
#: For an operator that draws: a generator's device, and its state before and after.
Chance = tuple[torch.device, Tensor, Tensor] | None

_ALIGNMENT_BYTES = 64
#: Batch norms write these without saying so.
_STATISTICS = {"running_mean", "running_var"}
#: These write their first argument without reading it.
_OVERWRITING = {"copy_", "_foreach_copy_", "fill_", "zero_", "_foreach_zero_"}


class _OpaqueError(TypeError):
    """An argument cannot be written down."""


@dataclass(slots=True)
class _Storage:
    number: int
    alive: StorageWeakRef  #: keeps its address from being used for another storage
    known: list[Span] = field(default_factory=list)  #: bytes that a player has too


def reads_values(func: OpOverload) -> bool:
    """False for operators that look only at the shape of their arguments."""
    return not (func._opname.endswith("_like") or func._opname.startswith("new_"))


def kernel_switches() -> list[object]:
    """What changes an operator's bits, and yet is none of its arguments."""
    matmul, cudnn, mkldnn = torch.backends.cuda.matmul, torch.backends.cudnn, torch.backends.mkldnn
    precisions: list[Any] = [matmul, cudnn.conv, mkldnn.matmul, mkldnn.conv]  # type: ignore[attr-defined]
    return [
        *(each.fp32_precision for each in precisions),
        matmul.allow_fp16_reduced_precision_reduction,
        *(matmul.allow_bf16_reduced_precision_reduction, matmul.allow_fp16_accumulation),
        *(cudnn.benchmark, cudnn.deterministic, torch._C._get_blas_preferred_backend()),
        torch._C._get_deterministic_fill_uninitialized_memory(),
        *(cudnn.enabled, mkldnn.enabled, torch.are_deterministic_algorithms_enabled()),
        *(torch.get_num_threads(), torch.get_default_dtype()),
        sys.float_info.min / 2 == 0,  # denormals are flushed, as after loading -ffast-math code
    ]


def demand_switches(expected: list[object]) -> None:
    if kernel_switches() != expected:
        raise RuntimeError(
            "a replay would use other kernels: set torch.backends, the number of threads and "
            "the flushing of denormals (which code built with -ffast-math turns on as it loads) "
            "before the audit starts, and leave them"
        )


class Tape:
    """A `thorough` tape fingerprints what each operator read and wrote, and is kept on the host.

    Recording ends early once the leaves fill `max_bytes`. The tape is then no longer `whole`.
    """

    def __init__(self, thorough: bool, max_bytes: float, operators: range | None = None) -> None:
        self.thorough, self.whole = thorough, operators is None
        self.program: list[Instruction] = []
        self.leaves: list[Tensor] = []
        #: What each probe saw as it was recorded, and which of them were of fresh results.
        self.prints: list[Print] = []
        self.results: set[int] = set()
        self.operators = 0
        self._wanted, self._room_bytes = operators, max_bytes
        self._storages: dict[int, _Storage] = {}
        self._switches = kernel_switches()
        self._numbers: dict[bytes, int] = {}

    def wants(self, operator: int) -> bool:
        return self._room_bytes >= 0 and (self._wanted is None or operator in self._wanted)

    def probe(self, tensor: Tensor) -> int:
        """Has players fingerprint a tensor at this point. Returns the probe's number."""
        self.program.append(["probe", self.load(tensor)])
        self.prints.append(fingerprint(tensor) if self.thorough else 0)
        return len(self.prints) - 1

    def load(self, tensor: Tensor) -> dict[str, Any]:
        """Makes a leaf of each stretch of the tensor that a player would not have."""
        storage = self._storage(tensor)
        for span in gaps(storage.known, span_of(tensor)):
            raw = bytes_of(tensor, span)
            self.program.append(["load", self._view(raw), self._keep(raw)])
            storage.known[:] = union(storage.known, span)
        return self._view(tensor)

    def forget(self, tensor: Tensor) -> None:
        """Something that is not on the tape wrote this tensor, so its next reader loads it."""
        if tensor.layout == torch.strided:
            self._storage(tensor).known.clear()

    def call(self, func: OpOverload, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        """Runs an operator, and writes it down."""
        self.operators += 1
        if self.thorough:
            demand_switches(self._switches)
        if origins.is_custom(str(func)) or origins.overridden():
            self.program.append(["custom"])
        read, written = roles(func, args, kwargs)
        try:
            call = ["call", str(func), self._encode(args), self._encode(list(kwargs.items()))]
        except _OpaqueError:
            for tensor in written:
                self.forget(tensor)
            return func(*args, **kwargs)
        for tensor in read:
            self.probe(tensor) if self.thorough else self.load(tensor)
        generator = generator_of(func, args, kwargs)
        before = generator and self._keep(state_of(generator))
        result = func(*args, **kwargs)
        chance = generator and [generator.device.type, before, self._keep(state_of(generator))]
        outputs = list(tensors_in(result))
        views = [self._view(tensor) if _plain(tensor) else None for tensor in outputs]
        self.program.append([*call, views, chance, torch.is_grad_enabled()])
        for tensor in filter(_plain, {id(t): t for t in (*outputs, *written)}.values()):
            self._storage(tensor).known[:] = union(self._storage(tensor).known, span_of(tensor))
            if self.thorough:
                self.results.add(self.probe(tensor))
        return result

    def _storage(self, tensor: Tensor) -> _Storage:
        storage = tensor.untyped_storage()
        if storage._cdata not in self._storages:
            self._storages[storage._cdata] = _Storage(len(self._storages), StorageWeakRef(storage))
        return self._storages[storage._cdata]

    def _view(self, tensor: Tensor) -> dict[str, Any]:
        if not _plain(tensor):
            raise _OpaqueError
        size_bytes = max(tensor.untyped_storage().nbytes(), span_of(tensor)[1])
        place = [tensor.storage_offset(), list(tensor.shape), list(tensor.stride())]
        skew_bytes = tensor.untyped_storage().data_ptr() % _ALIGNMENT_BYTES  # as NumPy's can be
        kind = [tensor.device.type, size_bytes, skew_bytes, _name(tensor.dtype)]
        return {"view": [self._storage(tensor).number, *kind, *place]}

    def _keep(self, raw: Tensor) -> int:
        with unwatched():
            leaf = raw.to("cpu" if self.thorough else raw.device, copy=True)
        if self.thorough:  # FSDP2 gathers the same weights for each pass and each micro-batch
            with unwatched():
                number = self._numbers.setdefault(digest(leaf.numpy()), len(self.leaves))
            if number < len(self.leaves):
                return number
        self.leaves.append(leaf)
        self._room_bytes -= len(raw)
        self.whole &= self._room_bytes >= 0
        return len(self.leaves) - 1

    def _encode(self, value: Any) -> Any:
        if value is None or isinstance(value, bool | int | float | str):
            return value
        if isinstance(value, Tensor):
            return self._view(value)
        if isinstance(value, list | tuple):
            return [self._encode(item) for item in value]
        if isinstance(value, torch.dtype | torch.layout | torch.memory_format):
            return {"torch": _name(value)}
        if isinstance(value, torch.device):
            return {"device": value.type}
        if isinstance(value, torch.Generator):
            return None  # a player gives its state to the default generator
        raise _OpaqueError


def generator_of(
    func: OpOverload, args: Sequence[Any], kwargs: dict[str, Any]
) -> torch.Generator | None:
    """The one that an operator draws from, if it draws."""
    if torch.Tag.nondeterministic_seeded not in func.tags:
        return None
    values = [*args, *kwargs.values()]
    devices = (tensor.device for tensor in tensors_in(values))
    device = torch.device(kwargs.get("device") or next(devices, "cpu"))
    given = (each for each in values if isinstance(each, torch.Generator))
    return next(given, None) or default_generator(device)


def state_of(generator: torch.Generator) -> Tensor:
    with unwatched():
        return generator.get_state()


def run_operator(func: OpOverload, args: Any, kwargs: Any, chance: Chance) -> Any:
    if not chance:
        return func(*args, **kwargs)
    device, before, after = chance
    generator = default_generator(device)
    own = state_of(generator)
    with unwatched():
        generator.set_state(before)
    try:
        result = func(*args, **kwargs)
        with unwatched():
            if not torch.equal(state_of(generator), after):
                raise RuntimeError(f"another thread drew random numbers during {func}")
        return result
    finally:
        with unwatched():
            generator.set_state(own)


def play(
    program: Sequence[Instruction],
    leaf: Callable[[int], Tensor],
    run: Callable[[OpOverload, Any, Any, Chance], Any] = run_operator,
) -> list[Print]:
    """Runs a tape on this chip, and returns what its probes see."""
    storages: dict[int, torch.UntypedStorage] = {}
    last_use = {number: i for i, each in enumerate(program) for number in _storages_in(each)}

    def decode(value: Any) -> Any:
        match value:
            case list():
                return [decode(item) for item in value]
            case {"torch": name}:
                return getattr(torch, name)
            case {"device": kind}:
                return torch.device(kind)
            case {"view": [number, device, size_bytes, skew_bytes, dtype, *place]}:
                with unwatched():
                    if number not in storages:
                        room = torch.UntypedStorage(skew_bytes + size_bytes, device=device)
                        storages[number] = room[skew_bytes:] if skew_bytes else room
                    elif storages[number].nbytes() < size_bytes:
                        storages[number].resize_(size_bytes)
                    empty = torch.empty(0, dtype=getattr(torch, dtype), device=device)
                    return empty.set_(storages[number], *place)
        return value

    prints = []
    with torch.no_grad(), torch._C._DisableAutocast():
        for index, instruction in enumerate(program):
            match instruction:
                case ["probe", view]:
                    prints.append(fingerprint(decode(view)))
                case ["load", view, number]:
                    with unwatched():
                        decode(view).copy_(leaf(number), non_blocking=True)
                case ["call", name, args, kwargs, outputs, chance, grad_mode]:
                    state = chance and (torch.device(chance[0]), *map(leaf, chance[1:]))
                    with torch.set_grad_enabled(grad_mode):  # some kernels keep more if it is on
                        result = run(_operator(name), decode(args), dict(decode(kwargs)), state)
                    for view, tensor in zip(outputs, tensors_in(result), strict=True):
                        if view:
                            storages[view["view"][0]] = tensor.untyped_storage()
            for number in _storages_in(instruction):
                if last_use[number] == index:
                    storages.pop(number, None)
    return prints


def default_generator(device: torch.device) -> torch.Generator:
    if device.type == "cpu":
        return torch.default_generator
    generators: Sequence[torch.Generator] = torch.cuda.default_generators
    return generators[torch.cuda.current_device()]


def _operator(name: str) -> Any:
    namespace, operator, overload = name.split(".")
    return getattr(getattr(getattr(torch.ops, namespace), operator), overload)


def roles(
    func: OpOverload, args: Sequence[Any], kwargs: dict[str, Any]
) -> tuple[list[Tensor], list[Tensor]]:
    """The tensors whose values an operator reads, and those that it writes."""
    read: list[Tensor] = []
    written: list[Tensor] = []
    for index, formal in enumerate(func._schema.arguments):
        tensors = list(tensors_in(args[index] if index < len(args) else kwargs.get(formal.name)))
        writes = bool(formal.alias_info and formal.alias_info.is_write)
        writes |= formal.name in _STATISTICS and "backward" not in func._opname
        written += tensors if writes else []
        if writes and (formal.kwarg_only or func._opname in _OVERWRITING):
            read += [t for t in tensors if not (_plain(t) and is_dense(t))]  # its gaps must be kept
        elif reads_values(func):
            read += tensors
    return read, written


def _plain(tensor: Tensor) -> bool:
    unusual = tensor.is_meta or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    return tensor.layout == torch.strided and not unusual


def _name(value: object) -> str:
    return str(value).removeprefix("torch.")


def _storages_in(value: Any) -> Iterator[int]:
    if isinstance(value, list):
        for item in value:
            yield from _storages_in(item)
    elif isinstance(value, dict) and "view" in value:
        yield value["view"][0]
