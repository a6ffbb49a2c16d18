"""The checker: a dispatch mode that sees every call of a job, and checks each as it is made.

    1. The call runs, as the job asked.
    2. Its outputs are sealed (memory.py).
    3. A product is held to a checksum (products/). Any other call is run again, on copies of what
       it changes in place, and the two are compared bit for bit. That second run is its *shadow*.
    4. Its inputs are held to their seals, after their use.

No operator needs a formula of its own, so one that we have never seen costs time and not coverage.
"""

import contextlib
import random
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode, _pop_mode, _push_mode

from replayaudit.digest import draw
from replayaudit.torch.check import calls, memory, products
from replayaudit.torch.check.calls import HOLD, OVERWRITE, READ, Call, Kind, Operator
from replayaudit.torch.check.collectives import Exchanges
from replayaudit.torch.check.evidence import Evidence
from replayaudit.torch.check.fingerprint import Fingerprint, resolve, tensors_in, unpack, unwatched
from replayaudit.torch.check.levels import Level
from replayaudit.torch.check.log import MAX_ALARMS, Entry, Exhibit, Log
from replayaudit.torch.check.memory import Memory, View

#: A call on lists of tensors is split into parts of this size, since its shadow needs copies.
MAX_LIST_BYTES = 64 << 20
#: A product with fewer operations than this costs so little that it gets a shadow as well.
SMALL_PRODUCT = 1 << 21
#: No more evidence is kept for one half of a step, once it has this much.
MAX_EVIDENCE_BYTES = 4 << 30

_FAKE = torch._C._TorchDispatchModeKey.FAKE
_PLAIN_DISPATCH = Tensor.__torch_dispatch__


@dataclass(slots=True)
class Plan:
    """What to do in one half of a step, beside checking."""

    #: All ranks draw alike, so that they do the dear checks together and none waits for another.
    draws: random.Random = field(default_factory=random.Random)
    #: Wait for the device after each call, so that an alarm's inputs are still there.
    waits: bool = False
    #: Kernels that need no shadow, since replicas vote on their results.
    voted: Collection[str] = ()
    #: The share of calls to keep for a sampled replay, and the room for them.
    sample_share: float = 0.0
    sample_bytes: float = 0.0
    #: Also sample one call of each kernel that is not among these.
    tried: set[str] | None = None
    #: Keep the evidence of these works, and of any whose result is not the one in `expected`.
    wanted: Collection[int] = ()
    expected: Mapping[int, int] = field(default_factory=dict)
    #: For works that this chip gets wrong: its witnesses' outputs.
    repairs: Mapping[int, bytes] = field(default_factory=dict)
    #: Run each sum over ranks twice.
    sums_twice: bool = False


@dataclass(frozen=True, slots=True)
class Replay:
    entry: Entry
    outputs: list[Tensor]


class Checker(TorchDispatchMode):
    """It lies beneath DTensor and other wrappers, so it sees the operators of this chip alone."""

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True  # or PyTorch would run compiled code uncompiled

    def __init__(self, level: Level, device: torch.device) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.level, self.device, self.memory = level, device, Memory()
        #: Between steps, only calls that write these storages are checked. None checks all.
        self.guarded: Collection[int] | None = ()
        self._switches = calls.kernel_switches()
        self._paused = False
        self.begin(Plan())

    def begin(self, plan: Plan) -> Log:
        self.log, self.plan = Log(), plan
        self.exchanges = Exchanges(self, self.level.products, plan.sums_twice)
        self._attentive = bool(plan.wanted or plan.expected or plan.repairs)
        self._waits = plan.waits or self._attentive or self.device.type == "cpu"
        return self.log

    @property
    def follows_values(self) -> bool:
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
        """Takes it and the modes above it off the stack, so that others can go in beneath it."""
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
                if torch._C._get_dispatch_mode(_FAKE):  # DTensor is working out a shape
                    return func(*args, **(kwargs or {}))
                return NotImplemented  # The wrapper will call again, with its inner tensors.
        operator = calls.operator_of(func)
        kind = operator.kind
        if kind is Kind.VIEW or self._paused or torch._C._get_dispatch_mode(_FAKE):
            return func(*args, **(kwargs or {}))
        kwargs = kwargs or {}
        if kind is Kind.COMPOSITE:
            with self:
                return func._op_dk(calls.key_of_parts(func), *args, **kwargs)
        if kind is Kind.COLLECTIVE:
            return self.exchanges.run(func, args, kwargs)
        if kind is Kind.ALLOCATION:
            return self._allocated(func(*args, **kwargs))
        if operator.for_each and (parts := _split(args)):
            made = [self.call(operator, part, kwargs) for part in parts]
            return None if made[0] is None else [each for part in made for each in part]
        return self.call(operator, args, kwargs)

    def call(self, operator: Operator, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        """Runs an operator or a compiled kernel, and checks it if the level says so."""
        if self._paused:
            return operator.run(*args, **kwargs)
        call = Call(operator, args, kwargs)
        if self.exchanges.in_flight and self.exchanges.is_own_copy(call):
            with unwatched():
                return operator.run(*args, **kwargs)
        if call.opaque or operator.kind is Kind.METADATA or not self._concerns(call):
            return self._unchecked(call)
        return self._checked(call)[0]

    def hold(self, tensor: Tensor) -> Fingerprint:
        """Checks a tensor against its seal. Returns the fingerprint of its elements, in order."""
        call = Call(HOLD, [tensor], {})
        found = self._checked(call)[1].entry.found[0]
        if call.views[0].whole and tensor.is_contiguous():
            return found
        return self.memory.fingerprint(call.views[0])

    def replay(self, evidence: Evidence) -> Replay:
        """Runs a call that was written down, as its first run was but without a shadow."""
        witness = Checker(replace(self.level, memory=True), self.device)
        witness.begin(Plan(waits=True))
        with torch.set_grad_enabled(evidence.fact("grad_mode")), torch._C._DisableAutocast():
            call, random_state = evidence.rebuild()
            return witness._checked(call, random_state, replaying=True)[1]

    def _concerns(self, call: Call) -> bool:
        if self.guarded is not None:
            pairs = zip(call.views, call.roles, strict=True)
            return any(role != READ and id(view.storage) in self.guarded for view, role in pairs)
        level = self.level
        if level.memory or level.others or self.plan.sample_share:
            return True
        if call.operator.attention:
            return level.attention > 0
        return products.arithmetic(call.operator.run, call.args) > 0

    def _unchecked(self, call: Call) -> Any:
        operator, views = call.operator, call.views
        sealed = [view for view in views if self.memory.is_sealed(view.tensor)]
        with unwatched():
            for view in sealed:
                self.memory.open(view)
        result = operator.run(*call.args, **call.kwargs)
        with unwatched():
            for view in sealed:
                self.memory.close(view)
        for view, role in zip(views, call.roles, strict=True):
            if role != READ:
                memory.unseal(view.storage)
        if self.guarded is None and operator.kind is not Kind.METADATA:
            values = sum(map(Tensor.numel, call.outputs(result, [view.tensor for view in views])))
            if call.opaque:
                self.log.coverage.count_out_of_reach(operator.name, values)
            else:
                self.log.coverage.count(values, _arithmetic(call) or values, checked=False)
        return result

    def _allocated(self, tensor: Tensor) -> Tensor:
        """Notes fresh memory, so as to see if something other than a call fills it."""
        if self.follows_values and calls.is_plain(tensor):
            with unwatched():
                view = View(tensor)
                self.memory.open(view)
                view.seal.blank = True
                self.memory.close(view)
        return tensor

    def _checked(
        self, call: Call, random_state: Tensor | None = None, replaying: bool = False
    ) -> tuple[Any, Replay]:
        operator, views, log, level = call.operator, call.views, self.log, self.level
        share = level.attention if operator.attention else level.others
        drawn = share >= 1 or self.plan.draws.random() < share
        voted = operator.name in self.plan.voted
        # A shadow also shows whether another thread drew random numbers in the meantime.
        shadowed = ((drawn and not voted) or operator.takes_generator) and operator is not HOLD
        sampled = self._draw_sample(call)
        arithmetic = _arithmetic(call)
        with unwatched():
            if operator.may_draw and not replaying:
                random_state = calls.random_state(call.generator())
            keep_inputs = shadowed or sampled or self._attentive or arithmetic > 0
            inputs, changing, scans = self._before(call, keep_inputs)
            signature = call.signature(random_state)

        product = None
        if arithmetic and level.products and not operator.attention:
            product = products.multiply(operator.run, call.args, call.kwargs, wide=level.wide)
            # A checksum sees an error that repeats, and a shadow the lowest bit of any other.
            shadowed = product is None or (arithmetic < SMALL_PRODUCT and not level.wide)
        if product:
            result = product.result
        elif replaying and random_state is not None:
            result = calls.run_from(random_state, call, call.args, call.kwargs)[0]
        else:
            result = operator.run(*call.args, **call.kwargs)

        outputs = call.outputs(result, [view.tensor for view in views])
        if not all(map(calls.is_plain, outputs)):
            return self._give_up(call, outputs, result)
        entry = Entry(operator, signature, [], [], [])
        with unwatched():
            made = [View(each) for each in outputs]
            for view in made:
                self.memory.open(view)
                entry.outputs.append(self.memory.written(view))
        if not outputs:
            entry.outputs.append(_number_for(result))
        after = None if random_state is None else calls.random_state(call.generator())
        twins: list[Tensor] = []
        if product:
            entry.failed.append(product.check()[0])
            log.tolerances.append(product.tolerance)
        if shadowed and not replaying:
            twins = self._shadow(call, entry, inputs, changing, random_state, after)
            if entry.shadow is None:
                return self._give_up(call, outputs, result)

        with unwatched():
            self._after(call, entry, scans)
            if self.guarded is None:
                values = sum(map(Tensor.numel, outputs))
                checked = bool(product or shadowed or voted)
                log.coverage.count(values, arithmetic or values, checked)
            if self._waits or sampled:
                if self.device.type != "cpu":
                    resolve(*entry.waiting())
                if entry.sound and not (sampled or self._attentive):
                    log.add(entry)
                elif not replaying:
                    # The default generator is shared, so a thread may have raced with such a call.
                    raced = after is not None and not operator.takes_generator
                    raced = raced and not torch.equal(after, random_state)  # type: ignore[arg-type]
                    ran = _Ran(call, inputs, made, twins, changing, random_state, raced)
                    self._examine(entry, ran, sampled)
            else:
                log.pending.append(entry)
            for view in made:
                if self.memory.sparing:
                    self.memory.keep_spare(view)
                self.memory.close(view)
            for view in views:
                self.memory.close(view)
        return result, Replay(entry, outputs)

    def _before(
        self, call: Call, keep_inputs: bool
    ) -> tuple[list[Tensor], list[int], dict[Any, tuple[Fingerprint, Fingerprint]]]:
        """Deals with the inputs that the call is about to change, and seals those that are new.

        Returns the inputs as they are now, the places of those that share a storage with what the
        call writes, and their scans.
        """
        views, roles, inputs = call.views, call.roles, [view.tensor for view in call.views]
        if not self.level.memory:
            self.memory.begin_period()
        for place, view in enumerate(views):
            self.log.input_bytes += view.last - view.first
            had_seal, seal = self.memory.open(view), view.seal
            if seal.taken_in is None:
                seal.taken_in = not (call.overwrites[place] or seal.blank)
            if seal.blank and seal.lent and call.reads(place) and view.tensor.is_floating_point():
                maker = "kernels that are not registered with torch.library"
                self.log.coverage.count_out_of_reach(maker, view.tensor.numel())
                seal.blank = False
            if not had_seal and roles[place] == READ and call.reads(place):
                self.memory.scan(view)
        changing: list[int] = []
        scans: dict[Any, tuple[Fingerprint, Fingerprint]] = {}
        if call.operator.roles:
            written = {id(view.storage) for view, role in zip(views, roles, strict=True) if role}
            changing = [place for place, view in enumerate(views) if id(view.storage) in written]
            if keep_inputs and any(roles[place] != OVERWRITE for place in changing):
                self._copy(call, views, changing, inputs)
            for place in filter(call.reads, changing):
                self._scan(views[place], scans)
        return inputs, changing, scans

    def _after(self, call: Call, entry: Entry, scans: dict[Any, Any]) -> None:
        for place, view in enumerate(call.views):
            if call.reads(place):
                sealed, found = self._scan(view, scans)
                entry.sealed.append(sealed)
                entry.found.append(found)
                entry.seals.append(view.seal)

    def _scan(self, view: View, scans: dict[Any, Any]) -> tuple[Fingerprint, Fingerprint]:
        """Scans each input once, however often it is passed."""
        key = id(view.storage), view.first, view.last
        if key not in scans:
            scans[key] = self.memory.scan(view)
        return scans[key]  # type: ignore[no-any-return]

    def _copy(
        self, call: Call, views: Sequence[View], places: list[int], tensors: list[Tensor]
    ) -> None:
        """Replaces some of `tensors` with copies of `views`."""
        blank = [call.roles[place] == OVERWRITE for place in places]
        copies = memory.copies([views[place] for place in places], blank)
        for place, copy in zip(places, copies, strict=True):
            tensors[place] = copy

    def _shadow(
        self,
        call: Call,
        entry: Entry,
        inputs: list[Tensor],
        changing: list[int],
        random_state: Tensor | None,
        state_after: Tensor | None,
    ) -> list[Tensor]:
        """Runs a call again. Leaves `entry.shadow` None if the two runs drew other numbers."""
        args, kwargs, tensors = call.args, call.kwargs, inputs
        if changing:
            with unwatched():
                tensors = list(inputs)
                self._copy(call, [View(each) for each in inputs], changing, tensors)
            args, kwargs = call.with_tensors(tensors)
        if random_state is None:
            result, after = call.operator.run(*args, **kwargs), None
        else:
            result, after = calls.run_from(random_state, call, args, kwargs)
        twins = call.outputs(result, tensors)
        with unwatched():
            if after is None or torch.equal(after, state_after):  # type: ignore[arg-type]
                entry.shadow = [View(each).fingerprint() for each in twins] or [_number_for(result)]
        return twins

    def _give_up(self, call: Call, outputs: list[Tensor], result: Any) -> tuple[Any, Any]:
        with unwatched():
            for view, role in zip(call.views, call.roles, strict=True):
                if role != READ:
                    memory.unseal(view.storage)
                self.memory.close(view)
        self.log.coverage.count_out_of_reach(call.operator.name, sum(map(Tensor.numel, outputs)))
        return result, None

    def _draw_sample(self, call: Call) -> bool:
        plan, name = self.plan, call.operator.name
        if not plan.sample_share or call.operator is HOLD:
            return False
        untried = plan.tried is not None and name not in plan.tried
        if not (plan.draws.random() < plan.sample_share or untried):
            return False
        size_bytes = sum(view.last - view.first for view in call.views)
        if self.log.sampled_bytes + size_bytes > plan.sample_bytes:
            return False
        self.log.sampled_bytes += size_bytes
        if plan.tried is not None:
            plan.tried.add(name)
        return True

    def _examine(self, entry: Entry, ran: "_Ran", sampled: bool) -> None:
        """The slow path, for a call that failed or whose evidence may be wanted."""
        log, plan = self.log, self.plan
        slip = None if entry.sound else self._take_fingerprints_again(entry, ran)
        if entry.work in plan.repairs and entry.sealed == entry.found:
            unpack(plan.repairs[entry.work], [view.tensor for view in ran.made])
            entry.outputs = [self.memory.written(view) for view in ran.made]
            entry.shadow, entry.failed = None, []
            resolve(entry.outputs)
        work, result = entry.work, entry.result()
        exhibit = log.add(entry)
        if not exhibit:
            exhibit = Exhibit(entry.operator, work, result)
            if slip is not None:
                exhibit.reason, exhibit.other_result = "a fingerprint of it was wrong", slip
                log.raise_alarm(exhibit)
            elif work in plan.wanted or plan.expected.get(work, result) != result:
                log.requested.append(exhibit)
            elif sampled and not self.switches_changed:
                log.samples.append(exhibit)
                exhibit.evidence = self._evidence(entry, ran)
                return
            else:
                return
        kept = [each.evidence for each in (*log.alarms, *log.requested) if each.evidence]
        room = len(kept) < MAX_ALARMS and sum(each.size_bytes for each in kept) < MAX_EVIDENCE_BYTES
        if room and not exhibit.lent:
            exhibit.evidence = self._evidence(entry, ran)

    def _take_fingerprints_again(self, entry: Entry, ran: "_Ran") -> int | None:
        """The chip that hashes is under audit too. If only a fingerprint was wrong, this corrects
        the entry, and returns the result that the wrong one would have given."""
        call, was = ran.call, replace(entry, found=list(entry.found))
        read = [place for place in range(len(call.views)) if call.reads(place)]
        for index, place in enumerate(read):
            if entry.sealed[index] != entry.found[index] and place not in ran.changing:
                again = list(self.memory.scan(call.views[place]))
                resolve(again)
                if again[1] == entry.sealed[index]:
                    entry.found[index] = again[1]
        if ran.made and entry.shadow is not None and entry.shadow != entry.outputs:
            outputs = [self.memory.written(view) for view in ran.made]
            shadow = [View(each).fingerprint() for each in ran.twins]
            resolve(outputs, shadow)
            if outputs == shadow:
                entry.outputs = entry.shadow = outputs
        if not entry.sound:
            return None
        return was.result(was.shadow if was.result() == entry.result() else None)

    def _evidence(self, entry: Entry, ran: "_Ran") -> Evidence | None:
        """None unless the inputs that the work was sealed with are still to be had."""
        call, inputs = ran.call, list(ran.inputs)
        read = [place for place in range(len(inputs)) if call.reads(place)]
        for place, sealed, found in zip(read, entry.sealed, entry.found, strict=True):
            view, tensor = call.views[place], call.views[place].tensor
            if sealed != found and view.seal.spare is not None:
                layout = tensor.storage_offset(), tensor.shape, tensor.stride()
                inputs[place] = tensor.new_empty(0).set_(view.seal.spare.untyped_storage(), *layout)
        now = [View(inputs[place]).fingerprint_of_blocks() for place in read]
        resolve(now)
        if now != entry.sealed:
            return None
        unusual = ran.raced or self.switches_changed or calls.kernels_replaced()
        return Evidence.of(call, inputs, ran.random_state, call.operator.own and not unusual)


@dataclass(slots=True)
class _Ran:
    """What is at hand just after a call."""

    call: Call
    inputs: list[Tensor]  #: as they were before it
    made: list[View]
    twins: list[Tensor]  #: its shadow's outputs
    changing: list[int]
    random_state: Tensor | None
    raced: bool


def _number_for(result: Any) -> int:
    """For a call that makes no tensor, such as `item`."""
    return 0 if any(True for _ in tensors_in(result)) else draw(repr(result))


def _arithmetic(call: Call) -> int:
    """The floating-point operations of a product or of attention. 0 for any other call."""
    if not call.operator.attention:
        return products.arithmetic(call.operator.run, call.args)
    backward = "backward" in call.operator.name
    queries, keys = call.views[backward].tensor, call.views[backward + 1].tensor
    return (10 if backward else 4) * queries.numel() * keys.shape[-2]


def _split(args: Sequence[Any]) -> list[list[Any]]:
    """The arguments of smaller calls that do the same as one on lists. Empty if it is small."""
    count, cuts, size_bytes = len(args[0]), [0], 0
    for place, tensor in enumerate(tensors_in(args[0])):
        if size_bytes and size_bytes + tensor.nbytes > MAX_LIST_BYTES:
            cuts.append(place)
            size_bytes = 0
        size_bytes += tensor.nbytes
    # A tensor of scalars has one for each place in the lists.
    if len(cuts) == 1 or any(isinstance(each, Tensor) and each.numel() > 1 for each in args):
        return []
    return [
        [a[start:stop] if isinstance(a, list | tuple) and len(a) == count else a for a in args]
        for start, stop in zip(cuts, [*cuts[1:], count], strict=True)
    ]
