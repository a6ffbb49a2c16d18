"""A chip whose fingerprints go wrong from step 3 on, alike in every run of a call, is named."""

import itertools

import pytest

from tests.support.keys import fix_key
from tests.torch.test_llama import STOPPED, Job, final

SETUPS = [("tp", "repair"), ("ddp", "continue"), ("fsdp", "continue")]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="it often looks like an input that changed in memory, whose right values are gone",
)
def test_a_wrong_fingerprint_that_repeats_names_its_chip(tmp_path, service):
    """One test, because the run's key decides in which set-ups the chip is named today.

    Only a miss is the expected failure. A healthy chip named, or a wrong state, fails an assertion.
    """
    misses = []
    wrong = {"id": "c", "chips": ["h1w0"], "output": "evidence", "onset": 3, "every": 1}
    for key, (parallel, on_named) in itertools.product(range(3), SETUPS):
        folder = tmp_path / f"{parallel}-{key}"
        fix_key(folder / "run", key)
        job = Job(folder, service, parallel, steps=6, on_named=on_named)
        record = job.train(wrong | {"on_recompute": "identical"})
        named = [chip for chip, _ in job.named]
        assert named in ([], ["h1w0"]), f"{folder.name} names {named}"
        if not named:
            misses.append(f"{folder.name}: nobody is named")
        elif record.codes == {STOPPED}:
            misses.append(f"{folder.name}: it is named, but the job cannot go on")
        else:
            assert final(record) == job.unaudited(), folder.name
    if misses:
        pytest.fail("\n".join(misses))
