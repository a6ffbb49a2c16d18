"""Tells a scheduler's retry of a job from a new experiment that has the same output folder.

A count of restarts is not enough: a new experiment that fails, or that we refuse, is retried too.
So the run's folder notes the job that last got in. Slurm's retry has that job's id, and a higher
count. torchrun's has one of that job's agents. Its name for a job is no proof, since people fix
that with --rdzv-id. Nor is rank 0's count: each agent has its own, and a new member raises none.
"""

import contextlib
import json
import os
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from replayaudit.group.world import World
from replayaudit.record.files import read_if_there, write_file

_LAST_JOB, _ORDER = "scheduled-as.json", "ordered.json"
#: A container's processes have the same ids at every start.
_PROCESS = os.urandom(8).hex()

#: The count of restarts of each of a job's torchrun agents, by the agent's folder of logs. Agents
#: that keep no logs are known only by their counts.
Agents = Mapping[str, int]


def agents_of(world: World) -> Agents:
    """All ranks call it."""

    def union(parts: list[bytes]) -> bytes:
        return json.dumps({k: v for each in parts for k, v in json.loads(each).items()}).encode()

    return dict(json.loads(world.side_channel.all_reduce(json.dumps(own_agent()).encode(), union)))


def own_agent() -> Agents:
    count = int(os.environ.get("TORCHELASTIC_RESTART_COUNT") or 0)
    logs = os.environ.get("TORCHELASTIC_ERROR_FILE", "").rpartition("/attempt_")[0]
    return {logs or str(count): count}


def note_start(folder: Path, agents: Agents, training: int = 0, last_attempt: int = 0) -> None:
    """Notes that this job has got into the run.

    It goes on with the `training` that began in that attempt, or begins one after `last_attempt`.
    """
    trainings = (training, training) if training else (last_attempt + 1, sys.maxsize)
    with contextlib.suppress(OSError):  # Its retry is then refused.
        _write(folder / _LAST_JOB, _this_job(agents) | {"trainings": trainings})


def objection(folder: Path, agents: Agents, training: int = 0) -> str:
    """Why a job that asks for no checkpoint must not get one, or "". Raises OSError.

    That checkpoint is of the `training` that began in that attempt. 0 is for the run's origin.
    """
    last, mine = _read(folder / _LAST_JOB), _this_job(agents)
    if "agents" not in last:  # Release 0.4.0.dev6 noted its job there.
        last = _read(folder / "commands.json").get("job", {})
        last["trainings"] = last.get("since", 0), sys.maxsize
    first, final = last.get("trainings", (0, sys.maxsize))
    if _is_retry_of(last, agents) and (not training or first <= training <= final):
        return ""
    # Jobs may share a name, as the steps of one batch script do. This one's retry must stay out.
    kept = {key: each for key, each in last.items() if not _is_shared(key, each, mine)}
    if kept != last:
        _write(folder / _LAST_JOB, {"agents": {}} | kept)
    return (
        f"{folder} has a run, but this job asks for no checkpoint, like a new experiment. To go on "
        "with that run, set REPLAYAUDIT_RESUME=recommended. For a new experiment, use an output "
        "folder of its own, and if REPLAYAUDIT_FOLDER is set, another one there"
    )


def first_use_of(order: str, folder: Path, agents: Agents, last_attempt: int) -> int:
    """The run's last attempt before this job got the order, which its retries get again."""
    last = _read(folder / _ORDER)
    # A start asks again if it must fall back from a damaged checkpoint.
    start = [_PROCESS, os.getpid(), last_attempt]
    if last.get("order") == order and (last.get("start") == start or _is_retry_of(last, agents)):
        last_attempt = last["after"]
    with contextlib.suppress(OSError):  # A retry then obeys it again.
        noted = {"order": order, "after": last_attempt, "start": start}
        _write(folder / _ORDER, _this_job(agents) | noted)
    return last_attempt


def _this_job(agents: Agents) -> dict[str, Any]:
    slurm = [os.environ.get("SLURM_JOB_ID", ""), int(os.environ.get("SLURM_RESTART_COUNT") or 0)]
    return {"slurm": slurm, "torchrun": os.environ.get("TORCHELASTIC_RUN_ID", ""), "agents": agents}


def _is_retry_of(last: Mapping[str, Any], agents: Agents) -> bool:
    mine = _this_job(agents)
    before: Agents = last.get("agents", {})
    if _is_shared("slurm", last.get("slurm"), mine) and last["slurm"][1] < mine["slurm"][1]:
        return True
    if _named(agents) or _named(before):
        return bool(_named(agents) & _named(before)) and agents != before
    if not (before and last.get("torchrun") == mine["torchrun"]):
        return False
    # A new job's counts are even. Others show that a machine was replaced, perhaps the oldest.
    highest = max(agents.values())
    has_new_member = len(agents) > 1 and agents != before and highest >= min(before.values())
    return has_new_member or highest > max(before.values())


def _is_shared(key: str, noted: Any, mine: Mapping[str, Any]) -> bool:
    """Whether this part of a note could be taken for this job's."""
    if key == "slurm":
        return bool(noted and noted[0] and noted[0] == mine[key][0])
    if key == "agents":
        return bool(_named(noted) & _named(mine[key]))
    return key == "torchrun" and noted == mine[key]


def _named(agents: Agents) -> set[str]:
    return {each for each in agents if not each.isdigit()}


def _read(path: Path) -> dict[str, Any]:
    with contextlib.suppress(ValueError, TypeError):
        return dict(json.loads(read_if_there(path)))
    return {}


def _write(path: Path, note: Mapping[str, Any]) -> None:
    write_file(path, json.dumps(note).encode())
