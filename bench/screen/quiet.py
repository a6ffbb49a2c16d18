"""Trains without faults, update included, and counts the screen's alarms."""

import sys

from job import Job, Screened, arguments

parser = arguments(__doc__, width=128, layers=1, rows=2, length=64)
parser.add_argument("--steps", type=int, default=10_000)
options = parser.parse_args()
job, screened, alarms = Job(options), Screened("full"), 0
for step in range(1, options.steps + 1):
    job.load(step)
    alarm = screened(job.step)
    alarms += alarm
    if alarm or step in (1, options.steps) or step % 1000 == 0:
        print(f"step {step}, loss {job.loss.item():.2f}: {screened.report.describe()}", flush=True)
print(f"{alarms} alarms in {options.steps} steps; unchecked: {screened.report.unchecked}")
sys.exit(alarms > 0)
