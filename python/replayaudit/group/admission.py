"""Keeps a job off chips that are named and not repaired, unless the operator has chosen to go on.

Rank 0 asks the service as the group forms, and waits for a moment at most. Without an answer the
job goes by what it last knew, so a healthy job starts whether or not the service is up. A job that
learns of a naming only later acts on it then.
"""

import contextlib
import json
import logging
import os
import re
import subprocess
from collections.abc import Collection, Sequence
from datetime import datetime
from typing import Any

from replayaudit import embedded
from replayaudit.evidence_pb2 import Chip
from replayaudit.group.world import World
from replayaudit.record import marks, questions
from replayaudit.record.files import same_place
from replayaudit.record.spool import COMMAND_TIMEOUT_S, NODES_TIMEOUT, Spool, find_command
from replayaudit.settings import Settings

#: The most named chips that a message lists.
MAX_LISTED = 16

log = logging.getLogger("replayaudit")


def refusal_to_start(world: World, settings: Settings) -> str:
    """Returns why the job must not start, or "". All ranks call it, and get the same answer."""
    world.old_feedback = set(world.spool.feedback().named)

    def look_up() -> bytes:
        named, folder = _look_up(world, settings), world.folder
        return json.dumps([*named, sorted(folder.repaired()), folder.repaired_after()]).encode()

    serials, remark, repaired, world.repaired_after = json.loads(world.from_storage(look_up))
    world.repaired = set(_in_job(world, repaired)).difference(serials)
    world.bar_convicted()
    refusal = meet_named(world, settings, serials)
    return refusal and refusal + remark


def news_of_named(world: World) -> list[str]:
    """The serials of this job's chips that the service has named since it was admitted."""
    feedback = world.spool.feedback()
    if 0 < world.first_attempt <= feedback.attempt:  # So the service sent it after the admission.
        world.old_feedback.clear()
    elif feedback.ByteSize():  # A chip that it has stopped listing can only be named anew.
        world.old_feedback.intersection_update(feedback.named)
    known = world.old_feedback | {chip.serial for chip in world.trains_on}
    return _in_job(world, set(feedback.named) - known)


def meet_named(world: World, settings: Settings, serials: Sequence[str]) -> str:
    """Takes note of named chips in the job. Returns why it must not go on, or "" if it may.

    Even a job that stops reports them, so that what it trained until then is shown as doubtful.
    """
    chips = [_chip_of(world, serial) for serial in serials]
    if not chips:
        return ""
    world.named.update(serials)
    note_in_use(world, chips)
    names = ", ".join(chip.name for chip in chips[:MAX_LISTED])
    if settings.on_error != "stop":
        if world.rank == 0:
            log.warning("replayaudit: TRAINING ON NAMED CHIPS, as the job was told to: %s", names)
        return ""
    service = _own_service(settings) or settings.service
    option = f" --service {service}" if service else ""
    return (
        f"this job will not train on a chip that is named and not repaired: {names}. Replace its "
        f"host. Or, once it is repaired, run: replayaudit repair {chips[0].name}{option} --note "
        '"what was done". To go on with it as it is, set on_error to "continue" or "repair" '
        "(REPLAYAUDIT_ON_ERROR in a PyTorch job)"
    )


def note_in_use(world: World, chips: Sequence[Chip]) -> None:
    """Has the job's reports say that it trains on these chips."""
    by_serial = {chip.serial: chip for chip in (*world.trains_on, *chips)}
    world.trains_on = tuple(by_serial.values())


def _look_up(world: World, settings: Settings) -> tuple[list[str], str]:
    """The serials of this job's named chips, and a remark if that may be out of date."""
    own_service = _own_service(settings)
    service = own_service or shared_service(settings, world.spool)
    if service and not (own_service or same_place(service, settings.folder)):
        plain = not os.environ.get("REPLAYAUDIT_CREDENTIAL") and world.spool.may_ask()
        world.folder.note_shared_service(service, plain, marks.history_of(service))
    # `world.named` has what the hosts' agents last heard. Without a service, nothing could name a
    # chip that the job has convicted, or record its repair.
    known = _in_job(world, world.named | (world.folder.convicted() if service else set()))
    # A job's own service has no other run, and takes a while to start.
    hosts = {world.roster.chips[rank].host for rank in world.roster.reporters}
    if not ((known or hosts & world.folder.suspects()) if own_service else service):
        return known, ""
    answer = _ask(service)
    machines = answer.get("machines", [])
    world.lone_suspects = {each["host"] for each in machines if each.get("lone_suspect")}
    verdicts = [v for each in machines for v in each["verdicts"]]
    # With TLS, another run's hosts may be hostile, and can give their chips any serial.
    if verdicts and os.environ.get("REPLAYAUDIT_CREDENTIAL"):
        run = world.spool.run
        verdicts = [v for v in verdicts if v["host"] in hosts or v.get("run_full_name") == run]
    standing = {v["serial"] for v in verdicts if not v["repaired"]}
    world.folder.note_named(standing)
    cut_short = machines and machines[-1]["state"] == "named" and answer["matched"] > len(machines)
    if answer.get("stale", True) or cut_short:
        remark = ". The service did not confirm this, so a recent repair would not be known here"
        if not world.spool.may_ask():
            remark += ". To ask it, the job needs its host's REPLAYAUDIT_CREDENTIAL, or a reader's"
        return _in_job(world, standing.union(known)), remark
    barred = standing | _convicted_since_repair(world, machines)
    world.folder.note_repaired(
        {v["id"]: v["serial"] for v in verdicts if v["serial"] not in barred}
    )
    world.folder.note_repaired_suspects(_repaired_suspects(machines, world.spool.run))
    if not own_service and (former := _named_by_former_service(world) - standing):
        world.folder.note_refused({each: _chip_of(world, each).host for each in former})
        remark = f". The run's own service named it, so give repair --service {world.folder.path}/"
        return _in_job(world, standing | former), remark
    if unheard := set(_in_job(world, world.folder.convicted())) - standing:
        world.folder.note_refused({each: _chip_of(world, each).host for each in unheard})
        remark = (
            ". This run convicted it, and the service does not list it yet: start its host's "
            f"agent. If that evidence is lost, delete {world.folder.path / 'convicted'} once the "
            "chip is repaired"
        )
        return _in_job(world, standing | unheard), remark
    return _in_job(world, standing), ""


def _convicted_since_repair(world: World, machines: Sequence[dict[str, Any]]) -> set[str]:
    """The run's convicted chips, but for those with a repair that is known to have come later.

    A repair of another run's verdict may be older than a conviction that is still in the spools.
    """
    folder, repairs = world.folder, (r for each in machines for r in each.get("repairs", ()))
    if not (convicted := folder.convicted()):
        return set()
    since_s, names = folder.convicted_by_s(), folder.full_names()
    later = (each for each in repairs if datetime.fromisoformat(each["time"]).timestamp() > since_s)
    answered = {verdict for each in later for verdict in each["verdicts"]}
    verdicts = (v for each in machines for v in each["verdicts"] if v["repaired"])
    return convicted - {
        v["serial"] for v in verdicts if v.get("run_full_name") in names or v["id"] in answered
    }


def _repaired_suspects(machines: Sequence[dict[str, Any]], run: str) -> dict[str, str]:
    """The hosts that were a run's lone suspect and have been repaired, by the suspicion's id."""
    cleared = (each for each in machines if not each.get("lone_suspect"))
    suspicions = (s for each in cleared for s in each["suspicions"] if s.get("repair"))
    return {s["id"]: s["host"] for s in suspicions if s["run_full_name"] == run}


def _named_by_former_service(world: World) -> set[str]:
    """A shared service knows nothing of the chips that a run convicted while it had its own."""
    convicted, folder = set(_in_job(world, world.folder.convicted())), world.folder.path.absolute()
    if not (convicted and world.folder.has_own_service()):
        return set()
    answer = _ask(str(folder))
    verdicts = [v for each in answer.get("machines", []) for v in each["verdicts"]]
    standing = {v["serial"] for v in verdicts if not v["repaired"]}
    if answer.get("stale", True):
        return convicted
    world.folder.note_repaired(
        {v["id"]: v["serial"] for v in verdicts if v["serial"] not in standing}
    )
    return convicted & standing


def has_service(settings: Settings, spool: Spool) -> bool:
    """Without one, nothing could name a chip that the job has convicted, or record its repair."""
    return bool(_own_service(settings) or shared_service(settings, spool))


def shared_service(settings: Settings, spool: Spool) -> str:
    """The job's service, or "" if that is its own, which knows no other folder's run."""
    return "" if _own_service(settings) else settings.service or spool.agents_service()


def _own_service(settings: Settings) -> str:
    """The folder that leads to the job's embedded service, or "" if it has none."""
    folder = settings.folder.absolute()
    return str(folder) if embedded.spools_of(folder) in settings.spool.parents else ""


def ask_early(service: str) -> None:
    """Begins the questions that `refusal_to_start` will have for a shared service."""
    questions.begin(_machines(service), COMMAND_TIMEOUT_S)
    marks.ask_early("", service, NODES_TIMEOUT)


def _machines(service: str) -> list[str]:
    return [find_command(), "machines", "--json", "--timeout", NODES_TIMEOUT, "--service", service]


def _ask(service: str) -> dict[str, Any]:
    """The answer of `replayaudit machines`, which is empty if the service gave none."""
    with contextlib.suppress(OSError, ValueError, subprocess.TimeoutExpired):
        return dict(json.loads(questions.ask(_machines(service), COMMAND_TIMEOUT_S).stdout))
    return {}


def _in_job(world: World, serials: Collection[str]) -> list[str]:
    """A CPU's serial ends in a rank, which can change. So it is in any job on its host's CPUs."""
    if not serials:  # Every rank would index the whole roster.
        return []
    ranks = world.roster.rank_of
    hosts = {_cpus_host(serial) for serial in serials} - {""}
    on_cpus = (chip.host for chip in world.roster.chips if _cpus_host(chip.serial) == chip.host)
    hosts.intersection_update(on_cpus if hosts else ())
    return sorted(serial for serial in serials if serial in ranks or _cpus_host(serial) in hosts)


def _chip_of(world: World, serial: str) -> Chip:
    if serial in world.roster.rank_of:
        return world.roster.chips[world.roster.rank_of[serial]]
    return Chip(host=_cpus_host(serial), name=serial, serial=serial)


def _cpus_host(serial: str) -> str:
    """The host in a serial that the PyTorch audit gave a CPU, or "" for any other serial."""
    found = re.fullmatch(r"(.+)/cpu\d+", serial)
    return found[1] if found else ""
