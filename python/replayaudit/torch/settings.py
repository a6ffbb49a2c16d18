"""What a PyTorch job can choose about its audit, and where the defaults come from."""

import os
import socket
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from replayaudit import embedded
from replayaudit.evidence_pb2 import Chip
from replayaudit.job import Ranks
from replayaudit.settings import Settings
from replayaudit.torch.check.levels import DEFAULT_LEVEL, Level


@dataclass(frozen=True, kw_only=True)
class TorchSettings(Settings):
    #: How much the self-check covers. With None only the sampled replay is left.
    screen: str | Level | None = DEFAULT_LEVEL
    #: Where the chip is that redoes each chip's calls, which earns `clean`: "other host", "same
    #: host" or None. It replaces the screen. By default a model with int8 layers gets "other host".
    peer: str | None = "default"
    #: Sum over ranks in a way that names a chip for a wrong sum. A peer implies it. It changes the
    #: order of the sums, as `replayaudit.torch.OrderedSums` does for an unaudited job.
    ordered_sums: bool = False
    #: A checkpoint's path; or "recommended", which asks the service if the run has begun before;
    #: or None, to start at step 0.
    resume: str | Path | None = "recommended"
    #: The lowest grade that a recommended checkpoint may have. "best" is the best that this job
    #: can earn.
    accept: str = "best"
    #: Nothing that the audit finds or suffers stops training. It implies on_error="continue".
    report_only: bool = False
    #: The job runs a service of its own. By default it does if it is on one machine, and is given
    #: neither a `service` nor a `spool`.
    embedded: bool = False
    #: Refuse a restart whose first batch is not the one that followed its checkpoint before.
    check_data: bool = True
    #: Host memory for the calls that a chip keeps for a sampled replay, in each half of a step.
    max_sample_bytes: int = 512 << 20
    #: A rank whose state and gradients fit in this keeps a spare copy of them. A value that changes
    #: there can then be put right, and its chip named even if no replica has that value.
    max_spare_bytes: int = 384 << 20
    #: The checkpoint to prove instead of training. `replayaudit verify` sets it.
    verify: str = field(default_factory=lambda: os.environ.get("REPLAYAUDIT_VERIFY", ""))

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.peer not in ("default", "other host", "same host", None):
            raise ValueError(f"peer {self.peer!r}: give 'other host', 'same host' or None")

    @property
    def has_service(self) -> bool:
        return bool(self.service or self.embedded)

    @classmethod
    def of(
        cls, group: Ranks, chip: Chip, folder: Path | str, options: dict[str, Any]
    ) -> "TorchSettings":
        """Fills in from the environment what `options` leaves out."""
        spools = os.environ.get("REPLAYAUDIT_SPOOL", f"/var/tmp/replayaudit-{os.getuid()}")
        defaults: dict[str, Any] = {
            "spool": Path(spools) / chip.host,
            "service": os.environ.get("REPLAYAUDIT_SERVICE", ""),
            "check_data": os.environ.get("REPLAYAUDIT_CHECK_DATA") != "0",
        }
        for name in "run", "resume", "accept", "on_error", "screen":
            if (variable := f"REPLAYAUDIT_{name.upper()}") in os.environ:
                defaults[name] = os.environ[variable]
        if is_report_only(options):
            options = options | {"report_only": True, "on_error": "continue"}
        # Whoever chooses a spool means to ship it.
        chosen = options.keys() & {"service", "spool"} or "REPLAYAUDIT_SPOOL" in os.environ
        if not (defaults["service"] or chosen):
            defaults["embedded"] = len(set(group.gather(socket.gethostname().encode()))) == 1
        if (defaults | options).get("embedded"):
            defaults["spool"] = embedded.spools_of(Path(folder).absolute()) / chip.host
        if "listen_host" not in options:
            defaults["listen_host"] = _own_address(group)
        return cls(folder=Path(folder).absolute(), **defaults | options)


def is_report_only(options: dict[str, Any]) -> bool:
    default = os.environ.get("REPLAYAUDIT_REPORT_ONLY", "") not in ("", "0")
    return bool(options.get("report_only", default))


def this_chip(device: torch.device) -> Chip:
    """REPLAYAUDIT_HOST may hold `{rank}`, so that one machine can stand for several."""
    host = os.environ.get("REPLAYAUDIT_HOST", socket.gethostname())
    host = host.replace("{rank}", str(dist.get_rank()))
    if device.type == "cuda":
        uuid = torch.cuda.get_device_properties(device).uuid
        return Chip(host=host, name=f"{host}/gpu{device.index}", serial=f"GPU-{uuid}")
    name = f"{host}/cpu{os.environ.get('LOCAL_RANK', dist.get_rank())}"
    return Chip(host=host, name=name, serial=name)


def _own_address(group: Ranks) -> str:
    """This machine's address on the route to rank 0, or from rank 0's machine to any other."""
    address = _address_towards(os.environ.get("MASTER_ADDR", "127.0.0.1"))
    remote = [each for each in group.gather(address.encode()) if not each.startswith(b"127.")]
    return (
        _address_towards(remote[0].decode()) if remote and address.startswith("127.") else address
    )


def _address_towards(host: str) -> str:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))  # no packet is sent
        return str(probe.getsockname()[0])
