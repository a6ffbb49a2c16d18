"""Runs a framework's unchanged script under the audit. See docs/frameworks.md.

torchrun ... -m replayaudit.launch SCRIPT ARGS
torchrun ... -m replayaudit.launch -m MODULE ARGS
"""

import os
import runpy
import sys
from typing import Any

try:
    from replayaudit.torch import adapters, leaving
except ModuleNotFoundError as error:
    if error.name != "torch":
        raise
    sys.exit("replayaudit.launch needs PyTorch: run pip install 'replayaudit[torch]'")


def main(argv: list[str], **options: Any) -> None:
    """Runs the script as `python` would. `options` go to `FrameworkAudit`."""
    rank = argv[:1] if argv and argv[0].startswith(("--local_rank=", "--local-rank=")) else []
    argv = argv[len(rank) :]  # The `deepspeed` command puts that first, and it is the script's.
    is_module = argv[:1] == ["-m"]
    if len(argv) <= is_module or argv[0] in ("-h", "--help"):
        sys.exit(__doc__)
    adapters.install(**options)
    sys.argv = [argv[is_module], *rank, *argv[is_module + 1 :]]
    if is_module:
        runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
    else:
        sys.path[0] = os.path.dirname(os.path.realpath(sys.argv[0]))
        runpy.run_path(sys.argv[0], run_name="__main__")
    leaving.script_has_returned.set()


if __name__ == "__main__":
    main(sys.argv[1:])
