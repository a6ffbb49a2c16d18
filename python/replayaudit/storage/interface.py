"""What the library asks of storage. A store has no rename, append, link or lock, so nor has this.

Every failure is an OSError. Only those in `ABSENT` say that a file is not there. Any other means
that the storage cannot tell, and must not be taken for absence or for damage.
"""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import BinaryIO, Protocol, TypeVar

ABSENT = FileNotFoundError, NotADirectoryError

_Place = TypeVar("_Place", contravariant=True)


@dataclass(frozen=True, slots=True)
class Entry:
    name: str  #: from the folder that was listed
    size_bytes: int
    #: By the storage's clock. A store's counts whole seconds, and its folders have 0.
    modified_ns: int
    #: Differs once the file was written again. Compare only two of one place.
    stamp: str
    is_folder: bool = False

    @property
    def modified_s(self) -> float:
        return self.modified_ns / 1e9


class Storage(Protocol[_Place]):
    def stat(self, place: _Place, /, folders: bool) -> Entry:
        """Unless `folders`, a folder counts as absent, which saves a store one request."""

    def names(self, folder: _Place, /, prefix: str) -> list[str]:
        """Those of its files and folders that begin with `prefix`, in no order."""

    def entries(self, folder: _Place, /, deep: bool) -> list[Entry]:
        """Its files and folders, in no order. If `deep`, the files at any depth, and no folder."""

    def read(self, place: _Place, /, start: int, size_bytes: int | None) -> bytes:
        """Returns less than `size_bytes` only at the file's end."""

    def reading(self, place: _Place, /) -> AbstractContextManager[BinaryIO]:
        """A file that can seek. All its reads are of one version."""

    def write(
        self,
        place: _Place,
        chunks: Sequence[bytes | memoryview],
        /,
        sync: bool,
        replace: bool,
        mode: int,
    ) -> None:
        """The file appears whole or not at all. Unless `replace`, it may raise FileExistsError."""

    def writing(self, place: _Place, /, sync: bool) -> AbstractContextManager[BinaryIO]:
        """A stream that cannot seek. The file appears only if the context ends without an error."""

    def copy(self, source: _Place, target: _Place, /) -> None:
        """The target appears whole or not at all."""

    def delete(self, place: _Place, /) -> None:
        """Deletes a file, if it is there."""

    def delete_folder(self, folder: _Place, /) -> None:
        """Deletes a folder, if it is there, with all that it holds and in no order."""
