"""Keeps a second experiment in one output folder from getting the first one's weights.

A script that asks for no checkpoint would begin at step 0 without the audit. So it is given one
only if it has the command of a job that has trained in this run, apart from the job's length.
"""

import ast
import contextlib
import json
import os
import re
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from replayaudit.digest import digest
from replayaudit.record.files import read_if_there, same_place, write_file
from replayaudit.torch.checkpoint import relaunch

_NOTE, _MAX_NOTED = "commands.json", 16
_NUMBER = re.compile(r"(?<![\w.-])\d[\d_]{0,14}(?:\.\d+)?(?![\w.-])")


class Command(NamedTuple):
    """A script with its arguments and settings. Their text is not kept, as it may hold secrets."""

    text: str  #: a digest of all but the numbers
    numbers: list[float]
    lengths: list[float]  #: the job's totals of steps and of epochs

    @classmethod
    def here(cls, output: Path | str, settings: Any, lengths: Iterable[float | None]) -> "Command":
        """That of this process. The `output` folder may have moved, or be spelled otherwise."""
        script, code = Path(getattr(sys.modules["__main__"], "__file__", "")), ""
        with contextlib.suppress(OSError, SyntaxError, ValueError):
            code = ast.unparse(ast.parse(script.read_bytes()))  # without its comments
        words = (word for each in sys.argv[1:] for word in each.split("=", 1))
        arguments = " ".join(each for each in words if not same_place(each, output))
        text = f"{code} {arguments} {settings!r}".replace(os.path.abspath(output), "")
        numbers = [float(each.replace("_", "")) for each in _NUMBER.findall(text)]
        return cls(digest(_NUMBER.sub("0", text)).hex(), numbers, [n or 0 for n in lengths])

    def is_like(self, other: "Command") -> bool:
        if (self.text, len(self.numbers)) != (other.text, len(other.numbers)):
            return False
        lengths = set(zip(self.lengths, other.lengths, strict=False))
        pairs = zip(self.numbers, other.numbers, strict=True)
        return all(mine == theirs or (mine, theirs) in lengths for mine, theirs in pairs)


def note(
    folder: Path, command: Command, agents: Mapping[str, int], since: int, goes_on: bool
) -> None:
    """Notes a job that has got into the run, and owns the checkpoints `since` an attempt.

    Unless it `goes_on` with the training of the commands that are noted, it replaces them.
    """
    with contextlib.suppress(OSError):
        earlier, job = _read(folder)
        if goes_on := goes_on and since >= job.get("since", 0):
            since = job.get("since", 0)
        commands = [*(each for each in earlier if goes_on and each != command), command]
        job = relaunch.this_job(agents) | {"since": since}
        noted = {"commands": commands[-_MAX_NOTED:], "job": job}
        write_file(folder / _NOTE, json.dumps(noted).encode())


def objection(folder: Path, command: Command, agents: Mapping[str, int], attempt: int) -> str:
    """Why a job that has asked for no checkpoint must not get one of this attempt, or "".

    0 stands for the checkpoint that the run began from.
    """
    earlier, job = _read(folder)
    is_known = any(map(command.is_like, earlier)) or relaunch.is_retry_of(job, agents)
    if not earlier or (is_known and not 0 < attempt < job.get("since", 0)):
        return ""
    return (
        f"{folder} has a run with another script, other arguments or other settings, and this "
        "job asks for no checkpoint. To go on with that run, set REPLAYAUDIT_RESUME=recommended. "
        "For a new experiment, use an output folder of its own"
    )


def _read(folder: Path) -> tuple[list[Command], dict[str, Any]]:
    """An earlier release noted no commands."""
    if not (text := read_if_there(folder / _NOTE)):
        return [], {}
    try:
        noted = json.loads(text)
        return [Command(*each) for each in noted["commands"]], noted["job"]
    except (ValueError, KeyError, TypeError):
        return [Command("damaged", [], [])], {}
