"""Sends requests to an object store, tries them again, and turns every failure into an OSError.

The client is botocore's, so AWS's usual settings say where the store is and who is asking. Its own
retries are off: they stop when many requests fail at once, and miss a reply that is cut short.
"""

import errno
import functools
import os
import random
import time
from typing import Any

import botocore.parsers
import botocore.session
import urllib3.exceptions
from botocore import exceptions
from botocore.config import Config

from replayaudit.storage.places import Url

#: A request is sent this often, unless AWS's setting `max_attempts` says otherwise.
TRIES = 20
#: No try begins later than this after the first.
PATIENCE_S = 60.0
#: How long a connection may be silent.
SILENCE_S = 20.0
#: Once a request has given up, the store counts as down until it answers, or for this long. That
#: must outlast the wait for other ranks, or they would take turns to find the outage anew.
DOWN_S = 600.0
#: Meanwhile a request has only this much. Otherwise an outage would cost a minute for each note,
#: and the job would miss its deadline.
HASTY_PATIENCE_S, HASTY_SILENCE_S = 0.5, 2.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 8.0
_CONNECTIONS = 64

#: 409 is for the loser of a race between two conditional writes.
_PASSING_STATUSES = 408, 409, 429
_PASSING_CODES = "RequestTimeout", "BadDigest", "IncompleteBody", "ExpiredToken"
#: What a store's own reply has. A proxy may answer in its place, with any status.
_HALLMARKS = dict.fromkeys(("head_object", "get_object", "put_object", "upload_part"), "ETag")
_HALLMARKS |= {"list_objects_v2": "IsTruncated", "create_multipart_upload": "UploadId"}
_HALLMARKS |= {"copy_object": "CopyObjectResult", "upload_part_copy": "CopyPartResult"}
_HALLMARKS |= {"complete_multipart_upload": "ETag"}


class _StrangeReplyError(Exception):
    """Something other than the store has answered."""


_LOST = (
    _StrangeReplyError,
    exceptions.ConnectionError,
    exceptions.HTTPClientError,
    exceptions.IncompleteReadError,
    exceptions.FlexibleChecksumError,
    exceptions.CredentialRetrievalError,
    botocore.parsers.ResponseParserError,
    urllib3.exceptions.HTTPError,
)

#: Only these show a store to be silent. One that fails at once may next be merely slow.
_SILENT = exceptions.ConnectTimeoutError, exceptions.ReadTimeoutError


class StoreError(OSError):
    """The store refused a request or did not answer. That does not say whether a file is there."""

    status = 0
    code = ""


class NoAccessError(StoreError, PermissionError):
    """This process has no way to that bucket, however long it waits."""


class Client:
    def __init__(self) -> None:
        self._session = botocore.session.Session()
        self._tries = self._session.get_config_variable("max_attempts") or TRIES
        self._patient, self._hasty = self._connect(SILENCE_S), self._connect(HASTY_SILENCE_S)
        self._down_until_s = self._hasty_until_s = 0.0
        self._random = random.SystemRandom()  # The job's own generator must not advance.

    def ask(self, operation: str, url: Url, **arguments: Any) -> dict[str, Any]:
        began_s, client, patience_s = time.monotonic(), self._patient, PATIENCE_S
        if began_s < self._down_until_s:
            patience_s = HASTY_PATIENCE_S
            if began_s < self._hasty_until_s:  # Otherwise see whether the store is only slow.
                client = self._hasty
        tried, longest_s = 0, _FIRST_PAUSE_S
        while True:
            try:
                reply = _send(client, operation, {"Bucket": url.bucket, **arguments})
                self._down_until_s = 0.0
                return reply
            except Exception as error:
                if not _may_pass(error):
                    self._down_until_s = 0.0
                    raise
                tried, pause_s = tried + 1, self._random.uniform(0, longest_s)
                if tried >= self._tries or time.monotonic() + pause_s > began_s + patience_s:
                    self._down_until_s = time.monotonic() + DOWN_S
                    if client is self._patient and isinstance(error, _SILENT):
                        self._hasty_until_s = time.monotonic() + 2 * PATIENCE_S
                    raise
            time.sleep(pause_s)
            longest_s = min(2 * longest_s, _LONGEST_PAUSE_S)

    def _connect(self, silence_s: float) -> Any:
        config = Config(
            connect_timeout=silence_s,
            read_timeout=silence_s,
            retries={"total_max_attempts": 1},
            max_pool_connections=_CONNECTIONS,
        )
        return self._session.create_client("s3", config=config)


@functools.cache
def client_of_process(process_id: int) -> Client:
    """A forked process must not use its parent's connections."""
    return Client()


def ask(operation: str, url: Url, **arguments: Any) -> dict[str, Any]:
    """Calls one of botocore's operations. The reply's `Body`, if it has one, is bytes."""
    try:
        return client_of_process(os.getpid()).ask(operation, url, **arguments)
    except Exception as error:
        raise _translated(error, url) from error


def _send(client: Any, operation: str, arguments: dict[str, Any]) -> dict[str, Any]:
    try:
        reply: dict[str, Any] = getattr(client, operation)(**arguments)
    except exceptions.ClientError as error:
        if _status_and_code(error) != (404, "404"):
            raise
        if operation != "head_object":
            raise _StrangeReplyError("its reply 404 does not say what is missing") from error
        if not error.response["ResponseMetadata"].get("RequestId"):
            try:  # The reply to a GET has a body, which shows whether it is the store's.
                _send(client, "get_object", arguments | {"Range": "bytes=0-0"})
            except exceptions.ClientError as second:
                if _status_and_code(second)[0] != 416:  # as for an empty object
                    raise
            raise _StrangeReplyError("it says that the object is both absent and there") from error
        raise
    if "Body" in reply:
        reply["Body"] = reply["Body"].read()
    if (hallmark := _HALLMARKS.get(operation)) and reply.get(hallmark) in (None, {}):
        raise _StrangeReplyError(f"its reply has no {hallmark}")
    return reply


def _status_and_code(error: Exception) -> tuple[int, str]:
    if not isinstance(error, exceptions.ClientError):
        return 0, ""
    status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
    return status, error.response.get("Error", {}).get("Code", "")


def _may_pass(error: Exception) -> bool:
    status, code = _status_and_code(error)
    if status:
        is_servers = status >= 500 and status != 501
        return is_servers or status in _PASSING_STATUSES or code in _PASSING_CODES
    return isinstance(error, _LOST) and not isinstance(error, exceptions.SSLError)


def _translated(error: Exception, url: Url) -> OSError:
    status, code = _status_and_code(error)
    if code in ("NoSuchKey", "404"):  # The second is for a HEAD, whose reply has no body.
        return FileNotFoundError(errno.ENOENT, "No such object", str(url))
    said = str(error)
    if isinstance(error, exceptions.ClientError):  # Its own text counts retries that are off.
        said = f"{status} {error.response.get('Error', {}).get('Message') or code}"
    if code == "NoSuchBucket":
        why = f"the store has no bucket {url.bucket}. Check that name, and AWS_ENDPOINT_URL"
    elif isinstance(error, exceptions.NoCredentialsError):
        why = "no credentials for the store were found. Set AWS_ACCESS_KEY_ID, or AWS_PROFILE"
    elif status == 403:
        why = f"the store refuses these credentials, or their access to {url.bucket} ({said})"
    else:
        why = ""
    if why:
        failure: StoreError = NoAccessError(errno.EACCES, why, str(url))
    else:
        failure = StoreError(errno.EIO, f"the store failed ({said})", str(url))
    failure.status, failure.code = status, code
    return failure
