"""Gives a restart the run's next batch, if its script draws batches from PyTorch's generator.

DeepSpeed's step begins only with its forward pass, so that batch is drawn before generators.py puts
the state back. To do that earlier would break a script that counts on its own seed: to shuffle
again, or to draw and drop the batches that are done.

So a run counts its draws. If the script draws just as much before its first step as between steps,
that is a batch. A restart then gets that many draws from the run's state, and others from its own.
"""

import contextlib
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.internals import TorchDispatchMode, unwatched

#: How many draws may lie between two steps, and how many tell where in its sequence a generator is.
MAX_DRAWS, PLACE_DRAWS = 1 << 22, 4
#: How many gaps before a run's first steps are counted.
_GAPS = 8


class FirstBatch:
    def __init__(self) -> None:
        #: The draws before each of those steps.
        self.gaps: list[int] = []
        self._since: Tensor | None = _state()
        self._is_counting, self._lending = True, contextlib.ExitStack()

    def begin_step(self) -> None:
        self.stop_lending()
        if self._since is not None:
            self.gaps.append(_distance(self._since, _state()))
            self._since, self._is_counting = None, self._draws > 0 and len(self.gaps) < _GAPS

    def end_step(self) -> None:
        self._since = _state() if self._is_counting else None

    def resume(self, gaps: list[int], saved: Tensor | None, begun: Tensor | None) -> None:
        """Takes the run's `gaps`, and its states as it `saved` and as the next step had `begun`."""
        self.gaps, self._since, self._is_counting = gaps, None, False
        if saved is not None and self._draws > 0:
            # An evaluation may have drawn in between, which a restart skips.
            skipped = 0 if begun is None else _distance(saved, begun) - self._draws
            if skipped >= 0 and len(gaps) > 1:
                self._lending.callback((loan := _Loan(after(saved, skipped), self._draws)).settle)
                self._lending.enter_context(loan)

    def stop_lending(self) -> None:
        self._lending.close()

    @property
    def _draws(self) -> int:
        return draws_of_a_batch(self.gaps)


def draws_of_a_batch(gaps: list[int]) -> int:
    """It is 0 if the script draws otherwise."""
    return gaps[0] if gaps and gaps[0] == min(gaps) else 0


class _Loan(TorchDispatchMode):
    """Within it, the first `draws` come from `state`.

    Between calls the generator is where the script's own draws would have left it. The loan ends if
    the script draws more, or sets the generator itself.
    """

    def __init__(self, state: Tensor, draws: int) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._lent, self._left, self._own = state, draws, _state()

    def __torch_dispatch__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        draws = torch.Tag.nondeterministic_seeded in getattr(func, "tags", ())
        if draws and self._left >= 0 and self._is_untouched():
            torch.set_rng_state(self._lent)
            result = func(*args, **kwargs or {})
            if 0 <= (used := _distance(self._lent, _state())) <= self._left:
                self._lent, self._left = _state(), self._left - used
                self._own = after(self._own, used)
                torch.set_rng_state(self._own)
                return result
            self._left = -1
            torch.set_rng_state(self._own)
        return func(*args, **kwargs or {})

    def settle(self) -> None:
        """Leaves a script that has drawn just its batch where the run was then."""
        if not self._left and self._is_untouched():
            torch.set_rng_state(self._lent)

    def _is_untouched(self) -> bool:
        return words(_state(), PLACE_DRAWS) == words(self._own, PLACE_DRAWS)


def words(state: Tensor, count: int) -> bytes:
    """What a generator of PyTorch's for the CPU will give next, with four bytes for each draw."""
    return _draw(torch.Generator().set_state(state), count)


def _draw(generator: torch.Generator, count: int) -> bytes:
    with unwatched():
        drawn = torch.empty(count, dtype=torch.int32, device="cpu")
        return drawn.random_(generator=generator).numpy().tobytes()


def after(state: Tensor, draws: int) -> Tensor:
    _draw(generator := torch.Generator().set_state(state), draws)
    return generator.get_state()


def _distance(earlier: Tensor, later: Tensor) -> int:
    """How many draws lead from one to the other, or -1."""
    place = words(later, PLACE_DRAWS)
    for count in PLACE_DRAWS, 1 << 12, MAX_DRAWS:
        if (found := words(earlier, count).find(place)) >= 0:
            break
    return found // 4


def _state() -> Tensor:
    with unwatched():
        return torch.get_rng_state()
