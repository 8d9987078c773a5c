"""Cases in which the rounds alone would take an incomplete copy for a complete one."""

import contextlib
import shutil
from pathlib import Path

import pytest
from BTrees.OOBTree import OOBTree
from cluster import Cluster, await_reclaimed, is_reclaimed, until
from persistent.mapping import PersistentMapping
from storage.databases import id_of
from ZODB.blob import Blob
from ZODB.FileStorage import FileStorage
from ZODB.fsIndex import fsIndex
from ZODB.POSException import ReadConflictError, StorageError

import winnow
from migration.moving import Move, contents, let_a_window_pass
from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._opening import open_source

pytestmark = pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::DeprecationWarning")

KILLED_IN_THE_WALK = """
import os
from winnow_zodb.migrate import _deletions
_deletions._deleted_tops = lambda *_: os._exit(9)
"""

# A job that connects, commits and leaves, after the command has begun and before its first round.
VISITING = """
import ZODB.config
from winnow_zodb.migrate._migration import Migration
catch_up = Migration.catch_up
def visited(migration):
    db = ZODB.DB(ZODB.config.storageFromString({!r}))
    with db.transaction() as connection:
        connection.root.order = "paid"
    db.close()
    catch_up(migration)
Migration.catch_up = visited
"""

# The site moves a page up to the root, just after the release's walk has read the root.
MOVING = """
import ZODB, winnow_zodb
from winnow_zodb.migrate import _deletions
read_all = _deletions.read_all
def read_and_move(client, ids, at):
    yield from read_all(client, ids, at)
    if ids == [0]:
        db = ZODB.DB(winnow_zodb.WinnowStorage({!r}, {!r}))
        with db.transaction() as connection:
            connection.root.page = connection.root.folder.pop("page")
        db.close()
_deletions.read_all = read_and_move
"""


def test_only_a_primary_that_is_left_alone_ends_it(cluster: Cluster, tmp_path: Path) -> None:
    with Move("zeo", cluster, tmp_path) as move:
        old = move.old()
        old.put(first=1)
        (tmp_path / "replica").mkdir()
        shutil.copy(tmp_path / "Data.fs", tmp_path / "replica")
        replica = f"server {move.zeo_server(tmp_path / 'replica', read_only=True)}\n"
        old.put(second=2)

        (tmp_path / "replica.conf").write_text(
            f"%import ZEO\n<clientstorage>\n{replica}wait-timeout 2\n</clientstorage>"
        )
        move.source = ["replica.conf"]
        assert "no writable ZEO server" in move.run("--finish", code=1)

        (tmp_path / "both.conf").write_text(move.section.replace("server ", replica + "server "))
        move.source = ["both.conf"]
        assert "still in use" in move.run("--finish", code=1)
        old.db.close()
        assert "still in use" in move.run("--finish", first=VISITING.format(move.section), code=1)
        with pytest.raises(StorageError, match="has not ended"):
            move.new()

        move.run("--finish")
        assert dict(move.new().root) == {"first": 1, "second": 2, "order": "paid"}


def test_a_relstorage_that_may_fail_over_is_refused(tmp_path: Path) -> None:
    (tmp_path / "replicas").write_text("localhost\n")
    (path := tmp_path / "zope.conf").write_text(
        f"%import relstorage\n<relstorage>\nreplica-conf {tmp_path}/replicas\n"
        f"<sqlite3>\ndata-dir {tmp_path}/sqlite\n</sqlite3>\n</relstorage>\n"
    )
    with (
        pytest.raises(MigrationError, match="only the primary"),
        open_source(path, None, tmp_path / "downloads"),
    ):
        pass


def test_an_idle_client_of_relstorage_stops_it(cluster: Cluster, tmp_path: Path) -> None:
    with Move("relstorage", cluster, tmp_path) as move:
        move.old().put(first=1)
        assert "still in use" in move.run("--finish", code=1)
        visiting = VISITING.format(move.section)
        assert "still in use" in move.run("--finish", "--clients-stopped", first=visiting, code=1)
        move.run("--finish", "--clients-stopped")


def test_what_the_iterator_skips_and_a_blob_that_grew_are_copied(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("zeo", cluster, tmp_path) as move:
        old, path = move.old(), tmp_path / "Data.fs"
        page, file, mounted = PersistentMapping(), Blob(b"whole"), PersistentMapping(text="kept")
        old.put(page=page, file=file)
        start = path.stat().st_size
        with old.manager:
            old.root["edits"] = 1
            page["child"] = PersistentMapping(file=Blob(b"new"))
            old.connection.add(mounted)
        header = path.read_bytes().index(old.root._p_oid + old.root._p_serial, start)
        old.put(edits=2, undone=PersistentMapping())
        with old.manager as transaction:
            old.db.undo(old.db.undoLog(0, 1)[0]["id"], transaction)
        old.put(edits=3)
        expected = contents(old)
        old.db.close()
        with path.open("r+b") as data:  # The replaced record's pointer to its transaction.
            data.seek(header + 24)
            data.write(bytes(8))
        (blob,) = (it for it in tmp_path.glob("blobs/**/*.blob") if it.read_bytes() == b"whole")
        blob.chmod(0o600)
        blob.write_bytes(b"who")
        move.run()
        blob.write_bytes(b"whole")

        move.run("--finish")

        new = move.new()
        assert contents(new) == expected
        assert new.connection.get(mounted._p_oid)["text"] == "kept"


@pytest.mark.parametrize("damaged", ["length", "index"])
def test_an_old_state_does_not_replace_a_good_copy(
    damaged: str, cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        old, path, index = move.old(), tmp_path / "Data.fs", tmp_path / "Data.fs.index"
        old.put(orders=1)
        place, early = path.stat().st_size, fsIndex(dict(old.db.storage._index))
        old.put(orders=2)
        old.put(orders=3)
        with old.manager:  # ZODB checks an index only against the last transaction.
            old.connection.add(last := PersistentMapping())
        early[last._p_oid] = old.db.storage._index[last._p_oid]
        old.db.close()
        move.run()
        whole, copied = path.read_bytes(), move.client.read([])
        if damaged == "length":
            index.unlink()
            path.write_bytes(whole[: place + 11] + b"\1" + whole[place + 12 :])
        else:
            early.save(len(whole), str(index))

        assert "may be damaged" in move.run("--finish", code=1)
        assert not move.client.changes(copied).commits

        path.write_bytes(whole)
        index.unlink(missing_ok=True)
        move.run("--finish")
        assert move.new().root["orders"] == 3


@pytest.mark.parametrize("kind", ["file", "zeo"])
def test_a_pack_may_drop_the_last_transaction(kind: str, cluster: Cluster, tmp_path: Path) -> None:
    with Move(kind, cluster, tmp_path) as move:
        old = move.old()

        def write_only_garbage() -> None:
            with old.manager:
                old.connection.add(PersistentMapping())

        write_only_garbage()
        move.run()
        old.db.pack()
        old.put(news="today")
        write_only_garbage()
        move.run()
        write_only_garbage()
        old.db.pack(days=-1)
        old.db.close()

        move.run("--finish")
        assert move.new().root["news"] == "today"


def test_all_is_kept_until_it_is_released_and_no_rescue_harms_it(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        old, client = move.old(), move.client
        moved, shared = PersistentMapping(), PersistentMapping()
        old.put(moved=moved, shared=shared)
        old.put(moved=None)
        old.db.close()
        move.run()
        start = client.read([])
        move.run("--finish")

        with pytest.raises(winnow.InvalidError, match="bodies hold ids"):
            client.operator.relink(id_of(moved), winnow.ROOT)
        end, seal = client.changes(start).commits
        client.operator.undo(seal.tid)
        with pytest.raises(winnow.InvalidError, match="ended a ZODB migration"):
            client.operator.undo(end.tid)

        move.new().put(shared=None)
        client.operator.resume()
        let_a_window_pass(client)
        assert not is_reclaimed(client, id_of(moved))
        assert not is_reclaimed(client, id_of(shared))

        move.source = []
        assert "has detached" in move.run("--release")
        await_reclaimed(client, id_of(moved))
        await_reclaimed(client, id_of(shared))
        move.new().put(still="writable")


def test_the_preview_names_a_deletion_before_the_release(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        folder = PersistentMapping(page=PersistentMapping(), moved=PersistentMapping())
        move.finish_with(folder=folder)
        new = move.new()
        new.put(folder=None, other=PersistentMapping(moved=new.root["folder"]["moved"]))
        move.source = []
        assert "--without-list" in move.run("--release", "--work=elsewhere", code=1)
        released = int(move.run("--release").partition("Commit ")[2].split()[0])
        assert move.listed("deleted") == {id_of(folder): "0x0"}
        preview = move.client.operator.preview
        until(lambda: (rows := preview().subtrees) and all(it.counted for it in rows))
        assert id_of(folder) in [it.top for it in preview().subtrees]
        move.client.operator.undo(released)
        assert "has detached" in move.run("--release")


def test_a_move_during_the_release_is_not_listed(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        move.finish_with(folder=PersistentMapping(page=PersistentMapping()))
        move.source = []
        move.run("--release", first=MOVING.format(cluster.urls, cluster.application_token))
        assert "page" in move.new().root
        assert move.listed("deleted") == {}
        assert not move.client.operator.list_holds()


def test_a_release_ends_the_hold_of_a_killed_one(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        move.finish_with(folder=PersistentMapping())
        move.source = []
        move.attempt("--release", first=KILLED_IN_THE_WALK)
        assert move.client.operator.list_holds()

        move.run("--release", "--without-list")

        assert not move.client.operator.list_holds()


@pytest.mark.xfail(strict=True, raises=KeyError, reason="keeper-hides-a-deletion.md")
def test_the_preview_names_a_deletion_without_a_release(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        migrated, added = PersistentMapping(), PersistentMapping()
        move.finish_with(migrated=migrated)
        new = move.new()
        new.put(migrated=None, added=added)
        new.put(added=None)
        preview = move.client.operator.preview
        until(lambda: id_of(added) in [it.top for it in preview().subtrees])
        assert {it.top: it for it in preview().subtrees}[id_of(migrated)]


@pytest.mark.parametrize("kind", ["file", "zeo"])
def test_a_job_that_writes_after_the_end_stops_the_release(
    cluster: Cluster, tmp_path: Path, kind: str
) -> None:
    with Move(kind, cluster, tmp_path) as move:
        move.finish_with(orders=PersistentMapping())
        job = move.old()
        with job.manager:
            job.root["orders"]["paid"] = 1
        orders, commits = id_of(job.root["orders"]), move.client.status().commits
        job.db.close()
        FileStorage(str(tmp_path / "other.fs")).close()
        move.source = []

        if kind == "zeo":
            assert "give its Data.fs" in move.run("--release", code=1)
            assert "has taken commits since" in move.run("--release", "zope.conf", code=1)
            assert "is not the old database" in move.run("--release", "other.fs", code=1)
            move.source = ["Data.fs"]
        assert "has taken commits since" in move.run("--release", code=1)

        assert move.listed("late").keys() == {orders}
        assert move.client.status().commits == commits
        move.source = []
        assert "has detached" in move.run("--release", "--without-comparing")


def test_the_release_compares_the_file_of_a_stopped_server(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("zeo", cluster, tmp_path) as move:
        move.finish_with(first=1)
        shutil.copy(tmp_path / "Data.fs", tmp_path / "fenced.fs")
        (tmp_path / "fenced.fs").chmod(0o400)
        move.source = ["fenced.fs"]

        assert "has detached" in move.run("--release")


def test_the_release_lists_what_emptied_buckets_held(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        documents = {key: PersistentMapping() for key in range(200)}
        move.finish_with(folder=OOBTree(documents), index=PersistentMapping(documents))
        new = move.new()
        with new.manager:
            del new.root["index"]
            for key in range(50, 150):
                del new.root["folder"][key]
        move.source = []
        move.run("--release")
        listed = move.listed("deleted")
        assert [key for key, it in documents.items() if id_of(it) in listed] == [*range(50, 150)]


def test_the_root_stays_writable_if_the_keeper_has_gone(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        move.finish_with(first=1)
        new, root = move.new(), move.client.get(winnow.ROOT)
        # As a storage of 0.3.0 writes it.
        move.client.commit([winnow.api.Write(id=root.id, version=root.version, data=root.data)])
        move.client.operator.resume()
        await_reclaimed(move.client, root.refs[-1])

        with contextlib.suppress(ReadConflictError):
            new.put(second=2)
        new.put(second=2)
        assert move.new().root["second"] == 2
