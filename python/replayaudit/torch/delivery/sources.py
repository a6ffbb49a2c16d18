"""Finds the model in each kind of checkpoint."""

import dataclasses
import fnmatch
import json
import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path, PosixPath
from typing import Any

from safetensors import safe_open
from safetensors.torch import load_file
from torch import Tensor

from replayaudit.record.files import files_in, is_file, read_file
from replayaudit.torch.checkpoint import metadata, ownership, shards
from replayaudit.torch.checkpoint.saved_names import bare
from replayaudit.torch.provenance.description import Description
from replayaudit.torch.state import formats

#: Each tensor by its name, as a function that reads it.
Weights = dict[str, Callable[[], Tensor]]

HUGGING_FACE, ADAPTER, STATE_DICT, AS_SAVED = "transformers", "peft", "state dict", "as saved"
_TRAINERS_STATE, _TRAINERS_SHARDS = "trainer_state.json", "pytorch_model_fsdp_0"
#: Those of a model's settings, its tokenizer and its code.
_DESCRIPTIVE = ".json", ".txt", ".jinja", ".model", ".tiktoken", ".py", ".md"
_NOT_TITANS_MODEL = "optimizer.", "dataloader.", "lr_scheduler.", "train_state."


class UnknownLayoutError(ValueError):
    """Only the framework or the script could put the model together."""


@dataclasses.dataclass
class Model:
    """What to deliver."""

    format: str
    #: Files to copy, each with the digest that its checkpoint's manifest has for it, if any.
    copies: dict[str, tuple[Path, str]] = dataclasses.field(default_factory=dict)
    weights: Weights = dataclasses.field(default_factory=dict)
    texts: dict[str, str] = dataclasses.field(default_factory=dict)
    #: The names of the files that hold no weights, and that the grade says nothing of.
    ungraded: list[str] = dataclasses.field(default_factory=list)
    remarks: list[str] = dataclasses.field(default_factory=list)


def as_saved(path: Path) -> Model:
    """All of the checkpoint but its manifest, which has the run's key."""
    manifest = ownership.manifest_of(path)
    if "files" in manifest:
        return Model(AS_SAVED, _certified_files(path))
    _check_index(path)
    own = (e for e in files_in(path) if e.suffix in (".distcp", ".bin") or e.name == ".metadata")
    return Model(AS_SAVED, {each.name: (each, "") for each in own})


def model_in(path: Path, described: Description, relatives: Sequence[Path]) -> Model:
    """`relatives` are other checkpoints of the same training, which may have its settings."""
    manifest = ownership.manifest_of(path)
    files = manifest.get("files", {})
    if _TRAINERS_STATE in files:
        return _of_trainer(path, described, relatives)
    if "arrays" in manifest:
        raise UnknownLayoutError("it is not a PyTorch job's")
    if not files:
        weights = _of_loop(path)
    elif "random_states_0.pkl" in files:
        weights = _of_accelerate(path, files.keys())
    elif is_file(path):
        weights = _of_lightning(path)
    elif ".metadata" in files and files.keys().isdisjoint(("common.pt", "metadata.json")):
        weights = {
            n: e for n, e in _tensors_in(path).items() if not n.startswith(_NOT_TITANS_MODEL)
        }
    else:
        raise UnknownLayoutError(
            "only its framework can put its weights together, as with DeepSpeed's zero_to_fp32.py"
        )
    weights = {bare(name): each for name, each in weights.items()}
    for name, first in described.names.items():
        if not (read := weights.get(name) or weights.get(first)):
            raise UnknownLayoutError(f"it does not hold the model's {name} as one plain tensor")
        weights[name] = read
    for name in set(described.hidden) - described.names.keys():
        weights.pop(name, None)
    texts = described.files if "config.json" in described.files else {}
    model = Model(HUGGING_FACE if texts else STATE_DICT, {}, weights, texts, [*texts])
    if not described.names:
        unknown = "The run's folder does not describe its model, so a tied weight has only one name"
        model.remarks.append(f"{unknown}, and all buffers are there. Load it with strict=False.")
    return model


def _of_loop(path: Path) -> Weights:
    _check_index(path)
    tensors = _tensors_in(path)
    for name in tensors:
        if name.startswith("rank.") and name.split(".")[2:3] == ["model"]:
            raise UnknownLayoutError(f"each rank has its own {name.split('.', 3)[3]}")
    return _within("model.", tensors)


def _check_index(path: Path) -> None:
    """Only a loop's shards have digests of the file that says where each piece lies."""
    manifest = ownership.manifest_of(path)
    for rank in range(manifest["ranks"]) if "slots" in manifest else ():
        with open(path / shards.file_name(rank), "rb") as file:
            entries = shards.read_index(file).entries
        metadata.check(path, metadata.Slots(manifest["ranks"], *manifest["slots"]), rank, *entries)


def _of_lightning(path: Path) -> Weights:
    mapped = formats.read_torch(path, [PosixPath]).get("state_dict", {})
    return {name: each.clone for name, each in mapped.items() if isinstance(each, Tensor)}


def _of_accelerate(path: Path, files: Collection[str]) -> Weights:
    if any(re.match(r"(pytorch_)?model(_fsdp)?_1\b", name) for name in files):
        raise UnknownLayoutError("it holds several models")
    if f"{_TRAINERS_SHARDS}/.metadata" in files:
        return _within("model.", _tensors_in(path / _TRAINERS_SHARDS))
    if "model.safetensors" in files:
        saved = load_file(path / "model.safetensors")
    elif whole := fnmatch.filter(files, "pytorch_model*.bin"):
        saved = formats.read_torch(path / whole[0])
    else:
        raise UnknownLayoutError("it holds no model")
    return {name: each.clone for name, each in saved.items() if isinstance(each, Tensor)}


def _of_trainer(path: Path, described: Description, relatives: Sequence[Path]) -> Model:
    """A proved copy has no settings, and a checkpoint of shards has no safetensors either."""
    files = _certified_files(path)
    own = {
        n: e for n, e in files.items() if n.endswith((".safetensors", ".safetensors.index.json"))
    }
    model = Model(STATE_DICT, own)
    if not own and f"{_TRAINERS_SHARDS}/.metadata" in files:
        sharded = _within("model.", _tensors_in(path / _TRAINERS_SHARDS))
        model.weights = {bare(name): each for name, each in sharded.items()}
    elif not own:
        raise UnknownLayoutError("it has no safetensors")
    settings = next(filter(None, map(_settings_in, (path, *relatives))), {})
    model.copies |= settings
    model.texts = {name: text for name, text in described.files.items() if name not in settings}
    model.ungraded = [*settings, *model.texts]
    if any(name.endswith("adapter_config.json") for name in model.ungraded):
        model.format = ADAPTER
    elif "config.json" in model.ungraded:
        model.format = HUGGING_FACE
    elif lacking := described.names.keys() - model.weights.keys() - _names_in(own):
        raise UnknownLayoutError(f"it does not hold the model's {min(lacking)} as one plain tensor")
    elif not described.names:
        model.remarks.append("No config.json is left. If the model has one, give it with --add.")
    state = json.loads(read_file(path / _TRAINERS_STATE))
    if (best := state.get("best_global_step")) not in (None, state["global_step"]):
        model.remarks.append(f"Trainer's best model is that of step {best}. For it: --step {best}")
    return model


def _names_in(files: Mapping[str, tuple[Path, str]]) -> set[str]:
    paths = (path for name, (path, _) in files.items() if name.endswith(".safetensors"))
    opened: Iterable[Any] = (safe_open(each, "pt") for each in paths)
    return {bare(name) for each in opened for name in each.keys()}  # noqa: SIM118


def _settings_in(path: Path) -> dict[str, tuple[Path, str]]:
    """It is empty unless all are there as they were saved."""
    try:
        found = {
            name: each
            for name, each in _certified_files(path).items()
            if name.endswith(_DESCRIPTIVE) and not name.endswith((_TRAINERS_STATE, ".index.json"))
        }
        intact = all(ownership.digest_of(file) == digest for file, digest in found.values())
    except (FileNotFoundError, ValueError):
        return {}
    return found if intact else {}


def _certified_files(path: Path) -> dict[str, tuple[Path, str]]:
    files, is_single = ownership.manifest_of(path).get("files", {}).items(), is_file(path)
    return {name: (path if is_single else path / name, each[1]) for name, each in files}


def _tensors_in(path: Path) -> Weights:
    """Those of a folder that `torch.distributed.checkpoint` can read, each put together whole."""
    entries, parts = formats.read_metadata(path).state_dict_metadata, formats.read_distributed(path)
    sizes = {name: list(each.size) for name, each in entries.items() if hasattr(each, "chunks")}
    return {name: partial(parts[name], [0] * len(size), size) for name, size in sizes.items()}


def _within(prefix: str, tensors: Mapping[str, Callable[[], Tensor]]) -> Weights:
    return {n.removeprefix(prefix): each for n, each in tensors.items() if n.startswith(prefix)}
