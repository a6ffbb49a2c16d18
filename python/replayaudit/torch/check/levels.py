"""How much the self-check covers: the level that a job asks for, and what was really checked."""

from collections import Counter
from dataclasses import dataclass, field

#: If more than this share of a step's values cannot be checked, the step is only `sampled`.
MAX_OUT_OF_REACH = 0.01


@dataclass(frozen=True, kw_only=True)
class Level:
    """What the self-check covers. Pass one as `screen`, if none of the named levels fits.

    Attributes:
        products: Check every matrix product with a checksum, or run it again if it has none.
        sums: Check 16-bit products on their float32 sums, where those round to the job's own
            result. That is about a hundred times more sensitive, but on a GPU it moves several
            times the bytes.
        wide: Always check products on their float32 sums, even if that changes the job's rounding.
        attention: The share of attention calls that are run twice.
        others: The share of all other calls that are run twice.
        memory: Fingerprint every tensor when it is written, and check it whenever it is read.
        vote: Where replicas compare their updates with each other, do not also run those twice.
    """

    products: bool = True
    sums: bool = True
    wide: bool = False
    attention: float = 1.0
    others: float = 1.0
    memory: bool = True
    vote: bool = True


LEVELS = {
    "light": Level(sums=False, attention=0, others=0, memory=False),
    "products": Level(attention=0, others=0, memory=False),
    "standard": Level(attention=1 / 4),
    "full": Level(vote=False),
}
DEFAULT_LEVEL = "standard"
#: For `screen=None`. Fingerprints are still taken, since sampled replays are compared with them.
NO_CHECKS = Level(products=False, attention=0, others=0)


def level_of(screen: str | Level | None) -> Level:
    """The `Level` for a value of `TorchSettings.screen`."""
    if isinstance(screen, str) and screen not in LEVELS:
        raise ValueError(f"screen {screen!r}: give one of {', '.join(LEVELS)}, a Level, or None")
    return LEVELS[screen] if isinstance(screen, str) else screen or NO_CHECKS


@dataclass(slots=True)
class Coverage:
    """How much of one rank's step the self-check covered. `Audit.report` gives one.

    Its properties `values` and `arithmetic` are the shares that were checked.

    Attributes:
        all_values: The number of tensor elements that were computed.
        all_arithmetic: The number of floating-point operations.
        unchecked_values: How many of those elements were not checked.
        unchecked_arithmetic: How many of those operations were not checked.
        out_of_reach: The elements that no level could have checked, counted by what made them.
        tolerance: The largest error that could pass the median product's checksum, as a share of a
            typical value in that product.
        unseen: What these checks do not see, in plain words.
    """

    all_values: int = 0
    all_arithmetic: int = 0
    unchecked_values: int = 0
    unchecked_arithmetic: int = 0
    out_of_reach: Counter[str] = field(default_factory=Counter)
    tolerance: float = 0.0
    unseen: tuple[str, ...] = ()

    @property
    def values(self) -> float:
        """The share of computed values that were checked."""
        return 1 - self.unchecked_values / max(1, self.all_values)

    @property
    def arithmetic(self) -> float:
        """The share of the arithmetic that was checked."""
        return 1 - self.unchecked_arithmetic / max(1, self.all_arithmetic)

    def count(self, values: int, arithmetic: int, checked: bool) -> None:
        self.all_values += values
        self.all_arithmetic += arithmetic
        if not checked:
            self.unchecked_values += values
            self.unchecked_arithmetic += arithmetic

    def count_out_of_reach(self, maker: str, values: int) -> None:
        self.count(values, values, checked=False)
        self.out_of_reach[maker] += values

    def shortfall(self) -> str:
        """Explains why too much was out of reach for the grade `screened`, or gives ""."""
        share = self.out_of_reach.total() / max(1, self.all_values)
        if share <= MAX_OUT_OF_REACH:
            return ""
        makers = ", ".join(name for name, _ in self.out_of_reach.most_common(3))
        return f"{share:.0%} of its values cannot be checked. They come from {makers}"

    def describe(self) -> str:
        """Summarises it for a log.

        Returns:
            A phrase that gives both shares and the tolerance.
        """
        return (
            f"checked {self.arithmetic:.1%} of the arithmetic and {self.values:.1%} of the values; "
            f"in the median product an error of {self.tolerance:.1g} of a typical value could hide"
        )
