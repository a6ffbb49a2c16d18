"""A chip whose fingerprints go wrong, alike in every run of a call, is named by a sample."""

import json
import re
from zipfile import ZipFile

import pytest

from replayaudit.standin.worker import STOPPED
from replayaudit.torch.replay.bundle import FACTS
from tests.support.keys import fix_key
from tests.torch.llama_jobs import Job, final

pytestmark = [
    pytest.mark.parametrize("key", range(3)),
    pytest.mark.parametrize("onset", [1, 3]),
    pytest.mark.parametrize(
        ("parallel", "on_named"), [("tp", "repair"), ("ddp", "continue"), ("fsdp", "continue")]
    ),
]
#: AdamW's last writes to its two moments and the weights. The state keeps their fingerprints.
PRINT_OF_THE_STATE = r"aten\.(lerp|addcmul|addcdiv)_\.\w+"


def misprints(onset):
    wrong = {"id": "c", "chips": ["h1w0"], "output": "evidence", "onset": onset, "every": 1}
    return wrong | {"on_recompute": "identical"}


def named_calls(folder):
    """The ranks' own output reaches only the first test of a process, so this reads their files."""
    names = []
    for path in folder.glob("evidence/*.call"):
        with ZipFile(path) as file:
            names.append(json.loads(file.read(FACTS))["operator"])
    return " ".join(names)


def test_no_other_chip_is_named_between_samples(tmp_path, service, parallel, on_named, onset, key):
    fix_key(tmp_path / "run", key)
    job = Job(tmp_path, service, parallel, steps=6, on_named=on_named)
    record = job.train(misprints(onset))
    assert {chip for chip, _ in job.named} <= {"h1w0"}
    assert (on_named, record.codes) == ("repair", {STOPPED}) or final(record) == job.unaudited()


def test_a_wrong_fingerprint_that_repeats_names_its_chip(
    tmp_path, service, parallel, on_named, onset, key
):
    fix_key(tmp_path / "run", key)
    job = Job(tmp_path, service, parallel, steps=6, on_named=on_named, replay_share=1)
    record = job.train(misprints(onset))
    assert [chip for chip, _ in job.named] == ["h1w0"]
    if on_named == "repair":
        assert [grade for name, grade in job.grades.items() if name.endswith("-6")] == ["screened"]
    else:  # A wrong print taints unless the step is redone, or replicas agree on the state.
        earlier, later = set(), set()
        for name, grade in job.grades.items():
            (earlier if int(name.split("-")[-1]) < job.named[0][1] else later).add(grade)
        redone = any(not name.startswith("attempt-1-") for name in job.grades)
        kept = parallel == "fsdp" or re.search(PRINT_OF_THE_STATE, named_calls(tmp_path / "run"))
        assert (earlier, later) == (
            {"screened"},
            {"tainted" if kept and not redone else "screened"},
        )
    assert final(record) == job.unaudited()
