"""Training with `audit = "off"`: the baseline that overhead is measured against."""

from pathlib import Path

from replayaudit import Group, Job, Lineage, RunFolder
from replayaudit.group.world import Observer
from replayaudit.record import checkpoint
from replayaudit.standin.config import Config


class Unaudited:
    """Has the methods of `replayaudit.exact.Audit`, but audits nothing."""

    _group: Group

    def __init__(self, job: Job, config: Config, resume: Path | None, observer: Observer) -> None:
        self._job, self._config, self._observer = job, config, observer
        self._folder = RunFolder(config.folder)
        loaded = checkpoint.load(resume, job) if resume else Lineage()
        self.lineage = Lineage(attempt=loaded.attempt, step=loaded.step, ancestors=loaded.ancestors)

    def join(self, group: Group) -> None:
        self._group, lineage = group, self.lineage
        before = lineage.attempt or None
        number = str(self._folder.new_attempt(confirmed=True)) if group.rank == 0 else ""
        if before:
            lineage.ancestors.add(attempt=before, step=lineage.step)
        lineage.attempt = int(group.gather(number.encode())[0])
        self._tell("attempt", step=lineage.step + 1, from_attempt=before, from_step=lineage.step)
        if not before:
            self._checkpoint()

    def step(self) -> None:
        job, step = self._job, self.lineage.step + 1
        job.update(step, self._group.exchange(step, job.gradient(step, self._group.rank).values))
        job.commit()
        self.lineage.step = step
        if step % self._config.checkpoint_every == 0:
            self._checkpoint()

    def finish(self) -> None:
        self._group.gather(b"")

    def leave(self) -> None:
        """There is no side channel to hang up."""

    def _checkpoint(self) -> None:
        group, lineage = self._group, self.lineage
        path = self._folder.checkpoint_path(lineage.attempt, lineage.step)
        shards = min(group.size, checkpoint.MAX_SHARDS)
        if group.rank < shards:
            checkpoint.write_shard(path, self._job, lineage, group.rank, shards)
        group.gather(b"")
        self._tell("checkpoint", step=lineage.step, path=str(path), rescue=False)
        if group.rank == 0 and self._config.checkpoint_keep:
            self._folder.prune(self._config.checkpoint_keep, None, lineage)

    def _tell(self, kind: str, **fields: object) -> None:
        self._observer(kind, {"attempt": self.lineage.attempt, **fields})
