"""The step log's format: what it keeps, how large it is, and that an earlier release's opens."""

import base64
import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.roster import Roster, greeting
from replayaudit.group.side_channel import SideChannel
from replayaudit.record import checkpoint
from replayaudit.torch.capture.claim import Entry as Kind
from replayaudit.torch.capture.claim import StepClaim
from replayaudit.torch.history import rank_notes, step_log
from replayaudit.torch.history.claim_summary import COMPUTED
from replayaudit.torch.history.step_log import Entry, StepLog
from replayaudit.torch.screen.recomputation import Recomputation

CHIPS = [Chip(host=f"h{rank}", name=f"chip{rank}", serial=f"s{rank}") for rank in range(6)]


@pytest.fixture
def on_all(tmp_path, monkeypatch):
    """Calls a function with each rank's world. Four ranks share a file."""
    monkeypatch.setattr(rank_notes, "RANKS_PER_FILE", 4)
    channels = [SideChannel("127.0.0.1", b"secret", 60) for _ in CHIPS]
    roster = Roster([greeting(chip, channels[r].address, "") for r, chip in enumerate(CHIPS)])
    alike = {"roster": roster, "lineage": Lineage(step=9), "folder": SimpleNamespace(path=tmp_path)}
    worlds = [SimpleNamespace(rank=r, side_channel=c, **alike) for r, c in enumerate(channels)]
    for rank, each in enumerate(channels):
        each.set_peers(rank, roster.side_channels)
    with ThreadPoolExecutor(len(CHIPS)) as pool:
        yield lambda function: list(pool.map(function, worlds))
        for each in channels:
            each.close()


def claim_of(kinds, seed):
    chance = random.Random(seed)
    return StepClaim(kinds=list(kinds), values=[chance.getrandbits(64) - 2**63 for _ in kinds])


def log_of(rank, steps, previous=""):
    made = StepLog(previous, "began", CHIPS[rank], {"threads": str(rank % 2)})
    for step in range(steps):
        claim = claim_of([Kind.FORWARD, Kind.GRADIENT] * 100, step * len(CHIPS) + rank)
        entry = Entry.of(2**60 + step, claim, Recomputation())
        made.add(replace(entry, attempt=1 + step // 150, reached=rank, recomputation=[step // 70]))
    return made


def test_a_summary_tells_the_sort_of_the_first_difference_as_all_values_would():
    logged = claim_of(random.Random(0).choices(list(Kind), k=200), 0)
    values = [v for k, v in zip(logged.kinds, logged.values, strict=True) if k != Kind.SUMMAND]
    whole = Entry(0, np.array(values, np.int64).tobytes(), None, None)
    for entry in Entry.of(0, logged, Recomputation()), whole:
        assert entry.first_difference(logged) is None
        assert entry.first_difference(claim_of([Kind.FORWARD, *logged.kinds], 1)) is None
        for (at, kind), spreads in itertools.product(enumerate(logged.kinds), [False, True]):
            end = 200 if spreads and kind != Kind.SUMMAND else at + 1
            own = claim_of(logged.kinds, 0)
            own.values[at:end] = claim_of(logged.kinds, 1).values[at:end]
            sorts = {Kind.SUMMAND: None, Kind.SENT: kind, Kind.RECEIVED: kind}
            assert entry.first_difference(own) == sorts.get(kind, COMPUTED)


def test_a_block_of_ranks_shares_a_file_in_which_a_step_takes_32_bytes(tmp_path, on_all):
    on_all(lambda world: log_of(world.rank, 200).write(world, "name", 7))
    files = list(tmp_path.glob("trails/name/from-*"))
    assert len(files) == 2
    assert sum(each.stat().st_size for each in files) < len(CHIPS) * (200 * 32 + 500)
    for rank in range(len(CHIPS)):
        expected = replace(log_of(rank, 200), lineage=Lineage(step=9), small_state=7)
        assert replace(StepLog.read(tmp_path, "name", rank), serials=[]) == expected


def test_a_damaged_step_log_is_refused_or_reads_as_before(tmp_path, on_all):
    on_all(lambda world: log_of(world.rank, 2).write(world, "name", 7))
    path, right = tmp_path / "trails/name/from-4.json", StepLog.read(tmp_path, "name", 5)
    whole, outcomes = path.read_bytes(), set()
    for at in range(len(whole)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        try:
            outcomes.add(StepLog.read(tmp_path, "name", 5) == right)
        except ValueError as error:
            outcomes.add(str(error))
    assert outcomes == {True, "rank 5's step log for name is missing or damaged"}


def test_a_step_log_with_a_file_for_each_rank_and_every_value_still_opens(tmp_path):
    claim = claim_of([Kind.FORWARD, Kind.RECEIVED], 0)
    values = base64.b64encode(np.array(claim.values, np.int64).tobytes()).decode()
    entry = {"batch": 1, "claim": values, "recomputation": None, "attempt": 2, "reached": 3}
    facts = {"previous": "", "began": "b", "chip": {"host": "h0"}, "setup": {}, "serials": ["s0"]}
    (logs := tmp_path / "trails/name").mkdir(parents=True)
    (logs / "0.json").write_bytes(checkpoint.manifest_text(Lineage(), entries=[entry], **facts))
    [got] = StepLog.read(tmp_path, "name", 0).entries
    assert (got.batch, got.attempt, got.reached, got.first_difference(claim)) == (1, 2, 3, None)
    claim.values[1] ^= 1
    assert got.first_difference(claim) == Kind.RECEIVED


def test_one_rank_alone_works_out_advice_from_a_few_logs(on_all, monkeypatch):
    for n in range(1, 31):
        on_all(lambda world, n=n: log_of(world.rank, 1, f"c{n - 1}").write(world, f"c{n}", 0))
    read, reads = rank_notes.read, []
    monkeypatch.setattr(rank_notes, "read", lambda *args: reads.append(args) or read(*args))
    world = on_all(lambda world: world)[0]
    del world.side_channel
    advice = step_log.advice(world, "run", "c30", {"s3": CHIPS[3]})
    assert advice.startswith("It touched c15 to c30 and perhaps earlier ones")
    assert len(reads) == step_log.MAX_ADVISED
