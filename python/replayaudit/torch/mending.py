"""Repairs a step that a convicted chip gets wrong every time, with its witnesses' results.

No other chip holds its shard, so it must still run the step. But for each operator that it gets
wrong it is handed what two witnesses made of the very same inputs, before anything reads its own.
"""

import contextlib
import json
from collections.abc import Collection
from typing import Any

import torch
from torch import Tensor
from torch._ops import OpOverload
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from replayaudit.crew import Crew
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Hearing, Work
from replayaudit.torch.checkpoint.state import resolved
from replayaudit.torch.kernels import outputs_of
from replayaudit.torch.prints import careful, combine, fingerprint, overwrite, packed
from replayaudit.torch.replaying import CRASHES, Beneath, Player
from replayaudit.torch.tape import Chance, Tape, generator_of, play, roles, run_operator, state_of

#: Each costs an inquest. A chip that gets more operators wrong than this is not worth keeping.
MAX_MENDS = 4

_FAKE = torch._C._TorchDispatchModeKey.FAKE  # DTensor is working out a shape


class Mends(TorchDispatchMode):
    """It lies beneath the screen and the tape, so a mended run is checked like any other."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        #: The bytes of the right outputs, by operator and then by all that it was given.
        self.results: dict[str, dict[str, bytes]] = {}

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs, right = kwargs or {}, None
        if str(func) in self.results and not torch._C._get_dispatch_mode(_FAKE):
            generator = generator_of(func, args, kwargs)
            inputs = _inputs(func, args, kwargs, [state_of(generator)] if generator else [])
            right = self.results[str(func)].get(inputs)
        result = func(*args, **kwargs)
        if right:
            overwrite(outputs_of(func, args, kwargs, result), right)
        return result


def mend(
    player: Player, beneath: Beneath, mends: Mends, tape: Tape, convicted: Collection[str]
) -> bool:
    """A collective. Mends the first wrong operator on each convicted chip's thorough tape.

    Returns whether any chip had one.
    """
    crew, board, mine = player.crew, player.crew.board, b""
    if crew.chip.serial in convicted:
        work = crew.work(Work.gradient, player.offer(tape, []), crew.rank)
        board.post(f"prints/{work.inputs}", json.dumps(tape.prints).encode())
        claim = Claim(work=work, fingerprint=str(combine(tape.prints)))
        mine = Hearing(claims=[claim]).SerializeToString()
    mended = False
    for claim in Hearing.FromString(board.meet(mine)).claims:
        work, witnesses = claim.work, _witnesses(crew, claim.work.rank)
        key = f"mend/{work.rank}/{claim.fingerprint}"
        if crew.rank in witnesses:
            with careful(), beneath(work.step, "replay"):
                board.post(key, _first_wrong_operator(player, work))
        if crew.rank == work.rank and len(witnesses) == 2:
            first, second = (board.fetch(rank, key) for rank in witnesses)
            if mended := bool(first) and first == second:
                name, inputs, right = first.split(b" ", 2)
                mends.results.setdefault(name.decode(), {})[inputs.decode()] = right
    return bool(crew.tally.take(mended=mended)["mended"])


def _witnesses(crew: Crew, accused: int) -> list[int]:
    chips, by_host = crew.roster.chips, dict[str, int]()
    for rank in crew.roster.spread:
        chip = chips[rank]
        if chip.host != chips[accused].host and chip.serial not in crew.named:
            by_host.setdefault(chip.host, rank)
        if len(by_host) == 2:
            break
    return list(by_host.values())


def _first_wrong_operator(player: Player, work: Work) -> bytes:
    """Its name, a digest of its inputs, and this chip's outputs. Empty if there is none."""
    program, leaf, _ = player.fetch(work)
    claimed = json.loads(player.crew.board.fetch(work.rank, f"prints/{work.inputs}"))
    probes = [i for i, each in enumerate(program) if each[0] == "probe"]
    found, calls = b"", 0

    def run(func: OpOverload, args: Any, kwargs: Any, chance: Chance) -> Any:
        nonlocal calls, found
        if calls := calls - 1:
            return run_operator(func, args, kwargs, chance)
        inputs = _inputs(func, args, kwargs, [chance[1]] if chance else [])
        result = run_operator(func, args, kwargs, chance)
        found = f"{func} {inputs} ".encode() + packed(outputs_of(func, args, kwargs, result))
        return result

    with contextlib.suppress(*CRASHES):
        seen = zip(probes, resolved(play(program, leaf)), claimed, strict=True)
        end = next((place for place, mine, theirs in seen if mine != theirs), 0)
        calls = sum(each[0] == "call" for each in program[:end])
        play(program[:end], leaf, run)
    return found


def _inputs(func: OpOverload, args: Any, kwargs: dict[str, Any], drawn: list[Tensor]) -> str:
    """A digest of all that an operator's result depends on."""
    read = [*roles(func, args, kwargs)[0], *drawn]
    given = [_form(each) for each in tree_leaves([args, sorted(kwargs.items())])]
    return digest(repr(given), combine(resolved([fingerprint(each) for each in read]))).hex()


def _form(value: Any) -> object:
    if isinstance(value, Tensor):
        return value.dtype, value.shape, value.stride()
    return value.type if isinstance(value, torch.device) else value
