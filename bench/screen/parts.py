"""Where a step's time goes on the training thread, by clocks around the audit's own functions.

A thread that samples the stack cannot tell: it gets the interpreter only when a kernel gives it up.
"""

import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace
from unittest.mock import patch

from replayaudit.group.tally import Tally
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.kernels import fingerprint
from replayaudit.torch.kernels.products import native, sums
from replayaudit.torch.screen.exchange import Exchange
from replayaudit.torch.screen.recorder import Recorder
from replayaudit.torch.screen.sum_checksums import Checksums
from replayaudit.torch.screen.update import UpdateCheck
from replayaudit.torch.step_audit import StepAudit

_BOUNDARIES = ["begin_step", "_begin_micro_batch", "end_gradient", "end_step"]
#: A part's time leaves out that of the parts inside it.
_PARTS = [
    ("each step", StepAudit, _BOUNDARIES),
    ("tallies, and waiting for them", Tally, ["take"]),
    ("gradients", Recorder, ["on_gradient"]),
    ("the job's products, unrounded", sums, ["unrounded"]),
    ("checksums of products", native.Checksums, ["__init__", "result_has_changed"]),
    ("checksums of sums", Checksums, ["of_terms", "received", "compare"]),
    ("messages", Exchange, ["_add"]),
    ("the update, twice", UpdateCheck, ["run", "__init__"]),
]


@contextmanager
def account(job):
    """Gives seconds by part, which are whole when the block ends."""
    parts, entered, since_s = Counter(), ["the job's other work"], time.perf_counter()

    def note():
        nonlocal since_s
        parts[entered[-1]] -= since_s - (since_s := time.perf_counter())

    def timed(name, function):
        def wrapper(*args, **kwargs):
            if threading.current_thread() is not threading.main_thread():
                return function(*args, **kwargs)
            note()
            entered.append(name or f"fingerprints: {entered[-1]}")
            try:
                return function(*args, **kwargs)
            finally:
                note()
                entered.pop()

        return wrapper

    def hand_over(overrides, func, run, args, kwargs, original=Overrides.hand_over):
        kind = "collectives" if "c10d" in func.namespace else "products and attention"
        return original(overrides, func, timed(f"the job's {kind}", run), args, kwargs)

    scans = SimpleNamespace(scan=timed("", fingerprint._native.scan))
    with ExitStack() as stack:
        stack.enter_context(patch.object(Overrides, "hand_over", timed("each call", hand_over)))
        stack.enter_context(patch.object(fingerprint, "_native", scans))
        for name, owner, functions in [*_PARTS, ("the job's update", job, ["update"])]:
            for each in functions:
                stack.enter_context(patch.object(owner, each, timed(name, getattr(owner, each))))
        yield parts
        note()
