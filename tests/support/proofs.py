"""The story of a fault that no alarm sees, for any framework's job."""

import contextlib
import os
import tempfile
import uuid
from pathlib import Path
from subprocess import PIPE, Popen

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.provenance.doubtful_exports import MARK
from tests.support.service import BINARY

NAMED = {"StoppedError: replays went against h1/cpu1"}
#: A command that only passes a request on to this process, which starts ranks much faster.
RELAY = "sh", "-c", 'echo "$REPLAYAUDIT_VERIFY" >&2; read code <"$0"; exit "$code"'


class AttentionFlip(TorchDispatchMode):
    """Flips one bit, once, in attention's backward pass: a fused kernel's, or the softmax's."""

    struck, supports_higher_order_operators = False, True

    @classmethod
    def ignore_compile_internals(cls):
        return True

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result, name = func(*args, **(kwargs or {})), getattr(func, "_opname", "")
        fused = "attention" in name and "backward" in name
        if (fused or name == "_softmax_backward_data") and not self.struck:
            values = result[0] if fused else result
            bits = values.view(torch.int32 if values.itemsize == 4 else torch.int16)
            largest = torch.unravel_index(values.abs().argmax(), values.shape)
            bits[largest] ^= 1 << (8 * values.itemsize - 10)
            self.struck = True
        return result


def flip_at(step, rank):
    """An `inner_mode`, for a fault on rank 1."""
    flip = AttentionFlip()
    flip.struck = rank != 1
    return lambda *now: flip if now == (step, "train") else contextlib.nullcontext()


def files_in(folder):
    """All but the audit's folder, and the marks that a failed proof puts on exports."""
    paths = (p for p in folder.rglob("*") if p.is_file() and not p.match(f"*{MARK}"))
    return {p: p.read_bytes() for p in paths if "replayaudit" not in p.relative_to(folder).parts}


def prove_refuse_and_resume(
    job, errors, good, bad, flip_step, verifiers=("w",), late=False, loses_marks=False
):
    """`errors` starts the job. It ends with a fault after `good` and before `bad`.

    A verifier that is `late` has not proved `good` yet, and so begins at step 0.
    One that `loses_marks` is as if it was killed before it had marked the exports.
    """
    folder = Path(job.env.get("REPLAYAUDIT_FOLDER", job.output / "replayaudit"))
    folder.mkdir(parents=True)
    (folder / "key").write_bytes(bytes(16))  # so that the same steps are sampled in every run
    assert errors(flip_step=flip_step) == {""}
    assert (job.named, job.grades[good.name], job.grades[bad.name]) == ([], "screened", "screened")
    before = files_in(job.output)

    def offer():
        return job.service.offer(job.run)

    if not late:
        assert errors(REPLAYAUDIT_VERIFY=str(good), REPLAYAUDIT_HOST="v{rank}") == {""}
    with following(job, errors) as verify:
        for hosts in (*verifiers, *"x" * late):  # Once two agree, the follower turns to `good`.
            [error] = verify(bad, hosts)
            assert f"step {flip_step} differs" in error and "are withdrawn" in error
            assert offer().endswith(f"/{good.name}") and not job.named
            assert job.service.dissent_suspects(job.run) == ["h1/cpu1"]
        if late:
            assert verify(good, "v") == {""}
    assert files_in(job.output) == before
    assert offer().endswith(f"-verified/{good.name}") and job.grades[good.name] == "clean"

    for mark in list(job.output.rglob(f"*{MARK}")) if loses_marks else ():
        mark.unlink()
    assert errors(REPLAYAUDIT_HOST="new{rank}") == {""}
    with following(job, errors) as verify:
        assert verify(bad, "v") == {""}
    assert job.grades[bad.name] == "clean"
    # Only the wrong export has a mark, if the job has moved that aside and not written over it.
    aside = list(job.output.rglob("replayaudit-previous/before-*/*/replayaudit-weights"))
    assert all(int(each.parent.name.rpartition("-")[2]) >= flip_step for each in aside)
    assert set(job.output.rglob(f"*{MARK}")) == {each.with_name(MARK) for each in aside}


@contextlib.contextmanager
def following(job, errors):
    """Runs `verify --follow`. Yields a function that runs the job that it asks for."""
    os.mkfifo(codes := job.root / uuid.uuid4().hex)
    command = [BINARY, "verify", job.run, "--follow", "--service", job.service.address]
    with Popen([*command, "--", *RELAY, codes], stderr=PIPE, text=True) as follower:

        def verify(path, hosts):
            assert next(line for line in follower.stderr if " " not in line) == f"{path}\n"
            ends = errors(REPLAYAUDIT_VERIFY=str(path), REPLAYAUDIT_HOST=hosts + "{rank}")
            codes.write_text(f"{int(ends != {''})}\n")
            return ends

        try:
            yield verify
        finally:
            follower.kill()


def verify_by_command(service, run, path, job):
    """Runs `verify`, and `job(target)` for each try. Returns their errors, with "" for a proof.

    Those that only give back earlier checkpoints count too, so none may fail after a success.
    """
    command = [BINARY, "verify", run, "--service", service.address, "--checkpoint", path, "--"]
    ends, said, last = [], [], None
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(codes := Path(folder, "codes"))
        with Popen([*command, *RELAY, codes], stdout=PIPE, stderr=PIPE, text=True) as verify:
            try:
                for line in verify.stderr:
                    said.append(line)
                    if " " not in line:
                        ends.append(job(line.strip()))
                        last = len(ends) - 1 if line == f"{path}\n" else last
                        codes.write_text(f"{int(bool(ends[-1]))}\n")
                verify.wait()
            finally:
                verify.kill()
    assert last is not None and (verify.returncode == 0) == (not ends[last]), (ends, said)
    assert ends[last] or not any(ends[last:]), (ends, said)
    return ends
