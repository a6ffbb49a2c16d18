"""Tells whether the marked function touches state outside Python, which no rerun could put back.

That is files, child processes and native extensions. Logs and the caches of compilers are let pass:
a replay may add to them, but the job does not compute from that.
"""

import builtins
import contextlib
import dis
import functools
import importlib
import io
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from importlib.machinery import EXTENSION_SUFFIXES
from types import CodeType, FrameType, MethodDescriptorType, ModuleType, WrapperDescriptorType
from typing import Any

import torch

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.capture.new_threads import is_wrapper_frame
from replayaudit.torch.internals import dispatcher

#: Libraries that only take what a job logs.
LOGS = (
    *("logging.", "loguru.", "rich.", "tqdm.", "mlflow.", "wandb."),
    *("tensorboard.", "tensorboardX.", "torch.utils.tensorboard."),
)
#: Libraries that only fetch or lock the files of a cache. Models of Transformers lead to them.
CACHES = "filelock.", "huggingface_hub.", "kernels."
#: Adapters answer for these.
FRAMEWORKS = (
    *("accelerate.", "deepspeed.", "lightning.", "lightning_fabric.", "megatron."),
    *("pytorch_lightning.", "torchtitan.", "transformers.trainer."),
)
_DATABASES = {"dbm", "_dbm", "_gdbm", "shelve", "sqlite3", "_sqlite3"}
#: The packages whose native code keeps nothing from call to call that a job computes from.
_KNOWN_NATIVE = {
    *("numpy", "scipy", "torch", "torchao", "torchaudio", "torchvision", "triton", "replayaudit"),
    *("flash_attn", "flash_attn_2_cuda", "flash_attn_3", "flash_attn_3_cuda", "xformers"),
    *("pybind11_builtins", "pydantic_core"),
    *("PIL", "psutil", "regex", "safetensors", "sentencepiece", "tiktoken", "tokenizers", "yaml"),
    *(sys.stdlib_module_names - _DATABASES),
}
#: What these write by themselves is a cache or a lock. `torch.save` writes for its caller.
_OWN_FILES = "torch.", "triton.", "replayaudit.", *CACHES, *FRAMEWORKS
_PASS_ON = (
    *("safetensors.", "torch.serialization.", "replayaudit.torch.provenance.bare_files."),
    *("torch._dynamo.eval_frame.", "torch._compile."),
)
#: A marked function is called from one of these.
_CALLERS = "replayaudit.torch.step_audit", "replayaudit.torch.replay.rerun"
_WRITING_FLAGS = os.O_WRONLY | os.O_RDWR
#: Stands for whatever a child process writes. No file has that path.
BY_A_CHILD = "\0"


class FileWrites:
    """Hears the job's thread, and autograd's, write a file, change a folder or start a process.

    It stands in for a few functions while a run lasts. An audit hook would be more thorough, but
    can never be removed, and makes every call of `id` in the process several times as slow.
    """

    def __init__(self) -> None:
        self._note: Callable[[str], None] | None = None
        self._thread = 0
        writers: list[tuple[Any, str, Callable[..., object]]] = [
            (builtins, "open", _opened),
            (io, "open", _opened),
            (os, "open", lambda path, flags, *_, **__: flags & _WRITING_FLAGS and path),
            *((os, name, lambda fd, *_: fd > 2 and fd) for name in ("write", "pwrite", "writev")),
            *((os, name, lambda _, dst, **__: dst) for name in ("rename", "replace")),
            *((os, name, lambda path, *_, **__: path) for name in ("remove", "unlink", "truncate")),
            (torch.serialization, "_open_zipfile_writer", _saved_to),  # It opens a path natively.
            *((each, "serialize_file", _serialized_to) for each in _modules_of_safetensors()),
            *((os, name, _by_a_child) for name in ("system", "posix_spawn", "posix_spawnp")),
            (subprocess, "_fork_exec", _by_a_child),
        ]
        self._originals = {id(getattr(owner, name)) for owner, name, _ in writers}
        self._places = [
            (owner, name, real := getattr(owner, name), self._hearing(real, written))
            for owner, name, written in writers
        ]

    def is_writer(self, function: object) -> bool:
        """For one that was imported by its name, whose calls are not heard."""
        return id(function) in self._originals

    @contextlib.contextmanager
    def noting(self, note: Callable[[str], None]) -> Iterator[None]:
        """Gives `note` each path, just before it is written."""
        # A library may have put a function of its own there since.
        places = [each for each in self._places if getattr(each[0], each[1]) is each[2]]
        self._note, self._thread = note, threading.get_ident()
        for owner, name, _, hearing in places:
            setattr(owner, name, hearing)
        try:
            yield
        finally:
            self._note = None
            for owner, name, real, hearing in places:
                if getattr(owner, name) is hearing:
                    setattr(owner, name, real)

    def _hearing(self, real: Callable[..., Any], written: Callable[..., object]) -> Any:
        @functools.wraps(real)
        def hearing(*args: Any, **kwargs: Any) -> Any:
            note = self._note
            if note and (threading.get_ident() == self._thread or internals.in_backward()):
                with contextlib.suppress(TypeError):  # `real` will say what is wrong.
                    if (path := written(*args, **kwargs)) and not _is_let_pass(sys._getframe(1)):
                        note(_name_of(path))
            return real(*args, **kwargs)

        return _Unbound(internals.hidden_from_dynamo(hearing))


class _Unbound(functools.partial[Any]):
    """A class that is defined during a run may keep it, and must not take it for a method."""

    def __get__(self, *_: Any) -> "_Unbound":
        return self


def _opened(file: Any, mode: str = "r", *_: Any, **__: Any) -> object:
    return set(mode) & set("wax+") and file not in (1, 2, os.devnull) and file


def _by_a_child(*_: Any, **__: Any) -> str:
    return BY_A_CHILD


def _saved_to(target: Any) -> object:
    return isinstance(target, str | os.PathLike) and target


def _modules_of_safetensors() -> list[ModuleType]:
    """Those that hold its one native function that writes a file, if it is installed."""
    try:
        return [importlib.import_module(f"safetensors{each}") for each in ("", ".numpy", ".torch")]
    except ImportError:
        return []


def _serialized_to(tensor_dict: Any, filename: Any, *_: Any, **__: Any) -> object:
    return filename


def _name_of(path: Any) -> str:
    return f"/proc/self/fd/{path}" if isinstance(path, int) else os.fsdecode(path)


def _is_let_pass(frame: FrameType | None) -> bool:
    """Whether a write from that frame is a log's, a cache's, an import's or a fault injector's."""
    homes, in_a_mode = list[str](), False
    while frame and frame.f_globals.get("__name__") not in _CALLERS:
        home = f"{frame.f_globals.get('__name__')}."
        if frame.f_code.co_name == "__torch_dispatch__":
            if in_a_mode and home.startswith("replayaudit."):  # That mode is beneath the audit's.
                return True
            in_a_mode |= "torch._ops." not in homes  # Otherwise an operator's own code writes.
        if not is_wrapper_frame(frame):
            homes.append(home)
        frame = frame.f_back
    if internals.is_compiling() or any(each.startswith((*LOGS, "importlib.")) for each in homes):
        return True
    for home in homes:
        passes_on = home.partition(".")[0] in sys.stdlib_module_names or home.startswith(_PASS_ON)
        if not passes_on:
            return home.startswith(_OWN_FILES)
    return False


FILE_WRITES = FileWrites()


def is_console(file: Any) -> bool:
    if any(file is each for each in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)):
        return True
    with contextlib.suppress(OSError, ValueError):
        return file.fileno() in (1, 2)
    return False


def place_in(file: Any) -> object:
    """Changes whenever an open file is read or written. It is None if that cannot be told."""
    if file.closed:
        return "closed"
    if isinstance(file, io.StringIO | io.BytesIO):
        return file.tell(), draw(repr(file.getvalue()))
    try:
        return file.tell(), file.writable() and os.fstat(file.fileno()).st_mtime_ns
    except (OSError, ValueError):  # a pipe, or a text file in the middle of a loop over its lines
        return None


def unknown_extension(value: Any) -> str:
    """The name of the native code that a module, class, function or object is, if it is unknown."""
    if isinstance(value, ModuleType):
        return _if_unknown(vars(value).get("__name__"))
    if isinstance(value, dispatcher.OPERATOR_TYPES):
        return dispatcher.foreign_native_operator(value, _KNOWN_NATIVE)
    if type(value).__name__ in ("builtin_function_or_method", "cython_function_or_method"):
        return _if_unknown(value.__module__)
    return _native_class(value if isinstance(value, type) else type(value))


def instructions(code: CodeType, kinds: set[str]) -> list[dis.Instruction]:
    """Those of these kinds. Decoding is slow, and most functions have none."""
    if {dis.opmap[each] for each in kinds}.isdisjoint(code.co_code[::2]):
        return []
    return [each for each in dis.get_instructions(code) if each.opname in kinds]


@functools.lru_cache(4096)
def imported_in(code: CodeType) -> set[str]:
    """The modules that a function imports by itself, and the names that it takes from them."""
    names, module = set[str](), ""
    for each in instructions(code, {"IMPORT_NAME", "IMPORT_FROM"}):
        if each.opname == "IMPORT_NAME":
            names.add(module := each.argval)
        else:
            names.add(f"{module}.{each.argval}")
    return names.union(*(imported_in(c) for c in code.co_consts if isinstance(c, CodeType)))


def _is_known(module: str | None) -> bool:
    return not module or module.partition(".")[0] in _KNOWN_NATIVE or f"{module}.".startswith(LOGS)


def _if_unknown(module: str | None) -> str:
    """It goes up from a submodule, which an extension may make without a file."""
    name = "" if _is_known(module) else str(module)
    if name.partition(".")[0] in _DATABASES:
        return name
    while name:
        if path := vars(sys.modules.get(name, sys)).get("__file__"):
            return name if str(path).endswith(tuple(EXTENSION_SUFFIXES)) else ""
        name = name.rpartition(".")[0]
    return ""


@functools.lru_cache(4096)
def _native_class(kind: type) -> str:
    """A native class may give a module in Python as its own."""
    for each in (each for each in kind.__mro__ if not _is_known(each.__module__)):
        native = MethodDescriptorType, WrapperDescriptorType
        methods = (m for m in vars(each).values() if type(m) in native)
        if _if_unknown(each.__module__) or any(m.__objclass__ is each for m in methods):
            return each.__module__
    return ""
