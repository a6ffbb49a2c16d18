"""Finds the recomputed results that need no hash, since an error in them shows in a later one.

Only products and attention are seen, and not what joins them. So a result counts as passed on in
just two patterns: attention that is followed by its projection, and products that widen the values
and are followed by the one that narrows them again. Any other result may reach a layer's output by
a way of its own, as in a parallel block, and keeps its hash.
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import NamedTuple

from replayaudit.torch.capture.claim import Entry, StepClaim

#: A place in the forward pass: a product's form, and how many of that form came before it.
Site = tuple[int, int]
#: By form: how many values a token has in a call's input and in its result. Attention takes 0.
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
    readers = defaultdict[int, list[_Call | None]](list)
    for number, call in enumerate(calls):
        readers[call.site[0]].append(_reader(call, calls[number + 1 : number + 3]))
    passed_on = frozenset(form for form, found in readers.items() if all(found))
    ends = (each for form in passed_on for each in readers[form])
    return Ends(passed_on, frozenset(each.site for each in ends if each and each.result_at < 0))


def _reader(call: _Call, following: Sequence[_Call]) -> _Call | None:
    """The product that reads this call's result, if that is compared in the same recomputation."""
    if call.result_at < 0 or call.gives <= call.takes:
        return None
    if following and following[0][1:3] == call[1:3]:  # The other half of a gated unit.
        following = following[1:]
    for each in following[:1]:
        narrows = each.gives <= each.takes and call.gives in (each.takes, 2 * each.takes)
        # The backward pass comes to a product of a later stretch before it recomputes this one.
        if narrows and max(each.result_at, each.input_at) > call.result_at:
            return each
    return None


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
