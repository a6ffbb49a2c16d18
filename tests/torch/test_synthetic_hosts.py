"""The drills' synthetic hosts must send what a PyTorch job does; see tests/exact's namesake."""

import os
from types import SimpleNamespace

from tests.exact.test_synthetic_hosts import expected
from tests.support.service import spooled
from tests.torch.llama_jobs import Job, chip, fault

BY_THE_LOGS_THREAD = {"log.oldest_step", "log.kept_from_step", "log.reason"}


def paths(message, prefix=""):
    for field, value in message.ListFields():
        if field.message_type is None:
            yield prefix + field.name
        else:
            for each in [value] if hasattr(value, "ListFields") else value:
                yield from paths(each, f"{prefix}{field.name}.")


def logging_chip(*args):
    """Ranks are forked by a server, whose environment is as old as the first test's."""
    os.environ["REPLAYAUDIT_REPLAY_LOG"] = "1"
    return chip(*args)


def test_synthetic_hosts_send_a_pytorch_jobs_log_screening_and_doubts(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.torch.llama_jobs.chip", logging_chip)
    no_service = SimpleNamespace(catch_up=lambda spools: None)
    job = Job(tmp_path, no_service, "ddp", hosts=4, replay_share=1)
    job.train(fault("h1w0", 4, output="activation", bits=[30]))
    records = sorted(spooled(tmp_path / "spools", "h0"), key=lambda each: each.written_s)
    last = {
        "checkpoint": [each for each in records if each.report.HasField("checkpoint")][-1],
        "end": [each for each in records if each.report.ended][-1],
        "case": [each for each in records if each.HasField("case_file")][-1],
    }
    last["checkpoint"].report.checkpoint.rescue = False
    for kind, *fields in expected("pytorch"):
        sent = {path for path in paths(last[kind]) if not path.endswith("work.part")}
        # Which of these the log has said depends on how far its thread has got.
        assert sent - BY_THE_LOGS_THREAD == set(fields) - BY_THE_LOGS_THREAD, kind
    assert not any(each.HasField("claim") for each in spooled(tmp_path / "spools"))
    ((count, hundreds),) = expected("unseen")
    unseen = last["end"].report.lineage.screening.unseen
    assert len(unseen) <= int(count) and len("".join(unseen)) // 100 <= int(hundreds)
