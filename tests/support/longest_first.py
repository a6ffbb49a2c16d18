"""A pytest plugin that begins with the longest tests, so that no process is left working alone.

tests/durations.json has the seconds of each long test. It only sets the order, so it may be out of
date. `make durations` writes it anew.
"""

import fcntl
import json
from pathlib import Path

import pytest

FILE = Path(__file__).parents[1] / "durations.json"
SHORTEST_KEPT_S = 20


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help=f"update {FILE.name}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    seconds = json.loads(FILE.read_text())
    items.sort(key=lambda item: -seconds.get(item.nodeid, 0))
    # Each process is dealt two neighbours at first, and those should not both be long.
    for worker in range(min(config.workerinput["workercount"], len(items) // 2)):
        items.insert(2 * worker + 1, items.pop())


def pytest_terminal_summary(terminalreporter, config):
    if not config.option.store_durations:
        return
    reports = [each for kind in ("passed", "xfailed") for each in terminalreporter.getreports(kind)]
    with FILE.open("r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        seconds = json.load(file) | {each.nodeid: round(each.duration) for each in reports}
        long = {test: s for test, s in sorted(seconds.items()) if s >= SHORTEST_KEPT_S}
        file.seek(0)
        file.truncate()
        print(json.dumps(long, indent=0), file=file)
