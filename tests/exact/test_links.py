"""Faults in the messages between chips, which name nobody.

Each accuses a link. Once chance cannot explain them, one end's network path is the lone suspect.
"""

import itertools
import json
import random
import threading
from pathlib import Path

import numpy as np
import pytest

from replayaudit import Relays
from replayaudit.evidence_pb2 import Chip, Link, Point, Work
from replayaudit.group.connection import Connection
from replayaudit.group.side_channel import SideChannel
from replayaudit.replay import links
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.worker import FINISHED, STOPPED
from tests.exact.runs import Run, fault
from tests.library.test_exchange import on_all
from tests.support.suspects import suspected_paths

NAMES = itertools.count()


def finished(tmp_path, service, *faults, **job):
    """Runs a job, resuming it until it ends or stops on a culprit, and has it judged."""
    job, resume = {"id": f"links-{next(NAMES)}", "steps": 12, **job}, None
    for _ in range(7):
        run = Run(tmp_path, *faults, resume=resume, **job)
        if run.record.codes != {STOPPED}:
            break
        stop = run.record.of("stopped")[0]
        if stop["convicted"] or "network path" in stop["reason"]:
            break
        resume = Path(run.record.of("checkpoint")[-1]["path"])
    service.catch_up(run.spools)
    run.name = job["id"]
    return run


def judged(tmp_path, service, *faults, **job):
    """Returns the job, and whom the judge named. No path may be the lone suspect."""
    run = finished(tmp_path, service, *faults, **job)
    assert suspected_paths(service, run.name) == []
    return run, service.named(run.name)


def traced(tmp_path, service, *faults, **job):
    """Returns the job, and each chip that links singled out, with the step. None may be named."""
    run = finished(tmp_path, service, *faults, **job)
    assert service.named(run.name) == []
    assert not any(line["convicted"] for line in run.record.of("stopped"))
    return run, suspected_paths(service, run.name)


def accused(run):
    heard = (h for h in run.case_files if h.work.kind == Work.message)
    return {(h.work.step, h.links[0].sender.name, h.links[0].receiver.name) for h in heard}


@pytest.fixture(scope="module")
def fault_free(tmp_path_factory):
    return Run(tmp_path_factory.mktemp("off"), audit="off", steps=12).sha256


def damage_in_transit(monkeypatch, chooses):
    """Goes around the injector. `chooses(group, outgoing, incoming)` gives two lists of peers."""
    swap = Butterfly._swap

    def faulty(group, phase, outgoing, incoming):
        gradients = any(each.dtype == np.int32 for each in (outgoing | incoming).values())
        to, of = chooses(group, outgoing, incoming) if gradients else ((), ())
        swap(group, phase, outgoing | {peer: outgoing[peer] ^ 512 for peer in to}, incoming)
        for peer in of:
            incoming[peer][3] ^= 1

    monkeypatch.setattr(Butterfly, "_swap", faulty)


def test_a_sender_that_damages_three_peers_is_the_lone_suspect(tmp_path, service, monkeypatch):
    def three_copies_of_its_sum(group, outgoing, _):
        one_sum = len({id(each) for each in outgoing.values()}) == 1
        return list(outgoing)[: 3 * (one_sum and group.rank == 5 and group._step % 3 == 0)], ()

    damage_in_transit(monkeypatch, three_copies_of_its_sum)
    job = {"hosts": 8, "workers_per_host": 1, "on_named": "continue"}
    assert traced(tmp_path, service, **job)[1] == [("h5w0", 12)]


def test_a_bad_receive_buffer_is_the_lone_suspect(tmp_path, service, monkeypatch):
    struck = set()

    def first_arrival(group, _, incoming):
        due = group.rank == 5 and group._step in {3, 6, 9, 10, 11} - struck and incoming
        return (), [struck.add(group._step) or min(incoming)] if due else ()

    damage_in_transit(monkeypatch, first_arrival)
    assert traced(tmp_path, service, on_named="continue")[1] == [("h2w1", 11)]


@pytest.mark.parametrize("policy", ["continue", "repair", "replace_and_resume"])
@pytest.mark.parametrize(("output", "peers"), [("received", 1), ("sent", 1), ("sent", 7)])
def test_the_fifth_fault_makes_a_lone_suspect(tmp_path, service, fault_free, output, peers, policy):
    five = fault(output, steps=[6, 8, 9, 10, 11], peers=peers)
    run, suspects = traced(tmp_path, service, five, on_named=policy)
    assert suspects == [("h2w1", 11)]
    assert len(accused(run)) == peers + 4
    clean = [name for name, grade in service.grades(run.name).items() if grade == "clean"]
    newest = max(int(name.rpartition("-")[2]) for name in clean)
    assert newest == {"continue": 5, "repair": 12, "replace_and_resume": 10}[policy]
    assert policy != "repair" or run.sha256 == fault_free
    status = service.command("status", run.name).stdout
    assert status.count("unresolved at") == 1  # Its peers are no longer suspects.
    assert "(1 suspect: h2w1); host h2 is not named, but is best left out" in status


@pytest.mark.parametrize("output", ["received", "sent"])
def test_one_fault_names_nobody_and_lists_both_ends(tmp_path, service, fault_free, output):
    run, suspects = traced(tmp_path, service, fault(output), on_named="repair")
    [(_, *ends)] = accused(run)
    [case] = json.loads(service.command("status", run.name, "--json").stdout)["runs"][0][
        "unresolved"
    ]
    assert not suspects
    assert "h2w1" in ends == [chip["name"] for chip in case["suspects"]]
    assert run.sha256 == fault_free


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bad cable leaves the same records")
def test_a_chip_that_keeps_damaging_messages_is_named(tmp_path, service):
    run = finished(tmp_path, service, fault("sent", steps=[6, 7, 8, 9, 10]), on_named="repair")
    if suspected_paths(service, run.name) + service.named(run.name) != [("h2w1", 10)]:
        pytest.fail("it is not even the lone suspect")
    assert service.named(run.name)


def expect_suspects(service, run):
    """Nobody is named, and both ends of every accused link are shown to the operator."""
    ends = {end for _, *pair in accused(run) for end in pair}
    status = json.loads(service.command("status", run.name, "--json").stdout)["runs"][0]
    assert {chip["name"] for case in status["unresolved"] for chip in case["suspects"]} == ends
    assert not run.convicted
    machines = service.command("machines").stdout
    assert machines.count(f"suspect   in run {status['run']} ") >= len(accused(run))
    return service.command("status", run.name).stdout


@pytest.mark.parametrize(("output", "peers"), [("received", 1), ("sent", 1), ("sent", 7)])
def test_four_faults_name_nobody_and_list_the_suspects(tmp_path, service, output, peers):
    four = fault(output, steps=[6, 9, 10, 11], peers=peers)
    run, suspects = traced(tmp_path, service, four, on_named="repair")
    assert not suspects
    assert len(accused(run)) == peers + 3
    assert "h2w1" in expect_suspects(service, run)


@pytest.mark.parametrize("output", ["received", "sent"])
@pytest.mark.parametrize(("hosts", "chips", "faults"), [(4, 1, 5), (4, 8, 5), (16, 1, 3)])
def test_a_chip_is_singled_out_in_jobs_of_every_shape(
    tmp_path, service, output, hosts, chips, faults
):
    steps = list(range(2, 2 + faults))
    job = {"hosts": hosts, "workers_per_host": chips, "steps": steps[-1], "on_named": "repair"}
    run, suspects = traced(tmp_path, service, fault(output, ["h1w0"], steps=steps), **job)
    assert suspects == [("h1w0", steps[-1])]
    assert run.record.codes == {FINISHED}


@pytest.mark.parametrize("output", ["received", "sent"])
@pytest.mark.parametrize("chips", [1, 8])
def test_three_hosts_are_too_few_to_single_out_a_chip(tmp_path, service, output, chips):
    job = {"hosts": 3, "workers_per_host": chips, "steps": 6, "on_named": "repair"}
    run, suspects = traced(tmp_path, service, fault(output, ["h1w0"], steps=[2, 3, 4, 5, 6]), **job)
    assert not suspects
    assert "too few hosts for three links" in expect_suspects(service, run)
    assert run.record.codes == {FINISHED}


def test_a_chip_that_was_moved_to_another_host_counts_once():
    def link(step, host, serial):
        return Link(
            at=Point(attempt=step, step=step),
            sender=Chip(host=host, serial=serial),
            receiver=Chip(host="healthy", serial="healthy"),
            sender_chosen=Point(attempt=step, step=step - 1),
        )

    earlier = [link(2, "b", "second"), link(1, "a", "first")]
    assert links.singled_out([link(3, "c", "third"), *earlier]).serial == "healthy"
    assert links.singled_out([link(3, "c", "first"), *earlier]) is None


def faults_on(*pairs):
    """One fault in each step, on the link between a pair of hosts."""
    return [
        Link(at=Point(attempt=1, step=step), sender=Chip(host=a), receiver=Chip(host=b))
        for step, (a, b) in enumerate(pairs)
    ]


@pytest.mark.parametrize(
    ("hosts", "one_way", "both_ways"), [(4, 5, 9), (6, 4, 6), (14, 4, 4), (15, 3, 4)]
)
def test_the_fewer_the_hosts_the_more_faults_chance_explains(hosts, one_way, both_ways):
    for pairs, needed in (["ab"], one_way), (["ba"], one_way), (["ab", "ca"], both_ways):
        faults = faults_on(*itertools.islice(itertools.cycle(pairs), needed))
        assert links.beyond_chance("a", faults, hosts)
        assert not links.beyond_chance("a", faults[1:], hosts)
        assert not links.beyond_chance("d", faults, hosts)


def switch_that_strikes(monkeypatch, senders):
    """A faulty network between healthy chips. `senders` has the rank that it hits in each step."""
    struck = set()

    def chooses(group, outgoing, _):
        due = senders.get(group._step) == group.rank and group._step not in struck and outgoing
        return [
            struck.add(group._step) or min(outgoing, key=(group.rank + 1).__xor__)
        ] if due else (), ()

    damage_in_transit(monkeypatch, chooses)


def test_a_faulty_switch_makes_no_lone_suspect_once_two_hosts_cannot_explain_it(
    tmp_path, service, monkeypatch
):
    switch_that_strikes(monkeypatch, {1: 0, 2: 2, 3: 4} | dict.fromkeys(range(5, 13), 0))
    run, suspects = traced(tmp_path, service, hosts=8, workers_per_host=1, on_named="repair")
    assert len({receiver for _, sender, receiver in accused(run) if sender == "h0w0"}) >= 3
    assert not suspects
    assert not any(line["convicted"] for line in run.record.of("stopped"))


@pytest.mark.parametrize(("remembered", "suspects"), [(100_000, []), (8, [("h0w0", 16)])])
def test_a_switch_that_has_shown_itself_is_remembered_for_longer_than_a_link(
    tmp_path, service, monkeypatch, remembered, suspects
):
    monkeypatch.setattr(links, "REMEMBERED_STEPS", 5)
    monkeypatch.setattr(links, "NETWORK_REMEMBERED_STEPS", remembered)
    switch_that_strikes(monkeypatch, {1: 2, 2: 4, 3: 6, 12: 0, 14: 0, 15: 0, 16: 0})
    reroute, relayed = Butterfly.reroute, {}

    def watch(group, relays):
        relayed[group._step + 1] = bool(relays.outgoing)
        reroute(group, relays)

    monkeypatch.setattr(Butterfly, "reroute", watch)
    job = {"hosts": 8, "workers_per_host": 1, "steps": 16, "on_named": "repair"}
    assert traced(tmp_path, service, **job)[1] == suspects
    assert not relayed[9]


def test_a_faulty_switch_whose_first_faults_strike_one_chip_gets_nobody_named(
    tmp_path, service, monkeypatch
):
    switch_that_strikes(monkeypatch, {1: 0, 3: 0, 5: 0})
    _, suspects = traced(tmp_path, service, hosts=6, workers_per_host=1, on_named="repair")
    assert not suspects


def test_three_bad_cables_or_a_bad_switch_port_get_nobody_named(tmp_path, service, monkeypatch):
    """Only one host's messages are damaged. The first three faults are on three cables."""
    switch_that_strikes(monkeypatch, dict.fromkeys(range(1, 12, 2), 0))
    run, suspects = traced(tmp_path, service, hosts=6, workers_per_host=1, on_named="repair")
    assert len(accused(run)) == 6
    assert suspects == [("h0w0", 7)]


def test_a_chip_that_damages_both_ways_is_singled_out_by_six_faults(tmp_path, service):
    both = fault("sent", steps=[3, 7, 10]), fault("received", steps=[5, 9, 11])
    _, suspects = traced(tmp_path, service, *both, hosts=6, on_named="repair")
    assert [chip for chip, _ in suspects] == ["h2w1"]


def traced_by_traffic(tmp_path, service, monkeypatch, due):
    """The suspects of 20 steps, if rank 2 errs once it has sent each of `due` steps' traffic."""
    sent, due = [0, 0], list(due)  # bytes in step 1 and in all

    def by_traffic(group, outgoing, _):
        if group.rank != 2 or not outgoing:
            return (), ()
        sent[1] += sum(each.nbytes for each in outgoing.values())
        if group._step == 1:
            sent[0] = sent[1]
        elif due and sent[1] > due[0] * sent[0]:
            due.pop(0)
            return [min(outgoing)], ()
        return (), ()

    damage_in_transit(monkeypatch, by_traffic)
    run, suspects = traced(tmp_path, service, workers_per_host=1, steps=20, on_named="repair")
    if len(accused(run)) < 2:
        pytest.fail("the faults did not fire")
    return [chip for chip, _ in suspects]


def test_faults_that_follow_the_traffic_are_traced_in_time(tmp_path, service, monkeypatch):
    """Promise 3 in small: 20 steps' ordinary traffic brings two faults, and three more are near."""
    assert traced_by_traffic(tmp_path, service, monkeypatch, [3, 12, 23, 26, 33]) == ["h2w0"]


def test_five_damaged_messages_single_out_a_chip_though_some_were_probes(
    tmp_path, service, monkeypatch
):
    assert traced_by_traffic(tmp_path, service, monkeypatch, [3, 7, 11, 15, 19]) == ["h2w0"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two links single out nobody")
def test_rare_faults_that_ignore_the_traffic_are_traced_in_time(tmp_path, service):
    """The same in small, but its faults follow the steps, so no probe brings the third sooner."""
    rare = fault("sent", ["h2w0"], steps=[3, 12, 23, 26])
    run, suspects = traced(tmp_path, service, rare, workers_per_host=1, steps=20, on_named="repair")
    if len(accused(run)) != 2:
        pytest.fail("the faults did not fire")
    assert suspects


def damage_probes(monkeypatch, steps, spares=lambda step, peer: False):
    """Rank 2 damages a message in step 2, and then the first probe after each of `steps`.

    Returns the step of each of its exchanges.
    """
    exchange, exchanged, due = Butterfly.exchange, [], []

    def counting(group, step, gradient):
        if group.rank == 2:
            exchanged.append(step)
            due[:] = (
                [step] if step in (2, *steps) and exchanged.count(step) == 1 + (step > 2) else []
            )
        return exchange(group, step, gradient)

    def chooses(group, outgoing, _):
        step = group.rank == 2 and outgoing and due and due.pop()
        return [min(outgoing)] if step and not spares(step, min(outgoing)) else (), ()

    monkeypatch.setattr(Butterfly, "exchange", counting)
    damage_in_transit(monkeypatch, chooses)
    return exchanged


@pytest.mark.parametrize("policy", ["repair", "replace_and_resume"])
def test_a_damaged_probe_singles_out_its_chip_and_spoils_nothing(
    tmp_path, service, fault_free, monkeypatch, policy
):
    damage_probes(monkeypatch, [5, 6, 8, 9])
    run, suspects = traced(tmp_path, service, on_named=policy)
    assert suspects == [("h1w0", 10)]
    assert set(service.grades(run.name).values()) == {"clean"}
    if policy == "repair":
        assert run.sha256 == fault_free
    else:  # It stops only once the chip is singled out, and loses no step.
        assert {line["step"] for line in run.record.of("stopped")} == {10}
        assert max(run.grades) == 9


def test_probes_that_draw_a_networks_faults_to_one_chip_get_nobody_named(
    tmp_path, service, monkeypatch
):
    """Without probes this job would have had one fault."""
    damage_probes(monkeypatch, [4, 6, 8])
    run, suspects = traced(tmp_path, service, workers_per_host=1, on_named="repair")
    assert len({receiver for _, _, receiver in accused(run)}) == 3
    assert len(accused(run)) == 4
    assert not suspects


@pytest.mark.parametrize(
    ("hosts", "faults", "last"), [(4, [], 6), (6, [3, 4, 5, 6], 5), (3, [], 0)]
)
def test_probes_end_when_they_find_nothing_or_can_tell_no_more(
    tmp_path, monkeypatch, hosts, faults, last
):
    monkeypatch.setattr(links, "PROBED_STEPS", 5)
    exchanged = damage_probes(monkeypatch, faults)
    Run(tmp_path, hosts=hosts, workers_per_host=1, steps=10, on_named="repair")
    assert {step for step in exchanged if exchanged.count(step) > 1} == set(range(3, last + 1))


@pytest.mark.parametrize(("steps", "suspected_at"), [(11, [11]), (20, [11, 20])])
def test_one_stray_fault_elsewhere_does_not_shield_a_chip_that_damages_probes(
    tmp_path, service, monkeypatch, steps, suspected_at
):
    monkeypatch.setattr(links, "REMEMBERED_STEPS", 16)
    damage_probes(monkeypatch, [4, 6, 8, 10, 13, 15, 17, 19])
    elsewhere = fault("sent", ["h6w0"], steps=[1])
    job = {"hosts": 8, "workers_per_host": 1, "steps": steps, "on_named": "repair"}
    run, found = traced(tmp_path, service, elsewhere, **job)
    assert any("h2w0" not in ends for _, *ends in accused(run))
    assert found == [("h2w0", step) for step in suspected_at]


@pytest.mark.parametrize(("hosts", "suspected_at"), [(4, [9]), (8, [7, 12])])
def test_a_chip_beside_a_bad_cable_is_singled_out(
    tmp_path, service, monkeypatch, hosts, suspected_at
):
    switch_that_strikes(monkeypatch, {1: 0})
    damage_probes(monkeypatch, range(3, 12))
    run, suspects = traced(tmp_path, service, hosts=hosts, workers_per_host=1, on_named="repair")
    assert (1, "h0w0", "h1w0") in accused(run)
    assert suspects == [("h2w0", step) for step in suspected_at]


def test_a_bad_cable_to_a_relay_gets_nobody_named(tmp_path, service, monkeypatch):
    """No chip is faulty. The network errs, thrice on one host's links, and then one cable does."""
    switch_that_strikes(monkeypatch, {1: 0})
    damage_probes(monkeypatch, range(3, 12), spares=lambda step, peer: step > 6 and peer != 3)
    run, suspects = traced(tmp_path, service, workers_per_host=1, on_named="repair")
    assert {step for step, _, _ in accused(run)} >= {1, 2, 4, 5, 6}
    assert not suspects


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a faulty network looks the same")
def test_a_chip_is_singled_out_despite_two_stray_faults_elsewhere(tmp_path, service, monkeypatch):
    switch_that_strikes(monkeypatch, {1: 4, 2: 6})
    chip = fault("sent", ["h2w0"], steps=[3, 5, 7, 9, 11])
    run, suspects = traced(tmp_path, service, chip, hosts=8, workers_per_host=1, on_named="repair")
    if len(accused(run)) != 7:
        pytest.fail("the faults did not fire")
    assert suspects


def test_two_bad_senders_never_frame_a_receiver(tmp_path, service, monkeypatch):
    """The second of them is the worst that it could be: the relay that rank 0 is given."""
    senders, reroute = [3], Butterfly.reroute

    def watch(group, relays):
        if 0 in relays.incoming and group.rank == relays.incoming[0] and len(senders) == 1:
            senders.append(group.rank)
        reroute(group, relays)

    def to_lowest_rank(group, outgoing, _):
        due = group.rank in senders and group._step % 4 == (3, 1)[senders.index(group.rank)]
        return [min(outgoing)] if due and outgoing else (), ()

    monkeypatch.setattr(Butterfly, "reroute", watch)
    damage_in_transit(monkeypatch, to_lowest_rank)
    job = {"hosts": 8, "workers_per_host": 1, "steps": 36}
    run, suspects = traced(tmp_path, service, on_named="repair", **job)
    assert accused(run) >= {(3, "h3w0", "h0w0"), (5, f"h{senders[1]}w0", "h0w0")}
    assert {chip for chip, _ in suspects} == {f"h{rank}w0" for rank in senders}


def test_a_faulty_relay_can_supply_the_last_link_only_of_a_faulty_chip(
    tmp_path, service, monkeypatch
):
    """Rank 3 damages three messages. Then its relay damages one, which looks like a fourth."""
    relay_of_3, reroute, struck = {}, Butterfly.reroute, set()

    def watch(group, relays):
        relay_of_3[group.rank] = relays.outgoing.get(3)
        reroute(group, relays)

    def strike(group, outgoing, incoming):
        rank, step = group.rank, group._step
        to = [min(outgoing)] if rank == 3 and step in (3, 6, 7) and outgoing else []
        of = [3] if rank == relay_of_3.get(rank) and step == 9 and 3 in incoming else []
        if not (to or of) or step in struck:
            return (), ()
        struck.add(step)
        return to, of

    monkeypatch.setattr(Butterfly, "reroute", watch)
    damage_in_transit(monkeypatch, strike)
    _, suspects = traced(tmp_path, service, hosts=8, workers_per_host=1, on_named="repair")
    assert (struck, suspects) == ({3, 6, 7, 9}, [("h3w0", 9)])


def test_three_bad_senders_never_get_a_receiver_named(tmp_path, service, monkeypatch):
    """Each damages one message to rank 0. The second and third are the relays that it is given."""
    relay_of_0, reroute, senders = {}, Butterfly.reroute, {}

    def watch(group, relays):
        relay_of_0[group.rank] = relays.incoming.get(0)
        reroute(group, relays)

    def strike(group, outgoing, _):
        rank, step = group.rank, group._step
        due = rank == 3 if step == 3 else step in (6, 9) and rank == relay_of_0.get(rank)
        if not (due and 0 in outgoing) or step in senders:
            return (), ()
        senders[step] = f"h{rank}w0"
        return [0], ()

    monkeypatch.setattr(Butterfly, "reroute", watch)
    damage_in_transit(monkeypatch, strike)
    _, suspects = traced(tmp_path, service, hosts=8, workers_per_host=1, on_named="repair")
    assert len(set(senders.values())) == 3
    assert not suspects


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither has three healthy peers")
def test_two_bad_senders_among_four_hosts_are_singled_out(tmp_path, service):
    first = fault("sent", ["h0w0"], steps=[1, 3, 5, 7, 9, 11], id="a")
    second = fault("sent", ["h1w0"], steps=[2, 4, 6, 8, 10, 12], id="b")
    run, suspects = traced(tmp_path, service, first, second, workers_per_host=1, on_named="repair")
    if len(accused(run)) != 12:
        pytest.fail("the faults did not fire")
    assert {chip for chip, _ in suspects} == {"h0w0", "h1w0"}


def test_a_second_link_that_was_not_chosen_does_not_count(tmp_path, service, monkeypatch):
    def to_lowest_rank(group, outgoing, _):
        due = group.rank in (3, 5) and (group._step in (3, 7) or group._step >= 11)
        return [min(outgoing)] if due and outgoing else (), ()

    damage_in_transit(monkeypatch, to_lowest_rank)
    job = {"hosts": 8, "workers_per_host": 1, "steps": 16, "on_named": "repair"}
    run, suspects = traced(tmp_path, service, **job)
    assert accused(run) >= {(3, "h3w0", "h0w0"), (3, "h5w0", "h0w0")}
    assert {chip for chip, _ in suspects} == {"h3w0", "h5w0"}


@pytest.mark.parametrize("output", ["received", "sent"])
def test_every_chip_of_a_bad_host_is_singled_out(tmp_path, service, output):
    both = fault(output, ["h2w0", "h2w1"], steps=[3, 5, 7, 9, 11])
    _, suspects = traced(tmp_path, service, both, on_named="repair")
    assert {chip for chip, _ in suspects} == {"h2w0", "h2w1"}


def test_a_relay_that_damages_what_it_holds_is_named_and_frames_nobody(
    tmp_path, service, monkeypatch
):
    swap, held, relay = Butterfly._swap, {}, []

    def faulty(group, phase, outgoing, incoming):
        if group._step == 9 and group.rank != 5 and not relay:
            for values in outgoing.values():
                if any(
                    values is each for each in held.get(group.rank, [])
                ):  # it came from rank 5, and is passed on
                    relay.append(f"h{group.rank // 2}w{group.rank % 2}")
                    values[0] ^= 4
        if group._step == 9 and 5 in incoming:
            held.setdefault(group.rank, []).append(incoming[5])
        swap(group, phase, outgoing, incoming)

    monkeypatch.setattr(Butterfly, "_swap", faulty)
    _, named = judged(tmp_path, service, fault("sent"), on_named="repair")
    assert named == [(relay[0], 9)]


def test_two_copies_that_are_damaged_in_many_places_are_both_named(tmp_path):
    both = [fault("reduced_grad", [chip], elements=200, id=chip) for chip in ("h0w0", "h2w1")]
    assert Run(tmp_path, *both, on_named="continue").convicted == {"h0w0", "h2w1"}


@pytest.mark.parametrize("rank", [0, 5, 15])
@pytest.mark.parametrize("place", ["summed here", "arrived"])
def test_a_copy_that_changes_before_it_is_passed_on_frames_nobody(
    tmp_path, service, monkeypatch, rank, place
):
    """With 16 chips the total spreads in two stages, and this strikes between them."""
    deliver = Butterfly._deliver

    def faulty(group, stage, outgoing, incoming, summing):
        deliver(group, stage, outgoing, incoming, summing)
        if (group._step, group.rank, stage, summing) == (3, rank, 1, False):
            next(iter((incoming if place == "arrived" else outgoing).values()))[0] ^= 8

    monkeypatch.setattr(Butterfly, "_deliver", faulty)
    job = {"hosts": 16, "workers_per_host": 1, "steps": 4, "on_named": "repair"}
    assert judged(tmp_path, service, **job)[1] == [(f"h{rank}w0", 3)]


def test_a_copy_that_changes_after_arriving_is_named_though_its_source_is_wrong_too(
    tmp_path, monkeypatch
):
    exchange = Butterfly.exchange

    def faulty(group, step, gradient):
        total = exchange(group, step, gradient)
        if step == 6 and group.rank in (0, 5):
            total[total.size * 5 // 8 + 1 + group.rank] ^= 64  # in the share that rank 5 summed
        return total

    monkeypatch.setattr(Butterfly, "exchange", faulty)
    assert Run(tmp_path, on_named="continue").convicted == {"h0w0", "h2w1"}


@pytest.mark.parametrize(
    ("output", "key"),
    [
        ("weight_grad", "gradient/"),  # a witness's result, for a repair
        ("reduction_sum", "hop/6/0"),  # a hop's inputs, for its witnesses
        ("weights", "next/"),  # the majority's next state, for a dissenter
    ],
)
def test_values_that_go_bad_after_the_side_channel_has_verified_them_do_no_harm(
    tmp_path, service, fault_free, monkeypatch, output, key
):
    fetch, struck = SideChannel.fetch, []

    def faulty(side_channel, rank, name, *span):
        raw = fetch(side_channel, rank, name, *span)
        if name.startswith(key) and not name.endswith(("shape", "all")) and not struck:
            struck.append(side_channel.rank)
            return bytes([raw[0] ^ 1]) + raw[1:]
        return raw

    monkeypatch.setattr(SideChannel, "fetch", faulty)
    run, named = judged(tmp_path, service, fault(output, steps=[6, 9]), on_named="repair")
    assert struck
    assert {chip for chip, _ in named} == {"h2w1"}
    if run.record.codes == {STOPPED}:  # a repair that does not add up is not applied
        service.repair("h2w1")
        run = Run(tmp_path, resume=tmp_path / "r" / "attempt-1-step-5", id=run.name, steps=12)
    assert run.sha256 == fault_free


def test_a_chip_that_damages_what_the_side_channel_brings_changes_no_outcome(
    tmp_path, service, fault_free, monkeypatch
):
    """It is rank 0, through which every claim of every hearing passes."""
    ask, read, asking, reads = (
        SideChannel._ask,
        Connection._read,
        threading.local(),
        itertools.count(1),
    )

    def marked(side_channel, rank, request):
        asking.rank = side_channel.rank
        return ask(side_channel, rank, request)

    def faulty(channel, size_bytes):
        raw = read(channel, size_bytes)
        hit = getattr(asking, "rank", None) == 0 and size_bytes > 100 and next(reads) % 2
        return raw[:-5] + bytes([raw[-5] ^ 1]) + raw[-4:] if hit else raw

    monkeypatch.setattr(SideChannel, "_ask", marked)
    monkeypatch.setattr(Connection, "_read", faulty)
    run, named = judged(tmp_path, service, fault("weight_grad"), on_named="repair")
    assert next(reads) > 2
    assert named == [("h2w1", 6)]
    assert run.sha256 == fault_free


def test_a_damaged_greeting_gives_no_chip_the_name_of_another(tmp_path, service, monkeypatch):
    gather, struck = Butterfly.gather, []

    def faulty(group, item):
        if group.rank == 5 and b"h2w1" in item and not struck:
            struck.append(item := item.replace(b"\0h2w1\0", b"\0h3w1\0"))  # one bit
        return gather(group, item)

    monkeypatch.setattr(Butterfly, "gather", faulty)
    _, named = judged(tmp_path, service, fault("weight_grad"), on_named="repair")
    assert struck
    assert named == [("h2w1", 6)]


def test_a_case_needs_no_earlier_one_to_show_which_chips_were_convicted(tmp_path):
    """The judge may hear the earlier one last."""
    faults = (
        fault("sent", ["h1w0"], steps=[1], id="a"),
        fault("weight_grad", ["h1w0"], steps=[2]),
        fault("weights", ["h2w0"], steps=[3]),
        fault("sent", ["h3w0"], steps=[4, 5, 6, 7, 8], id="b"),
    )
    run = Run(tmp_path, *faults, hosts=8, workers_per_host=1, steps=8, on_named="repair")
    claims = [claim for case in run.case_files if case.work.step == 3 for claim in case.claims]
    assert {claim.chip.name for claim in claims if claim.barred} == {"h1w0"}
    lists = [case.links[1:] for case in run.case_files]
    assert any(lists)
    assert all(link.at.step != 1 for each in lists for link in each)


def test_a_link_is_forgotten_when_its_fault_stays_away(tmp_path, service, monkeypatch):
    monkeypatch.setattr(links, "REMEMBERED_STEPS", 3)
    rare = fault("sent", steps=[3, 7, 11, 15, 19])
    run, suspects = traced(tmp_path, service, rare, steps=20, on_named="repair")
    assert not suspects
    assert [len(h.links) for h in run.case_files] == [1] * len(run.case_files)


@pytest.mark.parametrize("size", [3, 12, 18])
def test_relays_change_no_sum_and_are_the_only_peers_of_their_suspects(size):
    rng = random.Random(size)
    gradients = np.random.default_rng(size).integers(-(2**20), 2**20, (size, 1001), np.int32)

    def drawn():
        return {
            rank: rng.choice([r for r in range(size) if r != rank])
            for rank in rng.sample(range(size), 3)
        }

    routes = [*(Relays(drawn(), drawn()) for _ in range(5)), Relays({0: 2}, {1: 2})]

    def work(group):
        for relays in routes:
            group.reroute(relays)
            assert (group.exchange(1, gradients[group.rank]) == gradients.sum(0)).all()
        transfers = group.transfers()
        return {p for t in transfers for p in t.sent}, {p for t in transfers for p in t.received}

    peers = on_all(size, work)
    assert peers[0][0] == peers[1][1] == {2}
