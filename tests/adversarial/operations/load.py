"""Loads a service that runs elsewhere, and records what it tells its readers.

    python -m tests.adversarial.operations.load FOLDER NODE:PORT,NODE:PORT,... SECONDS

Trains several runs with many faulty chips on this machine, while you do your worst to the nodes.
Times are Unix seconds. Then load_report.py checks the record, FOLDER/history.jsonl.
For TLS, set SECRETS to a folder of credentials for the hosts h0 to h5 and the operator ana.
"""

import http.client
import itertools
import json
import os
import random
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from tests.support.suspects import paths_in

HOSTS, CHIPS, STEPS_PER_S, STEPS, DRAIN_S = 6, 3, 8, 320, 25
CALLS = {"newest_clean": "NewestClean", "verdicts": "Verdicts"}
folder, service, seconds = Path(sys.argv[1]).resolve(), sys.argv[2], float(sys.argv[3])
folder.mkdir(parents=True)
history = (folder / "history.jsonl").open("w", buffering=1)
lock, done, runs = threading.Lock(), threading.Event(), []
secrets, tls = os.environ.get("SECRETS"), None
if secrets:
    tls = ssl.create_default_context(cafile=f"{secrets}/operator-ana/ca.pem")
    tls.load_cert_chain(f"{secrets}/operator-ana/cert.pem", f"{secrets}/operator-ana/key.pem")
    tls.check_hostname = False


def note(line):
    with lock:
        history.write(json.dumps({"t": line.get("time") or time.time()} | line) + "\n")


def ask(node, query, run, **more):
    line = {"kind": "answer", "sent": time.time(), "node": node, "query": query, "run": run}
    url = f"http{'s' * bool(tls)}://{node}/replayaudit.api.Audit/{CALLS.get(query, query)}"
    body = json.dumps({"run": run}).encode()
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=2, context=tls) as response:
            line["body"] = json.load(response)
    except urllib.error.HTTPError as error:
        line["error"] = error.read().decode()
    except (OSError, http.client.HTTPException) as error:
        line["error"] = str(error)
    note(line | more)
    return line.get("body", {})


def read(node, query):
    while not done.wait(0.1):
        if runs:
            ask(node, query, random.choice(runs[-4:] if random.random() < 0.9 else runs))


def follow(command, more):
    environment = os.environ | more
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        for line in map(json.loads, process.stdout):
            if line["kind"] != "step":
                note(line)


def train(run, on_named, injected):
    """Two chips of every host go wrong, once each. The third stays healthy.

    Unless the faults are `injected`, broken_host.py damages one host's messages and one's products.
    """
    home = folder / run
    home.mkdir()
    job = {"id": run, "hosts": HOSTS, "workers_per_host": CHIPS, "steps": STEPS, "model_seed": 1}
    job |= {"micro_batches": 1, "max_steps_per_s": STEPS_PER_S, "checkpoint_every": 8}
    job |= {"checkpoint_keep": 1000, "on_named": on_named, "folder": str(home / "checkpoints")}
    chips = [f"h{h}w{w}" for w in range(CHIPS - 1) for h in range(HOSTS)]
    steps = random.sample(range(20, STEPS - 10), len(chips))
    flip = {"output": "weight_grad", "op": "flip", "bits": [0], "during": ["train"]}
    faults = [
        flip | {"id": c, "chips": [c], "steps": [s]} for c, s in zip(chips, steps, strict=True)
    ]
    (home / "job.json").write_text(json.dumps(job))
    (home / "faults.json").write_text(json.dumps({"seed": 1, "corruptions": faults}))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        coordinator = f"127.0.0.1:{probe.getsockname()[1]}"
    runs.append(run)
    link = {"kind": random.choice(["send", "receive"]), "steps": steps[:4], "peers": 3}
    kinds = link, {"kind": "product", "steps": steps[4:5]}
    broken, hosts = dict(zip(random.sample(range(HOSTS), 2), kinds, strict=True)), []
    for h in range(HOSTS):
        command = [sys.executable, "-m", "replayaudit.standin", home / "job.json", "--pack"]
        command += ["--host", f"h{h}", "--slot", str(h), "--coordinator", coordinator]
        command += ["--spool", folder / f"spool-{on_named}-h{h}", "--service", service]
        more = {"REPLAYAUDIT_CREDENTIAL": f"{secrets}/host-h{h}"} if secrets else {}
        if injected:
            command += ["--faults", home / "faults.json"]
        elif h in broken:
            command[1:3] = [Path(__file__).with_name("broken_host.py")]
            more["BROKEN"] = json.dumps(broken[h])
        hosts.append(start(follow, command, more))
    for host in hosts:
        host.join()


def keep_training(on_named, injected):
    end = time.time() + seconds
    while time.time() < end:
        train(f"{folder.name}-{on_named}-{injected}-{len(runs)}", on_named, injected)


def start(function, *arguments):
    thread = threading.Thread(target=function, args=arguments)
    thread.start()
    return thread


nodes = service.split(",")
readers = [start(read, node, query) for node in nodes for query in CALLS]
jobs = itertools.product(("repair", "continue"), (True, False))
for trainer in [start(keep_training, *job) for job in jobs]:
    trainer.join()
time.sleep(DRAIN_S)
done.set()
for run in runs:
    for node in nodes:
        for query in CALLS:
            ask(node, query, run, final=True)
        for status in ask(node, "Status", run, final=True).get("runs", ()):
            for case in paths_in(status):
                at = {key: case["work"][key] for key in ("attempt", "step")}
                chip = case["suspects"][0]["name"]
                note({"kind": "path_suspected", "run": run, "chip": chip, **at})
