"""How much longer than an unaudited restart is it from a verdict to the job's next step?

The audited job has a log and one spare. An unaudited restart is from a job's last step to the first
of the next launch. That loads no checkpoint, so the difference is if anything too large.
"""

import argparse
import json
import shutil
import tempfile
import time
from pathlib import Path

from bench.recovery.campaign import IMPORTS, draw, events_of, play, prepare, weights_in
from tests.support.service import running_service


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job", default="loop", choices=list(IMPORTS))
    parser.add_argument("--rounds", type=int, default=3)
    options, root = parser.parse_args(), Path(tempfile.mkdtemp(prefix="restart-"))
    case = draw(options.job, 1) | {"spares": 1}
    with running_service(root / "ledger") as service:
        for n in range(options.rounds):
            command, began = prepare(case, folder := root / f"unaudited-{n}"), time.time()
            events = events_of(*command, folder)[1]
            first, *_, last = (each["time"] for each in events if each["what"] == "step")
            unaudited_s = round(first - began + time.time() - last, 1)
            outcome = play(case, root / f"audited-{n}", service.address, weights_in(events))
            if outcome["problem"]:
                raise RuntimeError(f"{outcome['problem']}; see {root}")
            times = {"unaudited_s": unaudited_s, "audited_s": outcome["verdict_to_step_s"]}
            print(json.dumps({"job": options.job} | times), flush=True)
    shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    main()
