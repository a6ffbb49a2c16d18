"""Keeps in the run's folder what a loadable model needs besides a checkpoint's tensors.

A checkpoint has a tied weight under one name only, has buffers that a `state_dict` leaves out, and
may have no `config.json`.
"""

import copy
import dataclasses
import json
import logging
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self

from torch import Tensor, nn
from torch.distributed.fsdp import FSDPModule

from replayaudit.group.side_channel import SideChannel
from replayaudit.record import notes
from replayaudit.record.files import files_in, make_folder, read_checked, write_checked
from replayaudit.torch.internals import buffers_of, children_of, non_persistent, parameters_of

_FOLDER = "exports/models"

log = logging.getLogger("replayaudit")


@dataclasses.dataclass
class Description:
    """It is of the whole model, of which a pipeline's rank has only a part."""

    #: Each key of the bare model's `state_dict`, with the name that the audit has for its value.
    names: dict[str, str] = dataclasses.field(default_factory=dict)
    #: The buffers that it leaves out.
    hidden: list[str] = dataclasses.field(default_factory=list)
    #: The text of each file of settings that `save_pretrained` would write.
    files: dict[str, str] = dataclasses.field(default_factory=dict)

    @classmethod
    def of(cls, named_modules: Sequence[tuple[str, nn.Module]]) -> Self:
        """Takes those of `State`. It calls no `state_dict`, which may wait for other ranks."""
        described, first_names = cls(), dict[int, str]()
        for prefix, module in named_modules:
            for name, tensor, is_kept in _tensors_of(prefix, module):
                first = first_names.setdefault(id(tensor), name)
                if is_kept:
                    described.names[name] = first
                else:
                    described.hidden.append(name)
            if type(module).get_extra_state is not nn.Module.get_extra_state:
                described.names[f"{prefix}_extra_state"] = f"{prefix}_extra_state"
            if not prefix:
                try:
                    described.files |= _settings_of(module)
                except Exception as error:  # A model's own settings must not stop its training.
                    log.warning("replayaudit: the model's settings cannot be kept: %r", error)
        for prefix, module in named_modules:
            for inner, again in _repeated_in(prefix, module):
                for name, tensor, is_kept in _tensors_of(inner, again):
                    if is_kept and id(tensor) in first_names:
                        described.names[name] = first_names[id(tensor)]
        return described

    @classmethod
    def of_job(
        cls,
        channel: SideChannel,
        named_modules: Sequence[tuple[str, nn.Module]],
        then: Callable[[Self], None],
    ) -> None:
        """All ranks call it, and have it with the next round. The settings are rank 0's."""
        mine = cls.of(named_modules)
        mine.files = {} if channel.rank else mine.files
        said = json.dumps(vars(mine)).encode()
        channel.shared.later(said, _merged, lambda whole: then(cls(**json.loads(whole))))

    def write(self, folder: Path, attempt: int) -> None:
        path = folder / _FOLDER / str(attempt)

        def write() -> None:
            make_folder(path.parent, parents=True)
            write_checked(path, json.dumps(vars(self)).encode())

        notes.put(path, write, "`deliver` will lack the model's names and settings")

    @classmethod
    def read(cls, folder: Path, attempt: int) -> Self:
        """That of the start which had this attempt. It is empty for a run of an earlier release."""
        starts = (int(each.name) for each in files_in(folder / _FOLDER) if each.name.isdecimal())
        start = max((each for each in starts if each <= attempt), default=0)
        return cls(**json.loads(read_checked(folder / _FOLDER / str(start)) or "{}"))


def _merged(items: list[bytes]) -> bytes:
    whole = Description()
    for each in (Description(**json.loads(text)) for text in dict.fromkeys(items)):
        whole.names, whole.files = each.names | whole.names, each.files | whole.files
        whole.hidden = sorted({*whole.hidden, *each.hidden})
    return json.dumps(vars(whole)).encode()


def _tensors_of(prefix: str, module: nn.Module) -> Iterator[tuple[str, Tensor, bool]]:
    for name, tensor in (parameters_of(module) | buffers_of(module)).items():
        if tensor is not None:
            yield prefix + name, tensor, name not in non_persistent(module)


def _repeated_in(prefix: str, module: nn.Module) -> Iterator[tuple[str, nn.Module]]:
    """A `state_dict` has a child under each of its names, and `named_children` only the first."""
    firsts = dict(module.named_children())
    for name, child in children_of(module).items():
        if child is not None and name not in firsts:
            for inner, each in child.named_modules(prefix=prefix + name, remove_duplicate=False):
                yield f"{inner}.", each


def _class_of(model: nn.Module) -> type:
    """`fully_shard` puts a class of its own in that one's place."""
    return type(model).__bases__[-1] if isinstance(model, FSDPModule) else type(model)


def _settings_of(model: Any) -> dict[str, str]:
    """Is empty unless the model is one of `transformers` or of PEFT."""
    homes = {kind.__module__ for kind in type(model).__mro__}
    if "peft.peft_model" in homes or getattr(model, "_hf_peft_config_loaded", False):
        active = model.active_adapters
        [name, *_] = active() if callable(active) else active
        settings = model.peft_config[name].to_dict() | {"inference_mode": True}
        if not settings.get("task_type") and hasattr(model, "get_base_model"):  # for AutoPeftModel
            base = _class_of(model.get_base_model())
            home = {"base_model_class": base.__name__, "parent_library": base.__module__}
            settings["auto_mapping"] = home
        return {"adapter_config.json": json.dumps(settings, indent=2, default=sorted)}
    if "transformers.modeling_utils" not in homes:
        return {}
    config = copy.deepcopy(model.config)
    config.architectures = [_class_of(model).__name__]
    config.dtype = str(model.dtype).removeprefix("torch.")
    files = {"config.json": config.to_json_string()}
    if model.can_generate():
        files["generation_config.json"] = model.generation_config.to_json_string()
    return files
