"""ZODB's own tests of a storage."""

import doctest
import os
import threading
import types
import unittest
from typing import Any

import pytest
from ZODB.POSException import StorageError, Unsupported
from ZODB.tests import (
    BasicStorage,
    ConflictResolution,
    HistoryStorage,
    MTStorage,
    PackableStorage,
    PersistentStorage,
    ReadOnlyStorage,
    RevisionStorage,
    StorageTestBase,
    Synchronization,
    TransactionalUndoStorage,
    racetest,
    testblob,
)
from ZODB.tests.MinPO import MinPO
from ZODB.utils import p64

import winnow
from storage.databases import Databases
from winnow_zodb import WinnowStorage

_PACK = AssertionError, "expects pack to remove something before the end of the window"
_DANGLING = StorageError, "commits a reference to an object that is not yet stored"
_UNCREATE = AssertionError, "expects an undone creation to vanish before it is collected"
DIFFERENCES = {
    "testPackAllRevisions": _PACK,
    "testPackUndoLog": _PACK,
    "testTransactionalUndoAfterPack": _PACK,
    "testPackJustOldRevisions": _DANGLING,
    "testPackOnlyOneObject": _DANGLING,
    "testSimpleTransactionalUndo": _UNCREATE,
    "testCreationUndoneGetTid": _UNCREATE,
    "testUndoCreationBranch1": _UNCREATE,
    "testPackWithMultiDatabaseReferences": (Unsupported, "refers into another database"),
    "testLoadBeforeConsecutiveTids": (Unsupported, "chooses its own TIDs"),
    "testLen": (AssertionError, "expects no root, and counts objects that it does not reach"),
}
SKIPS = {
    "testTransactionalUndoIterator": "expects the iterator to give replaced records too",
    "test_race_external_invalidate_vs_disconnect": "ZODB too leaves it out as long; set $ZODB_LONG",
}


@pytest.fixture(autouse=True)
def _as_in_a_new_database(databases: Databases, monkeypatch: pytest.MonkeyPatch) -> None:
    """The tests share a cluster, so the commits of earlier ones are hidden."""
    list_commits = winnow.Client.list_commits

    def list_own_commits(client: winnow.Client, **options: Any) -> winnow.api.ListCommitsReply:
        page = list_commits(client, **options)
        del page.commits[sum(it.tid > databases.emptied_at for it in page.commits) :]
        return page

    monkeypatch.setattr(winnow.Client, "list_commits", list_own_commits)


@pytest.fixture(autouse=True)
def _with_patience(monkeypatch: pytest.MonkeyPatch) -> None:
    """They give threads from a second to two minutes to end. Here only pytest's timeout counts."""
    join, wait = threading.Thread.join, racetest.TestWorkGroup.wait

    def join_patiently(thread: threading.Thread, timeout: float | None = None) -> None:
        join(thread, None if timeout is None or timeout >= 1 else timeout)

    monkeypatch.setattr(threading.Thread, "join", join_patiently)
    monkeypatch.setattr(racetest.TestWorkGroup, "wait", lambda group, _: wait(group, 3600))


class TestMixins(
    StorageTestBase.StorageTestBase,
    BasicStorage.BasicStorage,
    ConflictResolution.ConflictResolvingStorage,
    ConflictResolution.ConflictResolvingTransUndoStorage,
    HistoryStorage.HistoryStorage,
    MTStorage.MTStorage,
    PackableStorage.PackableStorage,
    PackableStorage.PackableUndoStorage,
    PersistentStorage.PersistentStorage,
    ReadOnlyStorage.ReadOnlyStorage,
    RevisionStorage.RevisionStorage,
    Synchronization.SynchronizedStorage,
    TransactionalUndoStorage.TransactionalUndoStorage,
):
    @pytest.fixture(autouse=True)
    def _connect(self, databases: Databases, request: pytest.FixtureRequest) -> None:
        if difference := DIFFERENCES.get(self._testMethodName):
            error, why = difference
            request.applymarker(pytest.mark.xfail(strict=True, raises=error, reason=why))
        reason = SKIPS.get(self._testMethodName)
        if reason and not ("ZODB_LONG" in reason and "ZODB_LONG" in os.environ):
            pytest.skip(reason)
        self._databases = databases
        self.open()

    def open(self, read_only: bool = False) -> None:
        self._storage = self._databases.storage(read_only=read_only, allow_outside_references=True)

    def _new_storage_client(self) -> WinnowStorage:
        return self._databases.storage()

    def test_checkCurrentSerialInTransaction(self) -> None:
        made_up_oids = {p64(id): self._storage.new_oid() for id in range(0xF0, 0xF5)}
        self._run_replacing(super().test_checkCurrentSerialInTransaction, made_up_oids)

    def test_tid_ordering_w_commit(self) -> None:
        no_pickles = {it: StorageTestBase.zodb_pickle(MinPO(it)) for it in (b"x", b"y")}
        self._run_replacing(super().test_tid_ordering_w_commit, no_pickles)

    def _run_replacing(self, test: Any, literals: dict[bytes, bytes]) -> None:
        """Runs a test with valid values in place of those that Winnow refuses."""
        constants = tuple(literals.get(it, it) for it in test.__code__.co_consts)
        types.FunctionType(test.__code__.replace(co_consts=constants), test.__globals__)(self)


class TestBlobUndo(testblob.BlobUndoTests):
    @pytest.fixture(autouse=True)
    def _connect(self, databases: Databases) -> None:
        self.create_storage = databases.storage


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_the_blob_manual(databases: Databases) -> None:
    """Its other chapters need FileStorage's folders, or two databases."""
    name = "blob_connection.txt"
    names = {"create_storage": lambda *_, **__: databases.storage()}
    result = doctest.testfile(name, package="ZODB.tests", globs=names, optionflags=doctest.ELLIPSIS)
    assert result.attempted > 20
    assert not result.failed


def test_no_test_has_gone_missing() -> None:
    """ZODB has renamed them all before, after which none ran."""
    names = unittest.defaultTestLoader.getTestCaseNames
    assert SKIPS.keys() | DIFFERENCES.keys() <= set(names(TestMixins))
    assert (len(names(TestMixins)) - len(SKIPS), len(names(TestBlobUndo))) == (77, 5)
