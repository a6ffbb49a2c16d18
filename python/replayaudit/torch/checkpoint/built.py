"""Describes what a script has built before any checkpoint is loaded, for experiments.py.

A setting shows here wherever it came from: a file, a variable or a default. Only what two starts
describe under the same name is compared. So a name also holds what its value may rightly depend on.
"""

import contextlib
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch import nn

from replayaudit.torch.checkpoint import loaders
from replayaudit.torch.internals import unwatched
from replayaudit.torch.replay.arguments import Arguments, Plan

#: What a configuration of Hugging Face's says of its origin, or what training sets in it.
_IDLE = {
    *("transformers_version", "peft_version", "base_model_name_or_path", "revision"),
    *("architectures", "dtype", "use_cache", "inference_mode"),
}


def of_model(model: nn.Module) -> dict[str, Any]:
    weights = [each for each in model.parameters() if not nn.parameter.is_lazy(each)]
    stock = (m for m in model.modules() if type(m).__module__.startswith("torch.nn.modules."))
    layers = [repr(each) for each in stock if not list(each.children())]
    configs = [vars(each).get("config") for each in model.modules()]
    for each in model.modules():
        configs += adapters.values() if isinstance(adapters := _adapters(each), dict) else ()
    distinct = {id(each): vars(each) for each in configs if hasattr(each, "save_pretrained")}
    return {
        "model": (layers, [(*each.shape, each.requires_grad) for each in weights]),
        "configuration of the model": list(map(_plain, distinct.values())),
        "pretrained model": _some_loaded_values(model),
    }


def of_optimizers(optimizers: Iterable[Any], plan: Plan, ranks: int) -> dict[str, Any]:
    """A script may scale its rate by its ranks, and derive its schedule from its length."""
    optimizers = [each for each in optimizers if each is not None]
    groups = [_plain(group) for each in optimizers for group in each.param_groups]
    groups = [each | {"lr": each.get("initial_lr", each.get("lr"))} for each in groups]
    schedule = _kinds(plan.schedulers), Arguments.of(plan, ()).schedule
    return {
        f"optimizer, on {ranks}": (_kinds(optimizers), groups),
        f"schedule, on {ranks} for {plan.length}": schedule,
    }


def _adapters(module: nn.Module) -> Any:
    return vars(module).get("peft_config")


def _kinds(objects: Iterable[Any]) -> list[str]:
    return [type(each).__name__ for each in objects]


def _plain(values: Mapping[str, Any]) -> dict[str, Any]:
    def is_plain(value: Any) -> bool:
        if isinstance(value, list | tuple):  # A list of names may have come from a set.
            return all(isinstance(each, int | float) for each in value)
        return isinstance(value, int | float | str)

    names = (each for each in values if each not in _IDLE and not str(each).startswith("_"))
    return {name: values[name] for name in sorted(names, key=str) if is_plain(values[name])}


def _some_loaded_values(model: nn.Module) -> list[float]:
    """From the middle of what `from_pretrained` gave. Its ends may be new, and drawn unseeded."""
    loaded = (each for each in model.modules() if vars(each).get(loaders.LOADED_FROM))
    weights = (each for module in loaded for each in module.parameters(recurse=False))
    matrices = [each for each in weights if type(each) is nn.Parameter and each.dim() > 1]
    with contextlib.suppress(IndexError, RuntimeError), unwatched():  # It has none, or no values.
        return matrices[len(matrices) // 2].detach()[0].flatten()[:16].to(torch.float32).tolist()
    return []
