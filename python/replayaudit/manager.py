"""What every kind of job does around its steps: it counts its workers, acts on what inquests find,
and writes checkpoints and reports. Every worker makes the same calls, in the same order."""

from collections.abc import Callable, Sequence

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.record import reporting
from replayaudit.replay.inquest import Finding
from replayaudit.replay.sampling import MAX_WINDOW_STEPS
from replayaudit.settings import Settings

MAX_CONVICTED = 1024
#: After this many unresolved inquests in a row, a tainted job holds them ever more rarely.
MAX_UNRESOLVED_STREAK = 3
MAX_PAUSED_STEPS = 1000

#: Writes the committed state, given whether it is a rescue and which chips stand accused. Returns
#: whether it could.
Writer = Callable[[bool, Sequence[Chip]], bool]


class StoppedError(RuntimeError):
    """An inquest found an error, and the job stopped before applying it."""

    def __init__(self, finding: Finding) -> None:
        #: The chips that the workers found wrong. The service has the last word.
        self.convicted = sorted(chip.name for chip in finding.convicted.values())
        found = f"replays went against {', '.join(self.convicted)}" if self.convicted else ""
        reason = found or finding.unresolved or finding.damaged_link
        super().__init__(reason or "the step could not be repaired")


class Manager:
    def __init__(
        self, world: World, settings: Settings, write: Writer, open_claims: list[Claim], saved: bool
    ) -> None:
        """`saved` says that the state is on disk already."""
        self._world, self._settings, self._write = world, settings, write
        #: A pattern for checkpoints that retention spares, beside those that the service pins.
        self.keep_pattern = ""
        self._open_claims: dict[int, list[Claim]] = {}  # by step
        for claim in open_claims:
            self._open_claims.setdefault(claim.work.step, []).append(claim)
        self._saved_step = world.lineage.step if saved else -1
        self._rescued_step = -MAX_WINDOW_STEPS
        self._chips_counted = self._unresolved_streak = self._paused_until_step = 0

    def tally_step(self, data: bytes, /, **fields: int) -> dict[str, int]:
        """A step's tally. `data` names the step's data, where the job can tell it."""
        # Workers that differ in these would take each other's right answers for wrong ones.
        tally, premises = self._world.tally, draw(self._world.lineage.SerializeToString(), data)
        sums = tally.take(chips=1, premises=premises, **fields)
        if not tally.unanimous(sums["premises"], premises):
            raise PeerLostError("the workers disagree about the run's history or this step's data")
        self._chips_counted = sums["chips"]
        return sums

    def take_open_claims(self) -> list[Claim]:
        """Takes the claims from before a crash that this step may let us hear."""
        return self._open_claims.pop(self._world.step, [])

    @property
    def inquests_paused(self) -> bool:
        """Whether to hold no inquest. Only ever so in a tainted job, with nothing to certify."""
        return self._world.step < self._paused_until_step

    def replays_agreed(self) -> None:
        self._unresolved_streak = 0

    def respond(self, finding: Finding, repairable: bool) -> None:
        """Remembers the finding, rescues the last finished step, and stops the job if it should."""
        self._remember(finding)
        present = not self._world.roster.rank_of.keys().isdisjoint(finding.convicted)
        if not (finding.spoiled or present):
            return
        policy = self._settings.on_error
        stop = policy == "stop" or (policy == "repair" and finding.spoiled and not repairable)
        self.rescue(last_chance=stop)
        if stop:
            raise StoppedError(finding)

    def rescue(self, accused: Sequence[Chip] = (), last_chance: bool = False) -> None:
        lineage = self._world.lineage
        needless = lineage.grade == Grade.tainted or lineage.step == self._saved_step
        due = last_chance or lineage.step >= self._rescued_step + MAX_WINDOW_STEPS
        if self._settings.rescue and due and not needless and self.save(True, accused):
            self._rescued_step = lineage.step

    def checkpoint_is_due(self, step: int) -> bool:
        return step % self._settings.checkpoint_every == 0 and step != self._saved_step

    def save(self, rescue: bool = False, accused: Sequence[Chip] = ()) -> bool:
        world, settings = self._world, self._settings
        if not self._write(rescue, accused):
            return False
        self._saved_step = world.lineage.step
        if world.rank == 0 and settings.checkpoint_keep:
            certifiable = world.roster.host_count > 1 or (
                world.lineage.grade == Grade.screened and world.folder.always_on_one_host()
            )
            may_be_pinned = settings.honour_pin and certifiable
            feedback = world.spool.feedback() if may_be_pinned else None
            if feedback and self.keep_pattern:
                feedback.pinned.extend(map(str, world.folder.path.glob(self.keep_pattern)))
            world.folder.prune(settings.checkpoint_keep, feedback, world.lineage)
        return True

    def end_window(self) -> None:
        """Reports the committed step if it ends a window, unless its checkpoint has done so."""
        step = self._world.lineage.step
        if step % MAX_WINDOW_STEPS == 0 and step != self._saved_step:
            reporting.report(self._world, self._chips_counted)

    def _remember(self, finding: Finding) -> None:
        world, lineage = self._world, self._world.lineage
        world.named.update(finding.convicted)
        if finding.convicted:
            world.conviction_step = world.step
        lineage.convicted.extend(sorted(finding.convicted.keys() - set(lineage.convicted)))
        del lineage.convicted[:-MAX_CONVICTED]
        self._unresolved_streak = self._unresolved_streak + 1 if finding.unresolved else 0
        if self._unresolved_streak >= MAX_UNRESOLVED_STREAK and lineage.grade == Grade.tainted:
            lineage.not_deterministic |= finding.witnesses_disagree
            self._paused_until_step = world.step + min(2**self._unresolved_streak, MAX_PAUSED_STEPS)
