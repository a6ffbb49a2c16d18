"""The audit's promises hold for any trainer that follows job.py, and not only for the stand-in."""

from pathlib import Path

import numpy as np
import pytest

from replayaudit.evidence_pb2 import Claim, Grade
from replayaudit.standin.exchange import Butterfly
from tests.exact.own_trainer import FAULTY_STEP, STEPS, train


@pytest.mark.parametrize(("fault", "micro_batches"), [("sum", 2), ("product", 4), ("product", 1)])
def test_a_full_replay_covers_every_micro_batch_and_their_sum(
    tmp_path: Path, fault: str, micro_batches: int
) -> None:
    grows_to = [micro_batches] * 4
    lineage, stop = train(tmp_path / "a", {2: [fault]}, Claim.unchecked, grows_to, replay_share=1)
    assert stop and stop.convicted == ["h2"] and lineage.step == FAULTY_STEP - 1
    lineage, stop = train(tmp_path / "b", {}, Claim.unchecked, grows_to, replay_share=1)
    assert (lineage.attempt, lineage.step, lineage.grade) == (1, STEPS, Grade.clean)


def test_a_share_that_no_longer_covers_every_micro_batch_earns_only_sampled(tmp_path: Path) -> None:
    lineage, _ = train(tmp_path, {}, Claim.unchecked, [8] * 4, replay_share=0.75)
    assert (lineage.step, lineage.grade, lineage.replay_share) == (STEPS, Grade.sampled, 0.75)


def test_ranks_that_differ_in_their_micro_batches_are_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="micro_batches"):
        train(tmp_path, {}, grows_to=[2, 2, 3, 2])


@pytest.mark.parametrize(
    "faults",
    [
        {2: ["weights"]},
        {0: ["weights unreported"]},
        {1: ["checked product"], 2: ["weights"]},
        {1: ["checked product"], 2: ["weights unreported"]},
        {2: ["checked product", "weights"]},
        {2: ["update"]},
        {2: ["sum"]},
    ],
    ids=str,
)
def test_a_repair_ends_on_the_fault_free_state(
    tmp_path: Path, faults: dict[int, list[str]]
) -> None:
    lineage, _ = train(tmp_path / "a", faults, on_error="repair")
    assert (lineage.state, lineage.grade) == (train(tmp_path / "b", {}).lineage.state, Grade.clean)
    assert set(lineage.convicted) == {f"a/h{rank}" for rank in faults}


def test_a_repair_leaves_the_groups_buffer_alone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    exchange = Butterfly.exchange
    monkeypatch.setattr(
        Butterfly, "exchange", lambda *given: np.frombuffer(exchange(*given).tobytes(), np.int32)
    )
    lineage, _ = train(tmp_path / "a", {2: ["checked product"]}, on_error="repair")
    assert lineage.state == train(tmp_path / "b", {}).lineage.state
