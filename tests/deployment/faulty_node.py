"""Runs a script under the launcher. The node in FAULTY errs unseen in step 5, and again in 8."""

import os
import sys

from replayaudit.standin.rehearse import on_a_faulty_chip

FLIPS = [
    {"steps": [5], "output": "weight_grad", "bits": [2]},
    {"steps": [8], "output": "activation", "bits": [22]},
]

host = os.environ["REPLAYAUDIT_HOST"]
os.environ["REPLAYAUDIT_SPOOL"] += f"/{host}"  # All nodes are one machine.
on_a_faulty_chip(sys.argv[1:], host, FLIPS * (host == os.environ["FAULTY"]), lambda _: None)
