import re
import shutil
import tomllib

import pytest

from tests.adversarial.drills.runner import drill, findings


@pytest.fixture
def check_drill(tmp_path):
    """Runs the scenario in a TOML text, and fails on any finding that is not excused.

    A scenario excuses a finding that the promises allow with a comment, `# allow: REGEX`. Where
    that depends on what happened, `excuses(scenario, outcome)` yields more patterns.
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
        print(outcome.ending())  # pytest shows it if the test fails
        assert not found, "\n".join([*found, f"the record is in {tmp_path}"])
        shutil.rmtree(tmp_path / "drill/drill-disks", ignore_errors=True)

    return check
