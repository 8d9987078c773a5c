"""ZODB's storage interfaces. The methods have ZODB's names, and its documentation applies."""

import contextlib
import copy
import os
import ssl
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, BinaryIO

from ZODB import POSException, interfaces
from ZODB.blob import BlobFile
from ZODB.UndoLogCompatible import UndoLogCompatible
from zope.interface import implementer

import winnow
from winnow_zodb._blob_edits import load_before_edits
from winnow_zodb._bodies import record_and_serial
from winnow_zodb._boundaries import guard_boundaries
from winnow_zodb._commit import Commit
from winnow_zodb._database import Database
from winnow_zodb._decision import follow_other_storages
from winnow_zodb._errors import UnfinishedCommitError, translated
from winnow_zodb._exports import report_failed_loads
from winnow_zodb._finishing import LONGEST_LEASE_SECONDS
from winnow_zodb._history import Entry, part_of, revisions, transactions
from winnow_zodb._iteration import Listing, Transactions
from winnow_zodb._neighbours import refuse_outside_references
from winnow_zodb._paths import local_path
from winnow_zodb._reader import Reader
from winnow_zodb._reads import read_before
from winnow_zodb._serials import NO_SERIAL, id_of, oid_of, serial_of, tid_of
from winnow_zodb._site_client import SiteClient
from winnow_zodb._undo import undo


@implementer(
    interfaces.IMVCCPrefetchStorage,
    interfaces.IMultiCommitStorage,
    interfaces.IBlobStorage,
    interfaces.IStorageUndoable,
    interfaces.IStorageIteration,
    interfaces.IStorageCurrentRecordIteration,
    interfaces.ReadVerifyingStorage,
)
class WinnowStorage(UndoLogCompatible):
    """Keeps a ZODB database in a Winnow cluster. ZODB makes an instance for each connection.

    gateways, token, timeout, trust: as for `winnow.Client`.
    cache_size: the bytes of records that the connections share in memory.
    blob_dir: where copies of blobs are kept. Without it, a temporary folder until `close`.
    blob_cache_size: the bytes to which that folder is trimmed.
    lease: for how many seconds a process that dies after its vote keeps its locks.
    allow_outside_references: works beside a database that may store references into this one,
        although they keep nothing from being reclaimed.
    operator_token: lets an iteration hold its snapshot. Without it, one must end within the window.
    """

    @translated
    def __init__(
        self,
        gateways: str | Iterable[str],
        token: str | Callable[[], str],
        *,
        name: str = "",
        read_only: bool = False,
        cache_size: int = 64 << 20,
        blob_dir: str | os.PathLike[str] | None = None,
        blob_cache_size: int = 4 << 30,
        timeout: float = 60,
        lease: float = 30,
        trust: str | os.PathLike[str] | ssl.SSLContext | None = None,
        allow_outside_references: bool = False,
        operator_token: str | Callable[[], str] = "",
    ) -> None:
        if not 1 <= lease <= LONGEST_LEASE_SECONDS:
            raise ValueError(f"the lease must be from 1 to {LONGEST_LEASE_SECONDS} s")
        blob_folder = local_path(blob_dir) if blob_dir else None
        urls = [gateways] if isinstance(gateways, str) else list(gateways)
        self._client = SiteClient(urls, token, timeout=timeout, trust=trust)
        try:
            self._database = Database(
                self._client,
                read_only=read_only,
                cache_size=cache_size,
                blob_dir=blob_folder,
                blob_cache_size=blob_cache_size,
                timeout=timeout,
                lease=lease,
            )
        except BaseException:
            self._client.close()
            raise
        self._holder = (
            winnow.Client(urls, operator_token, timeout=timeout, trust=trust)
            if operator_token
            else None
        )
        self._name = name or f"Winnow at {', '.join(urls)}"
        self._allows_outside_references = allow_outside_references
        self._begin_instance(first=True)

    def _begin_instance(self, *, first: bool) -> None:
        self._first = first
        self._reader = Reader(self._client, self._database.cache)
        self._commit: Commit | None = None
        self._listings: list[Listing] = []
        self._by_oid: Listing | None = None
        self._lock = threading.Lock()
        self._commit_ended = threading.Condition(self._lock)

    def new_instance(self) -> "WinnowStorage":
        instance = copy.copy(self)
        instance._begin_instance(first=False)
        return instance

    def release(self) -> None:
        self._reader.release()
        while self._listings:
            self._listings.pop().close()

    def close(self) -> None:
        self.release()
        if self._first:
            self._database.close()
            if self._holder:
                self._holder.close()

    # The database as a whole.

    def getName(self) -> str:
        return self._name

    def sortKey(self) -> str:
        return f"winnow:{self._database.founded}"

    def isReadOnly(self) -> bool:
        return self._database.read_only

    @translated
    def getSize(self) -> int:
        """The bytes of one copy of all records and blobs, those that the window keeps included."""
        status = self._client.status()
        stores = [it for it in status.nodes if it.role == "store" and it.up]
        total = sum(it.counters.get("store_live_bytes", 0) for it in stores)
        return total * status.partitions // max(1, sum(it.copies for it in stores))

    @translated
    def __len__(self) -> int:
        """How many objects the root reached a moment ago, with the pieces of blobs."""
        return self._client.status().reachable_objects

    def __bool__(self) -> bool:
        return True

    @translated
    def lastTransaction(self) -> bytes:
        tid = self._database.cache.catch_up().tid
        return NO_SERIAL if tid == self._database.empty_at else serial_of(tid)

    def pack(self, pack_time: float, referencesf: object, gc: bool | None = None) -> None:
        """Has nothing to do: old versions and orphans go by themselves, after the grace window."""
        self._refuse_if_read_only()

    def registerDB(self, wrapper: Any) -> None:
        """Connections get their instances from this storage, so they would bypass a wrapper."""
        sample = bytes(1000)
        if wrapper.transform_record_data(sample) != sample:
            raise POSException.Unsupported(
                "a storage that compresses or encrypts records cannot wrap Winnow's"
            )

    # Reading.

    def sync(self, force: bool = True) -> None:
        """Has nothing to do, since every poll asks the cluster."""

    def poll_invalidations(self) -> list[bytes] | None:
        if commit := self._commit:  # An exception from a signal cut its abort short.
            self.tpc_abort(commit.transaction)
        stale = self._reader.advance()
        return None if stale is None else [oid_of(id) for id in stale]

    @translated
    def load(self, oid: bytes, version: str = "") -> tuple[bytes, bytes]:
        record = self._reader.load(id_of(oid))
        if record is None:
            raise POSException.POSKeyError(oid)
        return record.data, record.serial

    def getTid(self, oid: bytes) -> bytes:
        return self.load(oid)[1]

    @translated
    def prefetch(self, oids: Iterable[bytes]) -> None:
        self._reader.prefetch(map(id_of, oids))

    @translated
    def loadBefore(self, oid: bytes, tid: bytes) -> tuple[bytes, bytes, bytes | None] | None:
        if found := read_before(self._client, id_of(oid), tid):
            stored, replaced = found
            return *record_and_serial(stored), serial_of(replaced) if replaced else None
        if not self._client.get(id_of(oid)).data:
            raise POSException.POSKeyError(oid)
        return None

    @translated
    def loadSerial(self, oid: bytes, serial: bytes) -> bytes:
        record = self._reader.load_serial(id_of(oid), serial)
        if record is None:
            raise POSException.POSKeyError(oid)
        return record.data

    # Everything, as of one snapshot.

    @translated
    def iterator(self, start: bytes | None = None, stop: bytes | None = None) -> Transactions:
        """Gives what a pack would leave: each object's current record, under its own serial."""
        if start not in (None, NO_SERIAL) or stop is not None:
            raise POSException.Unsupported(
                "Winnow keeps no history, so an iteration or a copy must take the whole database"
            )
        return Transactions(self._new_listing())

    @translated
    def record_iternext(
        self, next: bytes | None = None
    ) -> tuple[bytes, bytes, bytes, bytes | None]:
        """It takes a new snapshot whenever it starts from the beginning."""
        start = id_of(next or NO_SERIAL)
        if self._by_oid and not start:
            self._by_oid.close()
        if not (self._by_oid and self._by_oid.is_open):
            self._by_oid = self._new_listing()
        return self._by_oid.record_from(start)

    def copyTransactionsFrom(self, other: object, verbose: bool = False) -> None:
        raise POSException.Unsupported("copy a database into Winnow with winnow-zodb-migrate")

    def _new_listing(self) -> Listing:
        listing = Listing(self._client, self._holder.operator if self._holder else None)
        self._listings = [*(it for it in self._listings if it.is_open), listing]
        return listing

    # Blobs.

    @translated
    def loadBlob(self, oid: bytes, serial: bytes) -> str:
        id, version, files = id_of(oid), tid_of(serial), self._database.blob_files
        if path := files.find(id, version):
            return str(path)
        record = self._reader.load_serial(id, serial)
        if record is None:
            self._reader.refuse_old_snapshot()
            for listing in self._listings:
                if listing.is_open:
                    listing.refuse_if_listed(id, serial)
        if record is None or not record.refs:
            raise POSException.POSKeyError(oid, serial)
        try:
            with self._client.open_blob(record.refs[0]) as content:
                return str(files.download(content, id, version))
        except OSError:
            self._database.refuse_reclaimed([id, record.refs[0]])
            raise

    def openCommittedBlobFile(self, oid: bytes, serial: bytes, blob: Any = None) -> BinaryIO:
        def open_file() -> BinaryIO:
            name = self.loadBlob(oid, serial)
            return Path(name).open("rb") if blob is None else BlobFile(name, "r", blob)

        with contextlib.suppress(FileNotFoundError):  # Another process may just have trimmed it.
            return open_file()
        return open_file()

    def temporaryDirectory(self) -> str:
        return str(self._database.blob_files.temporary)

    # Committing.

    @translated
    def new_oid(self) -> bytes:
        self._refuse_if_read_only()
        return oid_of(self._client.new_id())

    def tpc_begin(self, transaction: Any, tid: bytes | None = None, status: str = " ") -> None:
        self._refuse_if_read_only()
        if tid is not None:
            raise POSException.Unsupported("Winnow chooses each transaction's id itself")
        if self._is_committing(transaction):
            raise POSException.StorageTransactionError("this transaction has begun already")
        with self._lock:
            self._commit_ended.wait_for(lambda: self._commit is None)
            self._commit = Commit(self._database, self._reader, transaction)

    @translated
    def store(
        self, oid: bytes, serial: bytes | None, data: bytes, version: str, transaction: Any
    ) -> None:
        self._commit_of(transaction).store(id_of(oid), serial or NO_SERIAL, data)

    @translated
    def storeBlob(
        self,
        oid: bytes,
        oldserial: bytes | None,
        data: bytes,
        blobfilename: str,
        version: str,
        transaction: Any,
    ) -> None:
        commit = self._commit_of(transaction)
        commit.store_blob(id_of(oid), oldserial or NO_SERIAL, data, blobfilename)

    @translated
    def checkCurrentSerialInTransaction(self, oid: bytes, serial: bytes, transaction: Any) -> None:
        check = winnow.api.Check(id=id_of(oid), version=self._reader.version_of(id_of(oid), serial))
        self._commit_of(transaction).checks[check.id] = check

    @translated
    def tpc_vote(self, transaction: Any) -> list[bytes]:
        return [oid_of(id) for id in self._commit_of(transaction).vote()]

    def tpc_finish(self, transaction: Any, func: Callable[[bytes], object] | None = None) -> bytes:
        commit = self._commit_of(transaction)
        if not commit.voted:
            self.tpc_vote(transaction)
        try:
            serial = serial_of(commit.finish())
        except UnfinishedCommitError:
            self._end_commit()  # Any other exception leaves the commit to `tpc_abort`.
            raise
        try:
            if func:
                func(serial)
            return serial
        finally:
            self._end_commit()

    def tpc_abort(self, transaction: Any) -> None:
        if self._is_committing(transaction):
            self._commit_of(transaction).abort()
            self._end_commit()

    # The past, as far back as the grace window.

    @translated
    def history(self, oid: bytes, size: int = 1) -> list[Entry]:
        if entries := part_of(revisions(self._client, id_of(oid)), 0, max(size, 1)):
            return entries[:size]
        raise POSException.POSKeyError(oid)

    @translated
    def undoLog(
        self, first: int = 0, last: int = -20, filter: Callable[[Entry], object] | None = None
    ) -> list[Entry]:
        wanted = (it for it in transactions(self._client) if filter is None or filter(it))
        return part_of(wanted, first, last)

    @translated
    def undo(self, transaction_id: bytes, transaction: Any) -> tuple[None, list[bytes]]:
        commit = self._commit_of(transaction)
        tid = int(transaction_id) if transaction_id.isdigit() else 0
        return None, [oid_of(id) for id in undo(self._client, tid, commit)]

    def supportsUndo(self) -> bool:
        return True

    @translated
    def _never_stored(self, oid: bytes) -> bool:
        """Tells the target of a dangling reference from an object that the window has taken."""
        stored = self._client.get(id_of(oid))
        return not stored.data and stored.state != stored.RECLAIMED

    def _is_committing(self, transaction: Any) -> bool:
        commit = self._commit
        return commit is not None and commit.transaction is transaction

    def _commit_of(self, transaction: Any) -> Commit:
        self._refuse_if_read_only()
        commit = self._commit
        if commit is None or commit.transaction is not transaction:
            raise POSException.StorageTransactionError("this transaction has not begun to commit")
        return commit

    def _end_commit(self) -> None:
        with self._lock:
            self._commit_ended.notify_all()
            self._commit = None

    def _refuse_if_read_only(self) -> None:
        if self._database.read_only:
            raise POSException.ReadOnlyError


load_before_edits(WinnowStorage)
follow_other_storages()
guard_boundaries(WinnowStorage)
refuse_outside_references(WinnowStorage)
report_failed_loads(WinnowStorage)
