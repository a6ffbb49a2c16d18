"""A library is wrapped as it is imported, whatever loads it."""

import importlib
from zipfile import ZipFile

from replayaudit.torch.imports import after_import, wrap_in_place


def test_only_the_awaited_module_is_wrapped_if_its_loader_serves_others(tmp_path, monkeypatch):
    with ZipFile(tmp_path / "libraries.zip", "w") as libraries:
        libraries.writestr("zipped_awaited.py", "import zipped_other")
        libraries.writestr("zipped_other.py", "")
    monkeypatch.syspath_prepend(tmp_path / "libraries.zip")
    wrapped = []
    after_import("zipped_awaited", wrapped.append)
    assert [importlib.import_module("zipped_awaited")] == wrapped


def test_a_function_is_wrapped_under_every_name_that_it_has():
    def add(one, other=2, *, scale=1):
        return scale * (one + other)

    imported_earlier = add
    wrap_in_place(add, lambda plain, *args, **kwargs: ("wrapped", plain(*args, **kwargs)))
    assert (imported_earlier(1), add(1, other=3, scale=2)) == (("wrapped", 3), ("wrapped", 8))
