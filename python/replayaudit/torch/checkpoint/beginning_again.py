"""An order from `supervise` to begin again holds only until the new training has saved.

The order is a variable, so it is still there when torchrun or a scheduler restarts the workers.
"""

import os
from dataclasses import replace

from replayaudit.group.world import World
from replayaudit.settings import FROM_SCRATCH
from replayaudit.torch.settings import TorchSettings

#: `supervise` sets it to the last attempt of the training that it gives up.
DISCARDED = "REPLAYAUDIT_DISCARDED"


def without_a_spent_order(world: World, settings: TorchSettings) -> TorchSettings:
    """All ranks call it."""
    if settings.resume != FROM_SCRATCH or not (discarded := os.environ.get(DISCARDED)):
        return settings
    saves = world.folder.path.glob("saves/attempt-*-step-[1-9]*") if world.rank == 0 else ()
    is_spent = any(int(each.name.split("-")[1]) > int(discarded) for each in saves)
    if world.side_channel.all_reduce(b"y" * is_spent):
        return replace(settings, resume="recommended")
    return settings
