"""The protocol from end to end, on the stand-in, as far as the spool."""

import threading
from pathlib import Path

import pytest

from replayaudit import PeerLostError
from replayaudit.evidence_pb2 import Claim
from replayaudit.exact import saving
from replayaudit.exact.stepping import Stepper
from replayaudit.record import checkpoint
from replayaudit.replay import witnesses
from replayaudit.replay.ruling import rule
from replayaudit.standin.chip import Chip
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.model import Model
from replayaudit.standin.worker import FINISHED, PEER_LOST, STOPPED
from tests.exact.runs import Run, fault

TRAINING = [
    "input",
    "activation",
    "nonlinearity",
    "weight_grad",
    "bias_grad",
    "grad_after_evidence",
    "reduction_sum",
    "reduced_grad",
    "optimizer_state",
    "weights",
]


@pytest.fixture(scope="module")
def fault_free(tmp_path_factory):
    return Run(tmp_path_factory.mktemp("off"), audit="off").sha256


@pytest.mark.parametrize(
    ("settings", "grade"),
    [
        ({}, "clean"),
        ({"audit": "replay", "replay_share": 1}, "clean"),
        ({"audit": "replay"}, "sampled"),
    ],
)
def test_a_healthy_job_gets_the_grade_it_earns(tmp_path, fault_free, settings, grade):
    run = Run(tmp_path, **settings)
    assert run.grades == {0: "clean", 4: grade, 8: grade}
    assert run.sha256 == fault_free
    assert not run.record.of("alarm")


@pytest.mark.parametrize("audit", [{}, {"audit": "replay", "replay_share": 1}])
@pytest.mark.parametrize("output", TRAINING)
def test_the_job_stops_and_rescues_the_step_before(tmp_path, fault_free, output, audit):
    run = Run(tmp_path, fault(output), on_named="replace_and_resume", **audit)
    assert run.record.codes == {STOPPED}
    assert run.convicted == {"h2w1"}
    assert run.grades == {0: "clean", 4: "clean", 5: "clean"}
    rescue = Path(run.record.of("checkpoint")[-1]["path"])
    assert Run(tmp_path, resume=rescue, **audit).sha256 == fault_free


@pytest.mark.parametrize("output", TRAINING)
def test_repair_outlasts_a_chip_that_is_always_wrong(tmp_path, fault_free, output):
    always = fault(output, steps=[5, 6, 7, 8], on_recompute="identical")
    run = Run(tmp_path, always, on_named="repair")
    assert run.convicted == {"h2w1"}
    assert run.grades[8] == "clean"
    assert run.sha256 == fault_free


@pytest.mark.parametrize("output", TRAINING)
def test_continuing_taints_what_follows_and_blames_nobody_else(tmp_path, output):
    run = Run(tmp_path, fault(output, bits=[30], elements=50), on_named="continue")
    assert run.record.codes == {FINISHED}
    assert run.convicted == {"h2w1"}
    assert run.grades == {0: "clean", 4: "clean", 5: "clean", 8: "tainted"}


@pytest.mark.parametrize("share", [None, 1])
@pytest.mark.parametrize("meeting_bytes", [2000, 700], ids=["alarms fit", "several sittings"])
def test_every_alarm_of_a_storm_is_heard_by_witnesses_outside_its_rack(
    tmp_path, monkeypatch, meeting_bytes, share
):
    monkeypatch.setattr(witnesses, "MAX_MERGED_BYTES", meeting_bytes)
    monkeypatch.setattr(witnesses, "CANDIDATES", 4)
    rack = {f"h{host}w0" for host in range(4, 16)}
    faults = fault("weight_grad", sorted(rack), steps=[2])
    job = {"hosts": 32, "workers_per_host": 1, "steps": 2, "replay_share": share}
    run = Run(tmp_path, faults, on_named="continue", **job)
    # The judge does not count a witness once it is named itself.
    serials = {c.chip.serial for h in run.case_files for c in h.claims if not c.replay}
    assert {c.chip.name for h in run.case_files for c in rule(h.claims, serials).convicted} == rack


@pytest.mark.parametrize("meeting_bytes", [1 << 20, 2500], ids=["alarms fit", "several sittings"])
@pytest.mark.parametrize("audit", [{}, {"audit": "replay"}], ids=["checked", "unchecked"])
def test_a_case_does_not_rest_on_witnesses_that_are_about_to_be_named(
    tmp_path, monkeypatch, meeting_bytes, audit
):
    """Every healthy chip is in a dispute too, as the auditor of a faulty one."""
    monkeypatch.setattr(witnesses, "MAX_MERGED_BYTES", meeting_bytes)
    storm = {f"h{host}w0" for host in range(16) if host % 4 != 3}
    faults = fault("weight_grad", sorted(storm), steps=[2])
    job = {"hosts": 16, "workers_per_host": 1, "steps": 2, "replay_share": 1, **audit}
    run = Run(tmp_path, faults, on_named="continue", **job)
    serials = {c.chip.serial for h in run.case_files for c in h.claims if c.chip.name in storm}
    assert {c.chip.name for h in run.case_files for c in rule(h.claims, serials).convicted} == storm


def test_a_chip_heard_in_a_later_sitting_is_neither_witness_nor_rescuer(tmp_path, monkeypatch):
    monkeypatch.setattr(witnesses, "MAX_MERGED_BYTES", 400)
    storm = {f"h{host}w0" for host in range(0, 16, 2)}
    writers, save = set(), saving.save

    def watch(world, ranks, rescue):
        writers.update(world.roster.chips[rank].name for rank in ranks if rescue)
        return save(world, ranks, rescue)

    monkeypatch.setattr(saving, "save", watch)
    job = {"hosts": 16, "workers_per_host": 1, "steps": 3}
    run = Run(tmp_path, fault("weight_grad", sorted(storm), steps=[3]), on_named="repair", **job)
    replayers = {c.chip.name for h in run.case_files for c in h.claims if c.replay}
    assert run.convicted == storm
    assert writers and storm.isdisjoint(replayers | writers)
    assert run.record.codes == {FINISHED}


@pytest.mark.parametrize("error", [1, -1, 2**20, -(2**24)])
@pytest.mark.parametrize("where", ["old momentum", "step"])
def test_an_update_that_adds_up_but_is_wrong_is_outvoted(
    tmp_path, fault_free, monkeypatch, where, error
):
    """These errors keep weights = next weights + next momentum."""
    gradient, descend, victim = Model.gradient, Chip.descend, []

    def begin(model, step, rank):
        if (step, rank) == (6, 5):
            victim.append(model._chip)
        return gradient(model, step, rank)

    def faulty(chip, names, op, tile):
        hit = chip in victim and not victim.clear()
        if hit and where == "old momentum":
            op.momentum.flat[7] += 8 * error  # a smaller error can decay to nothing
        descend(chip, names, op, tile)
        if hit and where == "step":
            op.weights.flat[7] += error
            op.next_momentum.flat[7] -= error

    monkeypatch.setattr(Model, "gradient", begin)
    monkeypatch.setattr(Chip, "descend", faulty)
    run = Run(tmp_path, on_named="repair")
    assert run.convicted == {"h2w1"}
    assert run.sha256 == fault_free


@pytest.mark.parametrize("audit", [{}, {"audit": "replay", "replay_share": 1}])
@pytest.mark.parametrize("output", TRAINING)
def test_a_faint_fault_at_rest_is_named_and_repaired(tmp_path, fault_free, output, audit):
    faint = fault(output, when="at_rest", pick="smallest")
    run = Run(tmp_path, faint, on_named="repair", **audit)
    assert run.convicted == {"h2w1"}
    assert run.sha256 == fault_free


@pytest.mark.parametrize("buffer", ["weights_momentum0", "weights_as_used0", "scales"])
def test_a_fault_at_rest_is_named_though_the_next_state_came_out_right(tmp_path, buffer):
    """Without the feature `momentum`, the update reads the old momentum and multiplies it by 0."""
    faint = fault("any", buffer=buffer, when="at_rest", pick="smallest")
    run = Run(tmp_path, faint, features=[], on_named="continue")
    assert run.convicted == {"h2w1"}
    assert (run.grades[4], run.grades[8]) == ("clean", "tainted")


def test_two_errors_that_cancel_in_the_sum_are_both_named(tmp_path, monkeypatch):
    exchange = Butterfly.exchange

    def faulty(group, step, gradient):
        gradient[7] += (step == 6) * {4: 1, 5: -1}.get(group.rank, 0)
        return exchange(group, step, gradient)

    monkeypatch.setattr(Butterfly, "exchange", faulty)
    assert Run(tmp_path).convicted == {"h2w0", "h2w1"}


def test_an_open_update_is_heard_though_one_replica_has_another_total(tmp_path, fault_free):
    broken = []

    def break_once(line):
        if line["kind"] == "alarm" and not broken:
            broken.append(line)
            raise PeerLostError("as if this worker had been cut off")

    own_copy = fault("reduced_grad", ["h1w0"], on_recompute="identical")
    run = Run(tmp_path, fault("weights"), own_copy, on_named="repair", watch=break_once)
    assert run.convicted == {"h1w0", "h2w1"}
    assert run.sha256 == fault_free


@pytest.mark.parametrize("cut_off", [True, False])
def test_a_wrong_update_is_heard_though_its_chip_misread_the_total(tmp_path, fault_free, cut_off):
    broken = []

    def break_once(line):
        if line["kind"] == "alarm" and cut_off and not broken:
            broken.append(line)
            raise PeerLostError("as if this worker had been cut off")

    faults = fault("weights"), fault("any", buffer="checksum")
    run = Run(tmp_path, *faults, on_named="repair", watch=break_once)
    assert len(run.record.of("injected")) == 2
    assert run.convicted == {"h2w1"}
    assert run.sha256 == fault_free
    assert not list(tmp_path.glob("r/open-claims/*"))


def test_several_chips_wrong_in_one_step(tmp_path, fault_free):
    faults = [
        fault("weight_grad", ["h0w0", "h0w1"]),
        fault("reduction_sum", ["h1w0"]),
        fault("reduced_grad", ["h3w1"], elements=40),
    ]
    run = Run(tmp_path, *faults, on_named="repair")
    assert run.convicted == {"h0w0", "h0w1", "h1w0", "h3w1"}
    assert run.sha256 == fault_free


@pytest.mark.parametrize("policy", ["repair", "continue", "replace_and_resume"])
@pytest.mark.parametrize("output", ["activation", "reduction_sum", "reduced_grad", "evidence"])
def test_a_wrong_update_is_heard_beside_another_alarm(tmp_path, fault_free, output, policy):
    other = fault(output, ["h0w0"], bits=[20], buffer="checksum" if output == "evidence" else None)
    run = Run(tmp_path, other, fault("optimizer_state"), on_named=policy)
    assert len(run.record.of("injected")) == 2
    assert run.convicted == ({"h2w1"} if output == "evidence" else {"h0w0", "h2w1"})
    assert run.grades.get(8) == {"repair": "clean", "continue": "tainted"}.get(policy)
    assert policy != "repair" or run.sha256 == fault_free


@pytest.mark.parametrize("policy", ["repair", "replace_and_resume"])
@pytest.mark.parametrize("chip", ["h0w0", "h1w0", "h2w1", "h3w1"])
@pytest.mark.parametrize("output", ["activation", "weights"])
def test_a_damaged_copy_of_the_old_state_is_never_trusted(
    tmp_path, fault_free, output, chip, policy
):
    damage = fault("any", [chip], buffer="old_state", bits=[18])
    run = Run(tmp_path, damage, fault(output), on_named=policy)
    assert len(run.record.of("injected")) == 2
    assert {"h2w1"} <= run.convicted <= {"h2w1", chip}
    assert run.grades[5] == "clean"
    rescue = tmp_path / "r" / "attempt-1-step-5"
    assert (run if policy == "repair" else Run(tmp_path, resume=rescue)).sha256 == fault_free


@pytest.mark.parametrize("chip", ["h0w0", "h1w0", "h2w1", "h3w1"])
@pytest.mark.parametrize("name", ["weights", "momentum"])
def test_a_next_state_that_rots_at_the_tally(tmp_path, monkeypatch, fault_free, name, chip):
    """The old weights are worked out from it, so that chip loses both states."""
    set_aside = Stepper._set_aside

    def after_rotting(stepper):
        if stepper.world.chip.name == chip:
            stepper.world.job.proposed()[name].reshape(-1)[3] ^= 1 << 18
        return set_aside(stepper)

    monkeypatch.setattr(Stepper, "_set_aside", after_rotting)
    run = Run(tmp_path, fault("activation"), on_named="replace_and_resume")
    assert (run.convicted, run.grades[5]) == ({"h2w1", chip}, "clean")
    assert Run(tmp_path, resume=tmp_path / "r" / "attempt-1-step-5").sha256 == fault_free


def test_a_rescue_does_not_accept_a_damaged_copy_of_the_old_state(tmp_path, monkeypatch):
    adopted, adopt = [], Model.adopt
    monkeypatch.setattr(Model, "adopt", lambda m: adopted.append(adopt(m)) or adopted[-1])
    damage = fault("any", ["h1w0"], buffer="old_state")
    run = Run(tmp_path, damage, fault("weight_grad"), on_named="replace_and_resume")
    assert len(run.record.of("injected")) == 2
    assert run.grades[5] == "clean"
    assert {state.hex() for state in adopted} <= {e.report.lineage.state for e in run.evidence}


def test_a_bad_copy_at_the_head_of_the_panel_hides_no_wrong_update(tmp_path):
    """The copy's lowest bit is rounded away, so that chip's next state is the majority's."""
    faults = fault("reduced_grad", ["h0w0"]), fault("any", ["h0w0"], buffer="checksum", steps=[7])
    updates = (
        fault("weights", ["h3w0"]),
        fault("activation", ["h1w0"], steps=[7]),
        fault("optimizer_state", steps=[7]),
    )
    run = Run(tmp_path, *faults, *updates, on_named="repair")
    assert run.convicted == {"h0w0", "h3w0", "h1w0", "h2w1"}


def test_a_source_whose_own_copy_is_wrong_convicts_nobody(tmp_path, monkeypatch):
    """Its memory spoils one value on the way to one peer, and others where they lie."""
    swap = Butterfly._swap

    def faulty(group, phase, outgoing, incoming):
        shares_the_sum = len(outgoing) > 1 and len({id(each) for each in outgoing.values()}) == 1
        if (group.rank, group._step) == (5, 6) and shares_the_sum and incoming:
            outgoing = outgoing | {0: outgoing[0].copy()}
            outgoing[0][3] ^= 1 << 9
        swap(group, phase, outgoing, incoming)

    monkeypatch.setattr(Butterfly, "_swap", faulty)
    run = Run(tmp_path, fault("reduced_grad", elements=200), on_named="continue")
    assert run.convicted == {"h2w1"}


def test_a_lone_healthy_host_does_not_doubt_its_own_copy(tmp_path):
    faults = [fault(output, ["h0w0"], elements=32) for output in ("reduction_sum", "reduced_grad")]
    run = Run(tmp_path, *faults, hosts=2, workers_per_host=1, on_named="continue")
    failed = {e.claim.chip.name for e in run.evidence if e.claim.checks == Claim.failed}
    assert failed == {"h0w0"}
    assert run.grades[8] == "tainted"


@pytest.mark.parametrize(("hosts", "chips"), [(4, 2), (3, 2), (3, 1)])
@pytest.mark.parametrize(
    "job",
    [
        {"steps": 8, "replay_share": 0.005},  # any share brings a sample before each checkpoint
        {"steps": 8, "audit": "replay", "replay_share": 1},
        {"steps": 199, "checkpoint_every": 199, "max_steps_per_s": 1000},
    ],
)
def test_a_bad_auditor_is_convicted_and_taints_nothing(tmp_path, hosts, chips, job):
    steps = job["steps"]
    bad = fault("weight_grad", ["h2w0"], during=["replay"], steps=list(range(1, steps + 1)))
    run = Run(tmp_path, bad, hosts=hosts, workers_per_host=chips, on_named="continue", **job)
    assert run.convicted == {"h2w0"}
    assert run.grades[steps] == "clean"


def test_two_hosts_convict_nobody(tmp_path):
    run = Run(tmp_path, fault("weight_grad", ["h1w0"]), hosts=2, on_named="continue")
    assert not run.convicted
    assert run.case_files[0].note == "too few hosts to be witnesses"
    assert run.grades[8] == "tainted"


def test_two_chips_wrong_alike_do_not_outvote_healthy_ones(tmp_path):
    alike = fault("optimizer_state", ["h0w0", "h1w0"], pick="fixed")
    run = Run(tmp_path, alike, workers_per_host=1, hosts=5, audit="replay", on_named="continue")
    assert run.convicted <= {"h0w0", "h1w0"}
    assert run.grades[8] == "tainted"


@pytest.mark.parametrize("step", [5, 6])
@pytest.mark.parametrize("op", ["flip", "zero", "stale"])
@pytest.mark.parametrize("chip", ["h0w0", "h2w1"])
def test_a_damaged_tally_hides_no_alarm(tmp_path, step, op, chip):
    tally = fault("tally", [chip], op=op, elements=64, steps=[3, 4, step])
    run = Run(tmp_path, tally, fault("activation", steps=[step]), on_named="continue")
    assert {line["step"] for line in run.record.of("injected") if line["output"] == "tally"} >= {
        step
    }
    assert run.convicted == {"h2w1"}
    assert (run.grades[4], run.grades[8]) == ("clean", "tainted")


def test_a_bad_copy_spoils_its_checkpoint_alone(tmp_path):
    run = Run(tmp_path, fault("checkpoint", steps=[4]), on_named="continue")
    spoiled, clean = "spoiled", "clean"
    assert run.grades_by_point == {(1, 0): clean, (1, 4): spoiled, (2, 4): clean, (2, 8): clean}
    with pytest.raises(ValueError, match="not the state that was voted"):
        Run(tmp_path, resume=tmp_path / "r" / "attempt-1-step-4")


def test_a_job_that_is_not_deterministic_says_so_and_quiets_down(tmp_path):
    everyone = [f"h{h}w{w}" for h in range(4) for w in range(2)]
    noise = fault("weight_grad", everyone, steps=list(range(1, 101)), during=["train", "replay"])
    noise |= {"on_recompute": "different", "bits": [20]}
    run = Run(tmp_path, noise, steps=100, checkpoint_every=100, on_named="continue")
    assert not run.convicted
    assert run.evidence[-1].report.lineage.not_deterministic
    assert len(run.record.of("alarm")) < 15


@pytest.mark.parametrize("kind", ["alarm", "replay_started", "replayed", "checkpoint"])
def test_a_case_survives_the_group_breaking(tmp_path, fault_free, kind):
    broken = []

    def break_once(line):
        if line["kind"] == kind and line["step"] > 4 and not broken:
            broken.append(line)
            raise PeerLostError("as if this worker had been cut off")

    run = Run(tmp_path, fault("weight_grad"), on_named="repair", watch=break_once)
    assert broken
    assert run.convicted == {"h2w1"}
    # A sampled replay may have met the same fault, which makes a second case.
    claims = [e.claim for e in run.evidence if e.HasField("claim")]
    assert {str(h.work) for h in run.case_files} == {str(claim.work) for claim in claims}
    assert {(c.work.attempt, c.work.step, c.work.rank) for c in claims} == {(1, 6, 5)}
    assert {claim.chip.name for claim in claims if not claim.replay} == {"h2w1"}
    assert run.grades[8] == "clean"
    assert run.sha256 == fault_free


@pytest.mark.parametrize("output", ["grad_after_evidence", "reduction_sum", "weights"])
def test_a_fault_is_heard_though_the_group_broke_before_its_tally(
    tmp_path, fault_free, monkeypatch, output
):
    injected, broken, tally = threading.Event(), [], Butterfly.tally

    def cut_off_once(group, phase, words):
        if group.rank == 5 and injected.is_set() and not broken:
            broken.append(phase)
            raise PeerLostError("as if a peer had died")
        return tally(group, phase, words)

    def watch(line):
        if line["kind"] == "injected":
            injected.set()

    monkeypatch.setattr(Butterfly, "tally", cut_off_once)
    run = Run(tmp_path, fault(output), on_named="continue", watch=watch)
    assert broken
    assert run.convicted == {"h2w1"}
    assert run.grades[8] == "clean"
    assert run.sha256 == fault_free
    assert not list(tmp_path.glob("r/open-claims/*"))


def cut_short(tmp_path, output, **job):
    """A job that dies as its first witness begins."""

    def die(line):
        if line["kind"] == "replay_started":
            raise PeerLostError("as if the job had been killed")

    run = Run(tmp_path, fault(output), on_worker_loss="resume_recommended", watch=die, **job)
    assert run.record.codes == {PEER_LOST}
    assert not run.case_files


@pytest.mark.parametrize("audit", [{}, {"audit": "replay", "replay_share": 1}])
@pytest.mark.parametrize("output", TRAINING)
def test_a_case_is_heard_after_a_rollback_with_new_data(tmp_path, output, audit):
    cut_short(tmp_path / "a", output, **audit)
    run = Run(tmp_path / "a", resume=tmp_path / "a/r/attempt-1-step-4", data_seed=9, **audit)
    assert run.convicted == {"h2w1"}
    assert run.grades[8] == "clean"
    assert not list(tmp_path.glob("a/r/open-claims/*"))
    assert run.record.of("checkpoint")[0]["step"] == 4  # so that the rollback is the resume point

    Run(tmp_path / "b", audit="off")
    plain = Run(tmp_path / "b", resume=tmp_path / "b/r/attempt-1-step-4", data_seed=9, audit="off")
    assert run.sha256 == plain.sha256


def test_other_machines_settle_a_case_and_write_no_checkpoint(tmp_path):
    cut_short(tmp_path, "activation")
    run = Run(tmp_path, settle=True, fleet="spares", data_seed=9)
    assert run.convicted == {"h2w1"}
    assert run.record.of("settled")[0]["still_open"] == []
    assert not run.record.of("checkpoint")


def test_a_case_whose_checkpoint_is_damaged_stays_open(tmp_path, fault_free):
    cut_short(tmp_path, "activation")
    (tmp_path / "r/attempt-1-step-5/shard-1.bin").write_bytes(b"")
    assert Run(tmp_path, settle=True).record.of("settled")[0]["still_open"] == ["h2w1"]
    run = Run(tmp_path, resume=tmp_path / "r/attempt-1-step-4", on_named="repair")
    assert run.convicted == {"h2w1"}
    assert run.sha256 == fault_free


@pytest.mark.parametrize("chips", [1, 4])
def test_one_host_trains_but_nobody_is_named_and_nothing_certified(tmp_path, service, chips):
    job = {"id": f"alone-{chips}", "hosts": 1, "workers_per_host": chips, "on_named": "continue"}
    run = Run(tmp_path, fault("weight_grad", ["h0w0"]), **job)
    assert run.record.codes == {FINISHED}
    assert run.case_files[0].note == "too few hosts to be witnesses"
    service.catch_up(run.spools)
    assert service.named(job["id"]) == []
    assert set(service.grades(job["id"]).values()) == {"tainted"}


@pytest.mark.parametrize("large", [False, True])
def test_workers_on_two_hosts_mark_a_large_checkpoint_that_has_rotted(tmp_path, monkeypatch, large):
    path = Path(Run(tmp_path, steps=4).record.of("checkpoint")[-1]["path"])
    data = (path / "shard-1.bin").read_bytes()
    (path / "shard-1.bin").write_bytes(bytes([data[0] ^ 1]) + data[1:])
    if large:
        monkeypatch.setattr(checkpoint, "MAX_HASHED_BYTES", 0)
    for _ in range(2):
        checkpoint.report_damage(path, "h0")
    assert not (path / checkpoint.DAMAGED).exists()
    with pytest.raises(checkpoint.DamageError):
        Run(tmp_path, resume=path)
    assert (path / checkpoint.DAMAGED).exists() == large
