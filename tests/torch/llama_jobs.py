"""Runs the stand-in's Llama on real processes, and asks a real service about it."""

import json
import os
import uuid

from replayaudit import PeerLostError
from replayaudit.digest import draw
from replayaudit.standin.config import Config
from replayaudit.standin.llama_worker import LlamaWorker
from replayaudit.standin.local import Record
from replayaudit.standin.worker import FINISHED, Host
from tests.support.ranks import on_ranks

PARALLEL = ["ddp", "fsdp", "hsdp", "tp", "pp"]


def chip(rank, coordinator, config, spools, faults, mortal, resume, verify):
    os.environ["REPLAYAUDIT_VERIFY"] = str(verify or "")
    slot, index = divmod(rank, config.workers_per_host)
    name, lines = f"{'v' if verify else 'h'}{slot}", []
    host = Host(
        name=name,
        slot=slot,
        coordinator=coordinator,
        spool=spools / name,
        resume=resume,
        faults=faults,
    )

    def output(line):
        lines.append(line)
        if mortal and line["kind"] == "replay_started":
            raise PeerLostError("as if the job had been killed")

    try:
        return LlamaWorker(config, host, index, output).run(), lines
    except SystemExit as proved:
        return proved.code, lines


class Job:
    def __init__(self, root, service, parallel, **keys):
        self.root, self.service, self.run = root, service, uuid.uuid4().hex
        self.keys = {
            **{"id": self.run, "workload": "llama", "parallel": parallel, "layers": 1, "steps": 4},
            **{"hosts": 4 if parallel == "hsdp" else 3, "micro_batches": 2, "checkpoint_every": 2},
            **{"features": ["dropout", "grad_clip"], "folder": str(root / "run"), **keys},
        }

    def train(self, *corruptions, resume=None, verify=None, mortal=False, **keys):
        config, faults = Config(**self.keys | keys), self.root / f"{uuid.uuid4().hex}.json"
        faults.write_text(json.dumps({"corruptions": corruptions}))
        paths = [name and self.root / "run" / name for name in (resume, verify)]
        results = on_ranks(config.chips, chip, config, self.root / "spools", faults, mortal, *paths)
        if config.audit != "off":
            self.service.catch_up(self.root / "spools")
        lines = [line for _, printed in results for line in printed]
        record = Record({code for code, _ in results}, lines)
        assert {line["id"] for line in record.of("injected")} == {c["id"] for c in corruptions}
        return record

    def unaudited(self):
        return final(self.train(audit="off", folder=str(self.root / "off")))

    @property
    def named(self):
        return self.service.named(self.run)

    @property
    def suspects(self):
        (run,) = json.loads(self.service.command("status", self.run, "--json").stdout)["runs"]
        return {chip["name"] for case in run.get("unresolved", ()) for chip in case["suspects"]}

    @property
    def dissent_suspects(self):
        return self.service.dissent_suspects(self.run)

    @property
    def grades(self):
        return self.service.grades(self.run)


def fault(chip, step, **how):
    return {"id": chip, "chips": [chip], "steps": [step], **how}


def spare_from_samples(job, step):
    """Gives the run a key whose sample leaves this step alone."""
    keys = (bytes([n]) * 16 for n in range(256))
    (job.root / "run").mkdir()
    (job.root / "run" / "key").write_bytes(
        next(key for key in keys if draw(key, "sample", 0) % 100 != step)
    )


def final(record):
    assert record.codes == {FINISHED}
    return record.of("finished")[0]["sha256"]
