"""How much the screen checks, and what it found."""

from dataclasses import dataclass, field

#: Checking attention costs as much as attention does, which grows with the length of a sequence.
#: So beyond this length its share, unless that is 1, falls in proportion.
SHORT_SEQUENCE = 1024


@dataclass(frozen=True, slots=True)
class Level:
    """For each kind of operator, the share that is checked. They are drawn anew in each step."""

    products: float
    attention: float
    others: float


LEVELS = {
    "light": Level(products=0.25, attention=0.25, others=0.25),
    "products": Level(products=1, attention=0, others=0),
    "standard": Level(products=1, attention=1 / 16, others=1),
    "thorough": Level(products=1, attention=0.25, others=1),
    "full": Level(products=1, attention=1, others=1),
}

#: The widest that keeps the whole audit under 5% at width 8,192 on a CPU; see docs/pytorch.md.
DEFAULT_LEVEL = "standard"


@dataclass(frozen=True, slots=True)
class Finding:
    index: int  #: counts the operators of the step
    operator: str
    #: "products", "attention" or "others": this chip's output does not follow from its inputs.
    #: "recomputed": a checkpointed region gave two results, perhaps because a neighbour did.
    check: str


@dataclass(frozen=True, slots=True)
class Report:
    findings: tuple[Finding, ...]  #: the first few, in the order of execution
    checked: int  #: floating-point values that were written and checked
    unchecked: dict[str, int] = field(default_factory=dict)  #: the rest, by operator
    #: The error that can hide in a product, as a share of a typical value in it; the step's median.
    tolerance: float = 0.0
    recomputed: int = 0  #: tensors that were computed twice and compared
    compiled: bool = False  #: torch.compile is in use, and its fused kernels are not even counted

    @property
    def coverage(self) -> float:
        return self.checked / max(1, self.checked + sum(self.unchecked.values()))

    def describe(self) -> str:
        scope = "values outside compiled kernels" if self.compiled else "values"
        text = (
            f"checked {self.coverage:.1%} of {scope}, products to {self.tolerance:.2g} of a value"
        )
        if self.findings:
            first = self.findings[0]
            text += f"; {first.operator}, operator {first.index} of the step, failed its check"
        return text
