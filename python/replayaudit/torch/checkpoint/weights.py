"""A job that begins at step 0 with the weights of another run's checkpoint.

It inherits that checkpoint's grade and marks, as if it had resumed from there. Weights that no
audit has seen are taken as given.
"""

import contextlib
import functools
import json
import logging
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import torch
from torch import nn

from replayaudit.evidence_pb2 import Grade, Launch
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.folder import MAX_ORIGINS, add_origins, origins_in, split_ids
from replayaudit.torch.checkpoint import foreign, keeping, restart
from replayaudit.torch.preflight import refuse
from replayaudit.torch.settings import TorchSettings

#: The attribute in which an adapter notes the checkpoint that a module was loaded from, or "".
LOADED_FROM = "_replayaudit_loaded_from"
#: The one that lists the further checkpoints that it has weights of, as PEFT's adapters are.
ADDED_FROM = "_replayaudit_added_from"
#: A folder that has none of these files holds no model itself.
_OF_A_MODEL = "config.json", "*.safetensors", "*.bin", "*.gguf", ".metadata"
_WHICH_SUBFOLDER = (
    "the model does not say which checkpoint in {} it was loaded from. Give from_pretrained the "
    "whole path, and no subfolder"
)

log = logging.getLogger("replayaudit")


def note_source(model: nn.Module, path: Path | str) -> None:
    """Each part gets the note, since a script may keep only one of them."""
    for each in model.modules():
        if not isinstance(each, torch.jit.ScriptModule):
            vars(each)[LOADED_FROM] = str(Path(path).absolute())


def _add_source(model: nn.Module, path: Path | str) -> None:
    """The base's own modules get the note too, so that it outlasts a merge."""
    added = str(Path(path).absolute())
    for each in model.modules():
        if not isinstance(each, torch.jit.ScriptModule):
            vars(each)[ADDED_FROM] = tuple(sorted({*vars(each).get(ADDED_FROM, ()), added}))


def _noting_adapters(load: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps the `load_adapter` of PEFT or of Transformers."""

    @functools.wraps(load)
    def loaded(model: Any, *args: Any, **kwargs: Any) -> Any:
        path = args[0] if args else kwargs.get("model_id") or kwargs.get("peft_model_id")
        subfolder = (kwargs | (kwargs.get("adapter_kwargs") or {})).get("subfolder")
        result = load(model, *args, **kwargs)
        if isinstance(path, Path | str):
            _add_source(model, Path(path, subfolder or ""))
        return result

    return loaded


def follow_peft(base: Any) -> None:
    """Has each `PeftModel` say where its adapters came from. `from_pretrained` calls this too."""
    base.load_adapter = _noting_adapters(base.load_adapter)


def follow_transformers(base: Any) -> None:
    """Has each later `PreTrainedModel` say exactly where its weights came from."""
    make, load = base.__init__, base.from_pretrained.__func__

    @functools.wraps(make)
    def fresh(model: Any, *args: Any, **kwargs: Any) -> None:
        make(model, *args, **kwargs)
        vars(model)[LOADED_FROM] = ""

    @functools.wraps(load)
    def loaded(kind: Any, *args: Any, **kwargs: Any) -> Any:
        path = args[0] if args else kwargs.get("pretrained_model_name_or_path")
        result = load(kind, *args, **kwargs)
        if isinstance(path, Path | str):
            model = result[0] if isinstance(result, tuple) else result
            note_source(model, Path(path, kwargs.get("subfolder") or ""))
            if hasattr(model, "peft_config"):  # The path may be an adapter's, which names its base.
                _add_source(model, model.name_or_path)
        return result

    base.__init__, base.from_pretrained = fresh, classmethod(loaded)
    base.load_adapter = _noting_adapters(base.load_adapter)


def sources_of(modules: Iterable[nn.Module]) -> list[Path | str]:
    """Where modules say that they were loaded from.

    Without an adapter's note there is Hugging Face's `name_or_path`, which may be only a config's.
    """
    said = []
    for notes in map(vars, modules):
        said += [notes.get(LOADED_FROM, notes.get("name_or_path")), *notes.get(ADDED_FROM, ())]
    return [each for each in said if each and isinstance(each, Path | str)]


def inherit(world: World, settings: TorchSettings, sources: Iterable[Path | str]) -> None:
    """Lowers the job's grade to that of its sources. All ranks call it, each with its own.

    Raises SetupError if one has changed, if its run no longer trusts it, or if a verifier would
    prove steps that follow unproved ones.
    """
    meant = {Path(each): _with_subfolder(_checkpoint_of(Path(each))) for each in set(sources)}
    unclear = (f for f, could in meant.items() if len(could) > 1 and any(map(_is_audited, could)))
    refuse(world, next((_WHICH_SUBFOLDER.format(each) for each in unclear), ""))
    mine = [str(each.resolve()) for could in meant.values() for each in could if _is_audited(each)]
    paths = json.loads(world.side_channel.all_reduce(json.dumps(mine).encode(), _union))
    too_many = f"the job has weights of over {MAX_ORIGINS} audited checkpoints, too many to follow"
    refuse(world, too_many, when=len(paths) > MAX_ORIGINS)
    inherited = Launch()
    for path in map(Path, paths):
        grade = foreign.earlier_grade(world, path)
        if settings.verify:
            reason = f"the run began with the weights of {path}, which are not proved. Verify that"
            reason += " checkpoint in its own run, and have the script load its clean copy"
            refuse(world, reason, when=grade != Grade.clean)
            continue
        if restart.taints(world, settings, path):
            grade = Grade.tainted
        elif grade != Grade.tainted:
            keeping.hash_origin(world, path)
        world.lineage.grade, world.took_weights = min(world.lineage.grade, grade), True
        if world.rank == 0:
            log.warning("replayaudit: the job has weights of %s: %s", path, Grade.Name(grade))
            noted = world.folder.inherited()
            inherited.chips = b"".join(sorted(split_ids(inherited.chips + noted.chips)))
            add_origins(inherited, origins_in(noted))
            if noted.HasField("earlier"):
                starts = (each.earlier for each in (inherited, noted) if each.HasField("earlier"))
                inherited.earlier.began_s = min(each.began_s for each in starts)
            world.folder.note_inherited(inherited)


def _checkpoint_of(path: Path) -> Path:
    """Trainer saves an adapter that has a name of its own in a subfolder of its checkpoint."""
    with contextlib.suppress(OSError, ValueError):
        if path.is_dir() and not _is_audited(path) and _is_audited(above := path.resolve().parent):
            if not (above / "trainer_state.json").exists():
                checkpoint.read_manifest(above)  # Raises if another tool's file has that name.
            return above
    return path


def _with_subfolder(path: Path) -> list[Path]:
    """What a source may stand for. `name_or_path` lacks the `subfolder` of `from_pretrained`."""
    with contextlib.suppress(OSError):
        if not (_is_audited(path) or any(any(path.glob(each)) for each in _OF_A_MODEL)):
            return [each.parent for each in path.glob("*/config.json")]
    return [path]


def _is_audited(path: Path) -> bool:
    try:
        return (foreign.sidecar_folder(path) / checkpoint.MANIFEST).exists()
    except OSError:  # It may be any name, and not a path.
        return False


def _union(lists: list[bytes]) -> bytes:
    return json.dumps(sorted({path for each in lists for path in json.loads(each)})).encode()
