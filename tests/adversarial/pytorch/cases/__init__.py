"""The cases of test_cases.py. Each is a small job, with a `check` that yields broken promises.

Every kind of `Job` in any file here is a case, under its class's name.
"""

import importlib
import pkgutil

from .job import Job

ONLY_BASES = "Job", "Mixed", "Resumed", "Rotting", "Same", "SameOrRefused", "Spoilt", "Stages"

CASES = {
    name: each
    for file in pkgutil.iter_modules(__path__)
    for name, each in vars(importlib.import_module(f"{__name__}.{file.name}")).items()
    if isinstance(each, type) and issubclass(each, Job) and name not in ONLY_BASES
}
