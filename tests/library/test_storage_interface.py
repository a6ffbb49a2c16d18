"""The storage interface does the same on a file system and on a real object store."""

import contextlib
import math
import os
import random
import subprocess
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from botocore.exceptions import ReadTimeoutError

from replayaudit.record import files
from replayaudit.storage import ABSENT, Url, name_within, place_of, s3, s3_client
from tests.support.store import CUT_SHORT, DROP, HANG, LOSE_REPLY, every

MIB = 1 << 20
LARGE = random.Random(1).randbytes(17 * MIB + 5)


def put(path, data=b"x"):
    files.make_folder(path.parent, parents=True)
    files.write_file(path, data)


def is_deletion(request):
    return request.method == "DELETE" or "delete" in request.query


def test_a_url_names_places_as_a_path_does_but_nothing_takes_it_for_one():
    url = place_of("s3://bucket/a//b.c/")
    assert (str(url), url.name, url.stem, url.suffix) == ("s3://bucket/a/b.c", "b.c", "b", ".c")
    assert list(map(str, url.parents)) == ["s3://bucket/a", "s3://bucket"]
    assert url.with_suffix(".d") == Url("bucket") / "a/b.d" and place_of("a/b") == Path("a/b")
    assert name_within(url, Url("bucket")) == "a/b.c" and name_within(url, url) == "."
    assert name_within(url, Url("bucket", "a/b")) is name_within(url, Path("s3:")) is None
    with pytest.raises(TypeError):
        os.fspath(url)


def test_the_client_for_stores_is_not_imported_for_a_path(tmp_path):
    code = "import sys, replayaudit; replayaudit.RunFolder(sys.argv[1]).key(); "
    subprocess.run(
        [sys.executable, "-c", code + "assert 'botocore' not in sys.modules", tmp_path], check=True
    )


def test_a_file_reads_back_whole_and_in_ranges(anywhere):
    files.write_file(path := anywhere / "a b+c%20é", b"0123", memoryview(b"456789"))
    assert files.read_file(path) == b"0123456789" and files.files_in(anywhere) == [path]
    ranges = (2, 3), (8, 5), (7, None), (10, 1), (3, 0)
    assert [files.read_file(path, *each) for each in ranges] == [b"234", b"89", b"789", b"", b""]
    before = files.stat_of(path)
    files.write_file(path, b"new")
    assert (before.size_bytes, files.stat_of(path).size_bytes) == (10, 3)
    assert files.entries_in(anywhere) == [files.stat_of(path)]


def test_what_is_not_there_is_reported_as_absent(anywhere):
    put(anywhere / "step-10" / "a")
    path = anywhere / "step-1"
    for ask in files.read_file, files.stat_of, lambda each: files.reading(each).__enter__():
        with pytest.raises(ABSENT):
            ask(path)
    assert not files.is_there(path) and files.files_in(path) == files.entries_in(path) == []
    files.delete_file(path)
    files.delete_folder(path)
    assert files.is_folder(anywhere / "step-10") and not files.is_file(anywhere / "step-10")


def test_listing_and_deleting_a_folder_leave_its_namesakes_alone(anywhere):
    for name in "step-1/a", "step-1/b/c", "step-10/a", "step-1.audit":
        put(anywhere / name, name.encode())
    assert [each.name for each in files.files_in(anywhere, "step-1?")] == ["step-10"]
    found = files.entries_in(anywhere / "step-1")
    assert [(each.name, each.is_folder) for each in found] == [("a", False), ("b", True)]
    found = files.entries_in(anywhere / "step-1", deep=True)
    assert [(each.name, each.size_bytes) for each in found] == [("a", 8), ("b/c", 10)]
    files.delete_folder(anywhere / "step-1")
    assert [each.name for each in files.files_in(anywhere)] == ["step-1.audit", "step-10"]


def test_one_of_several_writers_creates_a_new_file(anywhere):
    def create(number):
        try:
            files.write_file(anywhere / "key", b"%d" % number, replace=False)
        except FileExistsError:
            return []
        return [b"%d" % number]

    with ThreadPoolExecutor(8) as writers:
        winners = [each for won in writers.map(create, range(8)) for each in won]
    assert winners == [files.read_file(anywhere / "key")]
    assert files.files_in(anywhere) == [anywhere / "key"]


def test_a_stream_that_ends_with_an_error_leaves_the_old_file(anywhere):
    put(path := anywhere / "shard", b"old")
    with pytest.raises(KeyError), files.writing(path) as file:
        file.write(LARGE)
        raise KeyError
    assert files.read_file(path) == b"old" and files.files_in(anywhere) == [path]


def test_a_large_file_is_streamed_copied_and_read_at_any_offset(anywhere, tmp_path, monkeypatch):
    monkeypatch.setattr(s3, "COPIED_PART_BYTES", 8 * MIB)
    with files.writing(anywhere / "a") as file:
        file.writelines([LARGE[:5], b"", LARGE[5:]])
    files.copy_file(anywhere / "a", anywhere / "b")
    with files.reading(anywhere / "b") as file:
        assert file.seek(-3, os.SEEK_END) == len(LARGE) - 3 and file.read(9) == LARGE[-3:]
        file.seek(8 * MIB - 2)
        assert file.readinto(four := bytearray(4)) == 4 and four == LARGE[8 * MIB - 2 :][:4]
    files.copy_file(anywhere / "b", tmp_path / "c")
    assert (tmp_path / "c").read_bytes() == LARGE


def test_small_reads_of_an_object_take_one_request_for_each_8_mib(store):
    put(store.url / "a", LARGE)
    store.requests.clear()
    with files.reading(store.url / "a") as file:
        assert b"".join(iter(lambda: file.read(70_000), b"")) == LARGE
    assert [each.method for each in store.requests] == ["HEAD", "GET", "GET", "GET"]


def test_a_listing_longer_than_a_page_is_complete(store, monkeypatch):
    for number in range(5):
        put(store.url / str(number))
    ask = s3.ask
    monkeypatch.setattr(s3, "ask", lambda *what, **how: ask(*what, MaxKeys=2, **how))
    assert [each.name for each in files.files_in(store.url)] == list("01234")


@pytest.mark.parametrize("outcome", [503, 429, 404, 200, DROP, LOSE_REPLY, CUT_SHORT])
def test_every_operation_succeeds_though_each_first_try_fails(store, outcome):
    """The proxy's own 404 and 200 are those of a load balancer that has lost its way."""
    spoil, folder, chance = every(1, outcome), store.url, random.getstate()
    store.trouble = lambda r: None if outcome == 200 and is_deletion(r) else spoil(r)
    files.write_file(folder / "key", b"mine", replace=False)
    with pytest.raises(FileExistsError):
        files.write_file(folder / "key", b"mine", replace=False)
    files.write_file(folder / "large", LARGE)
    files.copy_file(folder / "key", folder / "copy")
    with files.reading(folder / "large") as file:
        assert file.read() == LARGE
    assert files.read_file(folder / "copy") == b"mine" and not files.is_there(folder / "none")
    files.delete_file(folder / "copy")
    assert [each.name for each in files.entries_in(folder)] == ["key", "large"]
    files.delete_folder(folder)
    assert files.files_in(folder) == [] and random.getstate() == chance


@pytest.mark.parametrize("outcome", [503, 403, 404, DROP])
def test_a_failing_store_raises_an_os_error_that_is_not_absence(store, outcome):
    store.limit_tries()
    put(path := store.url / "a")
    store.trouble = lambda request: outcome
    for ask in (
        *(files.is_there, files.is_file, files.read_if_there, files.read_checked, files.files_in),
        *(files.entries_in, files.write_file, files.delete_file, files.delete_folder),
    ):
        with pytest.raises(OSError, match=str(path)) as raised:
            ask(path)
        assert not isinstance(raised.value, ABSENT)


def test_a_failed_read_is_not_passed_off_as_a_damaged_file(store):
    store.limit_tries()
    put(store.url / "a.zip", bytes(100))
    store.trouble = lambda request: 503 if request.method == "GET" else None
    with pytest.raises(OSError, match="the store failed"), files.reading(store.url / "a.zip") as f:
        zipfile.ZipFile(f)


def test_an_object_that_is_replaced_while_it_is_read_gives_no_mixture(store):
    put(store.url / "a", LARGE)
    with pytest.raises(OSError), files.reading(store.url / "a") as file:
        assert file.read(1) == LARGE[:1]
        put(store.url / "a", LARGE[::-1])
        file.read()


def test_after_one_request_has_given_up_on_a_silent_store_the_next_is_quick(store, monkeypatch):
    for name, value in {"PATIENCE_S": 600, "SILENCE_S": 600, "HASTY_SILENCE_S": 0.1}.items():
        monkeypatch.setattr(s3_client, name, value)
    store.limit_tries()
    silence = ReadTimeoutError(endpoint_url="the store")
    with mock.patch.object(s3_client, "_send", side_effect=silence), pytest.raises(OSError):
        files.is_there(store.url / "a")
    store.trouble = lambda request: HANG
    with pytest.raises(OSError, match="timeout"):
        files.is_there(store.url / "a")


def test_a_store_that_has_failed_at_once_may_then_answer_slowly(store, monkeypatch):
    monkeypatch.setattr(s3_client, "HASTY_SILENCE_S", 1e-6)
    store.limit_tries(1)
    store.go_down()
    with pytest.raises(OSError):
        files.is_there(store.url / "a")
    store.come_back()
    assert not files.is_there(store.url / "a")


def test_a_store_that_ignores_conditional_writes_is_refused_and_loses_nothing(store, monkeypatch):
    put(store.url / "secret", b"old")
    ask = s3.ask
    monkeypatch.setattr(s3, "ask", lambda *what, IfNoneMatch="", **how: ask(*what, **how))
    with pytest.raises(OSError, match="If-None-Match"):
        files.write_file(store.url / "secret", b"new", replace=False)
    assert files.read_file(store.url / "secret") == b"old"
    assert files.files_in(store.url) == [store.url / "secret"]


def test_wrong_credentials_are_refused_at_the_first_try(store, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(OSError, match="refuses these credentials"):
        files.files_in(store.url)
    assert len(store.requests) == 1


def test_a_long_outage_costs_one_long_wait_and_a_slow_store_is_not_shut_out(store, monkeypatch):
    """The clock is simulated. A reply comes if the store takes no longer than its client allows."""
    clock = SimpleNamespace(now_s=0.0, store_takes_s=math.inf)

    def sleep(seconds):
        clock.now_s += seconds

    def send(client, operation, arguments):
        sleep(min(clock.store_takes_s, silence_s := client.meta.config.read_timeout))
        if clock.store_takes_s > silence_s:
            raise ReadTimeoutError(endpoint_url="the store")
        return {}

    def write_a_note():
        began_s = clock.now_s
        with contextlib.suppress(OSError):
            files.write_file(store.url / "note")
            return None
        return clock.now_s - began_s

    time = SimpleNamespace(monotonic=lambda: clock.now_s, sleep=sleep)
    monkeypatch.setattr(s3_client, "time", time)
    monkeypatch.setattr(s3_client, "_send", send)
    first_s, *later_s = (write_a_note() for _ in range(100))
    assert 50 < first_s <= 80 and max(later_s) <= 20 and sum(later_s) < 3 * len(later_s)
    clock.store_takes_s = 10
    assert [write_a_note() for _ in range(40)][31:] == [None] * 9
