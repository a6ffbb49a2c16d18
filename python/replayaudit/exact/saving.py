"""Writing a checkpoint that can be certified: what one host writes, another reads back."""

import logging
from collections.abc import Sequence
from pathlib import Path

from replayaudit import checkpoint, reporting
from replayaudit.evidence_pb2 import Checkpoint
from replayaudit.exact.crew import ExactCrew

log = logging.getLogger("replayaudit")


def save(crew: ExactCrew, trusted: Sequence[int], rescue: bool) -> Path | None:
    """Has the `trusted` ranks, whose state is the voted one, write and verify a checkpoint."""
    chips, lineage = crew.roster.chips, crew.lineage
    writers = trusted[: checkpoint.MAX_SHARDS]
    if len({chips[rank].host for rank in writers}) < min(2, crew.roster.host_count):
        return None
    path = crew.folder.checkpoint_path(lineage.attempt, lineage.step)
    if crew.rank in writers:
        try:
            shard = writers.index(crew.rank)
            checkpoint.write_shard(path, crew.job, lineage, shard, len(writers), crew.key)
        except OSError as error:  # its reader will find it missing, and training goes on
            log.warning("cannot write %s: %s", path, error)
    crew.board.meet(b"")

    mine = Checkpoint()
    for shard, writer in enumerate(writers):
        after = [*writers[shard:], *writers[:shard]]
        elsewhere = (rank for rank in after if chips[rank].host != chips[writer].host)
        if crew.rank == next(elsewhere, writer):  # the judge certifies no job of one host
            expected = checkpoint.contents(crew.job.state(), lineage, shard, len(writers), crew.key)
            for name, pieces in expected.items():
                file = checkpoint.read_back(path / name, pieces)
                file.writer_host, file.reader_host = chips[writer].host, crew.chip.host
                mine.files.append(file)
    files = Checkpoint.FromString(crew.board.meet(mine.SerializeToString())).files
    if crew.rank in writers:
        crew.tell("checkpoint", step=lineage.step, path=str(path), rescue=rescue)

    reporting.vouch(crew, Checkpoint(path=str(path), files=files, rescue=rescue))
    return path
