"""A framework's uploads of its output folder leave the audit's files out."""

import base64
import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from replayaudit.record.folder import RunFolder
from tests.support.framework_jobs import EXAMPLES, Job, edited, fault


class Hub(BaseHTTPRequestHandler):
    """As much of the Hub as an upload needs. Its server keeps the files."""

    def do_POST(self):
        request = self.rfile.read(int(self.headers["Content-Length"]))
        repository = f"{self.server.url}/me/model"
        reply = {"url": repository, "commitUrl": f"{repository}/commit/1", "commitOid": "1"}
        if "/preupload/" in self.path:
            how = {"uploadMode": "regular", "shouldIgnore": False}
            reply["files"] = [each | how for each in json.loads(request)["files"]]
        if "/commit/" in self.path:
            for part in (json.loads(line)["value"] for line in request.splitlines()):
                if "content" in part:
                    self.server.files[part["path"]] = base64.b64decode(part["content"])
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())

    def do_GET(self):
        self.send_error(404)


@pytest.fixture
def hub():
    with ThreadingHTTPServer(("127.0.0.1", 0), Hub) as server:
        server.url, server.files = f"http://127.0.0.1:{server.server_port}", {}
        server.env = {"HF_ENDPOINT": server.url, "HF_TOKEN": "none", "HF_HUB_OFFLINE": "0"}
        server.env |= {"HF_HUB_DISABLE_XET": "1", "HF_HUB_DISABLE_TELEMETRY": "1"}
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def output(tmp_path):
    """An output folder with every kind of the audit's files, and two of the script's."""
    output = tmp_path / "out"
    for name in "replayaudit", "logs/my [audit]":
        RunFolder(output / name).secret()
    private = "spool/h0/outbox/1.ev", "spool/h0/claims/1.log", "replayaudit-previous/step-1/weights"
    private += ("replayaudit-weights/manifest.json",)
    for name in *private, "replayaudit-unfinished-x/weights", "weights", "logs/replayaudit.txt":
        (output / name).parent.mkdir(parents=True, exist_ok=True)
        (output / name).write_text(name)
    return output


def run(code, folder, env=None):
    command = [sys.executable, "-c", code]
    return subprocess.run(command, cwd=folder, env=env, stdout=subprocess.PIPE, check=True).stdout


def use_the_mock():
    """The Hub's client read its variables before this rank was forked."""
    from huggingface_hub import constants, hf_api
    from transformers.utils import hub

    constants.ENDPOINT = hf_api.api.endpoint = hub.hf_api().endpoint = os.environ["HF_ENDPOINT"]
    constants.HF_HUB_OFFLINE, constants.HF_HUB_DISABLE_XET = False, True


def test_push_to_hub_uploads_the_model_and_none_of_the_audits_files(tmp_path, service, hub):
    push = 'push_to_hub=True, hub_model_id="me/model", hub_strategy="checkpoint",'
    script = edited(EXAMPLES / "trainer.py", tmp_path, {"save_total_limit=1,": push})
    job, output = Job(tmp_path, service, script, use_the_mock), tmp_path / "out"
    endings = job.train(output, faults=[fault(5)], REPLAYAUDIT_ON_ERROR="repair", **hub.env)
    assert [each.error for each in endings] == [""] * 3
    assert list(output.glob("replayaudit/evidence/*.call"))
    assert hub.files["model.safetensors"] == (output / "model.safetensors").read_bytes()
    assert "last-checkpoint/optimizer.pt" in hub.files
    assert [name for name in hub.files if "replayaudit" in name] == []
    assert job.grades["checkpoint-12"] == "screened"


def test_the_hub_gets_the_scripts_files_wherever_the_audits_are(output, hub):
    shared = output.with_name("shared")
    RunFolder(shared).secret()
    (shared / "attempt-1-step-5").mkdir()
    for name in "final", "skipped", "attempt-1-step-5/weights", "refused-run.json":
        (shared / name).write_text(name)
    code = """if True:
        import replayaudit.torch
        from huggingface_hub import upload_folder
        for name in "out", "shared", "shared/attempt-1-step-5":
            to = {"repo_id": "me/model", "path_in_repo": name.replace("/", "-")}
            upload_folder(folder_path=name, ignore_patterns="skip*", **to)
    """
    run(code, output.parent, hub.env)
    asked_for = "shared-attempt-1-step-5/weights"
    assert set(hub.files) == {"out/weights", "out/logs/replayaudit.txt", "shared/final", asked_for}


def test_loggers_that_walk_the_output_folder_find_only_the_scripts_files(output, tmp_path):
    """Each module stands for the real one, which calls `os.walk` in the same way."""
    modules = "comet_ml.file_utils", "dagshub.upload.wrapper", "dvc_objects.fs.local"
    for name in modules:
        path = tmp_path.joinpath(*name.split(".")).with_suffix(".py")
        path.parent.mkdir(parents=True)
        path.write_text("import os\ndef walk(top): return os.walk(top, followlinks=True)")
    code = f"""if True:
        import importlib, replayaudit.torch
        for module in map(importlib.import_module, {modules}):
            print(*sorted(name for _, _, names in module.walk("out") for name in names))
    """
    assert run(code, tmp_path).decode().splitlines() == ["replayaudit.txt weights"] * 3
