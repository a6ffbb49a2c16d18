"""A step log keeps a short summary of each claim, and a large job's ranks share its files."""

import base64
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest

from replayaudit.torch.capture.claim import Entry as Kind
from replayaudit.torch.capture.claim import StepClaim
from replayaudit.torch.history import step_log
from replayaudit.torch.history.claim_summary import COMPUTED
from replayaudit.torch.history.step_log import Entry, StepLog
from replayaudit.torch.screen.recomputation import Recomputation
from tests.torch.small_jobs import DDP, mlp, run

KINDS = [Kind.INPUT, Kind.FORWARD, Kind.SENT, Kind.RECEIVED, Kind.SUMMAND, Kind.RECEIVED]
KINDS += [Kind.FORWARD, Kind.GRADIENT, Kind.SENT, Kind.GRADIENT]


def claim_of(kinds):
    values = np.random.default_rng(0).integers(-(2**63), 2**63, len(KINDS)).tolist()
    values, zeros = [7] * (len(kinds) - len(KINDS)) + values, [0] * len(kinds)
    return StepClaim(list(map(int, kinds)), zeros, zeros, values, zeros, zeros)


def as_summary(claim):
    return Entry.of(0, claim, Recomputation())


def as_released(claim):
    values = np.array(claim.portable().values, np.int64).tobytes()
    return Entry(0, "", None, claim=base64.b64encode(values).decode())


def differing_from(claim, place):
    values = [each ^ (at >= place) << 40 for at, each in enumerate(claim.values)]
    return replace(claim, values=values)


@pytest.mark.parametrize("logged", [as_summary, as_released])
def test_a_log_shows_whether_the_first_other_value_was_computed_sent_or_received(logged):
    entry = logged(claim := claim_of(KINDS))
    assert entry.compare(claim) == (None, False)
    for place, kind in enumerate(KINDS):
        kind = KINDS[place + 1] if kind == Kind.SUMMAND else kind
        sort = kind if kind in (Kind.SENT, Kind.RECEIVED) else COMPUTED
        assert entry.compare(differing_from(claim, place)) == (sort, False), place


@pytest.mark.parametrize("logged", [as_summary, as_released])
def test_a_step_that_did_more_is_compared_by_its_gradients(logged):
    entry, longer = logged(claim_of(KINDS)), claim_of([Kind.FORWARD, *KINDS])
    assert entry.compare(longer) == (None, False)
    assert entry.compare(differing_from(longer, len(KINDS))) == (None, True)


def job_in_blocks(me):
    with patch.object(step_log, "BLOCK_RANKS", 2):
        me.train(DDP(mlp()), count=4)


def test_ranks_share_a_file_and_damage_costs_only_its_own_line(tmp_path, monkeypatch):
    monkeypatch.setattr(step_log, "BLOCK_RANKS", 2)
    folder = run(tmp_path, job_in_blocks).folder
    logs = folder / "trails/attempt-1-step-2"
    assert {each.name for each in logs.glob("*.json*")} == {"from-0.jsonl", "from-2.jsonl"}

    def hosts_with_logs():
        chains = (dict(step_log.unproved(folder, "attempt-1-step-4", r, ())) for r in range(3))
        found = [each[logs.name] for each in chains]
        assert [(e.chip.host, len(e.entries)) for e in found] == [(f"h{r}", 2) for r in range(3)]
        return [each.chip.host for each in found if not each.is_lost]

    assert hosts_with_logs() == ["h0", "h1", "h2"]
    first = logs / "from-0.jsonl"
    first.write_bytes(first.read_bytes().replace(b'"h0"', b'"h9"', 1))
    assert hosts_with_logs() == ["h1", "h2"]
    first.unlink()
    assert hosts_with_logs() == ["h2"]
    with pytest.raises(ValueError, match="missing or damaged"):
        StepLog.read(folder, logs.name, 1)
