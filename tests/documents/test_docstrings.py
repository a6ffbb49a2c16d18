"""The API reference is generated from docstrings, so these tests keep them complete."""

import ast
import dataclasses
import importlib
import inspect
import re
import subprocess
import sys
import typing
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import replayaudit
import replayaudit.torch

#: Each lists its public names in `__all__`.
PUBLIC_MODULES = [
    "replayaudit",
    "replayaudit.exact",
    "replayaudit.torch",
    "replayaudit.torch.adapters",
]
#: Classes that only the audit makes, or of which users need only these methods.
PARTLY_PUBLIC = {"RunFolder": {"key", "secret"}, "TorchSettings": set(), "Coverage": {"describe"}}


def public_objects() -> Iterator[Any]:
    for module in map(importlib.import_module, PUBLIC_MODULES):
        for each in (getattr(module, name) for name in module.__all__):
            is_code = inspect.isclass(each) or inspect.isfunction(each)
            if is_code and "_pb2" not in each.__module__:  # Messages are described in proto/.
                yield each
                needed = {n: getattr(each, n) for n in PARTLY_PUBLIC.get(each.__name__, ())}
                for name, member in (needed | vars(each)).items() if inspect.isclass(each) else ():
                    listed = name in PARTLY_PUBLIC.get(each.__name__, [name])
                    member = getattr(member, "fget", getattr(member, "__func__", member))
                    if listed and inspect.isfunction(member) and not name.startswith("_"):
                        yield member


def entries(docstring: str, section: str) -> set[str]:
    """The names that a Google-style section lists."""
    found = re.search(rf"^{section}:\n((?:    .*\n?)+)", docstring, re.MULTILINE)
    return set(re.findall(r"^    \**(\w+):", found[1], re.MULTILINE)) if found else set()


def omissions(thing: Any) -> list[str]:
    """What the docstring of a class or a function fails to describe."""
    docstring = inspect.cleandoc(thing.__doc__ or "")
    if not docstring or docstring.startswith(f"{thing.__name__}("):  # which `dataclass` makes up
        return ["a docstring"]
    if dataclasses.is_dataclass(thing):
        fields = {name for name in vars(thing)["__annotations__"] if name != "arguments"}
        return sorted(fields ^ entries(docstring, "Attributes"))
    function = vars(thing).get("__init__") if inspect.isclass(thing) else thing
    if not function or typing.Protocol in getattr(thing, "__bases__", ()):
        return []
    signature = inspect.signature(function)
    missing = sorted(signature.parameters.keys() - {"self", "cls"} ^ entries(docstring, "Args"))
    definition = ast.parse(inspect.cleandoc("\n" + inspect.getsource(function))).body[0]
    is_property = any(ast.unparse(each) == "property" for each in definition.decorator_list)
    returns = signature.return_annotation is not None and not is_property
    if returns and not re.search(r"^(Returns|Yields):$", docstring, re.MULTILINE):
        missing.append("its result")
    for node in ast.walk(definition):
        if isinstance(node, ast.Raise) and isinstance(node.exc, ast.Call):
            missing += {ast.unparse(node.exc.func)} - entries(docstring, "Raises")
    return missing


def test_public_calls_describe_their_arguments_results_and_errors():
    found = {each.__qualname__: omissions(each) for each in public_objects()}
    assert {"Audit.steps", "Job.update", "Settings", "install"} <= found.keys()
    assert {name: missing for name, missing in found.items() if missing} == {}


def test_every_module_says_what_it_is_for_in_its_first_line():
    modules = [p for p in Path(replayaudit.__file__).parent.rglob("*.py") if "_pb2" not in p.name]
    summaries = {p: (ast.get_docstring(ast.parse(p.read_text())) or "") for p in modules}
    first_lines = {path: text.partition("\n")[0] for path, text in summaries.items()}
    assert [path for path, line in first_lines.items() if not line.endswith((".", "?"))] == []


def test_the_package_exports_the_pytorch_audit():
    assert replayaudit.Audit is replayaudit.torch.Audit
    with pytest.raises(AttributeError):
        replayaudit.Audits  # noqa: B018


def test_without_pytorch_only_that_name_fails_and_says_what_to_install():
    script = "import sys; sys.modules['torch'] = None; from replayaudit import *; print('ok')\n"
    script += "from replayaudit import Audit"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert done.stdout == "ok\n"
    assert "pip install 'replayaudit[torch]'" in done.stderr
