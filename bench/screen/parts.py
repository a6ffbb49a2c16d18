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
#: A stack has a line for each frame, the innermost first, of the form "file:function:source".
#: This matches one in which the audit has only handed a call on to the job's own kernel.
HANDED_ON = (
    r"\A(?:(?!.*/replayaudit/).*\n)*"
    r"(?:\Z|.*/replayaudit/.*(?:\(.*\*[\w.]*args\b|\blaunch\(\)|handles\.py:__del__))"
)
#: The first pattern that matches a stack names its part.
PARTS = {
    "checksums of products": r"products/native\.py",
    "waiting for collectives": r"\A.*:(_wait_and_complete|wait):|screen/sums\.py:_unbalanced",
    "checks of sums over ranks": r"screen/(sums|sum_checksums)\.py|block_sums\.py|py:negated",
    "fingerprints of messages": r"(?s)fingerprint\.py.*screen/exchange\.py",
    "fingerprints in the update": r"(?s)fingerprint\.py.*screen/(update|slices)\.py",
    "fingerprints of state at rest": r"(?s)fingerprint\.py.*screen/held\.py",
    "fingerprints in the claim": r"kernels/fingerprint\.py",
    "copies for the update": r"parcel\.py:copy_tensors|held\.py:hold",
    "the update, twice": HANDED_ON + r"(?s:.*)screen/(update|slices)\.py",
    "tallies, and waiting for them": r"replayaudit/group/",
    "products with checksums": rf"onednn\.py|{HANDED_ON}(?s:.*)kernels/products/"
    r"|\A(.*_ops\.py.*\n)?.*kernels/products/.*\bfunc\(",
    "the audit's other work": rf"\A(?!{HANDED_ON})",
    "products": r"extern_kernels\.|recorder\.py:_product",
    "attention": r"aten\._scaled_dot_product|recorder\.py:_layer",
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
