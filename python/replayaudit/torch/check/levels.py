"""How much the self-check covers: what a job asks for, and what was counted as it ran."""

from collections import Counter
from dataclasses import dataclass, field

#: A job with more than this share of values or arithmetic out of the checks' reach is not screened.
MAX_OUT_OF_REACH = 0.01


@dataclass(frozen=True, kw_only=True)
class Level:
    #: Hold every matrix product to a checksum, or run it again if there is none.
    products: bool = True
    #: Check products on their float32 sums, where those round to the job's own bits. That is
    #: about a hundred times tighter, and on a GPU it moves several times the bytes.
    sums: bool = True
    #: Check products before they are rounded, even with a kernel that has other bits.
    wide: bool = False
    #: The share of attention's calls that are run again.
    attention: float = 1.0
    #: The share of all other calls that are run again.
    others: float = 1.0
    #: Fingerprint every value when it is written, and check it whenever it is read.
    memory: bool = True
    #: Let the replicas' vote stand for running their update again.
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
    if isinstance(screen, str) and screen not in LEVELS:
        raise ValueError(f"screen {screen!r}: give one of {', '.join(LEVELS)}, a Level, or None")
    return LEVELS[screen] if isinstance(screen, str) else screen or NO_CHECKS


@dataclass(slots=True)
class Coverage:
    """Counts one rank's work. Arithmetic is in floating-point operations."""

    all_values: int = 0
    all_arithmetic: int = 0
    unchecked_values: int = 0
    unchecked_arithmetic: int = 0
    #: The values that no level could have checked, by what made them.
    out_of_reach: Counter[str] = field(default_factory=Counter)
    #: The error that can hide in the median product, as a share of a typical value in it.
    tolerance: float = 0.0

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
        """Why this work does not get what its level promises, or ""."""
        share = self.out_of_reach.total() / max(1, self.all_values)
        if share <= MAX_OUT_OF_REACH:
            return ""
        makers = ", ".join(name for name, _ in self.out_of_reach.most_common(3))
        return f"{share:.0%} of its values cannot be checked. They come from {makers}"

    def describe(self) -> str:
        return (
            f"checked {self.arithmetic:.1%} of the arithmetic and {self.values:.1%} of the values; "
            f"in the median product an error of {self.tolerance:.1g} of a typical value could hide"
        )
