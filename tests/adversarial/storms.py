"""fuzz.py with half the job wrong in one step, and meetings so small that it takes several
sittings: storms.py FIRST LAST. Every such chip raises its own alarm, so none may go unnamed."""

import sys
import tempfile
from pathlib import Path
from unittest import mock

import combine
import draw
import fuzz

from replayaudit.replay import witnesses

SITTING_BYTES = 1500
OUTPUTS = ["input", "activation", "nonlinearity", "weight_grad", "bias_grad"]
overflows = []


def drawn(r):
    hosts, chips = r.choice([(16, 1), (19, 1), (10, 2), (7, 3)])
    job = {"hosts": hosts, "workers_per_host": chips, "steps": fuzz.STEPS, "checkpoint_every": 4}
    job |= {"micro_batches": 2, "features": r.choice([[], combine.FEATURES])}
    job |= {"width": 16, "rows": 8}
    how = {"on_named": r.choice(["continue", "repair"])} | r.choice([{}, {"replay_share": 1}])
    step, faults = r.choice([1, 4, 5, 8]), []
    for host in r.sample(range(hosts), r.randint(hosts // 2, hosts - 4)):
        fault = draw.corruption(r, f"c{host}", None) | {"onset": None, "every": None, "rate": None}
        fault |= {"output": r.choice(OUTPUTS), "steps": [step]}
        faults.append(fault | {"chips": [f"h{host}w{w}" for w in range(chips)]})
    return job, how, faults


def small_sittings(self, mine, room=None, meet=witnesses.WitnessPool._gather_claims):
    """Only a sitting gives no room. The claims about one rank must still fit, as they always do."""
    mine = list(mine)
    whole = meet(self, mine, room or 1)
    if room or len({claim.work.rank for claim in whole.claims}) < 2:
        return whole
    meeting = meet(self, mine, SITTING_BYTES / witnesses.MAX_MERGED_BYTES)
    overflows.extend(meeting.note[:1])
    return meeting


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    with (
        tempfile.TemporaryDirectory() as scratch,
        mock.patch.object(fuzz, "drawn", drawn),
        mock.patch.object(fuzz, "may_go_unnamed", lambda *_: False),
        mock.patch.object(witnesses.WitnessPool, "_gather_claims", small_sittings),
    ):
        failures = fuzz.fuzz(seeds, Path(scratch))
    sys.exit(bool(failures) if overflows else "no meeting overflowed")
