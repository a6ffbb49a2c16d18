"""Audits a job that trains with a supported framework, without a change to its script.

Call `install` at the top of the script, or start the script with `-m replayaudit.launch`. See
docs/frameworks.md.

Each framework has its adapter here: trainer.py and accelerate.py (Hugging Face), lightning.py,
titan.py, deepspeed.py and megatron.py. It is imported only once the job imports that framework. It
then wraps the framework's methods so that they drive a `FrameworkAudit`. To write another, start
from titan.py, which is the simplest.
"""

import contextlib
import functools
import importlib
import importlib.metadata
import importlib.util
import logging
import os
import re
import sys
from collections import ChainMap
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from replayaudit.environment import switch
from replayaudit.torch.imports import after_import, wrap_in_place
from replayaudit.torch.internals import StepWatcher
from replayaudit.torch.lookback.posing import pose
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.settings import is_report_only
from replayaudit.torch.step_audit import StepAudit
from replayaudit.torch.verify.isolation import isolate

__all__ = ["install"]

log = logging.getLogger("replayaudit")

#: The options of each call of `install`.
_given: list[dict[str, Any]] = []
#: The trials that are running. See `unaudited`.
_trials: list[None] = []
#: What Transformers' `get_last_checkpoint` has given the script, maybe before `Trainer` was
#: imported. By such a path a script asks for the newest, and names nothing.
found_last = set[str | None]()


class Adapter(NamedTuple):
    """An adapter, and the package that it adapts."""

    module: str  #: in this package
    distribution: str
    version: str  #: the one that it was tested with, as MAJOR.MINOR


#: By the framework's module whose import installs the adapter.
ADAPTERS = {
    "transformers.trainer": Adapter("trainer", "transformers", "5.27"),
    "accelerate.accelerator": Adapter("accelerate", "accelerate", "1.16"),
    "lightning.pytorch.trainer.trainer": Adapter("lightning", "lightning", "2.6"),
    "deepspeed.runtime.engine": Adapter("deepspeed", "deepspeed", "0.20"),
    "torchtitan.trainer": Adapter("titan", "torchtitan", "0.4"),
    "megatron.core": Adapter("megatron", "megatron-core", "0.16"),
}


def install(**options: Any) -> None:
    """Audits whichever supported framework this process trains with.

    Call it on every rank, before training begins. The framework may be imported before or after. It
    also turns on PyTorch's deterministic algorithms, unless REPLAYAUDIT_DETERMINISTIC is 0.

    Args:
        **options: Arguments for `FrameworkAudit`. By default `folder` is `replayaudit` in the
            framework's output folder, and `run` is that output folder's name.

    Raises:
        SetupError: If the framework has another major version than the one that was tested, or
            lacks what its adapter needs. From now on it is also raised if an
            optimizer steps outside an audit, so that a job cannot go unaudited by mistake.
    """
    isolate(options.get("verify"))
    _given.append(options)
    if len(_given) > 1:  # The script calls it, and so has the launcher.
        return
    _make_repeatable()

    def complain(problem: str) -> None:
        if not is_report_only(options):
            raise SetupError(problem)
        log.error("replayaudit: THIS JOB IS NOT AUDITED: %s", problem)

    def adapt(adapter: Adapter, _: ModuleType) -> None:
        version = importlib.metadata.version(adapter.distribution)
        found, advice = f"{adapter.distribution} {version}", f"Install {adapter.version}"
        same_major = version.split(".")[0] == adapter.version.split(".")[0]
        # The variable lets you audit another major version of a framework. Off, as the adapter was
        # not tested with it. Turn it on to try such a version. Gain not measured; no journal entry.
        if not (same_major or switch("REPLAYAUDIT_ANY_VERSION")):
            complain(f"{found} is not supported. {advice}, or try with REPLAYAUDIT_ANY_VERSION=1")
            return
        if not version.startswith(f"{adapter.version}.") and os.environ.get("RANK", "0") == "0":
            log.warning("replayaudit: %s is not tested, only %s", found, adapter.version)
        try:
            importlib.import_module(f"{__name__}.{adapter.module}").install(**options)
        except (ImportError, AttributeError) as error:
            complain(f"{found} lacks something that the audit needs ({error}). {advice}")

    def refuse_unaudited(*_: Any) -> None:
        if not (StepAudit.active or _trials or pose()):  # A replayer may, to make its state.
            supported = ", ".join(sorted({each.distribution for each in ADAPTERS.values()}))
            complain(
                f"an optimizer stepped outside the training loops that replayaudit knows "
                f"({supported}). For a loop of your own, use replayaudit.torch.Audit"
            )
            hook.remove()

    hook = register_optimizer_step_pre_hook(StepWatcher(refuse_unaudited))
    for name, adapter in ADAPTERS.items():
        after_import(name, functools.partial(adapt, adapter))
    after_import("transformers.trainer_utils", _follow_searches)


def _follow_searches(utilities: ModuleType) -> None:
    def find_last(find: Callable[..., str | None], *args: Any, **kwargs: Any) -> str | None:
        found_last.add(found := find(*args, **kwargs))
        return found

    if search := getattr(utilities, "get_last_checkpoint", None):
        wrap_in_place(search, find_last)


@contextlib.contextmanager
def unaudited() -> Iterator[None]:
    """Lets a framework take trial steps, which it undoes before it trains."""
    _trials.append(None)
    try:
        yield
    finally:
        _trials.pop()


def with_defaults(options: dict[str, Any], output: Path | str) -> dict[str, Any]:
    """Adds the options of `install`, and a `run` and `folder` based on the `output` folder."""
    output = Path(output)
    name = re.sub(r"[^A-Za-z0-9._-]", "-", output.absolute().name).lstrip("._-")
    run = os.environ.get("REPLAYAUDIT_RUN") or name[:128] or "run"
    folder = os.environ.get("REPLAYAUDIT_FOLDER") or output / "replayaudit"
    return {"run": run, "folder": folder} | dict(ChainMap(*reversed(_given))) | options


def chosen_folder(options: dict[str, Any]) -> Any:
    """The audit's folder, if the user has chosen one by `install` or in the environment."""
    given = ChainMap(options, *reversed(_given))
    return given.get("folder") or os.environ.get("REPLAYAUDIT_FOLDER")


#: These packages ignore PyTorch's switch for deterministic algorithms.
_OWN_SWITCHES = {
    "FLASH_ATTENTION_DETERMINISTIC": ("1", "flash_attn", "flash_attn_interface"),
    "NVTE_ALLOW_NONDETERMINISTIC_ALGO": ("0", "transformer_engine"),
}


def _make_repeatable() -> None:
    os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
    os.environ.setdefault("NCCL_NVLS_ENABLE", "0")  # Switches that add need not repeat a sum.
    torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False
    done = "CUBLAS_WORKSPACE_CONFIG and NCCL_NVLS_ENABLE are set, and bfloat16 reductions are off"
    # At 0, the job keeps its fastest kernels. It is not the default, as the job can then be neither
    # proved, looked back on nor repaired. Use it if determinism costs more than you will pay. Gain
    # not measured. See journal/jobs-that-are-not-deterministic.md.
    if switch("REPLAYAUDIT_DETERMINISTIC", True):
        _make_deterministic()
        done = f"deterministic algorithms are on, cuDNN's benchmark is off, {done}"
    if os.environ.get("RANK", "0") == "0":
        log.warning("replayaudit: replays need repeatable kernels, so %s", done)


def _make_deterministic() -> None:
    for name, (value, *packages) in _OWN_SWITCHES.items():
        if os.environ.get(name) == "":
            del os.environ[name]
        elif any(each in sys.modules or importlib.util.find_spec(each) for each in packages):
            os.environ.setdefault(name, value)
    torch.use_deterministic_algorithms(True)
    torch.backends.cudnn.benchmark = False
