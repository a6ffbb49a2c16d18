"""Finds the recomputed results that need no hash, since an error in them shows in a later one.

Only products and attention are seen, and not what joins them. So a result counts as passed on in
just two patterns. One is attention whose very memory the next product reads. The other is a layer
that widens its values and narrows them back, if every product that could read the wide values is
compared. That rests on one assumption, which certificates state: wide values leave a layer only
through a product. Any other result may reach the layer's output by a way of its own, as in a
parallel block, and keeps its hash.
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import NamedTuple

from replayaudit.torch.capture.claim import Entry, StepClaim

#: A place in the forward pass: a product's form, and how many of that form came before it.
Site = tuple[int, int]
#: By form: how many values a token has in a call's input and in its result. Attention takes 0,
#: and gives 0 too unless the next product reads that result itself.
Widths = Mapping[int, tuple[int, int]]


class Ends(NamedTuple):
    """What is enough to compare of the recomputed layers."""

    #: The forms whose results need no hash.
    passed_on: frozenset[int]
    #: The products that are not recomputed, but whose inputs show errors in those.
    inputs: frozenset[Site]


class _Call(NamedTuple):
    site: Site
    takes: int
    gives: int
    #: The place in the claim where the backward pass met its result again, or its input, or -1.
    result_at: int
    input_at: int


def find_ends(
    claim: StepClaim, widths: Widths, twice: Container[Site], reread: Container[Site]
) -> Ends:
    """`claim` has every entry. `twice` and `reread` are what `Recomputation` has learned of it."""
    calls = list(_calls(claim, widths, twice, reread))
    leaking, fits = _leaking(calls), defaultdict[int, bool](lambda: True)
    for number, call in enumerate(calls):
        leaks = call.takes and not leaking.isdisjoint(_halves(call))
        fits[call.site[0]] &= not leaks and _has_a_reader(call, calls[number + 1 : number + 3])
    wide = {width for each in calls if each.takes and fits[each.site[0]] for width in _halves(each)}
    ends = (each for each in calls if each.takes > each.gives or each.takes in wide)
    inputs = frozenset(each.site for each in ends if each.input_at >= 0)
    return Ends(frozenset(filter(fits.get, fits)), inputs)


def _has_a_reader(call: _Call, following: Sequence[_Call]) -> bool:
    """Whether the next product brings its result back to the layer's width, and is compared."""
    if call.result_at < 0 or call.gives <= call.takes:
        return False
    if (
        call.takes and following and following[0][1:3] == call[1:3]
    ):  # The other half of a gated unit.
        following = following[1:]
    for each in following[:1]:
        if not call.takes:
            return each.gives <= each.takes == call.gives and each.result_at > call.result_at
        return each.takes in _halves(call) and each.takes > each.gives == call.takes
    return False


def _leaking(calls: Sequence[_Call]) -> set[int]:
    """The widths that some product reads, but is not compared in the recomputation that made them.

    The backward pass comes to a product of a later stretch before it recomputes an earlier one.
    """
    made_at, found = dict[int, int](), set[int]()
    for call in calls:
        if call.takes in made_at and max(call.result_at, call.input_at) <= made_at[call.takes]:
            found.add(call.takes)
        if 0 < call.takes < call.gives:
            made_at |= dict.fromkeys(_halves(call), call.result_at)
    return found


def _halves(call: _Call) -> set[int]:
    """The widths in which a wide result may be read: whole, or in halves that gate each other."""
    return {each for each in (call.gives, call.gives // 2) if each > call.takes}


def _calls(
    claim: StepClaim, widths: Widths, twice: Container[Site], reread: Container[Site]
) -> Iterator[_Call]:
    entries = list(zip(claim.kinds, claim.forms, claim.values, strict=True))
    places = {entry: at for at, entry in enumerate(entries)}
    seen, saved = defaultdict[int, int](int), None
    for kind, form, value in entries:
        if kind == Entry.GRADIENT:
            seen.clear()
        elif kind == Entry.SAVED:
            saved = value
        elif kind == Entry.FORWARD:
            site, seen[form] = (form, seen[form]), seen[form] + 1
            if form in widths:
                result_at = places.get((Entry.RECOMPUTED, form, value), -1) if site in twice else -1
                is_reread = saved is not None and site in reread
                input_at = places.get((Entry.REREAD, 0, saved or 0), -1) if is_reread else -1
                yield _Call(site, *widths[form], result_at, input_at)
            saved = None
