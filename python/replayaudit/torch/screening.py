"""What the screen measured on the way to a checkpoint, for that checkpoint's certificate."""

import statistics
from collections.abc import Iterable

from replayaudit.crew import Crew
from replayaudit.evidence_pb2 import Screening
from replayaudit.torch.screen import Report


class Meter:
    """Adds up this chip's steps since the last checkpoint."""

    def __init__(self) -> None:
        self._coverages: list[float] = []
        self._tolerances: list[float] = []

    def add(self, report: Report) -> None:
        self._coverages.append(report.coverage)
        self._tolerances.append(report.tolerance)

    def enter_in_lineage(self, crew: Crew) -> None:
        """A collective. A lineage is as weak as its least checked chip and stretch."""
        if not self._coverages:
            return
        # The median, since a step whose gradients are all but 0 has no typical value.
        tolerance = statistics.median_low(self._tolerances)
        mine = Screening(coverage=statistics.fmean(self._coverages), tolerance=tolerance)
        known = [mine, crew.lineage.screening] if crew.lineage.HasField("screening") else [mine]
        worst = crew.board.meet(_worst(each.SerializeToString() for each in known), _worst)
        crew.lineage.screening.CopyFrom(Screening.FromString(worst))
        self._coverages, self._tolerances = [], []


def _worst(items: Iterable[bytes]) -> bytes:
    figures = [Screening.FromString(item) for item in items]
    return Screening(
        coverage=min(each.coverage for each in figures),
        tolerance=max(each.tolerance for each in figures),
    ).SerializeToString()
