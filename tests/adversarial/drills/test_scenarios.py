"""The scenarios that were written by hand. Each file says what it attacks, under `purpose`."""

from pathlib import Path

import pytest


def each_in(folder):
    paths = sorted((Path(__file__).parent / folder).glob("*.toml"))
    return pytest.mark.parametrize("path", paths, ids=lambda path: path.stem)


@each_in("scenarios")
def test_scenario(check_drill, path):
    check_drill(path.read_text())


@each_in("llama-scenarios")
def test_llama_scenario(check_drill, path):
    check_drill(path.read_text())
