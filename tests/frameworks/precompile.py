"""Fills the caches of the C++ that frameworks compile on first use. `make test` runs it first.

That takes the compiler minutes of processor time. Among all the other tests, the first job to need
it would spend most of its time limit waiting. Nothing is audited here.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tests.conftest  # noqa: F401  It sets the tests' environment.
from tests.frameworks.test_context_parallelism import titan
from tests.frameworks.test_titan import SPLITS, Titan


def compile_titan(split):
    with tempfile.TemporaryDirectory() as root:
        flex = titan(Path(root), None, "llama_with_flex_attention", 2)
        job = Titan(Path(root), None, split) if split in SPLITS else flex
        job.errors({"training.steps": 1}, audited=False)


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        list(pool.map(compile_titan, [*SPLITS, "context"]))
