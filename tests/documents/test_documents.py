"""What the documents point to is there: files, headings, make targets, commands and their flags."""

import functools
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BINARY = Path(sys.executable).with_name("replayaudit")
MANUALS = [ROOT / "README.md"] + [
    page
    for folder in ("docs", "deploy", "examples", "proto", "scenarios")
    for page in sorted((ROOT / folder).rglob("*.md"))
]
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))


def each_of(pages):
    return pytest.mark.parametrize("page", pages, ids=lambda page: str(page.relative_to(ROOT)))


def code_in(page):
    """Indented lines, and what stands between backticks."""
    text = page.read_text().replace("\\\n", " ")
    return re.findall(r"^ {4,}(\S.*)", text, re.M) + re.findall(r"`([^`\n]+)`", text)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", each.lower()).replace(" ", "-") for each in headings}


@functools.cache
def help_of(*words):
    return subprocess.run([BINARY, *words, "--help"], capture_output=True, text=True).stdout


@each_of(sorted({*MANUALS, *JOURNAL, *ROOT.glob("*.md"), *ROOT.glob("tests/**/*.md")}))
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in anchors(target), f"{path}#{anchor}"


@pytest.mark.parametrize(
    ("pages", "limit"), [("README.md", 1200), ("docs/**/*.md", 20_000), ("CHANGELOG.md", 3000)]
)
def test_the_documents_keep_to_their_word_limits(pages, limit):
    """Words are counted as `wc -w` does. CONTRIBUTING.md says what belongs elsewhere."""
    assert 0 < sum(len(page.read_text().split()) for page in ROOT.glob(pages)) <= limit


def test_the_journal_lists_every_entry():
    indexes = {page.parent: page.read_text() for page in JOURNAL if page.name == "README.md"}
    unlisted = {page.name for page in JOURNAL if f"({page.name})" not in indexes[page.parent]}
    assert unlisted == {"README.md"}


def known_issues():
    worst = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    return worst + (ROOT / "docs/known-issues.md").read_text().replace("](../", "](")


def test_each_known_issue_names_its_test():
    tests = re.findall(r"\[`(\w+)`\]\((\S+)\)$", known_issues(), re.M)
    assert len(tests) == known_issues().count("\n- ")
    assert [name for name, file in tests if f" {name}(" not in (ROOT / file).read_text()] == []


def test_each_expected_failure_is_a_known_issue():
    go = (each for top in ("cmd", "internal") for each in (ROOT / top).rglob("*_test.go"))
    names = [
        name for each in go for name in re.findall(r"func (TestKnownBug\w+)", each.read_text())
    ]
    for each in (ROOT / "tests").rglob("test_*.py"):
        names += re.findall(r"^@pytest.mark.xfail.*?^def (\w+)", each.read_text(), re.M | re.S)
    listed = known_issues()
    assert names and [name for name in names if f"[`{name}`]" not in listed] == []


@each_of(MANUALS)
def test_make_targets_and_files_exist(page):
    code, makefile = "\n".join(code_in(page)), (ROOT / "Makefile").read_text()
    for target in re.findall(r"(?:^|&& )make ([a-z][\w-]*)", code, re.M):
        assert f"\n{target}:" in makefile
    folders = "bench|cmd|deploy|examples|internal|python|scenarios|tests"
    for path in re.findall(rf"(?<![\w/])((?:{folders})/[\w/.*-]*)", code):
        assert any(ROOT.glob(path.rstrip("/."))), path


@each_of(MANUALS)
def test_commands_take_the_flags_shown(page):
    for line in re.findall(
        r"(?:^|[/( ])replayaudit ([a-z][^#|)\n]*)", "\n".join(code_in(page)), re.M
    ):
        words, command = line.partition(" -- ")[0].split(), []
        while words and "Available Commands" in help_of(*command):
            if words[0].startswith("-"):
                break
            assert f"\n  {words[0]} " in help_of(*command), line
            command.append(words.pop(0))
        for flag in re.findall(r"--[a-z][\w-]*", " ".join(words)):
            assert re.search(rf"{flag}\s", help_of(*command)), line


def test_a_second_spool_is_shipped_as_one_that_other_hosts_can_write_to():
    pages = "".join(page.read_text() for page in MANUALS)
    commands = re.findall(r"replayaudit agent [^`\n]*/spools/[^`\n]*", pages)
    assert commands and all("--shared" in command.split() for command in commands)


def test_each_alert_has_a_section_in_the_runbook():
    alerts = re.findall(r"- alert: (\w+)", (ROOT / "deploy/prometheus/alerts.yml").read_text())
    headings = " ".join(re.findall(r"^## (.*)", (ROOT / "docs/runbook.md").read_text(), re.M))
    assert alerts and set(alerts) - set(headings.split()) == set()
