"""What a PyTorch job can choose about its audit, and where the defaults come from."""

import os
import socket
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from replayaudit.evidence_pb2 import Chip
from replayaudit.settings import Settings
from replayaudit.torch.screen import DEFAULT_LEVEL, Level


@dataclass(frozen=True, kw_only=True)
class TorchSettings(Settings):
    #: How much the self-check covers. With None only the sampled replay is left.
    screen: str | Level | None = DEFAULT_LEVEL
    #: A checkpoint's path; or "recommended", which asks the service if the run has begun before;
    #: or None, to start at step 0.
    resume: str | Path | None = "recommended"
    #: The lowest grade that a recommended checkpoint may have.
    accept: str = "clean"
    #: Host memory for one tape. Work that needs more cannot be heard, so it names nobody.
    max_tape_bytes: int = 32 << 30
    #: The checkpoint to prove instead of training. `replayaudit verify` sets it.
    verify: str = field(default_factory=lambda: os.environ.get("REPLAYAUDIT_VERIFY", ""))

    @classmethod
    def of(cls, chip: Chip, folder: Path | str, options: dict[str, Any]) -> "TorchSettings":
        """Fills in from the environment what `options` leaves out."""
        spools = os.environ.get("REPLAYAUDIT_SPOOL", f"/var/tmp/replayaudit-{os.getuid()}")
        defaults: dict[str, Any] = {
            "spool": Path(spools) / chip.host,
            "service": os.environ.get("REPLAYAUDIT_SERVICE", ""),
            "accept": os.environ.get("REPLAYAUDIT_ACCEPT", "clean"),
        }
        if "listen_host" not in options:
            defaults["listen_host"] = _own_address()
        return cls(folder=Path(folder).absolute(), **defaults | options)


def this_chip(device: torch.device) -> Chip:
    """REPLAYAUDIT_HOST may hold `{rank}`, so that one machine can stand for several."""
    host = os.environ.get("REPLAYAUDIT_HOST", socket.gethostname())
    host = host.replace("{rank}", str(dist.get_rank()))
    if device.type == "cuda":
        uuid = torch.cuda.get_device_properties(device).uuid
        return Chip(host=host, name=f"{host}/gpu{device.index}", serial=f"GPU-{uuid}")
    name = f"{host}/cpu{os.environ.get('LOCAL_RANK', dist.get_rank())}"
    return Chip(host=host, name=name, serial=name)


def _own_address() -> str:
    """This machine's address on the route to rank 0. No packet is sent."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((os.environ.get("MASTER_ADDR", "127.0.0.1"), 1))
        address = str(probe.getsockname()[0])
    # Rank 0's machine may know its own name as a loopback address, which no other host can reach.
    addresses = [""] * dist.get_world_size()
    dist.all_gather_object(addresses, address)
    remote = [each for each in addresses if not each.startswith("127.")]
    if remote and address.startswith("127."):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.connect((remote[0], 1))
            address = str(probe.getsockname()[0])
    return address
