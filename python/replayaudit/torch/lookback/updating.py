"""Finds out whether a rank's update was right: by its twin, a neighbour's replay, or our own."""

from collections.abc import Iterable
from itertools import islice
from typing import Any

from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.history.tape_player import EITHER, TapePlayer, Verdict
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.lookback.team import UnmatchedError

#: How many other hosts' records are searched for a value from outside the update.
_WITNESSES = 2


class Updates:
    """It is quickest for one rank's steps in order."""

    def __init__(self) -> None:
        self._of: tuple[AttemptLog, int] | None = None

    def check(self, log: AttemptLog, rank: int, step: int) -> None:
        """Raises LogError unless another host gets all that the chip's update left in that step."""
        details = log.update(rank, step)
        if (other := details.get("twin", details.get("checker"))) is None:
            verdict = self._replayed(log, rank, step, details)
            if verdict.doubt.endswith(EITHER):
                raise UnmatchedError(verdict.doubt)
        elif log.chip(other).host == log.chip(rank).host:
            raise LogError(f"only its own host repeated rank {rank}'s update in step {step}")
        elif "twin" in details:
            theirs = log.update(other, step)
            differ = f"the step rests on a norm or the like that rank {other} did not get"
            verdict = Verdict(theirs["digest"], differ * _by_products_differ(details, theirs), [])
        else:
            verdict = log.verdict(other, rank, step)
        if verdict.doubt:
            raise LogError(verdict.doubt)
        if verdict.digest != details["digest"]:
            raise LogError(f"ranks {rank} and {other} made other updates in step {step}")
        if verdict.others:
            _check_others(log, rank, step, {(at, details["others"][at]) for at in verdict.others})

    def _replayed(self, log: AttemptLog, rank: int, step: int, tape: dict[str, Any]) -> Verdict:
        if self._of != (log, rank):
            self._of, self._player = (log, rank), TapePlayer(rank)
        tapes = {step: tape}
        while not (tape.get("is whole", True) or min(tapes) - 1 == self._player.step > 0):
            tapes[min(tapes) - 1] = tape = log.update(rank, min(tapes) - 1)
        for each in sorted(tapes):
            verdict = self._player.play(each, tapes.pop(each), log.update_values(rank, each))
        return verdict


def _by_products_differ(own: dict[str, Any], twins: dict[str, Any]) -> bool:
    """One that only this rank has made counts if it may have gone to other ranks."""
    theirs = dict(twins.get("by-products", ()))
    found = ((theirs.get(how), value) for how, value in own["by-products"])
    return any(own["has shared"] if other is None else other != value for other, value in found)


def _check_others(log: AttemptLog, rank: int, step: int, used: set[tuple[int, str]]) -> None:
    host = log.chip(rank).host

    def witnesses(ranks: Iterable[int]) -> list[int]:
        return [*islice((r for r in ranks if log.chip(r).host != host), _WITNESSES)]

    for other in witnesses(log.peers_of(rank)) or witnesses(log.ranks):
        if not (used := used.difference(enumerate(log.update(other, step).get("others", ())))):
            return
    raise LogError(
        f"rank {rank}'s update in step {step} used an outside tensor that no other host had"
    )
