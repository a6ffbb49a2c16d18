"""A vote hashes the new state, and that pass also renews its spare copies, in their old memory."""

import ctypes

import pytest
import torch
import torch.distributed as dist

from replayaudit.torch.kernels.fingerprint import address_of, fingerprint
from replayaudit.torch.replay.updates import Ballot
from replayaudit.torch.screen.held import Held
from replayaudit.torch.state.training import State


class Voter:
    """One replica, after its first step."""

    def __init__(self, spares):
        self.model, self.held = torch.nn.Linear(8, 8), Held()
        self.optimizer = torch.optim.Adam(self.model.parameters())
        self.model(torch.randn(4, 8)).square().sum().backward()
        self.optimizer.step()
        self.state = State([self.model], [self.optimizer], {})
        self.tensors = list(self.state.tensors().values())
        self.held.hold(self.tensors, spares=spares)

    def step(self):
        ballot = Ballot(self.state, self.held, self.optimizer)
        with self.held.writing(self.tensors):  # as each call of a watched update does
            self.optimizer.step()
        ballot.close()
        assert ballot.outputs == list(map(fingerprint, self.tensors))
        return ballot

    def flip(self):
        ctypes.c_uint32.from_address(address_of(self.tensors[0])).value ^= 1


@pytest.fixture(autouse=True)
def alone():
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    yield
    dist.destroy_process_group()


def test_the_new_state_takes_no_new_memory_and_a_later_flip_is_put_right():
    voter = Voter(spares=True)
    old = voter.held.spares(voter.tensors)
    voter.step()
    new, right = voter.held.spares(voter.tensors), voter.tensors[0].detach().clone()
    assert list(map(id, new)) == list(map(id, old)) and len(new) == len(voter.tensors)
    assert all(map(torch.equal, new, voter.tensors))
    voter.flip()
    [found] = voter.held.recheck(("", each) for each in voter.tensors)
    assert found.changed and found.is_stray_bit()
    found.restore()
    assert torch.equal(voter.tensors[0], right)


def test_the_copies_of_a_state_that_changed_at_rest_are_left_as_they_were():
    voter = Voter(spares=True)
    old = voter.held.spares(voter.tensors)
    values = [each.clone() for each in old]
    voter.flip()
    assert voter.step().began_on_changed_state()
    assert all(map(torch.equal, old, values))


def test_a_state_that_is_too_large_for_copies_gets_none():
    voter = Voter(spares=False)
    voter.step()
    assert not any(each.spare is not None for each in voter.held.rows(voter.tensors).values)
