"""Counts the bytes that the audit moves in one sound step of a rank, by cause.

It counts calls of the audit's own kernels, and so, unlike the other benchmarks, knows its insides.
journal/reading-each-buffer-once.md derives the least that must move.
"""

import resource
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace
from unittest.mock import patch

KINDS = "hashed", "checksummed", "copied", "new pages"


@contextmanager
def count():
    """Gives bytes by (cause, kind), and processor seconds by (cause, "seconds")."""
    from replayaudit.torch import internals
    from replayaudit.torch.estimate import causes
    from replayaudit.torch.kernels import block_sums, fingerprint
    from replayaudit.torch.kernels.products import native

    totals = Counter()

    def counted(function, kind, size_of):
        def wrapper(*args, **kwargs):
            cause, pages, start_s = causes.cause(), _new_page_bytes(), time.thread_time()
            result = function(*args, **kwargs)
            totals[cause, "seconds"] += time.thread_time() - start_s
            totals[cause, "new pages"] += _new_page_bytes() - pages
            totals[cause, kind] += size_of(*args)
            return result

        return wrapper

    def of_product(_, terms, sums, result, first_row=0):
        rounded = 0 if result is sums else result.nbytes  # It is read once more.
        return terms.a.nbytes + (0 if first_row else terms.b.nbytes) + sums.nbytes + rounded

    def of_scan(_, size, retry, extras):
        return size + sum(extras[1 + at].size for at in range(extras[0].further if extras else 0))

    scan = counted(fingerprint._native.scan, "hashed", of_scan)
    sums = counted(block_sums._native.block_sums, "checksummed", lambda _, n, m, *to: 4 * n * m)
    with ExitStack() as stack:
        stack.enter_context(patch.object(block_sums, "_native", SimpleNamespace(block_sums=sums)))
        stack.enter_context(patch.object(fingerprint, "_native", SimpleNamespace(scan=scan)))
        for owner, name, kind, size_of in (
            (fingerprint, "_fold", "checksummed", lambda _, count, width, sums: count * width),
            (native.Checksums, "__init__", "checksummed", of_product),
            (native.Checksums, "result_has_changed", "checksummed", lambda _: 0),
            (internals, "clones", "copied", lambda tensors: sum(t.nbytes for t in tensors)),
        ):
            wrapper = counted(getattr(owner, name), kind, size_of)
            stack.enter_context(patch.object(owner, name, wrapper))
        pages, start_s = _new_page_bytes(resource.RUSAGE_SELF), time.process_time()
        yield totals
        totals["the whole step", "new pages"] = _new_page_bytes(resource.RUSAGE_SELF) - pages
        totals["the whole step", "seconds"] = time.process_time() - start_s


def show(audited, plain):
    """Prints what `count` gave for an audited step and for an unaudited one."""
    totals = Counter(audited | {(f"{cause}, unaudited", k): n for (cause, k), n in plain.items()})
    for (cause, kind), amount in audited.items():
        totals["all of the causes", kind] += amount * (cause != "the whole step")
    print(f"  {'MB':64}", *(f"{kind:>11}" for kind in KINDS), " CPU ms")
    for cause in sorted({cause for cause, _ in totals}, key=lambda c: -totals[c, "seconds"]):
        sizes = (f"{totals[cause, kind] / 1e6:11.0f}" for kind in KINDS)
        print(f"  {cause:64}", *sizes, f"{totals[cause, 'seconds'] * 1e3:7.0f}")


def _new_page_bytes(whose=resource.RUSAGE_THREAD):
    """A huge page counts as a small one, since it takes one fault too."""
    return resource.getrusage(whose).ru_minflt * resource.getpagesize()
