"""The audit's own keys and tables are on the faulty chip too. Damage to them names that chip, and
must never hide an error, name a healthy chip, or end certification."""

import gc
import json

import numpy as np
import pytest

from replayaudit.evidence_pb2 import Chip, Claim
from replayaudit.group.roster import Roster, greeting
from replayaudit.standin import checks, data
from replayaudit.standin.config import Config
from replayaudit.standin.model import Model
from replayaudit.standin.worker import FINISHED, STOPPED
from tests.exact.runs import Run, fault

CONFIG = Config(width=16, layers=2, rows=8, micro_batches=2, features=["momentum", "dropout"])


def arrays_in(*roots):
    """Found by following references, so that this does not rest on the product's own list."""
    found, waiting = {}, list(roots)
    while waiting:
        each = waiting.pop()
        if isinstance(each, np.ndarray):
            found[id(each)] = each
        elif not isinstance(each, type):
            waiting += gc.get_referents(each)
    return [array for array in found.values() if array.size]


def train_one_step(model, step):
    gradient = model.gradient(step, 0)
    update = model.update(step, gradient.values.copy())
    model.commit()
    return gradient.whole, update


def test_a_flip_in_any_key_or_table_fails_the_next_gradient_and_changes_nothing_else():
    healthy, model = Model(CONFIG, b"key"), Model(CONFIG, b"key")
    tables = arrays_in(model._keys, model._sums)
    assert len(tables) > 30
    for number, table in enumerate(tables):
        step = 2 * number + 1
        table[-1] ^= 1
        assert model.fingerprint() == healthy.fingerprint()
        table[0] ^= 4
        (right, right_update), (claimed, update) = (
            train_one_step(m, step) for m in (healthy, model)
        )
        assert claimed.checks == Claim.failed
        assert claimed.fingerprint != right.fingerprint
        assert update == right_update
        assert train_one_step(model, step + 1) == train_one_step(healthy, step + 1)


def test_a_zeroed_key_hides_no_error():
    model = Model(CONFIG, b"key")
    for array in arrays_in(model._keys.examples):
        array.fill(0)  # Now every product of activations passes, whatever it holds.
    model._chip.wrote = lambda name, buffer, tile: name == "product0" and buffer.fill(900)
    assert model.replay_part(1, 0, 0).checks == Claim.failed


@pytest.mark.parametrize("where", ["key", "masks"])
def test_a_worker_that_was_damaged_before_its_seal_has_another_assignment(monkeypatch, where):
    right, draw_key, noise = Model(CONFIG, b"key").assignment(1, 0), checks.draw_key, data.noise

    def damaged_key(run_key, name, length):
        key = draw_key(run_key, name, length)
        key.values[0] ^= name == "examples" and where == "key"
        return key

    def damaged_noise(seed, name, *shape):
        values = noise(seed, name, *shape)
        if name == where:
            values[0, 0] = not values[0, 0]
        return values

    monkeypatch.setattr(checks, "draw_key", damaged_key)
    monkeypatch.setattr(data, "noise", damaged_noise)
    assert Model(CONFIG, b"key").assignment(1, 0) != right


def damage_keys(monkeypatch, ranks, damage):
    """From outside the injector, in each of these ranks as step 2 begins."""
    gradient = Model.gradient

    def damaged(model, step, rank):
        if step == 2 and rank in ranks:
            damage(model)
        return gradient(model, step, rank)

    monkeypatch.setattr(Model, "gradient", damaged)


def flip_statistics_key(model):
    model._keys.statistics.values[0] ^= 1 << 9


def check_with_service(service, run, name, named):
    service.catch_up(run.spools)
    assert {chip for chip, _ in service.named(name)} == named
    assert not json.loads(service.command("status", name, "--json").stdout)["runs"][0].get("halted")


def test_certification_goes_on_after_a_flip_in_a_key(tmp_path, monkeypatch, service):
    """Every micro-batch is sampled, so that the wrong checksum is sure to meet its witnesses."""
    job = {"id": "key", "workers_per_host": 1, "on_named": "repair", "replay_share": 1}
    plain = Run(tmp_path / "plain", **job | {"audit": "off"})
    damage_keys(monkeypatch, {2}, flip_statistics_key)
    run = Run(tmp_path, **job)
    check_with_service(service, run, "key", {"h2w0"})
    assert run.record.of("finished")[0]["sha256"] == plain.record.of("finished")[0]["sha256"]
    assert set(service.grades("key").values()) == {"clean"}


def test_a_key_that_no_seal_covers_does_not_halt_the_run(tmp_path, monkeypatch, service):
    def swap_key(model):
        """As if a pointer to it had been damaged. The chip's checks all still pass."""
        keys = model._keys
        values = keys.parameters.values.copy()
        values[keys.statistics_rows] ^= 1 << 9
        keys.parameters = checks.Key(values)
        keys.statistics = keys.parameters[keys.statistics_rows]

    damage_keys(monkeypatch, {2}, swap_key)
    run = Run(tmp_path, id="unsealed", workers_per_host=1, replay_share=1)
    assert {c.checks for h in run.case_files for c in h.claims if not c.replay} == {Claim.passed}
    check_with_service(service, run, "unsealed", {"h2w0"})


def test_two_hosts_with_the_same_damaged_key_do_not_outvote_the_third(
    tmp_path, monkeypatch, service
):
    damage_keys(monkeypatch, {1, 2}, flip_statistics_key)
    run = Run(tmp_path, id="alike", hosts=3, workers_per_host=1, replay_share=1)
    assert run.record.codes == {STOPPED}
    service.catch_up(run.spools)
    assert "h0w0" not in {chip for chip, _ in service.named("alike")}


def test_a_chip_whose_keys_cannot_be_restored_is_named(tmp_path, monkeypatch, service):
    def damage(model):
        for view in model._key_guard._views[:2]:  # one array and its spare
            view[0] ^= 1

    damage_keys(monkeypatch, {2}, damage)
    run = Run(tmp_path, id="stuck", workers_per_host=1)
    assert run.record.codes == {STOPPED}
    check_with_service(service, run, "stuck", {"h2w0"})


@pytest.mark.parametrize("when", ["written", "at_rest"])
def test_the_injectors_checker_fault_stays_and_is_repaired_in_every_step(tmp_path, service, when):
    name = f"checker-{when}"
    run = Run(tmp_path, fault("checker", steps=[3], when=when), id=name, on_named="repair")
    assert run.record.codes == {FINISHED}
    assert [line["step"] for line in run.record.of("injected")] == [3, 4, 5, 6, 7, 8]
    check_with_service(service, run, name, {"h2w1"})
    assert set(service.grades(name).values()) == {"clean"}


def test_every_chip_keeps_its_auditor_after_a_flip_in_the_roster():
    chips = [Chip(host=f"h{rank}", name=f"c{rank}", serial=f"s{rank}") for rank in range(4)]
    roster = Roster([greeting(chip, ("127.0.0.1", 1), "") for chip in chips])
    roster._place[2] ^= 1
    assert {roster.audited_by(rank, 0) for rank in range(4)} == {0, 1, 2, 3}
