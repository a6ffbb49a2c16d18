"""Runs a framework's unchanged script under the audit. See docs/frameworks.md.

torchrun ... -m replayaudit.launch SCRIPT ARGS
torchrun ... -m replayaudit.launch -m MODULE ARGS
"""

import atexit
import os
import runpy
import sys
import time
from pathlib import Path
from typing import Any

from replayaudit.torch import adapters
from replayaudit.torch.replay.framework_proof import isolate


def main(argv: list[str], **options: Any) -> None:
    """Runs the script as `python` would. `options` go to `FrameworkAudit`."""
    is_module = argv[:1] == ["-m"]
    if len(argv) <= is_module or argv[0] in ("-h", "--help"):
        sys.exit(__doc__)
    if target := os.environ.get("REPLAYAUDIT_VERIFY"):
        isolate(Path(target).absolute())
    adapters.install(**options)
    # Few scripts destroy their process group. Gloo's threads then abort the process, if they have
    # not freed the last collective's tensors by the time that Python shuts down.
    atexit.register(time.sleep, 0.2)
    sys.argv = argv[is_module:]
    if is_module:
        runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
    else:
        sys.path[0] = os.path.dirname(os.path.realpath(sys.argv[0]))
        runpy.run_path(sys.argv[0], run_name="__main__")


if __name__ == "__main__":
    if (
        os.environ.get("REPLAYAUDIT_VERIFY")
        and os.geteuid()
        and "REPLAYAUDIT_MAY_MOUNT" not in os.environ
    ):
        # Only root may mount, except in a user namespace, which a process with threads cannot make.
        command = ["unshare", "--map-current-user", "--keep-caps", "--mount", *sys.orig_argv]
        os.execvpe(command[0], command, os.environ | {"REPLAYAUDIT_MAY_MOUNT": "1"})
    main(sys.argv[1:])
