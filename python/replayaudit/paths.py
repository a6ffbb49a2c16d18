"""Tells a URL from a path. internal/typed has the same rule for the command.

A run's folder and checkpoints may be at s3:// URLs. Any other URL is refused: `Path("gs://b/run")`
is a local folder named "gs:", so the checkpoints in it would be lost with the container.
"""

import re
from pathlib import Path
from typing import cast

from replayaudit.store import SCHEME, StorePath

#: `Path` leaves one slash of the two.
_URL = re.compile(r"://|^[A-Za-z][A-Za-z0-9+.:_-]*:/")


def on_store(place: object) -> bool:
    return str(place).startswith(SCHEME)


def as_path(place: Path | str) -> Path:
    """Use it in place of `Path` for a run's folder or a checkpoint."""
    return cast(Path, StorePath(str(place))) if on_store(place) else Path(place)


def url_among(**places: object) -> str:
    """What to tell the user if one of these settings is a URL, or ""."""
    for name, place in places.items():
        if _URL.search(str(place)):
            return (
                f"{name} is the URL {place}, but the audit needs a path on a file system that "
                "every host sees. Mount that store, or use a shared folder and upload from there"
            )
    return ""


def unserved_among(**places: object) -> str:
    """Like `url_among`, for settings that may be on a store."""
    for name, place in places.items():
        if not on_store(place) and (problem := url_among(**{name: place})):
            return f"{problem}. Or give an {SCHEME} URL, as a string and not as a Path"
    return ""


def refuse_unserved(**places: object) -> None:
    if problem := unserved_among(**places):
        raise ValueError(problem)


def refuse_urls(**places: object) -> None:
    """Raises ValueError if one of these settings is a URL."""
    if problem := url_among(**places):
        raise ValueError(problem)
