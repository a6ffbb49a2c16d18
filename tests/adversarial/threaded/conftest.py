import subprocess

import pytest

from tests.adversarial.threaded.jobs import Courier
from tests.support.service import BINARY


@pytest.fixture
def courier(service, tmp_path):
    outbox = tmp_path / "courier/outbox"
    outbox.mkdir(parents=True)
    command = [BINARY, "agent", "--spool", outbox.parent, "--service", service.address]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as agent:
        yield Courier(service, outbox)
        agent.kill()
