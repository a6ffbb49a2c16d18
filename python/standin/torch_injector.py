"""Makes a chip faulty under PyTorch. It sits beneath the audit, and knows nothing of the checks."""

import json
import os
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode, is_traceable_wrapper_subclass_type

from replayaudit.job import Array
from standin.plan import Corruption, Fired, load_plan, seeded

aten = torch.ops.aten

_NONLINEAR = (aten.silu, aten.gelu, aten.relu, aten._softmax, aten._log_softmax)


def computed(func: Any, result: Any) -> list[Tensor]:
    """The floating-point values that this operator worked out."""
    if (
        getattr(func, "namespace", "") != "aten"
        or func.is_view
        or func is aten._unsafe_view.default
    ):
        return []
    if "empty" in func.__name__ or torch.Tag.inplace_view in func.tags:
        return []
    outs = result if isinstance(result, tuple | list) else [result]
    plain = (out for out in outs if type(out) in (Tensor, torch.nn.Parameter) and not out.is_meta)
    return [out for out in plain if out.is_floating_point() and out.numel()]


def _output(func: Any, args: Any) -> str | None:
    """A scenario's name for what this operator writes.

    Products are told apart by which operand is transposed, since a replay may have no autograd.
    """
    packet = func.overloadpacket
    if packet in (aten.mm, aten.addmm):
        a, b = args[-2:]
        return "weight_grad" if a.stride(1) != 1 else "activation" if b.stride(1) != 1 else None
    if packet is aten.embedding:
        return "input"
    if func is aten.sum.dim_IntList and 0 in (args[1] or ()):
        return "bias_grad"  # or the gradient of a norm's gain
    attention = "scaled_dot_product" in func.__name__ and "backward" not in func.__name__
    return "nonlinearity" if attention or packet in _NONLINEAR else None


@dataclass(slots=True)
class _Fault:
    corruption: Corruption
    rng: np.random.Generator
    record: str
    skip: int  #: writes of its kind to let by


class TorchInjector(TorchDispatchMode):
    """Follows the plan of docs/standin.md. `emit` gets the fields of each `injected` line."""

    def __init__(
        self,
        plan_path: str | os.PathLike[str] | None,
        chip: str,
        host: str = "",
        emit: Callable[..., object] = lambda **fields: None,
    ) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._seed, self._corruptions = load_plan(plan_path, chip) if plan_path else (0, [])
        self._host, self._emit = host or chip, emit
        self._fired = Fired(plan_path, chip)
        self._step, self._during, self._replays = 0, "train", 0
        self._faults: list[_Fault] = []
        self._writes: Counter[str] = Counter()
        # How long a step is shows only when it has run, so the first is hit at its first chance.
        self._fewest: dict[tuple[str, str], int] = {}
        self._skips: dict[str, int] = {}
        self._remembering = any(c.damage.op == "stale" for c in self._corruptions)
        self._before: dict[tuple[str, int], Array] = {}

    @contextmanager
    def working(self, step: int, during: str = "train") -> Iterator[None]:
        """Enter this before the audit's own modes. `during` is "train" or "replay"."""
        if not self._corruptions:
            yield
            return
        outer = self._step, self._during, self._faults, self._writes
        self._replays = self._replays * (step == self._step) + (during == "replay")
        self._step, self._during, self._writes = step, during, Counter()
        self._faults = [fault for fault in map(self._arm, self._corruptions) if fault]
        stack = torch.utils._python_dispatch._get_current_dispatch_mode_stack()
        nested = self in stack
        try:
            with nullcontext() if nested else self:
                yield
            for output, count in self._writes.items():
                self._fewest[during, output] = min(count, self._fewest.get((during, output), count))
        finally:
            # After training, the step's faults stay armed for `strike`.
            if nested or during == "replay":
                self._step, self._during, self._faults, self._writes = outer

    def strike(self, output: str, tensor: Tensor) -> None:
        """Offers a buffer that is no operator's output. It may be changed in place."""
        if self._corruptions:
            self._offer({output}, output, output, getattr(tensor, "_local_tensor", tensor))

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(map(is_traceable_wrapper_subclass_type, types)):
            return NotImplemented
        result = func(*args, **(kwargs or {}))
        for out in computed(func, result)[:1]:
            output = _output(func, args)
            names = {"any", output} if output else {"any"}
            self._offer(names, output or "nonlinearity", str(func), out)
        return result

    def _arm(self, corruption: Corruption) -> _Fault | None:
        step, seed = self._step, seeded(self._seed, corruption.id, self._host)
        rated = self._during == "replay" and corruption.replay_rate is not None
        if rated:
            draw = seeded(seed, step, self._replays) / 2**64
            due = corruption.active(step) and draw < (corruption.replay_rate or 0)
        else:
            due = corruption.due(step, seed)
        record = json.dumps([corruption.id, step, self._during])
        repeats = self._fired[record]
        healed = repeats and corruption.on_recompute == "correct" and not rated
        if not due or healed or self._during not in corruption.during:
            return None
        # The chip is not in the seed, so the chips of a host go wrong alike.
        where = () if corruption.damage.pick == "fixed" else (self._host, step)
        again = repeats if corruption.on_recompute == "different" else 0
        rng = np.random.default_rng(seeded(self._seed, corruption.id, where, again))
        skip = int(rng.random() * self._fewest.get((self._during, corruption.output), 0))
        if repeats and corruption.on_recompute == "identical":
            skip = self._skips.get(record, skip)
        self._skips[record] = skip
        return _Fault(corruption, rng, record, skip)

    def _offer(self, names: set[str], output: str, buffer: str, tensor: Tensor) -> None:
        place = output, self._writes[output if output in names else "any"]
        for fault in [fault for fault in self._faults if fault.corruption.output in names]:
            if self._writes[fault.corruption.output] >= fault.skip:
                with torch._C._DisableTorchDispatch(), torch.no_grad():
                    self._damage(fault, output, buffer, tensor, self._before.get(place))
        self._writes.update(names)
        if self._remembering and self._during == "train":
            with torch._C._DisableTorchDispatch():
                self._before[place] = _array(tensor).flatten()

    def _damage(
        self, fault: _Fault, output: str, buffer: str, tensor: Tensor, before: Array | None
    ) -> None:
        damage, values = fault.corruption.damage, _array(tensor)
        if tensor.dtype == torch.bfloat16:  # It is the upper half of a float32.
            damage = replace(damage, bits=[16 + bit // 2 for bit in damage.bits])
        if before is None or (before.size, before.dtype) != (values.size, values.dtype):
            before = np.zeros(values.size, values.dtype)
        drawn = damage.draw(fault.rng, values, before)
        if drawn is None:
            return
        wrong = torch.from_numpy(drawn[0]).reshape(tensor.shape).to(tensor.dtype)
        if _array(wrong).tobytes() == values.tobytes():
            return
        self._faults.remove(fault)
        self._fired.add(fault.record)
        self._emit(
            step=self._step,
            id=fault.corruption.id,
            output=output,
            during=self._during,
            buffer=buffer,
            op=damage.op,
            bits=drawn[1],
        )
        tensor.data.copy_(wrong)


def _array(tensor: Tensor) -> Array:
    """Of a copy: lending memory to NumPy leaves a mark on it, which a faulty chip would not."""
    wide = torch.float32 if tensor.dtype == torch.bfloat16 else tensor.dtype
    return np.ascontiguousarray(tensor.detach().to("cpu", wide, copy=True).numpy())
