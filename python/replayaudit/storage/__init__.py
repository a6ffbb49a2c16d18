"""Where a run's folder and checkpoints lie: on a file system, or on an object store.

1. places.py: a `Place` is a `Path` or a `Url`. It only names something.
2. interface.py: `Storage`, the few operations that both kinds have.
3. disk.py and s3.py implement it.
4. view.py keeps a verifier from changing a store.

The rest of the library calls them through record/files.py.
"""

import errno
from typing import Any

from replayaudit.storage import disk
from replayaudit.storage.interface import ABSENT, Entry, Storage
from replayaudit.storage.places import Place, SomePlace, Url, name_within, place_of

__all__ = [
    "ABSENT",
    "Entry",
    "Place",
    "SomePlace",
    "Storage",
    "Url",
    "name_within",
    "place_of",
    "storage_of",
]


def storage_of(place: Place) -> Storage[Any]:
    if not isinstance(place, Url):
        return disk
    try:
        from replayaudit.storage import s3  # Its client is an extra, and slow to import.
    except ModuleNotFoundError as error:
        why = f"object stores need {error.name}: run pip install 'replayaudit[s3]'"
        raise PermissionError(errno.EACCES, why, str(place)) from None
    return s3
