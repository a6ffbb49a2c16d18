"""What follows any inquest: its cases go to the service, and the job acts on the finding."""

import logging
from collections.abc import Callable

from replayaudit.evidence_pb2 import Chip
from replayaudit.group.world import World
from replayaudit.manager import Manager
from replayaudit.replay.inquest import Finding
from replayaudit.torch.kernels.fingerprint import Rehashing
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay.disputes import CallInquest

log = logging.getLogger("replayaudit")


class Response:
    """`advice` says which checkpoints some convicted chips have touched."""

    def __init__(
        self, world: World, manager: Manager, advice: Callable[[dict[str, Chip]], str]
    ) -> None:
        self._world, self.manager, self._advice = world, manager, advice

    def close(self, inquest: CallInquest, refusal: str = "") -> Finding:
        """With a `refusal`, the script is what is wrong, and it raises SetupError."""
        # In step 1 the script is far likelier to be at fault than a chip, and stopping is free.
        if self._world.step == 1 and (refusal or inquest.set_up_in_doubt):
            raise SetupError(refusal or inquest.note)
        inquest.note, inquest.blames_script = refusal or inquest.note, bool(refusal)
        finding = inquest.close()
        if refusal:
            raise SetupError(refusal)
        return finding

    def to(self, finding: Finding, repairable: bool) -> None:
        """Raises StoppedError, or warns of convicted chips if the job goes on."""
        Rehashing.enabled |= self._world.chip.serial in finding.convicted
        if finding.spoiled or finding.convicted:
            self.manager.respond(finding, repairable)
        if finding.convicted and self._world.rank == 0:
            names = ", ".join(chip.name for chip in finding.convicted.values())
            log.warning("replays went against %s. %s", names, self._advice(finding.convicted))
