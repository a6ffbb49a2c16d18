"""Reads paths and URLs as people type them. internal/typed has the same rules for the command.

`Path("s3://bucket/run")` is a local folder named "s3:", and the checkpoints in it would be lost
with the container. So no URL is ever taken for a path.
"""

import os
import re
from pathlib import Path

from replayaudit.storage import Place, Url

#: `Path` leaves one slash of the two.
_URL = re.compile(r"://|^[A-Za-z][A-Za-z0-9+.:_-]*:/")
#: Hadoop's names for S3 lead to the same objects.
_STORE = re.compile(r"s3[an]?:/+([^/]*)(.*)", re.IGNORECASE | re.DOTALL)
_MISTYPED = re.compile(r"s3[an]?(:|;|//)|arn:", re.IGNORECASE)
#: A path that was made of a URL, and then of the working folder.
_JOINED = re.compile(r"(.*/s3[an]?:)/", re.IGNORECASE)
#: What a script or a file of variables leaves in a path, and no shell has taken out: quotes, a `~`,
#: a byte order mark, spaces or a line's end.
_STRAY = re.compile(r"""^[~'"\s\ufeff]|\s\Z""")
#: A path, up to the end of the first part that has a shell's variable.
_VARIABLE = re.compile(r".*?\$[A-Za-z_{(][^/]*")


def typed_place(value: Place | str | os.PathLike[str], setting: str) -> Place:
    """A path, or an s3:// URL in its one canonical form. Raises ValueError, naming the setting."""
    text = str(value) if isinstance(value, Url) else os.fspath(value)
    if problem := stray_among(**{setting: text}):
        raise ValueError(problem)
    if found := _STORE.fullmatch(text):
        bucket, parts = found[1], [each for each in found[2].split("/") if each not in ("", ".")]
        if not re.fullmatch(r"[A-Za-z0-9._-]+", bucket) or not parts:
            raise ValueError(
                f"{setting} is {text!r}: give s3://BUCKET/FOLDER, with no host, port or password. "
                "The store's own address goes in AWS_ENDPOINT_URL"
            )
        if ".." in parts or not text.isprintable() or "?" in text:
            raise ValueError(f"{setting} is {text!r}: give the URL without '..', '?' or controls")
        if "\\" in text:  # Some stores keep it as a slash, and then list nothing.
            raise ValueError(f"{setting} is {text}: write each backslash as a slash")
        return Url(bucket, "/".join(parts))
    if _URL.search(text) or (_MISTYPED.match(text) and not os.path.exists(text)):
        raise ValueError(
            f"{setting} is the URL {text}, but the audit needs a path on a file system that every "
            "host sees, or s3://BUCKET/FOLDER. For another store with S3's interface, give that, "
            "and put the store's address in AWS_ENDPOINT_URL"
        )
    if (joined := _JOINED.match(text)) and not os.path.lexists(joined[1]):
        raise ValueError(f"{setting} is {text}, a URL that was made a path: give it as a string")
    return Path(text)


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
