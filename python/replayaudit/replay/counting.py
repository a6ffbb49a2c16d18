"""Sums over all ranks of counts whose names, unlike a tally's, need not be the same on each."""

import json
from collections import Counter
from collections.abc import Mapping

from replayaudit.group.side_channel import SideChannel


def added_up(channel: SideChannel, mine: Mapping[str, int]) -> Counter[str]:
    """All ranks call it. It takes one round."""
    return Counter(json.loads(channel.all_reduce(json.dumps(mine).encode(), _add)))


def _add(items: list[bytes]) -> bytes:
    totals = Counter[str]()
    for item in items:
        totals.update(json.loads(item))
    return json.dumps(totals).encode()
