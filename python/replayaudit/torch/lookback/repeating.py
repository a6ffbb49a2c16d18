"""Runs one rank's logged step in this process, as the job ran it. It never updates a weight."""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.distributed.fsdp import FSDPModule

from replayaudit.digest import draw
from replayaudit.torch.capture.transcript import Outcome
from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.history.logged_weights import LoggedWeights
from replayaudit.torch.history.replay_log import scalers_of
from replayaudit.torch.internals import alone, unwatched
from replayaudit.torch.kernels.fingerprint import combine, fingerprints, local
from replayaudit.torch.lookback.answering import Answering, make_unknown
from replayaudit.torch.lookback.posing import Pose
from replayaudit.torch.lookback.reading import AttemptLog, Record
from replayaudit.torch.lookback.team import RanOtherwiseError
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.others import Theirs
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.replay.script import Attributes, Snapshot
from replayaudit.torch.screen.held import Held
from replayaudit.torch.screen.recomputation import Recomputation
from replayaudit.torch.state.training import State, ddp_wrappers, resolved


class Example(NamedTuple):
    """A micro-batch of the script's own first step. Logged arguments are made in its likeness."""

    function: Callable[..., Any]
    batch: Batch


class Repeater:
    def __init__(self, pose: Pose, state: State, runner: Runner) -> None:
        self._pose, self._state, self._runner = pose, state, runner
        self._weights = LoggedWeights(state, pose.replicas)
        self._attributes = Attributes(state.modules, buffers_travel=True)
        self._sharded = [each for each in state.modules if isinstance(each, FSDPModule)]
        self._has_ddp = bool(ddp_wrappers(state.models))
        self._gradient = Gradient(state, Held(), 0)
        self._gradient.repeatable, self._gradient.replaying = False, True
        #: The micro-batches of the script's first step, and the first batch that one of them drew.
        self.examples: list[Example] = []
        self.drawn_example: Batch | None = None
        #: How many micro-batches the step that is being replayed has.
        self.micro_batches = 0
        self._script: Snapshot | None = None
        self._rest: Iterator[dict[str, Any]] = iter(())
        self._tensors: list[Tensor] = []

    def add_example(self, function: Callable[..., Any], call: Any) -> None:
        """Call it just before the script runs that micro-batch."""
        self._script = self._script or Snapshot(self._state, function, Theirs())
        self.examples.append(Example(function, Batch(call, self._state.holders)))

    def compare(self, log: AttemptLog, rank: int, step: int) -> list[str]:
        """Digests of what that rank's replica claimed, and of what this team gets.

        Raises LogError, on all members alike.
        """
        team = self._pose.team
        for keeps_buckets in False, True:
            with team.agreeing():
                # What went to a rank outside the team would never be compared.
                if len(ranks := log.replica_of(rank, step)) != len(team.ranks):
                    raise LogError(f"in step {step}, other ranks exchanged activations than usual")
                shards = log.shards(ranks[team.seat], step, self._weights)
                self._set_state(record := log.record(ranks[team.seat], step), shards)
            claimed, got = self._run(record, shards, keeps_buckets)
            has_other_buckets = self._has_ddp and claimed != got and claimed[:2] == got[:2]
            found = team.gather([claimed.digest(), got.digest(), has_other_buckets])
            *digests, needs_buckets = zip(*found, strict=True)
            if not any(needs_buckets):
                break
        return [f"{draw(*each):016x}" for each in digests]

    def drawn(self) -> Any:
        """What the job's micro-batch drew at this point."""
        logged = next(self._rest, None)
        if not (logged and logged["drawn"] and self.drawn_example):
            raise LogError("the script draws other batches than the job did")
        return self._take_on(logged, self.drawn_example)[0][0]

    def _run(
        self, record: Record, shards: list[Tensor], keeps_buckets: bool
    ) -> tuple[Outcome, Outcome]:
        runner, details, team = self._runner, record.details, self._pose.team
        answering = Answering(self._pose, self._state, self._weights, shards, record, keeps_buckets)
        runner.transcribe, self._gradient.step = lambda: answering, record.step
        learned = Recomputation.unpack(details["recomputation"])
        self.micro_batches = count = sum(not each["drawn"] for each in details["micro-batches"])
        # A framework's last micro-batch is the one that sums the gradients.
        *earlier, last = self.examples
        examples = iter([*(earlier + (earlier[-1:] or [last]) * count)[: count - 1], last])
        self._rest = iter(details["micro-batches"])
        with team.in_step(), runner.recording(self._gradient, recomputation=learned) as run:
            run.recorder.checks_all = details["checks all"]
            for logged in self._rest:
                if logged["drawn"]:
                    raise LogError("the script draws other batches than the job did")
                function, batch = next(examples)
                args, kwargs = self._take_on(logged, batch)
                function(*args, **kwargs)
        run.recorder.resolve()
        runner.end_step()
        answering.seal(run.recorder.claim)
        claimed, got = answering.compared()
        with team.agreeing():
            if claimed != got and (alarm := run.recorder.alarm()):
                problem = f"this replayer raised an alarm in step {record.step}: {alarm}"
                raise RanOtherwiseError(problem)
        return claimed, got

    def _set_state(self, record: Record, shards: list[Tensor]) -> None:
        state, details, self._tensors = self._state, record.details, record.tensors
        assert self._script
        self._script.restore()
        for module in self._sharded:  # It may have kept another step's weights gathered.
            module.reshard()
        self._weights.load([s[at.shard] for s, at in zip(shards, record.places, strict=True)])
        weights = list(state.parameters.values())
        is_comparable = self._weights.are_uncast and self._weights.is_shard_of(record.places)
        own = [local(each) for each in weights if is_comparable]
        if own and combine(resolved(fingerprints(own))) != record.held:
            raise LogError(f"the log's weights are not those that step {record.step} had")
        torch.clear_autocast_cache()
        for weight, frozen, had in zip(
            weights, details["frozen"], details["had gradients"], strict=True
        ):
            if weight.requires_grad == frozen:
                weight.requires_grad_(not frozen)
            if not had:
                weight.grad = None
            elif weight.grad is None:
                weight.grad = torch.zeros_like(weight)
        with unwatched():
            for gradient in (local(each.grad) for each in weights if each.grad is not None):
                make_unknown([gradient]) if details["carries gradients"] else gradient.zero_()
            for scaler, logged in zip(scalers_of(state), details["scales"], strict=False):
                if (scale := alone.scale_of(scaler)) is not None:
                    scale.fill_(logged if isinstance(logged, float) else record.tensors[logged])
        self._attributes.put(self._attributes_in(details["attributes"]), Theirs())

    def _take_on(self, logged: dict[str, Any], like: Batch) -> Any:
        """Sets what a micro-batch began with, and returns its arguments."""
        assert self._script
        for change in self._attributes.in_place_of([], self._attributes_in(logged["changes"])):
            change.redo()
        (call, first), chance = logged["call"], logged["chance"]
        try:
            arguments = like.unpack(call, self._tensors[first:])
        except KeyError as error:
            raise LogError(f"its batch has a {error}, which the script's first one lacks") from None
        names, first = logged["generators"]
        version, words, gauss = chance["python"]
        self._state.set_rng_state(
            {
                "torch": dict(zip(names, self._tensors[first:], strict=False)),
                "python": (version, tuple(words), gauss),
                "numpy": tuple(chance["numpy"]),
            }
        )
        self._script.set_generator_states([_state_in(*each) for each in chance.get("own", ())])
        return arguments

    def _attributes_in(self, kept: list[Any]) -> list[tuple[int, str, Any]]:
        plain, named, first = kept
        pairs = zip(named, self._tensors[first:], strict=False)
        return [*plain, *((place, key, tensor) for (place, key), tensor in pairs)]


def _state_in(kind: str, state: Any) -> tuple[str, Any]:
    if isinstance(state, dict) and "bytes" in state:
        state = torch.frombuffer(bytearray.fromhex(state["bytes"]), dtype=torch.uint8)
    return kind, state
