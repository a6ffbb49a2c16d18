"""Writes an exact job's checkpoint, and has another host read back each file."""

import logging
from collections.abc import Sequence
from pathlib import Path

from replayaudit.evidence_pb2 import Checkpoint
from replayaudit.exact.world import ExactWorld
from replayaudit.record import checkpoint, reporting

log = logging.getLogger("replayaudit")


def save(world: ExactWorld, trusted: Sequence[int], rescue: bool) -> Path | None:
    """Has the `trusted` ranks, whose state is known to be right, write and verify a checkpoint.

    All ranks call it. Returns its path, or None if those ranks are all on one host.
    """
    chips, lineage = world.roster.chips, world.lineage
    writers = trusted[: checkpoint.MAX_SHARDS]
    if len({chips[rank].host for rank in writers}) < min(2, world.roster.host_count):
        return None
    path = world.folder.checkpoint_path(lineage.attempt, lineage.step)
    if world.rank in writers:
        try:
            shard = writers.index(world.rank)
            checkpoint.write_shard(path, world.job, lineage, shard, len(writers), world.key)
        except OSError as error:  # its reader will find it missing, and training goes on
            log.warning("cannot write %s: %s", path, error)
    world.side_channel.barrier()

    mine = Checkpoint()
    for shard, writer in enumerate(writers):
        after = [*writers[shard:], *writers[:shard]]
        elsewhere = (rank for rank in after if chips[rank].host != chips[writer].host)
        # With one host, the writer reads its own file. The judge never certifies that.
        if world.rank == next(elsewhere, writer):
            expected = checkpoint.contents(
                world.job.state(), lineage, shard, len(writers), world.key
            )
            for name, pieces in expected.items():
                file = checkpoint.read_back(path / name, pieces)
                file.writer_host, file.reader_host = chips[writer].host, world.chip.host
                mine.files.append(file)
    files = Checkpoint.FromString(world.side_channel.all_reduce(mine.SerializeToString())).files
    if world.rank in writers:
        world.notify("checkpoint", step=lineage.step, path=str(path), rescue=rescue)

    reporting.report_checkpoint(world, Checkpoint(path=str(path), files=files, rescue=rescue))
    return path
