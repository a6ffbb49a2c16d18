"""A job hangs in a save, is submitted again, and wakes after its successor has finished."""

import copy
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.framework_jobs import Job, edited
from tests.support.open_bugs import StillOpenError, promise
from tests.torch.test_framework import SCRIPT, train

WRITES = "            state = self.contents()\n"
HANGS = """            while self.step == 4 and not (output / "wake").exists():
                (output / "hangs").touch()
                __import__("time").sleep(0.05)
"""


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="its write is under way")
def test_a_woken_framework_does_not_overwrite_its_successors_checkpoint(tmp_path, service):
    new, out = Job(tmp_path, service, SCRIPT, ranks=1), tmp_path / "out"
    train(new, 2)
    old = copy.copy(new)
    old.script = edited(SCRIPT, tmp_path, {WRITES: HANGS + WRITES})
    with ThreadPoolExecutor() as pool:
        woken = pool.submit(old.train, out, 6)
        try:
            while not (out / "hangs").exists():
                assert not woken.done(), woken.result()
                time.sleep(0.05)
            train(new, 4, "new-rate")
            saved = [each.read_bytes() for each in (out / "step-4").glob("*.distcp")]
        finally:
            (out / "wake").touch()
        with pytest.raises(AssertionError, match="SupersededError"):
            woken.result()
    assert saved and not (out / "step-6").exists()
    promise([each.read_bytes() for each in (out / "step-4").glob("*.distcp")] == saved)
