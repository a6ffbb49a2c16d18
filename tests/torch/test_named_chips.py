"""What a naming means for a PyTorch job's earlier checkpoints, and for its later starts.

These jobs run on one machine, so they have a service of their own, except under the launcher.
"""

import json
import os
import shlex
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.nn.parallel import DistributedDataParallel

from replayaudit.evidence_pb2 import Point
from replayaudit.record import marks
from replayaudit.record.checkpoint import read_lineage
from replayaudit.record.folder import RunFolder, split_ids
from replayaudit.standin import gloo
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.torch import Audit, SetupError, StoppedError
from tests.support.framework_jobs import EXAMPLES, Job, fault
from tests.support.ranks import on_ranks, start_rank
from tests.support.service import BINARY, spooled

#: From step 3 on the chip gets SiLU wrong, and alike each time. Only another chip can see that.
STUCK = {"chips": ["h1"], "output": "nonlinearity", "bits": [20], "onset": 3, "every": 1}
STUCK |= {"on_recompute": "identical", "buffer": ".*silu.*"}


def _rank(rank, coordinator, root, hosts, steps, options):
    host = hosts if hosts == "one" else f"{hosts}{rank}"
    os.environ["REPLAYAUDIT_HOST"] = host
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    gloo.connect(coordinator, rank, 3)
    model = DistributedDataParallel(nn.Sequential(nn.Linear(64, 64), nn.SiLU(), nn.Linear(64, 64)))
    model.module.name_or_path = options.pop("weights_of", "")  # as Hugging Face's models say it
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    injector, done = TorchInjector(root / "faults.json", f"{hosts}{rank}"), []
    try:
        folder, chip = root / "run", injector.working
        audit = Audit(model, optimizer, run="r", folder=folder, inner_mode=chip, **options)
        gradient = audit.gradient(lambda batch: model(batch).square().mean().backward())
        for step in audit.steps(steps):
            seeded = torch.Generator().manual_seed(3 * step + rank)
            gradient(torch.randn(32, 64, generator=seeded))
            optimizer.step()
            optimizer.zero_grad()
            done.append(step + 1)
    except (StoppedError, SetupError) as error:
        return str(error), done
    except SystemExit:  # under `verify`
        pass
    return "", done


def train(root, *faults, hosts="h", steps=6, **options):
    """Returns why the job stopped or did not start, and the steps that it trained."""
    (root / "faults.json").write_text(json.dumps({"corruptions": faults}))
    return on_ranks(3, _rank, root, hosts, steps, {"checkpoint_every": 2, **options})[0]


def command(*args):
    return subprocess.run([BINARY, *args], capture_output=True, text=True)


def ask(verb, root, *options):
    if verb == "resume":  # At the job's own grade, unless the options give another.
        options = "--accept", "best", *options
    return json.loads(command(verb, root / "run", "--json", *options).stdout)


def test_a_restart_does_not_resume_from_what_a_sampled_chip_had_spoilt(tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "key").write_bytes(bytes(16))
    options = {"steps": 30, "checkpoint_every": 30, "replay_share": 0.1}
    stop, done = train(tmp_path, STUCK, **options)
    assert "h1" in stop and done[-1] >= STUCK["onset"], "a wrong step must have been applied"
    rescue = ask("checkpoints", tmp_path)["checkpoints"][0]
    assert (rescue["rescue"], rescue["grade"], rescue["available"]) == (True, "screened", False)
    refusal, done = train(tmp_path, hosts="new", **options)
    assert (
        "replayaudit verify" in refusal and "REPLAYAUDIT_ACCEPT_DOUBTFUL=1" in refusal and not done
    )
    stop, done = train(tmp_path, hosts="new", resume="from-scratch", **options)
    assert not stop and done[0] <= STUCK["onset"]


def test_a_naming_shows_unproved_checkpoints_as_doubtful_until_they_are_verified(tmp_path):
    assert "h1" in train(tmp_path, fault(5))[0]
    offer = ask("resume", tmp_path, "--accept-doubtful")
    assert (offer["step"], offer["available"]) == (4, True)
    doubtful = ask("verdicts", tmp_path)["doubtful"]
    assert (doubtful["oldest"]["step"], doubtful["newest"]["step"]) == (2, 4)
    for verb in "verdicts", "status", "checkpoints", "resume":
        said = command(verb, tmp_path / "run")
        assert doubtful["verify_command"] in said.stdout + said.stderr, verb

    assert train(tmp_path, hosts="new", accept_doubtful=True) == ("", [5, 6])
    assert "h1" in ask("resume", tmp_path, "--accept-doubtful")["doubt"]
    assert not ask("resume", tmp_path)["available"]
    words = shlex.split(ask("resume", tmp_path)["doubtful"]["verify_command"])
    assert words[:4] == ["replayaudit", "verify", str(tmp_path / "run"), "--checkpoint"]
    assert Path(words[4]).name == "attempt-1-step-4"
    assert train(tmp_path, hosts="v", verify=words[4])[0] == ""
    assert "doubtful" not in ask("verdicts", tmp_path)
    assert ask("resume", tmp_path, "--accept", "screened")["step"] == 6


def test_no_unproved_step_of_a_named_chip_is_recommended(tmp_path):
    """No sample follows step 1, so nothing sees the chip's errors until the one in step 5."""
    stop, done = train(tmp_path, STUCK, fault(5), replay_share=1e-9)
    if not ("h1" in stop and done[-1] >= STUCK["onset"]):
        raise RuntimeError(f"the faults did not strike as planned: {stop}")
    offer = ask("resume", tmp_path)
    assert not offer.get("available") or offer.get("step", 0) < STUCK["onset"]


def test_no_unproved_step_of_a_lone_suspect_is_recommended(tmp_path):
    """With all ranks on one host, nobody can be named."""
    stop, _ = train(tmp_path, fault(5, "one1"), hosts="one")
    assert stop and not ask("verdicts", tmp_path)["verdicts"]
    notes = (tmp_path / "run" / "doubtful").iterdir()
    assert {each.name.partition("-open-of-")[0] for each in notes} == {"1-0-1"}
    refusal, done = train(tmp_path, hosts="one")
    assert "no other host is a suspect" in refusal and "ACCEPT_DOUBTFUL=1" in refusal and not done
    assert train(tmp_path, hosts="one", accept_doubtful=True) == ("", [5, 6])


def test_no_step_that_a_lone_suspect_has_trained_since_its_error_is_recommended(tmp_path):
    assert train(tmp_path, fault(5, "one1"), hosts="one")[0]
    assert train(tmp_path, hosts="one", steps=2, resume="from-scratch") == ("", [1, 2])
    assert not ask("resume", tmp_path)["available"]
    offer = ask("resume", tmp_path, "--accept-doubtful")
    assert offer["step"] == 2 and "the only suspect of an earlier error" in offer["doubt"]
    assert (tmp_path / "run" / "doubtful" / "{0}-0-{0}".format(offer["attempt"])).exists()


def test_the_note_of_a_lone_suspect_leaves_room_for_those_about_chips(tmp_path):
    """One is a file, and the others are in a folder. Either may come first."""
    for first in "file", "folder":
        (chips := tmp_path / first / "suspects").parent.mkdir()
        if first == "folder":
            chips.mkdir()
        RunFolder(chips.parent).note_suspect("h1")
        chips.mkdir(exist_ok=True)
        assert RunFolder(chips.parent).suspects() == {"h1"}


def test_a_job_with_its_own_service_refuses_a_named_chip_until_it_is_repaired(tmp_path):
    assert "h1" in train(tmp_path, fault(5))[0]
    refusal, done = train(tmp_path)
    assert "named and not repaired: h1/cpu1" in refusal and not done
    repair = shlex.split(refusal.partition("run: replayaudit")[2].partition(". To go on")[0])
    assert command(*repair).returncode == 0
    assert train(tmp_path, accept_doubtful=True) == ("", [5, 6])


def test_a_chip_that_a_jobs_own_service_named_is_still_refused_under_a_shared_service(
    tmp_path, service
):
    assert "h1" in train(tmp_path, fault(5))[0]
    start = ask("resume", tmp_path, "--accept-doubtful")["path"]
    shared = {"service": service.address, "spool": tmp_path / "spools", "resume": start}
    refusal, done = train(tmp_path, **shared)
    assert "named and not repaired: h1/cpu1" in refusal and not done
    former = refusal.rpartition("--service ")[2]
    assert command("repair", "h1/cpu1", "--service", former, "--note", "mended").returncode == 0
    assert train(tmp_path, accept_doubtful=True, **shared) == ("", [5, 6])


@pytest.mark.parametrize("choice", [{"on_error": "continue"}, {"report_only": True}], ids=str)
def test_status_says_that_the_operator_went_on_with_a_named_chip(tmp_path, choice):
    assert "h1" in train(tmp_path, fault(5))[0]
    assert train(tmp_path, accept_doubtful=True, **choice) == ("", [5, 6])
    assert "has trained on h1/cpu1" in command("status", tmp_path / "run").stdout


def test_the_launcher_refuses_a_chip_that_another_run_has_named(tmp_path, service):
    first, second = (Job(tmp_path, service, EXAMPLES / "trainer.py") for _ in range(2))
    first.train(tmp_path / "first", faults=[fault(5)])
    assert first.named == [("h1/cpu1", 5)]
    for ending in second.train(tmp_path / "second"):
        assert ending.error.startswith("StoppedError") and "not repaired: h1/cpu1" in ending.error
    assert not list((tmp_path / "second").glob("checkpoint-*"))


@pytest.fixture
def start(tmp_path, service):
    """Trains one of several runs that share a service."""

    def start(name, *faults, **options):
        (tmp_path / name).mkdir(exist_ok=True)
        options |= {"service": service.address, "spool": tmp_path / "spools" / "all"}
        ending = train(tmp_path / name, *faults, replay_share=1e-9, **options)
        service.catch_up(tmp_path / "spools")
        return ending

    return start


@pytest.fixture
def offer(tmp_path, service):
    def offer(name, *options):
        return json.loads(service.resume(tmp_path / name / "run", "--json", *options).stdout)

    return offer


def test_a_naming_in_another_run_puts_the_chips_steps_in_this_one_in_doubt(
    tmp_path, service, start, offer
):
    assert start("spoilt", STUCK) == ("", [1, 2, 3, 4, 5, 6])
    assert "h1" in start("other", fault(2))[0]
    assert not offer("spoilt")["available"]
    assert offer("spoilt", "--accept-doubtful")["doubt"]
    for verb in "status", "checkpoints":
        assert "DOUBTFUL" in service.command(verb, tmp_path / "spoilt" / "run").stdout, verb

    assert service.command("repair", "h1", "--note", "swapped").returncode == 0
    refusal, done = start("spoilt", hosts="new", steps=8)
    assert "ACCEPT_DOUBTFUL=1" in refusal and not done
    refusal, done = start("heir", hosts="new", resume=tmp_path / "spoilt/run/attempt-1-step-6")
    assert "does not trust it" in refusal and not done
    assert start("after", steps=2) == ("", [1, 2])
    assert (offer("after")["available"], offer("after")["step"]) == (True, 2)


def test_a_naming_in_another_run_puts_inherited_steps_in_doubt(tmp_path, start, offer):
    start("spoilt", STUCK, steps=4)
    assert start("heir", hosts="a", resume=offer("spoilt")["path"]) == ("", [5, 6])
    (tmp_path / "heir").rename(tmp_path / "moved")
    last = next(tmp_path.glob("moved/run/attempt-*-step-6"))
    assert start("moved", hosts="b", steps=8, resume=last) == ("", [7, 8])
    assert offer("moved")["step"] == 8

    assert "h1" in start("other", fault(2))[0]
    assert not offer("moved")["available"]
    assert "h1" in offer("moved", "--accept-doubtful")["doubt"]


def test_a_naming_puts_no_inherited_steps_in_doubt_that_were_proved_before(start, offer):
    assert "h1" in start("first", fault(5))[0]
    assert not start("first", hosts="v", verify=offer("first", "--accept-doubtful")["path"])[0]
    assert start("first", hosts="a") == ("", [5, 6])
    last = offer("first", "--accept", "screened")["path"]
    assert start("heir", hosts="b", steps=8, resume=last) == ("", [7, 8])
    assert (offer("heir")["available"], offer("heir")["step"]) == (True, 8)


def test_proved_steps_stay_out_of_doubt_if_the_run_is_moved_after_the_proof(tmp_path, start, offer):
    stop = start("first", fault(5))[0]
    start("first", hosts="v", verify=offer("first", "--accept-doubtful")["path"])
    start("first", hosts="a")
    if "h1" not in stop or offer("first", "--accept", "screened").get("step") != 6:
        raise RuntimeError("the doubt did not come and go as planned")
    (tmp_path / "first").rename(tmp_path / "moved")
    last = next(tmp_path.glob("moved/run/attempt-*-step-6"))
    if start("moved", hosts="b", steps=8, resume=last) != ("", [7, 8]):
        raise RuntimeError("the moved run did not train")
    assert offer("moved")["step"] == 8


def test_a_moved_runs_proved_steps_put_no_heir_in_doubt_though_a_new_doubt_counts(tmp_path):
    (first := tmp_path / "first").mkdir()
    assert "h1" in train(first, fault(3))[0]
    assert not train(first, hosts="v", verify=first / "run/attempt-1-step-2")[0]
    assert train(first, hosts="a", steps=4) == ("", [3, 4])
    moved = first.rename(tmp_path / "moved")
    last = next(moved.glob("run/attempt-*-step-4"))
    assert train(moved, hosts="b", resume=last) == ("", [5, 6])
    assert (offer := ask("resume", moved))["available"]
    assert train(tmp_path, hosts="c", steps=8, resume=offer["path"]) == ("", [7, 8])
    assert ask("resume", tmp_path)["available"]

    assert "b1" in train(moved, fault(7, "b1"), hosts="b", steps=8)[0]
    assert not ask("resume", moved)["available"] and not ask("resume", tmp_path)["available"]


def test_a_move_sheds_no_doubt_that_is_not_proved(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    backup = shutil.copytree(first / "run", tmp_path / "backup", symlinks=True)
    assert "h1" in train(first, fault(3))[0]
    moved = first.rename(tmp_path / "moved")
    options = {"hosts": "a", "steps": 4, "resume": moved / "run/attempt-1-step-2"}
    alone = shutil.copytree(options["resume"], tmp_path / "alone")
    for each in options["resume"], alone, backup / "attempt-1-step-2":
        assert "does not trust it" in train(moved, **options | {"resume": each})[0]
    assert train(moved, accept_doubtful=True, **options) == ("", [3, 4])
    assert not ask("resume", moved).get("available")


def test_a_lone_suspect_of_later_steps_puts_the_heir_in_doubt(start, offer):
    start("first", hosts="one", steps=4)
    assert start("heir", hosts="a", resume=offer("first")["path"]) == ("", [5, 6])
    assert offer("heir")["step"] == 6
    assert start("first", fault(5, "one1"), hosts="one")[0]
    assert not offer("heir")["available"]
    assert "another run's lone suspect" in offer("heir", "--accept-doubtful")["doubt"]


def test_a_doubt_that_only_the_first_runs_folder_has_reaches_the_heir(tmp_path, start, offer):
    start("first", steps=4)
    assert start("heir", hosts="a", resume=offer("first")["path"]) == ("", [5, 6])
    start("early", hosts="b", steps=4, resume=tmp_path / "first/run/attempt-1-step-2")
    RunFolder(tmp_path / "first/run").note_withdrawn(
        Point(attempt=1, step=2), 1, dissent=Point(attempt=1, step=3)
    )
    assert "no longer trusts" in offer("heir", "--accept-doubtful")["doubt"]
    assert (offer("early")["available"], offer("early")["step"]) == (True, 4)


def test_a_doubt_reaches_an_heir_whose_first_starts_evidence_was_lost(tmp_path, start, offer):
    start("first", hosts="one", steps=2)
    (heir := tmp_path / "heir").mkdir()
    lost = {"embedded": False, "spool": tmp_path / "lost", "resume": offer("first")["path"]}
    assert train(heir, hosts="a", steps=4, **lost) == ("", [3, 4])
    assert start("heir", hosts="b", resume=next(heir.glob("run/attempt-*-step-4"))) == ("", [5, 6])
    assert offer("heir")["available"]
    assert start("first", fault(3, "one1"), hosts="one")[0]
    assert not offer("heir")["available"]


def test_a_doubt_reaches_a_moved_heir_whose_first_starts_evidence_was_lost(tmp_path, start, offer):
    start("first", hosts="one", steps=2)
    (heir := tmp_path / "heir").mkdir()
    lost = {"embedded": False, "spool": tmp_path / "lost", "resume": offer("first")["path"]}
    assert train(heir, hosts="a", steps=4, **lost) == ("", [3, 4])
    last = next(heir.rename(tmp_path / "moved").glob("run/attempt-*-step-4"))
    assert start("moved", hosts="b", resume=last) == ("", [5, 6])
    assert offer("moved")["available"]
    assert start("first", fault(3, "one1"), hosts="one")[0]
    assert not offer("moved")["available"]


def test_a_doubt_reaches_an_heir_that_has_a_service_of_its_own(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, hosts="one", steps=4)
    heir = train(tmp_path, hosts="a", resume=ask("resume", first)["path"])
    if heir != ("", [5, 6]) or not train(first, fault(5, "one1"), hosts="one")[0]:
        raise RuntimeError("the runs did not train as planned")
    assert not ask("resume", tmp_path)["available"]


def test_a_doubt_reaches_the_heirs_of_heirs_until_the_first_run_is_proved(tmp_path):
    first, second, third = (tmp_path / name for name in ("first", "second", "third"))
    for each in first, second, third:
        each.mkdir()
    train(first, steps=2)
    origin = ask("resume", first)["path"]
    assert train(second, hosts="a", steps=4, resume=origin) == ("", [3, 4])
    assert train(second, hosts="a") == ("", [5, 6])
    assert train(third, hosts="b", steps=8, resume=ask("resume", second)["path"]) == ("", [7, 8])
    assert ask("resume", third)["step"] == 8

    assert "h1" in train(first, fault(3))[0]
    assert "DOUBTFUL" in command("status", third / "run").stdout
    refusal, done = train(third, hosts="b", steps=10)
    assert "no longer trusts" in refusal and not done
    assert not train(first, hosts="v", verify=origin)[0]
    assert ask("resume", third)["step"] == 8


def test_a_proof_frees_an_heir_even_if_the_first_runs_service_had_not_read_the_fault(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    origin = ask("resume", first)["path"]
    assert train(tmp_path, hosts="a", steps=4, resume=origin) == ("", [3, 4])
    unread = {"embedded": False, "spool": first / "run/service/spools/all", "resume": origin}
    assert "h1" in train(first, fault(3), **unread)[0]
    doubt = ask("resume", tmp_path, "--accept-doubtful")["doubt"]
    assert "no longer trusts" in doubt and "has not yet read" in doubt
    assert not train(first, hosts="v", verify=origin)[0]
    assert ask("resume", tmp_path)["step"] == 4


def _heir_of_weights(rank, coordinator, root, source, steps, resume, late=False):
    start_rank(rank, coordinator, root, host="a{rank}")
    del os.environ["REPLAYAUDIT_SPOOL"]
    torch.manual_seed(0)
    model = DistributedDataParallel(nn.Linear(8, 8))
    model.module.name_or_path = "" if late else source
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    audit = Audit(model, optimizer, run="r", folder=root / "run", checkpoint_every=2, resume=resume)
    for _ in audit.steps(steps):
        model.module.name_or_path = source
        audit.gradient(lambda batch: model(batch).square().mean().backward())(torch.ones(4, 8))
        optimizer.step()
        optimizer.zero_grad()


def test_a_second_attempt_from_step_0_keeps_the_origin_of_its_weights(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    on_ranks(3, _heir_of_weights, tmp_path, ask("resume", first)["path"], 1, None)
    on_ranks(3, _heir_of_weights, tmp_path, "", 2, tmp_path / "run/attempt-1-step-0")
    assert ask("resume", tmp_path)["step"] == 2
    assert "h1" in train(first, fault(3))[0]
    assert "no longer trusts" in ask("checkpoints", tmp_path)["checkpoints"][0].get("doubt", "")


def test_weights_that_are_loaded_within_the_loop_keep_their_origin(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    on_ranks(3, _heir_of_weights, tmp_path, ask("resume", first)["path"], 2, None, True)
    assert "h1" in train(first, fault(3))[0]
    assert "no longer trusts" in ask("checkpoints", tmp_path)["checkpoints"][0].get("doubt", "")


def test_the_checkpoint_of_step_0_hides_no_doubt_about_those_weights(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    on_ranks(3, _heir_of_weights, tmp_path, ask("resume", first)["path"], 1, None)
    start = tmp_path / "run/attempt-1-step-0"
    with pytest.raises(ValueError, match="a third run's weights"):
        marks.taints(start, RunFolder(tmp_path / "third"), "")
    assert "h1" in train(first, fault(3))[0]
    assert not ask("resume", tmp_path).get("available")


def test_an_unproved_origin_is_in_doubt_while_its_folder_is_gone(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    assert train(tmp_path, hosts="a", steps=4, resume=ask("resume", first)["path"]) == ("", [3, 4])
    first.rename(tmp_path / "moved")
    assert str(first / "run") in ask("resume", tmp_path, "--accept-doubtful")["doubt"]
    first.symlink_to(tmp_path / "moved")
    assert ask("resume", tmp_path)["step"] == 4


def test_a_copy_of_a_run_learns_what_is_found_in_the_original(tmp_path):
    first, copy = tmp_path / "first", tmp_path / "copy"
    first.mkdir()
    train(first, steps=2)
    shutil.copytree(first, copy, symlinks=True)
    assert train(copy, hosts="a", steps=4, resume=copy / "run/attempt-1-step-2") == ("", [3, 4])
    assert ask("resume", copy)["step"] == 4
    assert "h1" in train(first, fault(3))[0]
    assert not ask("resume", copy)["available"]


@pytest.mark.parametrize("place", ["run", "next"])
def test_a_larger_job_tells_of_the_chips_that_trained_on_one_host(tmp_path, place):
    """The service ignores a job on one host, in a run that has had several."""
    (tmp_path / "next").mkdir()
    assert train(tmp_path, steps=2) == ("", [1, 2])
    assert train(tmp_path, hosts="one", steps=4) == ("", [3, 4])
    [alone], began_s = (tmp_path / "run").glob("attempt-*-step-4"), time.time()
    root, spools = tmp_path / "next" if place == "next" else tmp_path, tmp_path / "spools"
    options = {"resume": alone, "spool": spools / "all", "service": ""}
    assert train(root, hosts="new", **options) == ("", [5, 6])
    launch = next(e.launch for e in spooled(spools) if e.report.HasField("checkpoint"))
    attempt = read_lineage(alone).attempt
    assert launch.earlier.chips == RunFolder(tmp_path / "run").chip_ids([attempt]) != b""
    assert launch.earlier.first_attempt == attempt
    assert launch.earlier.began_s < began_s < launch.began_s


def test_a_run_that_takes_only_its_weights_counts_from_that_start(tmp_path):
    """Or a repair in between would answer for the chip. No attempt is left for an `earlier` one."""
    (heir := tmp_path / "next").mkdir()
    assert train(tmp_path, steps=2) == ("", [1, 2])
    assert train(tmp_path, hosts="one", steps=4) == ("", [3, 4])
    [alone], began_s = (tmp_path / "run").glob("attempt-*-step-4"), time.time()
    options = {"weights_of": alone, "spool": tmp_path / "spools" / "all", "service": ""}
    assert train(heir, hosts="new", steps=2, **options) == ("", [1, 2])
    told = [e.launch for e in spooled(tmp_path / "spools") if e.HasField("launch")]
    chips = RunFolder(tmp_path / "run").chip_ids([read_lineage(alone).attempt])
    assert split_ids(chips) <= split_ids(told[0].chips)
    assert all(each.began_s < began_s for each in told)


def test_a_job_asks_its_own_service_about_no_other_run(tmp_path):
    """That service admits only callers that come by its folder, and not by its address."""
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    (spool := tmp_path / "run" / "service" / "spools" / "a0").mkdir(mode=0o700, parents=True)
    (spool / "agent.service").write_text("127.0.0.1:1")
    assert train(tmp_path, hosts="a", steps=4, resume=ask("resume", first)["path"]) == ("", [3, 4])


def test_a_restart_tells_again_of_the_chips_that_its_run_inherited(tmp_path):
    """The first start's evidence may be lost with its hosts, or have gone to another service."""
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    assert train(tmp_path, hosts="a", steps=4, resume=ask("resume", first)["path"]) == ("", [3, 4])
    [own], began_s = (tmp_path / "run").glob("attempt-*-step-4"), time.time()
    options = {"resume": own, "spool": tmp_path / "spools" / "all", "service": ""}
    assert train(tmp_path, hosts="new", **options) == ("", [5, 6])
    reports = (e for e in spooled(tmp_path / "spools") if e.report.HasField("checkpoint"))
    launch, theirs = next(reports).launch, split_ids(RunFolder(first / "run").chip_ids([1]))
    assert theirs and theirs < split_ids(launch.earlier.chips)
    assert launch.earlier.first_attempt == read_lineage(own).attempt
    assert launch.earlier.began_s < began_s
    assert theirs.isdisjoint(split_ids(launch.chips))  # They did none of this start's steps.


def test_a_runs_former_own_service_recommends_nothing_once_it_has_had_a_shared_one(tmp_path):
    train(tmp_path, steps=2)
    folder = RunFolder(tmp_path / "run")
    resumed = read_lineage(Path(ask("resume", tmp_path)["path"]))
    RunFolder(folder.path).note_shared_service()  # That start was refused.
    folder.note_newest_launch(folder.new_attempt(confirmed=True), resumed)
    assert ask("resume", tmp_path)["available"]
    folder.note_shared_service()
    folder.note_newest_launch(folder.new_attempt(confirmed=True), resumed)
    assert "under a shared service" in ask("resume", tmp_path).get("problem", "")


@pytest.mark.parametrize("at_once", [True, False])
def test_a_run_that_moves_to_a_shared_service_tells_it_of_its_origin(tmp_path, service, at_once):
    """Only its own service has heard of that. Later starts send what the move has noted."""
    for name in "first", "heir":
        (tmp_path / name).mkdir()
    train(tmp_path / "first", steps=2)
    origin = ask("resume", tmp_path / "first")["path"]
    assert train(tmp_path / "heir", hosts="a", steps=4, resume=origin) == ("", [3, 4])
    moved = RunFolder((tmp_path / "heir").rename(tmp_path / "moved") / "run")
    marks.taints(next(moved.path.glob("attempt-*-step-4")), moved, service.address * at_once)
    assert moved.inherited().origin.earlier.run == RunFolder(tmp_path / "first/run").full_name()


def test_a_run_that_began_from_anothers_clean_copy_can_be_proved(tmp_path):
    (first := tmp_path / "first").mkdir()
    train(first, steps=2)
    train(first, hosts="v", verify=ask("resume", first)["path"])
    copy = ask("resume", first, "--accept", "clean")["path"]
    if train(tmp_path, hosts="a", steps=4, resume=copy) != ("", [3, 4]):
        raise RuntimeError("the run did not train as planned")
    [last] = (tmp_path / "run").glob("attempt-*-step-4")
    assert train(tmp_path, hosts="v", verify=last)[0] == ""


def test_the_heir_of_a_clean_copy_can_be_proved_after_its_folder_was_moved(tmp_path):
    for name in "first", "heir":
        (tmp_path / name).mkdir()
    train(first := tmp_path / "first", steps=2)
    train(first, hosts="v", verify=ask("resume", first)["path"])
    copy = ask("resume", first, "--accept", "clean")["path"]
    assert train(tmp_path / "heir", hosts="a", steps=4, resume=copy) == ("", [3, 4])
    moved = tmp_path / "heir"
    for step in 4, 6:
        moved = moved.rename(tmp_path / f"moved-at-{step}")
        [saved] = moved.glob(f"run/attempt-*-step-{step}")
        assert train(moved, hosts="a", steps=step + 2, resume=str(saved))[0] == ""
    [last] = moved.glob("run/attempt-*-step-8")
    assert train(moved, hosts="v", steps=8, verify=last)[0] == ""


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="missing or damaged"),
    reason="the proof does not look past the original for a copy to begin at",
)
def test_the_heir_of_a_clean_copy_can_be_proved_in_a_copy_of_its_folder(tmp_path):
    for name in "first", "heir":
        (tmp_path / name).mkdir()
    train(first := tmp_path / "first", steps=2)
    train(first, hosts="v", verify=ask("resume", first)["path"])
    start = ask("resume", first, "--accept", "clean")["path"]
    assert train(tmp_path / "heir", hosts="a", steps=4, resume=start) == ("", [3, 4])
    copy, live = tmp_path / "copy", shutil.ignore_patterns("service")
    shutil.copytree(tmp_path / "heir/run", copy / "run", ignore=live)
    [saved] = copy.glob("run/attempt-*-step-4")
    assert train(copy, hosts="a", steps=6, resume=str(saved))[0] == ""
    [last] = copy.glob("run/attempt-*-step-6")
    error = train(copy, hosts="v", steps=6, verify=last)[0]
    assert not error, error


def _late_second_model(rank, coordinator, root, hosts, options):
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{rank}"
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    gloo.connect(coordinator, rank, 3)
    nets = (nn.Sequential(nn.Linear(64, 64), nn.SiLU(), nn.Linear(64, 64)) for _ in range(2))
    models = nn.ModuleList(map(DistributedDataParallel, nets))
    optimizer = torch.optim.SGD(models.parameters(), 0.1)

    def gradient(batch, count):
        sum(each(batch).square().mean() for each in models[:count]).backward()

    try:
        audit = Audit(models, optimizer, run="r", folder=root, checkpoint_every=2, **options)
        for step in audit.steps(4):
            seeded = torch.Generator().manual_seed(3 * step + rank)
            audit.gradient(gradient)(torch.randn(32, 64, generator=seeded), 1 + (step >= 2))
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as error:
        return str(error)
    except SystemExit:  # under `verify`
        pass
    return ""


def test_a_run_whose_second_model_joins_just_after_a_proved_checkpoint_can_be_proved(tmp_path):
    def run(hosts, **options):
        return on_ranks(3, _late_second_model, tmp_path, hosts, options)[0]

    if problem := run("h") or run("v", verify=tmp_path / "attempt-1-step-2"):
        raise RuntimeError(problem)
    assert run("v", verify=tmp_path / "attempt-1-step-4") == ""


def test_a_sample_of_the_step_in_which_it_joins_stops_no_job(tmp_path):
    assert on_ranks(3, _late_second_model, tmp_path, "h", {"replay_share": 1}) == [""] * 3
    last = {"verify": tmp_path / "attempt-1-step-4"}
    assert on_ranks(3, _late_second_model, tmp_path, "v", last) == [""] * 3
