"""The fixture `store`: a real S3 server, behind a proxy that counts requests and can spoil them.

    def test_a_run_outlasts_throttling(store, service):
        store.trouble = every(3, 503)
        train(folder=str(store.url / "run"))
        assert len(store.requests) < 100

Ask for it before `service`, whose node then knows of the store too.
"""

import contextlib
import fcntl
import http.client
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from replayaudit.standin.local import free_address
from replayaudit.storage import Url
from tests.support import seaweed

#: Besides a status or None, `trouble` may return one of these. It may also sleep, or edit headers.
DROP = "closes the connection, and does not ask the store"
LOSE_REPLY = "asks the store, and then closes the connection"
CUT_SHORT = "asks the store, and sends half of the reply's body"
HANG = "says nothing until `release` is called or the test ends, and then drops the request"


class Request(NamedTuple):
    method: str  #: "LIST" for a listing
    key: str  #: without the bucket; for a listing, its prefix
    range: str
    query: dict
    headers: dict  #: by their names in lower case


def every(count, outcome):
    """A `trouble` for the first try of one request in `count`, so no request meets it twice."""
    numbers, spoiled = itertools.count(1), set()

    def trouble(request):
        name = request.method, request.key, request.range, str(request.query)
        if name in spoiled:
            spoiled.discard(name)
        elif next(numbers) % count == 0:
            spoiled.add(name)
            return outcome
        return None

    return trouble


class Proxy(ThreadingHTTPServer):
    """Passes each request on, unless `trouble(request)` says what to do instead."""

    request_queue_size = 1024

    def __init__(self, server, monkeypatch):
        super().__init__(free_address(), _Relay)
        self.behind, self._monkeypatch = server, monkeypatch
        #: An empty folder of this test's own.
        self.url = Url(seaweed.BUCKETS[0], os.urandom(6).hex())
        self.variables = seaweed.variables(self.server_address)
        self.requests = []
        self.trouble = lambda request: None
        self.released = threading.Event()

    def go_down(self):
        self.trouble = lambda request: 503

    def come_back(self):
        self.trouble = lambda request: None

    def release(self):
        self.released.set()

    def limit_tries(self, tries=2):
        """Lets this process's client give up soon, and those of the processes that it starts."""
        self._monkeypatch.setenv("AWS_MAX_ATTEMPTS", str(tries))
        self.variables["AWS_MAX_ATTEMPTS"] = str(tries)
        _forget_client()

    def handle_error(self, *_):
        """Clients are killed in mid-request."""


@pytest.fixture(scope="session")
def _seaweed(tmp_path_factory):
    """One server for all of a session's processes. It runs while any holds a lock on `users`."""
    if not seaweed.WEED and seaweed.MAY_SKIP:
        pytest.skip(seaweed.MISSING)
    own = tmp_path_factory.getbasetemp()
    shared = (own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / "seaweed"
    shared.mkdir(exist_ok=True)
    with open(shared / "users", "a") as users:
        fcntl.flock(users, fcntl.LOCK_SH)
        with open(shared / "address", "a+") as noted:
            fcntl.flock(noted, fcntl.LOCK_EX)
            noted.seek(0)
            if not (address := noted.read()):
                command = [sys.executable, "-m", __name__, shared]
                root = Path(__file__).parents[2]
                keeper = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=root)
                noted.write(address := keeper.stdout.readline())
        assert address, f"SeaweedFS did not start. Its log is in {shared}"
        yield tuple(json.loads(address))


@pytest.fixture
def store(_seaweed, monkeypatch):
    with Proxy(_seaweed, monkeypatch) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.02,), daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in proxy.variables.items():
            monkeypatch.setenv(name, value)
        _forget_client()
        yield proxy
        proxy.release()
        proxy.shutdown()


@pytest.fixture(params=["disk", "store"])
def anywhere(request, tmp_path):
    """An empty folder. The test runs once on a file system, and once on the store."""
    if request.param == "store":
        return request.getfixturevalue("store").url
    (tmp_path / "place").mkdir()
    return tmp_path / "place"


def _forget_client():
    from replayaudit.storage import s3, s3_client

    s3_client.client_of_process.cache_clear()
    s3._probed.clear()


class _Relay(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def relay(self):
        body = self.rfile.read(size_bytes := int(self.headers.get("Content-Length", 0)))
        self.server.requests.append(request := self.parsed())
        outcome = self.server.trouble(request) if len(body) == size_bytes else DROP
        if outcome == HANG:
            self.server.released.wait()
        if isinstance(outcome, int):
            status, headers, answer = outcome, {}, b""
        elif outcome not in (DROP, HANG):
            status, headers, answer = self.ask_server(request.headers, body)
        if outcome in (DROP, HANG, LOSE_REPLY):
            self.close_connection = True
            return
        headers.pop("Transfer-Encoding", None)
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(answer)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        if outcome == CUT_SHORT:
            answer, self.close_connection = answer[: len(answer) // 2], True
        self.wfile.write(answer)

    def parsed(self):
        url = urlsplit(self.path)
        query = {k: v[0] for k, v in parse_qs(url.query, keep_blank_values=True).items()}
        headers = {name.lower(): value for name, value in self.headers.items()}
        method, key = self.command, unquote(url.path[1:].partition("/")[2])
        if "list-type" in query:
            method, key = "LIST", query.get("prefix", "")
        return Request(method, key, headers.get("range", ""), query, headers)

    def ask_server(self, headers, body):
        """Like any S3, it now and then answers 500. That must not upset a test that counts."""
        for _ in range(100):
            with contextlib.closing(http.client.HTTPConnection(*self.server.behind)) as server:
                server.request(self.command, self.path, body, headers)
                response = server.getresponse()
                if response.status < 500:
                    return response.status, dict(response.headers), response.read()
            time.sleep(0.1)
        return 500, {}, b""

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass


def _keep_server(shared):
    data = Path(tempfile.mkdtemp(dir=shared))
    with open(shared / "users") as users:
        with seaweed.running_seaweed(data) as address:
            print(json.dumps(address), flush=True)
            fcntl.flock(users, fcntl.LOCK_EX)
            (shared / "address").unlink(missing_ok=True)
        shutil.rmtree(data, ignore_errors=True)


if __name__ == "__main__":
    _keep_server(Path(sys.argv[1]))
