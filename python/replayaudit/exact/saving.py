"""Writes an exact job's checkpoint, and has another host read back each file.

If a file does not match, that checkpoint is tainted. The replicas then vote on the bytes that its
writer copied out, which convicts a faulty chip and never blames one for the storage. Other hosts
write the state again, under a new attempt, since a checkpoint's grade is final.
"""

import errno
import logging
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Checkpoint, Chip, File
from replayaudit.exact.disputes import ExactInquest
from replayaudit.exact.world import ExactWorld
from replayaudit.group import lifts, reporting
from replayaudit.job import Array
from replayaudit.record import checkpoint

#: How often one state is written again. After that the storage is the likely cause.
MAX_REWRITES = 2

log = logging.getLogger("replayaudit")


class Saver:
    """Every rank has one, and makes the same calls."""

    def __init__(self, world: ExactWorld) -> None:
        self._world = world
        #: The chips that a vote on a shard has convicted, until the job has acted on that.
        self.convicted: dict[str, Chip] = {}
        #: As of the last checkpoint. If it is not, no new attempt can begin.
        self.folder_is_writable = True
        self._bad_writers: set[str] = set()  # serials
        # The last checkpoint that did not match, and whether it was a rescue.
        self._spoilt_at, self.was_rescue = (0, 0), False
        # How often each host wrote or read a wrong file of that step, which no vote explained.
        self._blame = Counter[str]()

    @property
    def spoilt(self) -> bool:
        """Whether the committed state has a checkpoint in this attempt, which does not match."""
        return self._spoilt_at == (self._world.lineage.attempt, self._world.lineage.step)

    def save(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        """Writes a checkpoint of the committed state. Returns whether its files hold that state."""
        world, chips = self._world, self._world.roster.chips
        if self.spoilt:
            return False
        again = self._spoilt_at[1] == world.lineage.step and self._spoilt_at[0] > 0
        if not again:
            self._blame.clear()
        ranks = self._fit(accused, rescue) if rescue or again else world.roster.interleaved
        if not self._span_hosts(ranks):
            return False
        writers = self._without_suspects(ranks)[: checkpoint.MAX_SHARDS]
        lifts.hear(world)
        wrong, exported, self.folder_is_writable = save(world, writers, rescue)
        if not wrong:
            return True

        self._spoilt_at, self.was_rescue = (world.lineage.attempt, world.lineage.step), rescue
        if world.rank == 0:
            text = "the checkpoint of step %d is tainted: %s, which %s wrote, does not match"
            log.warning(text, world.lineage.step, wrong[0].name, wrong[0].writer_host)
        wrote = digest(*exported) if exported else None  # before an export reuses those buffers
        # A replica whose state is damaged has no vote. The next step's update will convict it.
        voters, inquest = self._fit(), ExactInquest(world, "", lambda _chips: None)
        names = {file.name for file in wrong}
        shards = [shard for shard in range(len(writers)) if checkpoint.shard_name(shard) in names]
        # What strikes every writer at once is hardly their chips' doing, unless it comes again.
        for shard in shards if again or len(shards) < len(writers) else ():
            if writers[shard] in voters:
                inquest.examine_shard(shard, writers, voters, wrote)
        self.convicted |= inquest.finding.convicted
        self._bad_writers |= inquest.finding.convicted.keys()
        explained = {chip.host for chip in inquest.finding.convicted.values()}
        explained |= {chips[rank].host for rank in set(writers) - set(voters)}
        for file in wrong:
            if not explained & {file.writer_host, file.reader_host}:
                self._blame.update([file.writer_host, file.reader_host])
        return False

    def _fit(self, accused: Sequence[Chip] = (), rescue: bool = False) -> list[int]:
        """The ranks that hold the state that was voted. A rescue leaves out named chips too."""
        world = self._world
        trusted = not (rescue and world.chip.serial in world.named) and world.chip not in accused
        fit = trusted and world.job.fingerprint().hex() == world.lineage.state
        unfit = set(world.side_channel.all_reduce(b"" if fit else b"%d " % world.rank).split())
        return [rank for rank in world.roster.interleaved if b"%d" % rank not in unfit]

    def _without_suspects(self, ranks: Sequence[int]) -> Sequence[int]:
        """Leaves out those that may spoil a file, as long as enough hosts remain."""
        chips = self._world.roster.chips
        groups = [{rank for rank in ranks if chips[rank].serial in self._bad_writers}]
        groups += ({r for r in ranks if chips[r].host == h} for h, _ in self._blame.most_common())
        for group in groups:
            if self._span_hosts(rest := [rank for rank in ranks if rank not in group]):
                ranks = rest
        return ranks

    def _span_hosts(self, ranks: Sequence[int]) -> bool:
        """Whether each file of these writers can be read back by another host."""
        roster = self._world.roster
        hosts = {roster.chips[rank].host for rank in ranks[: checkpoint.MAX_SHARDS]}
        return len(hosts) >= min(2, roster.host_count)


class Written(NamedTuple):
    wrong: list[File]  #: those that do not match
    exported: list[Array] | None  #: the slices that this rank wrote, if any
    folder_is_writable: bool  #: it is not full, and rank 0 met no error


def save(world: ExactWorld, writers: Sequence[int], rescue: bool) -> Written:
    """Has `writers` write and read back a checkpoint, and reports it. All ranks call it."""
    stuck = False
    chips, lineage, exported = world.roster.chips, world.lineage, None
    path = world.folder.checkpoint_path(lineage.attempt, lineage.step)
    # The state's fingerprint may depend on the key.
    facts = {"key": world.key.hex(), "run_name": world.spool.run, "hosts": world.roster.host_count}
    if world.rank in writers:
        try:
            shard = writers.index(world.rank)
            exported = checkpoint.write_shard(path, world.job, lineage, shard, len(writers), facts)
        except OSError as error:  # its reader will find it missing, and training goes on
            log.warning("cannot write %s: %s", path, error)
            stuck = world.rank == 0 or error.errno in (errno.ENOSPC, errno.EDQUOT)
    stuck = bool(world.side_channel.all_reduce(b"!" if stuck else b"", max))

    mine = Checkpoint()
    for shard, writer in enumerate(writers):
        after = [*writers[shard:], *writers[:shard]]
        elsewhere = (rank for rank in after if chips[rank].host != chips[writer].host)
        # With one host, the writer reads its own file. The judge never certifies that.
        if world.rank == next(elsewhere, writer):
            expected = checkpoint.contents(world.job.state(), lineage, shard, len(writers), facts)
            for name, pieces in expected.items():
                file = checkpoint.read_back(path / name, pieces)
                file.writer_host, file.reader_host = chips[writer].host, world.chip.host
                mine.files.append(file)
    files = Checkpoint.FromString(world.side_channel.all_reduce(mine.SerializeToString())).files
    if world.rank in writers:
        world.notify("checkpoint", step=lineage.step, path=str(path), rescue=rescue)

    reporting.report_checkpoint(world, Checkpoint(path=str(path), files=files, rescue=rescue))
    return Written([file for file in files if not file.matches], exported, not stuck)
