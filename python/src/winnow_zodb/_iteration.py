"""All of a database's records, as of one snapshot, for tools that convert, update or verify it.

Winnow lists no objects, so a walk from the root finds them. It notes their ids and serials in a
temporary file, and their records are then read again in the order that the tool wants.
"""

import contextlib
import itertools
import logging
import sqlite3
import time
import uuid
from collections.abc import Iterable, Iterator
from datetime import timedelta

from ZODB.BaseStorage import DataRecord, TransactionRecord
from ZODB.POSException import StorageError

import winnow
from winnow import api
from winnow._attachments import is_manifest
from winnow_zodb._bodies import is_record, record_and_serial
from winnow_zodb._errors import translated
from winnow_zodb._reads import IDS_A_READ, read_all
from winnow_zodb._serials import oid_of

_log = logging.getLogger("winnow_zodb")

# A tool that dies keeps nothing for longer than this.
_HOLD = timedelta(minutes=15)
_RENEW_SECONDS = 60

# As after a pack, a transaction has only those of its records that are current.
_PACKED = "p"

_SNAPSHOT_GONE = (
    "the iteration's snapshot has left the grace window, or was lost in a recovery. Give"
    " the storage the operator's token, or run 'winnow hold add' first, and start again"
)


class Listing:
    """The records of one snapshot. With an operator, a hold keeps that while it is being read."""

    def __init__(self, client: winnow.Client, operator: winnow.Operator | None) -> None:
        self._client = client
        self._operator = operator
        self._hold = f"zodb-iteration-{uuid.uuid4().hex[:12]}"
        self._renew_at = 0.0
        self._at = client.read([])
        self._table = sqlite3.connect("", check_same_thread=False)
        self._ahead: dict[int, api.StoredObject] = {}
        self.is_open = True
        try:
            self._walk()
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self.is_open = False
        self._table.close()
        if self._operator and self._renew_at:
            self._renew_at = 0
            try:
                self._operator.release_hold(self._hold)
            except winnow.WinnowError as error:
                _log.warning("The hold %s stays until it expires: %s", self._hold, error)
        self._operator = None

    def refuse_if_listed(self, id: int, serial: bytes) -> None:
        """For a version that cannot be found. A copy would take a `POSKeyError` for "no blob"."""
        query = "SELECT 1 FROM objects WHERE id = ? AND serial = ?"
        if self._table.execute(query, [id, serial]).fetchone():
            raise StorageError(_SNAPSHOT_GONE)

    def serials(self) -> Iterator[bytes]:
        rows = self._table.execute(
            "SELECT DISTINCT serial FROM objects WHERE serial NOT NULL ORDER BY serial"
        )
        return (serial for (serial,) in rows)

    def count_serials(self) -> int:
        return int(self._table.execute("SELECT count(DISTINCT serial) FROM objects").fetchone()[0])

    def written_at(self, serial: bytes) -> Iterator[DataRecord]:
        rows = self._table.execute("SELECT id FROM objects WHERE serial = ? ORDER BY id", [serial])
        for (id,) in rows:
            following = "SELECT id FROM objects WHERE (serial, id) >= (?, ?) ORDER BY serial, id"
            yield DataRecord(oid_of(id), serial, self._record(id, following, serial, id)[0], None)

    def record_from(self, start: int) -> tuple[bytes, bytes, bytes, bytes | None]:
        """The first record at or above an id, with the next one's oid."""
        following = "SELECT id FROM objects WHERE id >= ? AND +serial NOT NULL ORDER BY id"
        ids = [id for (id,) in self._table.execute(f"{following} LIMIT 2", [start])]
        if not ids:
            raise ValueError(f"the database has no object at or above {start:#x}")
        data, serial = self._record(ids[0], following, ids[0])
        return oid_of(ids[0]), serial, data, oid_of(ids[1]) if ids[1:] else None

    def _record(self, id: int, following: str, *arguments: object) -> tuple[bytes, bytes]:
        """The query gives this id, and then those that will be wanted next."""
        self._renew()
        if id not in self._ahead:
            rows = self._table.execute(f"{following} LIMIT {IDS_A_READ}", arguments)
            self._ahead = {it.id: it for it in self._read([id for (id,) in rows])}
        return record_and_serial(self._ahead[id])

    def _walk(self) -> None:
        self._table.executescript(
            """PRAGMA journal_mode = OFF;
            CREATE TABLE objects (id INTEGER PRIMARY KEY, serial BLOB, waits INTEGER DEFAULT 1);
            CREATE INDEX waiting ON objects (id) WHERE waits;"""
        )
        self._note([winnow.ROOT])
        waiting = f"SELECT id FROM objects WHERE waits LIMIT {IDS_A_READ}"
        while ids := [id for (id,) in self._table.execute(waiting)]:
            found = self._read(ids)
            self._table.executemany(
                "UPDATE objects SET waits = 0, serial = ? WHERE id = ?",
                ((_serial_if_record(it), it.id) for it in found),
            )
            self._note(itertools.chain(*(it.refs for it in found if not is_manifest(it.data))))
        self._table.execute("CREATE INDEX by_serial ON objects (serial, id)")

    def _note(self, ids: Iterable[int]) -> None:
        self._table.executemany("INSERT OR IGNORE INTO objects (id) VALUES (?)", zip(ids))

    @translated
    def _read(self, ids: list[int]) -> list[api.StoredObject]:
        self._renew()
        with contextlib.suppress(winnow.SnapshotTooOldError):
            found = list(read_all(self._client, ids, self._at))
            if all(it.state == it.PRESENT for it in found):
                return found
        raise StorageError(_SNAPSHOT_GONE)

    @translated
    def _renew(self) -> None:
        if self._operator and time.monotonic() >= self._renew_at:
            self._operator.add_hold(self._hold, _HOLD, start=self._at)
            self._renew_at = time.monotonic() + _RENEW_SECONDS


def _serial_if_record(stored: api.StoredObject) -> bytes | None:
    return record_and_serial(stored)[1] if is_record(stored.data) else None


class Transaction(TransactionRecord):
    def __init__(self, listing: Listing, serial: bytes) -> None:
        super().__init__(serial, _PACKED, b"", b"", {})
        self._listing = listing

    def __iter__(self) -> Iterator[DataRecord]:
        return self._listing.written_at(self.tid)


class Transactions(Iterator[Transaction]):
    """One for each serial, oldest first. The snapshot is let go after the last."""

    def __init__(self, listing: Listing) -> None:
        self._listing = listing
        self._count = listing.count_serials()
        self._serials = listing.serials()

    def __len__(self) -> int:
        return self._count

    def __next__(self) -> Transaction:
        if serial := next(self._serials, None):
            return Transaction(self._listing, serial)
        self.close()
        raise StopIteration

    def close(self) -> None:
        self._serials = iter(())
        self._listing.close()
