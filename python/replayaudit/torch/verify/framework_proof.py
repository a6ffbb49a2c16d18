"""What `replayaudit verify` does differently for a job whose framework writes the checkpoints.

The verifier writes none. It copies the checkpoint into the audit's folder, where the run does not
prune it. If the copy holds what the verifier would have saved, it is certified `clean`.
"""

import contextlib
import copy
import re
import shutil
import threading
import time
from concurrent.futures import Future, wait
from dataclasses import replace
from fnmatch import fnmatch
from pathlib import Path

import torch

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Grade
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.record import checkpoint
from replayaudit.record.files import (
    copy_file,
    delete_file,
    delete_folder,
    files_in,
    is_folder,
)
from replayaudit.replay.inquest import Finding
from replayaudit.torch.checkpoint import foreign, keeping, ownership
from replayaudit.torch.history import private_files
from replayaudit.torch.history.proof_folder import OWN_FILES, ProofFolder
from replayaudit.torch.preflight import refuse, refusing_io_errors
from replayaudit.torch.restart import generators
from replayaudit.torch.state.objects import is_plain
from replayaudit.torch.state.training import leaves_of
from replayaudit.torch.verify import isolation
from replayaudit.torch.verify.proof import Proof

#: How the keys of a `Framework.remainder` begin that only follow a monitored metric.
_SCORES = re.compile(
    r"best_metric|callbacks\.EarlyStopping|ModelCheckpoint scores|replayaudit_plateau_"
    r"|callbacks\..*\.(best_score|wait_count)$"
    r"|(scheduler|lr_schedulers\.\d+)\.(best|num_bad_epochs)$"
)
#: How often the ranks meet while a checkpoint is copied, and how long that may stand still.
_MEETING_S, _STALLED_S = 3.0, 900.0
_UNREPEATABLE = (
    "all steps match, but the checkpoint holds a monitored metric that does not repeat, so nothing "
    "is proved or withdrawn. Monitor one that repeats; if this one should, use other hosts"
)


def folder_for(world: World, target: Path) -> ProofFolder:
    """Takes a folder for the proof of a framework's checkpoint. All ranks call it."""
    name, problem = "", ""
    try:
        with private_files.real_files():
            name = isolation.to_prove(target).name if world.rank == 0 else ""
    except (ValueError, OSError) as error:
        problem = str(error)
    refuse(world, problem)
    name = world.side_channel.all_reduce(name.encode()).decode()
    return ProofFolder(world, world.folder.path / name)


class CopyToProve:
    """A copy of the `target`, taken as the verifier starts. All ranks make the same calls."""

    def __init__(
        self, world: World, target: Path, folder: ProofFolder, framework: foreign.Framework
    ) -> None:
        self._world, self.proof = world, Proof(world, folder, {})
        self.path = path = folder.path / target.name
        refuse(world, _copy_on_rank_0(world, target, folder))
        refuse(world, foreign.find_damage(world, path))
        with refusing_io_errors(world):
            problem = _keep_only_compared(path, framework) if world.rank == 0 else ""
        refuse(world, problem)
        self._nth = checkpoint.read_manifest(foreign.sidecar_folder(path)).get("nth", 1)
        #: Whether `start` shows that the run's draws after that save were its script's.
        self.proves_draws = True
        #: The checkpoint that the framework must load, or None to start at step 0.
        self.start = self._find_start(framework)

    def _find_start(self, framework: foreign.Framework) -> Path | None:
        """Passes over each copy after which the run's random state is unproved."""
        world, folder = self._world, self.proof.folder
        while proved := self.proof.start:
            private_files.share(proved, writable=False)
            # A single file sorts before the folder of its notes.
            with refusing_io_errors(world):
                start = next((e for e in files_in(proved) if e.name not in OWN_FILES), proved)
            first = self.proof.step_logs[0]
            name, setup = first.previous, first.setup if self.proof.begins_at_a_restart else {}
            if framework.saves_random_state or generators.can_begin_proof(
                world, name, start, setup
            ):
                return start
            if self.proof.begins_at_a_restart and not generators.at_next_step(world, start):
                self.proves_draws = False  # Only here may the proof have the restart's bits.
                return start
            del folder.starts[name]
            folder.passed_over.add(name)
            self.proof = Proof(world, folder, {})
        return None

    def begin_at_origin(self, keeper: keeping.Keeper) -> None:
        """Has a first proof load what the run began from: a clean copy, or weights alone."""

        def look() -> str:
            with private_files.real_files():
                origin = keeper.origin()
            return str(origin[1]) if origin and origin[0] == self.proof.first_step else ""

        world = self._world
        if origin := foreign.as_rank_0_sees(world, look):
            audited = foreign.as_rank_0_sees(world, lambda: ownership.is_audited(Path(origin)))
            is_clean = audited and foreign.earlier_grade(world, Path(origin)) == Grade.clean
            if is_clean or not self.proof.first_step:  # weights.py judges weights alone.
                self.start = Path(origin)
                keeping.hash_origin(world, self.start)

    def begin(self, loaded: Path | None, step: int, setup: dict[str, str]) -> Proof:
        """Returns the proof, once the job is known to begin at a proved checkpoint or at step 0."""
        self.proof = proof = Proof(self._world, self.proof.folder, setup)
        elsewhere = (loaded, step) != (self.start, proof.first_step) or bool(step and not loaded)
        reason = "a proof must begin at step 0 or at a proved checkpoint, and this job does not"
        refuse(self._world, reason, when=elsewhere)
        if step and not proof.step_logs[0].previous:
            proof.had_no_buckets = not proof.step_logs[0].found_buckets
        return proof

    def compare(
        self, now: foreign.Pending, framework: foreign.Framework, device: torch.device
    ) -> bool:
        """Says whether the copy holds what the verifier would save `now`.

        Returns False if it differs, but is of a later save of this step. Otherwise a difference
        raises StoppedError.
        """
        world, lineage = self._world, copy.deepcopy(self.proof.lineage)
        lineage.grade, read = Grade.clean, framework.read
        lineage.ClearField("screening")
        pending = replace(now, path=self.path, lineage=lineage, rescue=False, nth=self._nth)
        problem = now.problem if world.lineage.state == lineage.state else "its state differs"
        scores = [each for each in now.expected if _SCORES.match(each.key)]
        state = [each for each in now.expected if not _SCORES.match(each.key)]
        problem = problem or foreign.mismatch(self.path, world.rank, state, read, device)
        result, early = draw(repr(now.expected)), now.nth < self._nth
        if early and world.side_channel.all_reduce(b"y" * bool(problem)):
            return False
        self.proof.compare_ends(world, problem, result)
        differs, unknown = foreign.unproved_part(world, pending, framework, device)
        if scores:
            differs = differs or foreign.mismatch(self.path, world.rank, scores, read, device)
        if early and world.side_channel.all_reduce(b"y" * bool(differs or unknown)):
            return False
        if world.side_channel.all_reduce(b"y" * bool(differs)):
            rest = foreign.unproved_part(world, pending, framework, device, _SCORES)[0]
            if not world.side_channel.all_reduce(b"y" * bool(rest)):
                self._refuse_unless_scores_repeat(framework)
        self.proof.compare_ends(world, differs, result)
        if unknown:
            reason = f"all steps match, but the copy also holds {unknown}, which nothing proves"
            raise StoppedError(Finding(unresolved=reason))
        if logged := foreign.as_rank_0_sees(world, lambda: framework.other_scores(self.path)):
            used = [each for each, is_used in logged.items() if is_used]
            differs = f"the verifier's {(used or [*logged])[0]}"
            again = f"all steps match, but {differs}; it must be computed again"
            self.proof.refuse_unless_it_repeats(world, draw(repr(used)), again, _UNREPEATABLE)
            if used:
                self.proof.compare_ends(world, differs, result)
        self._matched = pending
        return True

    def show_at(self, saved: Path) -> None:
        """Gives a script that goes on the files that it means to have `saved`, as links."""

        def link(file: str, name: str) -> None:
            with contextlib.suppress(FileExistsError):
                Path(name).symlink_to(file)

        shown = self.path.parents[1].resolve() / "being-proved"
        private_files.share(self.path, writable=False, at=shown)
        shutil.copytree(shown, saved, copy_function=link, dirs_exist_ok=True)

    def _refuse_unless_scores_repeat(self, framework: foreign.Framework) -> None:
        leaves = *leaves_of("", framework.contents()), *leaves_of("", framework.remainder())
        scores = {k: v for k, v in leaves if _SCORES.match(k) and is_plain(v)}
        found = draw(repr(foreign.expect(scores, self._world.rank)))
        differs = "all steps match, but a monitored metric differs; it must be computed again"
        self.proof.refuse_unless_it_repeats(self._world, found, differs, _UNREPEATABLE)

    def certify(self, framework: foreign.Framework, device: torch.device) -> None:
        """Certifies the copy `clean`, once `compare` has said yes."""
        if self._world.rank == 0:
            framework.leave_notes(self.path)
        self.proof.folder.note_writing()
        foreign.list_files(self._world, self._matched)
        if not foreign.certify(self._world, self._matched, framework.read, device):
            raise StoppedError(Finding(unresolved="all steps match, but hosts differ on the files"))
        self.proof.folder.note_proved(self._matched.lineage)


def _copy_on_rank_0(world: World, target: Path, folder: ProofFolder) -> str:
    """Returns what went wrong. All ranks call it, and meet while the copy grows.

    A large checkpoint takes longer than ranks wait for each other.
    """
    copied = Future[None]()

    def work() -> None:
        try:
            _copy(target, folder)
            copied.set_result(None)
        except Exception as error:
            copied.set_exception(error)

    if world.rank == 0:
        with private_files.real_files():
            threading.Thread(target=work, name="replayaudit copy", daemon=True).start()
    size_bytes, grew_s = 0, time.monotonic()
    while True:
        goes_on = world.rank == 0 and not wait([copied], _MEETING_S).done
        if goes_on:
            with private_files.real_files(), contextlib.suppress(OSError):
                if (now := sum(e.stat().st_size for e in folder.path.rglob("*"))) != size_bytes:
                    size_bytes, grew_s = now, time.monotonic()
        goes_on = goes_on and time.monotonic() < grew_s + _STALLED_S
        if not world.side_channel.all_reduce(b"y" * goes_on):
            break
    try:
        if world.rank == 0:
            copied.result(timeout=0)
    except OSError as error:
        return f"cannot copy {target}: {str(error) or 'the copy has stopped growing'}"
    return ""


def _copy(target: Path, folder: ProofFolder) -> None:
    """The run may move the checkpoint aside at any time, but only once."""

    def place() -> Path:
        places = isolation.saves_of(target).items()
        return next((path for name, path in places if name.name == folder.target.name), target)

    def copy_from(source: Path) -> None:
        notes = foreign.sidecar_folder(source)
        delete_folder(folder.path / notes.name)
        shutil.copytree(notes, folder.path / notes.name)
        if notes != source:  # It is a single file.
            copy_file(source, folder.path / source.name)

    source = place()
    try:
        copy_from(source)
    except OSError:
        if place() == source:
            raise
    if (moved := place()) != source:
        copy_from(moved)


def _keep_only_compared(path: Path, framework: foreign.Framework) -> str:
    """Deletes the files that a proof does not compare. Objects to any that a restart may need."""
    names = ownership.stamps(path).keys() - {checkpoint.MANIFEST, checkpoint.DAMAGED}
    for name in sorted(names) if is_folder(path) else ():
        if any(fnmatch(name, each) for each in framework.compared_files):
            continue
        if not any(fnmatch(name, each) for each in framework.descriptive_files):
            return (
                f"no proof covers the checkpoint's file {name}, and a restart may need it. Keep "
                "such state where the framework saves it, or outside the checkpoint"
            )
        delete_file(path / name)
    return ""
