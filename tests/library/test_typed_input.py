"""Files and variables as people type them give the clean result, or a message with the cause."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from replayaudit.environment import _NOT_FOR_A_JOB, VARIABLES
from replayaudit.paths import stray_among
from replayaudit.record.spool import nodes_of
from replayaudit.settings import Settings
from replayaudit.standin.config import Config
from replayaudit.standin.local import train
from replayaudit.standin.plan import load_plan

FAULT = {"chips": ["h0w0"], "output": "weight_grad", "bits": [22], "steps": [3]}
PLAN = json.dumps({"seed": 3, "corruptions": [FAULT]}, indent=1)


def planned(tmp_path, text, chip="h0w0"):
    (tmp_path / "plan.json").write_bytes(text.encode())
    seed, corruptions = load_plan(tmp_path / "plan.json", chip)
    return seed, [(set(each.steps), list(each.damage.bits)) for each in corruptions]


def test_a_plan_may_have_a_byte_order_mark_windows_line_ends_and_lone_values(tmp_path):
    lone = re.sub(r'\[\s*([\w"]+)\s*\]', r"\1", PLAN)
    for text in PLAN, "\ufeff" + PLAN.replace("\n", "\r\n\r\n"), lone:
        assert planned(tmp_path, text) == (3, [({3}, [22])])
    assert planned(tmp_path, lone.replace("22", "0")) == (3, [({3}, [0])])
    assert planned(tmp_path, lone.replace("h0w0", "h0w01")) == (3, [])


@pytest.mark.parametrize(
    ("right", "typed", "message"),
    [
        ("corruptions", "corruption", "unknown key 'corruption'"),
        ("steps", "step", "corruption 1: unknown key 'step'"),
        ("bits", "bit", "unknown key 'bit'"),
        ("chips", "worker", "unknown key 'worker'"),
        ('"bits"', '"steps"', "'steps' is given twice"),
        ("22", '"22"', "bits is"),
        ("h0w0", "h0w0 ", "chips is"),
        ("h0w0", "h0w0,h1w0", "chips is"),
        ('"output"', '"rate": 5, "output"', "rate is 5"),
    ],
)
def test_a_mistake_in_a_plan_is_refused_on_every_chip(tmp_path, right, typed, message):
    with pytest.raises(ValueError, match=message):
        planned(tmp_path, PLAN.replace(right, typed), chip="h9w9")


def test_a_plan_for_a_buffer_that_the_job_lacks_is_refused(tmp_path):
    job = {"folder": str(tmp_path / "run"), "steps": 4, "audit": "off"}
    with pytest.raises(ValueError, match="no buffer 'gradients'"):
        train(job, tmp_path, [FAULT | {"buffer": "gradients"}])


@pytest.mark.parametrize("chip", ["h0", "h0w1"])
def test_a_plan_for_a_chip_that_no_host_has_is_refused(tmp_path, chip):
    (tmp_path / "job.json").write_text('{"steps": 0, "audit": "off"}')
    (tmp_path / "plan.json").write_text(PLAN.replace("h0w0", chip))
    command = [sys.executable, "-m", "replayaudit.standin", "job.json", "--faults", "plan.json"]
    command += ["--host", "h0", "--slot", "0", "--coordinator", "127.0.0.1:0"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and f"no host has a chip '{chip}'" in done.stderr


def test_a_key_that_a_job_file_has_twice_is_refused(tmp_path):
    (tmp_path / "job.json").write_text('{"steps": 5, "hosts": 3, "steps": 50}')
    with pytest.raises(ValueError, match="'steps' is given twice"):
        Config.load(tmp_path / "job.json")


def settings():
    return Settings(run="r", folder=Path("run"), spool=Path("spool"))


@pytest.mark.parametrize(
    ("name", "meant"),
    [
        ("REPLAYAUDIT_REPORTONLY", "REPORT_ONLY"),
        ("REPLAY_AUDIT_FOLDER", "FOLDER"),
        ("replayaudit_service", "SERVICE"),
        ("REPLAYAUDIT_HSOT", "HOST"),
        ("REPLAYAUDIT_DIR", "FOLDER"),
        ("REPLAYAUDIT_SERVER_URL", "SERVICE"),
        ("REPLAYAUDT_RESUME", "RESUME"),
        ("\ufeffREPLAYAUDIT_RUN", "RUN"),
    ],
)
def test_a_misspelt_variable_is_refused(monkeypatch, name, meant):
    monkeypatch.setenv(name, "1")
    with pytest.raises(ValueError, match=f"reads only REPLAYAUDIT_{meant};"):
        settings()


def test_variables_that_the_product_or_kubernetes_sets_are_left_alone(monkeypatch):
    others = "SERVICE_HOST PORT OFFERED OFFERED_BY MAY_MOUNT WEBHOOK VERDICT CHIP SERIAL STEP"
    for name in *others.split(), "ENV", "PORT_7300_TCP", "SERVICE_PORT_API", "AGENT_PORT":
        monkeypatch.setenv(f"REPLAYAUDIT_{name}", "1")
    assert settings().run == "r"


@pytest.mark.parametrize("name", ["REPLAYAUDIT_SAMPLE_RATE", "REPLAYAUDIT_DEVICE"])
def test_a_variable_that_nothing_reads_is_refused(monkeypatch, name):
    monkeypatch.setenv(name, "1")
    with pytest.raises(ValueError, match=f"{name} is set, but replayaudit does not read it"):
        settings()


def test_the_command_knows_the_same_variables():
    source = (Path(__file__).parents[2] / "internal/typed/variables.go").read_text()
    known = "".join(re.findall("`(.*)`", source.partition("var known")[2].partition("\n\n")[0]))
    assert known == f"^({'|'.join(VARIABLES)}|{_NOT_FOR_A_JOB.pattern})$"


def test_every_variable_that_the_product_sets_is_one_that_it_accepts():
    root = Path(__file__).parents[2]
    sources = [*root.glob("cmd/**/*.go"), *root.glob("internal/**/*.go")]
    sources += [*root.glob("python/**/*.py"), *root.glob("examples/**/*.sh")]
    texts = (each.read_text() for each in sources if not each.name.endswith("_test.go"))
    names = {name for text in texts for name in re.findall(r"\bREPLAYAUDIT_([A-Z_]+)\b", text)}
    assert "EVENT" in names
    assert not [name for name in names - set(VARIABLES) if not _NOT_FOR_A_JOB.fullmatch(name)]


def test_every_variable_that_the_library_reads_is_known_to_the_check():
    sources = (Path(__file__).parents[2] / "python").rglob("*.py")
    read = {n for each in sources for n in re.findall(r'"REPLAYAUDIT_(\w+)"', each.read_text())}
    set_by_the_product = "OFFERED", "OFFERED_BY", "OFFERED_LATER", "MAY_MOUNT", "LOOK_BACK"
    assert read - set(VARIABLES) == {*set_by_the_product, "DISCARDED"}


@pytest.mark.parametrize("value", ["/runs/a\r", "/runs/a ", '"/runs/a"', "~/runs/a", "$HOME/a"])
def test_a_folder_with_what_a_file_of_variables_left_in_it_is_refused(monkeypatch, value):
    monkeypatch.setenv("REPLAYAUDIT_FOLDER", value)
    with pytest.raises(ValueError, match="REPLAYAUDIT_FOLDER is"):
        settings()


@pytest.mark.parametrize("folder", ["$HOME/run", "runs/${USER}", "run-$SLURM_JOB_ID", "$(pwd)"])
def test_a_job_files_folder_with_a_shells_variable_is_refused(folder):
    with pytest.raises(ValueError, match="no shell has expanded"):
        Config(folder=folder)


def test_a_folder_that_has_a_dollar_in_its_name_may_hold_a_new_run(tmp_path):
    (tmp_path / "CORP$ana").mkdir()
    assert not stray_among(folder=tmp_path / "CORP$ana" / "new", spool=tmp_path / "share$" / "new")


@pytest.mark.parametrize("service", ["a:1, b:2,", "a:1 b:2", "a:1;b:2\r\n", '"http://a:1",b:2'])
def test_a_list_of_nodes_means_the_same_service_however_it_is_separated(service):
    assert nodes_of(service) == {"a:1", "b:2"}
