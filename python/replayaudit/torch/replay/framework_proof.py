"""What `replayaudit verify` does differently for a job whose framework writes the checkpoints.

The verifier writes none. It copies the checkpoint into the audit's folder, where the run does not
prune it. If the copy holds what the verifier would have saved, it is certified `clean`.
"""

import copy
import shutil
from dataclasses import replace
from pathlib import Path

import torch

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.record import checkpoint
from replayaudit.record.folder import RunFolder
from replayaudit.replay.inquest import Finding
from replayaudit.torch.checkpoint import foreign
from replayaudit.torch.preflight import SetupError, refuse
from replayaudit.torch.replay import private_files
from replayaudit.torch.replay.step_log import PROVED, VERIFIED, has_proof, unproved
from replayaudit.torch.replay.verify import Proof


def isolate(target: Path) -> None:
    """Keeps the script, which has not begun yet, from changing any of the run's files."""
    notes = foreign.sidecar_folder(target)
    try:
        if "folder" not in (manifest := checkpoint.read_manifest(notes)):
            raise ValueError("an older version wrote it, or a job that needs no launcher")
        folder = RunFolder(manifest["folder"])
        name = _named(folder, checkpoint.read_lineage(notes)).name
        logs = [step_log for _, step_log in unproved(folder.path, name, 0)]
        output, hidden = target.resolve().parent, []
        if logs and not (logs[-1].previous and has_proof(folder.path / logs[-1].previous)):
            # The proof begins at step 0, so the script must not find anything to resume from.
            began = (folder.path / "key").stat().st_mtime
            hidden = [each for each in output.iterdir() if _mtime(each) > began]
        private_files.enter([output, folder.path.parent], hidden)
    except ValueError as error:
        raise SetupError(f"{target} cannot be verified: {error}") from None
    except OSError as error:
        raise SetupError(
            "to protect the run's files from its script, a verifier needs Linux 5.12, and leave to "
            f"make a mount namespace with overlays: {error}"
        ) from None


class CopyToProve:
    """A copy of the `target`, taken as the verifier starts. All ranks make the same calls."""

    def __init__(self, world: World, target: Path) -> None:
        self._world, lineage, problem = world, Lineage(), ""
        try:
            with private_files.real_files():
                lineage = checkpoint.read_lineage(foreign.sidecar_folder(target))
        except ValueError as error:
            problem = str(error)
        refuse(world, problem)
        self._proof = proof = Proof(world, _named(world.folder, lineage), {})
        self._path = path = proof.target.with_name(proof.target.name + VERIFIED) / target.name
        try:
            if world.rank == 0 and path.resolve() != target.resolve():
                with private_files.real_files():
                    shutil.rmtree(path.parent, ignore_errors=True)
                    notes = foreign.sidecar_folder(target)
                    shutil.copytree(notes, path.with_name(notes.name))
                    if notes != target:  # It is a single file.
                        shutil.copyfile(target, path)
        except OSError as error:
            problem = f"cannot copy {target}: {error}"
        refuse(world, problem)
        refuse(world, foreign.find_damage(world, path))
        proved = proof.start.iterdir() if proof.start.name.endswith(VERIFIED) else ()
        #: The checkpoint that the framework must load, or None to start at step 0. A single file
        #: sorts before the folder of its notes.
        self.start = min((each for each in proved if each.name != PROVED), default=None)

    def begin(self, loaded: Path | None, step: int, setup: dict[str, str]) -> Proof:
        """Returns the proof, once the job is known to begin at a proved checkpoint or at step 0."""
        self._proof = proof = Proof(self._world, self._proof.target, setup)
        elsewhere = (loaded, step) != (self.start, proof.first_step) or bool(step and not loaded)
        reason = "a proof must begin at step 0 or at a proved checkpoint, and this job does not"
        refuse(self._world, reason, when=elsewhere)
        return proof

    def certify(
        self, now: foreign.Pending, framework: foreign.Framework, device: torch.device
    ) -> None:
        """Certifies the copy `clean`, if it holds what the verifier would save `now`."""
        world, lineage = self._world, copy.deepcopy(self._proof.lineage)
        lineage.grade, read = Grade.clean, framework.read
        lineage.ClearField("screening")
        pending = replace(now, path=self._path, lineage=lineage, rescue=False)
        problem = now.problem if world.lineage.state == lineage.state else "its state differs"
        problem = problem or foreign.mismatch(self._path, world.rank, now.expected, read, device)
        result = draw(repr(now.expected))
        self._proof.compare_ends(world, problem, result)
        differs, unknown = foreign.unproved_part(world, pending, framework, device)
        self._proof.compare_ends(world, differs, result)
        if unknown:
            reason = f"all steps match, but the copy also holds {unknown}, which nothing proves"
            raise StoppedError(Finding(unresolved=reason))
        if not foreign.certify(world, pending, read, device):
            raise StoppedError(Finding(unresolved="all steps match, but hosts differ on the files"))
        self._proof.note_proved(world)


def _named(folder: RunFolder, lineage: Lineage) -> Path:
    return folder.checkpoint_path(lineage.attempt, lineage.step)


def _mtime(path: Path) -> float:
    """0 if the run has just pruned it."""
    try:
        return path.lstat().st_mtime
    except FileNotFoundError:
        return 0
