"""The witnesses die as a one-off is heard. The next job, on other hosts, gets its evidence."""

from datetime import timedelta
from typing import ClassVar

from torch.distributed.fsdp import fully_shard

from .job import Flip, Job, innocents


class KeptEvidenceOnOtherHosts(Job):
    """It starts again from step 0, and no chip of the first job is left."""

    options: ClassVar = {"deadline_s": 15}
    struck, named, exit_code = False, True, 1

    def wrap(self, layers):
        return fully_shard(layers)

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", 5, "train") and not self.struck:
            self.struck = True
            return Flip("mm", 30)
        if self.host in ("h0", "h1", "h3") and (step, during) == (5, "replay"):
            raise SystemExit(self.exit_code)

    def meanwhile(self, file):
        pass

    def check(self, run):
        plain, _ = run.unaudited(), run.train()
        files = list(run.root.glob("run/**/*.call"))
        if not files:
            run.missed_its_aim = True  # a sample killed the witnesses first
            return
        self.meanwhile(files[0])
        ended = run.train("r")
        if self.named and run.named() != ["h2"]:
            yield "the faulty chip alone was not named"
        if self.named and ended != plain:
            yield "healthy chips did not finish the job"
        yield from innocents(run, "h2")


class KeptEvidenceWhileWitnessesHang(KeptEvidenceOnOtherHosts):
    """They leave the loop, but their processes stay. Only the job's own timeout ends that wait."""

    timeout, exit_code = timedelta(seconds=15), None


class KeptEvidenceRots(KeptEvidenceOnOtherHosts):
    named = False

    def meanwhile(self, file):
        held = bytearray(file.read_bytes())
        held[len(held) // 2] ^= 1
        file.write_bytes(held)


class KeptEvidenceMeetsOtherKernels(KeptEvidenceOnOtherHosts):
    """All new hosts round a product differently from the old ones. That proves nothing."""

    named = False

    def fault(self, step, during):
        if self.host[0] == "r" and during != "update":
            return Flip("mm", repeats=True)
        return super().fault(step, during)

    def check(self, run):
        yield from super().check(run)
        if run.named():
            yield "a chip was named by witnesses with other kernels"
