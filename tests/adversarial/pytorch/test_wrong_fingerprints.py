"""A chip whose fingerprints go wrong from step 3 on, alike in every run of a call, is named."""

import pytest

from tests.adversarial.faults import fix_key
from tests.torch.test_llama import Job, final


@pytest.mark.parametrize(
    ("parallel", "on_named"), [("tp", "repair"), ("ddp", "continue"), ("fsdp", "continue")]
)
@pytest.mark.seeds(short="1", long="1-3")
def test_a_wrong_fingerprint_that_repeats_names_its_chip(
    tmp_path, service, parallel, on_named, seed
):
    fix_key(tmp_path / "run", seed)
    job = Job(tmp_path, service, parallel, steps=6, on_named=on_named)
    wrong = {"id": "c", "chips": ["h1w0"], "output": "evidence", "onset": 3, "every": 1}
    record = job.train(wrong | {"on_recompute": "identical"})
    assert [chip for chip, _ in job.named] == ["h1w0"]
    assert final(record) == job.unaudited()
