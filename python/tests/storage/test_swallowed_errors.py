"""Failures of the storage at the places where ZODB catches every exception."""

import io
from typing import Any

import pytest
import transaction
from BTrees.Length import Length
from cluster import await_reclaimed
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.ExportImport import export_end_marker
from ZODB.POSException import ReadConflictError

import winnow
from storage.databases import Databases, Session, id_of
from winnow_zodb import DisconnectedError


def fail(monkeypatch: pytest.MonkeyPatch, call: str, error: BaseException) -> None:
    def failing(*_: object, **__: object) -> None:
        raise error

    monkeypatch.setattr(winnow.Client, call, failing)


def assert_export_fails(folder: Any, error: type[BaseException]) -> None:
    file = io.BytesIO()
    with pytest.raises(error):
        folder._p_jar.exportFile(folder._p_oid, file)
    assert not file.getvalue().endswith(export_end_marker)


@pytest.fixture
def writer(databases: Databases) -> Session:
    session = databases.session()
    session.put(folder=PersistentMapping(page=PersistentMapping(), file=Blob(b"content")))
    return session


@pytest.mark.parametrize("historical", [False, True])
def test_an_export_that_outlasts_the_window_fails(
    databases: Databases, writer: Session, historical: bool
) -> None:
    db = databases.db(cache_size=0)
    at = db.lastTransaction() if historical else None
    folder = db.open(transaction.TransactionManager(), at=at).root.folder
    with writer.manager:
        page = writer.root["folder"].pop("page")
    await_reclaimed(databases.client, id_of(page))

    assert_export_fails(folder, ReadConflictError)


@pytest.mark.usefixtures("writer")
def test_an_export_fails_in_an_outage_and_when_it_is_interrupted(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = databases.session(cache_size=0).root["folder"]

    fail(monkeypatch, "fetch", winnow.UnavailableError("no answer"))
    assert_export_fails(folder, DisconnectedError)
    fail(monkeypatch, "fetch", KeyboardInterrupt())
    assert_export_fails(folder, KeyboardInterrupt)


def test_an_export_has_blobs_and_savepoints_and_passes_a_dangling_reference(
    databases: Databases, writer: Session
) -> None:
    databases.client.transact(lambda it: it.write(id_of(writer.root["folder"]["page"]), b"", []))
    session = databases.session()
    session.root["folder"]["unsaved"] = Length(7)
    session.manager.savepoint()

    with session.connection.exportFile(session.root["folder"]._p_oid) as file:
        session.manager.abort()
        file.seek(0)
        copy = session.connection.importFile(file)

    with copy["file"].open() as content:
        assert (copy["unsaved"](), content.read()) == (7, b"content")
    session.manager.abort()


def test_an_outage_in_a_merge_is_no_conflict(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    first = databases.session()
    first.put(count=Length())
    second = databases.session(cache_size=0)
    second.root["count"].change(1)
    with first.manager:
        first.root["count"].change(1)

    fail(monkeypatch, "list_versions", winnow.UnavailableError("no answer"))
    with pytest.raises(DisconnectedError):
        second.manager.commit()
