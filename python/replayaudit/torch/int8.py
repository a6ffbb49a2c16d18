"""Converts a model's linear layers to int8 matrix products, forward and backward.

An integer product has exactly one right answer, so another chip can check it cheaply without
computing it again. That makes the grade `clean` affordable. See docs/int8.md.

    int8.convert(model)  # before DDP, FSDP2 or torch.compile

The parameters, their names and the optimizer stay as they are. Inputs and weights are quantised by
ordinary operators in each pass, and nothing is kept from one pass to the next.
"""

import functools
from collections.abc import Collection, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor, Partial, Placement, Replicate, Shard
from torch.nn import functional

__all__ = ["KEPT_IN_FLOAT", "Int8Linear", "convert", "grouped_linear", "linear"]

#: What `convert` skips by default: the output head and the routers of experts. They are a small
#: share of the work, and sensitive to rounding.
KEPT_IN_FLOAT = ("lm_head", "gate", "router")

_LARGEST = 127
#: No sum of this many terms overflows 32 bits. A longer product is cut into several.
_LONGEST_SUM = 1 << 16
#: CUDA takes more than 16 rows, and only multiples of 8 for the other two sizes.
_FEWEST_ROWS, _MULTIPLE = 17, 8


def convert(
    model: nn.Module, skip: Collection[str] = KEPT_IN_FLOAT, *, rotate: bool = False
) -> None:
    """Changes every `nn.Linear` in a model, and the experts of a `transformers` model, in place.

    Call it before wrapping the model in DDP, FSDP2 or `torch.compile`.

    Args:
        model: The model to change.
        skip: Modules to leave in floating point, by their full name or by its last part.
        rotate: Apply a Hadamard rotation before quantising. It spreads outliers over their
            neighbours, so that rounding loses less, but it is slower.

    Raises:
        ValueError: If the model has nothing to convert.
    """
    converted = 0
    for name, module in model.named_modules():
        if name in skip or name.rpartition(".")[2] in skip:
            continue
        if type(module) in (nn.Linear, Int8Linear):
            module.__class__ = Int8Linear
        elif hasattr(module, "down_proj") and hasattr(module, "is_transposed"):
            module.forward = functools.partial(_experts_forward, module)
        else:
            continue
        vars(module)["int8_rotates"] = rotate
        converted += 1
    if not converted:
        raise ValueError("the model has no nn.Linear and no experts to convert to int8")


class Int8Linear(nn.Linear):
    """An `nn.Linear` that multiplies in int8. `convert` turns existing layers into it."""

    int8_rotates = False

    def forward(self, input: Tensor) -> Tensor:
        """Applies the layer.

        Args:
            input: A tensor whose last dimension is `in_features`.

        Returns:
            A tensor whose last dimension is `out_features`.
        """
        return linear(input, self.weight, self.bias, self.int8_rotates)


def linear(
    input: Tensor, weight: Tensor, bias: Tensor | None = None, rotate: bool = False
) -> Tensor:
    """Does `torch.nn.functional.linear` with int8 products, in the backward pass too.

    Args:
        input: A floating-point tensor of shape `(..., in_features)`.
        weight: A matrix of shape `(out_features, in_features)`. It may be a DTensor that is sharded
            by rows or by columns.
        bias: A vector to add, in floating point.
        rotate: As for `convert`.

    Returns:
        A tensor of shape `(..., out_features)`, in the dtype of `input`, or that of autocast.

    Raises:
        ValueError: If `weight` is sharded in another way.
    """
    if not input.numel():
        return functional.linear(input, weight, bias)
    output = (_split_linear if isinstance(weight, DTensor) else _whole_linear)(
        input, weight, rotate
    )
    return output if bias is None else output + bias.to(output.dtype)


def grouped_linear(
    rows: Tensor, weights: Tensor, counts: Sequence[int], rotate: bool = False
) -> Tensor:
    """Applies a different int8 `linear` to each group of rows, as a mixture of experts does.

    Args:
        rows: A matrix of shape `(tokens, in_features)`, sorted by group.
        weights: One matrix for each group, of shape `(groups, out_features, in_features)`.
        counts: The number of rows in each group.
        rotate: As for `convert`.

    Returns:
        A matrix of shape `(tokens, out_features)`.
    """
    groups = zip(torch.split(rows, list(counts)), weights.unbind(), strict=True)
    return torch.cat([linear(group, weight, rotate=rotate) for group, weight in groups])


def _whole_linear(input: Tensor, weight: Tensor, rotate: bool) -> Tensor:
    device = input.device.type
    dtype = torch.get_autocast_dtype(device) if torch.is_autocast_enabled(device) else input.dtype
    if rotate:
        input, weight = _rotate(input), _rotate(weight)
    rows: Tensor = _Linear.apply(input.reshape(-1, input.shape[-1]), weight, dtype)
    return rows.view(*input.shape[:-1], weight.shape[0])


def _split_linear(input: Any, weight: Any, rotate: bool) -> Tensor:
    """Under tensor parallelism, each rank rounds and multiplies its own part."""
    mesh, by_features = weight.device_mesh, Shard(input.dim() - 1)
    taken: Placement
    gradient: Placement
    given: Placement
    if weight.placements == (Shard(0),):
        taken, gradient, given = Replicate(), Partial(), by_features
    elif weight.placements == (Shard(1),):
        taken, gradient, given = by_features, by_features, Partial()
    else:
        raise ValueError(f"an int8 weight is split by rows or by columns, not {weight.placements}")
    mine = input.redistribute(mesh, [taken]).to_local(grad_placements=[gradient])
    output = _whole_linear(mine, weight.to_local(), rotate)
    whole = torch.empty(*input.shape[:-1], weight.shape[0], device="meta")
    return DTensor.from_local(output, mesh, [given], shape=whole.shape, stride=whole.stride())


class _Linear(torch.autograd.Function):
    """Quantises the input and the weight once, and reuses them in the backward pass.

    Each has one scale for each row. The backward products sum over those rows, so their scales
    cannot be factored out. They are multiplied into the gradient instead, before it is quantised.
    """

    @staticmethod
    def forward(context: Any, rows: Tensor, weight: Tensor, dtype: torch.dtype) -> Tensor:
        x, token_scales = _round(rows, along=1)
        w, weight_scales = _round(weight, along=1)
        context.save_for_backward(x, token_scales, w, weight_scales)
        context.dtypes = rows.dtype, weight.dtype
        return (_multiply(x, w.T) * token_scales * weight_scales.T).to(dtype)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, Tensor | None, None]:
        x, token_scales, w, weight_scales = context.saved_tensors
        for_rows = for_weight = None
        if context.needs_input_grad[0]:
            g, scales = _round(gradient * weight_scales.T, along=1)
            for_rows = (_multiply(g, w) * scales).to(context.dtypes[0])
        if context.needs_input_grad[1]:
            g, scales = _round(gradient * token_scales, along=0)
            for_weight = (_multiply(g.T, x) * scales.T).to(context.dtypes[1])
        return for_rows, for_weight, None


def _rotate(values: Tensor) -> Tensor:
    """Multiplies each 16 features by a Hadamard matrix. Doing so to both operands cancels out."""
    places = torch.arange(16, device=values.device)
    shared = places[:, None] & places
    odd = (shared ^ shared >> 1 ^ shared >> 2 ^ shared >> 3) & 1
    if padding := -values.shape[-1] % 16:
        values = functional.pad(values, (0, padding))
    with torch.autocast(values.device.type, enabled=False):
        return (values.float().reshape(*values.shape[:-1], -1, 16) @ (0.25 - odd / 2)).flatten(-2)


def _round(values: Tensor, along: int) -> tuple[Tensor, Tensor]:
    """Quantises to int8, and returns the float32 scales too.

    A NaN or an infinity shows in its scale.
    """
    largest = values.abs().amax(along, keepdim=True).float().clamp(min=1e-30)
    return (values * (_LARGEST / largest)).round().to(torch.int8), largest / _LARGEST


def _multiply(a: Tensor, b: Tensor) -> Tensor:
    """`a @ b` for int8 matrices of any size."""
    (rows, inner), columns = a.shape, b.shape[1]
    if inner > _LONGEST_SUM:
        half = inner // 2 // _MULTIPLE * _MULTIPLE
        return _multiply(a[:, :half], b[:half]).float() + _multiply(a[:, half:], b[half:])
    more_rows = max(0, _FEWEST_ROWS - rows)
    if more_rows or inner % _MULTIPLE or columns % _MULTIPLE:
        a = functional.pad(a, (0, -inner % _MULTIPLE, 0, more_rows))
        b = functional.pad(b, (0, -columns % _MULTIPLE, 0, -inner % _MULTIPLE))
        return _multiply(a, b)[:rows, :columns]
    if not a.is_cpu:  # cuBLAS takes the left operand by rows, and the right one by columns.
        return torch._int_mm(a.contiguous(), b.T.contiguous().T)
    if _cpu_saturates():  # The same bits, from two products whose right operands are small enough.
        return 2 * torch._int_mm(a, b >> 1) + torch._int_mm(a, b & 1)
    return torch._int_mm(a, b)


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _cpu_saturates() -> bool:
    """Without VNNI, oneDNN adds pairs of terms in 16 bits, and silently clips them."""
    return _probe()


@functools.cache
def _probe() -> bool:
    """Tries a product that would be clipped.

    It must not run at import, since a process that has started OpenMP's threads hangs if it forks.
    """
    with torch._C._DisableTorchDispatch():
        full = torch.full((64, 64), _LARGEST, dtype=torch.int8, device="cpu")
        return bool((torch._int_mm(full, full) != 64 * _LARGEST**2).any())


@torch.compiler.disable  # type: ignore[untyped-decorator]  # its shapes change with each batch
def _experts_forward(
    experts: Any, hidden_states: Tensor, top_k_index: Tensor, top_k_weights: Tensor
) -> Tensor:
    """The `forward` for classes with `use_experts_implementation`, of `transformers`."""
    expert_of_row, order = top_k_index.flatten().sort(stable=True)
    counts = expert_of_row.bincount(minlength=len(experts.down_proj)).tolist()

    def project(rows: Tensor, name: str) -> Tensor:
        weights = getattr(experts, name)
        weights = weights.mT if experts.is_transposed else weights
        output = grouped_linear(rows, weights, counts, experts.int8_rotates)
        if experts.has_bias:
            output = output + getattr(experts, f"{name}_bias")[expert_of_row]
        return output

    rows: Tensor = hidden_states[order // top_k_index.shape[-1]]
    if experts.has_gate:
        rows = experts._apply_gate(project(rows, "gate_up_proj"))
    else:
        rows = experts.act_fn(project(rows, "up_proj"))
    rows = project(rows, "down_proj")
    if getattr(experts, "has_post_expert_norm", False):
        rows = experts._apply_post_expert_norm(rows, expert_of_row)
    rows = rows[order.argsort()].unflatten(0, top_k_index.shape)
    return (rows * top_k_weights[..., None]).sum(1).to(hidden_states.dtype)
