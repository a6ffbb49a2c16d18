"""A marked function that starts a process is not run again, since nobody can undo its work."""

import os
import subprocess
from pathlib import Path

import pytest
import torch

from tests.torch.small_jobs import DDP, Rank, mlp
from tests.torch.test_no_trace import keeps_its_bits


def counts_in_a_child(me: Rank, tally: Path, how: str) -> None:
    model, line = DDP(mlp()), f"echo >> '{tally}'"
    tally.write_text("")

    def gradient(rows: torch.Tensor) -> None:
        if how == "system":
            os.system(line)
        elif how == "posix_spawn":
            os.waitpid(os.posix_spawnp("sh", ["sh", "-c", line], {}), 0)
        else:
            subprocess.run(line, shell=True, check=True)
        model(rows).square().mean().backward()

    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 3):
        me.gradient(gradient, rows / (1 + tally.stat().st_size))
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("how", ["subprocess", "system", "posix_spawn"])
def test_a_count_that_a_child_process_keeps_keeps_the_jobs_bits(tmp_path: Path, how: str) -> None:
    keeps_its_bits(tmp_path, counts_in_a_child, tmp_path / "tally", how, ranks=1)
