"""Refuses what only looks like a path. internal/typed has the same rules for the command.

The audit reads and writes only file systems. `Path("s3://bucket/run")` is a local folder named
"s3:", so the checkpoints in it would be lost with the container.
"""

import os
import re

#: `Path` leaves one slash of the two.
_URL = re.compile(r"://|^[A-Za-z][A-Za-z0-9+.:_-]*:/")
#: What a script or a file of variables leaves in a path, and no shell has taken out: quotes, a `~`,
#: a byte order mark, spaces or a line's end.
_STRAY = re.compile(r"""^[~'"\s\ufeff]|\s\Z""")
#: A path, up to the end of the first part that has a shell's variable.
_VARIABLE = re.compile(r".*?\$[A-Za-z_{(][^/]*")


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
    """Raises ValueError if one of these settings is a URL, or has stray characters."""
    if problem := url_among(**places) or stray_among(**places):
        raise ValueError(problem)


def stray_among(**places: object) -> str:
    """What to tell the user if one of these paths has stray characters and leads nowhere, or ""."""
    for name, place in places.items():
        if _STRAY.search(text := str(place)) and not os.path.exists(text):
            return f"{name} is {text!r}: give the path without quotes, ~ or spaces around it"
        if (part := _VARIABLE.match(text)) and not os.path.lexists(part[0]):
            return f"{name} is {text!r}, with a variable that no shell has expanded: give its value"
    return ""
