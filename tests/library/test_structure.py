"""Rules about the library's source that no linter checks."""

import ast
import graphlib
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
FILES = {
    ".".join(path.relative_to(ROOT / "python").with_suffix("").parts).removesuffix(
        ".__init__"
    ): path
    for path in ROOT.glob("python/**/*.py")
}
NODES = {module: list(ast.walk(ast.parse(path.read_text()))) for module, path in FILES.items()}


def imported_by(module):
    """Dotted names, from imports anywhere in it."""
    for node in NODES[module]:
        if isinstance(node, ast.Import):
            yield from (each.name for each in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (f"{node.module}.{each.name}" for each in node.names)


def needs(module):
    """The library's modules that it imports."""
    found = {name if name in FILES else name.rpartition(".")[0] for name in imported_by(module)}
    return found & FILES.keys()


def test_no_import_goes_in_a_circle_or_from_the_product_to_the_stand_in():
    graphlib.TopologicalSorter({module: needs(module) for module in FILES}).prepare()
    product = (module for module in FILES if "standin" not in module)
    assert [m for m in product if any("standin" in each for each in needs(m))] == []


LAYERS = {
    "replayaudit": """evidence_pb2 replayer_pb2 job digest paths environment settings record
        embedded doctor group replay manager exact torch launch standin""",
    "replayaudit.torch": """internals imports uploads group variables clocks kernels state preflight
        capture screen settings replay history checkpoint restart provenance verify preamble
        delivery lookback stopping announcing leaving step step_audit audit framework adapters
        estimate""",
}


def test_each_package_imports_only_from_those_beneath_it():
    for top, layers in LAYERS.items():
        height = {part: number for number, part in enumerate(layers.split())}
        inside = (module for module in FILES if module.startswith(f"{top}."))
        part = {module: module.removeprefix(f"{top}.").split(".")[0] for module in inside}
        assert {*part.values()} == height.keys()
        upward = [
            (module, needed)
            for module in part
            for needed in needs(module) & part.keys()
            if height[part[needed]] > height[part[module]]
        ]
        assert upward == []


def test_the_audit_keeps_pytorchs_private_names_in_one_module():
    """An adapter uses its framework's private names, and the estimate imitates a device."""
    attributes = [n for nodes in NODES.values() for n in nodes if isinstance(n, ast.Attribute)]
    ours = {node.attr for node in attributes if ast.unparse(node.value) == "self"}
    ours.add("_replayaudit_verifier")
    # These are Python's.
    ours |= {"_asdict", "_current_frames", "_DummyThread", "_exit", "_getframe", "_replace"}
    ours |= {"_register_atexit", "_thread"}
    for module, nodes in NODES.items():
        exempt = {"internals", "adapters", "estimate", "standin", "evidence_pb2", "replayer_pb2"}
        if exempt & {*module.split(".")}:
            continue
        names = {part for name in imported_by(module) for part in name.split(".")}
        names |= {
            node.attr
            for node in nodes
            if isinstance(node, ast.Attribute) and ast.unparse(node.value) != "aten"
        }
        private = {name for name in names if name.startswith("_") and not name.endswith("__")}
        assert private <= ours, module


def test_the_wheel_has_all_that_the_rehearsal_imports():
    """tests/deployment/wheel.sh runs the demo from the wheel, but has no PyTorch for this."""
    build = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["hatch"]["build"]
    left_out = {path for each in build["targets"]["wheel"]["exclude"] for path in ROOT.glob(each)}
    modules = ["replayaudit.standin.rehearse", "replayaudit.standin.incident"]
    for module in modules:
        modules += needs(module) - {*modules}
    assert left_out and left_out.isdisjoint(FILES[module] for module in modules)
