"""Snapshots, conflicts and two-phase commits."""

import itertools
import threading
import time
from functools import partial
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
import ZODB
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from cluster import await_reclaimed, until
from persistent.mapping import PersistentMapping
from persistent.wref import WeakRef
from transaction.interfaces import TransientError
from ZODB import POSException
from ZODB.blob import Blob

import winnow
from storage.databases import Databases, Partner, Session, id_of
from winnow import _parts
from winnow_zodb import DisconnectedError, UnfinishedCommitError, _cache
from winnow_zodb._votes import Vote, Votes


def spy(method: str, effect: object = None) -> Any:
    """Counts every client's calls of a method, and passes them on unless there is an effect."""
    effect = effect or getattr(winnow.Client, method)
    return mock.patch.object(winnow.Client, method, autospec=True, side_effect=effect)


@pytest.mark.parametrize("shared_cache", [False, True])
def test_a_transaction_keeps_its_snapshot_and_the_next_sees_the_change(
    databases: Databases, shared_cache: bool
) -> None:
    writer = databases.session()
    writer.put(a=Length(0), b=Length(0))
    reader = Session(writer.db) if shared_cache else databases.session()
    assert reader.root["a"]() == 0

    with writer.manager:
        writer.root["a"].set(1)
        writer.root["b"].set(1)

    assert reader.root["b"]() == 0
    with reader.manager:
        assert (reader.root["a"](), reader.root["b"]()) == (1, 1)


def test_its_own_commit_stays_loaded_unless_another_follows_at_once(databases: Databases) -> None:
    one, other = databases.session(), databases.session()
    one.put(a=1)
    assert one.root._p_status == "saved"
    finish = winnow.Client.finish

    def finish_and_be_overwritten(client: winnow.Client, request_id: str, recovery: int) -> object:
        reply = finish(client, request_id, recovery=recovery)
        finishes.side_effect = finish
        other.put(a=3)
        return reply

    with spy("finish", finish_and_be_overwritten) as finishes:
        one.put(a=2)

    assert one.root["a"] == 3


@pytest.mark.parametrize("gap", ["many pages", "too many changes", "past the feed"])
def test_a_connection_that_is_far_behind_misses_nothing(
    databases: Databases, monkeypatch: pytest.MonkeyPatch, gap: str
) -> None:
    writer = databases.session()
    writer.put(all=[Length(0) for _ in range(7)])
    reader = databases.session()
    assert [it() for it in reader.root["all"]] == [0] * 7
    for it in writer.root["all"]:
        with writer.manager:
            it.set(1)
    monkeypatch.setattr(_cache, "_PAGE_COMMITS", 2)
    if gap == "too many changes":
        monkeypatch.setattr(_cache, "_MOST_CHANGES", 3)
    changes = winnow.Client.changes

    def refuse_once(*_: object, **__: object) -> None:
        calls.side_effect = changes
        raise winnow.SnapshotTooOldError("gone")

    with spy("changes", refuse_once if gap == "past the feed" else None) as calls, reader.manager:
        assert [it() for it in reader.root["all"]] == [1] * 7


def test_conflicts_are_resolved_in_one_round_with_both_sides_references(
    databases: Databases,
) -> None:
    one = databases.session()
    one.put(tree=OOBTree({"a": None}), length=Length(1))
    other = databases.session()
    for session, key in (one, "b"), (other, "c"):
        session.root["tree"][key] = PersistentMapping()
        session.root["length"].change(1)
    one.manager.commit()

    with spy("prepare") as prepares:
        other.manager.commit()

    assert len({call.args[1] for call in prepares.call_args_list}) == 1
    tree = other.root["tree"]
    assert (list(tree), other.root["length"]()) == (["a", "b", "c"], 3)
    assert databases.client.get(id_of(tree)).refs == [id_of(tree["b"]), id_of(tree["c"])]


def test_a_conflict_that_cannot_be_resolved_leaves_no_lock(databases: Databases) -> None:
    one, other = databases.session(), databases.session()
    other.root["a"] = 2
    one.put(a=1)

    with pytest.raises(POSException.ConflictError):
        other.manager.commit()

    assert not databases.client.status().prepared
    with other.manager:
        assert other.root["a"] == 1


def test_read_current_refuses_a_stale_read(databases: Databases) -> None:
    one = databases.session()
    one.put(limit=Length(5))
    other = databases.session()
    other.root["spent"] = other.root["limit"]()
    other.connection.readCurrent(other.root["limit"])
    with one.manager:
        one.root["limit"].set(0)

    with pytest.raises(POSException.ReadConflictError):
        other.manager.commit()
    assert "spent" not in databases.session().root


def test_a_partner_that_votes_no_leaves_nothing_behind(databases: Databases) -> None:
    session = databases.session()
    session.root["a"] = PersistentMapping()

    def refuse() -> None:
        assert len(databases.client.status().prepared) == 1
        assert "a" not in databases.session().root
        raise ZeroDivisionError

    session.manager.get().join(Partner(refuse))
    with pytest.raises(ZeroDivisionError):
        session.manager.commit()

    assert not databases.client.status().prepared
    assert "a" not in databases.session().root
    assert "a" not in Session(session.db).root


def test_the_lease_is_renewed_while_a_partner_votes(databases: Databases) -> None:
    session = databases.session()

    def renewed() -> bool:
        (prepared,) = databases.client.status().prepared
        return prepared.age_ms + prepared.remaining_ms > 35_000

    with session.manager as transaction:
        session.root["a"] = 1
        transaction.join(Partner(lambda: until(renewed)))

    assert databases.session().root["a"] == 1


def test_a_failed_renewal_is_logged(databases: Databases, caplog: pytest.LogCaptureFixture) -> None:
    session, client = databases.session(), databases.client

    def end_the_vote() -> None:
        client.abort(client.status().prepared[0].request_id)
        until(lambda: "could not renew its lease" in caplog.text)

    session.root["a"] = 1
    session.manager.get().join(Partner(end_the_vote))
    with pytest.raises(UnfinishedCommitError):
        session.manager.commit()


def test_a_renewal_that_waits_holds_up_no_other() -> None:
    votes, released = Votes(lease=0.4), threading.Event()
    begun = [threading.Event(), threading.Event()]

    def renew(own: threading.Event) -> None:
        own.set()
        released.wait()

    both = [Vote(set(), set(), partial(renew, it)) for it in begun]
    try:
        for vote in both:
            votes.add(vote)
        assert all(it.wait(60) for it in begun)
    finally:
        for vote in both:
            votes.remove(vote)
        released.set()


def test_a_failed_finish_is_not_an_invitation_to_try_again(databases: Databases) -> None:
    session, client = databases.session(), databases.client
    session.root["a"] = 1
    session.manager.get().join(
        Partner(lambda: client.abort(client.status().prepared[0].request_id))
    )

    with pytest.raises(UnfinishedCommitError, match="has not committed") as failure:
        session.manager.commit()

    assert not isinstance(failure.value, TransientError)
    with session.manager:
        assert "a" not in session.root


def test_a_finish_whose_answers_are_all_lost_is_in_doubt(databases: Databases) -> None:
    session, finish = databases.session(), winnow.Client.finish

    def lose_answer(client: winnow.Client, request_id: str, recovery: int) -> None:
        finish(client, request_id, recovery=recovery)
        raise winnow.UnavailableError("lost")

    with spy("finish", lose_answer), pytest.raises(UnfinishedCommitError, match="may or may not"):
        session.put(a=1)

    with session.manager:
        assert session.root["a"] == 1


def test_a_feed_that_fails_after_the_finish_does_not_fail_the_commit(databases: Databases) -> None:
    one = databases.session()
    one.put(count=Length(0))
    one.root["a"] = 1
    other = databases.session()
    with other.manager:
        other.root["count"].set(1)

    with spy("changes", winnow.UnavailableError("cut off")):
        one.manager.commit()
        with pytest.raises(DisconnectedError):
            one.root["a"]

    assert (one.root["a"], one.root["count"]()) == (1, 1)


def test_two_connections_commit_or_abort_together(databases: Databases) -> None:
    session = databases.session()
    session.put(a=PersistentMapping(), b=PersistentMapping())
    first, second = session.root, session.db.open(session.manager).root()
    with session.manager:
        first["a"]["n"] = second["b"]["n"] = 1
    assert second["a"]["n"] == first["b"]["n"] == 1

    rival = databases.session()
    for name in "a", "b":  # Either connection may be the first to vote.
        first["a"]["n"] = second["b"]["n"] = 2
        with rival.manager:
            rival.root[name]["rival"] = True
        with pytest.raises(POSException.ConflictError):
            session.manager.commit()
        session.manager.abort()
        assert second["a"]["n"] == first["b"]["n"] == 1
        assert not databases.client.status().prepared


def test_two_connections_that_write_one_object_do_not_wait_for_each_other(
    databases: Databases,
) -> None:
    session = databases.session()
    second = session.db.open(session.manager).root()
    session.root["a"] = second["b"] = 1

    with pytest.raises(POSException.StorageTransactionError, match="two connections"):
        session.manager.commit()

    assert not databases.client.status().prepared
    assert not databases.session().root


@pytest.mark.parametrize("use", ["link", "write"])
def test_a_reclaimed_object_leaves_the_caches_with_a_conflict(
    databases: Databases, use: str
) -> None:
    session, kept = databases.session(), PersistentMapping(n=1)
    session.put(a=kept, weak=WeakRef(kept))
    session.put(a=None)
    await_reclaimed(databases.client, id_of(kept))
    assert kept["n"] == 1

    (session.root if use == "link" else kept)["a"] = kept
    with pytest.raises(POSException.ConflictError, match="reclaimed"):
        session.manager.commit()

    session.manager.abort()
    with pytest.raises(POSException.POSKeyError):
        kept._p_activate()
    session.put(later=True)  # A fetch from before the reclaiming may still find the object.
    assert databases.session().root["weak"]() is None


def test_a_transaction_that_outlasts_the_window_gets_a_conflict(databases: Databases) -> None:
    writer = databases.session()
    writer.put(a=Length(0))
    old = id_of(writer.root["a"])
    reader = databases.session(cache_size=0)
    ghost = reader.root["a"]
    writer.put(a=Length(1))
    await_reclaimed(databases.client, old)

    def load_again() -> None:
        ghost._p_invalidate()
        assert ghost() == 0

    with pytest.raises(POSException.ReadConflictError):
        until(load_again)
    with reader.manager:
        assert reader.root["a"]() == 1


def test_a_reference_into_another_database_is_refused(databases: Databases) -> None:
    db = ZODB.DB(databases.storage(), database_name="main")
    ZODB.DB(None, databases=db.databases, database_name="other", xrefs=False)
    session = Session(db)

    with pytest.raises(POSException.Unsupported, match="'other'"):
        session.put(a=session.connection.get_connection("other").root())


def test_another_applications_database_is_left_alone(databases: Databases) -> None:
    databases.client.transact(lambda it: it.link(winnow.ROOT, it.create(b"theirs")))

    with pytest.raises(POSException.StorageError, match="another application"):
        databases.storage()


@pytest.mark.filterwarnings("ignore:The <class")
def test_a_transaction_past_the_limits_is_refused_before_a_partner_votes(
    databases: Databases,
) -> None:
    session, partner = databases.session(), mock.Mock()
    session.root["a"] = bytes(33 << 20)
    session.manager.get().join(Partner(partner))

    with pytest.raises(POSException.StorageError, match="too large"):
        session.manager.commit()
    partner.assert_not_called()


@pytest.mark.parametrize(
    ("limit", "value"), [("_WEIGHT_OF_AN_OBJECT", 100_000), ("_WEIGHT_OF_A_REQUEST", 4000)]
)
def test_a_transaction_in_parts_resolves_conflicts_and_has_one_tid(
    databases: Databases, monkeypatch: pytest.MonkeyPatch, limit: str, value: int
) -> None:
    rival = databases.session()
    rival.put(count=Length(0), checked=Length(0))
    session = databases.session()
    monkeypatch.setattr(_parts, limit, value)

    def commit_after_a_rival_changed(name: str) -> None:
        session.root["all"] = [Length(n) for n in range(100)]
        session.root["count"].change(100)
        session.root["checked"]._p_activate()
        session.connection.readCurrent(session.root["checked"])
        with rival.manager:
            rival.root[name].change(1)
        session.manager.commit()

    with spy("stage") as stages:
        commit_after_a_rival_changed("count")
    assert stages.call_count > 4
    with pytest.raises(POSException.ReadConflictError):
        commit_after_a_rival_changed("checked")

    root = databases.session().root
    assert ([it() for it in root["all"]], root["count"]()) == (list(range(100)), 101)
    assert {it._p_serial for it in root["all"]} == {root["count"]._p_serial}


def test_prefetched_objects_take_one_read(databases: Databases) -> None:
    written = [Length(n) for n in range(300)]
    # Too large to come along with the root.
    databases.session().put(large=PersistentMapping(all=written, padding=bytes(20_000)))
    oids, connection = [it._p_oid for it in written], databases.session().connection

    with spy("read") as reads:
        connection.prefetch(oids)
        assert [connection.get(oid)() for oid in oids] == list(range(300))

    assert reads.call_count == 1


def test_a_load_brings_siblings_and_referents_from_its_own_snapshot(databases: Databases) -> None:
    writer = databases.session()
    items = [PersistentMapping(child=Length(n)) for n in range(1600)]  # More than one load brings.
    writer.put(all=[PersistentMapping(some=items[n : n + 200]) for n in range(0, 1600, 200)])
    reader = databases.session()
    with writer.manager:
        for it in items:
            it["child"].set(-1)

    with spy("fetch") as fetches:
        children = [it["child"] for group in reader.root["all"] for it in group["some"]]

    assert 0 < fetches.call_count < 100
    assert fetches.call_args.kwargs["referents"] == 1000
    assert [it() for it in children] == list(range(1600))
    with reader.manager:
        assert [it() for it in children] == [-1] * 1600

    writer.put(more=1)
    with spy("fetch") as fetches, reader.manager:
        assert reader.root["more"] == 1
    assert fetches.call_args.kwargs["referents"] == 32


def test_a_commit_reads_nothing_while_it_holds_its_locks(databases: Databases) -> None:
    session = databases.session()

    def commits_without_a_read() -> bool:  # One is needed just after an election.
        with spy("read") as reads:
            session.put(at=time.time())
        return not reads.called

    until(commits_without_a_read)


def test_the_size_the_count_and_the_times_are_those_of_the_cluster(databases: Databases) -> None:
    session, start = databases.session(), time.time()
    session.put(all=[PersistentMapping(body=bytes(100_000)) for _ in range(30)])

    assert start <= session.root._p_mtime <= time.time()
    until(lambda: session.db.objectCount() == 31 and session.db.getSize() >= 3_000_000)


def test_a_vote_that_outlasts_the_timeout_keeps_the_conflict_that_it_resolved(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    databases.session().put(count=Length(0))
    slow, other = databases.session(), databases.session()
    slow.root["count"].change(1)
    with other.manager:
        other.root["count"].change(10)
    hours = itertools.count(step=3600)
    monkeypatch.setattr("winnow_zodb._commit.time", SimpleNamespace(monotonic=lambda: next(hours)))

    slow.manager.commit()

    assert slow.root["count"]() == 11


def test_a_vote_whose_lease_keeps_ending_is_no_conflict(
    databases: Databases, monkeypatch: pytest.MonkeyPatch
) -> None:
    session = databases.session()
    hours = itertools.count(step=3600)
    monkeypatch.setattr("winnow_zodb._commit.time", SimpleNamespace(monotonic=lambda: next(hours)))
    prepare = mock.Mock(side_effect=winnow.ExpiredError("the lease has ended"))
    monkeypatch.setattr(session.db.storage._client, "prepare", prepare)

    with pytest.raises(POSException.StorageError, match="too long to send"):
        session.put(a=1)


def test_a_commit_needs_no_new_thread(databases: Databases) -> None:
    """Python 3.12.1 starts none in an `atexit` handler."""
    session = databases.session()
    with mock.patch("threading.Thread.start", side_effect=RuntimeError("can't create new thread")):
        session.db.storage._database.votes.get()._renewing = False
        session.put(small=1, large=Blob(bytes(9 << 20)))

    assert databases.session().root["small"] == 1
