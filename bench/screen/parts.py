"""Where a step's time goes by the clock, from looking at the training thread's stack."""

import linecache
import re
import sys
import threading
import time
import traceback
from collections import Counter
from contextlib import contextmanager

EVERY_S = 0.005
#: The first pattern that matches a stack names its part. A stack has a line for each frame, the
#: innermost first, of the form "file:function:source".
PARTS = {
    "checksums of products": r"products/native\.py",
    "checks of sums over ranks": r"check/sums\.py:(sent|received)",
    "fingerprints of messages": r"(?s)fingerprint\.py.*check/exchange\.py:_add",
    "fingerprints in the update": r"(?s)fingerprint\.py.*check/update\.py:_run_part",
    "fingerprints of state at rest": r"(?s)fingerprint\.py.*check/held\.py",
    "fingerprints in the claim": r"check/fingerprint\.py",
    "outliers": r"aminmax",
    "copies for the update": r"parcel\.py:copy_tensors|held\.py:hold",
    "the update, twice": r"\A.*_ops\.py:.*\n.*call\.py:run:.*\n.*check/update\.py",
    "tallies, and waiting for them": r"replayaudit/(group/side_channel|torch/group)\.py",
    "waiting for collectives": r"\A.*:(_wait_and_complete|wait):|check/sums\.py:_unbalanced",
    "products with checksums": r"onednn\.py:matmul|\A.*\n.*products/__init__\.py.*= func\(",
    "products": r"\A(.*_ops\.py.*\n)?.*replayaudit/.*[ .]run\(.*\n(.*\n)*.*extern_kernels\.",
    "the audit's other work": r"\A.*replayaudit/(?!.*(run|func)\()",
    "attention": r"aten\._scaled_dot_product",
    "compiled kernels": r":call:\s*cpp_fused",
    "update": r"job\.py:update",
    "the job's other work, and its exchange": r"",
}


@contextmanager
def account():
    """Gives seconds by part, which are filled in when the block ends."""
    watched, done = threading.get_ident(), threading.Event()
    stacks, parts = Counter(), Counter()

    def watch():
        last_s = time.perf_counter()
        while not done.wait(EVERY_S):
            frames = traceback.walk_stack(sys._current_frames()[watched])
            stack = tuple((frame.f_code, line) for frame, line in frames)
            stacks[stack] -= last_s - (last_s := time.perf_counter())

    watcher = threading.Thread(target=watch)
    watcher.start()
    yield parts
    done.set()
    watcher.join()
    for stack, spent_s in stacks.items():
        text = "".join(describe(code, line) for code, line in stack)
        parts[next(name for name, pattern in PARTS.items() if re.search(pattern, text))] += spent_s


def describe(code, line):
    source = linecache.getline(code.co_filename, line or 0).strip()
    return f"{code.co_filename}:{code.co_name}:{source}\n"
