"""A promoted standby refuses a bare TID from before the takeover, but has those versions."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest
import ZODB
from cluster import CHECKOUT, Cluster, until
from ZODB.blob import Blob
from ZODB.POSException import ReadConflictError, StorageError

import winnow
from storage.databases import Databases, Session
from winnow_zodb import WinnowStorage


@contextlib.contextmanager
def running(*words: object) -> Iterator[None]:
    with subprocess.Popen([str(it) for it in (CHECKOUT / "winnow", *words)]) as process:
        try:
            yield
        finally:
            process.terminate()


@pytest.mark.timeout(900)
def test_a_version_from_before_a_takeover_is_read_after_it_is_replaced(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path / "primary", offset=150) as primary,
        Cluster(tmp_path / "standby", offset=180) as standby,
        Databases(primary) as databases,
    ):
        databases.session().put(file=Blob(b"old"))
        tid, backup = databases.client.read([]).tid, tmp_path / "backup"
        with running("backup", "--dir", primary.folder, "--to", backup), standby.client() as client:
            until(lambda: databases.client.status().backup_tid >= tid)
            with running("restore", "--follow", "--dir", standby.folder, "--from", backup):
                until(lambda: client.status().standby_tid >= tid)
                standby.command("promote", "--at-least", tid)

        storages = [WinnowStorage(standby.urls, standby.application_token) for _ in range(2)]
        with (
            contextlib.closing(ZODB.DB(storages[0])) as db,
            contextlib.closing(storages[1]) as cold,
        ):
            session = Session(db)
            blob = session.root["file"]
            record, serial = cold.load(blob._p_oid)
            for _ in range(10):
                with session.manager, blob.open("w") as file:
                    file.write(b"new")
                assert cold.loadSerial(blob._p_oid, serial) == record

            assert Path(cold.loadBlob(blob._p_oid, serial)).read_bytes() == b"old"
            assert cold.history(blob._p_oid, 11)[-1]["serial"] == serial
    shutil.rmtree(tmp_path)


def test_a_copy_never_hears_that_a_blob_which_it_has_listed_is_missing(
    databases: Databases,
) -> None:
    session, storage = databases.session(), databases.storage()
    session.put(file=Blob(b"content"))
    serial = storage.getTid(oid := session.root["file"]._p_oid)

    with mock.patch.object(storage._client, "list_versions") as list_versions:
        list_versions.side_effect = winnow.SnapshotTooOldError("refused")
        with pytest.raises(ReadConflictError):
            storage.loadBlob(oid, serial)

        list_versions.side_effect = lambda *_, **__: winnow.api.ListVersionsReply()
        with contextlib.closing(storage.iterator()), pytest.raises(StorageError, match="snapshot"):
            storage.loadBlob(oid, serial)
