"""Has a proof cover the evaluations in `Trainer`'s `log_history`, by which a script may steer.

A score that the script has looked up counts as a monitored one. Any other withdraws nothing, since
it may be a time or a count since the start. The clean copy gets the verifier's own value of that.
"""

import json
import logging
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, ClassVar

from replayaudit.record.files import read_file, write_file

_FILE = "trainer_state.json"
#: All that an evaluation logs, but for `Trainer`'s own measures of time and memory.
_SCORE = re.compile(r"eval_(?!(.*_)?(runtime|per_second|model_preparation_time|mem_.*_delta)$)")

Entry = dict[str, Any]

log = logging.getLogger("replayaudit")


class _Watched(Entry):
    looked_up: ClassVar[set[str]] = set()

    def __getitem__(self, name: str) -> Any:
        self.looked_up.add(name)
        return super().__getitem__(name)

    def get(self, name: str, default: Any = None) -> Any:
        return self[name] if name in self else default  # noqa: SIM401


def watch(own: list[Entry], first: int) -> None:
    own[first:] = map(_Watched, own[first:])


def differences(copy: Path, own: list[Entry], loaded: int) -> dict[str, bool]:
    """For `other_scores`. The verifier has `loaded` its first entries from a clean copy."""
    saved = json.loads(read_file(copy / _FILE))["log_history"]
    return {
        f"{name} of step {entry['step']} is {value}": name in _Watched.looked_up
        for entry, name, value, index in _differing(saved, own)
        if index >= loaded
    }


def replace_scores(copy: Path, own: list[Entry]) -> None:
    state = json.loads(read_file(copy / _FILE))
    if differing := list(_differing(state["log_history"], own)):
        for entry, name, value, _ in differing:
            entry[name] = json.loads(value)
        write_file(copy / _FILE, f"{json.dumps(state, indent=2, sort_keys=True)}\n".encode())
        names = ", ".join(sorted({name for _, name, *_ in differing}))
        log.warning("replayaudit: the clean copy has the verifier's own values of %s", names)


def _differing(saved: list[Entry], own: list[Entry]) -> Iterator[tuple[Entry, str, str, int]]:
    """Each saved entry and score that the verifier's lack, with its own value and that one's index.

    A restart may have repeated an evaluation, or left one out. As text, NaN equals itself.
    """
    got: dict[tuple[int, str], dict[str, int]] = {}
    for index, entry in enumerate(own):
        for name, value in entry.items():
            if _SCORE.match(name):
                got.setdefault((entry["step"], name), {})[json.dumps(value, sort_keys=True)] = index
    for entry in saved:
        for name, value in entry.items():
            values = got.get((entry.get("step", -1), name))
            if values and json.dumps(value, sort_keys=True) not in values:
                yield entry, name, *[*values.items()][-1]
