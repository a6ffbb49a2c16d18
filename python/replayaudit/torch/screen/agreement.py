"""Compares values that only some ranks share, such as the copies of one shard.

It takes a round of messages, so callers use it only after a term in the tally has shown a
difference.
"""

import json
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

from replayaudit.group.world import World

#: For each key and each of its values: how many ranks have it, and their host, or "" for several.
Votes = dict[str, dict[str, tuple[int, str]]]


class Split(NamedTuple):
    """How the ranks that have one key differ."""

    #: Whether this rank may be the wrong one: no majority has its value.
    outvoted: bool
    #: Whether one faulty host would explain it.
    by_one_host: bool


class Comparison(NamedTuple):
    """What has become of this rank's keys."""

    #: Those for which another rank has another value.
    splits: dict[str, Split]
    #: Those that were compared with no other rank's.
    alone: set[str]


def compare(world: World, mine: Mapping[str, int], max_keys: int | None = None) -> Comparison:
    """All ranks call it. With `max_keys`, only that many of the whole job's keys are compared."""
    votes = {key: {str(value): (1, world.chip.host)} for key, value in mine.items()}
    merged = world.side_channel.all_reduce(json.dumps(votes).encode(), partial(_merge, max_keys))
    everyones: Votes = json.loads(merged)
    found = Comparison({}, mine.keys() - everyones.keys())
    for key in mine.keys() & everyones.keys():
        (most, _), *others = sorted(everyones[key].values(), reverse=True)
        if others:
            total = most + sum(count for count, _ in others)
            hosts = {host for _, host in others}
            outvoted = 2 * everyones[key][str(mine[key])][0] <= total
            by_one_host = 2 * most >= total and len(hosts) == 1 and all(hosts)
            found.splits[key] = Split(outvoted, by_one_host)
        elif most == 1:
            found.alone.add(key)
    return found


def _merge(max_keys: int | None, items: list[bytes]) -> bytes:
    merged: Votes = {}
    for key, values in (pair for item in items for pair in json.loads(item).items()):
        for value, (count, host) in values.items():
            earlier, their_host = merged.setdefault(key, {}).get(value, (0, host))
            merged[key][value] = earlier + count, host if host == their_host else ""
    return json.dumps(dict(sorted(merged.items())[:max_keys])).encode()
