"""A copy of all that an update writes, with which it is taken back, or made again."""

import torch

from replayaudit.torch import internals
from replayaudit.torch.kernels.fingerprint import fingerprints, resolve
from replayaudit.torch.kernels.memory import clones
from replayaudit.torch.state.training import State
from replayaudit.torch.step.committed import CommittedState


class Picture:
    """The weights, the optimizer's state, the buffers and the gradients, as they are now.

    It keeps the fingerprints that the checks have of them, and hands those back with the values.
    So damage to a copy is found just as damage to the original is. Taking it waits for nothing.
    """

    def __init__(self, state: State, committed: CommittedState) -> None:
        self._held = committed.held
        self._tensors = committed.written_by_updates()
        self._fingerprints = self._held.hold(self._tensors)
        self._copies = clones(self._tensors)
        self._gradients = [(each, each.grad) for each in state.parameters.values()]
        #: An update may give a weight its first moments.
        self._moments = [
            (each.state, [(weight, own, dict(own)) for weight, own in each.state.items()])
            for each in state.optimizers
        ]

    def put_back(self) -> None:
        """Writes only what software has written since."""
        resolve(then := self._fingerprints, now := self._held.hold(self._tensors))
        rows = zip(self._tensors, self._copies, then, now, strict=True)
        if written := [(tensor, copy, was) for tensor, copy, was, got in rows if was != got]:
            tensors, copies, known = map(list, zip(*written, strict=True))
            with self._held.writing(tensors), internals.unwatched(), torch.no_grad():
                internals.copy_each(tensors, copies)
            self._held.hold(tensors, known)
        for weight, gradient in self._gradients:
            weight.grad = gradient
        for of_all, rows_of_each in self._moments:
            of_all.clear()
            for weight, own, values in rows_of_each:
                own.clear()
                own.update(values)
                of_all[weight] = own

    def is_still_true(self, committed: CommittedState) -> bool:
        """Whether the job has these very values now. It reads them all."""
        resolve(self._fingerprints, now := fingerprints(committed.written_by_updates(), sure=True))
        return now == self._fingerprints
