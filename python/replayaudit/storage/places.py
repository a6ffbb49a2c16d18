"""The names of files and folders, on a file system or on an object store."""

import os
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Self, TypeVar

SCHEME = "s3://"


@dataclass(frozen=True, slots=True, order=True)
class Url:
    """An object, or a folder, which is only the common start of some objects' names.

    It has a `Path`'s methods for names, and none that reads or writes. Nor is it `os.PathLike`, so
    `open`, `os` and `shutil` refuse it, and mypy finds each such use of a `Place`.
    """

    bucket: str
    key: str = ""  #: without a slash at either end

    def __str__(self) -> str:
        return f"{SCHEME}{self.bucket}/{self.key}".removesuffix("/")

    def __truediv__(self, name: str | PurePosixPath) -> "Url":
        parts = [part for part in f"{self.key}/{name}".split("/") if part not in ("", ".")]
        if ".." in parts:
            raise ValueError(f"{self}/{name}: an object store has no '..'. Give the URL without it")
        return Url(self.bucket, "/".join(parts))

    @property
    def name(self) -> str:
        return self.key.rpartition("/")[2]

    @property
    def stem(self) -> str:
        return PurePosixPath(self.name).stem

    @property
    def suffix(self) -> str:
        return PurePosixPath(self.name).suffix

    @property
    def parent(self) -> "Url":
        return Url(self.bucket, self.key.rpartition("/")[0])

    @property
    def parents(self) -> list["Url"]:
        return [self.parent, *self.parent.parents] if self.key else []

    def with_name(self, name: str) -> "Url":
        return self.parent / name

    def with_suffix(self, suffix: str) -> "Url":
        return self.with_name(self.stem + suffix)

    def resolve(self) -> Self:
        """A store has no links and no working folder."""
        return self

    absolute = resolve


Place = Path | Url
#: For a function that returns the kind of place that it was given.
SomePlace = TypeVar("SomePlace", bound=Place)


def place_of(name: Place | str | os.PathLike[str]) -> Place:
    """The opposite of `str(place)`. For what a user has typed, see paths.py."""
    if isinstance(name, str) and name.startswith(SCHEME):
        bucket, _, key = name.removeprefix(SCHEME).partition("/")
        return Url(bucket) / key
    return name if isinstance(name, Url) else Path(name)


def name_within(place: Place, folder: Place) -> str | None:
    """The way from a folder down to a place: "." for itself, and None for one outside it."""
    if isinstance(place, Url) != isinstance(folder, Url):
        return None
    inner, outer = PurePosixPath(str(place)), PurePosixPath(str(folder))
    return str(inner.relative_to(outer)) if inner.is_relative_to(outer) else None
