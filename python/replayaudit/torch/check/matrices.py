"""Works out which of the model's matrices were multiplied by kernels that the audit watches.

Convolutions and other libraries' kernels go round the overrides, so they show only as weights for
which no product came. A product seldom reads the weight itself, but a cast or a gathered copy. So
the two are matched by size.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import torch
from torch import Tensor

#: The sides of a matrix, whichever way round it is.
Sides = tuple[int, ...]


class Matrices:
    """Those of one run of a gradient."""

    def __init__(self) -> None:
        #: The shapes of those that do not train.
        self.frozen: Iterable[torch.Size] = ()
        #: The shape of each weight that has had a gradient.
        self._trained: dict[int, torch.Size] = {}
        #: By the size of a matrix: the elements that products read forward and wrote backward,
        #: and the elements of all gradients that came.
        self._read, self._written, self._gradients = Counter[int](), Counter[int](), Counter[int]()
        #: How many more products had the form of a weight's gradient than such gradients came.
        self._spare_gradients = Counter[Sides]()
        #: The number of the backward pass, and in which of them each weight had a gradient.
        self._pass, self._in_backward = 0, False
        self._passes = set[tuple[int, int]]()

    def note_forward(self, right: Tensor) -> None:
        self._pass, self._in_backward = self._pass + self._in_backward, False
        self._read[_size(right.shape)] += right.numel()

    def note_backward(self, left: Tensor, result: Tensor) -> None:
        self._written[_size(result.shape)] += result.numel()
        if left.dim() == 2 and left.stride(-1) != 1:
            self._spare_gradients[_sides(result.shape)] += 1

    def note_gradient(self, weight: int, shape: torch.Size) -> None:
        if shape.numel():
            self._trained[weight], self._in_backward = shape, True
            self._gradients[_size(shape)] += shape.numel()
            self._spare_gradients[_sides(shape)] -= 1
            self._passes.add((weight, self._pass))

    def shares_seen(self) -> tuple[float, float]:
        """The share of the trained matrices whose products came both ways, and that of all.

        A frozen matrix with no product counts as unseen, though it may just have been idle.
        """
        trained = sum(each.numel() for each in self._trained.values())
        seen = trained - self._unseen_trained()
        frozen = [each for each in self.frozen if min(each[-2:]) > 1]
        seen_frozen = sum(each.numel() for each in frozen if self._read[_size(each)])
        everything = trained + sum(each.numel() for each in frozen)
        of_all = (seen + seen_frozen) / everything if everything else 1
        return seen / trained if trained else 1, of_all

    def _unseen_trained(self) -> float:
        by_size = defaultdict[int, list[int]](list)
        for weight, shape in self._trained.items():
            by_size[_size(shape)].append(weight)
        passes = Counter(weight for weight, _ in self._passes)
        spare, unseen = self._spare_gradients.copy(), 0.0
        for size, weights in sorted(by_size.items(), reverse=True):
            shapes = [self._trained[each] for each in weights]
            # One matrix of a stack is enough, since an expert may get no token.
            read = self._read[size] / (size * len(weights))
            written = self._written[size] / (size * sum(passes[each] for each in weights))
            if (seen := min(read, written)) < 1:
                seen += self._take_slices(shapes, spare) / self._gradients[size]
                unseen += max(0, 1 - seen) * sum(each.numel() for each in shapes)
        return unseen

    def _take_slices(self, shapes: list[torch.Size], spare: Counter[Sides]) -> int:
        """The elements of such weights that were multiplied in slices, as by a chunked loss.

        Those are products that share a side with them, and that no whole weight accounts for.
        """
        sides, elements = {side for each in shapes for side in each[-2:]}, 0
        for each in list(+spare):
            if (size := _size(each)) < _size(shapes[0]) and sides.intersection(each):
                elements += min(self._read[size], size * spare.pop(each))
        return elements


def _size(shape: Sequence[int]) -> int:
    return shape[-2] * shape[-1]


def _sides(shape: torch.Size) -> Sides:
    return tuple(sorted(shape))
