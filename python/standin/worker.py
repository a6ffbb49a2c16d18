"""One chip of the stand-in: it builds the model, joins the others, and trains to the last step."""

import hashlib
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from replayaudit import Audit, Chip, PeerLostError, RunFolder, Settings, StoppedError
from standin import links
from standin.config import Config
from standin.exchange import Butterfly
from standin.injector import Injector
from standin.model import Model
from standin.unaudited import Unaudited

FINISHED, BAD_INPUT, STOPPED, PEER_LOST = 0, 2, 3, 4
#: Rejoins in a row with no step between them. More means that something else is wrong.
MAX_FRUITLESS_REJOINS = 100

_ON_ERROR: dict[str, Literal["stop", "continue", "repair"]] = {
    "replace_and_resume": "stop",
    "continue": "continue",
    "repair": "repair",
}

#: One line of what a worker prints; see docs/standin.md.
Line = dict[str, Any]


@dataclass(frozen=True, kw_only=True)
class Host:
    """Where and how this host takes part; see docs/standin.md."""

    name: str
    slot: int
    coordinator: links.Address
    spool: Path
    service: str = ""
    resume: Path | None = None
    faults: Path | None = None


class Worker:
    def __init__(
        self, config: Config, host: Host, index: int, output: Callable[[Line], None]
    ) -> None:
        self._config, self._host, self._output = config, host, output
        self._name = f"{host.name}w{index}"
        self._rank = host.slot * config.workers_per_host + index
        self._attempt = 0
        self._began: tuple[float, float] | None = None

        def injected(**fields: Any) -> None:
            self.tell("injected", fields)

        injector = Injector(host.faults, self._name, host.name, injected) if host.faults else None
        self._model = Model(config, RunFolder(config.folder).key(), injector)
        self._group = Butterfly(host.coordinator, config.id, self._rank, config.chips, injector)
        self._trainer: Audit | Unaudited
        if config.audit == "off":
            self._trainer = Unaudited(self._model, config, host.resume, self.tell)
        else:
            serial = f"{config.fleet or config.id}/{self._name}"
            chip = Chip(host=host.name, name=self._name, serial=serial)
            self._trainer = Audit(self._model, chip, self._settings(), host.resume, self.tell)

    def run(self) -> int:
        """Trains, and returns the exit code."""
        may_rejoin = self._config.on_worker_loss == "rejoin" and self._config.audit != "off"
        fruitless = 0
        while fruitless < MAX_FRUITLESS_REJOINS:
            before = self._trainer.lineage.step
            try:
                self._group.form()
                self._trainer.join(self._group)
                self._train()
                return FINISHED
            except StoppedError as stop:
                step = self._trainer.lineage.step + 1
                self.tell(
                    "stopped", {"step": step, "convicted": stop.convicted, "reason": str(stop)}
                )
                return STOPPED
            except PeerLostError as error:
                print(f"{self._name}: {error}", file=sys.stderr)
                if not may_rejoin:
                    break
                fruitless = fruitless + 1 if self._trainer.lineage.step == before else 0
            finally:
                self._trainer.leave()
                self._group.close()
        return PEER_LOST

    def tell(self, kind: str, fields: dict[str, Any]) -> None:
        if kind == "attempt":
            self._attempt = fields["attempt"]
        line = {"kind": kind, "run": self._config.id, "attempt": self._attempt, "chip": self._name}
        self._output({**line, "time": time.time(), **fields})

    def _train(self) -> None:
        config, trainer = self._config, self._trainer
        self._began = self._began or (time.monotonic(), time.process_time())
        due = time.monotonic()
        while trainer.lineage.step < config.steps:
            if (early_s := due - time.monotonic()) > 0:
                time.sleep(early_s)
            due = max(due, time.monotonic() - 0.002) + 1 / config.max_steps_per_s
            trainer.step()
            if self._rank == 0:
                self.tell("step", {"step": trainer.lineage.step, "loss": self._model.loss})
        if self._rank == 0:
            wall_s, cpu_s = time.monotonic() - self._began[0], time.process_time() - self._began[1]
            state = hashlib.sha256()
            for array in self._model.state().values():
                state.update(array.data)
            result = {"sha256": state.hexdigest(), "wall_s": wall_s, "cpu_s": cpu_s}
            self.tell("finished", {"step": config.steps, **result})
        trainer.finish()

    def _settings(self) -> Settings:
        config, host = self._config, self._host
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
