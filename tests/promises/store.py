"""A job that has everything on an S3 server on loopback, which its story can make fail."""

import contextlib
import os
import random
import sys
import tempfile
from pathlib import Path

from replayaudit.paths import as_path
from tests.promises import readers
from tests.promises.jobs import TorchJob
from tests.support.store import WEED, Proxy, running_store


@contextlib.contextmanager
def serving(data):
    """Every process that is started in this context, nodes too, knows only of that server."""
    if not WEED:
        sys.exit("This needs SeaweedFS: install it as .ci/run does, or give `--skip on_a_store`.")
    data.mkdir()
    with running_store(data) as address, Proxy(address) as StoreJob.store:
        os.environ.update(StoreJob.store.variables)
        yield


class StoreJob(TorchJob):
    store = None

    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.folder = as_path(f"s3://bucket/{self.name}")

    def digest(self, path):
        """It reads past the proxy, and so also while the job cannot."""
        with tempfile.TemporaryDirectory() as copy:
            for name in self.store.client.find("/".join(path.parts[1:]) + "/"):
                Path(copy, Path(name).name).write_bytes(self.store.client.cat_file(name))
            return readers.digest(Path(copy))

    @contextlib.contextmanager
    def failing_store(self, share):
        """Refuses that share of all requests: the job's, the nodes' and the commands'."""
        draws = random.Random(self.draws.random())
        self.store.trouble = lambda *_: 503 if draws.random() < share else None
        yield
        self.store.trouble = lambda *_: None
        self.record("process fault", fault=f"the store refuses {share:.0%}")
