"""What the storage has to know about ZODB's records."""

import contextlib
import io
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from ZODB._compat import PersistentUnpickler
from ZODB.ConflictResolution import tryToResolveConflict
from ZODB.POSException import ConflictError, StorageError, Unsupported

from winnow import api
from winnow_zodb._bodies import record_and_serial
from winnow_zodb._serials import id_of, oid_of


def references(record: bytes) -> list[int]:
    """The objects that a record keeps alive. As in ZODB's own pack, weak references keep none."""
    try:
        found = _persistent_ids(record)
    except Exception as error:
        if _can_be_read(record):
            raise  # It came from outside, as from a signal's handler.
        raise StorageError(
            "a record is not a plain pickle, so Winnow cannot tell what it refers to"
        ) from error
    ids = []
    for reference in found:
        if not isinstance(reference, list):
            oid = reference[0] if isinstance(reference, tuple) else reference
            ids.append(id_of(oid.encode("ascii") if isinstance(oid, str) else oid))
        elif reference[:1] in (["m"], ["n"]):
            raise Unsupported(
                f"a reference into the database {reference[1][0]!r} cannot be stored, since"
                " nothing would keep its target from being reclaimed there"
            )
    return list(dict.fromkeys(ids))


def _persistent_ids(record: bytes) -> list[Any]:
    found: list[Any] = []
    unpickler = PersistentUnpickler(None, found.append, io.BytesIO(record))
    unpickler.noload()  # The class.
    unpickler.noload()  # The state.
    return found


def _can_be_read(record: bytes) -> bool:
    with contextlib.suppress(Exception):
        _persistent_ids(record)
        return True
    return False


def merge(base: Callable[[], bytes], serial: bytes, ours: bytes, theirs: api.StoredObject) -> bytes:
    """Lets the object's class join two changes to that version, or raises `ConflictError`.
    The version's own record is asked for only if the class can use it."""
    failures: list[BaseException] = []

    def load_base(*_: bytes) -> bytes:
        try:
            return base()
        except BaseException as error:
            failures.append(error)
            raise

    storage = SimpleNamespace(
        loadSerial=load_base,
        _crs_transform_record_data=bytes,
        _crs_untransform_record_data=bytes,
    )
    record, newest = record_and_serial(theirs)
    try:
        return bytes(tryToResolveConflict(storage, oid_of(theirs.id), newest, serial, ours, record))
    except ConflictError:  # ZODB turns every exception into this one, even an outage.
        if failures and not isinstance(failures[0], ConflictError):
            raise failures[0] from None
        raise
