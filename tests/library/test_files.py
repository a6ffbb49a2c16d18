"""Files are read, listed and written whole or not at all."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from replayaudit.record import files


def put(path, data=b"x"):
    files.make_folder(path.parent, parents=True)
    files.write_file(path, data)


def test_a_file_reads_back_whole_and_in_ranges(tmp_path):
    files.write_file(path := tmp_path / "a b+c%20é", b"0123", memoryview(b"456789"))
    assert files.read_file(path) == b"0123456789" and files.files_in(tmp_path) == [path]
    ranges = (2, 3), (8, 5), (7, None), (10, 1), (3, 0)
    assert [files.read_file(path, *each) for each in ranges] == [b"234", b"89", b"789", b"", b""]
    before = files.stat_of(path)
    files.write_file(path, b"new")
    assert (before.size_bytes, files.stat_of(path).size_bytes) == (10, 3)
    assert files.entries_in(tmp_path) == [files.stat_of(path)]


def test_what_is_not_there_is_reported_as_absent(tmp_path):
    put(tmp_path / "step-10" / "a")
    path = tmp_path / "step-1"
    for ask in files.read_file, files.stat_of:
        with pytest.raises(files.ABSENT):
            ask(path)
    assert not files.is_there(path) and files.files_in(path) == files.entries_in(path) == []
    files.delete_file(path)
    files.delete_folder(path)
    assert files.is_folder(tmp_path / "step-10") and not files.is_file(tmp_path / "step-10")


def test_listing_and_deleting_a_folder_leave_its_namesakes_alone(tmp_path):
    for name in "step-1/a", "step-1/b/c", "step-10/a", "step-1.audit":
        put(tmp_path / name, name.encode())
    assert [each.name for each in files.files_in(tmp_path, "step-1?")] == ["step-10"]
    found = files.entries_in(tmp_path / "step-1")
    assert [(each.name, each.is_folder) for each in found] == [("a", False), ("b", True)]
    found = files.entries_in(tmp_path / "step-1", deep=True)
    assert [(each.name, each.size_bytes) for each in found] == [("a", 8), ("b/c", 10)]
    files.delete_folder(tmp_path / "step-1")
    assert [each.name for each in files.files_in(tmp_path)] == ["step-1.audit", "step-10"]


def test_one_of_several_writers_creates_a_new_file(tmp_path):
    def create(number):
        try:
            files.write_file(tmp_path / "key", b"%d" % number, replace=False)
        except FileExistsError:
            return []
        return [b"%d" % number]

    with ThreadPoolExecutor(8) as writers:
        winners = [each for won in writers.map(create, range(8)) for each in won]
    assert winners == [files.read_file(tmp_path / "key")]
    assert files.files_in(tmp_path) == [tmp_path / "key"]


def test_a_stream_that_ends_with_an_error_leaves_the_old_file(tmp_path):
    put(path := tmp_path / "shard", b"old")
    with pytest.raises(KeyError), files.writing(path) as file:
        file.write(bytes(1 << 20))
        raise KeyError
    assert files.read_file(path) == b"old" and files.files_in(tmp_path) == [path]
