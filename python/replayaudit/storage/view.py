"""Keeps a verifier or a replayer from changing anything on an object store.

Its private view of the files (internal/view) is a mount namespace, which a store knows nothing of.
So while a process is in one, every request of botocore's that would change a store is answered as
if it had succeeded, and is not sent. That covers this library, boto3, s3fs and so fsspec. Only the
folders that are shared are really written. Reads always give what the store has.

It guards against accidents, and not against clients without botocore.
"""

import contextlib
import functools
import threading
from collections.abc import Iterator, Mapping
from types import ModuleType
from typing import Any

from replayaudit.storage.places import Place, Url

#: The modules that `guard` must be given, with the class of each one's clients.
CLIENTS = {"botocore.client": "BaseClient", "aiobotocore.client": "AioBaseClient"}
_CALL = "_make_api_call"
_TAG = {"ETag": '"dropped"'}
#: All that a caller may need of the reply to a request that is dropped.
_REPLY = {"UploadId": "dropped", "CopyObjectResult": _TAG, "CopyPartResult": _TAG, **_TAG}

#: How many views this process is in, and which folders show through them.
_views, _shared = 0, set[Url]()
_thread = threading.local()


def enter() -> None:
    global _views
    _views += 1


def leave() -> None:
    global _views
    _views -= 1


@contextlib.contextmanager
def outside() -> Iterator[None]:
    """Has this thread leave the view that was entered last."""
    before, _thread.is_outside = getattr(_thread, "is_outside", False), True
    try:
        yield
    finally:
        _thread.is_outside = before


def share(folder: Place) -> None:
    if isinstance(folder, Url):
        _shared.add(folder)


def drops(bucket: str, key: str) -> bool:
    """Whether a change of that object would not reach the store."""
    is_shared = any(each.bucket == bucket and key.startswith(f"{each.key}/") for each in _shared)
    return _views > getattr(_thread, "is_outside", False) and not is_shared


def guard(module: ModuleType) -> None:
    """Takes one of `CLIENTS`. It also covers the clients that have been made already."""
    kind = getattr(module, CLIENTS[module.__name__])
    if hasattr(send := vars(kind)[_CALL], "is_guarded"):
        return

    def call(client: Any, operation: str, arguments: Mapping[str, Any]) -> Any:
        return _dropped(client, operation, arguments) or send(client, operation, arguments)

    async def async_call(client: Any, operation: str, arguments: Mapping[str, Any]) -> Any:
        return _dropped(client, operation, arguments) or await send(client, operation, arguments)

    guarded = functools.wraps(send)(call if module.__name__ == "botocore.client" else async_call)
    vars(guarded)["is_guarded"] = True
    setattr(kind, _CALL, guarded)


def _dropped(client: Any, operation: str, arguments: Mapping[str, Any]) -> dict[str, Any] | None:
    """The reply to a request that must not be sent."""
    if (service := client.meta.service_model).service_name != "s3":
        return None
    method = service.operation_model(operation).http["method"]
    if method in ("GET", "HEAD") or operation == "SelectObjectContent":
        return None
    objects = arguments.get("Delete", {}).get("Objects") or [arguments]
    if not any(drops(arguments.get("Bucket", ""), each.get("Key", "")) for each in objects):
        return None
    deleted = [{"Key": each.get("Key", "")} for each in objects]
    status = {"HTTPStatusCode": 200, "HTTPHeaders": {}}
    return {**_REPLY, "Deleted": deleted, "ResponseMetadata": status}
