"""The checker: a dispatch mode that sees every call of a job, and checks each as it is made.

execution.py has what is done to one call. No operator needs a check of its own, since any can be
run twice. So an operator that we have never seen costs time, but not coverage.
"""

import contextlib
import random
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch._C._dynamo.eval_frame import _FrameAction, _FrameExecStrategy, set_code_exec_strategy
from torch.utils._python_dispatch import TorchDispatchMode, _pop_mode, _push_mode
from torch.utils._pytree import tree_map_only

from replayaudit.torch.check import calls, memory, products, splitting
from replayaudit.torch.check.calls import CHECK_TENSOR, READ, Call, Kind, Operator
from replayaudit.torch.check.collectives import Exchanges, count_begun
from replayaudit.torch.check.evidence import Evidence
from replayaudit.torch.check.execution import Execution
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    bytes_of,
    resolve,
    tensors_in,
    unwatched,
)
from replayaudit.torch.check.levels import Level
from replayaudit.torch.check.log import MAX_ALARMS, Entry, Log, RecordedCall
from replayaudit.torch.check.memory import MemoryTracker, View

#: A product with fewer operations than this is so cheap that it is also run twice.
SMALL_PRODUCT = 1 << 21
#: The most bytes of inputs that are kept as evidence in one phase of a step.
MAX_EVIDENCE_BYTES = 4 << 30

_UNSEEN = "NumPy, or kernels that are not registered with torch.library"
_FAKE = torch._C._TorchDispatchModeKey.FAKE
_dispatch_mode, _VIEW, _COMPUTATION = torch._C._get_dispatch_mode, Kind.VIEW, Kind.COMPUTATION
_PLAIN_DISPATCH = Tensor.__torch_dispatch__


@dataclass(slots=True)
class Plan:
    """What the checker is to do in one phase of a step, besides its usual checks."""

    #: Chooses which calls to check and to sample. All ranks draw alike, so that they do the costly
    #: checks at the same time, and none waits for another.
    draws: random.Random = field(default_factory=random.Random)
    #: Wait for the device after each call, so that an alarm's inputs are still there.
    waits: bool = False
    #: Set while replicas vote on the calls being made: the kernels that need no second run.
    voted: Collection[str] | None = None
    #: The share of calls to keep for a sampled replay, and the room for them.
    sample_share: float = 0.0
    sample_bytes: float = 0.0
    #: Also sample one call of each kernel that is not among these.
    tried: set[str] | None = None
    #: Keep the inputs of the calls with these work numbers, and of any call whose result is not the
    #: one in `expected`.
    wanted: Collection[int] = ()
    expected: Mapping[int, int] = field(default_factory=dict)
    #: By work number, calls that this chip gets wrong. They are not run, and get the witnesses'
    #: outputs instead.
    repairs: Mapping[int, "Replay"] = field(default_factory=dict)
    #: Run each sum over ranks twice.
    sums_twice: bool = False


@dataclass(frozen=True, slots=True)
class Replay:
    """A call that was run from its `Evidence`."""

    entry: Entry
    outputs: list[Tensor]
    #: What it returned, and its tensor arguments.
    result: Any
    arguments: list[Tensor]
    #: The random state after it, if it may draw.
    drawn_to: Tensor | None

    def stand_in_for(self, call: Call) -> Any:
        """Gives `call` this replay's outputs instead of running it. Call it `unwatched`."""
        theirs = {
            id(each): view.tensor for each, view in zip(self.arguments, call.views, strict=True)
        }
        for each, view, role in zip(self.arguments, call.views, call.roles, strict=True):
            if role != READ:
                view.tensor.data.copy_(each)
        if self.drawn_to is not None:
            call.generator().set_state(self.drawn_to)

        def copy(tensor: Tensor) -> Tensor:
            if id(tensor) in theirs:
                return theirs[id(tensor)]
            layout = tensor.storage_offset(), tensor.shape, tensor.stride()
            return tensor.new_empty(0).set_(tensor.untyped_storage().clone(), *layout)

        return tree_map_only(Tensor, copy, self.result)


class Checker(TorchDispatchMode):
    """The dispatch mode. It lies beneath DTensor, and so sees only this chip's own tensors."""

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True  # or PyTorch would run compiled code uncompiled

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # The end of this module does that once, and not at every call.

    def __init__(self, level: Level, device: torch.device) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.level, self.device, self.memory = level, device, MemoryTracker(level.memory)
        #: Between steps, only calls that write these storages are checked. None checks all.
        self.guarded: Collection[int] | None = ()
        #: The host's time in checks so far: that in `_checked`, less the job's own run of the call.
        self.own_s = self._job_s = 0.0
        #: What a compiled graph has allocated since its last call, by the id of its storage.
        self.new_buffers: dict[int, Tensor] = {}
        self._switches = calls.kernel_switches()
        self._paused, self._on_cpu = False, device.type == "cpu"
        self.begin(Plan())

    def begin(self, plan: Plan) -> Log:
        """Starts a phase, with a new log."""
        self.log, self.plan = Log(), plan
        self.exchanges = Exchanges(self, self.level.products, plan.sums_twice)
        self._attentive = bool(plan.wanted or plan.expected or plan.repairs)
        self._waits = self._attentive or self._on_cpu
        return self.log

    @property
    def follows_values(self) -> bool:
        """Whether every tensor is being tracked right now."""
        return self.guarded is None and self.level.memory and not self._paused

    @property
    def switches_changed(self) -> bool:
        return calls.kernel_switches() != self._switches

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        """For the audit's own work, such as writing a checkpoint."""
        was, self._paused = self._paused, True
        try:
            yield
        finally:
            self._paused = was

    @contextlib.contextmanager
    def lifted(self) -> Iterator[None]:
        """Pops it and the modes above it, so that other modes can be pushed beneath it."""
        above = [_pop_mode()]
        while above[-1] is not self:
            above.append(_pop_mode())
        try:
            yield
        finally:
            for mode in reversed(above):
                _push_mode(mode)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        for kind in types:
            if kind.__torch_dispatch__ is not _PLAIN_DISPATCH:
                if _dispatch_mode(_FAKE):  # DTensor is working out a shape
                    return func(*args, **(kwargs or {}))
                return NotImplemented  # The wrapper will call again, with its inner tensors.
        operator, kwargs = calls.operator_of(func), kwargs or {}
        kind = operator.kind
        if kind is _VIEW or self._paused or _dispatch_mode(_FAKE):
            return operator.run(*args, **kwargs)
        if self.new_buffers:
            if operator.product and "out" in kwargs:  # A product writes every element.
                self.take_new_buffer(kwargs["out"], [*args, *kwargs.values()])
            self.zero_new_buffers()
        if kind is _COMPUTATION:
            if operator.pointwise and self.follows_values:
                return splitting.run_pointwise(self.call, operator, args, kwargs)
            if operator.for_each and self.follows_values:
                return splitting.run_for_each(self.call, operator, args, kwargs)
            return self.call(operator, args, kwargs)
        if kind is Kind.COMPOSITE:
            with self:
                return func._op_dk(calls.key_of_parts(func), *args, **kwargs)
        if kind is Kind.COLLECTIVE:
            return self.exchanges.run(func, args, kwargs)
        if kind is Kind.ALLOCATION:
            return self._allocated(func(*args, **kwargs))
        return self.call(operator, args, kwargs)

    def call(self, operator: Operator, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        """Runs an operator or a compiled kernel, and checks it if the level says so."""
        if self._paused:
            return operator.run(*args, **kwargs)
        if not self.level.memory and self._ignores(operator, args, kwargs):
            result = operator.run(*args, **kwargs)
            made = args[:1] if result is None else result
            values = sum(map(Tensor.numel, tensors_in(made)))
            self.log.coverage.count(values, values, checked=False)
            return result
        call = Call(operator, args, kwargs)
        if self.exchanges.in_flight and self.exchanges.is_own_copy(call):
            with unwatched():
                return operator.run(*args, **kwargs)
        if call.opaque or operator.kind is not _COMPUTATION or not self._concerns(call):
            return self._unchecked(call)
        began_s = time.perf_counter()
        result = self._checked(call)[0]
        self.own_s += time.perf_counter() - began_s - self._job_s
        return result

    def check_tensor(self, tensor: Tensor) -> Fingerprint:
        """Checks that a tensor is still as it was written, and returns its fingerprint."""
        call = Call(CHECK_TENSOR, [tensor], {})
        if call.views[0].whole and tensor.is_contiguous():
            return self._checked(call)[1].entry.found[0]
        in_order = self.memory.fingerprint(call.views[0])
        self._checked(call)  # Last, so that a change during the read above is noticed.
        return in_order

    def zero_new_buffers(self) -> None:
        """What a compiled kernel leaves unwritten is fingerprinted, so all chips must agree on it.

        This comes before a graph's next call, once that has taken the buffers that it overwrites.
        """
        while self.new_buffers:
            tensor = self.new_buffers.popitem()[1]
            with unwatched():
                storage = tensor.untyped_storage()
                bytes_of(storage, 0, storage.nbytes()).zero_()

    def take_new_buffer(self, output: Any, arguments: Sequence[Any]) -> bool:
        """Whether an argument is all of a new buffer, and no other argument lies in that buffer.

        If so it will not be zeroed, and the caller must overwrite it.
        """
        if not (isinstance(output, Tensor) and id(output.untyped_storage()) in self.new_buffers):
            return False
        view = View(output)
        uses = sum(each.untyped_storage() is view.storage for each in tensors_in(arguments))
        if uses > 1 or not (view.dense and view.stop - view.start == view.storage.nbytes()):
            return False
        del self.new_buffers[id(view.storage)]
        return True

    def replay(self, evidence: Evidence, surround: int | None = None) -> Replay:
        """Runs another chip's call as its first run was, but only once. See `Evidence.rebuild`."""
        witness = Checker(replace(self.level, memory=True), self.device)
        witness.begin(Plan(waits=True))
        with torch.set_grad_enabled(evidence.fact("grad_mode")), torch._C._DisableAutocast():
            call, random_state = evidence.rebuild(surround)
            result, execution = witness._checked(call, random_state, replaying=True)
        outputs = [view.tensor for view in execution.made]
        return Replay(execution.entry, outputs, result, call.tensors, execution.drawn_to)

    def _ignores(self, operator: Operator, args: Sequence[Any], kwargs: dict[str, Any]) -> bool:
        """For a level that checks only products: whether a call needs nothing around it."""
        usual = operator.func and operator.own and operator.kind is Kind.COMPUTATION
        if not usual or operator.product or operator.attention or self.guarded is not None:
            return False
        if self.level.others or self.plan.sample_share:
            return False
        busy, tensors = self.exchanges.in_flight, tensors_in([*args, *kwargs.values()])
        return all(calls.is_plain(t) and id(t.untyped_storage()) not in busy for t in tensors)

    def _concerns(self, call: Call) -> bool:
        """Whether the level, and the stage of the step, call for checking it."""
        if self.guarded is not None:
            pairs = zip(call.views, call.roles, strict=True)
            return any(role != READ and id(view.storage) in self.guarded for view, role in pairs)
        level = self.level
        if level.memory or level.others or self.plan.sample_share:
            return True
        if call.operator.attention:
            return level.attention > 0
        return call.operator.product

    def _unchecked(self, call: Call) -> Any:
        """Runs a call without a check, and stops tracking what it writes."""
        operator, views = call.operator, call.views
        watched = [view for view in views if self.memory.is_tracked(view)]
        with unwatched():
            for view in watched:
                self.memory.open(view)
                view.tracked.exposed |= not operator.own
        result = operator.run(*call.args, **call.kwargs)
        with unwatched():
            for view in watched:
                self.memory.close(view)
        for view, role in zip(views, call.roles, strict=True):
            if role != READ:
                memory.untrack(view.storage)
        if self.guarded is None and operator.kind is not Kind.METADATA:
            values = sum(map(Tensor.numel, call.outputs(result, call.tensors)))
            if call.opaque or operator.kind is Kind.OPAQUE:
                self.log.coverage.count_out_of_reach(operator.name, values)
            else:
                self.log.coverage.count(values, _arithmetic(call) or values, checked=False)
        return result

    def _allocated(self, tensor: Tensor) -> Tensor:
        """Tracks fresh memory, to notice if something other than a call fills it."""
        if self.follows_values and calls.is_plain(tensor):
            with unwatched():
                view = View(tensor)
                self.memory.open(view)
                view.tracked.blank = True
                self.memory.close(view)
        return tensor

    def _checked(
        self, call: Call, random_state: Tensor | None = None, replaying: bool = False
    ) -> tuple[Any, Execution]:
        """Runs a call with all its checks, in the steps that execution.py lists, and logs it."""
        operator, log, level, plan = call.operator, self.log, self.level, self.plan
        share = level.attention if operator.attention else level.others
        voted = plan.voted is not None and operator.name in plan.voted
        shadowed = (share >= 1 or plan.draws.random() < share) and not voted
        # A second run also shows whether another thread drew random numbers in the meantime.
        shadowed = (shadowed or operator.takes_generator) and operator is not CHECK_TENSOR
        sampled = plan.sample_share > 0 and self._draw_sample(call)
        arithmetic = _arithmetic(call) if operator.product or operator.attention else 0
        if not level.memory:
            self.memory.begin_period()
        with unwatched():
            if operator.may_draw and not replaying:
                random_state = calls.random_state(call.generator())
            execution = Execution(call, self.memory, random_state)
            if operator.roles:
                # A gradient can be run again to capture a call's inputs. An update cannot.
                as_evidence = sampled or self._attentive or (plan.waits and shadowed)
                execution.prepare(shadowed or operator.product, as_evidence)

        collectives = None if operator.own else count_begun()
        product, run_again, began_s = None, operator.run, time.perf_counter()
        repair = plan.repairs.get(execution.work_as_found()) if plan.repairs else None
        if operator.product and level.products and not repair:
            product = products.multiply(
                operator.func,
                call.args,
                call.kwargs,
                wide=level.wide,
                sums=level.sums,
                guard=execution.fingerprint_product,
            )
            # A checksum sees an error that repeats. A second run sees any other, down to the lowest
            # bit.
            shadowed = product is None or (arithmetic < SMALL_PRODUCT and not level.wide)
            if product:  # Another kernel might round differently.
                run_again = partial(_multiply_again, operator, level)
        if repair:
            with unwatched():
                result, shadowed = repair.stand_in_for(call), False
        elif product:
            result = product.result
        elif replaying and random_state is not None:
            result, execution.drawn_to = calls.run_from(random_state, call, call.args, call.kwargs)
        else:
            result = operator.run(*call.args, **call.kwargs)
        self._job_s = time.perf_counter() - began_s

        outputs, entry = call.outputs(result, call.tensors), execution.entry
        # A custom operator that ran a collective cannot be replayed by one witness.
        local = operator.own or collectives == count_begun()
        if not (local and all(map(calls.is_plain, outputs))):
            return self._give_up(call, outputs, result)
        if not (product and entry.outputs):
            with unwatched():
                execution.fingerprint_outputs(result, outputs)
        if product:
            entry.failed.append(product.check()[0])
            log.tolerances.append(product.tolerance)
        if shadowed and not replaying and not execution.run_shadow(run_again):
            return self._give_up(call, outputs, result)

        with unwatched():
            execution.check_inputs()
            if self._waits or plan.waits or sampled:
                if not self._on_cpu:
                    resolve(*entry.waiting())
                slow = sampled or self._attentive or execution.misprinted
                if not replaying and (slow or not log.add_if_sound(entry)):
                    self._examine(execution, sampled)
            else:
                log.pending.append(entry)
            execution.close()
        if plan.voted is not None:
            log.voted.append(entry)
        if self.guarded is None:
            values = sum(map(Tensor.numel, outputs))
            log.coverage.count(values, arithmetic or values, bool(product or shadowed or voted))
            if execution.unseen_values and operator is not CHECK_TENSOR:
                log.coverage.count_out_of_reach(_UNSEEN, execution.unseen_values)
        return result, execution

    def _give_up(self, call: Call, outputs: list[Tensor], result: Any) -> tuple[Any, Any]:
        """For a call that turns out to be uncheckable: counts it as out of reach."""
        with unwatched():
            for view, role in zip(call.views, call.roles, strict=True):
                if role != READ:
                    memory.untrack(view.storage)
                view.tracked.exposed |= not call.operator.own
                self.memory.close(view)
        self.log.coverage.count_out_of_reach(call.operator.name, sum(map(Tensor.numel, outputs)))
        return result, None

    def _draw_sample(self, call: Call) -> bool:
        plan, name = self.plan, call.operator.name
        if call.operator is CHECK_TENSOR:
            return False
        size_bytes = sum(view.last - view.first for view in call.views)
        self.log.input_bytes += size_bytes
        untried = plan.tried is not None and name not in plan.tried
        if not (plan.draws.random() < plan.sample_share or untried):
            return False
        if self.log.sampled_bytes + size_bytes > plan.sample_bytes:
            return False
        self.log.sampled_bytes += size_bytes
        if plan.tried is not None:
            plan.tried.add(name)
        return True

    def _examine(self, execution: Execution, sampled: bool) -> None:
        """The slow path, for a call that failed or whose evidence may be wanted."""
        log, plan, entry = self.log, self.plan, execution.entry
        if entry.sound:
            slip = execution.confirm_outputs() if sampled else None
        else:
            slip = execution.take_fingerprints_again()
        if slip is None and execution.misprinted and entry.sound:
            slip = ~entry.result()  # stands for what the wrong fingerprint would have given
        if entry.as_written != entry.found and log.alarm_count < MAX_ALARMS:
            execution.note_other_writers()
        work, result = entry.work, entry.result()
        recorded = log.add(entry)
        if not recorded:
            recorded = RecordedCall(entry.operator, work, result)
            if slip is not None:
                recorded.reason, recorded.other_result = "a fingerprint of it was wrong", slip
                log.raise_alarm(recorded)
            elif work in plan.wanted or plan.expected.get(work, result) != result:
                log.requested.append(recorded)
            elif sampled and not self.switches_changed:
                log.samples.append(recorded)
                recorded.evidence = execution.evidence(self._has_usual_kernels())
                return
            else:
                return
        recorded.written = [execution.call.views[place].tracked for place in execution.changing]
        if recorded.damaged is not None:
            recorded.damaged = execution.damaged
        kept = [each.evidence for each in (*log.alarms, *log.requested) if each.evidence]
        room = len(kept) < MAX_ALARMS and sum(each.size_bytes for each in kept) < MAX_EVIDENCE_BYTES
        if room and not recorded.exposed:
            recorded.evidence = execution.evidence(self._has_usual_kernels())
            recorded.outputs = execution.packed_outputs()

    def _has_usual_kernels(self) -> bool:
        return not (self.switches_changed or calls.kernels_replaced())


def _multiply_again(operator: Operator, level: Level, *args: Any, **kwargs: Any) -> Any:
    product = products.multiply(operator.func, args, kwargs, wide=level.wide, sums=level.sums)
    return product.result if product else operator.run(*args, **kwargs)


def _arithmetic(call: Call) -> int:
    """The floating-point operations of a product or of attention. 0 for any other call."""
    if not call.operator.attention:
        return products.arithmetic(call.operator.func, call.args)
    backward = "backward" in call.operator.name
    queries, keys = call.views[backward].tensor, call.views[backward + 1].tensor
    return (10 if backward else 4) * queries.numel() * keys.shape[-2]


# Within compiled code, Dynamo would otherwise try to compile the checker itself.
_NEVER = _FrameExecStrategy(_FrameAction.SKIP, _FrameAction.SKIP)
set_code_exec_strategy(Checker.__torch_dispatch__.__code__, _NEVER)
