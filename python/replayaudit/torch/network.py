"""Chooses the network card for the audit's own messages."""

import contextlib
import fcntl
import os
import socket
import struct
from collections.abc import Callable, Iterable, Iterator
from ipaddress import ip_address

import torch.distributed as dist

from replayaudit.group.side_channel import address_towards
from replayaudit.torch import internals

_CARD = "GLOO_SOCKET_IFNAME"
_SIOCGIFADDR = 0x8915


def own_address(gather: Callable[[bytes], Iterable[bytes]]) -> str:
    """This machine's address on the route to rank 0, or from rank 0's machine to any other."""
    address = address_towards(os.environ.get("MASTER_ADDR", "127.0.0.1").strip("[]"))
    everyones = map(bytes.decode, gather(address.encode()))
    if not ip_address(address).is_loopback:
        return address
    remote = next((each for each in everyones if not ip_address(each).is_loopback), "")
    return address_towards(remote) if remote else address


@contextlib.contextmanager
def gloo_on_own_address() -> Iterator[None]:
    """Has a new gloo group use the card with that address. All ranks call it.

    Gloo would go by the host's name, which may lead to loopback. A job that has gloo already has
    shown that it does not.
    """
    card = ""
    if not any(each in dist.get_backend_config() for each in ("gloo", "fake")):
        card = _card_with(own_address(_gather_in_store))
    if chosen := card and not os.environ.get(_CARD):
        os.environ[_CARD] = card
    try:
        yield
    finally:
        if chosen:
            del os.environ[_CARD]


def _gather_in_store(item: bytes) -> Iterator[bytes]:
    """The other ranks' items are read only as they are needed."""
    store = dist.PrefixStore("replayaudit/address", internals.default_store())
    store.set(str(dist.get_rank()), item.decode())
    return (store.get(str(rank)) for rank in range(dist.get_world_size()))


def _card_with(address: str) -> str:
    """The card whose first IPv4 address that is, since gloo takes the first. Or ""."""
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # It has none.
                answer = fcntl.ioctl(probe, _SIOCGIFADDR, struct.pack("40s", name.encode()))
                if socket.inet_ntoa(answer[20:24]) == address != "127.0.0.1":
                    return name
    return ""
