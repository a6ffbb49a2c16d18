"""Forks a drill's PyTorch workers from one process that has done their imports.

Those take several seconds of a core, for every rank of every attempt. Standard input is a socket.
Each packet on it has a worker's arguments and its three standard streams, and the answer is its
process id. The other end is internal/drill/process/forker.go.
"""

import ctypes
import gc
import importlib
import json
import os
import runpy
import signal
import socket
import sys

_PR_SET_PDEATHSIG = 1


def _detach() -> int:
    """Forks twice, so that the drill adopts the worker. Returns 0 in it, and else its id."""
    drill = os.getppid()
    (id_in, id_out), (adopted_in, adopted_out) = os.pipe(), os.pipe()
    if middle := os.fork():
        os.waitpid(middle, 0)
        worker = int(os.read(id_in, 32))
        os.write(adopted_out, b".")
    elif worker := os.fork():
        os.setpgid(worker, worker)  # so that Ctrl-C does not reach it
        os.write(id_out, str(worker).encode())
        os._exit(0)
    for each in id_in, id_out, adopted_out:
        os.close(each)
    if not worker:
        os.read(adopted_in, 1)
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != drill:
            os._exit(1)
    os.close(adopted_in)
    return worker


def main() -> None:
    gc.disable()
    for name in "replayaudit.standin.llama_worker", "transformers.models.llama.modeling_llama":
        importlib.import_module(name)
    gc.freeze()  # or each worker's collections would copy every page that holds an object
    gc.enable()
    drill = socket.socket(fileno=0)
    while True:
        request, streams, _, _ = socket.recv_fds(drill, 1 << 16, 3)
        if not request:
            return
        if not (worker := _detach()):
            break
        for each in streams:
            os.close(each)
        drill.send(str(worker).encode())
    drill.detach()
    for number, each in enumerate(streams):
        os.dup2(each, number)
        os.close(each)
    sys.argv[1:] = json.loads(request)
    # A proof compares the main script with its own, so this must look like `python -m`.
    runpy.run_module("replayaudit.standin", run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
