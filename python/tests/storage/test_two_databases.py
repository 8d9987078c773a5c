"""A transaction that changes several databases commits in all of them, or in none.

Each has a storage and a prepared transaction of its own, as it would in a cluster of its own.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import ZODB
from BTrees.Length import Length
from cluster import until
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob

import winnow
from storage.databases import Databases, Partner, Session
from winnow_zodb import UnfinishedCommitError

NAMES = "abc"
FINISH = winnow.Client.finish


class TimeLimitError(Exception):
    pass


class InterruptedPartner(Partner):
    """Finishes after a FileStorage, whose key is its path, and before Winnow."""

    def sortKey(self) -> str:
        return "partner"

    def tpc_finish(self, _: object) -> None:
        raise TimeLimitError


class Transfer:
    """Adds 1 to a counter through each of three databases, which finish in that order."""

    def __init__(self, databases: Databases) -> None:
        self.databases = databases
        self.rival = databases.session()
        self.rival.put(**{it: PersistentMapping(count=Length()) for it in NAMES})
        self.manager = databases.session().manager
        connections = [databases.db().open(self.manager) for _ in NAMES]
        connections.sort(key=lambda it: it.sortKey())
        self.clients = [it.db().storage._client for it in connections]
        self.homes = [it.root()[name] for it, name in zip(connections, NAMES, strict=True)]
        for home in self.homes:
            home["count"].change(1)

    def intercept(self, number: int, method: str, effect: Callable[..., object]) -> None:
        self.databases.enter_context(mock.patch.object(self.clients[number], method, effect))

    def cut_off(self, number: int, method: str, calls: int) -> None:
        """So many calls neither arrive nor get an answer."""
        plain, lost = getattr(self.clients[number], method), iter(range(calls))

        def call(*arguments: Any, **keywords: Any) -> Any:
            if next(lost, None) is not None:
                raise winnow.UnavailableError("no answer")
            return plain(*arguments, **keywords)

        self.intercept(number, method, call)

    def end_lease_before_finish(self, number: int, meanwhile: Callable[[Session], object]) -> None:
        ended: list[str] = []

        def finish(request_id: str, recovery: int) -> Any:
            if not ended:
                ended.append(request_id)
                self.databases.client.abort(request_id)
                with self.rival.manager:
                    meanwhile(self.rival)
            return FINISH(self.clients[number], request_id, recovery=recovery)

        self.intercept(number, "finish", finish)

    def counts(self) -> list[int]:
        """As both the transaction's own connections and a new one see them."""
        self.manager.abort()
        root = self.databases.session().root
        stored = [root[it]["count"]() for it in NAMES]
        assert [it["count"]() for it in self.homes] == stored
        assert not self.databases.client.status().prepared
        return stored


@pytest.fixture
def transfer(databases: Databases) -> Transfer:
    return Transfer(databases)


@pytest.mark.parametrize("lost_aborts", [0, 8])
def test_all_commit_though_the_first_finish_is_never_answered(
    transfer: Transfer, lost_aborts: int
) -> None:
    def lose_answer(request_id: str, recovery: int) -> None:
        FINISH(transfer.clients[0], request_id, recovery=recovery)
        raise winnow.UnavailableError("no answer")

    transfer.intercept(0, "finish", lose_answer)
    transfer.cut_off(0, "abort", lost_aborts)

    transfer.manager.commit()

    assert transfer.counts() == [1, 1, 1]


def test_none_commits_when_the_first_finish_comes_late(transfer: Transfer) -> None:
    held: list[str] = []

    def hold(request_id: str, recovery: int) -> None:
        held.append(request_id)
        raise winnow.UnavailableError("no answer")

    transfer.intercept(0, "finish", hold)
    with pytest.raises(UnfinishedCommitError) as raised:
        transfer.manager.commit()
    with contextlib.suppress(winnow.ExpiredError):
        transfer.databases.client.finish(held[0])

    assert transfer.counts() == [0, 0, 0]
    assert "has not committed" in str(raised.value)


@pytest.mark.parametrize("number", [0, 1])
def test_all_commit_when_a_finish_is_interrupted(transfer: Transfer, number: int) -> None:
    interruptions = [TimeLimitError()]

    def interrupt_once(request_id: str, recovery: int) -> Any:
        if interruptions:
            raise interruptions.pop()
        return FINISH(transfer.clients[number], request_id, recovery=recovery)

    transfer.intercept(number, "finish", interrupt_once)
    with pytest.raises(TimeLimitError):
        transfer.manager.commit()

    assert transfer.counts() == [1, 1, 1]


def test_a_later_database_outwaits_an_outage(transfer: Transfer) -> None:
    transfer.cut_off(1, "finish", 8)

    transfer.manager.commit()

    assert transfer.counts() == [1, 1, 1]


def test_a_later_database_whose_lease_has_ended_is_prepared_again(transfer: Transfer) -> None:
    transfer.homes[1]["file"] = Blob(bytes(2 << 20))
    transfer.end_lease_before_finish(1, lambda rival: rival.root["b"]["count"].change(10))

    transfer.manager.commit()

    assert transfer.counts() == [1, 11, 1]
    with transfer.homes[1]["file"].open() as file:
        assert file.read() == bytes(2 << 20)


@pytest.mark.parametrize("method", ["new_request_id", "prepare"])
@pytest.mark.parametrize("error", [winnow.UnavailableError, TimeLimitError])
def test_a_new_vote_outlasts_an_outage_or_a_signal(
    transfer: Transfer, method: str, error: type[Exception]
) -> None:
    plain, errors = getattr(transfer.clients[1], method), [error("no answer")]

    def fail_once(*arguments: Any, **keywords: Any) -> Any:
        if errors:
            raise errors.pop()
        return plain(*arguments, **keywords)

    transfer.end_lease_before_finish(1, lambda _: transfer.intercept(1, method, fail_once))
    with contextlib.suppress(TimeLimitError):
        transfer.manager.commit()

    assert not errors
    assert transfer.counts() == [1, 1, 1]


@pytest.mark.parametrize("fault", ["lease", "outage", "signal"])
def test_all_follow_a_file_storage_that_has_committed(
    transfer: Transfer, fault: str, tmp_path: Path
) -> None:
    db = transfer.databases.enter_context(contextlib.closing(ZODB.DB(f"{tmp_path}/Data.fs")))
    db.open(transfer.manager).root()["moved"] = True
    if fault == "lease":
        transfer.end_lease_before_finish(0, lambda _: None)
    elif fault == "outage":
        transfer.cut_off(0, "finish", 8)
    else:
        transfer.manager.get().join(InterruptedPartner(lambda: None))

    with contextlib.suppress(TimeLimitError):
        transfer.manager.commit()

    assert Session(db).root["moved"]
    assert transfer.counts() == [1, 1, 1]


def test_a_share_that_can_no_longer_commit_is_reported_and_overwrites_nothing(
    transfer: Transfer,
) -> None:
    transfer.homes[1]["by"] = "the transfer"
    transfer.end_lease_before_finish(1, lambda rival: rival.root["b"].update(by="the rival"))

    with pytest.raises(UnfinishedCommitError, match="has committed in another database"):
        transfer.manager.commit()

    assert transfer.counts() == [1, 0, 1]
    assert transfer.homes[1]["by"] == "the rival"


def test_a_commit_inside_a_vote_decides_nothing_for_the_transaction_around_it(
    transfer: Transfer,
) -> None:
    def commit_and_vote_no() -> None:
        transfer.rival.put(logged=True)
        raise TimeLimitError

    transfer.manager.get().join(Partner(commit_and_vote_no))
    with pytest.raises(TimeLimitError):
        transfer.manager.commit()

    assert transfer.counts() == [0, 0, 0]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="finish-tears-two-databases.md"
)
def test_all_or_none_commit_though_a_conflict_follows_a_lapsed_lease(transfer: Transfer) -> None:
    transfer.homes[1]["note"] = "ours"
    transfer.end_lease_before_finish(1, lambda rival: rival.root["b"].update(note="theirs"))

    with contextlib.suppress(UnfinishedCommitError):
        transfer.manager.commit()

    if len(set(counts := transfer.counts())) > 1:
        pytest.fail(f"the transaction is torn: {counts}")


DIES_BETWEEN_FINISHES = """
import os, sys, transaction, winnow, ZODB
from winnow_zodb import WinnowStorage
for name in "ab":
    storage = WinnowStorage(sys.argv[1].split(","), os.environ["TOKEN"])
    ZODB.DB(storage).open().root()[name].change(1)
finish = winnow.Client.finish
def finish_and_die(*arguments, **keywords):
    finish(*arguments, **keywords)
    os._exit(9)
winnow.Client.finish = finish_and_die
transaction.commit()
"""


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="finish-tears-two-databases.md"
)
def test_all_or_none_commit_though_the_process_dies_between_finishes(databases: Databases) -> None:
    session, cluster = databases.session(), databases.cluster
    session.put(a=Length(), b=Length())
    command = [sys.executable, "-c", DIES_BETWEEN_FINISHES, ",".join(cluster.urls)]

    died = subprocess.run(command, env=os.environ | {"TOKEN": cluster.application_token})
    assert died.returncode == 9
    until(lambda: not databases.client.status().prepared)

    with session.manager:
        if len(set(counts := [session.root[it]() for it in "ab"])) > 1:
            pytest.fail(f"the transaction is torn: {counts}")
