"""A replayer's side of the folder that it shares with `replayaudit look-back`.

proto/replayaudit/replayer.proto describes it. A replayer that cannot use it ends with an
OSError, and its tasks are posted again.
"""

import contextlib
import hmac
import os
import time
from collections.abc import Set
from pathlib import Path

from google.protobuf import json_format

from _replayaudit_verifier import board_and_key
from replayaudit.record.files import ABSENT, delete_file, files_in, read_file, write_file
from replayaudit.replayer_pb2 import ReplayResult, ReplayTask

#: A replayer ends once it has had no task for so long, and looks for one so often.
PATIENCE_S, POLL_S = 1.0, 0.05
#: A file of results is written again for each, so it has only so many.
FILE_RESULTS = 64


class Board:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._name, self._lines = "", list[bytes]()

    def add(self, result: ReplayResult) -> None:
        if len(self._lines) % FILE_RESULTS == 0:
            self._name, self._lines = f"{os.urandom(8).hex()}.jsonl", []
        line = json_format.MessageToJson(result, indent=None).encode() + b"\n"
        if key := board_and_key()[1]:  # internal/lookback/signatures.go checks it.
            signature = hmac.digest(key.encode(), line[1:], "sha256").hex()
            line = f'{{"signature":"{signature}",'.encode() + line[1:]
        self._lines.append(line)
        write_file(self._folder / "results" / self._name, *self._lines, sync=False)

    def await_task(self, hosts: Set[str]) -> ReplayTask | None:
        """Takes the first that those hosts may do."""
        until_s = time.monotonic() + PATIENCE_S
        while not (task := self._take(hosts)) and time.monotonic() < until_s:
            time.sleep(POLL_S)
        return task

    def _take(self, hosts: Set[str]) -> ReplayTask | None:
        for path in files_in(self._folder / "todo"):
            # Another has it, it is a draft, or the command has ended.
            with contextlib.suppress(FileExistsError, *ABSENT, json_format.ParseError):
                task = json_format.Parse(text := read_file(path), ReplayTask())
                if hosts.isdisjoint(task.not_on) and path.suffix != ".tmp":
                    write_file(self._folder / "taken" / path.name, text, sync=False, replace=False)
                    delete_file(path)
                    return task
        return None
