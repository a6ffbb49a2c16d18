"""Reads the script's source, to learn whether a value that has left the chip is only reported.

Nothing can follow a Python number as the script runs, and an error in one may show only in what
the script then does not do, such as cutting the learning rate. So the value is followed through the
source: into variables, the script's own functions, and all that an `if` on it decides. It may end
in arithmetic, a message or a file. Any other use may steer training.
"""

import ast
import functools
import itertools
import os
import re
import sys
import tokenize
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import CodeType, FrameType
from typing import Any, NamedTuple, cast

import numpy as np
from torch import Tensor

from replayaudit.torch.replay.script import is_the_scripts

#: Functions that only compute their result, or report.
_HARMLESS = re.compile(
    r"(?!.*(seed|_$|\.(backward|step|copyto|put\w*|place|fill_diagonal|at|shuffle|set_\w*state)$))("
    r"abs|all|any|bool|dict|enumerate|float|int|isinstance|len|list|max|min|open|range|repr|round"
    r"|chr|sorted|str|sum|tuple|zip|Path|\w*Error|\w*Meter|(copy\.)?deepcopy|copy\.copy"
    r"|(math|np|numpy|torch|F|statistics|json|os\.path|shutil|time|wandb|mlflow)\..*"
    r"|(.*\.)?(p?print\w*|_?log|log_\w+|debug|info|warn(ing)?|error|report\w*|write\w*|flush"
    r"|dumps?|save\w*|state_dict|exit|mkdir|makedirs|add_(scalars?|histogram|text|images?)"
    r"|display|(batch_)?decode|set_(postfix|description)\w*"
    r"|barrier|all_reduce|reduce|broadcast|get_rank|get_world_size))"
)
_ADDING = {"append", "appendleft", "extend", "insert", "add", "update", "setdefault"}
_METHODS = {
    name
    for kind in (Tensor, np.ndarray, dict, list, str, float)
    for name in dir(kind)
    if not name.endswith("_") and name != "backward"
} | {"reset"}
_PLAIN_METHODS = {
    *("item", "items", "keys", "values", "get", "mean", "sum", "tolist", "numpy", "cpu", "detach"),
    *("nonzero", "unique", "masked_select", "bincount", "equal", "allclose"),
}
_MAKERS = re.compile(
    r"(.*\.)?(dict|list|set|deque|defaultdict|Counter|zeros|empty|ones|tensor|\w*Meter)"
)
#: The parameters and attributes by which a framework hands the script what it has read.
_GIVEN_SCORES = "metrics", "logs"
_KEPT_SCORES = "log_history", "callback_metrics", "logged_metrics"
_KNOWN_PACKAGES = sys.stdlib_module_names | {
    *("replayaudit", "torch", "transformers", "accelerate", "torchtitan", "megatron"),
    *("lightning", "pytorch_lightning", "__main__"),
}
_SAVING, _LOADING = re.compile(r"(.*\.)?(save|dump|write|tofile)\w*"), re.compile(r"load|read")
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_LITERALS = ast.List, ast.Dict, ast.Set, ast.ListComp, ast.DictComp, ast.SetComp, ast.BinOp

#: A variable: its function and its name. That is None for a global, and "." for an attribute.
_Variable = tuple[object, str]


class _SteersError(Exception):
    """Its argument is the place."""


class Callers(NamedTuple):
    """What has started the audit."""

    #: Those that no adapter knows count as the script, which may be installed.
    packages: frozenset[str] = frozenset()
    #: The calls that were under way, such as `trainer.train()`.
    calls: frozenset[tuple[CodeType, int]] = frozenset()

    @classmethod
    def of(cls, stack: list[FrameType]) -> "Callers":
        packages = {str(each.f_globals.get("__name__")).partition(".")[0] for each in stack}
        calls = frozenset((each.f_code, each.f_lasti) for each in stack)
        return cls(frozenset(packages - _KNOWN_PACKAGES), calls)


def first_use(stack: list[FrameType], callers: Callers, is_bulk: bool) -> str:
    """Given the stack as a value is read: a place where it may steer training, or ""."""
    installed = callers.packages
    modules = [str(each.f_globals.get("__name__")) for each in stack]
    is_own = [is_the_scripts(each) or each.partition(".")[0] in installed for each in modules]
    if not (own := list(itertools.compress(stack, is_own))):
        return ""
    codes, names = tuple(each.f_code for each in own), itertools.compress(modules, is_own)
    return _first_use(codes, own[0].f_lasti, frozenset(names), callers, not is_own[0], is_bulk)


@functools.lru_cache(1024)
def _first_use(
    codes: tuple[CodeType, ...],
    offset: int,
    modules: frozenset[str],
    callers: Callers,
    by_a_library: bool,
    is_bulk: bool,
) -> str:
    path, paths = codes[0].co_filename, frozenset(each.co_filename for each in codes)
    line, last, column, end = next(itertools.islice(codes[0].co_positions(), offset // 2, None))
    try:
        source, others = _source_of(paths), _other_readers(modules, callers.packages) - paths
        flow = _Flow(source, {each.co_name for each in codes}, others, is_bulk and not by_a_library)
        returns_too_late = by_a_library and (codes[0], offset) in callers.calls
        nodes = [] if returns_too_late else source.at[path, line, last, column, end]
        flow.begin(nodes, by_a_library)
    except _SteersError as place:
        return str(place)
    except (OSError, ValueError, SyntaxError, LookupError, RecursionError):
        return f"{Path(path).name}:{line}, whose source cannot be followed"
    return ""


def _other_readers(modules: frozenset[str], installed: frozenset[str]) -> set[str]:
    """The script's files, and those of the classes that the ones in `modules` derive from."""
    loaded = sys.modules.copy()
    members = (each for name in modules & loaded.keys() for each in vars(loaded[name]).values())
    own = [each for each in members if isinstance(each, type) and each.__module__ in modules]
    names = {base.__module__ for each in own for base in each.__mro__}
    names |= {each for each in loaded if each.partition(".")[0] in installed}
    paths = {name: getattr(each, "__dict__", {}).get("__file__") for name, each in loaded.items()}
    found = (path for n, path in paths.items() if path and (n in names or is_the_scripts(n)))
    return {each for each in found if each.endswith(".py") and os.path.isabs(each)}


@functools.cache
def _members_named_in(path: str) -> frozenset[str]:
    return frozenset(re.findall(r"\w\.(\w+)", Path(path).read_text(errors="replace")))


class _Source:
    """Some files of the script, as one."""

    def __init__(self, paths: Iterable[str]) -> None:
        self.parent: dict[ast.AST, Any] = {}
        self.at: dict[Any, list[ast.AST]] = {}
        self.functions = defaultdict[str, list[Any]](list)
        #: The names of those that have no base.
        self.classes = set[str]()
        self._files, self._locals = dict[ast.AST, str](), dict[ast.AST, set[str]]()
        for path in filter(lambda each: Path(each).is_file(), paths):
            with tokenize.open(path) as file:
                self._add(ast.parse(file.read()), path)
        self.uses = defaultdict[_Variable, list[Any]](list)
        for node in self.parent:
            if isinstance(node, ast.Name | ast.Attribute):
                self.uses[self.variable(node)].append(node)

    def above(self, node: ast.AST) -> Iterator[Any]:
        while node in self.parent:
            yield (node := self.parent[node])

    def variable(self, node: ast.Name | ast.Attribute) -> _Variable:
        if isinstance(node, ast.Attribute):
            return ".", node.attr
        owners = (each for each in self.above(node) if node.id in self._locals.get(each, ()))
        return next(owners, None), node.id

    def named(self, name: str) -> list[_Variable]:
        return [each for each, uses in self.uses.items() if each[1] == name and uses]

    def place(self, node: Any) -> str:
        return f"{Path(self._path_of(node)).name}:{node.lineno}"

    def is_in_main(self, node: ast.AST) -> bool:
        """No other file can name its variables."""
        return self._path_of(node) == getattr(sys.modules.get("__main__"), "__file__", None)

    def _path_of(self, node: ast.AST) -> str:
        return self._files[[node, *self.above(node)][-1]]

    def _add(self, tree: ast.AST, path: str) -> None:
        self._files[tree] = path
        node: Any
        for node in ast.walk(tree):
            self.parent |= dict.fromkeys(ast.iter_child_nodes(node), node)
            if isinstance(node, ast.expr | ast.stmt):
                span = path, node.lineno, node.end_lineno, node.col_offset, node.end_col_offset
                self.at.setdefault(span, []).append(node)
            if isinstance(node, ast.ClassDef) and not node.bases:
                self.classes.add(node.name)
            if isinstance(node, _FUNCTIONS):
                self.functions[node.name].append(node)
                self._locals[node] = _locals_of(node)


_source_of = functools.lru_cache(16)(_Source)


class _Flow:
    """Follows one value, whatever the order of the statements. Raises _SteersError."""

    def __init__(self, source: _Source, running: set[str], others: set[str], is_bulk: bool) -> None:
        """`others` are files that may read what it stores. A saved tensor may be a cache."""
        self._source, self._running, self._others = source, running, others
        self._may_load = is_bulk and any(_LOADING.match(name) for _, name in source.uses)
        self._done, self._todo = set[Any](), deque[tuple[Any, Any]]()

    def begin(self, nodes: list[ast.AST], by_a_library: bool) -> None:
        for node in nodes:  # A statement stands for the truth of its test.
            self._then(self._reach, getattr(node, "test", node))
            if isinstance(node, ast.Call) and not (by_a_library or self._is_a_plain_method(node)):
                self._call(node, node)  # A function of PyTorch's has read it.
        for variable in list(self._source.uses) if by_a_library else ():
            if self._is_handed_in(variable):
                self._then(self._mark, variable)
        while self._todo:
            step, subject = self._todo.popleft()
            step(subject)

    def _then(self, step: Any, subject: Any) -> None:
        if (step, subject) not in self._done:
            self._done.add((step, subject))
            self._todo.append((step, subject))

    def _reach(self, node: Any) -> None:
        """That expression may have the value, or one that was computed from it."""
        match parent := self._source.parent[node]:
            case _ if isinstance(node, ast.Expr) or isinstance(parent, ast.Expr):
                pass
            case _ if isinstance(getattr(node, "ctx", None), ast.Store):
                self._store(node)
            case ast.Call(func=ast.Attribute(attr=name)) if node is parent.func:
                if name not in _METHODS | _ADDING and name not in self._source.functions:
                    self._call(parent)
                self._then(self._reach, parent)
            case ast.Call():
                if node is not parent.func:
                    self._call(parent, node)
                self._then(self._reach, parent)
            case ast.Assign(targets):
                for each in targets:
                    self._store(each)
            case ast.AugAssign(target) | ast.AnnAssign(target) | ast.NamedExpr(target):
                self._store(target)
                if isinstance(parent, ast.expr):
                    self._then(self._reach, parent)
            case ast.For(target) | ast.comprehension(target):
                self._store(target)
                self._then(self._decide, parent)
            case ast.withitem(optional_vars=target):
                for each in filter(None, [target]):
                    self._store(each)
            case ast.If() | ast.While():
                self._then(self._decide, parent)
            case ast.Return() | ast.Yield() | ast.YieldFrom():
                self._return(parent)
            case ast.Raise() | ast.Assert():
                self._raise(parent)
            case ast.expr() | ast.keyword():
                self._then(self._reach, parent)
                if isinstance(parent, ast.IfExp) and node is parent.test:
                    self._then(self._decide, parent)
                elif isinstance(parent, ast.BoolOp):
                    later = parent.values[parent.values.index(node) + 1 :]
                    self._decide(ast.Tuple(later))
            case _:
                self._steers(node)

    def _decide(self, block: ast.AST) -> None:
        """The value decides whether that runs, or how often."""
        source = self._source
        if isinstance(block, ast.comprehension):
            self._then(self._reach, block := source.parent[block])
        test = getattr(block, "test", None) or getattr(block, "iter", None)
        for node in (n for c in ast.iter_child_nodes(block) if c is not test for n in ast.walk(c)):
            if isinstance(node, ast.Call) and not self._is_a_plain_method(node):
                self._call(node)
            elif isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
                self._store(node)
            elif isinstance(node, ast.Break | ast.Continue):
                loops = (n for n in source.above(node) if isinstance(n, ast.For | ast.While))
                self._then(self._decide, next(loops))
            elif isinstance(node, ast.Return | ast.Yield):
                self._then(self._decide, self._return(node))
            elif isinstance(node, ast.Raise | ast.Assert):
                self._raise(node)

    def _raise(self, node: ast.AST) -> None:
        """It ends the job, unless a `try` lies around it, or around a call of its function."""
        source, places, seen = self._source, [node], set[ast.AST]()
        for each in (above for place in places for above in source.above(place)):
            if isinstance(each, ast.Try) and each.handlers:
                self._then(self._decide, each)
            elif isinstance(each, _FUNCTIONS) and each not in seen:
                seen.add(each)
                places += (use for v in source.named(each.name) for use in source.uses[v])

    def _call(self, call: ast.Call, argument: ast.AST | None = None) -> None:
        """Without an `argument` that has the value, that decides whether the call is made."""
        name = ast.unparse(call.func)
        last = name.rpartition(".")[2]
        is_own = isinstance(call.func, ast.Name) or name.startswith("self.")
        if isinstance(call.func, ast.Attribute):
            is_own |= self._is_only(call.func.value, self._makes_an_own_object)
        if is_own and last in self._source.functions:
            for function in self._source.functions[last]:
                if not argument:
                    self._then(self._decide, function)
                for each in _parameters_for(argument, call, function) if argument else ():
                    self._then(self._mark, (function, each))
        elif isinstance(call.func, ast.Attribute) and last in _ADDING:
            self._put_in(call.func.value)
        else:
            may_come_back = argument and self._may_load and _SAVING.fullmatch(name)
            writes = any(each.arg == "out" for each in call.keywords)
            if (
                may_come_back
                or writes
                or not (_HARMLESS.fullmatch(name) or last in ("format", "join"))
            ):
                self._steers(call)

    def _is_a_plain_method(self, call: ast.Call) -> bool:
        return isinstance(call.func, ast.Attribute) and call.func.attr in _PLAIN_METHODS

    def _store(self, target: ast.AST) -> None:
        match target:
            case ast.Name() | ast.Attribute(ast.Name("self")):
                self._keep_in(target)
            case ast.Tuple(parts) | ast.List(parts):
                for each in parts:
                    self._store(each)
            case ast.Starred(inner):
                self._store(inner)
            case ast.Subscript(container):
                self._put_in(container)
            case _:
                self._steers(target)

    def _put_in(self, container: ast.AST) -> None:
        """Only a container that the script has made itself is known to be no optimizer's."""
        while isinstance(container, ast.Subscript):
            container = container.value
        if not isinstance(container, ast.Name | ast.Attribute):
            self._steers(container)
            return
        if not self._is_only(container, _makes_a_container):
            self._steers(container)
        self._keep_in(container)

    def _keep_in(self, target: ast.Name | ast.Attribute) -> None:
        owner, name = variable = self._source.variable(target)
        is_public = owner == "." or (owner is None and not self._source.is_in_main(target))
        if is_public and any(name in _members_named_in(each) for each in self._others):
            self._steers(target)
        self._then(self._mark, variable)

    def _is_only(self, node: ast.AST, fits: Callable[[Any], bool]) -> bool:
        """Whether it is a variable, and all that is ever assigned to it fits."""
        is_variable = isinstance(node, ast.Name | ast.Attribute)
        uses = self._source.uses[self._source.variable(cast(Any, node))] if is_variable else []
        values = [self._value_of(each) for each in uses if isinstance(each.ctx, ast.Store)]
        return bool(values) and all(map(fits, values))

    def _makes_an_own_object(self, value: Any) -> bool:
        return isinstance(value, ast.Call) and ast.unparse(value.func) in self._source.classes

    def _value_of(self, target: Any) -> Any:
        """What is assigned to it, or None."""
        parent = self._source.parent[target]
        if not isinstance(parent, ast.Tuple):
            return getattr(parent, "value", None)
        parts = getattr(self._value_of(parent), "elts", ())
        return dict(zip(parent.elts, parts, strict=False)).get(target)

    def _return(self, node: ast.AST) -> ast.AST:
        source = self._source
        function: Any = next(each for each in source.above(node) if isinstance(each, _FUNCTIONS))
        callers = source.named(function.name)
        if not (callers or function.name in self._running):
            self._steers(node)
        for each in callers:
            self._then(self._mark, each)
        assert isinstance(function, ast.AST)
        return function

    def _mark(self, variable: _Variable) -> None:
        for each in self._source.uses.get(variable, ()):
            if isinstance(each.ctx, ast.Load):
                self._then(self._reach, each)

    def _is_handed_in(self, variable: _Variable) -> bool:
        owner, name = variable
        is_read = not any(isinstance(each.ctx, ast.Store) for each in self._source.uses[variable])
        return is_read and name in (_KEPT_SCORES if owner == "." else _GIVEN_SCORES)

    def _steers(self, node: ast.AST) -> None:
        raise _SteersError(self._source.place(node))


def _locals_of(function: Any) -> set[str]:
    _, *nodes = ast.walk(function)
    inner = {node for each in nodes if isinstance(each, _FUNCTIONS) for node in ast.walk(each)}
    own = [each for each in nodes if each not in inner]
    names = {each.arg for each in ast.walk(function.args) if isinstance(each, ast.arg)}
    names |= {n.id for n in own if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)}
    declared = (each for each in own if isinstance(each, ast.Global | ast.Nonlocal))
    return names - {name for each in declared for name in each.names}


def _parameters_for(argument: ast.AST, call: ast.Call, function: Any) -> list[str]:
    """Those that may get it."""
    named = [each.arg for each in function.args.args if each.arg != "self"]
    if isinstance(argument, ast.keyword) and argument.arg in named:
        return [str(argument.arg)]
    is_plain = not (function.args.posonlyargs or ast.Starred in map(type, call.args))
    if is_plain and argument in call.args[: len(named)]:
        return [named[call.args.index(argument)]]
    return [each.arg for each in ast.walk(function.args) if isinstance(each, ast.arg)]


def _makes_a_container(value: Any) -> bool:
    if isinstance(value, ast.Call):
        return bool(_MAKERS.fullmatch(ast.unparse(value.func)))
    return isinstance(value, _LITERALS)
