"""A job whose marked function touches what no rerun could put back is never run again.

It keeps its bits, and is sampled from the run that trains. Jobs that only log keep their reruns.
"""

import csv
import ctypes
import importlib
import io
import logging
import os
import queue
import sqlite3
import subprocess
import sys
import sysconfig
import threading
from contextlib import closing, nullcontext
from os import remove
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader
from tqdm import tqdm
from transformers import LlamaForCausalLM

from replayaudit.standin import llama
from replayaudit.torch.replay.reach import MAX_BYTES, Reach
from replayaudit.torch.replay.walk import MAX_OBJECTS
from replayaudit.torch.state.training import State
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import DDP, NOW, Outside, flip, mlp, override, run
from tests.torch.test_no_trace import keeps_its_bits

NO_RERUNS = "cannot be run for a sample"
#: `grow` frees the workspace for a larger one. Python holds only its address.
EXTENSION = """
#include <Python.h>
static long *space, calls;
static PyObject *grow(PyObject *self, PyObject *old) {
    if (PyLong_AsVoidPtr(old) != space) abort();
    long *larger = calloc(++calls, 4096);
    free(space);
    return PyLong_FromVoidPtr(space = larger);
}
static PyObject *count(PyObject *self, PyObject *none) { return PyLong_FromLong(calls); }
static PyMethodDef methods[] = {{"grow", grow, METH_O}, {"count", count, METH_NOARGS}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "workspace", 0, -1, methods};
PyMODINIT_FUNC PyInit_workspace(void) { return PyModule_Create(&module); }
"""


def unseen_in(ending):
    return " ".join(ending.ask("resume")["screening"]["unseen"])


def build_extension(folder):
    (source := folder / "workspace.c").write_text(EXTENSION)
    include = f"-I{sysconfig.get_path('include')}"
    command = "cc", "-shared", "-fPIC", include, source, "-o", folder / "workspace.so"
    subprocess.run(command, check=True)


# Each of these returns a function that adds to a count, and one that reads it.


def in_an_opened_file(path):
    def add():
        with open(path, "a") as file:
            file.write(".")

    return add, lambda: path.stat().st_size


def in_an_open_file(path):
    file = path.open("w")
    return lambda: print(file=file), file.tell


def in_a_csv_file(path):
    writer = csv.writer(file := path.open("w"))
    return lambda: writer.writerow([1]), file.tell


def by_a_descriptor(path):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    return lambda: os.write(fd, b"."), lambda: path.stat().st_size


def by_torch_save(path):
    torch.save(0, path)
    return lambda: torch.save(torch.load(path) + 1, path), lambda: torch.load(path)


def by_safetensors(path):
    def read():
        return int(load_file(path)["count"])

    save_file({"count": torch.tensor(0)}, path)
    return lambda: save_file({"count": torch.tensor(read() + 1)}, path), read


def by_deleting_files(path):
    path.mkdir()
    [(path / str(each)).touch() for each in range(99)]
    return lambda: remove(min(path.iterdir())), lambda: len(os.listdir(path))


def by_reading_lines(path):
    path.write_text("line\n" * 99)
    file = path.open()
    return file.readline, file.tell


def in_a_mapped_file(path):
    mapped = np.memmap(path, np.int64, "w+", shape=1)
    return lambda: np.add(mapped, 1, out=mapped), lambda: int(mapped[0])


def in_a_database(path):
    (base := sqlite3.connect(path)).execute("create table t (x)")
    return lambda: base.execute("insert into t values (1)"), lambda: base.total_changes


def in_a_database_that_it_opens(path):
    def ask(text):
        with closing(sqlite3.connect(path, isolation_level=None)) as base:
            return base.execute(text).fetchone()

    ask("create table t (x)")
    return lambda: ask("insert into t values (1)"), lambda: ask("select count(*) from t")[0]


def in_an_extension(path):
    sys.path.append(str(path.parent))
    extension, space = importlib.import_module("workspace"), Outside(address=0)

    def add():
        space["address"] = extension.grow(space["address"])

    return add, extension.count


def in_an_extension_that_it_imports(path):
    sys.path.append(str(path.parent))
    space = Outside(address=0)

    def add():
        from workspace import grow

        space["address"] = grow(space["address"])

    return add, lambda: sys.modules["workspace"].count()


def through_ctypes(_):
    (library := ctypes.CDLL(None)).srand(1)
    return library.rand, lambda: library.rand() % 100


def through_a_library_that_it_loads(_):
    ctypes.CDLL(None).srand(1)
    return lambda: ctypes.CDLL(None).rand(), lambda: ctypes.CDLL(None).rand() % 100


def shared_with_a_thread(_):
    meter, never = Outside(calls=0), threading.Event()
    threading.Thread(target=lambda: never.wait() and meter, daemon=True).start()
    return lambda: meter.update(calls=meter["calls"] + 1), lambda: meter["calls"]


def in_a_queue(_):
    waiting = queue.Queue()
    return lambda: waiting.put(0), waiting.qsize


def among_too_many_objects(_):
    meters = Outside({at: Outside(calls=0) for at in range(2 * MAX_OBJECTS)})
    last = len(meters) - 1
    return lambda: meters[last].update(calls=meters[last]["calls"] + 1), lambda: meters[last][
        "calls"
    ]


def in_too_large_an_array(_):
    held = Outside(counts=np.zeros(MAX_BYTES + 1, np.uint8))
    return lambda: np.add.at(held["counts"], -1, 1), lambda: int(held["counts"][-1])


def in_a_loader_with_workers(_):
    context = torch.multiprocessing.get_context("fork")
    batches = iter(DataLoader(range(99), num_workers=1, multiprocessing_context=context))
    return lambda: next(batches), lambda: int(next(batches))


def steered_by_a_count(me, where, folder):
    """The function only adds to it, so its reruns would agree. The loop's rate follows it."""
    add, read = where(folder / f"count-{me.rank}-{me.options is None}")
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters())

    def gradient(rows):
        model(rows).square().mean().backward()
        add()

    for rows in me.steps(model, optimizer, 4, replay_share=1):
        me.gradient(gradient, rows)
        optimizer.param_groups[0]["lr"] = 1 / (1 + read())
        optimizer.step()
        optimizer.zero_grad()
    assert not me.audit or me.audit.lineage.last_passed_sample.step == 4


@pytest.mark.parametrize(
    "where",
    [
        *(in_an_opened_file, in_an_open_file, in_a_csv_file, by_a_descriptor, by_torch_save),
        *(by_safetensors, by_deleting_files, by_reading_lines, in_a_mapped_file, in_a_database),
        *(in_an_extension, in_an_extension_that_it_imports, through_ctypes),
        *(in_a_database_that_it_opens, through_a_library_that_it_loads),
        *(shared_with_a_thread, in_a_queue, in_a_loader_with_workers),
        *(among_too_many_objects, in_too_large_an_array),
    ],
)
def test_a_sample_adds_to_no_count_that_it_could_not_put_back(tmp_path, where):
    if "extension" in where.__name__:
        build_extension(tmp_path)
    got = keeps_its_bits(tmp_path, steered_by_a_count, where, tmp_path, ranks=1)
    assert NO_RERUNS in unseen_in(got)


def writes_a_file(me, folder, since=1, stuck="", form="DDP"):
    """Only rank 0 writes, from step `since` on. Rank 1's operator `stuck` errs from step 3 on."""
    if stuck:
        override(f"aten::{stuck}", after=lambda r: me.rank == 1 and NOW["step"] >= 3 and flip(r))
    layers = nn.Sequential(mlp(), nn.Dropout(0.1), nn.LayerNorm(32))
    model = fully_shard(layers) if form == "FSDP2" else DDP(layers)
    compiled = torch.compile(lambda each: each.sin() * 2) if form == "compiled" else torch.sin

    def loss_of(rows):
        """Under a dispatch mode, the gradients of `prod` and `cumprod` have other bits."""
        rows = 1 + compiled(rows.float()) / 8
        return rows.prod(1).mean() + rows.cumprod(1).mean() + rows.max(1)[0].std()

    def gradient(rows):
        if me.rank == 0 and NOW["step"] >= since:
            (folder / "last").write_text("step")
        with torch.autocast("cpu") if form == "autocast" else nullcontext():
            loss = checkpoint(loss_of, model(rows), use_reentrant=False)
        loss.backward()

    me.train(model, gradient, count=4, replay_share=1)
    assert not me.audit or me.audit.lineage.last_passed_sample.step == 4


@pytest.mark.parametrize("form", ["DDP", "FSDP2", "autocast", "compiled"])
def test_a_sample_of_the_run_that_trains_changes_no_bit(tmp_path, form):
    got = keeps_its_bits(tmp_path, writes_a_file, tmp_path, 1, "", form)
    assert not got.listed_suspects and NO_RERUNS in (unseen := unseen_in(got))
    assert ("outside products and compiled kernels" in unseen) == (form == "compiled")


@pytest.mark.parametrize("stuck", ["gelu", "gelu_backward"])
def test_a_sample_of_the_run_that_trains_names_a_stuck_chip(tmp_path, stuck):
    got = run(tmp_path, writes_a_file, tmp_path, 1, stuck)
    assert (got.named, list(got.states)) == ({"h1"}, [1, 2])


def writes_between_samples(me, folder):
    model = DDP(mlp())

    def gradient(rows):
        if (me.rank, NOW["step"]) == (1, 2):
            (folder / "rare").touch()
        model(rows).square().mean().backward()

    me.train(model, gradient, count=8, replay_share=0.25)


def test_one_write_in_a_step_without_a_sample_ends_every_ranks_reruns(tmp_path):
    assert NO_RERUNS in unseen_in(run(tmp_path, writes_between_samples, tmp_path, ranks=2))


def dumps_rare_batches(me, path):
    """No first run of rank 0 writes, but its replay of rank 1's batch does."""
    model = DDP(mlp())

    def gradient(rows, rare):
        model(rows).square().mean().backward()
        if rare and me.rank == 0:
            with open(path, "a") as file:
                file.write(".")

    for rows in me.steps(model, torch.optim.SGD(model.parameters()), 4, replay_share=1):
        me.gradient(gradient, rows, me.rank == 1)


def test_a_replay_that_alone_changes_a_file_is_refused_before_the_update(tmp_path):
    (tmp_path / "dump").touch()
    got = run(tmp_path, dumps_rare_batches, tmp_path / "dump", ranks=2)
    assert got.error.startswith("SetupError") and "written a file" in got.error and not got.states


def test_a_replay_that_alone_makes_a_new_file_is_the_last(tmp_path):
    got = run(tmp_path, dumps_rare_batches, tmp_path / "dump", ranks=2)
    assert (got.error, (tmp_path / "dump").read_text()) == ("", ".")


def rotates_its_log_for_rare_batches(me):
    model, library = DDP(mlp()), Outside(log=io.StringIO())

    def gradient(rows, rare):
        model(rows).square().mean().backward()
        if rare and me.rank == 0:
            library["log"].close()
            library["log"] = io.StringIO()

    for rows in me.steps(model, torch.optim.SGD(model.parameters()), 2):
        me.gradient(gradient, rows, me.rank == 1)


def test_a_log_that_only_a_replay_rotates_is_refused_before_the_update(tmp_path):
    got = run(tmp_path, rotates_its_log_for_rare_batches, ranks=2)
    assert got.error.startswith("SetupError") and "written a file" in got.error and not got.states


def obstacle_in_a_stock_model(_, __, experts):
    model, tokens = (
        llama.model(32, 2, torch.float32, 0, experts),
        torch.ones(1, 4, dtype=torch.long),
    )
    model(tokens, labels=tokens).loss.backward()
    state = State([model], [torch.optim.SGD(model.parameters())], {})
    return Reach.of(state, [lambda: (torch.ops.aten.abs, torch.ops.__name__)], []).obstacle


@pytest.mark.parametrize("experts", [0, 8])
def test_nothing_in_a_model_of_transformers_ends_reruns(experts):
    """Its code imports much on demand, and some of that calls native code."""
    assert on_ranks(1, obstacle_in_a_stock_model, experts) == [""]


class LoadsItsModel:
    """The walk follows names, and the model's own code says `layers`, so it enters that method."""

    def layers(self, folder):
        llama.model(32, 2, torch.float32, 0, 0).save_pretrained(folder)
        self.model = LlamaForCausalLM.from_pretrained(folder)

    def gradient(self, tokens):
        self.model(tokens, labels=tokens).loss.backward()


def obstacle_beside_a_loader(_, __, folder):
    (job := LoadsItsModel()).layers(folder)
    job.gradient(torch.ones(1, 4, dtype=torch.long))
    state = State([job.model], [torch.optim.SGD(job.model.parameters())], {})
    return Reach.of(state, [job.gradient], []).obstacle


def test_a_method_that_only_loads_the_model_ends_no_reruns(tmp_path):
    assert on_ranks(1, obstacle_beside_a_loader, tmp_path) == [""]


def logs_and_prefetches(me, folder):
    """Its function logs in every usual way, and reaches a file and a thread that it leaves be."""
    log = logging.getLogger("job")
    log.addHandler(logging.FileHandler(folder / f"{me.rank}.log", delay=True))
    bar, ready = tqdm(total=4), queue.Queue(2)
    context = torch.multiprocessing.get_context("fork")
    loader = iter(DataLoader(range(99), num_workers=1, multiprocessing_context=context))
    job = SimpleNamespace(scale=2.0, loader=loader, notes=(folder / f"{me.rank}.txt").open("w"))
    model, replayed = DDP(mlp()), []

    def prefetch(job):
        while True:
            ready.put(job.scale)

    def gradient(rows):
        (loss := model(rows * job.scale).square().mean()).backward()
        print(loss.item(), flush=True), print(loss, file=sys.stderr), log.warning("%s", loss)
        bar.update(), bar.set_postfix(loss=loss.item()), bar.write("a line")
        (folder / f"{me.rank}.txt").read_text()

    threading.Thread(target=prefetch, args=[job], daemon=True).start()
    optimizer = torch.optim.SGD(model.parameters())
    for rows in me.steps(model, optimizer, 4, replay_share=1):
        me.gradient(gradient, rows * ready.get() + next(loader))
        print("a step", file=job.notes)
        optimizer.step()
        optimizer.zero_grad()
        replayed.append(not me.audit or NO_RERUNS not in " ".join(me.audit.report.unseen))
    assert all(replayed) and (not me.audit or me.audit.lineage.last_passed_sample.step == 4)


def test_a_job_that_logs_and_prefetches_keeps_its_reruns(tmp_path):
    keeps_its_bits(tmp_path, logs_and_prefetches, tmp_path, ranks=2)
