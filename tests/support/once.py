"""Fixtures that are computed once in a run, however many processes share its tests."""

import fcntl
import functools
import os
import pickle

import pytest


def computed_once(function):
    """Makes a fixture of `function(tmp_path_factory)`, whose result must be picklable."""

    @pytest.fixture(scope="module")
    @functools.wraps(function)
    def fixture(tmp_path_factory):
        own = tmp_path_factory.getbasetemp()
        shared = own.parent if "PYTEST_XDIST_WORKER" in os.environ else own
        with open(shared / f"{function.__module__}.{function.__name__}", "ab+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0)
            if not (kept := file.read()):
                file.write(kept := pickle.dumps(function(tmp_path_factory)))
        return pickle.loads(kept)

    return fixture
