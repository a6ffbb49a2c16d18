"""A chip whose fingerprints go wrong from step 3 on, alike in every run of a call, must be named.

It borrows the tests' jobs: pytest tests/adversarial/wrong_prints.py
"""

import pytest

from tests.conftest import *  # noqa: F403
from tests.torch.test_llama import Job, final


@pytest.mark.parametrize(
    ("parallel", "on_named"), [("tp", "repair"), ("ddp", "continue"), ("fsdp", "continue")]
)
def test_a_wrong_print_that_repeats_names_its_chip(tmp_path, service, parallel, on_named):
    job = Job(tmp_path, service, parallel, steps=6, on_named=on_named)
    wrong = {"id": "c", "chips": ["h1w0"], "output": "evidence", "onset": 3, "every": 1}
    record = job.train(wrong | {"on_recompute": "identical"})
    assert [chip for chip, _ in job.named] == ["h1w0"]
    assert final(record) == job.unaudited()
