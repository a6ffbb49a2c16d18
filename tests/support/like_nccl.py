"""A backend for CPUs with those traits of NCCL that gloo lacks. It moves its bytes by gloo.

- It has `PREMUL_SUM`, and makes an average by multiplying each term first.
- It coalesces. Nothing in a batch is launched until its end, and only the batch's handle counts.
- A synchronous collective of the older backend returns no handle.
- A group's calls run in turn, so a collective waits for a receive that was posted before it.
- Its order of addition depends on the group's hosts, and on whether a buffer is registered.

It shows what the audit does given those traits, and not that NCCL has them.
"""

import itertools
from collections.abc import Callable
from functools import reduce

import pytest
import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Backend

needed = pytest.mark.skipif(torch.__version__ < "2.16", reason="it needs backends in Python")
# The audit wraps this method to hear the job's waits. A real backend's own are in C++.
_WAIT = dist.Work.wait
_BACKENDS, _NUMBERS = [], itertools.count()


class Handle(dist.Work):
    """What is left to do happens only in `wait`, so a result that is read too soon is stale."""

    def __init__(self, *steps):
        super().__init__()
        self._steps = list(steps)

    def wait(self, *_):
        while self._steps:
            self._steps.pop(0)()
        return True


class LikeNccl(Backend):
    supports_coalescing = property(lambda _: True)

    def __init__(self, store, rank, size, timeout):
        super().__init__(rank, size)
        self._gloo, self._batch = dist.ProcessGroupGloo(store, rank, size, timeout), None
        #: Whether it returns handles as the backend of PyTorch 2.16 does.
        self.is_new = True
        #: Puts the ranks' terms in the order in which they are added. It is also given the input.
        self.order: Callable = lambda terms, _given: terms
        #: Is given the name of each call and its result, as a faulty chip would be.
        self.strike: Callable = lambda _name, _result: None
        #: Whether a collective behind a posted receive raises, where NCCL's might wait for ever.
        self.in_turn, self._posted = False, 0

    def getBackendName(self):
        return "like_nccl"

    def start_coalescing(self):
        self._batch = []

    def end_coalescing(self):
        launches, self._batch = self._batch, None
        return Handle(*[launch() for launch in launches])

    def send(self, tensors, to, tag):
        def launch():
            work = self._gloo.send([tensors[0].detach().clone()], to, tag)
            return lambda: _WAIT(work)

        return self._call(launch)

    def recv(self, tensors, by, tag):
        def launch():
            work = self._gloo.recv([message := torch.empty_like(tensors[0])], by, tag)
            self._posted += 1

            def arrive():
                _WAIT(work)
                self._posted -= 1
                self._fill("recv", tensors[0], message)

            return arrive

        return self._call(launch)

    def allreduce(self, tensors, options):
        def result():
            return self._reduced(tensors[0], options)

        return self._collective("allreduce", tensors[0], result, options)

    def reduce_scatter_single(self, out, given, options):
        def result():
            return self._reduced(given, options).view(self.size(), -1)[self.rank()]

        return self._collective("reduce_scatter", out, result, options)

    def all_gather_single(self, out, given, options):
        return self._collective("all_gather", out, lambda: torch.cat(self._all(given)), options)

    def gather_single(self, out, given, options):
        def launch():
            whole = torch.cat(self._all(given))
            return lambda: self.rank() != options.rootRank or self._fill("gather", out, whole)

        return self._call(launch)

    def _collective(self, name, out, result, options):
        def launch():
            assert not (self.in_turn and self._posted), f"{name} waits behind a posted receive"
            with torch._C._DisableTorchDispatch():
                values = result()
            return lambda: self._fill(name, out, values)

        if self._batch is None and not (options.asyncOp or self.is_new):
            return launch()()
        return self._call(launch)

    def _call(self, launch):
        if self._batch is None:
            return Handle(launch())
        self._batch.append(launch)
        return Handle() if self.is_new else None

    def _fill(self, name, out, values):
        with torch._C._DisableTorchDispatch():
            out.data.copy_(values.view(out.shape))  # A kernel's write moves no version.
            self.strike(name, out.data)

    def _reduced(self, given, options):
        how, mine = options.reduceOp, given
        if how == dist.ReduceOp.PREMUL_SUM:
            mine = given * how.factor
        elif how == dist.ReduceOp.AVG:
            mine = given * (1 / self.size())
        combine = torch.maximum if how == dist.ReduceOp.MAX else torch.add
        return reduce(combine, self.order(self._all(mine), given))

    def _all(self, mine):
        parts = [torch.empty_like(mine) for _ in range(self.size())]
        _WAIT(self._gloo.allgather([parts], [mine.detach().clone()]))
        return parts


def new_group(ranks=None, **traits):
    """All ranks call it, as they do `dist.new_group`. `traits` are attributes of `LikeNccl`."""
    return dist.new_group(ranks, backend=_registered(traits))


def replace_default_group(store, **traits):
    """All ranks call it, with the path of one file that does not exist yet."""
    rank, size = dist.get_rank(), dist.get_world_size()
    dist.barrier()
    dist.destroy_process_group()
    store = dist.FileStore(str(store), size)
    dist.init_process_group(_registered(traits), store=store, rank=rank, world_size=size)


def _registered(traits):
    """Its name avoids "nccl", with which the audit refuses weights on a CPU."""

    def create(*args):
        _BACKENDS.append(backend := LikeNccl(*args))  # C++ does not keep its Python half alive.
        vars(backend).update(traits)
        return backend

    dist.Backend.register_backend(name := f"lookalike{next(_NUMBERS)}", create, devices=["cpu"])
    return name
