"""A real S3 server on loopback, with the buckets `bucket` and `other`.

    python -m tests.support.seaweed FOLDER

keeps its data in FOLDER, prints one line of JSON with the environment that a client needs, and runs
until its input is closed. It exits with code 3 if the tests that need it are to be skipped.
"""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

from replayaudit.standin.local import free_address

#: .ci/run installs it there.
WEED = shutil.which(
    "weed", path=f"{Path(__file__).parents[2]}/build/seaweedfs/bin:{os.environ['PATH']}"
)
MISSING = "it needs SeaweedFS: micromamba create -p $PWD/build/seaweedfs -c conda-forge seaweedfs"
MAY_SKIP = not os.environ.get("NEEDS_SEAWEEDFS")
BUCKETS = "bucket", "other"
_KEY = "only-for-tests"


def variables(address):
    """With these a client knows of no other server, and looks up no credentials of its own."""
    return {
        "AWS_ENDPOINT_URL_S3": "http://{}:{}".format(*address),
        "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
        "AWS_ACCESS_KEY_ID": _KEY,
        "AWS_SECRET_ACCESS_KEY": _KEY,
        "AWS_REGION": "us-east-1",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "NO_PROXY": address[0],
        "no_proxy": address[0],
    }


@contextlib.contextmanager
def running_seaweed(data):
    """Yields its address, after the 15 s in which a new server takes no write."""
    assert WEED, MISSING
    host, (port, reservation) = free_address()[0], _reserve_ports()
    user = {"name": "tests", "credentials": [{"accessKey": _KEY, "secretKey": _KEY}]}
    (data / "users.json").write_text(json.dumps({"identities": [user | {"actions": ["Admin"]}]}))
    flags = [f"-ip={host}", f"-ip.bind={host}", f"-dir={data}", "-s3", "-s3.config=users.json"]
    flags += "-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0"
    flags += "-volume.max=100", "-volume.minFreeSpace=0"
    flags += "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"
    for number, part in enumerate(["s3", "master", "volume", "filer"]):
        flags += f"-{part}.port={port + 2 * number}", f"-{part}.port.grpc={port + 2 * number + 1}"
    with open(data / "log", "w") as log, reservation:
        command = [WEED, "-logtostderr", "server", *flags]
        server = subprocess.Popen(command, cwd=data, stdout=log, stderr=log)
        try:
            _make_buckets(server, (host, port))
            yield host, port
        finally:
            server.kill()
            server.wait()
            for each in range(port, port + 8):
                for left in Path("/tmp").glob(f"seaweedfs-*-grpc-{each}.sock"):
                    left.unlink()


def client_of(address):
    """botocore's own, which knows nothing of the library."""
    import botocore.session
    from botocore.config import Config

    return botocore.session.Session().create_client(
        "s3",
        region_name="us-east-1",
        endpoint_url="http://{}:{}".format(*address),
        aws_access_key_id=_KEY,
        aws_secret_access_key=_KEY,
        config=Config(proxies={}, defaults_mode="legacy", retries={"total_max_attempts": 1}),
    )


def _reserve_ports():
    """SeaweedFS names files in /tmp after its ports, so an address of its own is not enough."""
    for port in range(17_000, 30_000, 10):
        with contextlib.suppress(OSError):
            return port, socket.create_server(("127.0.0.1", port + 9))
    raise OSError("no ports are free")


def _make_buckets(server, address):
    client, deadline_s = client_of(address), time.monotonic() + 300
    made = client.exceptions.BucketAlreadyExists, client.exceptions.BucketAlreadyOwnedByYou
    for bucket in BUCKETS:
        while True:
            try:
                with contextlib.suppress(*made):
                    client.create_bucket(Bucket=bucket)
                client.put_object(Bucket=bucket, Key="ready", Body=b"yes")
                break
            except Exception:
                if server.poll() is not None or time.monotonic() > deadline_s:
                    raise
                time.sleep(0.1)


if __name__ == "__main__":
    if not WEED and MAY_SKIP:
        print(MISSING, file=sys.stderr)
        sys.exit(3)
    with running_seaweed(Path(sys.argv[1]).resolve()) as found:
        print(json.dumps(variables(found)), flush=True)
        sys.stdin.read()
