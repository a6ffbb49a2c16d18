"""Tells a URL from a path. internal/typed has the same rule for the command.

The audit reads and writes only file systems. `Path("s3://bucket/run")` is a local folder named
"s3:", so the checkpoints in it would be lost with the container.
"""

import re

#: `Path` leaves one slash of the two.
_URL = re.compile(r"://|^[A-Za-z][A-Za-z0-9+.:_-]*:/")


def url_among(**places: object) -> str:
    """What to tell the user if one of these settings is a URL, or ""."""
    for name, place in places.items():
        if _URL.search(str(place)):
            return (
                f"{name} is the URL {place}, but the audit needs a path on a file system that "
                "every host sees. Mount that store, or use a shared folder and upload from there"
            )
    return ""


def refuse_urls(**places: object) -> None:
    """Raises ValueError if one of these settings is a URL."""
    if problem := url_among(**places):
        raise ValueError(problem)
