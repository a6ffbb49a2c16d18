"""A compiled kernel that is not repeatable must never be held against a chip."""

import ctypes
import errno
import functools
import json
import os
import threading

import pytest
import torch
from torch import nn
from torch._inductor.codecache import CppPythonBindingsCodeCache as Kernels

from replayaudit.standin.torch_memory import address, bits
from replayaudit.torch import Audit, StoppedError, internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.compiled import KERNELS, ForeignCodeError
from replayaudit.torch.capture.compiled import Kernels as Known
from replayaudit.torch.capture.graph import Graph, generate, graph_of, options_of
from tests.support.ranks import on_ranks, start_rank

HUGE = b"\x7e" * 16


def job(rank, coordinator, root, reads_past, steps):
    """Rank 1's kernel gives another result in `steps`: by a fault, or by what lies past its input.

    Whether Inductor's own code reads past an input depends on the processor, so that is staged.
    """
    start_rank(rank, coordinator, root)
    torch._inductor.config.compile_threads = 2  # Users have a pool, which conftest.py turns off.
    torch.manual_seed(0)
    due, load = [], Kernels.load_pybinding_async.__func__

    def run(kernel, source, *rest):
        kernel(source, *rest)
        past = ctypes.string_at(address(source) + source.nbytes, len(HUGE))
        if (due and due.pop()) or (reads_past and past == HUGE):
            bits(rest[0]).flat[0] ^= 1

    def load_wrapped(*args, **kwargs):
        loaded = load(*args, **kwargs)
        return lambda: functools.partial(run, loaded())

    Kernels.load_pybinding_async = classmethod(load_wrapped)
    model, cosine = nn.parallel.DistributedDataParallel(nn.Linear(8, 8)), torch.compile(torch.cos)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    audit = Audit(model, optimizer, run="r", folder=root / "run", replay_share=1)
    gradient = audit.gradient(lambda batch: model(cosine(batch)).square().sum().backward())
    try:
        for done in audit.steps(4):
            due += [True] * (rank == 1 and done + 1 in steps)
            gradient(torch.randn(4, 8))
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as stop:
        return stop.convicted
    return [each.tolist() for each in model.parameters()]


def test_a_kernel_that_reads_past_its_input_names_nobody(tmp_path):
    sound = on_ranks(3, job, tmp_path / "sound", False, [])
    assert on_ranks(3, job, tmp_path / "once", False, [3]) == sound
    assert on_ranks(3, job, tmp_path / "twice", False, [3, 4]) == [["h1/cpu1"]] * 3
    assert on_ranks(3, job, tmp_path / "healthy", True, [3, 4]) == sound
    records = (path.read_bytes() for path in tmp_path.glob("healthy/spools/*/outbox/*"))
    assert any(b"memory beyond its inputs" in each for each in records)


def lacking_kernels(_rank, _coordinator):
    """Those of a forward and a backward graph, with a variable size, that do not come out again."""
    torch.set_num_threads(1)
    layers = nn.Sequential(nn.Linear(16, 16), nn.LayerNorm(16), nn.SiLU(), nn.Dropout(0.1))
    torch._dynamo.mark_dynamic(batch := torch.randn(24, 16), 0)
    torch.compile(layers)(batch).sum().backward()
    lacking, before = [], torch.get_rng_state()
    for each in internals.compiled_graphs().values():
        code = generate(Graph(*json.loads(json.dumps(graph_of(each)))))
        lacking.append(
            [source for source in each.source_code.split("'''")[1::2] if source not in code]
        )
    assert torch.equal(before, torch.get_rng_state())
    return lacking


def test_a_witness_generates_the_same_source_from_a_graph():
    assert on_ranks(1, lacking_kernels) == [[[], []]]


def packed_with_a_flag(_rank, _coordinator, options):
    """A call of a kernel whose source is the same without the flag, and the call's result."""
    torch.set_num_threads(1)
    curve, calls = torch.compile(lambda x: x * x * 0.3 + x * 1.7, options=options), []
    curve(batch := torch.linspace(-3, 3, 1024))
    KERNELS.wrap_new_graphs()
    KERNELS.tracer = lambda kernel, args: calls.append(Call(kernel, args, {}).copy())
    curve(batch)
    return calls[0].pack(for_witness=True).hex(), calls[0].replay()[0]


def replayed(_rank, _coordinator, packed):
    torch.set_num_threads(1)
    results = []
    for each in packed:
        try:
            results.append(Call.unpack(bytes.fromhex(each), as_witness=True).replay()[0])
        except ForeignCodeError:
            results.append("abstains")
    return results


def test_a_witness_replays_only_a_kernel_that_it_built_with_the_same_flags():
    fused = {"cpp.enable_floating_point_contract_flag": "fast"}
    options = {}, fused, {"cpp.enable_unsafe_math_opt_flag": True}
    packed, results = zip(
        *(on_ranks(1, packed_with_a_flag, each)[0] for each in options), strict=True
    )
    assert on_ranks(1, replayed, packed) == [[*results[:2], "abstains"]]


class Pass:
    """A script's own pass for Inductor, which cannot be copied."""

    def __init__(self):
        self.lock = threading.Lock()

    def __call__(self, _graph):
        pass


def packed_beside_a_pass(rank, coordinator):
    torch._inductor.config.post_grad_custom_post_pass = Pass()
    return packed_with_a_flag(rank, coordinator, None)


@pytest.mark.skipif(torch.__version__ < "2.12", reason="it cannot compile with this pass at all")
def test_a_scripts_own_compiler_pass_does_no_harm():
    [(packed, result)] = on_ranks(1, packed_beside_a_pass)
    assert on_ranks(1, replayed, [packed]) == [[result]]


def replayed_with_a_cache(rank, coordinator, packed, cache, full):
    def refuse(*_args, **_kwargs):
        raise OSError(errno.ENOSPC, "no space left")

    os.environ["TORCHINDUCTOR_CACHE_DIR"] = str(cache)
    if full:
        Kernels.load_pybinding_async = refuse
    return replayed(rank, coordinator, [packed])


def test_a_witness_may_have_its_own_cache_and_abstains_if_that_is_full(tmp_path):
    [(packed, result)] = on_ranks(1, packed_with_a_flag, None)
    assert on_ranks(1, replayed_with_a_cache, packed, tmp_path, True) == [["abstains"]]
    assert on_ranks(1, replayed_with_a_cache, packed, tmp_path, False) == [[result]]


def test_a_graph_brings_no_option_that_names_a_program_or_a_flag():
    sent = {"cpp.cxx": "sh", "cpp.extra_cflags": ["-fplugin=x"], "trace.enabled": True}
    sent |= {"cpp.enable_floating_point_contract_flag": "on -fplugin=x", "cpp.simdlen": 1}
    assert options_of(Graph("", False, True, [], {}, [], [sent])) == [{"cpp.simdlen": 1}]


def attacked(_rank, _coordinator, ran):
    payload = f'std::fclose(std::fopen("{ran}", "w"));'
    source = f"""#include <cstdio>
__attribute__((constructor)) static void loaded() {{ {payload} }}
extern "C" void kernel(float* out) {{}}"""
    message = f'"); {payload} ("'
    for line in (
        "torch.ops.aten.neg.default(x)",
        f"open({str(ran)!r}, 'w')",
        f"torch.ops.aten.from_file.default({str(ran)!r}, True, 4)",
        f"torch.ops.aten._assert_async.msg(x, {message!r})",
    ):
        text = f"""class Graph:
    def forward(self, x: "f32[][]cpu"):
        y: "f32[][]cpu" = {line}
        z: "f32[][]cpu" = torch.ops.aten.add.Tensor(x, y)
        return (z,)"""
        graph = Graph(text, False, True, [], {}, [])
        assert "fopen" not in (code := generate(graph)) and "cpp_pybinding" in code
        with pytest.raises(ForeignCodeError):
            Known().operator("compiled.0", ["cpp_pybinding", ["float*"], source], graph)


def test_a_graph_gets_none_of_its_senders_code_run(tmp_path):
    on_ranks(1, attacked, tmp_path / "ran")
    assert not (tmp_path / "ran").exists()
