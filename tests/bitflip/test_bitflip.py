"""The injector that works from another process, and a short campaign with it."""

import os
import random
import signal
import socket
import subprocess
import sys

import numpy as np
import pytest

from tests.bitflip.memory import flip_bit
from tests.bitflip.numpy_arrays import live_arrays

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs /proc/PID/mem")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_flip_lands_in_a_live_array_of_the_child_and_never_in_a_freed_one():
    ours, theirs = socket.socketpair()
    if not (pid := os.fork()):
        try:
            hidden = {"in a closure": lambda a=np.zeros((7, 26), np.int16)[:, ::2]: a}  # noqa: B008
            freed = [np.zeros((7, 11), np.int16) for _ in range(50)]
            del freed
            theirs.send(b"ready")
            theirs.recv(1)
            theirs.send(hidden["in a closure"]().tobytes())
            theirs.recv(1)
        finally:
            os._exit(0)
    shapes = set()

    def find(memory):
        arrays = live_arrays(memory)
        shapes.update(array.shape for array in arrays)
        return [array for array in arrays if array.shape == (7, 13)]

    try:
        ours.recv(5)
        flip = flip_bit(pid, find, random.Random(1))
        ours.send(b"?")
        after = np.frombuffer(ours.recv(4096), np.uint16).reshape(7, 13)
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    expected = np.zeros((7, 13), np.uint16)
    expected[flip.index] = 1 << flip.bit
    assert (after == expected).all()
    assert (7, 26) in shapes
    assert (7, 11) not in shapes


def test_a_short_campaign_breaks_no_promise():
    command = [
        sys.executable,
        "-m",
        "tests.bitflip",
        "--flips",
        "100",
        "--lanes",
        "2",
        "--models",
        "2",
    ]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    assert "chips named" in ended.stdout, "no flip can have reached anything"
