"""Drills each kind of real model under each kind of parallelism, eager and compiled.

In each, one chip spoils one product. It alone must be named, and the job must then end on the
state of one that was never audited.
"""

import pytest

SCENARIO = """name = "{name}"
purpose = "One chip spoils one product."
seed = 1
time_limit_s = 900
drain_s = 2
service = {{ service_nodes = 1, ledger_nodes = 1 }}

[[run]]
id = "llama"
workload = "llama"
model = "{model}"
parallel = "{parallel}"
compile = {compile}
dtype = "bfloat16"
hosts = {hosts}
spare_hosts = 1
steps = 8
micro_batches = 2
checkpoint_every = 3
accept = "screened"
on_named = "replace_and_resume"

[[corruption]]
id = "product"
worker = "h1w0"
output = "activation"
bits = [28]
steps = [5]
"""


KINDS = [("dense", each) for each in ("ddp", "fsdp", "hsdp", "tp", "pp", "fsdp+tp")]
KINDS += [("moe", each) for each in ("ddp", "fsdp", "ep")]


@pytest.mark.parametrize("compiled", [False, pytest.param(True, marks=pytest.mark.slow)])
@pytest.mark.parametrize(("model", "parallel"), KINDS)
def test_the_chip_that_spoils_a_product_is_named(check_drill, model, parallel, compiled):
    name = f"{model}-{parallel.replace('+', '-')}-{'compiled' if compiled else 'eager'}"
    hosts = 3 if parallel in ("ddp", "fsdp", "pp") else 4
    keys = {"model": model, "parallel": parallel, "compile": str(compiled).lower(), "hosts": hosts}
    check_drill(SCENARIO.format(name=name, **keys))
