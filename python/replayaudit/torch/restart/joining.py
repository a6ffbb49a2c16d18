"""Forms a PyTorch job's `World`, with little asked of the storage and few waits for the service.

Each rank reads the run's secret itself, since that never travels, and shows that its host sees the
run's folder. Rank 0 reads all else there, and tells the others.
"""

import contextlib
import socket

from replayaudit.digest import digest
from replayaudit.doctor import check_names, check_set_up
from replayaudit.evidence_pb2 import Chip, Grade, Lineage
from replayaudit.group import admission, rendezvous
from replayaudit.group.shared_rounds import first_of
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.tree import TreeGroup
from replayaudit.group.world import Observer, World
from replayaudit.job import PeerLostError
from replayaudit.record import marks, questions
from replayaudit.record.folder import RunFolder
from replayaudit.record.spool import Spool
from replayaudit.torch.group import Meeting
from replayaudit.torch.restart import choosing
from replayaudit.torch.settings import TorchSettings


def form_world(meeting: Meeting, chip: Chip, settings: TorchSettings, observer: Observer) -> World:
    """All ranks call it. All raise ValueError if a host could not send evidence."""
    questions.forget()
    folder = RunFolder(settings.folder, opens=False)

    def prepare() -> None:
        folder.open()
        folder.secret()

    if meeting.rank == 0 or not folder.has_secret():
        meeting.after_rank_0(prepare)
        prepare()
    host = digest(socket.gethostname(), chip.host, str(settings.spool), settings.service).hex()

    def first_round(channel: SideChannel) -> None:
        _check_hosts(channel, meeting.speaks_for_host, folder, settings, chip)

    channel = meeting.connect(settings.listen_host, folder.secret(), chip.name, host, first_round)
    spool = Spool.of(settings, chip, settings.embedded and not settings.service, folder)
    if meeting.speaks_for_host:
        spool.ensure_agent()
    lineage = Lineage(grade=Grade.screened if settings.screen else Grade.sampled)
    parts = TreeGroup(channel), channel, spool, chip, settings, observer, lineage
    world = rendezvous.form_world(*parts, folder=folder)[0]
    if meeting.rank == 0:
        with contextlib.suppress(OSError, ValueError):  # Whoever needs the answer meets it again.
            _ask_early(world, settings)
    return world


def _check_hosts(
    channel: SideChannel, speaks: bool, folder: RunFolder, settings: TorchSettings, chip: Chip
) -> None:
    """One rank checks each host's set-up. In the same round, rank 0 says which run this is."""
    introduction, problem = b"", ""
    if channel.rank == 0:
        if settings.service and not settings.embedded:
            admission.ask_early(settings.service)
        with contextlib.suppress(OSError, ValueError):  # Each rank then meets the error itself.
            introduction = folder.introduce(settings.run)
    elif speaks:
        folder.open()
    channel.shared.later(introduction, first_of, folder.take_introduction)
    try:
        check_names(chip)
        if speaks:
            check_set_up(settings, chip)
    except ValueError as error:
        problem = str(error)
    if first := channel.all_reduce(problem.encode(), first_of):
        with contextlib.suppress(PeerLostError):  # No rank may exit before all have the news.
            channel.barrier()
        raise ValueError(problem or first.decode())


def _ask_early(world: World, settings: TorchSettings) -> None:
    """Begins all questions that a plain restart has for a shared service."""
    if not (service := admission.shared_service(settings, world.spool)):
        return
    admission.ask_early(service)
    # With a service of its own in the folder too, the commands go by what the admission notes.
    if not (settings.verify or world.folder.has_own_service()):
        world.spool.ask_early(has_begun := world.folder.has_begun())
        if has_begun:
            marks.ask_early(str(world.folder.path), service)
            choosing.ask_early(world, settings)
