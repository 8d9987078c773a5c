"""The old database. It is copied through its iterator, and checked through its `load`."""

import abc
import contextlib
import itertools
import os
import struct
import time
import zlib
from array import array
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, TypeVar

from BTrees.fsBTree import fsBucket
from ZODB.blob import FilesystemHelper
from ZODB.FileStorage import FileIterator, FileStorage, packed_version
from ZODB.POSException import POSKeyError, StorageError

from winnow_zodb._serials import id_of, oid_of
from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._file_clients import has_writer
from winnow_zodb.migrate._sql_clients import has_clients
from winnow_zodb.migrate._zeo_downloads import ZeoDownloads

T = TypeVar("T")
Marks = Iterator[tuple[bytes, bytes]]

# In serials.
_DAY = 24 * 60 << 32
_BEFORE_ZODB = (1996 - 1900) * 12 * 31 * _DAY

_TRANSACTIONS_A_LIST = 20_000
_OIDS_A_MARK = 1 << 16

_PACKED = "the old database has been packed or replaced"

# What the index of a FileStorage says at its end.
_NO_FURTHER_OID = "empty tree", "no key satisfies the conditions"

# How long a server gets to notice that a client has left.
_LEAVING_SECONDS = 5


class CannotTellError(Exception):
    """Says why it cannot be known which objects have changed."""


class Revision(NamedTuple):
    id: int
    serial: int
    data: bytes
    """Empty if the transaction undid the object's creation."""


class Source(abc.ABC):
    """The old database as it was when this was opened. Nothing is written to it."""

    name: str
    last: int
    """The serial of its last transaction."""
    tells_changes = True

    def revisions(self, first: int, last: int) -> Iterator[Revision]:
        """Oldest first."""
        for transaction in self._through(first, last):
            yield from self._revisions_in(transaction)

    def revisions_after(self, known: int) -> Iterator[Revision]:
        """All that follow a transaction which was read earlier, or an error."""
        if known and self._has_lost(known):
            raise MigrationError(
                "the old database has lost transactions that were read from it, as after a"
                " restore; migrate into a new cluster"
            )
        reached = known
        for transaction in self._through(known or 1, self.last):
            reached = id_of(transaction.tid)
            if reached != known:
                yield from self._revisions_in(transaction)
        # ZODB's iterators end quietly at damage.
        if reached < self.last and not self._pack_took_last():
            raise self._unreadable_past(reached)

    def load(self, id: int) -> Revision:
        """What a site reads. It is empty if there is no such object."""
        try:
            data, serial = self._site_storage().load(oid_of(id))
        except POSKeyError:
            return Revision(id, 0, b"")
        return _revision(oid_of(id), serial, data)

    def ids(self) -> Iterator[int]:
        """Of all the objects that can be loaded, from the storage's own index."""
        storage, place = self._site_storage(), None
        while True:
            try:
                oid, _, _, place = storage.record_iternext(place)
            except POSKeyError as undone:  # An undone creation stays in a FileStorage's index.
                place = oid_of(id_of(undone.args[0]) + 1)
                continue
            except (ValueError, StorageError) as error:  # ZEO wraps the first in the second.
                if any(it in str(error) for it in _NO_FURTHER_OID):
                    return
                raise
            yield id_of(oid)
            if place is None:
                return

    @abc.abstractmethod
    def open_blob(self, id: int, serial: int) -> BinaryIO | None: ...

    def blob_stamp(self, id: int, serial: int) -> str:
        """Changes whenever the blob's file does."""
        if not (file := self.open_blob(id, serial)):
            return ""
        with file:
            known = os.fstat(file.fileno())
        return f"{known.st_ino} {known.st_size} {known.st_ctime_ns}"

    def marks(self) -> Marks:
        """The state of the index that `load` uses, or an earlier one, for `changed_since`."""
        return iter(())

    @abc.abstractmethod
    def changed_since(self, marks: Marks) -> Iterator[int]:
        """By the storage's own index, and not by its iterator. Raises `CannotTellError`."""

    @abc.abstractmethod
    def is_open_elsewhere(self) -> bool:
        """Raises an error if that cannot be known. Nothing may be read afterwards."""

    def _unreadable_past(self, reached: int) -> MigrationError:
        return MigrationError(
            f"the old database cannot be read past transaction {reached:#x}, though its last"
            f" is {self.last:#x}; it may be damaged"
        )

    def _has_lost(self, known: int) -> bool:
        """A pack is no loss, though it drops a transaction that is empty or wrote only garbage."""
        for transaction in self._through(known, self.last):
            if id_of(transaction.tid) == known or transaction.status == "p":
                return False
            break
        return not self._is_packed_through(known)

    def _is_packed_through(self, serial: int) -> bool:
        return all(it.status == "p" for it in self._through(1, min(serial, self.last)))

    def _pack_took_last(self) -> bool:
        return False

    def _through(self, first: int, last: int) -> Iterator[Any]:
        for transaction in self._transactions(first, last) if first <= last else ():
            yield transaction
            if id_of(transaction.tid) == last:  # The next may be half written.
                return

    def _revisions_in(self, transaction: Any) -> Iterator[Revision]:
        for record in self._records(transaction):
            yield _revision(record.oid, transaction.tid, record.data)

    @abc.abstractmethod
    def _site_storage(self) -> Any:
        """The ZODB storage through which a site would read."""

    @abc.abstractmethod
    def _transactions(self, first: int, last: int) -> Iterator[Any]: ...

    def _records(self, transaction: Any) -> Iterator[Any]:
        # Python 3.11 crashes in a `yield from` over one of RelStorage's own iterators.
        return (record for record in transaction)


class FileSource(Source):
    """Only a comparison opens a FileStorage, which holds an index of all objects in memory."""

    def __init__(self, path: Path, blob_dir: Path | None) -> None:
        if blob_dir and not blob_dir.is_dir():
            raise MigrationError(f"there is no folder {blob_dir}")
        self._path = path
        self._blobs = FilesystemHelper(str(blob_dir)) if blob_dir else None
        self.name = str(path.resolve())
        self.last = _between_commits(self._last_committed)
        self._storage: Any = None

    def close(self) -> None:
        if self._storage is not None:
            self._storage.close()

    def open_blob(self, id: int, serial: int) -> BinaryIO | None:
        if self._blobs is None:
            raise MigrationError("the old database has blobs; give their folder with --blob-dir")
        try:
            return Path(self._blobs.getBlobFilename(oid_of(id), oid_of(serial))).open("rb")
        except FileNotFoundError:
            return None

    def is_open_elsewhere(self) -> bool:
        return has_writer(self._path)

    def marks(self) -> Marks:
        """The index has a bucket of places in the file for every 65,536 oids."""
        storage = self._site_storage()
        yield b"file", self._identity(storage._pos)
        yield from ((prefix, it.toString()) for prefix, it in storage._index._data.items())

    def changed_since(self, marks: Marks) -> Iterator[int]:
        buckets, none = dict(self._site_storage()._index._data), fsBucket()
        for name, value in marks:
            if name == b"file":
                if value != self._identity(id_of(value[:8])):
                    raise CannotTellError(_PACKED)
            elif (new := buckets.pop(name, none)).toString() != value:
                old = fsBucket().fromString(value)
                yield from (id_of(name + key) for key, at in new.iteritems() if old.get(key) != at)
                yield from (id_of(name + key) for key in old if key not in new)
        yield from (id_of(name + key) for name, new in buckets.items() for key in new)

    def _identity(self, end: int) -> bytes:
        """With the serial of the transaction that ends there, since packs reuse inodes."""
        file = self._site_storage()._file.fileno()
        start = end - 8 - id_of(os.pread(file, 8, max(0, end - 8)))
        return oid_of(end) + oid_of(os.fstat(file).st_ino) + os.pread(file, 8, max(0, start))

    def _site_storage(self) -> Any:
        if self._storage is None:
            self._storage = FileStorage(str(self._path), read_only=True)
        # Its scan of what the saved index lacks ends quietly at damage.
        if (reached := id_of(self._storage.lastTransaction())) < self.last:
            raise self._unreadable_past(reached)
        return self._storage

    def _transactions(self, first: int, last: int) -> Iterator[Any]:
        opened = _between_commits(lambda: FileIterator(self.name, oid_of(first), oid_of(last)))
        with contextlib.closing(opened):
            yield from opened

    def _records(self, transaction: Any) -> Iterator[Any]:
        yield from (records := iter(transaction))
        if records._pos != records._tend:
            raise MigrationError(f"{self._path} is damaged at byte {records._pos}")

    def _last_committed(self) -> int:
        """A transaction begins with its serial, length and status, and ends with its length."""
        with self._path.open("rb") as file:
            end = file.seek(0, os.SEEK_END)
            while end > len(packed_version):
                length = id_of(os.pread(file.fileno(), 8, max(0, end - 8)))
                end -= length + 8
                head = os.pread(file.fileno(), 17, end) if end >= len(packed_version) else b""
                serial, stated, status = struct.unpack(">QQc", head.ljust(17, b"\0"))
                if not stated or stated != length:
                    raise MigrationError(
                        f"{self._path} ends in a broken transaction; ZODB repairs that when it"
                        " next opens the file"
                    )
                if status != b"c":  # It has voted, and may yet abort.
                    return int(serial)
        return 0


class StorageSource(Source):
    """A client of the old database's server, which downloads blobs unless it shares the folder."""

    def __init__(self, storage: Any, name: str, downloads_blobs: bool) -> None:
        self._storage = storage
        self._downloads_blobs = downloads_blobs
        self.name = name
        self.last = id_of(storage.lastTransaction())

    def open_blob(self, id: int, serial: int) -> BinaryIO | None:
        try:
            path = self._load_blob(id, serial)
        except POSKeyError:
            return None
        file = path.open("rb")
        if self._downloads_blobs:
            path.unlink()
        return file

    def blob_stamp(self, id: int, serial: int) -> str:
        """One that the server keeps changes only in a transaction."""
        return "" if self._downloads_blobs else super().blob_stamp(id, serial)

    def _load_blob(self, id: int, serial: int) -> Path:
        return Path(self._storage.loadBlob(oid_of(id), oid_of(serial)))

    def _site_storage(self) -> Any:
        return self._storage

    def _transactions(self, first: int, last: int) -> Iterator[Any]:
        opened = _between_commits(lambda: self._storage.iterator(oid_of(first), oid_of(last)))
        return (transaction for transaction in opened)


class ZeoSource(StorageSource):
    tells_changes = False

    def __init__(self, storage: Any, name: str, downloads_blobs: bool) -> None:
        super().__init__(storage, name, downloads_blobs)
        self._downloads = ZeoDownloads(storage)

    def changed_since(self, marks: Marks) -> Iterator[int]:
        raise CannotTellError("a ZEO server cannot list what has changed, as its Data.fs can")

    def is_open_elsewhere(self) -> bool:
        return _lasts(lambda: self._storage.server_status()["connections"] > 1)

    def _load_blob(self, id: int, serial: int) -> Path:
        return self._downloads.load(oid_of(id), oid_of(serial))

    def _pack_took_last(self) -> bool:
        """A running server goes on naming its last transaction after a pack has dropped it."""
        return self._is_packed_through(self.last)


class RelStorageSource(StorageSource):
    def __init__(self, storage: Any, name: str, downloads_blobs: bool, kind: str) -> None:
        super().__init__(storage, name, downloads_blobs)
        self._kind = kind

    def marks(self) -> Marks:
        """Every serial is kept, since a restore or a failover changes objects to older ones."""
        for first in self._ranges():
            rows = (it for it in self._serials(first).items() if it[1] <= self.last)
            yield oid_of(first), array("q", itertools.chain.from_iterable(rows)).tobytes()

    def changed_since(self, marks: Marks) -> Iterator[int]:
        unmarked = set(self._ranges())
        for name, value in marks:
            unmarked.discard(first := id_of(name))
            numbers, new = array("q", value), self._serials(first)
            old = dict(zip(numbers[::2], numbers[1::2], strict=True))
            if not old.keys() <= new.keys():
                raise CannotTellError(_PACKED)
            yield from (id for id, serial in new.items() if old.get(id) != serial)
        yield from (id for first in unmarked for id in self._serials(first))

    def is_open_elsewhere(self) -> bool:
        self._storage.close()
        return _lasts(lambda: has_clients(self._kind, self._storage._adapter))

    def _ranges(self) -> Iterator[int]:
        """Where each range of oids begins that is not empty."""
        end = 0
        while (id := self._current("min(zoid)", f"zoid >= {end}")[0][0]) is not None:
            yield (first := id - id % _OIDS_A_MARK)
            end = first + _OIDS_A_MARK

    def _serials(self, first: int) -> dict[int, int]:
        return dict(
            self._current("zoid, tid", f"zoid >= {first} AND zoid < {first + _OIDS_A_MARK}")
        )

    def _current(self, columns: str, condition: str) -> list[Any]:
        """Rows of the table of current objects, in the snapshot that `load` reads."""
        table = "current_object" if self._storage._adapter.keep_history else "object_state"
        cursor = self._storage._load_connection.cursor
        cursor.execute(f"SELECT {columns} FROM {table} WHERE {condition}")
        return list(cursor.fetchall())

    def _transactions(self, first: int, last: int) -> Iterator[Any]:
        """Its iterator lists all its transactions in memory, so each gets a week at most."""
        span = _DAY
        while first <= last:
            end, count = min(max(first + span, _BEFORE_ZODB), last), 0
            for transaction in super()._transactions(first, end):
                count += 1
                yield transaction
            first, span = end + 1, min(7 * _DAY, span * _TRANSACTIONS_A_LIST // (count + 10_000))


def _revision(oid: bytes, serial: bytes, record: bytes | None) -> Revision:
    data = bytes(record or b"")
    if data.startswith(b".z"):  # As zc.zlibstorage writes it.
        with contextlib.suppress(zlib.error):
            data = zlib.decompress(data[2:])
    return Revision(id_of(oid), id_of(serial), data)


def _lasts(condition: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + _LEAVING_SECONDS
    while condition():
        if time.monotonic() > deadline:
            return True
        time.sleep(0.1)
    return False


def _between_commits(read: Callable[[], T]) -> T:
    """Finding a place from a FileStorage's end fails, in various ways, while that is written."""
    for _ in range(100):
        try:
            return read()
        except (MigrationError, ValueError, AttributeError):
            time.sleep(0.1)
    return read()
