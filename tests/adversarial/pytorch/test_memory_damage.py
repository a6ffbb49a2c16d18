"""Damages the memory of running PyTorch jobs from another process.

Each seed draws a job, and one rank. At a random moment of its processor time that rank says where
one of its live storages lies, and stops. Its parent then flips or zeroes bytes there through
/proc/PID/mem. The job is restarted until it finishes. Meanwhile the nodes of a service of three are
killed and paused, and readers record each node's answers. The record is checked last.
"""

import contextlib
import functools
import gc
import hashlib
import io
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import time
import traceback
import urllib.request
import warnings
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils._pytree import tree_flatten_with_path, tree_leaves

from replayaudit import launch
from replayaudit.torch import Audit
from replayaudit.torch.screen.held import _Value
from tests.adversarial.pytorch.isolation import FORK, isolated
from tests.support.service import BINARY, DOUBTFUL, GO_ON, begin_ledger

STEPS, STARTS, PATIENCE_S, JOBS_AT_ONCE = 6, 4, 200, 3
EXAMPLES = Path(__file__).parents[3] / "examples"
DAMAGE = {
    "lowest bit": lambda old, draws: bytes([old[0] ^ 1]) + old[1:],
    "any bit": lambda old, draws: (
        int.from_bytes(old[:4]) ^ 1 << draws.randrange(8 * len(old[:4]))
    ).to_bytes(len(old[:4])),
    "zeroed line": lambda old, draws: bytes(len(old)),
    "noise": lambda old, draws: draws.randbytes(len(old)),
}


@dataclass(frozen=True)
class Campaign:
    folder: Path
    #: Each says whether it has shards, and an average of its scores in `extra`. Without `own_loop`
    #: each is a script in examples/, with its arguments.
    jobs: tuple = tuple(itertools.product((False, True), repeat=2))
    ranks: int = 4
    own_loop: bool = True
    #: The chance of another strike soon after each, and so during the replays too.
    again: float = 0

    def note(self, **line):
        with open(self.folder / "record.jsonl", "a") as record:
            record.write(json.dumps({"t": time.time()} | line) + "\n")


def state_in(optimizer):
    weights = [each for group in optimizer.param_groups for each in group["params"]]
    return weights, tree_leaves([optimizer.state.get(each, []) for each in weights])


def storages(state):
    """All that are alive, by what they hold, but for tokens, which are taken as given."""
    alive, kinds = gc.get_objects(), {}
    found = [each for each in alive if type(each) is torch.UntypedStorage]
    found += [each.untyped_storage() for each in alive if type(each) is torch.Tensor]
    held = dict(zip(("weight", "moment"), state, strict=True))
    held["gradient"] = [each.grad for each in held["weight"] if each.grad is not None]
    held["buffer"] = [
        b for each in alive if nn.Module in type(each).__mro__ for b in each.buffers(False)
    ]
    held["buffer"] = [each for each in held["buffer"] if each.is_floating_point()]
    held["spare"] = [e.spare for e in alive if type(e) is _Value and e.spare is not None]
    for kind, tensors in held.items():
        kinds |= {getattr(each, "_local_tensor", each).untyped_storage(): kind for each in tensors}
    by_kind = defaultdict(list)
    tokens = {
        e.untyped_storage() for e in alive if type(e) is torch.Tensor and e.dtype == torch.long
    }
    for each in dict.fromkeys([*found, *kinds]):
        if each.device.type == "cpu" and each.nbytes() >= 4 and each not in tokens:
            by_kind[kinds.get(each, "activation")].append(each)
    return by_kind


def expose(state, draws, pipe, frame):
    with torch._C._DisableTorchDispatch(), torch._C.DisableTorchFunction():
        by_kind = storages(state)
        kind = draws.choice(sorted(by_kind) + ["activation"] * ("activation" in by_kind))
        storage = draws.choice(by_kind[kind])
        address = torch.empty(0, dtype=torch.uint8).set_(storage).const_data_ptr()
    stack = " ".join(each.name for each in traceback.extract_stack(frame)[12:])
    pipe.send((kind, address, storage.nbytes(), stack))
    pipe.recv()


def watch(campaign, strike):
    """Sets the timer after so many updates. Returns a list that gets the state at each."""
    seen, times = [], [time.process_time()]

    def wait(steps):
        step_s = times[strike[0]] - times[strike[0] - 1]
        signal.setitimer(signal.ITIMER_PROF, 1e-4 + strike[1].random() * steps * step_s)

    def struck(_, frame):
        expose(seen[-1], *strike[1:], frame)
        if strike[1].random() < campaign.again:
            wait(0.3)

    def updated(optimizer, *_):
        seen.append(state_in(optimizer))
        times.append(time.process_time())
        if strike and len(seen) == strike[0]:
            signal.signal(signal.SIGPROF, struck)
            wait(1.5)

    register_optimizer_step_post_hook(updated)
    return seen


def launch_script(campaign, job, options, strike):
    seen, script = watch(campaign, strike), str(EXAMPLES / job[0])
    launch.main([script, str(options["folder"].with_name("output")), *job[1:]], **options)
    held = [each.detach().numpy().tobytes() for each in tree_leaves(seen[-1])]
    assert any(held)
    return "finished " + hashlib.sha256(b"".join(held)).hexdigest()[:12]


def train(campaign, job, options, strike):
    watch(campaign, strike)
    shards, averages = job
    torch.manual_seed(0)
    layers = nn.Linear(64, 64), nn.BatchNorm1d(64), nn.GELU(), nn.Dropout(0.1), nn.Linear(64, 64)
    model = nn.Sequential(*layers)
    model = fully_shard(model) if shards else DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    torch.manual_seed(dist.get_rank())
    average = nn.Module()
    average.register_buffer("scores", torch.zeros(64))
    extra = {"average": average} if averages else {}
    audit = Audit(model, optimizer, extra=extra, **options)

    @audit.gradient
    def gradient(seed):  # A batch is taken as given, so it is drawn under the audit.
        scores = model(torch.randn(64, 64) + seed)
        (scores - average.scores if averages else scores).square().mean().backward()
        return scores.detach()

    for done in audit.steps(STEPS):
        scores = gradient(done)
        if averages:
            average.scores.lerp_(scores.mean(0), 0.5)
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()


def rank_main(campaign, root, start, rank, host, *rest):
    os.environ |= {"REPLAYAUDIT_HOST": host, "REPLAYAUDIT_SPOOL": str(root / "spools")}
    os.environ |= DOUBTFUL | GO_ON
    os.dup2(os.open(root / f"{start}-{rank}.log", os.O_WRONLY | os.O_CREAT), 2)
    gc.freeze()
    random.seed(rank)
    torch.set_num_threads(1)
    place = {
        "RANK": rank,
        "LOCAL_RANK": rank,
        "WORLD_SIZE": campaign.ranks,
        "LOCAL_WORLD_SIZE": campaign.ranks,
    }
    place |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": os.getppid() % 65536, "OMP_NUM_THREADS": 1}
    os.environ |= {name: str(value) for name, value in place.items()} | {"TORCHELASTIC_RUN_ID": "0"}
    os.dup2(2, 1)
    store = dist.FileStore(str(root / f"{start}.store"), campaign.ranks)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=campaign.ranks)
    try:
        ending = (train if campaign.own_loop else launch_script)(campaign, *rest) or "finished"
    except Exception as error:
        traceback.print_exc()
        ending = f"{type(error).__name__}: {error}"
    signal.setitimer(signal.ITIMER_PROF, 0)
    (root / f"{start}-{rank}.end").write_text(ending)
    time.sleep(PATIENCE_S)  # slower ranks may still need this one's sockets


def damage(pid, pipe, draws):
    kind, address, size, stack = pipe.recv()
    how, offset = draws.choice(sorted(DAMAGE)), 4 * draws.randrange(size // 4)
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        old = os.pread(memory.fileno(), min(64, size - offset), address + offset)
        os.pwrite(memory.fileno(), DAMAGE[how](old, draws), address + offset)
    pipe.send(None)
    return {"what": kind, "how": how, "size": size, "offset": offset, "stack": stack}


def play(campaign, name, job, seed=None):
    """Without a seed it has no fault. The struck host is replaced at the first restart."""
    root, draws = campaign.folder / name, random.Random(seed)
    root.mkdir()
    options = {"run": name, "folder": root / "run", "on_error": draws.choice(["stop", "repair"])}
    options["replay_share"] = 1  # or an activation may change unseen
    if campaign.own_loop:  # A rescue checkpoint may be of any step.
        options["checkpoint_every"] = 1 if seed is None else draws.choice([1, 2])
    victim, (near, far) = draws.randrange(campaign.ranks), FORK.Pipe()
    hosts = [f"{name}-h{rank}" for rank in range(campaign.ranks)]
    strikes = {} if seed is None else {victim: (draws.randrange(2, 5), draws, far)}
    for start in range(STARTS):
        ranks = [
            FORK.Process(
                target=rank_main,
                args=(campaign, root, start, rank, host, job, options, strikes.pop(rank, 0)),
            )
            for rank, host in enumerate(hosts)
        ]
        for each in ranks:
            each.start()
        ends = [root / f"{start}-{rank}.end" for rank in range(campaign.ranks)]
        deadline = time.time() + PATIENCE_S
        while time.time() < deadline and all(each.is_alive() for each in ranks):
            if near.poll(0.05):
                struck = damage(ranks[victim].pid, near, draws)
                campaign.note(kind="strike", run=name, host=hosts[victim], **struck)
            said = [end.read_text() if end.exists() else "" for end in ends]
            if all(said):
                break
            if any(said):
                deadline = min(deadline, time.time() + 20)
        for each in ranks:
            each.kill()
        campaign.note(kind="end", run=name, job=job, on_error=options["on_error"], said=said)
        if all(each.startswith("finished") for each in said):
            break
        hosts[victim] = f"{name}-spare"
    spools = root / "spools"
    agents = [quietly("agent", "--spool", each) for each in spools.iterdir()]
    deadline = time.time() + PATIENCE_S
    while any(spools.glob("*/outbox/*.ev")) and time.time() < deadline:
        time.sleep(0.2)
    for agent in agents:
        agent.kill()


def quietly(*arguments):
    return subprocess.Popen([BINARY, *arguments], stderr=subprocess.DEVNULL)


def ask(campaign, node, call, run, final=False):
    url, body = f"http://{node}/replayaudit.api.Audit/{call}", json.dumps({"run": run}).encode()
    request, sent = (
        urllib.request.Request(url, body, {"Content-Type": "application/json"}),
        time.time(),
    )
    with contextlib.suppress(Exception), urllib.request.urlopen(request, timeout=3) as response:
        answer = json.load(response)
        campaign.note(kind=call, run=run, node=node, sent=sent, final=final, body=answer)
        return not answer.get("stale")


def read(campaign, node):
    while True:
        time.sleep(0.1)
        runs = sorted(campaign.folder.glob("*/run"), key=os.path.getmtime)[-8:]
        for call in ("Verdicts", "Checkpoints", "NewestClean") * bool(runs):
            ask(campaign, node, call, random.choice(runs).parent.name)


@functools.cache
def state_of(campaign, path):
    dcp_to_torch_save(path, campaign.folder / "state.pt")
    state = torch.load(campaign.folder / "state.pt", weights_only=False)
    for rank in range(campaign.ranks):  # its buffers and random state
        rest = io.BytesIO(state[f"rank.{rank}"].numpy().tobytes())
        state[f"rank.{rank}"] = torch.load(rest, weights_only=False)
    leaves = tree_flatten_with_path(state)[0]
    tensors = sorted((str(key), each) for key, each in leaves if torch.is_tensor(each))
    assert len(tensors) >= 18 or str(path).endswith("-0"), "weights and both moments"
    return hashlib.sha256(b"".join(each.numpy().tobytes() for _, each in tensors)).hexdigest()


def broken_promises(campaign, record):
    """Each is a line. Also prints what came of each strike."""
    by_run, outcomes = defaultdict(lambda: defaultdict(list)), Counter()
    for line in record:
        by_run[line.get("run")][line["kind"]].append(line)
    by_run.pop(None, None)
    for run, lines in by_run.items():
        ends, guilty = lines["end"], {each["host"] for each in lines["strike"]}
        verdicts = [(each, each["body"].get("verdicts", [])) for each in lines["Verdicts"]]
        named = {verdict["host"] for _, said in verdicts for verdict in said}
        yield from (f"{run}: {host} is healthy, and was named" for host in named - guilty)
        for earlier, said in (each for each in verdicts if each[1]):
            for later, now in verdicts:
                fresh = later["sent"] > earlier["t"] and not later["body"].get("stale")
                if fresh and not {each["id"] for each in said} <= {each["id"] for each in now}:
                    yield f"{run}: a verdict was lost"
        screened = set()
        for line in sorted(lines["Checkpoints"] + lines["NewestClean"], key=lambda each: each["t"]):
            for each in line["body"].get("checkpoints", [line["body"]]):
                if each.get("grade") in ("screened", "clean"):
                    screened.add(each["path"])
        sound = f"sound-{campaign.jobs.index(tuple(ends[0]['job']))}"
        if ends[-1]["said"] != by_run[sound]["end"][-1]["said"]:
            yield f"{run}: it did not end as the fault-free run did: {ends[-1]['said']}"
        for path in screened if campaign.own_loop else ():
            step = path.rsplit("-", 1)[1]
            if state_of(campaign, path) != state_of(
                campaign, campaign.folder / sound / f"run/attempt-1-step-{step}"
            ):
                yield f"{run}: {path} is screened, and differs from the fault-free run's"
        last = f"-{STEPS}" if campaign.own_loop else "12"
        if not any(path.removesuffix(".ckpt").endswith(last) for path in screened):
            yield f"{run}: its last checkpoint is not screened"
        if len(ends) > 1 and not guilty:
            yield f"{run}: it stopped without a fault: {ends[0]['said']}"
        outcomes["screened checkpoints"] += len(screened)
        for strike in lines["strike"][:1]:
            outcome = "named" if named else "stopped, unnamed" if len(ends) > 1 else "harmless"
            outcomes[f"{strike['what']}: {outcome}"] += 1
            if len(ends) > 1 and not named:
                print(run, strike["what"], strike["how"], max(ends[0]["said"], key=len)[:250])
    print(*sorted(outcomes.items()), Counter(line["kind"] for line in record), sep="\n")


def conduct(campaign, seeds):
    """Plays a job for each seed while nodes fail, and returns the promises that broke."""
    warnings.simplefilter("ignore")
    torch.use_deterministic_algorithms(True)
    torch.optim.SGD([torch.zeros(1)])  # its imports are slow, so do them before the forks
    with contextlib.ExitStack() as held:
        probes = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
        addresses = ["{}:{}".format(*each.getsockname()) for each in probes]
    os.environ |= {"REPLAYAUDIT_SERVICE": ",".join(addresses[:3]), "GLOO_SOCKET_IFNAME": "lo"}
    cluster = ",".join(f"n{i}={addresses[3 + i]}" for i in range(3))

    def serve(i):
        where = "--listen", addresses[i], "--peer-listen", addresses[3 + i], "--cluster", cluster
        return quietly("serve", "--data", campaign.folder / f"n{i}", "--name", f"n{i}", *where)

    begin_ledger(campaign.folder / "n0")
    nodes, draws = [serve(i) for i in range(3)], random.Random(seeds[0])
    readers = [
        FORK.Process(target=read, args=(campaign, each), daemon=True) for each in addresses[:3]
    ]
    plays = [(f"sound-{i}", job) for i, job in enumerate(campaign.jobs)]
    plays += [(f"seed-{seed}", campaign.jobs[seed % len(campaign.jobs)], seed) for seed in seeds]
    waiting, running = [FORK.Process(target=play, args=(campaign, *each)) for each in plays], []

    def go_on(seconds):
        for _ in range(5 * seconds):
            if waiting and sum(e.is_alive() for e in running) < JOBS_AT_ONCE:
                running.append(waiting.pop(0))
                running[-1].start()
            time.sleep(0.2)

    try:
        for each in readers:
            each.start()
        while waiting or any(each.is_alive() for each in running):
            go_on(8)
            i, how = draws.randrange(3), draws.choice([signal.SIGKILL, signal.SIGSTOP])
            nodes[i].send_signal(how)
            campaign.note(kind=how.name, node=addresses[i])
            go_on(draws.randint(1, 5))
            if how == signal.SIGKILL:
                nodes[i].wait()
                nodes[i] = serve(i)
            nodes[i].send_signal(signal.SIGCONT)
        deadline = time.time() + 60
        for run, *_ in plays:
            for node in addresses[:3]:
                for call in "Verdicts", "Checkpoints":
                    while not ask(campaign, node, call, run, final=True) and time.time() < deadline:
                        time.sleep(0.5)
    finally:
        for each in readers + nodes:
            each.kill()
    record = list(map(json.loads, (campaign.folder / "record.jsonl").read_text().splitlines()))
    assert any(line["kind"] == "strike" for line in record)
    return sorted(set(broken_promises(campaign, record)))


@pytest.mark.slow
@pytest.mark.seeds(short="1-8", long="1-24")
@pytest.mark.parametrize("again", [0, 0.9])
def test_jobs_with_their_own_loop(tmp_path, seeds, again):
    assert isolated(conduct, Campaign(tmp_path, again=again), seeds) == []


@pytest.mark.slow
@pytest.mark.seeds(short="1-2", long="1-6")
def test_a_stock_script_under_the_launcher(tmp_path, seeds):
    """It writes over its checkpoints, so its weights and moments at the end are compared."""
    campaign = Campaign(tmp_path, jobs=(("trainer.py",),), ranks=3, own_loop=False)
    assert isolated(conduct, campaign, seeds) == []
