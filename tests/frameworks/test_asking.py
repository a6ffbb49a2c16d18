"""Each way to ask for a checkpoint, crossed with each state that it can be in, in each framework.

A run has saved steps 1 to 3. The state is that of the last two, and a job that names one names 2.
"""

import re
from pathlib import Path

import pytest

from replayaudit.record import checkpoint
from replayaudit.torch.checkpoint.ownership import sidecar_folder
from tests.frameworks import asking_jobs
from tests.support.ranks import on_ranks

WAYS = "nothing", "the newest", "by name", "by REPLAYAUDIT_RESUME", "by name, if it is clean"
#: The step that each way loads, where "c" is the clean copy of step 1. "no" is a refusal, and "+"
#: says that the variable which it advises is tried, and gets the checkpoint. "-" is not asked.
TABLE = {
    "screened": "3 3 2 2 no+",
    "doubtful": "no no+ no no+ -",
    "withdrawn": "1 1 no+ no -",
    "another run's": "- - 2 2 no",
    "another run's, withdrawn": "- - no no+ -",
    "clean": "c c c c c",
    "damaged": "c c no no -",
    "unaudited": "c c no no -",
    "another run's, unaudited": "- - 2 2 -",
}
#: By framework, and the index of a way: what it gets instead in some states, or in "any".
EXCEPTIONS = {
    # Only their scripts can load.
    ("DeepSpeed", 0): {"screened": "no", "any": "-"},
    ("Megatron", 0): {"screened": "no", "any": "-"},
    # It always asks for the newest.
    ("TorchTitan", 0): {"any": "-"},
    # Its script names even the newest, which is known for that only by its manifest.
    ("Megatron", 1): {"unaudited": "no"},
    # It has no name for a checkpoint outside its folder, once that has any.
    ("TorchTitan", 2): {"clean": "-"},
    ("TorchTitan", 4): {"clean": "-"},
    # Only the audit writes such checkpoints.
    ("Loop", 2): {"another run's, unaudited": "no"},
    ("Loop", 3): {"another run's, unaudited": "no"},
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
        others = EXCEPTIONS.get((framework, index), {})
        if "-" not in (usual, outcome := others.get(state, others.get("any", usual))):
            yield way, outcome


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


@pytest.mark.parametrize(
    "framework", ["Loop", "Trainer", "Lightning", "DeepSpeed", "TorchTitan", "Megatron"]
)
def test_a_job_gets_the_checkpoint_that_it_asks_for_or_a_refusal(tmp_path, service, framework):
    asker, own = getattr(asking_jobs, framework)(tmp_path, service), tmp_path / "out"
    asker.train(own)
    saved = {str(step): own / asker.saves.format(step) for step in (1, 2, 3)}
    for states in list(TABLE)[:5], list(TABLE)[5:]:  # The proof for "clean" takes two ranks.
        bring_about(states[0], asker, own, saved)
        [got] = on_ranks(1, outcomes, asker, own, saved, states)
        assert got == {state: dict(wanted(framework, state)) for state in states}


def outcomes(_rank, coordinator, asker, own, saved, states):
    load, got = asking_jobs.loading(coordinator, asker), {}
    steps = {path: step for step, path in saved.items()}
    for state in states:
        if state != states[0]:
            bring_about(state, asker, own, saved)
        output = own.with_name("new") if "another run's" in state else own
        named, got[state] = saved["c" if state == "clean" else "2"], {}
        for way, want in wanted(type(asker).__name__, state):
            asks = named if "name" in way else "" if way == "nothing" else "newest"
            env = asker.asking(output, asks)
            env |= {"REPLAYAUDIT_RUN": f"{asker.job.run}-new"} if output != own else {}
            env |= {"REPLAYAUDIT_RESUME": str(named)} if "RESUME" in way else {}
            env |= {"REPLAYAUDIT_ACCEPT": "clean"} if "clean" in f"{way} {state}" else {}
            loaded = load(output, env)
            reason = "only screened" if "clean" in way else REASONS.get(state.split()[-1])
            refused = re.match(f"(?s)SetupError.*({reason}|the script must resume)", str(loaded))
            outcome = "no" if refused else steps.get(loaded, loaded)
            if (outcome, want) == ("no", "no+"):
                advice = dict(re.findall(r"(REPLAYAUDIT_ACCEPT\w*)=(\w+)", loaded))
                meant = saved["3"] if way == "the newest" else named
                outcome += "+" * (load(output, env | advice) == meant)
            got[state][way] = outcome if outcome == want else loaded
    return got
