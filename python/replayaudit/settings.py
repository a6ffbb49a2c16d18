"""What a job can choose about its audit."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Literal


@dataclass(frozen=True, kw_only=True)
class Settings:
    #: The run's name. A run is its name and its folder: keep both across restarts.
    run: str
    #: Where checkpoints go. Every host must see it.
    folder: Path
    #: A folder on this host's own disk, shared by its workers and its agent.
    spool: Path
    #: The service's nodes, as "host:port,host:port". Leave it empty to start no agent.
    service: str = ""
    #: The address of this host at which other workers can reach the side channel.
    listen_host: str = "127.0.0.1"
    #: The share of micro-batches to replay. At least one is in every window of 50 steps.
    replay_share: float = 0.0
    #: After an inquest that finds an error: stop before the update; continue, tainted; or repair
    #: the step with the witnesses' result, and stop only if there is none.
    on_error: Literal["stop", "continue", "repair"] = "stop"
    checkpoint_every: int = 200
    #: Older checkpoints are deleted, unless one may be the resume point. 0 keeps all.
    checkpoint_keep: int = 0
    #: False deletes the oldest checkpoint whatever it is.
    honour_pin: bool = True
    #: Also checkpoint on an alarm, so that no finished step is lost.
    rescue: bool = True
    #: On how many hosts a chip must have damaged messages before it is named. With 2, the second
    #: fault names it, but two faulty chips can now and then frame a third. With 3 they cannot.
    links_to_name: int = 2
    #: How long to wait for a peer on the side channel. It must be well over a step.
    deadline_s: float = 300.0

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}", self.run):
            raise ValueError(f"run {self.run!r}: use up to 128 letters, digits, '.', '_' and '-'")
        if not 0 <= self.replay_share <= 1:
            raise ValueError(f"replay_share {self.replay_share}: give a share from 0 to 1")
        if self.on_error not in ("stop", "continue", "repair"):
            raise ValueError(f"on_error {self.on_error!r}: give stop, continue or repair")
        if self.links_to_name not in (2, 3):
            raise ValueError(f"links_to_name {self.links_to_name}: give 2 or 3")
        if self.checkpoint_every < 1 or self.checkpoint_keep < 0:
            raise ValueError("checkpoint_every must be at least 1, and checkpoint_keep at least 0")
