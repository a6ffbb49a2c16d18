"""Checks that the results of all-reduce and reduce-scatter are the sums of their inputs.

Each rank folds what it sends and what it receives into 4,096 buckets: element i goes into bucket i
mod 4096. Over all ranks, the two must be equal but for rounding. The bound on each bucket is the
worst that rounding can do, so a right sum never fails, and only large errors are seen.

For small ones, each sum has a *twin*: the same collective on negated copies. Rounding treats both
signs alike, so the two results must cancel exactly. An error that a chip makes whatever the values
would cancel too, and shows in a sum whose exact result is known.
"""

import math
from collections.abc import Iterator, Sequence

import torch
import torch.distributed as dist
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.check.fingerprint import Fingerprint, device_kernels, fold_on_host
from replayaudit.torch.internals import group_named, unwatched

_BUCKETS = 4096
#: The most rows that are added up in float32. fingerprint.c and kernels.py have the same number.
_CHUNK_ROWS = 128
#: A sum's group and type, whether each rank gets only a part of it, and how many terms it has.
_Kind = tuple[str, torch.dtype, bool, int]


class Sums:
    """This rank's buckets for one phase of a step.

    They are written in inference mode, since a sum may begin in that mode and end outside it.
    """

    def __init__(self, device: torch.device) -> None:
        self._device = device
        #: By group: what went in less what came out, and the bound on that. Each of a GPU's streams
        #: has a part of its own, since two that add to one part at once lose a term.
        self._balances: dict[str, dict[int, Tensor]] = {}
        #: The kinds of sum of real numbers, and short forms of those that had a twin. Each has
        #: this rank's shape for it, which need not be its peers'.
        self._kinds, self._short_kinds = dict[_Kind, Sequence[int]](), dict[_Kind, Sequence[int]]()
        self.step = 0
        #: A group whose name is in it has an unfinished sum, and so no balance.
        self.left_out = set[str]()
        #: By group: how many elements were wrong, in each sum that was checked exactly.
        self.differences: dict[str, list[Fingerprint]] = {}

    def note_kinds(
        self, group: str, ranks: int, tensors: Sequence[Tensor], split: int, twinned: bool
    ) -> None:
        """Notes which known sums are to be tried. All of the group's ranks must note the same."""
        for tensor in tensors:
            if tensor.is_floating_point() and tensor.numel() and ranks > 1:
                self._kinds[group, tensor.dtype, split > 1, tensor.numel()] = tensor.shape
                if twinned:
                    short = -(-_BUCKETS // ranks) * ranks
                    self._short_kinds[group, tensor.dtype, split > 1, short] = [short]

    def has_kinds(self, group: str) -> bool:
        return any(kind[0] == group for kind in self._kinds)

    def sent(
        self, group: str, ranks: int, tensors: Sequence[Tensor], split: int, sign: int
    ) -> None:
        """Adds terms, each of which is cut into `split` pieces. A `sign` of -1 takes them back."""
        with unwatched(), torch.inference_mode():
            for tensor in tensors:
                total, size = _fold(tensor.detach().reshape(split, -1)).to(self._device)
                # The collective rounds once for each rank, and the two folds once for each row.
                real, terms = tensor.is_floating_point(), tensor.numel() // _BUCKETS + split
                limits = torch.finfo(tensor.dtype if real else torch.float32)
                most = (limits if real else torch.iinfo(tensor.dtype)).max
                rows = min(terms, _CHUNK_ROWS)
                rounding = (ranks + 1) * limits.eps + 2 * rows * torch.finfo(torch.float32).eps
                bound = size * rounding + terms * ranks * limits.tiny
                bound.masked_fill_(~(size < most / 2 / ranks), torch.inf)
                self._balance_of(group).add_(torch.stack([sign * total, bound]))

    def received(
        self, group: str, tensors: Sequence[Tensor], scale: int, share: tuple[int, int] | None
    ) -> None:
        """Subtracts a result, times `scale` to undo an average.

        After an all-reduce all ranks have the same result, so each folds only its `share`, which is
        its index and the number of ranks.
        """
        with unwatched(), torch.inference_mode():
            for tensor in tensors:
                own = tensor.detach().reshape(1, -1)
                if share:
                    length = -(-tensor.numel() // (_BUCKETS * share[1])) * _BUCKETS
                    own = own[:, share[0] * length :][:, :length]
                self._balance_of(group)[0].sub_(_fold(own)[0].to(self._device), alpha=scale)

    def compare(self, group: str, results: Sequence[Tensor], twins: Sequence[Tensor]) -> None:
        """Notes where they do not cancel. What is not finite is left to the bound."""
        with unwatched(), torch.inference_mode():
            for result, twin in zip(results, twins, strict=True):
                if twin.is_cuda:
                    twin.record_stream(torch.cuda.current_stream())
                self._note(group, twin.add_(result.detach()).nan_to_num_(0.0))

    def wrong(self) -> Fingerprint:
        """The number of buckets that exceed their bound. It also completes `differences`.

        All ranks call it. On a GPU it does not wait.
        """
        with unwatched():
            for name, error in self._errors_of_known_sums(self._short_kinds):
                self._note(name, error)
        return self.unbalanced()

    def unbalanced(self) -> Fingerprint:
        """That number alone. All ranks call it."""
        with unwatched():
            return _unbalanced(sum(map(self._total_of, self._balances), self._blank()), None)

    def wrong_in_own_groups(self) -> bool:
        """Whether a sum was wrong in a group that this rank is in.

        All ranks call it, in an inquest.
        """
        with unwatched():
            names = sorted(self._balances)  # so that no two groups wait for each other
            totals = ((group_named(name), self._total_of(name)) for name in names)
            return bool(sum(_unbalanced(each, group) for group, each in totals if group))

    def known_sum_is_wrong(self) -> bool:
        """For a sample: tries every kind of sum at its full length. All ranks call it."""
        with unwatched():
            errors = self._errors_of_known_sums(self._kinds)
            return sum(bool(error.any()) for _, error in errors) > 0

    def _errors_of_known_sums(
        self, kinds: dict[_Kind, Sequence[int]]
    ) -> Iterator[tuple[str, Tensor]]:
        """Repeats each kind of sum on terms of which only one is not 0, so nothing rounds."""
        for (name, dtype, scatters, _), shape in sorted(kinds.items(), key=str):
            if not (group := group_named(name)):
                continue
            size, index = group.size(), group.rank()
            places = torch.arange(97 * size, device=self._device)
            pattern = (1 + places % 97 / 97).to(dtype)
            # A wrong bit of a 0 is rounded away, so each place goes to every rank in turn.
            own = pattern * ((places + self.step) % size == index)
            known, terms = _tiled(pattern, shape), _tiled(own, shape)
            total = terms
            if scatters:
                total = torch.empty_like(known := known.view(size, -1)[index])
                dist.reduce_scatter_tensor(total, terms.view(-1), group=group)
            else:
                dist.all_reduce(total, group=group)
            yield name, total != known

    def _note(self, group: str, error: Tensor) -> None:
        count = error.count_nonzero()
        self.differences.setdefault(group, []).append(int(count) if count.is_cpu else count)

    def _balance_of(self, group: str) -> Tensor:
        parts, stream = self._balances.setdefault(group, {}), internals.raw_stream(self._device)
        if stream not in parts:
            parts[stream] = self._blank()
        return parts[stream]

    def _total_of(self, group: str) -> Tensor:
        parts = () if group in self.left_out else self._balances[group].values()
        return sum(parts, self._blank())

    def _blank(self) -> Tensor:
        return torch.zeros(2, _BUCKETS, dtype=torch.float64, device=self._device)


def _tiled(pattern: Tensor, shape: Sequence[int]) -> Tensor:
    count = math.prod(shape)
    return pattern.repeat(count // len(pattern) + 1)[:count].view(shape)


def _unbalanced(balance: Tensor, group: dist.ProcessGroup | None) -> Tensor:
    dist.all_reduce(balance, group=group)
    excess, bound = balance
    return torch.sum(bound.isfinite() & ~(excess.abs() <= bound))


def _fold(pieces: Tensor) -> Tensor:
    """Each bucket's sum over all pieces, and the sum of its absolute values."""
    folded = pieces.new_zeros(2, _BUCKETS, dtype=torch.float64)
    if pieces.is_cpu and pieces.dtype in (torch.bfloat16, torch.float32):
        for piece in pieces:
            fold_on_host(piece.contiguous(), folded)
        return folded
    if not pieces.is_cpu and pieces.dtype in (torch.bfloat16, torch.float16, torch.float32):
        if pieces.numel():
            device_kernels().fold_buckets(pieces.contiguous(), folded)
        return folded
    rows = pieces.shape[1] // _BUCKETS
    body = pieces[:, : rows * _BUCKETS].unflatten(1, (rows, _BUCKETS))
    most = _CHUNK_ROWS
    # Small pieces go together, and large ones in parts, so that no chunk has too many rows.
    groups = body.split(max(1, most // max(1, rows)))
    chunks = [chunk for group in groups for chunk in group.split(most, 1)]
    for chunk in (*chunks, *pieces[:, None, rows * _BUCKETS :].split(most)):
        wide = chunk.to(torch.promote_types(chunk.dtype, torch.float32), copy=True)
        folded[0, : chunk.shape[2]] += wide.sum((0, 1))
        folded[1, : chunk.shape[2]] += wide.abs_().sum((0, 1))
    return folded
