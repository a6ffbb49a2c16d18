"""A library is wrapped as it is imported, whatever loads it."""

import importlib
from zipfile import ZipFile

from replayaudit.torch.imports import after_import


def test_only_the_awaited_module_is_wrapped_if_its_loader_serves_others(tmp_path, monkeypatch):
    with ZipFile(tmp_path / "libraries.zip", "w") as libraries:
        libraries.writestr("zipped_awaited.py", "import zipped_other")
        libraries.writestr("zipped_other.py", "")
    monkeypatch.syspath_prepend(tmp_path / "libraries.zip")
    wrapped = []
    after_import("zipped_awaited", wrapped.append)
    assert [importlib.import_module("zipped_awaited")] == wrapped
