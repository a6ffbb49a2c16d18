"""A step's claim: fingerprints of what one rank computed, in order, in one run of its gradient.

Any healthy chip that runs the same code on the same batch and weights makes the same claim.
"""

import json
from dataclasses import dataclass, field, replace
from enum import Enum, IntEnum

from replayaudit.digest import draw
from replayaudit.torch.kernels.fingerprint import Fingerprint


class Entry(IntEnum):
    """What a fingerprint is of."""

    FORWARD = 0  #: the result of a product or of attention, in the forward pass
    RECOMPUTED = 1  #: one of the same form in the backward pass
    SAVED = 2  #: the input of a product that will not be recomputed
    REREAD = 3  #: such an input, as the product for its weight's gradient reads it
    GRADIENT = 4  #: this rank's own gradient of one weight, before the exchange
    SUMMAND = 5  #: what it adds to a sum over replicas
    SENT = 6  #: a message to other ranks of its replica
    RECEIVED = 7  #: a message from them
    INPUT = 8  #: the input of a forward pass's first product, where other data shows first


class Difference(Enum):
    """Why two claims about the same work differ."""

    NONE = "they are equal"
    FED = "a message from another rank differed first, so this rank does not answer for it"
    CODE = "other kernels ran, such as another compiled graph, so they cannot be compared"
    PATH = "the runs took other paths"
    VALUE = "the same operators gave other values"


@dataclass(slots=True)
class StepClaim:
    """The lists run in parallel. Values may be on the device until the step's tally."""

    kinds: list[int] = field(default_factory=list)
    #: A hash of the operator and of its weight's shape, or of the gradient's name.
    forms: list[int] = field(default_factory=list)
    #: A hash of the compiled kernels that had run by then, and of the settings that choose kernels.
    codes: list[int] = field(default_factory=list)
    values: list[Fingerprint] = field(default_factory=list)
    #: How many operators autograd had recorded since the entry before.
    nodes: list[int] = field(default_factory=list)
    #: For a result that will be compared with its recomputation, a hash of its call and of all of
    #: that call's inputs. Otherwise 0.
    operands: list[int] = field(default_factory=list)
    #: A hash of the global random state after each micro-batch. If that differs between two runs,
    #: another thread may have taken random numbers from one of them.
    draws: int = 0
    #: Only in a sample or a replay: `Leftovers.claim`. It is no part of `digest` or `compare`,
    #: since healthy runs may differ in it.
    left: dict[str, int] = field(default_factory=dict)
    #: And `Leftovers.manners`.
    manners: dict[str, int] = field(default_factory=dict)

    def digest(self) -> int:
        return draw(repr((self.kinds, self.values)))

    def portable(self) -> "StepClaim":
        """Without the summands, which depend on how long ago the job started."""
        columns = self.kinds, self.forms, self.codes, self.values, self.nodes, self.operands
        places = [i for i, kind in enumerate(self.kinds) if kind != Entry.SUMMAND]
        return StepClaim(*([column[i] for i in places] for column in columns))  # type: ignore[arg-type]

    def forward_part(self, recomputed: set[int]) -> "StepClaim":
        """What repeats even if the backward pass does not. `recomputed` are forms that come twice.

        A chip answers for nothing that follows a message which cannot be compared.
        """
        backward = Entry.RECOMPUTED, Entry.REREAD, Entry.GRADIENT, Entry.SUMMAND
        first = next((i for i, kind in enumerate(self.kinds) if kind in backward), len(self.kinds))
        fed = {Entry.SENT, Entry.RECEIVED}.intersection(self.kinds[first:])

        def repeats(kind: int, form: int) -> bool:
            return not fed and (
                form in recomputed if kind == Entry.RECOMPUTED else kind not in backward
            )

        entries = enumerate(zip(self.kinds, self.forms, self.values, strict=True))
        kept = [v if i < first or repeats(kind, form) else 0 for i, (kind, form, v) in entries]
        return replace(self, values=kept)

    def first_difference(self, other: "StepClaim") -> int:
        pairs = zip(self.kinds, self.values, other.kinds, other.values, strict=False)
        differing = (i for i, (a, x, b, y) in enumerate(pairs) if (a, x) != (b, y))
        return next(differing, min(len(self.kinds), len(other.kinds)))

    def compare(self, other: "StepClaim") -> Difference:
        """Only the first entry that differs counts, since all later ones may follow from it."""
        if (self.kinds, self.values) == (other.kinds, other.values):
            return Difference.NONE
        if self._only_does_more_than(other) or other._only_does_more_than(self):
            return Difference.NONE
        at = self.first_difference(other)
        if self.kinds[at : at + 1] == other.kinds[at : at + 1] == [Entry.RECEIVED]:
            return Difference.FED
        if self.codes[: at + 1][-1:] != other.codes[: at + 1][-1:]:
            return Difference.CODE
        labels = (self.kinds, other.kinds), (self.forms, other.forms), (self.nodes, other.nodes)
        alike = all(mine[: at + 1] == theirs[: at + 1] for mine, theirs in labels)
        return Difference.VALUE if alike else Difference.PATH

    def left_otherwise(self, other: "StepClaim") -> set[str]:
        """The names of the variables and results in which two runs left other values."""
        return {name for name, _ in self.left.items() ^ other.left.items()}

    def left_in_the_same_way(self, other: "StepClaim") -> set[str]:
        """The names that two runs wrote alike, whatever the values. None if one changed others."""
        if self.manners.keys() != other.manners.keys():
            return set()
        return {name for name, _ in self.manners.items() & other.manners.items()}

    def is_other_step(self, other: "StepClaim") -> bool:
        """Whether two runs computed other values. A first run may just have done more."""
        values_differ = self.portable().compare(other.portable()) is Difference.VALUE
        return values_differ or self.gradients() != other.gradients()

    def gradients(self) -> list[tuple[int, int, Fingerprint]]:
        """Its entries for this rank's own gradients, in an order that does not vary."""
        return sorted(self._only((Entry.GRADIENT,)))

    def is_refuted_by(self, other: "StepClaim") -> bool:
        """Whether the two first differ in the result of a call that had the very same inputs."""
        at = self.first_difference(other)
        mine, theirs = self.operands[at : at + 1], other.operands[at : at + 1]
        return any(mine) and mine == theirs and self.compare(other) is Difference.VALUE

    def _only_does_more_than(self, other: "StepClaim") -> bool:
        """Whether it has all of the other's results, and more products that changed none of them.

        One rank may compute those for its log. The gradients and messages are the same bit for bit.
        """
        products = Entry.FORWARD, Entry.RECOMPUTED
        outputs = Entry.GRADIENT, Entry.SUMMAND, Entry.SENT, Entry.RECEIVED
        more = self.kinds.count(Entry.FORWARD) > other.kinds.count(Entry.FORWARD)
        if not (more and Entry.GRADIENT in self.kinds) or self._only(outputs) != other._only(
            outputs
        ):
            return False
        rest = iter(self._only(products))
        return all(each in rest for each in other._only(products))

    def _only(self, kinds: tuple[Entry, ...]) -> list[tuple[int, int, Fingerprint]]:
        entries = zip(self.kinds, self.forms, self.values, strict=True)
        return [each for each in entries if each[0] in kinds]

    def pack(self) -> str:
        fields = self.kinds, self.forms, self.codes, self.values, self.nodes, self.operands
        return json.dumps([*fields, self.draws, self.left, self.manners], separators=(",", ":"))

    @classmethod
    def unpack(cls, text: str | bytes) -> "StepClaim":
        return cls(*json.loads(text))
