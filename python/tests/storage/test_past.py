"""History and undo, where the grace window makes them differ from other storages'."""

import contextlib

import pytest
import ZODB
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from cluster import await_reclaimed, until
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.POSException import POSKeyError, UndoError

import winnow
from storage.databases import Databases, Session, id_of
from winnow_zodb import WinnowStorage


def undo(session: Session, id: bytes) -> None:
    with session.manager as transaction:
        session.db.undo(id, transaction)


def test_the_past_ends_with_the_window_but_an_old_version_in_use_does_not(
    databases: Databases,
) -> None:
    session, gone = databases.session(), PersistentMapping()
    session.put(a=gone, count=Length(0), blob=Blob(b"old"))
    first = session.root._p_serial
    session.put(a=None)
    deletion = session.db.undoLog()[0]["id"]
    databases.end_window_until(lambda: not session.db.undoLog())

    with pytest.raises(UndoError, match="older than the grace window"):
        undo(session, deletion)
    session.manager.abort()
    with pytest.raises(POSKeyError):
        session.connection.oldstate(session.root, first)

    late = databases.session(cache_size=0)
    late.root["count"].change(1)
    with session.manager as transaction:
        transaction.user, transaction.description = "zoë", "counted"
        session.root["count"].change(1)
        session.root["blob"].open("w").close()
    told = [
        (it["user_name"], it["description"])
        for it in session.db.history(session.root["count"]._p_oid, 9)
    ]
    assert told == [("zoë", "counted"), ("", "")]
    with databases.db().open(before=session.db.lastTransaction()).root()["blob"].open() as file:
        assert file.read() == b"old"
    late.manager.commit()
    assert late.root["count"]() == 2


def test_an_undone_creation_is_reclaimed_unless_it_was_linked_since(databases: Databases) -> None:
    session, linked, alone = databases.session(), Length(1), Length(2)
    session.put(folder=PersistentMapping())
    session.put(linked=linked, alone=alone)
    with session.manager:
        session.root["folder"]["linked"] = linked

    undo(session, session.db.undoLog()[1]["id"])

    await_reclaimed(databases.client, id_of(alone))
    root = databases.session().root
    assert (list(root), root["folder"]["linked"]()) == (["folder"], 1)


def test_the_logs_have_many_pages_and_leave_out_uploads(databases: Databases) -> None:
    session = databases.session()
    for number in range(120):
        with session.manager as transaction:
            transaction.setExtendedInfo("number", number)
            session.root["a"] = Blob(bytes(2 << 20)) if number == 60 else number

    for log in session.db.undoLog(0, 120), session.db.history(session.root._p_oid, 120):
        assert [it["number"] for it in reversed(log)] == list(range(120))


@pytest.mark.parametrize("info", [10, 11, 65_520])
def test_a_note_that_does_not_fit_is_cut(databases: Databases, info: int) -> None:
    session = databases.session()
    with session.manager as transaction:
        transaction.user, transaction.description = "zoë", "é" * 32_767
        transaction.setExtendedInfo("info", "x" * info)
        session.root["a"] = 1

    entry = session.db.undoLog()[0]
    assert entry["user_name"] == "zoë"
    assert entry["description"][32_700:].lstrip("é") == "..."
    assert ("info" in entry) == (info < 100)


def test_an_operator_cannot_undo_a_split_below_later_inserts(databases: Databases) -> None:
    session = databases.session()
    tree = OOBTree({key: PersistentMapping() for key in range(45)})
    session.put(tree=tree)
    with session.manager:
        tree[45] = PersistentMapping()  # The last bucket is full.
    split = int(session.db.undoLog()[0]["id"])
    plan = databases.client.operator.plan_undo(winnow.api.UndoRequest(tid=split))
    assert id_of(tree[45]) in plan.unlinked
    with session.manager:
        tree[46] = PersistentMapping()

    with pytest.raises(winnow.ConflictError, match="would leave detached"):
        databases.client.operator.undo(split)

    databases.client.operator.undo(int(session.db.undoLog()[0]["id"]))
    databases.client.operator.undo(split)
    with session.manager:
        assert list(tree) == list(range(45))


def test_an_operator_undoes_two_deletes_from_one_folder(databases: Databases) -> None:
    session = databases.session()
    folder = PersistentMapping({name: PersistentMapping(name=name) for name in "abc"})
    session.put(folder=folder)
    for name in "ab":
        with session.manager:
            del folder[name]

    for entry in session.db.undoLog()[:2]:
        databases.client.operator.undo(int(entry["id"]))

    with session.manager:
        assert [page["name"] for page in folder.values()] == ["a", "b", "c"]


def test_an_operators_undo_reaches_the_connections(databases: Databases) -> None:
    session = databases.session()
    session.put(a=1)
    session.put(a=2)
    assert databases.client.status().bodies_hold_ids

    databases.client.operator.undo(int(session.db.undoLog()[0]["id"]))

    with session.manager:
        assert session.root["a"] == 1


@pytest.mark.parametrize("id", [b"", b"\x03\xff", b"0", b"7", b"9" * 30])
def test_an_id_of_no_transaction_cannot_be_undone(databases: Databases, id: bytes) -> None:
    with pytest.raises(UndoError):
        undo(databases.session(), id)


def test_a_readers_token_reads_the_past_and_declares_nothing(databases: Databases) -> None:
    session, urls = databases.session(), databases.cluster.urls
    session.put(a=1)
    session.put(a=2)
    token = databases.client.operator.add_token("reports", "reader")

    def is_taken() -> bool:
        with contextlib.suppress(winnow.UnauthenticatedError):
            for url in urls:
                with winnow.Client(url, token) as client:
                    client.status()
            return True
        return False

    until(is_taken)
    with contextlib.closing(ZODB.DB(WinnowStorage(urls, token, read_only=True))) as db:
        assert db.open(before=session.root._p_serial).root()["a"] == 1
    with winnow.Client(urls, token) as client, pytest.raises(winnow.ForbiddenError):
        client.declare_bodies_hold_ids()
