"""A real S3 server on loopback, behind a proxy that can make it fail or hang."""

import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import fsspec.config
import pytest
import s3fs

from replayaudit.standin.local import free_address

#: .ci/run installs it there.
_INSTALLED = Path(__file__).parents[2] / "build" / "seaweedfs" / "bin"
WEED = shutil.which("weed", path=f"{_INSTALLED}:{os.environ['PATH']}")
_KEY = "only-for-tests"


def variables(address):
    """With these a client knows of no other server, and looks up no keys of its own."""
    return {
        "AWS_ENDPOINT_URL_S3": "http://{}:{}".format(*address),
        "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
        "AWS_ACCESS_KEY_ID": _KEY,
        "AWS_SECRET_ACCESS_KEY": _KEY,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_MAX_ATTEMPTS": "1",
    }


def client_of(address):
    how = {"use_listings_cache": False, "config_kwargs": {"retries": {"max_attempts": 5}}}
    url = "http://{}:{}".format(*address)
    return s3fs.S3FileSystem(endpoint_url=url, key=_KEY, secret=_KEY, **how)


@contextlib.contextmanager
def running_store(data):
    """Starts SeaweedFS with one bucket, named `bucket`, and yields its address."""
    if not WEED:
        pytest.skip("it needs SeaweedFS's `weed`")
    if fsspec.config.conf.keys() & {"s3", "s3a"}:
        pytest.skip("fsspec has settings for S3, which could take clients to another server")
    host, (port, reservation) = free_address()[0], _reserve_ports()
    user = {"name": "tests", "credentials": [{"accessKey": _KEY, "secretKey": _KEY}]}
    (data / "users.json").write_text(json.dumps({"identities": [user | {"actions": ["Admin"]}]}))
    flags = [f"-ip={host}", f"-dir={data}", "-s3", f"-s3.config={data}/users.json"]
    flags += "-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0"
    flags += (
        "-volume.max=100",
        "-volume.minFreeSpace=0",
        "-filer.localSocket=f",
        "-s3.localSocket=s",
    )
    for number, part in enumerate(["s3", "master", "volume", "filer"]):
        flags += f"-{part}.port={port + 2 * number}", f"-{part}.port.grpc={port + 2 * number + 1}"
    with open(data / "log", "w") as log, pytest.MonkeyPatch.context() as patch:
        command = [WEED, "-logtostderr", "server", *flags]
        server = subprocess.Popen(command, cwd=data, stdout=log, stderr=log)
        try:
            for name, value in variables((host, port)).items():
                patch.setenv(name, value)
            _make_bucket(server, client_of((host, port)))
            yield host, port
        finally:
            server.kill()
            server.wait()
            for each in Path("/tmp").glob(f"seaweedfs-*-grpc-{port // 10}?.sock"):
                each.unlink()
            reservation.close()


def _reserve_ports():
    """SeaweedFS names files in /tmp after its ports, so an address of its own is not enough."""
    for port in range(17_000, 30_000, 10):
        with contextlib.suppress(OSError):
            return port, socket.create_server(("127.0.0.1", port + 9))


def _make_bucket(server, client):
    deadline_s = time.monotonic() + 300
    while True:
        try:
            client.makedirs("bucket", exist_ok=True)
            return client.pipe_file("bucket/ready", b"yes")
        except Exception:
            if server.poll() is not None or time.monotonic() > deadline_s:
                raise
            time.sleep(0.2)


class Proxy(ThreadingHTTPServer):
    """Passes each request on, unless `trouble(method, path)` gives a status to answer with."""

    request_queue_size = 256

    def __init__(self, store):
        super().__init__(free_address(), _Relay)
        self.store, self.client, self.trouble = store, client_of(store), lambda *_: None
        self.variables = variables(self.server_address)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Clients are killed in mid-request."""


@pytest.fixture
def store(tmp_path_factory, monkeypatch):
    """The proxy. Ask for it before `service`, whose node then knows of it too."""
    with running_store(tmp_path_factory.mktemp("store")) as address, Proxy(address) as proxy:
        for name, value in proxy.variables.items():
            monkeypatch.setenv(name, value)
        yield proxy
        proxy.shutdown()


class _Relay(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers, answer = {}, b""
        if not (status := self.server.trouble(self.command, self.path)):
            status, headers, answer = self.ask_store(body)
        headers.pop("Transfer-Encoding", None)
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(answer)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer)

    def ask_store(self, body):
        """Like any S3, it now and then answers 500. The tests' clients are told not to retry."""
        for _ in range(100):
            with contextlib.closing(http.client.HTTPConnection(*self.server.store)) as store:
                store.request(self.command, self.path, body, dict(self.headers))
                response = store.getresponse()
                if response.status < 500:
                    return response.status, dict(response.headers), response.read()
            time.sleep(0.1)
        return 500, {}, b""

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass
