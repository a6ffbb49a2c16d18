"""Keeps a second experiment in one output folder from getting the first one's weights.

A script that asks for no checkpoint would begin at step 0 without the audit. So it is given one
only if it has the command of a job that has trained in this run. Its length may differ, and how
it saves and logs. A command is the script with its own modules, its arguments, its files of
settings, and what it has built from all those (built.py).

Options may be left out, and variables may change, as those that were only for the first start. But
not once the run has reached its end. The job would then train nothing, and just get the weights.
"""

import ast
import contextlib
import itertools
import json
import os
import re
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from replayaudit.digest import digest
from replayaudit.record.files import read_if_there, same_place, write_file
from replayaudit.torch.checkpoint import relaunch
from replayaudit.torch.replay.script import is_the_scripts

_NOTE, _MAX_NOTED = "commands.json", 16
_NUMBER = re.compile(r"(?<![\w.-])\d[\d_]{0,14}(?:\.\d+)?(?![\w.-])")
#: Options that say when and where a job saves, logs and evaluates. `--eval_fold` is not one.
_IDLE = re.compile(
    r"(save|log|logging|eval)_(steps?|strategy|every\w*|interval|freq\w*|level\w*|first_step|delay"
    r"|on_start|on_each_node|total_limit|top_k|last|accumulation_steps|batch_size)"
    r"|(log|logging)_(dir|file|path)|hub_(token|private_repo|model_id|strategy|always_push)"
    r"|run_name|report_to|disable_tqdm|local_rank"
)
#: A note without `variables` lacks all options that begin so. Their keys end in the mark.
_ONCE_IDLE, _MARK = ("save_", "log_", "logging_", "eval_", "hub_"), "?"
_IDLE_LINE = re.compile(rf"^[\s\"'-]*(#.*|(resume\w*|{_IDLE.pattern})\b[^,\n]*,?)$", re.MULTILINE)
#: Files of settings. JSON is also used for data and results, so there the name must say so.
_SETTINGS = re.compile(
    r".*\.(ya?ml|toml|ini|cfg|conf|gin|args|py)|.*(conf|cfg|setting|param|arg|recipe)[^/]*\.json"
)
_RESULTS = re.compile(r"(.*[_-])?(metric|result|report|summary|status|progress|score)s?\.")
_MAX_BYTES, _MAX_MODULES = 1 << 20, 200
#: What launchers and schedulers set anew for each start, and secrets, which expire.
_IDLE_VARIABLE = re.compile(
    r"(REPLAYAUDIT|MASTER|SLURM|TORCHELASTIC|PET|OMPI|PMIX?|NCCL|CUDA|WANDB|KUBERNETES|POD)_\w+"
    r"|\w*(RANK|WORLD_SIZE|HOST|HOSTNAME|PORT|JOB_?ID|TMPDIR|TOKEN|KEY)"
)
_STARTED_S = time.time()

#: A digest of all of a text but its numbers, and those.
Text = tuple[str, list[float]]


class Command(NamedTuple):
    """A script with its arguments and settings. Their text is not kept, as it may hold secrets."""

    #: By a digest of each option's name, or "" for the script with its settings and its first
    #: arguments.
    parts: dict[str, Text]
    lengths: list[float]  #: the job's totals of steps and of epochs
    #: The script's modules and files of settings, by a digest of each name.
    files: Mapping[str, Text] = {}
    built: Mapping[str, str] = {}  #: a digest of each description from built.py
    variables: str = ""  #: a digest of those that the script names

    @classmethod
    def here(cls, output: Path | str, settings: Any, lengths: Iterable[float | None]) -> "Command":
        """That of this process. The `output` folder may have moved, or be spelled otherwise."""
        script = Path(getattr(sys.modules["__main__"], "__file__", "")).resolve()
        code, literals = _code_of(script)
        texts, option, named = {"": f"{code} {settings!r}"}, "", set[str]()
        for argument in sys.argv[1:]:
            if argument.startswith("--"):
                option, _, argument = argument[2:].partition("=")
                option = option.replace("-", "_")
                texts.setdefault(option, "")
            elif option and texts[option]:  # It has had its value.
                option = ""
            if argument:
                texts[option] += " ." if same_place(argument, output) else f" {argument}"
            if _SETTINGS.fullmatch(f"{option or 'args'} {os.path.basename(argument)}"):
                named.add(argument.rpartition("=")[2].removeprefix("@"))
        files = {}
        for name, path in itertools.islice(_modules_beside(script), _MAX_MODULES):
            files[name], more = _code_of(path)
            literals |= more
        for name in named | set(filter(_SETTINGS.fullmatch, literals)):
            if _RESULTS.match(os.path.basename(name)):
                continue
            if text := _settings_in(name, Path()) or _settings_in(name, script.parent):
                files[name] = text
        options = {name: text for name, text in texts.items() if not _IDLE.fullmatch(name)}
        names = itertools.filterfalse(_IDLE_VARIABLE.fullmatch, literals & os.environ.keys())
        return cls(
            _texts(options, output),
            [each or 0 for each in lengths],
            _texts(files, output),
            variables=digest(str(_texts({name: os.environ[name] for name in names}, output))).hex(),
        )

    def having(self, built: Mapping[str, Any]) -> "Command":
        digests = {name: digest(ascii(each)).hex() for name, each in built.items()}
        return self._replace(built={**self.built, **digests})

    def is_like(self, earlier: "Command") -> bool:
        names = (name for name in self.parts if earlier.variables or not name.endswith(_MARK))
        pairs = [(self.parts[name], earlier.parts.get(name, ("", []))) for name in names]
        pairs += [(each, earlier.files.get(name, each)) for name, each in self.files.items()]
        return self._are_alike(pairs, earlier) and not self.builds_another(earlier)

    def has_all_of(self, earlier: "Command") -> bool:
        """Whether it leaves out no option, and has the same variables."""
        return earlier.parts.keys() <= self.parts.keys() and self.variables == earlier.variables

    def builds_another(self, earlier: "Command") -> str:
        """Names something that it builds otherwise, or gives ""."""
        names = (name for name, each in self.built.items() if earlier.built.get(name, each) != each)
        return next(names, "").partition(",")[0]

    def _are_alike(self, pairs: list[tuple[Text, Text]], earlier: "Command") -> bool:
        lengths = set(zip(self.lengths, earlier.lengths, strict=False))
        for (text, numbers), (old_text, old_numbers) in pairs:
            both = itertools.zip_longest(numbers, old_numbers)
            if text != old_text or any(a != b and (a, b) not in lengths for a, b in both):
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
        for each in filter(command.is_like, earlier if goes_on else ()):
            if each.variables:  # A file that an earlier start lacked is the run's own output.
                files = {name: text for name, text in command.files.items() if name in each.files}
                command = command._replace(files=files)
        commands = [*(each for each in earlier if goes_on and not each.is_like(command)), command]
        _write(folder, commands[-_MAX_NOTED:], relaunch.this_job(agents) | {"since": since})


def note_end(folder: Path) -> None:
    """Notes that the last job has trained for its whole length."""
    with contextlib.suppress(OSError):
        commands, job = _read(folder)
        _write(folder, commands, job | {"has_ended": True})


def objection(
    folder: Path,
    command: Command,
    agents: Mapping[str, int],
    attempt: int,
    names_its_run: bool = False,
) -> str:
    """Why a job that has asked for no checkpoint must not get one of this attempt, or "".

    0 stands for the checkpoint that the run began from. A job that `names_its_run` need only build
    what that run's did.
    """
    earlier, job = _read(folder)
    if not earlier or (names_its_run and not all(map(command.builds_another, earlier))):
        return ""
    alike = list(filter(command.is_like, earlier))
    if job.get("has_ended") and command.lengths <= earlier[-1].lengths:
        alike = list(filter(command.has_all_of, alike))
    if (alike or relaunch.is_retry_of(job, agents)) and not 0 < attempt < job.get("since", 0):
        return ""
    other = command.builds_another(earlier[-1]) or "script, other arguments or other settings"
    return (
        f"{folder} has a run with another {other}, and this job asks for no checkpoint. To go on "
        "with that run, set REPLAYAUDIT_RESUME=recommended. For a new experiment, use "
        + ("a REPLAYAUDIT_FOLDER and " if names_its_run else "")
        + "an output folder of its own"
    )


def _code_of(path: Path) -> tuple[str, set[str]]:
    """A module's code without its comments, and its texts that may name a file or a variable."""
    with contextlib.suppress(OSError, SyntaxError, ValueError, RecursionError):
        tree = ast.parse(path.read_bytes())
        values = ("/".join(_parts_of(each)) for each in ast.walk(tree))
        return ast.unparse(tree), {each for each in values if 0 < len(each) < 256}
    return "", set()


def _parts_of(node: ast.AST) -> list[str]:
    """A text, or those that a call or `/` may join to a path."""
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Div):
        return _parts_of(node.left) + _parts_of(node.right)
    parts = node.args if isinstance(node, ast.Call) else [node]
    return [e.value for e in parts if isinstance(e, ast.Constant) and isinstance(e.value, str)]


def _modules_beside(script: Path) -> Iterator[tuple[str, Path]]:
    for name, module in sorted(sys.modules.copy().items()):
        file = getattr(module, "__dict__", {}).get("__file__")
        if isinstance(file, str) and is_the_scripts(name):
            path = Path(file).resolve()
            if path != script and path.is_relative_to(script.parent):
                yield name, path


def _settings_in(name: str, folder: Path) -> str:
    """A file that has been written since this process began is the job's own record."""
    with contextlib.suppress(OSError, ValueError):
        status = (path := folder / os.path.expanduser(name)).stat()
        if path.is_file() and status.st_size <= _MAX_BYTES and status.st_mtime < _STARTED_S:
            return " ".join(_IDLE_LINE.sub("", path.read_text("utf-8-sig", "replace")).split())
    return ""


def _texts(texts: Mapping[str, str], output: Path | str) -> dict[str, Text]:
    found = {}
    for name, text in sorted(texts.items()):
        text = text.replace(os.path.abspath(output), "")
        numbers = [float(each.replace("_", "")) for each in _NUMBER.findall(text)]
        key = name and digest(os.fsencode(name)).hex() + _MARK * name.startswith(_ONCE_IDLE)
        found[key] = digest(os.fsencode(_NUMBER.sub("0", text))).hex(), numbers
    return found


def _write(folder: Path, commands: list[Command], job: Mapping[str, Any]) -> None:
    write_file(folder / _NOTE, json.dumps({"commands": commands, "job": job}).encode())


def _read(folder: Path) -> tuple[list[Command], dict[str, Any]]:
    """An earlier release noted no commands."""
    if not (text := read_if_there(folder / _NOTE)):
        return [], {}
    try:
        noted = json.loads(text)
        return [Command(*each) for each in noted["commands"]], noted["job"]
    except (ValueError, KeyError, TypeError):
        return [Command({}, [])], {}
