"""Makes this process pose as the rank of the chip in doubt, or as one of its partners.

That must happen before the script starts its groups.
"""

import contextlib
import functools
import os
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from google.protobuf import json_format

from _replayaudit_verifier import board_and_key
from replayaudit.record.files import read_file
from replayaudit.replayer_pb2 import ReplayOrder
from replayaudit.torch import internals
from replayaudit.torch.capture import collectives
from replayaudit.torch.history import private_files, set_up
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.internals import alone
from replayaudit.torch.kernels.fingerprint import tensors_in
from replayaudit.torch.lookback.reading import AttemptLog
from replayaudit.torch.lookback.team import Team
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay.arguments import VERIFY_ONLY
from replayaudit.torch.settings import this_chip
from replayaudit.torch.verify.isolation import LOOK_BACK


class Pose:
    """There is one in a process, and it is never given up."""

    def __init__(self, folder: Path) -> None:
        #: The folder that the command shares with its replayers.
        self.folder = folder
        try:
            self.order = order = json_format.Parse(read_file(folder / "order.json"), ReplayOrder())
        except (OSError, ValueError, json_format.ParseError) as error:
            raise SetupError(f"{LOOK_BACK} gives no order that can be read: {error}") from None
        self._enter_view()
        #: The rank that this process was started with.
        self.own_rank = int(os.environ.get("RANK", 0))
        launched, backend = int(os.environ.get("WORLD_SIZE", 1)), None
        if dist.is_initialized():  # The script has imported the audit only since.
            self.own_rank, launched = dist.get_rank(), dist.get_world_size()
            backend = dist.get_backend()
            dist.barrier()
            dist.destroy_process_group()
        #: Fills the results of the next collective. Without it, all ranks seem to be like this one.
        self.answer: Callable[[], None] | None = None
        #: Whether the next collective stays in this process, even if its group is real.
        self.is_alone = False
        self._whole_team: Any = None
        ranks, heading, log = [order.rank], {}, None
        with contextlib.suppress(LogError):  # Each task will say what is wrong.
            log = AttemptLog(order, order.attempt, folder)
            log.serve_own_disk(this_chip(torch.device("cpu"), self.own_rank).host)
            heading = log.heading(order.rank)
            ranks = log.replica_of(order.rank)
        self.team = team = Team(ranks, self.own_rank, launched, folder / "taken")
        #: The rank that it poses as, and how many threads the job gave each.
        self.rank, self.threads = team.ranks[team.seat], heading.get("threads", 0)
        #: As for `LoggedWeights`.
        self.replicas: list[int] = []
        with contextlib.suppress(LogError):
            if log and heading.get("has_own_sums"):
                self.replicas = sorted(log.peers_of(self.rank))
        os.environ.update(RANK=str(self.rank), WORLD_SIZE=str(order.ranks))
        usual = {"LOCAL_RANK": "0", "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "0"}
        os.environ.update(usual | {k: v for k, v in os.environ.items() if k in usual})
        if heading.get("local_ranks"):  # A script may shape its mesh by that.
            os.environ["LOCAL_WORLD_SIZE"] = heading["local_ranks"]
        alone.fake_groups(self.rank, order.ranks, set(team.ranks), team.store, backend, self._begin)
        if backend:
            dist.init_process_group("fake", "env://")
        collectives_of = functools.partial(_set_up_of, log)
        conflicts = (set_up.conflict(each, collectives_of) for each in team.ranks)
        team.problem = team.problem or max(conflicts)
        set_up.answer(collectives_of(self.rank))
        self._kernels = torch.library.Library("c10d", "IMPL")
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns of every override.
            for func in collectives.OPERATORS:
                for key in "CPU", "CUDA":
                    real = torch.library.get_kernel(func, key).call_boxed
                    kernel = functools.partial(self._collective, func, real)
                    self._kernels.impl(func, kernel, key, with_keyset=True)

    def join_team(self) -> None:
        """All members call it, once the script has its default group."""
        if len(self.team.ranks) > 1:
            self._whole_team = dist.new_group(self.team.ranks)
            alone.batch_messages_on(self._whole_team)

    def _begin(self, rank: int) -> None:
        if rank != self.rank:  # The script has its own way to tell its processes apart.
            self.own_rank = rank
        cuda: Any = torch.cuda  # A device mesh would do this, but not in a fake group.
        if cuda.is_available() and not cuda.is_initialized():
            cuda.set_device(int(os.environ["LOCAL_RANK"]) % cuda.device_count())

    def _enter_view(self) -> None:
        """The command starts us in one, but a view does not cross `srun` or `ssh`."""
        if os.environ.get("REPLAYAUDIT_RESUME") == VERIFY_ONLY:
            os.environ["REPLAYAUDIT_RESUME"] = ""  # The script may take it for a path.
        try:
            if not private_files.inherited():
                private_files.get_leave_to_mount()
                private_files.enter(run := Path(self.order.folder), run)
            private_files.share(self.folder)
        except OSError as error:
            problem = f"a replayer cannot get its private view of the files: {error}"
            raise SetupError(problem) from None

    @internals.hidden_from_dynamo
    def _collective(self, func: Any, real: Any, keys: Any, /, *args: Any, **kwargs: Any) -> Any:
        _, source, target = collectives.OPERATORS[func]
        if len(ranks := self.team.ranks) > 1 and not self.is_alone:
            call = collectives.Collective(func, args, kwargs)
            if dist.get_backend(call.group) != "fake":
                return real(keys, *args, **kwargs)
            # A pipeline's stages may talk through a group that holds other replicas too.
            if self._whole_team and call.other is not None and call.ranks[call.other] in ranks:
                other = ranks.index(call.ranks[call.other])
                return real(keys, args[0], self._whole_team.boxed(), other, *args[3:], **kwargs)
        sent, received = ([] if at is None else tensors_in(args[at]) for at in (source, target))
        answer, self.answer = self.answer, None
        with internals.unwatched(), torch.no_grad():
            if answer:
                answer()
            elif source != target:
                count = sent[0].numel() if len(sent) == 1 else 0
                for each in received:
                    if count and each.numel() % count == 0:
                        each.data.view(-1, count).copy_(sent[0].clone().reshape(1, -1))
                    else:
                        each.data.zero_()
        work = alone.finished_work(received, on=received)
        return (args[0], work) if len(internals.schema_of(func).returns) > 1 else work


def _set_up_of(log: AttemptLog | None, rank: int) -> str:
    with contextlib.suppress(LogError):  # No step can be replayed then.
        return str(log.heading(rank)["collectives"]) if log else ""
    return ""


def pose() -> Pose | None:
    """None unless `replayaudit look-back` has started this process."""
    folder, _ = board_and_key()
    return _pose_for(folder) if folder else None


@functools.cache
def _pose_for(folder: str) -> Pose:
    return Pose(Path(folder).absolute())
