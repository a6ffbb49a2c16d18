"""Follows weights that a script saves and loads by itself, with PyTorch or safetensors.

Nothing is put beside such a file, since the script may list or prune its folder. The note of its
lineage is in the run's folder, as exports/SIZE/DIGEST/. That folder is found by an extended
attribute of the file, or by lying near it.

Weights may also come by way of another model's `state_dict`, which passes that model's sources on.
"""

import contextlib
import functools
import io
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.weak import WeakIdKeyDictionary

from replayaudit.group import background
from replayaudit.torch.imports import after_import
from replayaudit.torch.internals import distributed_checkpoints, without_subclasses
from replayaudit.torch.provenance import exports, loaders
from replayaudit.torch.provenance.weights import sources_of

#: How deep in lists and mappings weights are looked for.
_MAX_DEPTH = 4

#: The file that each tensor was read from.
_read_from = WeakIdKeyDictionary()
#: The last file that was read with each set of shapes, the newest last. A script may load only
#: copies of its tensors.
_last_read: dict[frozenset[torch.Size], Path] = {}
#: The sources of each tensor that a loaded model's `state_dict` or `safe_open` has given.
_taken_from = WeakIdKeyDictionary()
#: By source, the shapes of those. A script may load only copies of them too.
_shapes_taken: dict[Path | str, set[torch.Size]] = {}
_MAX_FILES = 64
#: Whether a job has had its first gradient. Copies are then most often of the model's own weights.
_is_training = False


def follow() -> None:
    """Wraps the functions that save and load such files."""
    torch.save, torch.load = _saving(torch.save, "obj", "f"), _loading(torch.load, "f")
    torch.save.__module__ = torch.load.__module__ = "torch"  # where a pickle finds them
    distributed_checkpoints.follow(_saving_sharded, _note_filled)
    after_import("safetensors.torch", _follow_safetensors)
    after_import("safetensors", _follow_safe_open)
    load, describe = nn.Module.load_state_dict, nn.Module.state_dict

    @functools.wraps(load)
    def loaded(model: nn.Module, state_dict: Any, *args: Any, **kwargs: Any) -> Any:
        result, given = load(model, state_dict, *args, **kwargs), list(_weights_in(state_dict))
        for source in (_sources_in_training if _is_training else _first_sources)(given):
            loaders.add_source(model, source)
        return result

    @functools.wraps(describe)
    def described(model: nn.Module, *args: Any, **kwargs: Any) -> Any:
        is_whole = not (args[0] if args else kwargs.get("destination"))  # It calls its parts too.
        result = describe(model, *args, **kwargs)
        if is_whole and not torch.compiler.is_compiling():
            # The model's own tensors could not be swapped if they had weak references.
            are_own = args[2] if len(args) > 2 else kwargs.get("keep_vars")
            if sources := set(sources_of(loaders.parts_of(model))):
                _note_taken(result, sources, not are_own, not exports.is_followed(model))
        return result

    nn.Module.load_state_dict = loaded  # type: ignore[method-assign, assignment]
    nn.Module.state_dict = described  # type: ignore[method-assign, assignment]


def _first_sources(given: list[Tensor]) -> set[Path | str]:
    files = {_read_from[each] for each in given if each in _read_from}
    shapes = {each.shape for each in given}
    alike = {len(read & shapes): file for read, file in _last_read.copy().items()}
    taken = {source for each in given for source in _taken_from.get(each, ())}
    if copies := {each.shape for each in given if not (each in _read_from or each in _taken_from)}:
        had = _shapes_taken.copy().items()
        taken |= {source for source, its in had if its >= copies or its <= copies}
    return taken.union(files or [alike[most] for most in sorted(alike)[-1:] if most])


def _sources_in_training(given: list[Tensor]) -> set[Path | str]:
    """Copies are put down only to a file that has all their shapes, and that no model has got."""
    files = {_read_from[each] for each in given if each in _read_from}
    taken = {source for each in given for source in _taken_from.get(each, ())}
    if given and not (files or taken):
        shapes = {each.shape for each in given}
        files = set([file for read, file in _last_read.copy().items() if read >= shapes][-1:])
    for read, file in _last_read.copy().items():
        if file in files:
            _last_read.pop(read, None)
    # The job looks at its sources only at its next checkpoint, when a file may be gone or replaced.
    return taken | files | set(filter(None, map(exports.note_in_its_run, files)))


def forget_last_read(is_training: bool = False) -> None:
    """Is called at a job's first gradient, and at its end.

    What was read before, as for a teacher or to check a save, is not for the script's next load.
    """
    global _is_training
    _is_training = is_training
    _last_read.clear()
    if not is_training:
        loaders.filled_from.clear()
    _shapes_taken.clear()


def _note_taken(
    value: Any, sources: Collection[Path | str], may_mark: bool, copies_too: bool
) -> None:
    with without_subclasses():  # A sharded tensor may refuse to say what it is.
        weights = list(_weights_in(value)) if sources else []
        shapes = {each.shape for each in weights}
    for each in weights if may_mark else ():
        _taken_from[each] = sources
    for source in sources if shapes and copies_too else ():
        if source not in (known := _shapes_taken.copy()) and len(known) >= _MAX_FILES:
            _shapes_taken.pop(min(known, key=lambda each: len(known[each])), None)
        _shapes_taken[source] = known.get(source, set()) | shapes


def _follow_safe_open(module: ModuleType) -> None:
    """Changes the class itself, which the script may have imported already."""
    kind = module.safe_open
    begin = kind.__init__
    paths: dict[int, Path | None] = {}  # A handle or a slice takes no attribute or weak reference.
    get_slice, kinds_of_slice = kind.get_slice, set[type[Any]]()

    def opened(handle: Any, *args: Any, **kwargs: Any) -> None:
        if begin is not object.__init__:
            begin(handle, *args, **kwargs)
        paths[id(handle)] = _path_of(args[0] if args else kwargs.get("filename"))

    def noting(get: Callable[..., Any], copies_too: bool) -> Callable[..., Any]:
        @functools.wraps(get)
        def got(handle: Any, *args: Any, **kwargs: Any) -> Any:
            value, path = get(handle, *args, **kwargs), paths.get(id(handle))
            if path and not loaders.is_loading():
                _note_taken(value, [path], True, copies_too)
                if copies_too and _is_training:
                    before = (read for read, file in _last_read.copy().items() if file == path)
                    _note_read(path, _weights_in(value), *before)
            return value

        return got

    @functools.wraps(get_slice)
    def sliced(handle: Any, *args: Any, **kwargs: Any) -> Any:
        part = get_slice(handle, *args, **kwargs)
        paths[id(part)] = paths.get(id(handle))
        if (its_kind := type(part)) not in kinds_of_slice:  # The package does not name that class.
            kinds_of_slice.add(its_kind)
            its_kind.__getitem__ = noting(its_kind.__getitem__, copies_too=True)
        return part

    with contextlib.suppress(TypeError, AttributeError):  # Another version may not allow this.
        kind.__init__, kind.get_slice = opened, sliced
        kind.get_tensor = noting(kind.get_tensor, copies_too=True)
        kind.get_tensors = noting(kind.get_tensors, copies_too=False)  # `load_file` calls it.


def _follow_safetensors(module: ModuleType) -> None:
    functions = vars(module)
    functions["save_file"] = _saving(module.save_file, "tensors", "filename")
    functions["load_file"] = _loading(module.load_file, "filename")
    for name in "save_file", "load_file":  # The script may have imported these, and pickle them.
        functions[name].__wrapped__.__qualname__ += ".__wrapped__"
    for each in list(sys.modules.values()):  # So may libraries, which all use this name.
        names = vars(each) if type(each) is ModuleType else {}
        if names.get("safe_save_file") is module.save_file.__wrapped__:
            names["safe_save_file"] = module.save_file


def _saving(save: Callable[..., Any], *names: str) -> Callable[..., Any]:
    @functools.wraps(save)
    def saved(*args: Any, **kwargs: Any) -> Any:
        value, file = map((dict(zip(names, args, strict=False)) | kwargs).get, names)
        if (path := _path_of(file)) and (job := exports.job_with(_weights_in(value))):
            with job.noting_file(path):
                return save(*args, **kwargs)
        return save(*args, **kwargs)

    return saved


def _saving_sharded(state: Any, folder: Path) -> contextlib.AbstractContextManager[None]:
    with without_subclasses():
        job = exports.job_with(_weights_in(state))
    return job.noting_sharded(folder) if job else contextlib.nullcontext()


def _note_filled(folder: Path) -> None:
    if not background.is_current():
        loaders.filled_from.update((folder, folder / exports.SHARDS_INDEX))


def _loading(load: Callable[..., Any], name: str) -> Callable[..., Any]:
    @functools.wraps(load)
    def loaded(*args: Any, **kwargs: Any) -> Any:
        value = load(*args, **kwargs)
        if path := _path_of(args[0] if args else kwargs.get(name)):
            weights = list(_weights_in(value, on_module=lambda m: loaders.add_source(m, path)))
            for each in weights:
                _read_from[each] = path
            _note_read(path, weights)
        return value

    return loaded


def _note_read(path: Path, weights: Iterable[Tensor], *before: frozenset[torch.Size]) -> None:
    """Makes a file the last that was read. `before` has the shapes of what it gave earlier."""
    if shapes := frozenset(each.shape for each in weights).union(*before):
        for each in shapes, *before:
            _last_read.pop(each, None)
        if len(_last_read) >= _MAX_FILES:  # A file of data has fewer shapes than a model.
            _last_read.pop(min(_last_read.copy(), key=len), None)
        _last_read[shapes] = path


def _path_of(file: Any) -> Path | None:
    if background.is_current():  # What the audit reads back, the script has not read.
        return None
    is_open = isinstance(file, io.BufferedReader | io.BufferedWriter | io.BufferedRandom)
    name = file.name if is_open else file
    return Path(name).absolute() if isinstance(name, Path | str) else None


def _weights_in(
    value: Any, depth: int = 0, on_module: Callable[[nn.Module], Any] = id
) -> Iterator[Tensor]:
    if isinstance(value, nn.Module):
        on_module(value)
        value = list(value.parameters())
    if isinstance(value, Tensor):
        if not (nn.parameter.is_lazy(value) or value.is_nested) and value.is_floating_point():
            yield value
    elif isinstance(value, dict | list | tuple) and depth < _MAX_DEPTH:
        for each in value.values() if isinstance(value, Mapping) else value:
            if isinstance(each, Tensor | nn.Module | dict | list | tuple):
                yield from _weights_in(each, depth + 1, on_module)
