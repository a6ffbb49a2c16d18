"""A collective gave a wrong result. It hides whose that is, but its group narrows it down.

A group that was fed a wrong value still sums and copies it rightly, so those downstream are spared.
"""

import json
from collections import Counter

from replayaudit.crew import Crew
from replayaudit.torch.watch import Watch


def in_wrong_group(crew: Crew, watch: Watch) -> bool:
    """A collective. Whether this chip took part in a group whose copies or sums are wrong."""
    mine = watch.balance.by_group()
    totals = json.loads(crew.board.meet(json.dumps(mine).encode(), _add))
    wrong_sum = watch.sums.wrong_in_own_groups() if watch.sums else False
    return wrong_sum or any(totals[group] for group in mine)


def _add(items: list[bytes]) -> bytes:
    totals = Counter[str]()
    for item in items:
        totals.update(json.loads(item))
    return json.dumps(totals).encode()
