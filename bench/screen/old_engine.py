"""Lets these benchmarks run the engine of commit 8223030, with today's model and injector.

Set OLD_ENGINE to a checkout of that commit in which `make` has run. Import this module before
`replayaudit`. Without the variable it does nothing.
"""

import importlib
import os
import sys
from pathlib import Path

VARIABLE = "OLD_ENGINE"


def install(checkout):
    sys.path.insert(0, f"{checkout}/python")
    library = importlib.import_module("replayaudit")
    # What that commit lacks, such as `replayaudit.standin`, comes from this one.
    library.__path__.append(str(Path(__file__).resolve().parents[2] / "python/replayaudit"))
    sys.modules["replayaudit.replay.sampling"] = importlib.import_module("replayaudit.sampling")
    engine = importlib.import_module("replayaudit.torch")
    audit = engine.Audit

    def renamed(*args, inner_mode=None, **keys):
        return audit(*args, **keys, **({"beneath": inner_mode} if inner_mode else {}))

    engine.Audit = renamed


IN_USE = bool(os.environ.get(VARIABLE))
if IN_USE:
    install(os.environ[VARIABLE])
