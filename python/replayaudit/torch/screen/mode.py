"""Watches each operator go by, and checks its outputs against its own inputs."""

import random
from collections import Counter
from collections.abc import Callable
from functools import cache
from typing import Any

import torch
from torch import Tensor
from torch._dynamo.utils import counters
from torch.utils._python_dispatch import TorchDispatchMode, is_traceable_wrapper_subclass_type
from torch.utils._pytree import tree_map_only

from replayaudit.torch import fusing
from replayaudit.torch.folds import TILE
from replayaudit.torch.memory import scratch_copy
from replayaudit.torch.screen import buffers, elementwise, foreach, products, recomputed, scaling
from replayaudit.torch.screen.report import (
    DEFAULT_LEVEL,
    LEVELS,
    SHORT_SEQUENCE,
    Finding,
    Level,
    Report,
)
from replayaudit.torch.screen.rounding import WIDER

aten = torch.ops.aten

_PRODUCTS = (aten.mm, aten.bmm, aten.addmm)
#: These compute nothing, though their schemas do not call them views.
_IDLE = (
    *(aten._unsafe_view, aten.unsafe_split, aten.unsafe_split_with_sizes, aten.set_, aten.resize_),
    *(aten.empty, aten.empty_like, aten.empty_strided, aten.new_empty, aten.new_empty_strided),
)
_COPIES = (aten.copy, aten._foreach_copy)
#: DDP scales each gradient into its bucket with one of these.
_INTO = {aten.mul.out: aten.mul.Tensor, aten.div.out: aten.div.Tensor}
_MOST_FINDINGS = 16


class Screen(TorchDispatchMode):
    """Enter it around a step's work, as often as needed, and call `finish` once a step.

    It only reads the job's tensors, and leaves the job's random state alone.
    """

    supports_higher_order_operators = True

    def __init__(self, level: str | Level = DEFAULT_LEVEL) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        if isinstance(level, str) and level not in LEVELS:
            raise ValueError(f"level is {level!r}, but must be one of {', '.join(LEVELS)}")
        self._level = LEVELS[level] if isinstance(level, str) else level
        # Every chip draws alike, or each step would wait for the one that drew the most work.
        self._random = random.Random(0)
        #: Given an operator that failed, its arguments and its result, while they still exist.
        #: Only on a CPU, where the answer is there without a wait.
        self.on_wrong: Callable[[Any, Any, dict[str, Any], Any], None] | None = None
        recomputed.listen()
        self._reset()

    def _reset(self) -> None:
        self._operators = self._checked = self._recomputed = 0
        self._unchecked: Counter[str] = Counter()
        self._checks: list[tuple[int, Any, str]] = []
        self._wrong: list[Tensor] = []
        self._tolerances: list[Tensor] = []
        self._signs: dict[torch.device, Tensor] = {}
        self._streams: set[torch.cuda.Stream] = set()
        self._fetched: tuple[int, Tensor, Any] | None = None

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True  # Otherwise torch.compile would quietly turn itself off, and change the bits.

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if any(map(is_traceable_wrapper_subclass_type, types)):
            return NotImplemented  # A DTensor comes back here as its local tensor.
        kind, pure = _classify(func)
        if kind == "idle":
            return func(*args, **kwargs)
        inputs, options = args, kwargs
        if kind != "unknown" and not self._drawn(kind, args):
            kind = "unknown"
        if func in _INTO:
            options, out = {}, kwargs["out"]
            # Operands of another type are worked in theirs, and only then converted.
            operands = (x for x in args if isinstance(x, Tensor))
            if any(x.dtype != out.dtype or torch._C._is_alias_of(x, out) for x in operands):  # type: ignore[attr-defined]
                kind = "unknown"
        elif kind != "unknown" and pure is not func and pure.overloadpacket not in _COPIES:
            with torch._C._DisableTorchDispatch():
                inputs = _before_overwriting(args)
        result = func(*args, **kwargs)
        written = result
        if result is None and args and func._schema.is_mutable:
            written = kwargs.get("out", args[0])
        elif func.name() == buffers.INTO_GATHER:
            written = result[0]  # The second is the whole buffer, most of it still empty.
        outs: list[Any] = [out if isinstance(out, Tensor) else None for out in _listed(written)]
        values = sum(out.numel() for out in outs if _is_real(out) and out.is_floating_point())
        if values:
            self._operators += 1
            wrong = None
            if kind != "unknown" and all(out is None or _is_real(out) for out in outs):
                with torch._C._DisableTorchDispatch():
                    wrong = self._check(kind, pure, inputs, options, outs)
                    known = wrong is not None and wrong.is_cpu and pure is func
                    if self.on_wrong and known and wrong and func.name() not in buffers.COPIES:
                        self.on_wrong(func, args, kwargs, result)
            if wrong is None:
                self._unchecked[str(func)] += values
            else:
                self._checked += values
                self._note(func, kind, wrong)
        return result

    def recomputed(self, wrong: Tensor) -> None:
        self._recomputed += 1
        self._note("a checkpointed region", "recomputed", wrong)

    def flag(self) -> Tensor:
        """Whether a check has failed in this step, on the device and without waiting for it.

        A caller who fetches this has had the step's one wait: `finish` then needs none.
        """
        if not self._wrong:
            return torch.zeros((), dtype=torch.bool)
        with torch._C._DisableTorchDispatch():
            devices = {wrong.device for wrong in self._wrong}
            device = max(devices, key=lambda device: device.type != "cpu")
            for stream in self._streams:  # This orders work on the device; the host does not wait.
                torch.cuda.current_stream(stream.device).wait_stream(stream)
            wrong = _gather(self._wrong, device)
            tolerances = _gather(self._tolerances or [torch.zeros(())], device)
            summary = torch.cat([wrong.float(), tolerances]).to("cpu", non_blocking=True)
            copied = torch.cuda.current_stream(device).record_event() if wrong.is_cuda else None
            self._fetched = len(self._wrong), summary, copied
            return wrong.any()

    def finish(self) -> Report:
        """What was found since the last call."""
        if self._fetched is None or self._fetched[0] != len(self._wrong):
            self.flag()
        failed, tolerance = [], 0.0
        if self._fetched:
            count, summary, copied = self._fetched
            if copied:
                copied.synchronize()
            with torch._C._DisableTorchDispatch():
                failed = summary[:count].nonzero().flatten()[:_MOST_FINDINGS].tolist()
                tolerance = summary[count:].nanmedian().nan_to_num().item()
        checks = (self._checks[place] for place in failed)
        findings = tuple(Finding(index, str(func), kind) for index, func, kind in checks)
        compiled = counters["stats"]["unique_graphs"] > 0
        unchecked = dict(self._unchecked)
        report = Report(findings, self._checked, unchecked, tolerance, self._recomputed, compiled)
        self._reset()
        fusing.end_step()
        return report

    def _drawn(self, kind: str, args: Any) -> bool:
        tensors = [x for arg in args for x in _listed(arg) if isinstance(x, Tensor)]
        if not (tensors and all(map(_is_real, tensors))):
            return False
        share: float = getattr(self._level, kind)
        if kind == "attention" and share < 1:
            share *= min(1, SHORT_SEQUENCE / max(1, args[1].shape[-2]))
        return self._random.random() < share

    def _check(
        self, kind: str, func: Any, args: Any, kwargs: Any, outs: list[Any]
    ) -> Tensor | None:
        first = next(out for out in outs if out is not None)
        if first.dtype not in WIDER:
            return None
        if func.overloadpacket in elementwise.RULES:
            return elementwise.check(func, args, kwargs, first)
        if func.name() in buffers.COPIES:
            return buffers.check(func, args, kwargs, outs)
        if func.overloadpacket in foreach.SINGLE:
            return foreach.check(func, args, kwargs, outs)
        if kind != "products":
            return scaling.check(func, args, kwargs, outs)
        bias, (a, b) = args[0] if len(args) == 3 else None, args[-2:]
        scaled = kwargs.get("alpha", 1) != 1 or kwargs.get("beta", 1) != 1
        if scaled or a.numel() == 0 or (bias is not None and bias.data_ptr() == first.data_ptr()):
            return None
        wrong, tolerance = products.check(a, b, first, bias, self._signs_on(first.device))
        self._tolerances.append(tolerance)
        return wrong

    def _signs_on(self, device: torch.device) -> Tensor:
        """New in each step. No two are of one size, or two equal errors would often cancel."""
        if device not in self._signs:
            generator = torch.Generator(device).manual_seed(self._random.getrandbits(63))
            coins = torch.randint(2, (TILE,), generator=generator, device=device)
            sizes = 1 - torch.randperm(TILE, generator=generator, device=device) / (8 * TILE)
            self._signs[device] = (coins.float() * 2 - 1) * sizes.float()
        return self._signs[device]

    def _note(self, func: Any, kind: str, wrong: Tensor) -> None:
        self._checks.append((self._operators, func, kind))
        self._wrong.append(wrong)
        if wrong.is_cuda:
            self._streams.add(torch.cuda.current_stream(wrong.device))


@cache
def _classify(func: Any) -> tuple[str, Any]:
    """The operator's kind, and its twin that changes no argument."""
    if not isinstance(func, torch._ops.OpOverload):
        return "unknown", func
    packet = func.overloadpacket
    collective = "c10d" in func.namespace or func.namespace == "profiler"
    if func.is_view or collective or packet in _IDLE or torch.Tag.inplace_view in func.tags:
        return "idle", func
    if packet in _PRODUCTS:
        return "products" if func._overloadname in ("default", "out") else "unknown", func
    if func in _INTO:
        return "others", _INTO[func]
    if func.name() in buffers.COPIES:
        return "others", func
    if any(argument.is_out for argument in func._schema.arguments):
        return "unknown", func
    if func.namespace == "aten" and packet.__name__.endswith("_"):
        packet = getattr(aten, packet.__name__[:-1], None)
        func = getattr(packet, func._overloadname, None)
    if func is not None and packet in scaling.ATTENTION:
        return "attention", func
    tables = elementwise.RULES, foreach.SINGLE, scaling.OTHERS
    known = func is not None and any(packet in table for table in tables)
    return "others" if known else "unknown", func


def _listed(value: Any) -> list[Any]:
    return list(value) if isinstance(value, tuple | list) else [value]


def _before_overwriting(args: Any) -> Any:
    """The arguments, with copies of the first and of any that is another name for it."""
    overwritten = {tensor.data_ptr() for tensor in _listed(args[0])}
    return tree_map_only(
        Tensor, lambda x: scratch_copy(x) if x.data_ptr() in overwritten else x, args
    )


def _is_real(value: Any) -> bool:
    """Not fake, sparse, nested or on a device whose arithmetic we have no bounds for."""
    plain = type(value) in (Tensor, torch.nn.Parameter) and value.layout == torch.strided
    return plain and not value.is_nested and (value.is_cpu or value.is_cuda)


def _gather(scalars: list[Tensor], device: torch.device) -> Tensor:
    return torch.stack(
        [x if x.device == device else x.to(device, non_blocking=True) for x in scalars]
    )
