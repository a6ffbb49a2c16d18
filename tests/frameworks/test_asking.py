"""Each way to ask for a checkpoint, crossed with each state that it can be in, in each framework.

A run has saved steps 1 to 3. The state is that of the last two, and a job that names one names 2.
"""

import re
import shlex
from pathlib import Path

import pytest

from replayaudit.record import checkpoint
from replayaudit.torch.checkpoint.ownership import sidecar_folder
from tests.frameworks import asking_jobs
from tests.support.ranks import on_ranks

FRAMEWORKS = "Loop", "Trainer", "Lightning", "DeepSpeed", "TorchTitan", "Megatron"
WAYS = "nothing", "the newest", "by name", "by REPLAYAUDIT_RESUME", "by name, if it is clean"
#: The step that each way loads, where "c" is the clean copy of step 1, and 0 is none. "no>2" is a
#: refusal whose advice, once followed, leads to step 2.
TABLE = {
    "screened": "3 3 2 2 no>2",
    "doubtful": "no>3 no>3 no>2 no>2 no>no>2",
    "withdrawn": "1 1 no>2 no>2 no>no>2",
    "another run's": "0 0 2 2 no>2",
    "another run's, withdrawn": "0 0 no>2 no>2 no>no>2",
    "clean": "c c c c c",
    "damaged": "c c no>c no>c no>c",
    "unaudited": "c c no>c no>c no>c",
    "another run's, unaudited": "0 0 2 2 2",
}
#: Only their scripts can load.
MUST_LOAD = {state: "no>0" for state in TABLE if "another" not in state} | {"doubtful": "no>no>0"}
#: Without the audit their scripts would begin at step 0, so they go on only if they are told to.
UNASKED = {state: "no>" + row.split()[0] for state, row in TABLE.items() if "another" not in state}
#: By framework, and the index of a way: what it gets instead in some states.
EXCEPTIONS = {
    ("Trainer", 0): UNASKED,
    ("Lightning", 0): UNASKED,
    ("DeepSpeed", 0): MUST_LOAD,
    ("Megatron", 0): MUST_LOAD,
    # Its script names even the newest, which is known for that only by its manifest.
    ("Megatron", 1): {"unaudited": "no>c"},
    # Only the audit writes such checkpoints.
    ("Loop", 2): {"another run's, unaudited": "no>0"},
    ("Loop", 3): {"another run's, unaudited": "no>0"},
    ("Loop", 4): {"another run's, unaudited": "no>0", "damaged": "no>no>c"},
}
#: What a refusal says, by the state's last word.
REASONS = {
    "doubtful": "(?i:doubtful)[:,]",
    "withdrawn": "is withdrawn",
    "damaged": "has changed|is damaged",
    "unaudited": "was not audited|manifest.json",
}


def wanted(framework, state):
    for index, (way, usual) in enumerate(zip(WAYS, TABLE[state].split(), strict=True)):
        yield way, EXCEPTIONS.get((framework, index), {}).get(state, usual)


def spoil(path):
    files = [path] if path.is_file() else [each for each in path.iterdir() if each.is_file()]
    largest = max(files, key=lambda each: each.stat().st_size)
    data = bytearray(largest.read_bytes())
    data[len(data) // 2] ^= 1
    largest.write_bytes(data)


def bring_about(state, asker, output, saved):
    """The states come in the table's order, so only the notes need undoing."""
    for kind, name in ("doubtful", "1-0-1"), ("withdrawn", "1-1-1"):
        (note := output / "replayaudit" / kind / name).parent.mkdir(exist_ok=True)
        note.touch() if kind in state else note.unlink(missing_ok=True)
    if state == "clean":
        asker.train(output, REPLAYAUDIT_VERIFY=str(saved["1"]), REPLAYAUDIT_HOST="v{rank}")
        saved["c"] = Path(asker.job.service.offer(asker.job.run, "clean"))
    for each in saved["2"], saved["3"]:
        if state == "damaged":
            spoil(each)
        if state == "unaudited":
            spoil(each)  # That mends it.
            (sidecar_folder(each) / checkpoint.DAMAGED).unlink(missing_ok=True)
            (sidecar_folder(each) / checkpoint.MANIFEST).unlink()


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_job_gets_the_checkpoint_that_it_asks_for_or_a_refusal(tmp_path, service, framework):
    asker, own = getattr(asking_jobs, framework)(tmp_path, service), tmp_path / "out"
    asker.train(own)
    saved = {str(step): own / asker.saves.format(step) for step in (1, 2, 3)}
    for states in list(TABLE)[:5], list(TABLE)[5:]:  # The proof for "clean" takes two ranks.
        bring_about(states[0], asker, own, saved)
        [got] = on_ranks(1, outcomes, asker, own, saved, states)
        assert got == {state: dict(wanted(framework, state)) for state in states}


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_job_that_follows_a_refusals_advice_trains(tmp_path, service, framework):
    asker, own = getattr(asking_jobs, framework)(tmp_path, service), tmp_path / "out"
    asker.train(own)
    asker.ranks = asker.job.ranks
    saved = {str(step): own / asker.saves.format(step) for step in (1, 2, 3)}
    [got] = on_ranks(1, outcomes_of_training, asker, own, saved)
    assert got == ["no>3", "no>3", "no>3", "no>2", "no>2"]


def outcomes_of_training(_rank, coordinator, asker, own, saved):
    """For each kind of advice, the first step that the job trains."""
    load, got = asking_jobs.loading(coordinator, asker, trains=True), []
    cells = ("screened", 4), ("doubtful", 2), ("another run's, withdrawn", 3)
    for state, way in *cells, ("damaged", 2), ("unaudited", 3):
        bring_about(state, asker, own, saved)
        got.append(ask(load, asker, own, saved, state, WAYS[way]))
    return got


def outcomes(_rank, coordinator, asker, own, saved, states):
    load, got = asking_jobs.loading(coordinator, asker), {}
    for state in states:
        if state != states[0]:
            bring_about(state, asker, own, saved)
        got[state] = {way: ask(load, asker, own, saved, state, way) for way in WAYS}
    return got


def ask(load, asker, own, saved, state, way):
    """One cell of the table, or else a refusal that gives the wrong reason or no way on."""
    output = own.with_name("new") if "another run's" in state else own
    named = saved["c" if state == "clean" else "2"]
    env = asker.asking(output, named if "name" in way else "" if way == "nothing" else "newest")
    env |= {"REPLAYAUDIT_RUN": f"{asker.job.run}-new"} if output != own else {}
    env |= {"REPLAYAUDIT_RESUME": str(named)} if "RESUME" in way else {}
    env |= {"REPLAYAUDIT_ACCEPT": "clean"} if "clean" in f"{way} {state}" else {}
    reasons = REASONS.get(state.split()[-1]), "only screened" * ("clean" in way)
    unasked = "the script must resume|asks for no checkpoint" * (way == "nothing")
    reason = "|".join(filter(None, (*reasons, unasked)))
    for refusals in range(3):
        if not isinstance(loaded := load(output, env), str):
            steps = {path: step for step, path in saved.items()} | {None: "0"}
            return "no>" * refusals + steps.get(loaded, str(loaded))
        if not re.match(f"(?s)SetupError.*({reason})", loaded):
            break
        env |= advice_in(loaded, asker.job.service)
        if "in place of any `resume` option" in loaded and isinstance(asker, asking_jobs.Loop):
            env["ASKS"] = ""
    return loaded


def advice_in(refusal, service):
    if variables := dict(re.findall(r"(REPLAYAUDIT_(?:ACCEPT\w*|RESUME))=(\w+)", refusal)):
        return variables
    command = re.search("REPLAYAUDIT_RESUME to the path that `replayaudit (.*?)`", refusal)
    if command and (path := service.command(*shlex.split(command[1])).stdout.strip()):
        return {"REPLAYAUDIT_RESUME": path}
    return {"REPLAYAUDIT_RESUME": "from-scratch"} if "to from-scratch" in refusal else {}
