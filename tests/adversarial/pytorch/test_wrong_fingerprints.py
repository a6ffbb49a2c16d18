"""A chip whose fingerprints go wrong, alike in every run of a call, is named by a sample."""

import pytest

from replayaudit.standin.worker import STOPPED
from tests.support.keys import fix_key
from tests.torch.llama_jobs import Job, final

pytestmark = [
    pytest.mark.parametrize("key", range(3)),
    pytest.mark.parametrize("onset", [1, 3]),
    pytest.mark.parametrize(
        ("parallel", "on_named"), [("tp", "repair"), ("ddp", "continue"), ("fsdp", "continue")]
    ),
]


def misprints(onset):
    wrong = {"id": "c", "chips": ["h1w0"], "output": "evidence", "onset": onset, "every": 1}
    return wrong | {"on_recompute": "identical"}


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
    else:  # Wrong prints that were put right taint nothing. The one that names it may.
        earlier, later = set(), set()
        for name, grade in job.grades.items():
            (earlier if int(name.split("-")[-1]) < job.named[0][1] else later).add(grade)
        redone = any(not name.startswith("attempt-1-") for name in job.grades)
        assert (earlier, later) == ({"screened"}, {"screened" if redone else "tainted"})
    assert final(record) == job.unaudited()
