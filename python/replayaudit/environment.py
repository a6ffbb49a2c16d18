"""Reads environment variables strictly. A name or a value that is not understood is refused."""

import os
import re
from difflib import SequenceMatcher

from replayaudit.paths import stray_among

_PREFIX = "REPLAYAUDIT_"
#: The variables that people set for a job, without the prefix.
VARIABLES = (
    *("ACCEPT", "ACCEPT_DOUBTFUL", "ANY_VERSION", "CHECK_DATA"),
    *("COMPILE_FOREIGN", "CREDENTIAL", "DETERMINISTIC", "EVALUATIONS_ONLY_REPORTED"),
    *("FOLDER", "HOST", "HOSTS", "ISA", "ON_ERROR", "REPLAY_SHARE", "REPORT_ONLY", "RERUNS"),
    *("RESUME", "RUN", "SCREEN", "SERVICE", "SPOOL", "VERIFY"),
    *("BUDGET", "REPLAY_LOG", "REPLAY_LOG_DISK", "REPLAY_LOG_FOLDER", "REPLAY_LOG_SPACE"),
)
#: Other words that people use for some of them.
_SYNONYMS = {
    "FOLDER": "(RUN_|OUTPUT_|CHECKPOINT_)?(DIR|DIRECTORY|PATH|FOLDER)|OUTPUT",
    "SERVICE": "(SERVICE_|SERVER_)?(ADDR|ADDRESS|URL|ENDPOINT)|SERVERS?",
    "SPOOL": "SPOOL_(DIR|PATH|FOLDER)",
    "CREDENTIAL": "CREDENTIALS?_(DIR|PATH|FOLDER)|CERTS?",
    "RUN": "RUN_(NAME|ID)",
    "RESUME": "RESUME_(FROM|PATH)",
}
#: Those that the product sets or reads elsewhere, and those that Kubernetes sets for a service.
_NOT_FOR_A_JOB = re.compile(
    "OFFERED(_BY|_LATER|_IN_DOUBT)?|LOOK_BACK|DISCARDED|MAY_MOUNT|WEBHOOK|ENV|EVENT|VERDICT"
    "|REHEARSAL|CHIP|SERIAL|STEP|TEST_MAIN|(.*_)?(SERVICE_HOST|PORT(_.*)?)"
)
#: Those in which any text would pass for a path.
_PATHS = "CREDENTIAL", "FOLDER", "REPLAY_LOG_DISK", "REPLAY_LOG_FOLDER", "RESUME", "SPOOL", "VERIFY"

_SWITCH = dict.fromkeys(("1", "true", "yes", "on"), True)
_SWITCH |= dict.fromkeys(("0", "false", "no", "off"), False)


def check_variables() -> None:
    """Raises ValueError for a misspelt or unknown name, or a path with stray characters.

    internal/typed checks names and paths in the same way for the command.
    """
    known = [_PREFIX + each for each in VARIABLES]
    for name in os.environ.keys() - set(known):
        for meant in known if "REPL" in name.upper() or "AUDIT" in name.upper() else ():
            if meant not in os.environ and _resembles(name, meant):
                raise ValueError(f"{name!r} is set, but replayaudit reads only {meant}; rename it")
        if name.startswith(_PREFIX) and not _NOT_FOR_A_JOB.fullmatch(name, len(_PREFIX)):
            raise ValueError(f"{name} is set, but replayaudit does not read it; rename or unset it")
    paths = {_PREFIX + each: os.environ.get(_PREFIX + each, "") for each in _PATHS}
    if problem := stray_among(**paths):
        raise ValueError(problem)


def _resembles(name: str, meant: str) -> bool:
    """Whether they differ by one letter, by two if the name is long, or by a synonym."""
    synonyms = _SYNONYMS.get(meant.removeprefix(_PREFIX))
    if synonyms and re.fullmatch(f"{_PREFIX}({synonyms})", name):
        return True
    typed, right = (re.sub("[^A-Z0-9]", "", each.upper()) for each in (name, meant))
    shared = sum(each.size for each in SequenceMatcher(None, typed, right).get_matching_blocks())
    return max(len(typed), len(right)) - shared <= 1 + (len(meant.removeprefix(_PREFIX)) >= 8)


def switch(name: str, default: bool = False) -> bool:
    """Whether a variable is on. If it is empty or not set, that is `default`.

    Raises:
        ValueError: If it says neither on nor off.
    """
    if not (value := os.environ.get(name)):
        return default
    if value.lower() not in _SWITCH:
        raise ValueError(f"{name} is {value!r}: give one of {', '.join(_SWITCH)}")
    return _SWITCH[value.lower()]
