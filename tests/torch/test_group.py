"""The audit's own process group."""

import os
import resource
import socket
import time
from unittest import mock

import numpy as np
import pytest
import torch.distributed as dist

from replayaudit.job import PeerLostError
from replayaudit.torch.group import GlooGroup
from tests.support.ranks import on_ranks, start_rank

DEADLINE_S = 60


def close_or_wait(rank, coordinator, root):
    """Returns how long the rank waited in a tally that rank 0 has left."""
    start_rank(rank, coordinator, root)
    group = GlooGroup(DEADLINE_S)
    dist.barrier()
    began, _still_referred_to = time.monotonic(), group.raw
    if rank == 0:
        group.close()
    else:
        with pytest.raises(PeerLostError):
            group.tally(0, np.zeros(2, np.int64))
    waited_s = time.monotonic() - began
    dist.barrier()
    return waited_s


def test_a_rank_that_closes_the_group_frees_the_others_though_it_is_still_referred_to(tmp_path):
    assert max(on_ranks(3, close_or_wait, tmp_path)) < DEADLINE_S / 2


def fail_in_a_ring(rank, coordinator, root, forks):
    """Rank 1 leaves before an all-gather, and each other rank once that has failed for it."""
    start_rank(rank, coordinator, root, 6)
    group, (ended, end) = GlooGroup(DEADLINE_S), os.pipe()
    if forks and not os.fork():  # as a data loader does
        os.close(end)
        os._exit(len(os.read(ended, 1)))
    dist.barrier()
    began = time.monotonic()
    if rank != 1:
        with pytest.raises(PeerLostError) as _kept:
            group.gather(b"")
    group.close()
    waited_s = time.monotonic() - began
    dist.barrier()
    os.close(end)
    return waited_s


@pytest.mark.parametrize("forks", [False, True])
def test_so_does_one_whose_neighbours_have_left_or_that_has_forked(tmp_path, forks):
    assert max(on_ranks(6, fail_in_a_ring, tmp_path, forks)) < DEADLINE_S / 2


def connection():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


def joined_by_both(rank, coordinator, root):
    start_rank(rank, coordinator, root, 2)
    group = GlooGroup(DEADLINE_S)
    dist.barrier()  # A rank that is still joining would lose its peer.
    return group


def close_beside_a_thread(rank, coordinator, root):
    """Other threads close sockets after the group has listed all descriptors."""
    group = joined_by_both(rank, coordinator, root)
    live = [connection() for _ in range(4)]
    closing, dup = [socket.socket() for _ in range(64)], os.dup
    with mock.patch("os.dup", lambda fd: [each.close() for each in closing] and dup(fd)):
        group.close()
    for near, far in live:
        near.sendall(b"a")
        assert far.recv(1) == b"a"
    dist.barrier()


def test_closing_it_ends_no_other_connection_whose_copy_takes_a_freed_number(tmp_path):
    on_ranks(2, close_beside_a_thread, tmp_path)


def hand_over_meanwhile(rank, coordinator, root):
    """Another thread closes its end of a pipe that a child has inherited, as a data loader does."""
    group, (mine, childs) = joined_by_both(rank, coordinator, root), socket.socketpair()
    if not os.fork():
        mine.close()
        os._exit(childs.send(childs.recv(1)))
    with mock.patch("replayaudit.torch.group.internals.unwatched") as unwatched:
        unwatched.return_value.__enter__.side_effect = childs.close
        group.close()
    mine.sendall(b"a")
    return childs.fileno(), mine.recv(1)


def test_nor_a_pipe_that_is_being_handed_to_a_child(tmp_path):
    assert on_ranks(2, hand_over_meanwhile, tmp_path) == [(-1, b"a")] * 2


def close_at_the_limit(rank, coordinator, root):
    """The descriptors run out after the group has copied the sockets."""
    group = joined_by_both(rank, coordinator, root)
    live = [connection() for _ in range(4)]
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with mock.patch("replayaudit.torch.group.internals.unwatched") as unwatched:
        enter = unwatched.return_value.__enter__
        enter.side_effect = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        group.close()
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    for near, far in live:
        near.sendall(b"a")
        assert far.recv(1) == b"a"
    dist.barrier()


def test_nor_any_when_no_more_files_can_be_opened(tmp_path):
    on_ranks(2, close_at_the_limit, tmp_path)
