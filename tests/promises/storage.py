"""The stories of storage that hangs, and of a long run's old step logs. See stories.py."""

import contextlib
import ctypes
import os
import time
from pathlib import Path

from tests.promises import saves
from tests.promises.cluster import QUERIES, Cluster, until
from tests.promises.jobs import FINISHED, TorchJob

HANG_S, MNT_DETACH = 20, 2


@contextlib.contextmanager
def hanging(folder):
    """Covers a folder with a mount that never answers. Only this check's processes see it."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/dev/fuse", "r+b", buffering=0) as server:
        options = (
            f"fd={server.fileno()},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
        )
        if libc.mount(b"hangs", bytes(folder), b"fuse", 0, options.encode()):
            raise OSError(ctypes.get_errno(), f"cannot mount on {folder}")
        try:
            yield
        finally:
            libc.umount2(bytes(folder), MNT_DETACH)


def hangs(make, draws, spec, whole):
    """The newest checkpoint rots where no node can look. Nodes fail meanwhile."""
    job = make(TorchJob, spec, Cluster)
    job.train(31, FINISHED)
    newest, cluster = job.settle(31, ends="screened"), job.cluster
    job.record("file damaged", path=newest)

    def offers():
        answers = (cluster.ask(node, job, *QUERIES[3]) for node in cluster.nodes)
        return {
            (e.get("path") == newest, bool(e.get("stale"))) for e in answers if "error" not in e
        }

    with (
        open(Path(newest, "__1_0.distcp"), "r+b", buffering=0) as file,
        contextlib.ExitStack() as faults,
        hanging(job.folder if whole else Path(newest)),  # A killed node may not exit until it ends.
    ):
        faults.enter_context(cluster.random_faults(draws, at_once=True))
        file.write(b"rot!")
        time.sleep(3)  # A node may go by a look that it has just had.
        seen, end = set(), time.time() + HANG_S
        while time.time() < end:
            seen |= offers()
        job.expect(147, "nodes answer while storage hangs", bool(seen), True)
        job.expect(147, "a fresh offer of the rotten checkpoint", (True, False) in seen, False)
    recovered = until(lambda: offers() == {(False, False)}, 90, pause_s=0.5)
    job.expect(147, "all offer an older one once storage is back", recovered, True)
    job.expect(42, "resume falls back", job.resume_point() not in (newest, None), True)


def old_logs(make, draws, spec):
    """Logs are old after 6 steps. Rank 0 dies as it packs or deletes them, between proofs."""
    job = saves.saving_job(make, draws, spec | {"forgets": True}, checkpoint_keep=1)
    for turn in range(5):
        job.fault = {"dies in tidying": draws.randrange(1, 16), "leaves after": 12 + 6 * turn}
        job.wait(job.launch())
        job.settle(148)
        if turn:
            job.expect(148, "verify between kills", job.verify(), 0)
    job.fault = {}
    job.train(35, FINISHED)
    job.expect(148, "a rank died as it tidied", job.disk_faults > 0, True)
    job.expect(148, "logs were packed", any(job.folder.glob("trails/*/packed.zip")), True)
    job.expect(148, "verify", job.verify(), 0)
    job.settle(148, ends="clean")
