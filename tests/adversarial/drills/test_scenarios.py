"""The scenarios that were written by hand. Each file says what it attacks, under `purpose`."""

from pathlib import Path

import pytest

from tests.adversarial.history import Run, point


def each_in(folder):
    paths = sorted((Path(__file__).parent / folder).glob("*.toml"))
    return pytest.mark.parametrize("path", paths, ids=lambda path: path.stem)


@each_in("scenarios")
def test_a_scenario_keeps_its_promises(check_drill, path):
    check_drill(path.read_text())


def suspected_at_rest(_scenario, outcome):
    """A copy of the sum that changes in memory names nobody. Its host must be left out instead."""
    run = Run(outcome.history, "r")
    left_out = {(*point(line), line["target"]) for line in run.lines["left_out"]}
    for fault in (each for each in run.tainting if each["output"] == "reduced_grad"):
        assert fault["chip"] not in {verdict["chip"] for _, verdict in run.verdicts().values()}
        if (*point(fault), fault["chip"].partition("w")[0]) in left_out:
            yield f"{fault['chip']} corrupted its reduced_grad and was never named"


@each_in("llama-scenarios")
def test_a_llama_scenario_keeps_its_promises(check_drill, path):
    check_drill(path.read_text(), suspected_at_rest)
