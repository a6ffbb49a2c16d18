"""Python does not shut down under a thread of Gloo's that is still at work."""

import subprocess
import sys

JOB = """
import atexit, hashlib, os, threading
from pathlib import Path
import torch.distributed as dist
import replayaudit.torch

os.environ["GLOO_SOCKET_IFNAME"] = "lo"
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
dist.barrier()
names = (each.read_text().strip() for each in Path("/proc/self/task").glob("*/comm"))
name, ending, begun = next(n for n in names if "runloop" in n), threading.Event(), threading.Event()

def work():
    Path("/proc/thread-self/comm").write_text(name)
    ending.wait()
    begun.set()
    hashlib.pbkdf2_hmac("sha512", b"", b"", 100_000)  # without the interpreter's lock
    os.write(1, b"finished")

threading.Thread(target=work, daemon=True).start()
atexit.register(lambda: (ending.set(), begun.wait()))
"""


def test_a_job_waits_at_its_exit_for_a_busy_thread_with_the_name_of_gloos():
    assert subprocess.check_output([sys.executable, "-c", JOB]).endswith(b"finished")
