"""The audit's tree on hosts whose names lead to loopback, as is common beside NCCL."""

import subprocess
import sys

import pytest

RANK = """
import os, sys
import torch.distributed as dist
from replayaudit.torch.group import Meeting

os.environ |= {"MASTER_ADDR": sys.argv[2], "GLOO_SOCKET_IFNAME": "card" + sys.argv[1]}
dist.init_process_group("gloo", store=dist.FileStore("store"), rank=int(sys.argv[1]), world_size=2)
del os.environ["GLOO_SOCKET_IFNAME"]
meeting = Meeting(120)
channel = meeting.connect(meeting.address, b"secret", "cpu" + sys.argv[1])
assert channel.all_reduce(b"x") == b"xx" and meeting.address.startswith("192.0.2."), meeting.address
dist.barrier()
os._exit(0)
"""
#: Two networks of the test's own, with a cable between them. Rank 0 knows itself only as loopback.
TWO_HOSTS = """
set -e
hostname localhost
ip link set lo up
ip link add card0 type veth peer name card1
ip address add 192.0.2.1/24 dev card0
ip link set card0 up
[ "$1" ] || exit 0
mkfifo apart cabled
unshare -n sh -ec 'echo >apart; read _ <cabled; ip link set lo up
    ip address add 192.0.2.2/24 dev card1; ip link set card1 up
    exec "$0" -c "$1" 1 192.0.2.1' "$0" "$1" &
read _ <apart
ip link set card1 netns $!
echo >cabled
"$0" -c "$1" 0 127.0.0.1
wait $!
"""


def test_hosts_whose_names_lead_to_loopback_form_the_tree(tmp_path):
    apart = ["unshare", "-rnup", "--kill-child", "sh", "-c", TWO_HOSTS, sys.executable]
    if subprocess.run(apart).returncode:
        pytest.skip("this machine lets no user make a network of their own")
    subprocess.run([*apart, RANK], cwd=tmp_path, check=True, timeout=600)
