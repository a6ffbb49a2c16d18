"""What a `screened` certificate says of its checks: the weakest of any rank, in any step so far."""

import textwrap
from collections.abc import Iterable

from replayaudit.evidence_pb2 import Budget, Screening

#: The judge refuses a report that lists more, or longer ones.
MAX_UNSEEN = 16
MAX_UNSEEN_BYTES = 256
#: Is listed once a job's backward pass has given two results, so that no proof of it can pass.
#: Ledgers hold this text, and internal/server looks for it.
RACY = "even in a sample, errors in the backward pass outside products: it never repeats"


def mark_racy(screening: Screening) -> None:
    """Lists `RACY`, whatever else the list must drop."""
    if RACY not in screening.unseen:
        screening.unseen[:] = [RACY, *screening.unseen[1 - MAX_UNSEEN :]]


def weakest(items: Iterable[bytes]) -> bytes:
    """Combines serialized `Screening`s. It can be the operation of an `all_reduce`.

    The cost is that of the first.
    """
    figures = [Screening.FromString(item) for item in items]
    budgets = [each.budget for each in figures if each.HasField("budget")]
    return Screening(
        coverage=min(each.coverage for each in figures),
        arithmetic=min(each.arithmetic for each in figures),
        tolerance=max(each.tolerance for each in figures),
        unseen=_bounded({text for each in figures for text in each.unseen}),
        budget=_weakest_budget(budgets) if budgets else None,
    ).SerializeToString()


def _weakest_budget(budgets: list[Budget]) -> Budget:
    return Budget(
        share=min(each.share for each in budgets),
        odds=min(each.odds for each in budgets),
        cannot_name=any(each.cannot_name for each in budgets),
        cost=budgets[0].cost,
        limit=budgets[0].limit,
    )


def _bounded(unseen: set[str]) -> list[str]:
    """Sorts the sentences, and shortens them to fit a report. It says so if it drops any."""
    more = "more, which does not fit in this list"
    texts = sorted({_shortened(text) for text in unseen - {more}})
    if more in unseen or len(texts) >= MAX_UNSEEN:
        return [*texts[: MAX_UNSEEN - 1], more]
    return texts


def _shortened(text: str) -> str:
    return textwrap.shorten(text.encode("ascii", "replace").decode(), MAX_UNSEEN_BYTES)
