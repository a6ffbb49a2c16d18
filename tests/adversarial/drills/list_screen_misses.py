"""Lists corruptions that came before an offered checkpoint of any grade, for a person to judge.

    python -m tests.adversarial.drills.list_screen_misses HISTORY.jsonl...

The history checker holds only `clean` to that. A line here is a broken promise if docs/faults.md
says that the error is seen in any bit, or if it is above the screen's tolerance.
"""

import sys

from tests.adversarial.history import Run, load, point

for path in sys.argv[1:]:
    history = load(path)
    for name in {line["run"] for line in history if line["kind"] == "attempt"}:
        run = Run(history, name)
        bodies = (answer["body"] for answer in run.answers("newest_clean"))
        offers = {(*point(body), body["grade"]) for body in bodies if body.get("path")}
        missed = {(at, grade) for *offer, grade in offers for at in run.taint(*offer)}
        for at, grade in sorted(missed):
            for line in (each for each in run.tainting if point(each) == at):
                what = (line.get(key) for key in ("chip", "output", "buffer", "op", "bits"))
                print(path, grade, "after", at, *what)
