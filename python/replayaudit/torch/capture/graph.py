"""Lets a witness generate a compiled kernel that it lacks, without trusting the host that has it.

That host sends the graph which its compiler had lowered. The text is read as data, and only
PyTorch's operators on tensors, numbers and single words are taken from it. The witness's own
compiler turns those into source. A kernel is named by its source, so one that comes out
differently is never used in place of the original.
"""

import ast
import math
import operator
import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch import fx

from replayaudit.torch import internals
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.operator import takes_only_tensors_and_choices

_TENSOR = re.compile(r"(\w+)(\[.*?\])(\[.*?\])cpu")
_ARITHMETIC: dict[type, Callable[..., Any]] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.FloorDiv: operator.floordiv,
    ast.Div: operator.truediv,
    ast.Mod: operator.mod,
}
#: The options that a witness takes from another host. They only choose what code is generated.
#: Others name programs or files, or make the compiler run what it has built. Unsafe math is left
#: out, since loading such a kernel can change how the whole process rounds.
_OPTIONS = {
    *("aggressive_fusion", "emulate_precision_casts", "epilogue_fusion", "inplace_buffers"),
    *("max_fusion_size", "realize_opcount_threshold", "unroll_reductions_threshold"),
    *("cpp.dynamic_threads", "cpp.enable_floating_point_contract_flag", "cpp.min_chunk_size"),
    *("cpp.enable_loop_tail_vec", "cpp.enable_tiling_heuristics", "cpp.simdlen"),
    *("cpp.max_horizontal_fusion_size", "cpp.no_redundant_loops", "cpp.use_decompose_tanh"),
}


class Graph(NamedTuple):
    """A graph as Inductor prints it, just before it generates kernels."""

    text: str
    is_backward: bool
    is_inference: bool
    #: The names of the inputs whose memory its kernels may reuse.
    donated: list[str]
    #: The values for which it was compiled, of the inputs that are variable sizes.
    sizes: dict[str, str]
    #: The strides that each output was given.
    strides: list[Any]
    #: Each set of options that its process compiles with. Inductor does not say which it had.
    options: Sequence[dict[str, Any]] = ()


def graph_of(compiled: Any) -> Graph:
    """Describes one of `internals.compiled_graphs()`."""
    lines, code = compiled.inductor_post_grad_graph_str.splitlines()[1:], compiled.source_code
    return Graph(
        "\n".join(["class Graph:", *(each for each in lines if each.strip()[:1] not in "#")]),
        bool(compiled.fx_kwargs.get("is_backward")),
        bool(compiled.fx_kwargs.get("is_inference")),
        re.findall(r"del (\w+) +# reuse", code),
        dict(re.findall(r"^ +(\w+) = ([0-9]+)$", code, re.MULTILINE)),
        [each and list(map(str, each)) for each in compiled.output_strides or ()],
        list(map(_allowed, internals.compiler_options(_OPTIONS))),
    )


def options_of(graph: Any) -> list[dict[str, Any]]:
    """The options to try for a graph that another process has sent, if it has."""
    return [_allowed(each) for each in (graph and Graph(*graph).options) or [{}]]


def _allowed(options: dict[str, Any]) -> dict[str, Any]:
    """The only words among the values are a compiler flag's."""
    return {
        name: value
        for name, value in sorted(options.items())
        if name in _OPTIONS and (isinstance(value, int | None) or value in ("off", "on", "fast"))
    }


def generate(graph: Graph) -> str:
    """The code that this host's compiler makes of a graph. Nothing in it is run.

    It may raise anything for a wrong graph.
    """
    with internals.without_values() as new_size, torch.no_grad():
        reader = _Reader(new_size, graph.sizes)
        module = reader.read(graph.text)
        # It may take a kernel to give an output its strides.
        strides = [tuple(map(reader.size, each or ())) for each in graph.strides]
        fixed = [place for place, each in enumerate(strides) if each]
        end = module.graph.output_node()
        end.meta.update(user_visible_output_idxs=fixed, original_output_strides=strides)
        donated = [i for i, name in enumerate(reader.inputs) if name in graph.donated]
        return internals.lower(module, graph.is_backward, graph.is_inference, donated)


class _Reader:
    def __init__(self, new_size: Callable[[str, int], Any], values: dict[str, str]) -> None:
        self._new_size, self._values, self._likely = new_size, values, dict[str, int]()
        self._graph, self._nodes, self._sizes = fx.Graph(), dict[str, fx.Node](), dict[str, Any]()
        self._outputs: list[Any] = []
        self.inputs: list[str] = []

    def read(self, text: str) -> fx.GraphModule:
        function: Any = ast.parse(text).body[0].body[0]  # type: ignore[attr-defined]
        for each in function.args.args[1:]:
            if each.arg in self._values:
                self._likely[each.annotation.value] = int(self._values[each.arg])
        for each in function.args.args[1:]:
            self._add_input(each.arg, each.annotation)
        for line in function.body:
            match line:
                case ast.Assign(value=ast.Constant(None)):  # It frees memory.
                    pass
                case ast.Assign([ast.Name(name)], value):
                    self._add(name, value, None)
                case ast.AnnAssign(ast.Name(name), kind, ast.expr() as value):
                    self._add(name, value, kind)
                case ast.Return(ast.expr() as value):
                    self._graph.output((*self._value(value), *self._outputs))
        return fx.GraphModule(torch.nn.Module(), self._graph)

    def size(self, text: str) -> Any:
        """A size that may vary, or a list of them."""
        return self._size(ast.parse(text, mode="eval").body)

    def _add(self, name: str, value: ast.expr, kind: ast.expr | None) -> None:
        try:
            self._nodes[name] = self._value(value)
        except ValueError:
            # A collective, say, is no part of a kernel. Its operands leave the graph, and its
            # result enters it.
            used = (each.id for each in ast.walk(value) if isinstance(each, ast.Name))
            self._outputs += [self._nodes[each] for each in used if each in self._nodes]
            if kind:
                self._add_input(name, kind)

    def _add_input(self, name: str, kind: Any) -> None:
        value: Any = None
        if tensor := _TENSOR.fullmatch(text := kind.value if kind else ""):
            shape, strides = self.size(tensor[2]), self.size(tensor[3])
            value = torch.empty_strided(shape, strides, dtype=internals.DTYPES[tensor[1]])
        elif text.startswith("Sym("):
            value = self.size(text[3:])
        last = [each for each in self._graph.nodes if each.op == "placeholder"][-1:]
        with self._graph.inserting_after(*last) if last else self._graph.inserting_before():
            node = self._nodes[name] = self._graph.placeholder(name)
        node.meta["val"] = value
        self.inputs.append(name)

    def _size(self, source: ast.expr) -> Any:
        match source:
            case ast.Constant(int(number)):
                return number
            case ast.List(items):
                return list(map(self._size, items))
            case ast.BinOp(left, ast.Pow(), ast.Constant(2)):
                return self._size(left) * self._size(left)
            case ast.BinOp(left, sign, right):
                return _ARITHMETIC[type(sign)](self._size(left), self._size(right))
            case ast.Call(ast.Name("Max"), [left, right]):
                return torch.sym_max(self._size(left), self._size(right))
            case ast.Name(name) if re.fullmatch(r"[su][0-9]+", name):
                if name not in self._sizes:
                    likely = self._likely.get(f"Sym({name})", 64 + len(self._sizes))
                    self._sizes[name] = self._new_size(f"s{name[1:]}", likely)
                return self._sizes[name]
        raise ValueError("not a size")

    def _value(self, source: ast.expr) -> Any:
        """A constant, or a node. Raises ValueError for anything that is not allowed."""
        match source:
            # Text may be copied into a kernel's source, as an assertion's message is.
            case ast.Constant(str(text)) if not re.fullmatch(r"[a-zA-Z_]*", text):
                pass
            case ast.Constant(str() | int() | float() | None as constant):
                return constant
            case ast.Name(name) if name in self._nodes:
                return self._nodes[name]
            case ast.Name("inf" | "nan" as name):
                return getattr(math, name)
            case ast.List(items) | ast.Tuple(items):
                return list(map(self._value, items))
            case ast.Attribute(ast.Name("torch"), name):
                return parcel.decode({"torch": name})
            case ast.Call(ast.Name("device"), [], [ast.keyword("type", ast.Constant("cpu"))]):
                return torch.device("cpu")
            case ast.UnaryOp(ast.USub(), operand):
                value = self._value(operand)
                return self._call(operator.neg, [value]) if isinstance(value, fx.Node) else -value
            case ast.BinOp(left, sign, right) if type(sign) in _ARITHMETIC:
                return self._call(_ARITHMETIC[type(sign)], [self._value(left), self._value(right)])
            case ast.Subscript(whole, ast.Constant(int(place))):
                return self._call(operator.getitem, [self._value(whole), place])
            case ast.Call(function, args, keywords):
                func = _operator_named(ast.unparse(function))
                names = {each.name for each in internals.schema_of(func).arguments}
                if all(each.arg in names for each in keywords):
                    kwargs = {str(each.arg): self._value(each.value) for each in keywords}
                    return self._call(func, list(map(self._value, args)), **kwargs)
        raise ValueError("not an operator on tensors")

    def _call(self, func: Any, args: list[Any], /, **kwargs: Any) -> fx.Node:
        values: Any = fx.node.map_arg((args, kwargs), lambda node: node.meta["val"])
        is_arithmetic = func in _ARITHMETIC.values()
        if is_arithmetic and any(isinstance(each, str | list) for each in values[0]):
            raise ValueError("not a number")
        result = func(*values[0], **values[1])
        node = self._graph.call_function(func, tuple(args), kwargs)
        node.meta["val"] = result
        return node


def _operator_named(name: str) -> Any:
    if parts := re.fullmatch(r"torch\.ops\.(aten|prims|inductor)\.(\w+)\.(\w+)", name):
        func = getattr(getattr(getattr(torch.ops, parts[1]), parts[2], None), parts[3], None)
        if takes_only_tensors_and_choices(func):
            return func
    raise ValueError(f"{name} is not known only to compute on tensors")
