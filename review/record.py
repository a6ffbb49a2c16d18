"""Loads a service that runs elsewhere, and records what it tells its readers.

    record.py FOLDER NODE:PORT,NODE:PORT,... SECONDS

Trains several runs with many faulty chips on this machine, while you do your worst to the nodes.
Times are Unix seconds. Then `report.py FOLDER/history.jsonl` checks the record.
"""

import http.client
import json
import random
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

HOSTS, CHIPS, STEPS_PER_S, STEPS, DRAIN_S = 6, 3, 8, 320, 25
CALLS = {"newest_clean": "NewestClean", "verdicts": "Verdicts"}
folder, service, seconds = Path(sys.argv[1]).resolve(), sys.argv[2], float(sys.argv[3])
folder.mkdir(parents=True)
history = (folder / "history.jsonl").open("w", buffering=1)
lock, done, runs = threading.Lock(), threading.Event(), []


def note(line):
    with lock:
        history.write(json.dumps({"t": line.get("time") or time.time()} | line) + "\n")


def ask(node, query, run, **more):
    line = {"kind": "answer", "sent": time.time(), "node": node, "query": query, "run": run}
    url = f"http://{node}/replayaudit.api.Audit/{CALLS[query]}"
    body = json.dumps({"run": run}).encode()
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=2) as response:
            line["body"] = json.load(response)
    except urllib.error.HTTPError as error:
        line["error"] = error.read().decode()
    except (OSError, http.client.HTTPException) as error:
        line["error"] = str(error)
    note(line | more)


def read(node, query):
    while not done.wait(0.1):
        if runs:
            ask(node, query, random.choice(runs[-4:] if random.random() < 0.9 else runs))


def follow(command):
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in map(json.loads, process.stdout):
            if line["kind"] != "step":
                note(line)


def train(run, on_named):
    """Two chips of every host go wrong, once each. The third stays healthy."""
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
    hosts = []
    for h in range(HOSTS):
        command = [sys.executable, "-m", "standin", home / "job.json", "--pack"]
        command += ["--host", f"h{h}", "--slot", str(h), "--coordinator", coordinator]
        command += ["--spool", folder / f"spool-{on_named}-h{h}", "--service", service]
        hosts.append(start(follow, [*command, "--faults", home / "faults.json"]))
    for host in hosts:
        host.join()


def keep_training(on_named):
    end = time.time() + seconds
    while time.time() < end:
        train(f"{folder.name}-{on_named}-{len(runs)}", on_named)


def start(function, *arguments):
    thread = threading.Thread(target=function, args=arguments)
    thread.start()
    return thread


nodes = service.split(",")
readers = [start(read, node, query) for node in nodes for query in CALLS]
for trainer in [start(keep_training, policy) for policy in ("repair", "continue")]:
    trainer.join()
time.sleep(DRAIN_S)
done.set()
for run in runs:
    for node in nodes:
        for query in CALLS:
            ask(node, query, run, final=True)
