"""The scenarios that were written by hand. Each file says what it attacks, under `purpose`."""

from pathlib import Path

import pytest

HERE = Path(__file__).parent
MARKS = {
    "sampled-update-and-misprints": [
        pytest.mark.timed,
        pytest.mark.xfail(
            strict=True,
            reason="fingerprints that are wrong anew each time withhold sound checkpoints",
        ),
    ],
}


def each_in(folder):
    paths = sorted((HERE / folder).glob("*.toml"))
    cases = [pytest.param(path, id=path.stem, marks=MARKS.get(path.stem, ())) for path in paths]
    return pytest.mark.parametrize("path", cases)


@each_in("scenarios")
def test_scenario(check_drill, path):
    check_drill(path.read_text())


@each_in("llama-scenarios")
def test_llama_scenario(check_drill, path):
    check_drill(path.read_text())
