"""The real zodbconvert, zodbupdate and zodbverify, on a site that came from a Data.fs."""

import contextlib
import logging
import os
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
import ZODB
import ZODB.config
from BTrees.IOBTree import IOBTree
from cluster import Cluster, window
from persistent.mapping import PersistentMapping
from storage.databases import Session, id_of
from ZODB.blob import Blob, is_blob_record
from ZODB.POSException import StorageError, Unsupported
from ZODB.utils import p64, u64
from zodbverify.verify import verify_zodb

from migration.moving import PROGRAMS, Move, contents, let_a_window_pass
from winnow_zodb import WinnowStorage

DESTINATIONS = {
    "file": "<filestorage {0}>\npath {1}/Out.fs\nblob-dir {1}/out-blobs\n</filestorage>",
    **{
        f"relstorage-{history}": f"<relstorage {{0}}>\nkeep-history {history}\n"
        "shared-blob-dir false\nblob-dir {1}/out-cache\n"
        "<sqlite3>\ndata-dir {1}/out\n</sqlite3>\n</relstorage>"
        for history in ("true", "false")
    },
}


def _section(cluster: Cluster, name: str = "") -> str:
    return (
        f"%import winnow_zodb\n<winnow {name}>\ncluster {cluster.folder}/cluster.json\n</winnow>\n"
    )


def _run(folder: Path, program: str, *words: str) -> None:
    ended = subprocess.run(
        [PROGRAMS / program, *words],
        cwd=folder,
        env={**os.environ, "PYTHONPATH": str(folder)},
        text=True,
        capture_output=True,
    )
    assert ended.returncode == 0, ended.stderr


def _site(move: Move) -> Session:
    """With objects and blobs from before the move and from after it."""
    old = move.old()
    pages = IOBTree({number: PersistentMapping(number=number) for number in range(1500)})
    old.put(pages=pages, small=Blob(b"small"), empty=Blob())
    old.put(large=Blob(os.urandom(2_500_000)), doomed=PersistentMapping())
    old.db.close()
    move.run("--finish")
    site = move.new()
    site.put(later=Blob(os.urandom(1_500_000)), doomed=None)
    with site.manager:
        site.root["pages"][7]["number"] = "edited"
    return site


def test_a_round_trip_keeps_oids_blobs_and_times(cluster: Cluster, tmp_path: Path) -> None:
    with Move("file", cluster, tmp_path) as move:
        expected = contents(_site(move))
        for kind, section in DESTINATIONS.items():
            (home := tmp_path / kind).mkdir()
            both = _section(cluster, "source") + section.format("destination", home)
            (home / "convert.conf").write_text(both)

            _run(home, "zodbconvert", "convert.conf")

            copy = ZODB.config.storageFromString("%import relstorage\n" + section.format("", home))
            with contextlib.closing(ZODB.DB(copy)) as db:
                session = Session(db)
                assert contents(session) == expected, kind
                session.put(new=PersistentMapping())
                assert id_of(session.root["new"]) not in expected
        assert not move.client.operator.list_holds()


def test_zodbupdate_renames_a_class_and_zodbverify_sees_it(
    cluster: Cluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    (tmp_path / "renamed.py").write_text(
        "import persistent.mapping\nclass Page(persistent.mapping.PersistentMapping): pass\n"
    )
    (rules := tmp_path / "renamed-1.dist-info").mkdir()
    (rules / "METADATA").write_text("Name: renamed\nVersion: 1\n")
    (rules / "entry_points.txt").write_text("[zodbupdate]\nrenames = rules:RENAMES\n")
    (tmp_path / "rules.py").write_text(
        "RENAMES = {'persistent.mapping PersistentMapping': 'renamed Page'}\n"
    )
    (tmp_path / "winnow.conf").write_text(_section(cluster))
    caplog.set_level(logging.INFO, "zodbverify")
    with Move("file", cluster, tmp_path) as move:
        site = _site(move)
        before = contents(site)
        verify_zodb(site.db.storage)
        assert "Found 0 records that could not" in caplog.text

        _run(tmp_path, "zodbupdate", "--config", "winnow.conf")

        storage = site.db.storage
        after = {u64(it.oid): it for each in storage.iterator() for it in each}
        assert not any(b"PersistentMapping" in after[id].data for id in before)
        for id, (data, _, blob) in before.items():
            if is_blob_record(data):
                assert Path(storage.loadBlob(p64(id), after[id].tid)).read_bytes() == blob
        verify_zodb(storage)
        assert "No module named 'renamed'" in caplog.text


def _records(transactions: Any, storage: WinnowStorage) -> dict[int, tuple[bytes, bytes]]:
    return {
        u64(it.oid): (
            it.data,
            Path(storage.loadBlob(it.oid, it.tid)).read_bytes() if is_blob_record(it.data) else b"",
        )
        for each in transactions
        for it in each
    }


def test_an_iteration_outlasts_the_window_only_with_a_hold(
    cluster: Cluster, tmp_path: Path
) -> None:
    def storage(**settings: Any) -> WinnowStorage:
        opened = WinnowStorage(cluster.urls, cluster.application_token, **settings)
        move.callback(opened.close)
        return opened

    with Move("file", cluster, tmp_path) as move, window(move.client, 1):
        site = move.new()
        site.put(file=Blob(b"first"), page=PersistentMapping(text="first"))
        expected = {id: (data, blob) for id, (data, _, blob) in contents(site).items()}
        unheld, held = storage(), storage(operator_token=cluster.token)
        lost, kept = unheld.iterator(), held.iterator()
        file = (oid := site.root["file"]._p_oid), held.getTid(oid)
        site.put(file=None, page=None)
        time.sleep(3)  # Without the hold, that is three windows.

        assert _records(kept, held) == expected
        assert not move.client.operator.list_holds()
        let_a_window_pass(move.client)
        with pytest.raises(StorageError, match="left the grace window"):
            unheld.loadBlob(*file)
        with pytest.raises(StorageError, match="left the grace window"):
            _records(lost, unheld)
        with pytest.raises(Unsupported, match="whole database"):
            held.iterator(file[1])
