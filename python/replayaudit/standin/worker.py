"""Runs one chip of the exact workload: it builds the model, joins the others, and trains."""

import hashlib
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from replayaudit import Chip, PeerLostError, RunFolder, Settings, StoppedError
from replayaudit.exact import Audit
from replayaudit.standin import links
from replayaudit.standin.config import Config
from replayaudit.standin.exchange import Butterfly, Meanwhile
from replayaudit.standin.injector import Injector
from replayaudit.standin.model import Model
from replayaudit.standin.unaudited import Unaudited

if TYPE_CHECKING:
    from replayaudit.standin.gloo import Gloo

FINISHED, BAD_INPUT, STOPPED, PEER_LOST = 0, 2, 3, 4
#: Rejoins in a row with no step between them. More means that something else is wrong.
MAX_FRUITLESS_REJOINS = 100
#: A product of this many terms takes about a millisecond, which is long beside a tally's hop.
COARSE_TERMS = 1 << 25

_ON_ERROR: dict[str, Literal["stop", "continue", "repair"]] = {
    "replace_and_resume": "stop",
    "continue": "continue",
    "repair": "repair",
}

#: One line of what a worker prints; see scenarios/README.md.
Line = dict[str, Any]


@dataclass(frozen=True, kw_only=True)
class Host:
    """Where and how this host takes part; see scenarios/README.md."""

    name: str
    slot: int
    coordinator: links.Address
    spool: Path
    service: str = ""
    resume: Path | None = None
    faults: Path | None = None
    settle: bool = False


class BaseWorker:
    """A chip's place in a job, and the lines that it prints. Both workloads build on it."""

    def __init__(
        self, config: Config, host: Host, index: int, output: Callable[[Line], None]
    ) -> None:
        self.config, self.host, self._output = config, host, output
        name = f"{host.name}w{index}"
        self.chip = Chip(host=host.name, name=name, serial=f"{config.fleet}/{name}")
        self.rank = host.slot * config.workers_per_host + index
        self._attempt, self._due = 0, 0.0
        self._began: tuple[float, float] | None = None

    def tell(self, kind: str, fields: dict[str, Any]) -> None:
        if kind == "attempt":
            self._attempt = fields["attempt"]
        line = {"kind": kind, "run": self.config.id, "attempt": self._attempt}
        self._output({**line, "chip": self.chip.name, "time": time.time(), **fields})

    def injected(self, **fields: Any) -> None:
        self.tell("injected", fields)

    def stopped(self, step: int, stop: StoppedError) -> None:
        said = {"reason": str(stop), "advice": " ".join(getattr(stop, "__notes__", []))}
        self.tell("stopped", {"step": step, "convicted": stop.convicted, **said})

    def keep_pace(self) -> None:
        """Sleeps as needed to keep to `max_steps_per_s`. Call it before each step."""
        self._began = self._began or (time.monotonic(), time.process_time())
        if (early_s := self._due - time.monotonic()) > 0:
            time.sleep(early_s)
        self._due = max(self._due, time.monotonic() - 0.002) + 1 / self.config.max_steps_per_s

    def finished(self, sha256: Callable[[], str]) -> None:
        now = time.monotonic(), time.process_time()
        wall_s, cpu_s = (end - start for end, start in zip(now, self._began or now, strict=True))
        result = {"sha256": sha256(), "wall_s": wall_s, "cpu_s": cpu_s}
        if self.rank == 0:
            self.tell("finished", {"step": self.config.steps, **result})

    def settings(self) -> Settings:
        config, host = self.config, self.host
        usual_share = 0.05 if config.audit == "replay" else 0.0
        return Settings(
            run=config.id,
            folder=Path(config.folder),
            spool=host.spool,
            service=host.service,
            listen_host=links.own_address(host.coordinator),
            replay_share=usual_share if config.replay_share is None else config.replay_share,
            on_error=_ON_ERROR[config.on_named],
            checkpoint_every=config.checkpoint_every,
            checkpoint_keep=config.checkpoint_keep,
            honour_pin=config.retention == "honour_pin",
            rescue=config.rescue,
        )


class Worker(BaseWorker):
    def __init__(
        self, config: Config, host: Host, index: int, output: Callable[[Line], None]
    ) -> None:
        super().__init__(config, host, index, output)
        name, faults = self.chip.name, host.faults
        injector = Injector(faults, name, host.name, self.injected) if faults else None
        self._model = Model(config, RunFolder(config.folder).key(), injector)
        audited = config.audit != "off"
        meanwhile = Meanwhile(self._model.work_ahead, config.rows * config.width**2 >= COARSE_TERMS)
        self._group: Butterfly | Gloo
        if config.exchange == "torch":
            from replayaudit.standin import gloo  # PyTorch is optional

            self._group = gloo.Gloo(
                host.coordinator, self.rank, config.chips, injector, audited, meanwhile
            )
        else:
            place = host.coordinator, config.id, self.rank, config.chips
            self._group = Butterfly(*place, injector, audited, meanwhile, self._may_form)
        self._trainer: Audit | Unaudited
        if config.audit == "off":
            self._trainer = Unaudited(self._model, config, host.resume, self.tell)
        else:
            self._trainer = Audit(self._model, self.chip, self.settings(), host.resume, self.tell)

    def run(self) -> int:
        """Trains, and returns the exit code."""
        config = self.config
        may_rejoin = config.on_worker_loss == "rejoin" and config.audit != "off"
        may_rejoin &= not config.uses_torch
        fruitless = 0
        while fruitless < MAX_FRUITLESS_REJOINS:
            before = self._trainer.lineage.step
            try:
                if not self._may_form():
                    break
                self._group.form()
                if self.host.settle and isinstance(self._trainer, Audit):
                    return self._settle(self._trainer)
                self._trainer.join(self._group)
                self._train()
                return FINISHED
            except StoppedError as stop:
                self.stopped(self._trainer.lineage.step + 1, stop)
                return STOPPED
            except PeerLostError as error:
                print(f"{self.chip.name}: {error}", file=sys.stderr)
                if not may_rejoin:
                    break
                fruitless = fruitless + 1 if self._trainer.lineage.step == before else 0
            finally:
                self._trainer.leave()
                self._group.close()
        return PEER_LOST

    def _may_form(self) -> bool:
        return not isinstance(self._trainer, Audit) or self._trainer.may_rejoin()

    def _settle(self, audit: Audit) -> int:
        still_open = audit.settle(self._group)
        if self.rank == 0:
            chips = sorted({claim.chip.name for claim in still_open if not claim.replay})
            self.tell("settled", {"step": audit.lineage.step, "still_open": chips})
        return FINISHED

    def _train(self) -> None:
        trainer = self._trainer
        while trainer.lineage.step < self.config.steps:
            self.keep_pace()
            trainer.step()
            if self.rank == 0:
                self.tell("step", {"step": trainer.lineage.step, "loss": self._model.loss})
        if self.rank == 0:
            self.finished(self._sha256)
        trainer.finish()

    def _sha256(self) -> str:
        state = hashlib.sha256()
        for array in self._model.state().values():
            state.update(array.data)
        return state.hexdigest()
