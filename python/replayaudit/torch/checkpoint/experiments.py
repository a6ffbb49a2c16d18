"""Keeps a second experiment in one output folder from getting the first one's weights.

A script that asks for no checkpoint would begin at step 0 without the audit. So it is given one
only if it has the command of a job that has trained in this run. Its length may differ, and how
it saves and logs. It may also leave options out, as those that were only for the first start, while
the settings that its framework knows of stay the same.
"""

import ast
import contextlib
import itertools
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
_IDLE = re.compile(r"(save|log|logging|eval|hub)_\w+|run_name|report_to|disable_tqdm|local_rank")


class Command(NamedTuple):
    """A script with its arguments and settings. Their text is not kept, as it may hold secrets."""

    #: A digest of all but the numbers, and those. By a digest of each option's name, or "" for the
    #: script with its settings and its first arguments.
    parts: dict[str, tuple[str, list[float]]]
    lengths: list[float]  #: the job's totals of steps and of epochs

    @classmethod
    def here(cls, output: Path | str, settings: Any, lengths: Iterable[float | None]) -> "Command":
        """That of this process. The `output` folder may have moved, or be spelled otherwise."""
        script, code = Path(getattr(sys.modules["__main__"], "__file__", "")), ""
        with contextlib.suppress(OSError, SyntaxError, ValueError):
            code = ast.unparse(ast.parse(script.read_bytes()))  # without its comments
        texts, option = {"": f"{code} {settings!r}"}, ""
        for argument in sys.argv[1:]:
            if argument.startswith("--"):
                option, _, argument = argument[2:].partition("=")
                option = option.replace("-", "_")
                texts.setdefault(option, "")
            elif option and texts[option]:  # It has had its value.
                option = ""
            if argument:
                texts[option] += " ." if same_place(argument, output) else f" {argument}"
        parts = {}
        for option, text in texts.items():
            text = text.replace(os.path.abspath(output), "")
            numbers = [float(each.replace("_", "")) for each in _NUMBER.findall(text)]
            if not _IDLE.fullmatch(option):
                parts[option and digest(option).hex()] = (
                    digest(_NUMBER.sub("0", text)).hex(),
                    numbers,
                )
        return cls(parts, [each or 0 for each in lengths])

    def is_like(self, earlier: "Command") -> bool:
        lengths = set(zip(self.lengths, earlier.lengths, strict=False))
        for option, (text, numbers) in self.parts.items():
            old_text, old_numbers = earlier.parts.get(option, ("", []))
            pairs = itertools.zip_longest(numbers, old_numbers)
            if text != old_text or any(a != b and (a, b) not in lengths for a, b in pairs):
                return False
        return True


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
        commands = [*(each for each in earlier if goes_on and not each.is_like(command)), command]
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
        return [Command({}, [])], {}
