"""Runs the stand-in's own command on a broken host, without the project's injectors.

    BROKEN='{"kind": "product", "steps": [70]}' python broken_host.py JOB.json --pack ...

| kind    | on chip 0, in each of `steps`                                                         |
| product | the highest mantissa bit of a weight gradient's product flips                         |
| batch   | the chip trains on another rank's batch, which no self-check can see                  |
| send    | one bit flips in the first message to each of `peers` peers                           |
| receive | one bit flips in the first message that arrives                                       |
| nic     | at any time, a bit flips in a share `rate` of all that its sockets send and receive   |
"""

import json
import os
import random
import runpy
import socket
import threading

import numpy as np

from replayaudit.standin.chip import Chip
from replayaudit.standin.links import Links
from replayaudit.standin.model import Model
from replayaudit.standin.worker import BaseWorker

broken = json.loads(os.environ["BROKEN"])
random_, this = random.Random(broken.get("seed", 0)), threading.local()  # a chip is a thread
OUTPUTS = {"product": "weight_grad", "batch": "input", "send": "sent", "receive": "received"}


def wrap(owner, name):
    plain = getattr(owner, name)
    return lambda outer: setattr(owner, name, lambda *given: outer(plain, *given))


def strikes(kind):
    if broken["kind"] != kind or not getattr(this, "due", None):
        return False
    this.seat.injected(step=this.due.pop(), output=OUTPUTS[kind], during="train")
    return True


def flipped(data):
    copy = bytearray(data)
    copy[random_.randrange(len(copy))] ^= 1 << random_.randrange(8)
    return copy


@wrap(BaseWorker, "keep_pace")
def _(plain, seat):
    this.seat = seat
    plain(seat)


@wrap(Model, "gradient")
def _(plain, model, step, rank):
    this.due = {step} & set(broken.get("steps", []) if this.seat.chip.name.endswith("w0") else [])
    return plain(model, step, rank ^ strikes("batch"))


@wrap(Chip, "product")
def _(plain, chip, name, a, b, result, *more):
    plain(chip, name, a, b, result, *more)
    if name.startswith("weight") and strikes("product"):
        result.view(np.uint32).flat[np.abs(result).argmax()] ^= 1 << 22


@wrap(Links, "swap")
def _(plain, links, phase, outgoing, incoming, *more):
    if outgoing and strikes("send"):
        victims = random_.sample(list(outgoing), min(len(outgoing), broken.get("peers", 1)))
        outgoing = outgoing | {peer: memoryview(flipped(outgoing[peer])) for peer in victims}
    plain(links, phase, outgoing, incoming, *more)
    if incoming and strikes("receive"):
        message = random_.choice(list(incoming.values()))
        message[:] = flipped(message)


def glitches(data):
    return len(data) > 0 and random_.random() < broken["rate"]


if broken["kind"] == "nic":

    @wrap(socket.socket, "sendmsg")
    def _(plain, peer, pieces):
        whole = b"".join(pieces)
        return plain(peer, [flipped(whole) if glitches(whole) else whole])

    @wrap(socket.socket, "sendall")
    def _(plain, peer, data):
        return plain(peer, flipped(data) if glitches(data) else data)

    @wrap(socket.socket, "recv")
    def _(plain, peer, *size):
        data = plain(peer, *size)
        return bytes(flipped(data)) if glitches(data) else data

    @wrap(socket.socket, "recvmsg_into")
    def _(plain, peer, buffers):
        result = plain(peer, buffers)
        if result[0] == sum(map(len, buffers)) and glitches(buffers[-1]):
            buffers[-1][:] = flipped(buffers[-1])
        return result


runpy.run_module("replayaudit.standin", run_name="__main__")
