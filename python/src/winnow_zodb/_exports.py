"""Makes a .zexp export fail if it cannot read an object. Zope's copy and paste is also an export.

ZODB's `exportFile` takes any exception from `load` for a dangling reference, and goes on to write a
well-formed file without that object. A storage has no hook there, so the method is wrapped.
"""

import functools
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from ZODB.ExportImport import ExportImport
from ZODB.interfaces import IBlobStorage
from ZODB.POSException import POSKeyError, ReadConflictError
from zope.interface import implementer


def report_failed_loads(storage_class: Any) -> None:
    """Exports from other storages are not affected."""
    plain_export = ExportImport.exportFile

    @functools.wraps(plain_export)
    def export(connection: Any, *arguments: Any, **keywords: Any) -> Any:
        storage = connection.db().storage
        if not isinstance(storage, storage_class):
            return plain_export(connection, *arguments, **keywords)
        watched = _WatchedStorage(connection._storage, storage._never_stored)
        stand_in = SimpleNamespace(_storage=watched, _reader=connection._reader)
        try:
            return plain_export(stand_in, *arguments, **keywords)
        finally:
            if watched.failure:
                raise watched.failure from watched.failure.__cause__

    ExportImport.exportFile = export


@implementer(IBlobStorage)
class _WatchedStorage:
    def __init__(self, storage: Any, never_stored: Callable[[bytes], bool]) -> None:
        self._storage = storage
        self._never_stored = never_stored
        self.loadBlob = storage.loadBlob
        self.failure: BaseException | None = None

    def load(self, oid: bytes) -> tuple[bytes, bytes]:
        """After a failure it gives an empty record. ZODB cannot parse that, so the export stops
        before it has written the mark of its end."""
        try:
            found = self._load_unless_dangling(oid)
        except BaseException as error:
            self.failure = error
            return b"", b""
        if found is None:
            raise POSKeyError(oid)
        return found

    def _load_unless_dangling(self, oid: bytes) -> tuple[bytes, bytes] | None:
        try:
            record, serial = self._storage.load(oid)
        except POSKeyError:
            if self._never_stored(oid):
                return None
            raise ReadConflictError(
                "the export needs an object or a version that has left the grace window", oid=oid
            ) from None
        return record, serial
