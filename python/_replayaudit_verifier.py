"""Puts a verifier or a replayer on another machine into its private view, as Python starts.

The view that `replayaudit verify` makes does not cross `srun`, `ssh` or a container's daemon, and a
script may write before it imports the library, or never import it. So _replayaudit_verifier.pth
calls `enter` in each Python that has a verifier's variables. Other packages may not be on the path
by then, which is why this module stands alone. replayaudit/view.c sends other programs through it.
"""

import contextlib
import functools
import importlib.util
import json
import os
import re
import shutil
import signal
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import ModuleType

_CAP_SYS_ADMIN = 21
#: The signals that a process ignored on its way into a view. Go's runtime forgets most of them.
_IGNORED = "_REPLAYAUDIT_IGNORED"


class _BeforeGroups:
    """Has a replayer import the audit, and so take its rank, before its script makes any group.

    The script may import it only later. A launcher, which must not pose as a rank, makes no group.
    """

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        if name != "torch.distributed.distributed_c10d":
            return None
        sys.meta_path.remove(self)
        if (spec := importlib.util.find_spec(name)) and spec.loader:
            vars(spec.loader)["exec_module"] = functools.partial(_wrap, spec.loader.exec_module)
        return spec


def _wrap(load: Callable[[ModuleType], None], c10d: ModuleType) -> None:
    load(c10d)

    @functools.wraps(start := c10d.init_process_group)
    def posing(*args: object, **kwargs: object) -> object:
        if "replayaudit.torch" not in sys.modules:
            importlib.import_module("replayaudit.torch")
        return start(*args, **kwargs)

    vars(c10d)["init_process_group"] = posing


def enter() -> None:
    """Starts this process again in a view, unless it is in one. If it cannot, the process ends."""
    try:
        if is_in_a_view():
            for number in os.environ.pop(_IGNORED, "").split():
                signal.signal(int(number), signal.SIG_IGN)
            if os.environ.get("REPLAYAUDIT_LOOK_BACK"):
                sys.meta_path.insert(0, _BeforeGroups())
            return
        problem = (
            "Have its command pass REPLAYAUDIT_VERIFY on to every worker, "
            "or REPLAYAUDIT_LOOK_BACK if it looks back"
        )
        if places := _places():
            program = shutil.which("replayaudit", path=Path(sys.executable).parent) or "replayaudit"
            command = [*for_leave_to_mount(), program, "private-view", *places, "--"]
            ignored = (each for each in signal.Signals if signal.getsignal(each) == signal.SIG_IGN)
            os.environ[_IGNORED] = " ".join(str(each.value) for each in ignored)
            os.execvp(command[0], [*command, sys.executable, *sys.orig_argv[1:]])
    except Exception as error:  # Python would only print it, and go on.
        problem = f"It cannot get its private view of the files: {error}"
    refusal = "replayaudit: this job was started as a verifier, and must not train"
    print(f"{refusal}. {problem}", file=sys.stderr, flush=True)
    os._exit(1)


def is_in_a_view() -> bool:
    return b"\nreplayaudit-view " in Path("/proc/thread-self/mounts").read_bytes()


def for_leave_to_mount() -> list[str]:
    """What must stand before a command that mounts, if this process may not."""
    held = Path("/proc/self/status").read_text().partition("CapEff:")[2].split()[0]
    may_mount = int(held, 16) >> _CAP_SYS_ADMIN & 1
    return [] if may_mount else ["unshare", "--map-current-user", "--keep-caps", "--mount"]


def saves_named_as(target: Path) -> list[Path]:
    """The checkpoints that were moved aside from that path, and then the one that is there now."""
    moved = (each / target.name for each in target.parent.glob("replayaudit-previous/step-*"))
    return [*filter(Path.exists, moved), target]


def board_and_key() -> tuple[str, str]:
    """A replayer's folder, and with TLS what it signs its results with. Each may be ""."""
    order = os.environ.get("REPLAYAUDIT_LOOK_BACK", "")
    found = re.fullmatch(r"(.*)#([0-9a-f]{64})", order, re.DOTALL)
    return (found[1], found[2]) if found else (order, "")


def _places() -> list[str]:
    """The options for `replayaudit private-view`. There are none without an order."""
    if board := board_and_key()[0]:
        run = Path(json.loads(Path(board, "order.json").read_bytes())["folder"])
        return [f"--proof={Path(board).resolve()}", f"--run={run}", f"--output={run}"]
    if not (order := os.environ.get("REPLAYAUDIT_VERIFY")):
        return []
    run = _run_of(target := Path(order).resolve())
    orders = (each.parent for each in run.glob("attempt-*-verified*/order"))
    places = [f"--proof={each}" for each in orders if not (each / "taken").exists()]
    return [*places, f"--run={run}", f"--output={target.parent}"]


def _run_of(target: Path) -> Path:
    """A framework's manifest names the run's folder. A loop's checkpoint lies in it."""
    for each in reversed(saves_named_as(target)):
        for notes in each, Path(f"{each}.audit"):
            with contextlib.suppress(OSError, ValueError, KeyError):
                return Path(json.loads((notes / "manifest.json").read_bytes())["folder"])
    return target.parent


def _go_on(program: str, *arguments: str) -> None:
    """Becomes the program that view.c has interrupted, in a view."""
    enter()
    del os.environ["_REPLAYAUDIT_ENTERING"]
    for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execv(program, arguments)


if __name__ == "__main__":
    _go_on(*sys.argv[1:])
