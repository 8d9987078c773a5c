"""Objects whose serials are not their versions."""

import json
import shutil
from pathlib import Path

import pytest
from BTrees.Length import Length
from cluster import Cluster
from persistent.mapping import PersistentMapping
from persistent.timestamp import TimeStamp
from storage.databases import id_of
from ZODB.blob import Blob
from ZODB.POSException import ConflictError, ReadConflictError
from ZODB.utils import p64, u64

import winnow
from migration.moving import Move, contents
from winnow_zodb._bodies import MARKER
from winnow_zodb._serials import as_migrated, is_migrated, serial_of


def test_an_old_serial_that_is_also_a_tids_keeps_its_time() -> None:
    for tid in range(1_800_000_000_000_000 - 50_000, 1_800_000_000_000_000 + 50_000):
        moved = as_migrated(serial_of(tid))
        assert is_migrated(moved)
        assert not is_migrated(serial_of(tid))
        assert TimeStamp(moved).timeTime() == TimeStamp(serial_of(tid)).timeTime()


def test_migrated_objects_conflict_merge_and_are_undone(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        old = move.old()
        old.put(count=Length(), page=PersistentMapping(), file=Blob(b"old"), own=Length())
        serial = old.root["page"]._p_serial
        old.db.close()
        move.run("--finish")
        first, merging, writing, reading = (move.new(cache_size=0) for _ in range(4))
        assert not first.db.undoLog()

        with first.manager:
            first.root["page"]._p_activate()
            first.connection.readCurrent(first.root["page"])
            first.root["own"].change(1)
        with first.manager, first.root["file"].open("a") as file:
            file.write(b" and new")
            first.root["count"].change(1)
            first.root["page"]["by"] = "first"
        edit = first.db.undoLog()[0]["id"]
        merging.root["count"].change(10)
        merging.manager.commit()
        writing.root["page"]["by"] = "another"
        with pytest.raises(ConflictError):
            writing.manager.commit()
        assert Path(reading.root["file"].committed()).read_bytes() == b"old"
        assert not reading.root["page"]
        reading.connection.readCurrent(reading.root["page"])
        reading.root["own"].change(1)
        with pytest.raises(ReadConflictError):
            reading.manager.commit()

        oid, storage = first.root["page"]._p_oid, first.db.storage
        newer, older = (it["tid"] for it in storage.history(oid, 9))
        assert older == as_migrated(serial)
        assert storage.loadBefore(oid, newer) == (storage.loadSerial(oid, older), older, newer)

        with first.manager as transaction:
            first.db.undo(edit, transaction)
        root = move.new().root
        assert (root["count"](), dict(root["page"])) == (10, {})
        assert root["page"]._p_serial > newer
        assert Path(root["file"].committed()).read_bytes() == b"old"


def test_an_operators_undo_gives_a_migrated_object_a_new_serial(
    cluster: Cluster, tmp_path: Path
) -> None:
    with Move("file", cluster, tmp_path) as move:
        move.finish_with(count=Length())
        new, late = move.new(), move.new()
        late.root["count"].change(10)
        with new.manager:
            new.root["count"].change(1)

        undone = move.client.operator.undo(int(new.db.undoLog()[0]["id"]))

        with new.manager:
            assert (new.root["count"](), new.root["count"]._p_serial) == (0, serial_of(undone.tid))
        late.manager.commit()
        serials = [it["tid"] for it in new.db.history(new.root["count"]._p_oid, 9)]
        assert serials == sorted(set(serials), reverse=True)
        assert [is_migrated(it) for it in serials] == [False, False, False, True]


def test_the_end_of_a_migration_without_a_keeper_is_not_undone(cluster: Cluster) -> None:
    """Release 0.3.0 ended with one commit, after which Zope never writes the root."""
    with cluster.client() as client:
        for body in MARKER + b"{}", b"the site's root":
            root = client.get(winnow.ROOT)
            end = client.commit([winnow.api.Write(id=root.id, version=root.version, data=body)])

        with pytest.raises(winnow.InvalidError, match="migration"):
            client.operator.undo(end.tid)


def test_imports_and_restores_keep_every_time(tmp_path: Path) -> None:
    """The second copy is made of the first, with objects that were imported and others."""
    export, backup = tmp_path / "site.jsonl", tmp_path / "backup"
    with Cluster(tmp_path / "a", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        move.finish_with(migrated=Length(), written=Length(), merged=Length())
        new = move.new()
        new.put(file=Blob(b"content"))
        for name in "written", "merged":
            with new.manager:
                new.root[name].change(1)
        before = contents(new)
        cluster.command("export", export)

    with Cluster(tmp_path / "b", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        cluster.command("import", export)
        assert contents(move.new()) == before
        imported = move.new()
        oid, storage = imported.root["written"]._p_oid, imported.db.storage
        record, serial = storage.load(oid)
        assert storage.loadBefore(oid, p64(u64(serial) + 1)) == (record, serial, None)
        assert storage.loadBefore(oid, serial) is None
        editors = move.new(cache_size=0), move.new(cache_size=0)
        for editor in editors:
            editor.root["merged"].change(10)
        for editor in editors:
            editor.manager.commit()
        assert move.new().root["merged"]() == 21
        before = contents(move.new())
        cluster.command("backup", "--once", "--to", backup)

    with Cluster(tmp_path / "c", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        cluster.command("restore", "--from", backup)
        assert contents(move.new()) == before


def test_a_second_import_keeps_a_migrated_time_and_that_of_an_undo(tmp_path: Path) -> None:
    """The original version of the migrated object and of the keeper is
    that of a first import, as it is if that one kept none."""
    export = tmp_path / "site.jsonl"
    with Cluster(tmp_path / "a", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        move.finish_with(migrated=Length(), undone=Length())
        new = move.new()
        with new.manager:
            new.root["undone"].change(1)
        late = move.client.operator.undo(int(new.db.undoLog()[0]["id"])).tid
        move.source = []
        move.run("--release")
        keeper = move.client.get(winnow.ROOT).refs[-1]
        migrated, before = id_of(new.root["migrated"]), contents(new)
        cluster.command("export", export)
    lines = [json.loads(line) for line in export.read_text().splitlines()]
    del lines[-1]["digest"]
    for id in migrated, keeper:
        next(it for it in lines if it.get("id") == str(id))["originalVersion"] = late + 10**9
    export.write_text("\n".join(map(json.dumps, lines)))
    with Cluster(tmp_path / "b", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        cluster.command("import", export)
        after = contents(move.new())
    assert after == before
    shutil.rmtree(tmp_path)
