"""A replayer seldom opens a rank's log, and sees what has been added to it."""

import threading

import pytest

from replayaudit.torch.history.log_files import LogError
from replayaudit.torch.history.log_reader import Folder
from replayaudit.torch.lookback.read_ahead import READERS, ReadAhead, Readers


def test_small_reads_share_one_opening_of_a_file_that_may_grow(tmp_path):
    (path := tmp_path / "rank-0/log").parent.mkdir()
    path.write_bytes(data := bytes(range(200)))
    source = ReadAhead(Folder(tmp_path), blocks=4096)

    def read(size_bytes, at, name="log"):
        with source.opened(0, name) as reader:
            return reader(size_bytes, at)

    assert (read(4, 10), read(9, 200)) == (data[10:14], b"")
    path.unlink()
    assert read(50, 150) == data[150:]
    with pytest.raises(FileNotFoundError):
        read(4, 10, "another")
    path.write_bytes(data * 2)
    assert (read(100, 150), read(5, 0)) == ((data * 2)[150:250], data[:5])


def test_many_ranks_are_read_at_once_and_the_first_error_is_raised():
    together = threading.Barrier(READERS, timeout=120)

    def read(rank):
        together.wait()
        if rank in (70, 9):
            raise LogError("damaged", rank)
        return rank

    assert Readers().map(read, range(100, 100 + 2 * READERS)) == [*range(100, 100 + 2 * READERS)]
    with pytest.raises(LogError) as caught:
        Readers().map(read, range(8, 8 + READERS))
    assert caught.value.rank == 9
