"""The settings that every kind of job has. PyTorch jobs have more, in torch/settings.py."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from replayaudit.environment import check_variables
from replayaudit.paths import refuse_urls

#: Variables that `supervise` sets: the checkpoint that it chose at the launch, which may be none,
#: and the service that it asked.
OFFERED, OFFERED_BY = "REPLAYAUDIT_OFFERED", "REPLAYAUDIT_OFFERED_BY"
#: With its order to begin again, the last attempt that is given up.
DISCARDED = "REPLAYAUDIT_DISCARDED"
#: As `resume`, the order to begin at step 0. An empty value is no order: it is what a failed
#: `$(replayaudit resume RUN)` gives.
FROM_SCRATCH = "from-scratch"
#: The variable that lets a restart take a doubtful or withdrawn checkpoint. Commands read it too.
ACCEPT_DOUBTFUL = "REPLAYAUDIT_ACCEPT_DOUBTFUL"


@dataclass(frozen=True, kw_only=True)
class Settings:
    """How a job is audited. Apart from `spool`, `service` and `listen_host`, all ranks must agree.

    Attributes:
        run: The run's name: up to 128 letters, digits, ".", "_" and "-". A run is identified by its
            name and its folder, so keep both across restarts.
        folder: The run's folder, for checkpoints and the audit's files. Every host must see it.
        spool: A folder on this host's own disk, where evidence waits to be sent to the service. All
            workers of the host share it.
        service: The service's nodes, as "host:port,host:port". If it is empty, the job starts no
            agent to send its evidence.
        listen_host: The address at which other hosts can reach this one, for the audit's own
            messages.
        replay_share: The share of micro-batches, from 0 to 1, that another host replays as a spot
            check. With 0, a PyTorch job samples one step in 100. An exact job samples one in 50, or
            in 199 while its checks keep it `clean`.
        on_error: What to do when a step is found to be wrong. "stop" raises `StoppedError` before
            the step is applied. "continue" applies it, and all later checkpoints are tainted.
            "repair" replaces the wrong result with the one that other hosts computed, and stops
            only if it cannot. With "stop" the job also refuses to run on a chip that is named and
            not repaired.
        checkpoint_every: The number of steps between checkpoints.
        checkpoint_keep: How many of the newest checkpoints to keep. 0 keeps all.
        honour_pin: Also keep older checkpoints that the service may recommend resuming from. With
            False, `checkpoint_keep` can delete the last clean one.
        rescue: On an alarm, also checkpoint the last finished step, so that no good work is lost.
        deadline_s: How many seconds to wait for another rank before giving it up for lost. It must
            be well over the time of a step. A PyTorch job's audit adds it to the longest timeout of
            the process groups that the job has at its start.

    Raises:
        ValueError: If a value is out of range, a URL stands in place of a path, or a variable is
            misspelt.
    """

    run: str
    folder: Path
    spool: Path
    service: str = ""
    listen_host: str = "127.0.0.1"
    # At 1, a PyTorch job also sees one-off errors outside products, for about three times the work,
    # which is why it is not the default. Raise it on hardware that you suspect. See
    # journal/bugs/one-off-outside-products-goes-unseen.md. In an exact job without its self-check,
    # a share of 0.05 added 7.8% to the time, and named a rarely faulty chip in 22 of 100 seeds. A
    # share of 1 added 99%, and named it in 4 of 4. See journal/baseline.md.
    replay_share: float = 0.0
    # "repair" and "continue" save a restart. They are off, as the job then stays on a faulty chip.
    # Use "repair" if no spare host is at hand, and "continue" only if you can do without the later
    # checkpoints. Gain not measured. See journal/keeping-off-named-chips.md.
    on_error: Literal["stop", "continue", "repair"] = "stop"
    checkpoint_every: int = 200
    # Above 0, it saves disk. Off, so that nothing is deleted unasked; set it for a long run. Gain
    # not measured. See journal/doubting-earlier-steps.md for what is kept besides.
    checkpoint_keep: int = 0
    honour_pin: bool = True
    rescue: bool = True
    deadline_s: float = 300.0

    def __post_init__(self) -> None:
        check_variables()
        refuse_urls(folder=self.folder, spool=self.spool)
        for name in "folder", "spool":  # Either may be given as a string.
            object.__setattr__(self, name, Path(getattr(self, name)))
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}", self.run):
            raise ValueError(f"run {self.run!r}: use up to 128 letters, digits, '.', '_' and '-'")
        if not 0 <= self.replay_share <= 1:
            raise ValueError(f"replay_share {self.replay_share}: give a share from 0 to 1")
        if self.on_error not in ("stop", "continue", "repair"):
            raise ValueError(f"on_error {self.on_error!r}: give stop, continue or repair")
        if self.checkpoint_every < 1 or self.checkpoint_keep < 0:
            raise ValueError("checkpoint_every must be at least 1, and checkpoint_keep at least 0")
