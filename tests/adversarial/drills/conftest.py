import re
import shutil
import tomllib
import warnings

import pytest

from tests.adversarial.drills.runner import UNFINISHED, drill, findings


@pytest.fixture
def check_drill(tmp_path, long_run):
    """Runs the scenario in a TOML text, and fails on any finding that is not excused.

    A scenario excuses a finding that the promises allow with a comment, `# allow: REGEX`. Where
    that depends on what happened, `excuses(scenario, outcome)` yields more patterns.

    A drill runs by the clock, so a busy machine can keep it from finishing. Only the long run
    fails for that. The short run warns, and fails for wrong answers, which no load excuses.
    """

    def check(text, excuses=lambda scenario, outcome: ()):
        scenario, outcome = tomllib.loads(text), drill(tmp_path, text)
        assert any(line["kind"] == "attempt" for line in outcome.history), outcome.output
        allowed = [*re.findall(r"^# allow: (.+)$", text, re.M), *excuses(scenario, outcome)]
        found = [
            finding
            for finding in dict.fromkeys(findings(tmp_path, scenario, outcome))
            if not any(re.search(pattern, finding) for pattern in allowed)
        ]
        for line in outcome.history:
            if line.get("skipped"):
                print(f"the drill skipped {line['event']}: {line['skipped']}")
        wrong = [finding for finding in found if long_run or not UNFINISHED.search(finding)]
        assert not wrong, "\n".join([*found, f"the record is in {tmp_path}"])
        if found:
            warnings.warn(f"unfinished, which fails with --long: {found}", stacklevel=2)
        else:
            shutil.rmtree(tmp_path / "drill/drill-disks", ignore_errors=True)

    return check
