"""The README's figures are those of docs/results.md, and the files that they name exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
RESULT_FILE = re.compile(r"`(?:bench/results/)?([\w.-]+\.jsonl?)`")


def table_under(heading, text):
    section = text.partition(f"\n## {heading}\n")[2].partition("\n## ")[0]
    return [line for line in section.splitlines() if line.startswith("|")]


def test_the_readme_repeats_the_summary_and_every_file_named_is_kept():
    results = (ROOT / "docs/results.md").read_text()
    table = table_under("Results", (ROOT / "README.md").read_text())
    assert table == table_under("Summary", results)

    rows = table[2:]
    assert rows and [row for row in rows if not RESULT_FILE.search(row)] == []
    kept = {path.name for path in (ROOT / "bench/results").iterdir()}
    assert set(RESULT_FILE.findall(results)) - kept == set()


def worst_percent(what):
    rows = table_under("Results", (ROOT / "README.md").read_text())
    (row,) = (each for each in rows if what in each)
    return max(map(float, re.findall(r"([\d.]+)%", row)))


def test_the_audit_adds_at_most_5_percent_to_the_widest_llama():
    assert worst_percent("PyTorch: time added") <= 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it adds more")
def test_the_audit_adds_at_most_8_percent_to_smaller_llamas():
    assert worst_percent("smaller Llamas") <= 8
