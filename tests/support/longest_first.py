"""A pytest plugin that begins with the longest tests, so that no process is left working alone.

tests/durations.json has the seconds of each long test. It sets the order, and which tests wait for
a seat. `make durations` writes it anew.

Long tests start the most ranks, and too many at once starve each other past their time limits. So
under tests/side_by_side.py each first takes one of the *seats* that all pytest runs share.
"""

import contextlib
import fcntl
import json
import os
import time
from pathlib import Path

import pytest

FILE = Path(__file__).parents[1] / "durations.json"
SHORTEST_KEPT_S = 20
SECONDS = json.loads(FILE.read_text())


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help=f"update {FILE.name}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    # A test that is not listed may be new. If its file has long ones, it must not come last either.
    longest_in = {
        test.partition("::")[0]: SECONDS[test] for test in sorted(SECONDS, key=SECONDS.get)
    }
    items.sort(key=lambda item: -longest_in.get(item.nodeid.partition("::")[0], 0))
    items.sort(key=lambda item: -SECONDS.get(item.nodeid, 0))
    # Each process is dealt two neighbours at first, and those should not both be long.
    for worker in range(min(config.workerinput["workercount"], len(items) // 2)):
        items.insert(2 * worker + 1, items.pop())


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    seats = item.nodeid in SECONDS and os.environ.get("TEST_SEATS")
    with free_seat(Path(seats)) if seats else contextlib.nullcontext():
        return (yield)


def free_seat(folder):
    """Waits in line for one of the folder's seats, and returns it locked."""
    with open(folder / "line", "a") as line:
        fcntl.flock(line, fcntl.LOCK_EX)
        while True:
            for path in folder.glob("seat-*"):
                seat = path.open("a")
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(seat, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return seat
                seat.close()
            time.sleep(0.1)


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
