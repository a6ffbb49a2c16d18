"""Keeps a framework from deleting or overwriting a checkpoint that may still be needed.

`RunFolder.needs` says which those are. One that is about to be overwritten is moved to
replayaudit-previous/step-S-DIGEST/NAME beside it, and stays there until it is no longer needed.
The new place is reported before the move. So whenever the job is killed, one of the two
certificates fits the files.

What an earlier job left without a manifest that fits is moved too, and never deleted: it may be
training that a restart has passed over. Nor is any file deleted that an audited save did not write.
"""

import contextlib
import copy
import logging
import os
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import xxhash

from replayaudit.evidence_pb2 import Checkpoint, File, Grade, Lineage, Point, Report
from replayaudit.group import rendezvous, reporting
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import (
    delete_file,
    delete_folder,
    files_in,
    is_file,
    is_folder,
    is_there,
    make_folder,
    same_place,
    stat_of,
)
from replayaudit.torch.checkpoint import foreign, moving, outage, ownership, second_copies
from replayaudit.torch.checkpoint.failures import persistently
from replayaudit.torch.history.proof_folder import finished_copies
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay.arguments import Arguments
from replayaudit.torch.settings import TorchSettings

#: internal/checkpoint knows this name too.
PREVIOUS = "replayaudit-previous"
#: How long a rank that saves in mid-step waits for other hosts to do so too.
WAIT_FOR_HOSTS_S = 60.0

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class _Good:
    """A checkpoint that this job wrote or loaded, and knows no fault of."""

    path: Path
    #: Its lineage, and where it goes if it is moved aside. See `Keeper._describe`.
    aside: Report


class Keeper:
    """Every rank has one. Paths must be resolved."""

    def __init__(self, world: World, settings: TorchSettings) -> None:
        self._world, self._honour_pin = world, settings.honour_pin
        self._settings, self._report_only = settings, settings.report_only
        self._has_service = settings.has_service
        #: Whether the state may be wrong, so that even this job's saves without a grade must stay.
        self.has_stopped = False
        #: This job's.
        self.arguments = Arguments()
        #: The newest good checkpoint, and the one to go back to if the next sample fails.
        self._good: list[_Good] = []
        self._changing_good = threading.Lock()
        #: When this job moved each copy aside.
        self._moved_at: dict[Path, tuple[int, int]] = {}
        #: Where an earlier job may yet write, once known. Without pins no copy would be kept.
        self._at_risk = None if self._honour_pin and not self._report_only else set[str]()

    def copy_if_at_risk(self, world: World, path: Path) -> None:
        """All ranks call it for a checkpoint that has read back, just before they report it."""
        if self._at_risk is None:  # From this report on, an earlier job begins no save.
            look = partial(persistently, partial(second_copies.places_at_risk, world))
            self._at_risk = set(foreign.as_rank_0_sees(world, look))
        aside = self._agreed(world, path) if str(path) in self._at_risk else Report()
        if aside.checkpoint.files and second_copies.make(world, path, Path(aside.checkpoint.path)):
            self._report(aside, together=True, world=world)

    def put_back(self, world: World, path: Path) -> None:
        """All ranks call it if they find, after a save there, that the job has a successor."""
        if (aside := self._agreed(world, path)).lineage.attempt > world.lineage.attempt:
            second_copies.put_back(world, path, Path(aside.checkpoint.path))

    @property
    def newest(self) -> Path | None:
        return self._good[-1].path if self._good else None

    def note_good(self, world: World, path: Path) -> None:
        """All ranks call it, for a checkpoint that was read back intact or was loaded.

        The thread that read it back may do so, with its own `world`.
        """
        if (aside := self._agreed(world, path)).HasField("lineage"):
            passed = _point(world.lineage.last_passed_sample)
            with self._changing_good:
                safe = [each for each in self._good if _point(each.aside.lineage) <= passed]
                self._good = [*safe[-1:], _Good(path, aside)]
            if not self.has_stopped:
                outage.note(self._world, self._settings, path)

    def origin(self) -> tuple[int, Path] | None:
        """The step and present place of the checkpoint that the run began from, if any."""
        noted = self._world.folder.origin()
        if noted and is_there(aside := self._origin_aside(noted[1])):
            return noted[0], aside
        return noted

    def certify_origin(self, path: Path) -> None:
        """Has the checkpoint that the run begins from offered. All ranks call it, before step 1.

        It may be read-only or another run's, so nothing is written into it. It counts as an attempt
        of its own, in which no chip took part, so that no doubt about a chip withdraws it.
        """
        world, folder, lineage = self._world, self._world.folder, self._world.lineage
        known = folder.origin_report().SerializeToString() if world.rank == 0 else b""
        report = Report.FromString(world.side_channel.all_reduce(known))
        files = hash_origin(world, path, report.checkpoint.files)
        if not report.lineage.attempt:
            report = Report(lineage=lineage, checkpoint=Checkpoint(files=files))
            if world.rank == 0:
                report.lineage.attempt = rendezvous.reserve_attempt(
                    world, world.spool.own_attempt()
                )
                world.spool.note_attempt(report.lineage.attempt)
                folder.note_launch(report.lineage.attempt, ())
                report.checkpoint.given = not folder.inherited().ByteSize()
                if world.roster.host_count == 1:
                    folder.note_one_host(report.lineage.attempt)
                folder.note_origin_report(report)
            known = report.SerializeToString() if world.rank == 0 else b""
            report = Report.FromString(world.side_channel.all_reduce(known))
        lineage.attempt, report.checkpoint.path = report.lineage.attempt, str(path)
        self._report(report, together=True)
        self.note_good(world, path)

    def protects(self, path: Path) -> bool:
        """Whether a checkpoint may still be needed. Any rank may ask alone."""
        try:
            return self._is_origin(path) or self._is_needed(path)
        except (OSError, ValueError):  # Nobody knows what it holds.
            return True

    def _is_needed(self, path: Path) -> bool:
        world = self._world
        if self._honour_pin and any(path == each.path for each in self._good):
            return True
        if self._is_unknown(path):  # What is older than the run is the framework's to delete.
            attempts = filter(
                str.isdigit, (e.name for e in files_in(world.folder.path / "attempts"))
            )
            return not self._predates(path, min(map(int, attempts), default=0), max)
        saved = Lineage(grade=Grade.tainted)  # if it was never finished, or failed its read-back
        if manifest := ownership.manifest_of(path):
            if manifest.get("run") != foreign.run_of(world):
                return True
            if foreign.is_sound(path):
                saved = ownership.lineage_in(manifest)
        if self._honour_pin and self._ends_another_schedule(saved):
            return True
        feedback = world.spool.feedback() if self._honour_pin else None
        moved = path.parent.parent.name == PREVIOUS
        if moved and self._honour_pin and self._was_moved_from_its_verifier(path, saved):
            return True
        moved_at = self._moved_at.get(path, (world.first_attempt, 0))
        if feedback and moved and _point(feedback.certified) < moved_at:
            feedback.ClearField("certified")  # It may be pinned by the name that it had.
        # Waiting for certificates would fill the disk if none came, and that would stop training.
        expected = bool(self._has_service or world.spool.agents_service())
        waits = (expected and not self._report_only) or saved.attempt < world.first_attempt
        return world.folder.needs(path, saved, world.lineage, feedback, waits)

    def objection_to(self, path: Path) -> str:
        """Why nothing can be saved at `path`, or "". The next save there would move all of it."""
        for own in self._world.folder.path, self._settings.spool, Path.cwd():
            if own and Path(own).resolve().is_relative_to(path):
                return (
                    f"a save into {path} would hold {own}, which must stay where it is. "
                    f"Save into a folder of its own, such as {path / 'state'}"
                )
        inner = [each.path for each in self._good if path in each.path.parents]
        return f"a save into {path} would hold {inner[0]}; save beside that" if inner else ""

    def make_room(self, path: Path, together: bool) -> None:
        """Moves a good checkpoint away from `path`, where the framework is about to write.

        Unless all ranks are known to call it `together`, it uses no collective. A rank may then
        come after the move, and reports the new place from memory. Raises OSError if it cannot.
        """
        if self.objection_to(path):  # No save that has a grade lies there.
            return
        world, problem = self._world, ""
        remembered = [each for each in self._good if each.path == path]
        if together:
            aside = self._agreed(world, path)
        else:
            aside = remembered[-1].aside if remembered else self._describe(path)
        if not aside.checkpoint.path:
            with self._changing_good:
                self._good = [each for each in self._good if each.path != path]
            return
        kept = Path(aside.checkpoint.path)
        if not together:
            if aside.checkpoint.files and not (self._report_apart(aside) or self._report_only):
                raise TimeoutError(f"only some ranks are saving, so {path} is left as it is")
            # All ranks may write into a folder, so whichever comes first moves it.
            if world.rank == 0 or is_folder(path):
                moving.move(path, kept, self._report_only)
        else:
            self._report(aside, together=True)
            world.side_channel.barrier()
            try:
                if world.rank == 0:
                    moving.move(path, kept, self._report_only)
            except OSError as error:
                problem = f"{path} may still be needed, and cannot be moved aside: {error}"
            refuse(world, problem)
        if world.rank == 0 and kept.parent.name.startswith("before-"):
            log.warning("replayaudit: %s has no grade; it is in %s until you delete it", path, kept)
        for each in remembered:
            each.path = kept
        self._moved_at[kept] = _point(world.lineage)

    def prune(self, beside: Path) -> None:
        """Deletes the copies, moved aside next to this checkpoint, that are no longer needed.

        The last one to be moved stays, in case the checkpoint that replaced it is lost.
        """
        last = next(reversed(self._moved_at), None)
        folders: list[Path] = []
        with contextlib.suppress(OSError):
            folders = files_in(beside.parent / PREVIOUS, "step-*-*")
        for folder in folders:
            with contextlib.suppress(OSError, ValueError):
                # A single file sorts before the folder of its notes.
                kept = next(iter(files_in(folder)), None)
                if kept and kept.suffix != ".audit" and (kept == last or self._must_stay(kept)):
                    continue
                if kept:
                    _delete(kept)
                    self._moved_at.pop(kept, None)
                _delete_if_empty(folder)

    def _must_stay(self, kept: Path) -> bool:
        """A second copy does until its original is deleted, or a later save has replaced that."""
        original = kept.parents[2] / kept.name
        if str(original) in (self._at_risk or ()) and is_there(original):
            mine, there = map(ownership.manifest_of, (kept, original))
            points = [_point(ownership.lineage_in(each)) for each in (mine, there) if each]
            if mine and points[0] == max(points):
                return True
        return self.protects(kept)

    def _report_apart(self, aside: Report) -> bool:
        """Reports a new place without collectives. Returns whether enough hosts have done so."""
        name = Path(aside.checkpoint.path).parent.name
        # A report that no other host backs would stay in the spool.
        if not self._meet(f"{name}-begun"):
            return False
        self._report(aside, together=False)
        return self._meet(f"{name}-reported")

    def _meet(self, name: str) -> bool:
        """Waits for as many hosts as a certificate needs, by marks in the run's folder."""
        world, marks = self._world, self._marks(name)
        if world.rank in world.roster.reporters:
            (marks / str(world.rank)).touch()
        hosts = min(reporting.HOSTS_TO_CERTIFY, world.roster.host_count)
        return _comes_true(lambda: len(files_in(marks)) >= hosts, WAIT_FOR_HOSTS_S)

    def _marks(self, name: str) -> Path:
        marks = self._world.folder.path / "moves" / f"{self._world.first_attempt}-{name}"
        make_folder(marks, parents=True)
        return marks

    def _agreed(self, world: World, path: Path) -> Report:
        """`_describe`, as rank 0 sees the files. All ranks call it."""
        describe = partial(persistently, partial(self._describe, path))
        seen = foreign.as_rank_0_sees(world, lambda: describe().SerializeToString().hex())
        return Report.FromString(bytes.fromhex(seen))

    def _describe(self, path: Path) -> Report:
        """Says where the checkpoint at `path` would be kept. It is empty if it is not worth that.

        There is a lineage only if the checkpoint is this run's, and files only if the service could
        certify it.
        """
        world, notes = self._world, foreign.sidecar_folder(path)
        if self._is_origin(path):
            aside = world.folder.origin_report()
            aside.checkpoint.path = str(self._origin_aside(path))
        elif self._is_unknown(path):
            name = f"before-{foreign.run_of(world)[:12]}-{world.first_attempt}"
            kept = path.parent / PREVIOUS / name / path.name
            is_done = is_there(kept)
            return Report() if is_done else Report(checkpoint=Checkpoint(path=str(kept)))
        else:
            if (text := ownership.manifest_text(notes)) is None:
                return Report()
            aside, step, digest = Report(), 0, xxhash.xxh3_128_hexdigest(text)
            with contextlib.suppress(ValueError):  # If nobody knows what it holds, it is kept.
                manifest = ownership.manifest_of(path)
                is_own = manifest.get("run") == foreign.run_of(world)
                if not manifest or (is_own and not foreign.is_sound(path)):
                    return Report()
                lineage = ownership.lineage_in(manifest)
                step = lineage.step
                if is_own:
                    listed = manifest["files"].items()
                    files = [File(name=n, size_bytes=size, digest=d) for n, (size, d) in listed]
                    own = File(name=checkpoint.MANIFEST, size_bytes=len(text), digest=digest)
                    saved = Checkpoint(files=[*foreign.watched(files), own])
                    saved.earlier_saves = manifest.get("nth", 1) - 1
                    aside = Report(lineage=lineage, checkpoint=saved)
            if not is_file(notes / checkpoint.MANIFEST):  # Another rank has just moved it.
                return Report()
            folder = path.parent / PREVIOUS / f"step-{step}-{digest[:12]}"
            aside.checkpoint.path = str(folder / path.name)  # A framework may rely on the name.
        if not world.folder.can_be_certified(aside.lineage):
            del aside.checkpoint.files[:]
        return aside

    def _ends_another_schedule(self, saved: Lineage) -> bool:
        """Whether the run's settings or ranks changed here. Later proofs may need its copy."""
        world = self._world
        if _point(saved) not in map(_point, world.lineage.ancestors):
            return False
        name = world.folder.checkpoint_path(*_point(saved)).name
        then = StepLog.read(world.folder.path, name, 0)
        had = then.arguments.other_settings(self.arguments) or len(then.serials) != world.group.size
        return bool(had) and name not in finished_copies(world.folder.path)

    def _was_moved_from_its_verifier(self, path: Path, saved: Lineage) -> bool:
        folder = self._world.folder
        proofs = f"{folder.checkpoint_path(*_point(saved)).name}-verified*"
        is_target = folder.being_verified() == path.parents[2] / path.name
        return is_target and bool(files_in(folder.path, proofs))

    def _is_unknown(self, path: Path) -> bool:
        """Whether it holds files from before this job that no manifest accounts for."""
        with contextlib.suppress(ValueError):
            if self._predates(path, 0 if self.has_stopped else self._world.first_attempt):
                return not (ownership.is_audited(path) and all(ownership.written(path).values()))
        return False

    def _predates(self, path: Path, attempt: int, which: Callable[..., int] = min) -> bool:
        """Whether its oldest or newest file was written before an attempt. 0 is yet to begin."""
        times = [each.written_ns for each in ownership.stamps(path).values()]
        if path.is_symlink() or not times:
            return False
        began = self._world.folder.path / "attempts" / str(attempt)
        return not attempt or which(times) < stat_of(began).modified_ns

    def _is_origin(self, path: Path) -> bool:
        if not ((origin := self.origin()) and same_place(path, origin[1])):
            return False
        with contextlib.suppress(ValueError):  # If it was deleted, its name may be in use again.
            return ownership.manifest_of(path).get("run") != foreign.run_of(self._world)
        return True

    def _origin_aside(self, path: Path) -> Path:
        return path.parent / PREVIOUS / f"origin-{foreign.run_of(self._world)[:12]}" / path.name

    def _report(self, report: Report, together: bool, world: World | None = None) -> None:
        """Reports files whose digests two hosts have agreed on before."""
        world = replace(world or self._world, lineage=report.lineage)
        saved = copy.copy(report.checkpoint)
        top = [each for each in report.checkpoint.files if "/" not in each.name]
        del saved.files[:]
        saved.files.extend(top[: checkpoint.MAX_SHARDS])
        writer, reader = (world.roster.chips[r].host for r in (0, max(world.roster.reporters)))
        for file in saved.files:
            file.writer_host, file.reader_host, file.matches = writer, reader, True
        if saved.files:
            (reporting.report_checkpoint if together else reporting.report_alone)(world, saved)


def hash_origin(world: World, path: Path, earlier: Iterable[File] = ()) -> list[File]:
    """Hashes a checkpoint that a run begins from. All ranks call it.

    Raises SetupError if it differs from its manifest, or from this run's `earlier` hashes.
    """
    files = foreign.hash_all(world, path)
    differ = next((each.name for each in files if not each.matches), "")
    refuse(world, differ and f"hosts read {differ} of {path} differently; start again")
    refuse(world, _change_in(path, files, earlier) if world.rank == 0 else "")
    return files


def _change_in(origin: Path, files: list[File], earlier: Iterable[File]) -> str:
    """Says how a run's origin differs from what this run, or the one that wrote it, has hashed."""
    now, notes = {each.name: each.digest for each in files}, foreign.sidecar_folder(origin)
    for each in earlier:
        if now.get(each.name) != each.digest:
            advice = "Restore it, or use a new output folder"
            return f"{each.name} of {origin} has changed since the run began from it. {advice}"
    with contextlib.suppress(ValueError):  # A missing file may be meant.
        for name, (_, digest) in ownership.manifest_of(origin).get("files", {}).items():
            if now.get(name, digest) != digest:
                advice = f"If that is meant, delete {notes / checkpoint.MANIFEST}"
                return f"{name} of {origin} has changed since it was audited. {advice}"
    return ""


def _delete(kept: Path) -> None:
    """Deletes what an audited save wrote, and the audit's notes on that."""
    files, notes = ownership.written(kept), foreign.sidecar_folder(kept)
    for file in filter(files.get, files):
        delete_file(file)
    foreign.forget(kept)  # last, so that the next job can finish this
    if notes.suffix == ".audit":
        delete_folder(notes)


def _delete_if_empty(folder: Path) -> None:
    """The script's own files stay."""
    for each, _, _ in os.walk(folder, topdown=False):
        with contextlib.suppress(OSError):
            os.rmdir(each)


def _comes_true(condition: Callable[[], bool], within_s: float) -> bool:
    deadline_s, pause_s = time.monotonic() + within_s, 0.02
    while not condition():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(pause_s := min(1.5 * pause_s, 2.0))  # Thousands of ranks may be asking.
    return True


def _point(at: Lineage | Point) -> tuple[int, int]:
    return at.attempt, at.step
