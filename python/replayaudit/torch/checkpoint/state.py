"""The training state that this rank holds."""

import copy
import random
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.distributed.tensor import DTensor
from torch.multiprocessing.reductions import StorageWeakRef
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves, tree_map_only

from replayaudit.digest import draw
from replayaudit.torch.checkpoint import layouts
from replayaudit.torch.prints import Print, fingerprint, local, resolve, tensors_in


class State:
    def __init__(
        self, models: Sequence[nn.Module], optimizers: Sequence[Optimizer], extra: Mapping[str, Any]
    ) -> None:
        self.models, self.optimizers, self._extra = models, optimizers, extra
        self._inner = [m.module if isinstance(m, DistributedDataParallel) else m for m in models]
        named = [(_plain(n), p) for model in self._inner for n, p in model.named_parameters()]
        self.parameters = dict(named)
        self._names = {id(parameter): name for name, parameter in named}
        if not named or len(self.parameters) < len(named):
            raise ValueError("give the audit models that have parameters, each with its own name")
        trained = [p for each in optimizers for group in each.param_groups for p in group["params"]]
        if not trained or any(id(parameter) not in self._names for parameter in trained):
            raise ValueError(
                "the optimizer must train the model's own parameters; shard the model first, "
                "then make the optimizer, then the audit"
            )
        if len(set(map(id, trained))) != len(trained):
            raise ValueError("a weight is trained twice; give each to one optimizer, once")
        self.trained = {id(parameter) for parameter in trained}
        #: The last step skipped an update, so the next may add to its gradients.
        self.pending = False
        self.device = local(named[0][1]).device

    def tensors(self) -> dict[str, Tensor]:
        """Weights and optimizer state, under the names that distributed checkpoints use."""
        tensors: dict[str, Tensor] = {f"model.{name}": p for name, p in self.parameters.items()}
        for name, leaf in self._optimizer_leaves():
            if isinstance(leaf, Tensor):
                tensors[f"optimizer.state.{name}"] = leaf
        return tensors

    def counters(self) -> list[Any]:
        """The optimizers' state that is no tensor."""
        return [leaf for _, leaf in self._optimizer_leaves() if not isinstance(leaf, Tensor)]

    def holders(self) -> list[object]:
        """The job's objects whose state this is."""
        modules = (module for model in self.models for module in model.modules())
        return [*modules, *self.optimizers, *self._extra.values()]

    def extra_tensors(self) -> list[Tensor]:
        """Those that `extra` saves. A scaler saves none, and would wait for the device."""
        saved = [e.state_dict() for e in self._extra.values() if not isinstance(e, GradScaler)]
        return list(tensors_in(tree_leaves(saved)))

    def whole_parameters(self) -> dict[str, Tensor]:
        return {name: p for name, p in self.parameters.items() if not isinstance(p, DTensor)}

    def buffers(self) -> dict[str, Tensor]:
        return {_plain(n): b for model in self._inner for n, b in model.named_buffers()}

    def gradients(self) -> list[Tensor]:
        return [p.grad for p in self.parameters.values() if p.grad is not None]

    def chance(self) -> dict[str, Any]:
        """The state of every global random generator."""
        kind, words, *more = np.random.get_state()
        devices = {"cpu": torch.device("cpu"), self.device.type: self.device}
        return {
            "torch": {name: _generator(each).get_state() for name, each in devices.items()},
            "python": random.getstate(),
            "numpy": (kind, np.asarray(words).tolist(), *more),
        }

    def set_chance(self, chance: dict[str, Any]) -> None:
        for name, state in chance["torch"].items():
            _generator(torch.device(name)).set_state(state)
        random.setstate(chance["python"])
        np.random.set_state(chance["numpy"])

    def settings(self) -> list[list[dict[str, Any]]]:
        """Each optimizer's learning rates and the like."""
        return [
            [{key: group[key] for key in group.keys() - {"params"}} for group in each.param_groups]
            for each in self.optimizers
        ]

    def rest(self) -> dict[str, Any]:
        """A copy of the small things, beside `tensors`, that a restart needs."""
        return {
            "chance": self.chance(),
            "buffers": {name: local(each).clone() for name, each in self.buffers().items()},
            "settings": copy.deepcopy(self.settings()),
            "gradients": {
                name: (layouts.describe(p.grad), self._carried(p))
                for name, p in self.parameters.items()
                if p.grad is not None
            },
            "pending": self.pending,
            "modules": [copy.deepcopy(each.get_extra_state()) for each in self.stateful_modules()],
            "extra": {n: copy.deepcopy(each.state_dict()) for n, each in self._extra.items()},
        }

    def set_rest(self, rest: dict[str, Any]) -> None:
        if rest["extra"].keys() != self._extra.keys():
            raise ValueError(f"it was written with `extra` for {sorted(rest['extra'])}")
        for name, each in self._extra.items():
            each.load_state_dict(rest["extra"][name])
        for optimizer, groups in zip(self.optimizers, rest["settings"], strict=True):
            for group, settings in zip(optimizer.param_groups, groups, strict=True):
                group.update(settings)
        for module, kept in zip(self.stateful_modules(), rest["modules"], strict=True):
            module.set_extra_state(kept)
        for name, (description, values) in rest["gradients"].items():
            parameter = self.parameters[name]
            gradient = parameter.grad = layouts.zeros(description, parameter)
            if values is not None:
                local(gradient).copy_(values)
        self.pending = rest["pending"]
        modules = {_plain(f"{n}."): m for model in self._inner for n, m in model.named_modules()}
        saved, live = rest["buffers"], self.buffers()
        for name in saved.keys() | live.keys():  # the job may have made, replaced or dropped it
            if not (name in saved and name in live and _fits(saved[name], local(live[name]))):
                owner, _, key = name.rpartition(".")
                modules[f"{owner}."]._buffers[key] = saved[name].clone() if name in saved else None
        self.set_buffers(rest["buffers"])
        self.set_chance(rest["chance"])

    def set_buffers(self, values: Mapping[str, Tensor]) -> None:
        for name, buffer in self.buffers().items():
            value = values.get(name)  # None for a cache that was made since
            if value is not None and value.shape == local(buffer).shape:
                once = _once(local(buffer))
                local(buffer).detach()[once].copy_(value[once])
            elif value is not None:
                buffer.data = value.clone()

    def layout(self) -> dict[str, dict[str, Any]]:
        """The optimizers' state with its tensors described. They make it only as they step."""
        return {
            name: tree_map_only(Tensor, layouts.describe, _own(entries))
            for name, _, entries in self._optimizer_state()
        }

    def set_layout(self, layout: dict[str, dict[str, Any]]) -> None:
        described = layouts.is_description
        for name, weight, entries in self._optimizer_state(create=True):
            zeros = partial(layouts.zeros, weight=weight)
            entries.update(tree_map_only(described, zeros, layout.get(name, {}), described))

    def stateful_modules(self) -> list[nn.Module]:
        modules = (module for model in self._inner for module in model.modules())
        return [m for m in modules if type(m).get_extra_state is not nn.Module.get_extra_state]

    def _optimizer_leaves(self) -> Iterator[tuple[str, Any]]:
        for name, _, entries in self._optimizer_state():
            yield from _leaves(name, _own(entries))

    def _carried(self, parameter: Tensor) -> Tensor | None:
        """The values of a gradient that the next step may add to. Any other is zeroed first."""
        kept = self.pending or id(parameter) not in self.trained
        return local(parameter.grad).clone() if kept and parameter.grad is not None else None

    def _optimizer_state(
        self, create: bool = False
    ) -> Iterator[tuple[str, Tensor, dict[Any, Any]]]:
        """What belongs to no weight goes under the name of the optimizer's first."""
        for each in self.optimizers:
            weights = [weight for group in each.param_groups for weight in group["params"]]
            for weight in weights:
                if create or weight in each.state:
                    yield self._names[id(weight)], weight, each.state[weight]
            for weight in weights[:1]:
                yield f"{self._names[id(weight)]}.shared", weight, each.state


def _once(tensor: Tensor) -> tuple[slice, ...]:
    """Picks each element that it has in memory, also if it is expanded."""
    return tuple(slice(None if step else 1) for step in tensor.stride())


def _fits(value: Tensor, buffer: Tensor) -> bool:
    alike = (value.shape, value.dtype) == (buffer.shape, buffer.dtype)
    return alike and (all(buffer.stride()) or bool((value == value[_once(buffer)]).all()))


def _own(entries: dict[Any, Any]) -> dict[Any, Any]:
    """Without what is filed under weights."""
    return {key: each for key, each in entries.items() if not isinstance(key, Tensor)}


def _leaves(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    if type(value) in (dict, list, tuple):
        for key in sorted(value, key=str) if type(value) is dict else range(len(value)):
            yield from _leaves(f"{name}.{key}", value[key])
    elif value is None or isinstance(value, Tensor | int | float | str | np.number):
        yield name, value
    else:
        raise TypeError(
            f"the audit cannot fingerprint the optimizer's {name}, a {type(value).__name__}. "
            "Keep its state as tensors and plain values, in lists, tuples and dicts"
        )


def prints_of(value: Any) -> list[Print]:
    """Covers the tensors and plain values in nested lists and mappings."""
    if isinstance(value, Tensor):
        return [fingerprint(value)]
    if isinstance(value, np.ndarray | np.generic):
        return [draw(value.tobytes())]
    if isinstance(value, Mapping):
        return [each for key in sorted(value, key=str) for each in prints_of(value[key])]
    if isinstance(value, list | tuple):
        plain = all(isinstance(leaf, int | float | str) for leaf in value)
        return [draw(repr(list(value)))] if plain else [p for v in value for p in prints_of(v)]
    return [draw(repr(value))] if isinstance(value, int | float | str | bytes) else []


def resolved(prints: list[Print]) -> list[Print]:
    resolve(prints)
    return prints


def versions(tensors: Sequence[Tensor]) -> list[tuple[int, StorageWeakRef]]:
    """These change when one of the tensors is written in place, or given other memory."""
    return [(each._version, StorageWeakRef(local(each).untyped_storage())) for each in tensors]


def _plain(name: str) -> str:
    return name.replace("_checkpoint_wrapped_module.", "")


def _generator(device: torch.device) -> torch.Generator:
    if device.type == "cpu":
        return torch.default_generator
    generators: Sequence[torch.Generator] = torch.cuda.default_generators
    return generators[torch.cuda.current_device()]
