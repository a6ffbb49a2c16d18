"""Checks one call, from before it runs until after its inputs' last use.

1. Inputs that the call will change are copied, and checked against their tracked fingerprints
   (memory.py).
2. It runs, as the job asked, and its outputs are fingerprinted.
3. A product is checked with a checksum (products/). Any other call is run again, and the two
   results are compared bit for bit. That second run is its *shadow*.
4. Its other inputs are checked against their tracked fingerprints. That comes last, so that nothing
   can change between the check and the use.

A layer makes hundreds of calls, so the usual path through here avoids comprehensions and helpers.
"""

import time
from collections.abc import Callable
from dataclasses import replace
from operator import attrgetter
from typing import Any

import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.torch.check import calls, copying, memory, splitting
from replayaudit.torch.check.calls import READ, Call
from replayaudit.torch.check.evidence import Evidence
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    Rehashing,
    bytes_of,
    misprints,
    packed,
    resolve,
    tensors_in,
    unwatched,
)
from replayaudit.torch.check.log import Entry
from replayaudit.torch.check.memory import MemoryTracker, View

#: An input of up to this size is copied twice, once for the shadow and once as evidence.
SMALL_BYTES = 4 << 20
#: How long to wait for another thread's write to show. An operator increases a tensor's version
#: only when it ends.
WRITER_GRACE_S = 0.05

MAX_KEPT_OUTPUT_BYTES = 128 << 20

_version_of = attrgetter("_version")


class Execution:
    """One call as it is being checked. Call its methods `unwatched`, except `run_shadow`."""

    #: The places of the tensors that share a storage with one that the call writes.
    changing: list[int] = []  # noqa: RUF012
    #: How many of its input values were written by something that the audit cannot see.
    unseen_values = 0
    #: Whether `inputs` still hold what the call was given.
    inputs_kept = True
    #: Its shadow's tensor arguments, and its outputs.
    _shadow_inputs: list[Tensor] | None = None
    shadow_outputs: list[Tensor] = []  # noqa: RUF012
    #: The bytes of each input that was found changed, by its place.
    damaged: dict[int, Tensor] = {}  # noqa: RUF012
    #: Whether rehashing put a fingerprint of its outputs right.
    misprinted = False
    #: The random state after it, if it may draw.
    state_after: Tensor | None = None
    #: For a replay, which leaves the job's generators alone: the state that its own one reached.
    drawn_to: Tensor | None = None

    def __init__(self, call: Call, tracker: MemoryTracker, random_state: Tensor | None) -> None:
        self.call, self._tracker, self.random_state = call, tracker, random_state
        self.inputs = call.tensors
        self._versions = _versions_of(call)
        self._read = read = call.places_read()
        self._scans: dict[tuple[int, int, int], tuple[Fingerprint, Fingerprint]] = {}
        for place, view in enumerate(call.views):
            was_tracked, tracked = tracker.open(view), view.tracked
            if tracked.read_first is None:
                tracked.read_first = call.roles[place] != calls.OVERWRITE and not tracked.blank
            if (tracked.blank or not was_tracked) and place in read:
                self._note_unwritten(place, was_tracked)
        self.entry = Entry(call.operator, call.signature(random_state), [], [], [], [], [])

    def _note_unwritten(self, place: int, was_tracked: bool) -> None:
        """For an input that no call has written."""
        call, view = self.call, self.call.views[place]
        if view.tracked.exposed and view.tensor.is_floating_point():
            foreign = not (was_tracked or view.storage.resizable())
            self.unseen_values += view.tensor.numel() * (foreign + view.tracked.blank)
            view.tracked.blank = False
        computes = call.operator is not calls.CHECK_TENSOR
        if computes and not was_tracked and call.roles[place] == READ:
            self._tracker.scan(view)

    def prepare(self, shadowed: bool, as_evidence: bool) -> None:
        """For a call that writes some of its arguments: step 1."""
        views, roles = self.call.views, self.call.roles
        written = {view.tracked for view, role in zip(views, roles, strict=True) if role}
        self.changing = [place for place, view in enumerate(views) if view.tracked in written]
        at_risk = [place for place in self.changing if place in self._read]
        if at_risk:
            small = sum(views[place].last - views[place].first for place in at_risk) <= SMALL_BYTES
            self.inputs_kept = as_evidence or (shadowed and small)
            if self.inputs_kept:
                self.inputs = self._copies(views)
            elif shadowed and any(roles[place] != calls.OVERWRITE for place in at_risk):
                self._shadow_inputs = self._copies(views)
            for place in at_risk:
                self._scan(views[place])

    def work_as_found(self) -> int:
        """Before it runs: its work number, assuming that its inputs are intact."""
        with unwatched():
            found = [self.call.views[place].fingerprint_of_blocks() for place in self._read]
        resolve(found)
        return replace(self.entry, as_written=found).work

    def fingerprint_outputs(self, result: Any, outputs: list[Tensor]) -> None:
        self.made = list(map(View, outputs))
        for view in self.made:
            self._tracker.open(view)
        self.entry.outputs = self._fingerprint_made() or [_number_for(result)]
        if self.random_state is not None:
            self.state_after = calls.random_state(self.call.generator())

    def fingerprint_product(self, result: Tensor) -> None:
        with unwatched():
            self.fingerprint_outputs(result, [result])

    def run_shadow(self, run: Callable[..., Any]) -> bool:
        """Returns False if the runs drew other numbers, as when another thread draws in between."""
        call, args, kwargs, tensors = self.call, self.call.args, self.call.kwargs, self.inputs
        if self.changing and copying.expected_outputs(call) == self.entry.outputs:
            self.entry.shadow = list(self.entry.outputs)
            return True
        large = len(self.made) == 1 and self.made[0].last >= memory.HUGE_FROM_BYTES
        if large and run is call.operator.run and not self.changing and self._agrees_in_scratch():
            return True
        if self.changing:
            with unwatched():
                tensors = self._shadow_inputs or self._copies(self._views_of_inputs())
            args, kwargs = call.with_tensors(tensors)
        if self.random_state is None:
            result, after = run(*args, **kwargs), None
        else:
            result, after = calls.run_from(self.random_state, call, args, kwargs)
        self.shadow_outputs = call.outputs(result, tensors)
        with unwatched():
            if after is not None and not torch.equal(after, self.state_after):  # type: ignore[arg-type]
                return False
            self.entry.shadow = self._fingerprint_shadow_outputs() or [_number_for(result)]
        return True

    def check_inputs(self) -> None:
        entry, views = self.entry, self.call.views
        for place in self._read:
            as_written, found = self._scan(views[place])
            entry.as_written.append(as_written)
            entry.found.append(found)
            entry.storages.append(views[place].tracked)

    def close(self) -> None:
        tracker = self._tracker
        if tracker.sparing:
            alike = self.shadow_outputs and self.entry.shadow == self.entry.outputs
            for place, view in enumerate(self.made):
                tracker.keep_spare(
                    view, self.shadow_outputs[place] if alike and view.whole else None
                )
        foreign = not self.call.operator.own
        for view in self.made + self.call.views:
            if foreign:  # It may have kept a pointer.
                view.tracked.exposed = True
            tracker.close(view)

    def note_other_writers(self) -> None:
        """Marks as exposed any input that another thread has written with an operator meanwhile."""
        time.sleep(WRITER_GRACE_S)
        versions = zip(self.call.views, self._versions, _versions_of(self.call), strict=True)
        for view, before, now in versions:
            view.tracked.exposed |= before != now

    def take_fingerprints_again(self) -> int | None:
        """After a failed check, tests whether only a fingerprint was wrong, and not a value.

        If so, it corrects the entry, and returns the result that the wrong fingerprint gave. The
        chip has still made an error, but training is unharmed.
        """
        Rehashing.enabled = True  # The tally of this alarm would soon do that anyway.
        entry, was = self.entry, replace(self.entry, found=list(self.entry.found))
        for index, place in enumerate(self._read):
            if entry.as_written[index] != entry.found[index] and self._has_input(place):
                again = [View(self.inputs[place]).fingerprint_of_blocks()]
                resolve(again)
                if again[0] == entry.as_written[index] and self._may_trust_input(place):
                    entry.found[index] = again[0]
        if self.made and entry.shadow is not None and entry.shadow != entry.outputs:
            outputs, shadow = self._fingerprint_made(), self._fingerprint_shadow_outputs()
            resolve(outputs, shadow)
            if outputs == shadow:
                entry.outputs = entry.shadow = outputs
        if not entry.sound:
            return None
        return was.result(was.shadow if was.result() == entry.result() else None)

    def confirm_outputs(self) -> int | None:
        """The same for a sample that passed its checks, whose auditor sees only fingerprints."""
        if Rehashing.enabled or not self.made:
            return None
        entry, Rehashing.enabled = self.entry, True
        outputs, shadow = self._fingerprint_made(), self._fingerprint_shadow_outputs()
        resolve(outputs, shadow)
        # Another thread may write to an argument, so there the shadow must bear it out.
        if outputs == entry.outputs or (self.changing and outputs != shadow):
            Rehashing.enabled = False
            return None
        slip, entry.outputs, entry.shadow = entry.result(), outputs, entry.shadow and outputs
        return slip

    def evidence(self, usual_kernels: bool) -> Evidence | None:
        """Packs the call up for a replay. None if its inputs, as they were written, are gone."""
        call, entry, inputs = self.call, self.entry, list(self.inputs)
        for index, place in enumerate(self._read):
            spare, tensor = call.views[place].tracked.spare, call.views[place].tensor
            if spare is not None and (
                entry.as_written[index] != entry.found[index] or not self._has_input(place)
            ):
                layout = tensor.storage_offset(), tensor.shape, tensor.stride()
                inputs[place] = tensor.new_empty(0).set_(spare, *layout)
        now = [View(inputs[place]).fingerprint_of_blocks() for place in self._read]
        resolve(now)
        if now != entry.as_written:
            return None
        # The default generator is shared, so another thread may have raced with a draw from it.
        raced = self.state_after is not None and not call.operator.takes_generator
        raced = raced and not torch.equal(self.state_after, self.random_state)  # type: ignore[arg-type]
        own = call.operator.own and usual_kernels and not raced
        return Evidence.of(call, inputs, self.random_state, own)

    def _agrees_in_scratch(self) -> bool:
        """Runs the shadow of a large pointwise call into scratch memory, which saves page faults.

        That uses the operator's `out=` form, so a difference here only leads to a true shadow.
        """
        call, made, operator = self.call, self.made, self.call.operator
        converts = operator.func is torch.ops.aten._to_copy.default
        writing = splitting.with_output(operator.func) if operator.pointwise else None
        if not ((writing or converts) and made[0].tensor.is_cpu and made[0].whole):
            return False
        with unwatched():
            twin = memory.copies(made, blank=[True])[0]
        if writing:
            writing[0].run(*call.args, **call.kwargs, **{writing[1]: twin})
        else:
            twin.copy_(call.args[0])
        with unwatched():
            if [View(twin).fingerprint()] != self.entry.outputs:
                return False
        self.shadow_outputs, self.entry.shadow = [twin], list(self.entry.outputs)
        return True

    def _views_of_inputs(self) -> list[View]:
        """Only those that change have moved."""
        views = list(self.call.views)
        for place in self.changing if self.inputs is not self.call.tensors else ():
            views[place] = View(self.inputs[place])
        return views

    def packed_outputs(self) -> list[bytes]:
        """Its outputs and its shadow's, to show a vendor which bits were wrong. None if large."""
        runs = [view.tensor for view in self.made], self.shadow_outputs
        if sum(each.nbytes for each in runs[0]) > MAX_KEPT_OUTPUT_BYTES:
            return []
        return [packed(outputs) for outputs in runs if outputs]

    def _has_input(self, place: int) -> bool:
        return self.inputs_kept or place not in self.changing

    def _may_trust_input(self, place: int) -> bool:
        """If it is a copy, a shadow that agrees shows that the original had the same values."""
        return place not in self.changing or self.entry.shadow == self.entry.outputs

    def _fingerprint_made(self) -> list[Fingerprint]:
        """Fingerprints only each output's own elements.

        Others may be writing to the same blocks.
        """
        before, fingerprints = misprints.count, list(map(self._tracker.written, self.made))
        # Nobody else can be writing to a new tensor, so there it is the chip that erred.
        if misprints.count != before and self.call.operator.own and not self.changing:
            self.misprinted = True
        for place, view in enumerate(self.made):
            if not view.whole:
                fingerprints[place] = view.fingerprint()
        return fingerprints

    def _fingerprint_shadow_outputs(self) -> list[Fingerprint]:
        return list(map(memory.fingerprint_in_place, self.shadow_outputs))

    def _scan(self, view: View) -> tuple[Fingerprint, Fingerprint]:
        """Scans each input once, however often it is passed."""
        key = id(view.storage), view.first, view.last
        if (both := self._scans.get(key)) is None:
            both = self._scans[key] = self._tracker.scan(view)
            if type(both[1]) is int and both[0] != both[1]:  # on a CPU, where it is known at once
                damaged = bytes_of(view.storage, view.first, view.last).clone()
                self.damaged = self.damaged | {self.call.views.index(view): damaged}
        return both

    def _copies(self, views: list[View]) -> list[Tensor]:
        """The call's tensors, with copies in place of those that it changes."""
        tensors = [view.tensor for view in views]
        blank = [place not in self._read for place in self.changing]
        copies = memory.copies(
            [views[place] for place in self.changing], blank, self._tracker.allocate
        )
        for place, copy in zip(self.changing, copies, strict=True):
            tensors[place] = copy
        return tensors


def _versions_of(call: Call) -> list[int]:
    try:
        return list(map(_version_of, call.tensors))
    except RuntimeError:
        return [0 if each.is_inference() else each._version for each in call.tensors]


def _number_for(result: Any) -> int:
    """For a call that makes no tensor, such as `item`."""
    return 0 if result is None or any(True for _ in tensors_in(result)) else draw(repr(result))
