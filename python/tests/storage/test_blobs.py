import errno
import io
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from cluster import await_reclaimed, needs, run, until
from ZODB.blob import Blob
from ZODB.POSException import ConflictError, StorageError

import winnow
from storage.databases import Databases, id_of
from winnow_zodb._blob_files import BlobFiles
from winnow_zodb._bodies import with_serial


def content(blob: Any) -> bytes:
    with blob.open() as file:
        return bytes(file.read())


def rewrite(blob: Any, data: bytes) -> None:
    with blob.open("w") as file:
        file.write(data)


def test_blobs_of_any_size_reach_another_machine(databases: Databases) -> None:
    contents = [random.randbytes(size) for size in (0, 1, 700_000, 700_000, 1 << 20, 9_000_000)]
    databases.session().put(all=[Blob(it) for it in contents])

    assert [content(it) for it in databases.session().root["all"]] == contents


def test_a_blob_may_end_like_a_migrated_record(databases: Databases) -> None:
    contents = [with_serial(bytes(size), bytes(8)) for size in (5, (1 << 20) - 16)]
    contents.append(contents[1] + b"the second chunk")
    databases.session().put(all=[Blob(it) for it in contents])

    assert [content(it) for it in databases.session().root["all"]] == contents


def test_small_blobs_do_not_count_toward_the_limit(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    session, prepare = databases.session(), winnow.Client.prepare

    def limited(client: winnow.Client, id: str, writes: Any, *rest: Any, **named: Any) -> object:
        if sum(len(it.data) for it in writes) > 100_000:
            raise winnow.TooLargeError("over this test's limit")
        return prepare(client, id, writes, *rest, **named)

    monkeypatch.setattr(winnow.Client, "prepare", limited)
    contents = [random.randbytes(size) for size in (0, 50_000, 2 << 20)]
    session.put(text=bytes(90_000), all=[Blob(it) for it in contents])
    with pytest.raises(StorageError, match="too large"):
        session.put(text=bytes(110_000), more=Blob(b"small"))

    assert [content(it) for it in databases.session().root["all"]] == contents


def test_a_refused_upload_keeps_what_its_transaction_links(databases: Databases) -> None:
    session = databases.session()
    session.put(old=Blob(b"old"))
    old = session.root["old"]
    full = winnow.UnavailableError("full")
    with (
        mock.patch.object(type(databases.client.attachments), "write", side_effect=full) as write,
        mock.patch.object(winnow.Client, "keep") as keep,
        pytest.raises(Exception, match="full"),
    ):
        session.put(new=[Blob(bytes(2 << 20)), Blob(bytes(2 << 20))], pasted=old)

    assert write.call_count == 1
    assert id_of(old) in keep.call_args.args[0]
    assert "new" not in databases.session().root


def test_so_do_small_blobs_that_must_go_ahead_of_it(databases: Databases) -> None:
    session = databases.session()
    session.put(old=Blob(b"old"))
    old = session.root["old"]
    with (
        mock.patch.object(winnow.Client, "prepare", side_effect=winnow.TooLargeError("large")),
        mock.patch.object(winnow.Client, "commit", side_effect=winnow.UnavailableError("full")),
        mock.patch.object(winnow.Client, "keep") as keep,
        pytest.raises(Exception, match="full"),
    ):
        session.put(new=Blob(b"small"), pasted=old)

    assert [id_of(old) in call.args[0] for call in keep.call_args_list] == [True]


def test_a_snapshot_keeps_the_old_content_until_it_is_reclaimed(databases: Databases) -> None:
    writer, client = databases.session(), databases.client
    writer.put(a=Blob(b"old"))
    (attachment,) = client.get(id_of(writer.root["a"])).refs
    (chunk,) = client.get(attachment).refs
    reader = databases.session(cache_size=0)
    with writer.manager:
        rewrite(writer.root["a"], b"new")

    assert content(reader.root["a"]) == b"old"
    await_reclaimed(client, chunk)
    with reader.manager:
        assert content(reader.root["a"]) == b"new"


def test_a_blob_of_a_snapshot_past_the_window_is_a_conflict(
    databases: Databases, tmp_path: Path
) -> None:
    writer, client = databases.session(), databases.client
    writer.put(a=Blob(b"old"))
    (attachment,) = client.get(id_of(writer.root["a"])).refs
    blob = databases.session(cache_size=0, blob_dir=tmp_path).root["a"]
    assert content(blob) == b"old"
    with writer.manager:
        rewrite(writer.root["a"], b"new")
    await_reclaimed(client, attachment)
    Path(blob.committed()).unlink()

    with pytest.raises(ConflictError):
        content(blob)


def test_a_conflict_leaves_no_file(databases: Databases, tmp_path: Path) -> None:
    loser = databases.session(blob_dir=tmp_path)
    loser.root["a"] = Blob(b"lost")
    databases.session().put(a=None)

    with pytest.raises(ConflictError):
        loser.manager.commit()
    assert not [it for it in tmp_path.rglob("*") if it.is_file()]


def test_a_copy_that_was_removed_is_fetched_again(databases: Databases, tmp_path: Path) -> None:
    session = databases.session(blob_dir=tmp_path)
    session.put(a=Blob(b"kept"))
    Path(session.root["a"].committed()).unlink()

    assert content(session.root["a"]) == b"kept"


def test_the_folder_is_trimmed_from_the_longest_unused(tmp_path: Path) -> None:
    def keep(files: BlobFiles, id: int) -> Path:
        (tmp_path / "new").write_bytes(bytes(100))
        return files.keep(files.take(str(tmp_path / "new")), id, 1)

    roomy = BlobFiles(tmp_path, 1, 10_000)
    paths = [keep(roomy, id) for id in range(5)]
    for id, path in enumerate(paths):
        os.utime(path, (time.time() - 1000 + id, 0))
    assert roomy.find(0, 1) == paths[0]

    paths.append(keep(BlobFiles(tmp_path, 1, 300), 5))

    until(lambda: [it.exists() for it in paths] == [True, False, False, False, True, True])


def test_a_crawl_is_trimmed_too_but_not_the_name_that_a_thread_was_given(tmp_path: Path) -> None:
    files = BlobFiles(tmp_path, 1, 300)
    given = files.download(io.BytesIO(bytes(100)), 0, 1)

    with ThreadPoolExecutor(1) as crawler:
        list(crawler.map(lambda id: files.download(io.BytesIO(bytes(100)), id, 1), range(1, 20)))

    until(lambda: len(list(tmp_path.rglob("*.blob"))) <= 3)
    assert given.exists()


def test_a_full_disk_is_trimmed_for_an_upload_and_for_a_download(tmp_path: Path) -> None:
    program = """if True:
        import io, pathlib, subprocess, sys
        from winnow_zodb._blob_files import BlobFiles

        disk = pathlib.Path(sys.argv[1])
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=10m", "tmpfs", disk], check=True)
        (disk / "winnow-1/0").mkdir(parents=True)
        for version in range(10):
            (disk / f"winnow-1/0/0.{version}.blob").write_bytes(bytes(1 << 20))
        files = BlobFiles(disk, 1, 1 << 30)
        (upload := files.temporary / "upload").write_bytes(bytes(3 << 20))
        upload.unlink()
        assert files.download(io.BytesIO(bytes(9 << 20)), 1, 1).stat().st_size == 9 << 20
    """
    own_mounts = "unshare", "--map-root-user", "--mount"
    needs(subprocess.run([*own_mounts, "true"]).returncode == 0, "unshare")
    run(*own_mounts, sys.executable, "-c", program, tmp_path)


def test_an_append_that_met_a_full_disk_leaves_no_part_of_the_content(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    def copy_half(source: Any, sink: Any) -> None:
        with sink:
            sink.write(source.read(2))
        raise OSError(errno.ENOSPC, "No space left")

    session = databases.session()
    session.put(a=Blob(b"kept"))
    monkeypatch.setattr("ZODB.utils.cp", copy_half)
    with pytest.raises(OSError, match="No space"), session.manager:
        session.root["a"].open("a")
    monkeypatch.undo()

    with session.manager, session.root["a"].open("a") as file:
        file.write(b"!")

    assert content(databases.session().root["a"]) == b"kept!"


def test_the_temporary_folder_of_a_killed_process_goes_with_the_next_one(tmp_path: Path) -> None:
    start = "from winnow_zodb._blob_files import BlobFiles; files = BlobFiles(None, 1, 1000)\n"
    killed = "import os; os.kill(os.getpid(), 9)"
    living = "folder = files.temporary; BlobFiles(None, 1, 1000); assert folder.exists()"
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", start + killed], env=environment)
    assert list(tmp_path.iterdir())

    run(sys.executable, "-c", start + living, env=environment)

    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(("mode", "expected"), [("a", b"kept!"), ("r+", b"!ept")])
def test_an_edit_begins_with_the_content_though_the_copy_was_trimmed(
    databases: Databases, mode: str, expected: bytes
) -> None:
    session = databases.session()
    session.put(a=Blob(b"kept"))
    Path(session.root["a"].committed()).unlink()

    with session.manager, session.root["a"].open(mode) as file:
        file.write(b"!")

    assert content(databases.session().root["a"]) == expected


def test_a_folder_that_was_removed_is_made_again(databases: Databases, tmp_path: Path) -> None:
    session = databases.session(blob_dir=tmp_path / "blobs")
    databases.session().put(a=Blob(b"old"))
    shutil.rmtree(tmp_path / "blobs")

    with session.manager:
        rewrite(session.root["a"], content(session.root["a"]) + b" and new")

    assert content(databases.session().root["a"]) == b"old and new"


def test_a_temporary_folder_lasts_until_the_last_forked_process_exits(tmp_path: Path) -> None:
    program = """if True:
        import os
        from winnow_zodb._blob_files import BlobFiles

        files = BlobFiles(None, 1, 1000)
        unsaved = files.temporary / "unsaved"
        unsaved.write_text("still here")
        parent_has_ended, held_by_parent = os.pipe()
        if os.fork():
            files.close()
        else:
            os.close(held_by_parent)
            os.read(parent_has_ended, 1)
            print(unsaved.read_text())
    """
    printed = run(sys.executable, "-c", program, env=os.environ | {"TMPDIR": str(tmp_path)})

    assert printed == "still here\n"
    assert not list(tmp_path.iterdir())


def test_an_upload_that_is_reclaimed_while_its_process_stalls_is_a_conflict(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    session, commit = databases.session(), winnow.Client.commit

    def commit_and_stall(client: winnow.Client, writes: list[winnow.api.Write]) -> object:
        reply = commit(client, writes)
        await_reclaimed(databases.client, writes[-1].id)
        return reply

    monkeypatch.setattr("winnow._attachments._KeepAlive.start", lambda _: None)
    monkeypatch.setattr(winnow.Client, "commit", commit_and_stall)
    with pytest.raises(ConflictError, match="reclaimed"):
        session.put(a=Blob(bytes(5 << 20)))


def test_content_that_was_replaced_a_window_ago_is_a_conflict(databases: Databases) -> None:
    writer = databases.session()
    writer.put(a=Blob(b"old"))
    (attachment,) = databases.client.get(id_of(writer.root["a"])).refs
    reader = databases.session()
    reader.connection.prefetch(reader.root["a"])
    with writer.manager:
        rewrite(writer.root["a"], b"new")
    await_reclaimed(databases.client, attachment)

    with pytest.raises(ConflictError):
        content(reader.root["a"])
