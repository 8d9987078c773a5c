"""The kinds of body that a migration writes, beside ZODB's plain records.

A migrated record is followed by its old serial, since ZODB takes `_p_mtime` from that. The next
write of the object is a plain record again. And until the migration ends, the root holds a marker.
After that, the root's last reference is to the keeper, an object that no pickle names. The keeper
reaches every migrated object, until the operator releases them.
"""

import winnow
from winnow import api
from winnow._attachments import is_manifest
from winnow_zodb._serials import as_migrated, serial_of

MARKER = b"zodb-migration/1 "
KEEPER = b"zodb-keeper/1 "

# A pickle ends with a full stop, so no plain record ends like this.
_AFTER_SERIAL = b"serial/1"


def with_serial(record: bytes, serial: bytes) -> bytes:
    return record + serial + _AFTER_SERIAL


def has_serial(body: bytes) -> bool:
    return body.endswith(_AFTER_SERIAL)


def record_in(body: bytes) -> bytes:
    """Empty if ZODB must find no object."""
    if has_serial(body):
        return body[:-16]
    return b"" if body.startswith(MARKER) else body


def is_record(body: bytes) -> bool:
    """The others are parts of blobs, targets of dangling references, and a migration's own."""
    record = record_in(body)
    return bool(record) and not (is_manifest(record) or record.startswith(KEEPER))


def serial_in(body: bytes, version: int, original_version: int) -> bytes:
    """An imported version counts as migrated, with the time at which it was first written."""
    if has_serial(body):
        return body[-16:-8]
    return as_migrated(serial_of(original_version)) if original_version else serial_of(version)


def record_and_serial(stored: api.StoredObject) -> tuple[bytes, bytes]:
    body = stored.data
    return record_in(body), serial_in(body, stored.version, stored.original_version)


def first_written(stored: api.StoredObject) -> int:
    """The TID of this version, in the database that it was first written to."""
    return stored.original_version or stored.version


def migration_end(keeper: api.StoredObject) -> int:
    """No migrated body was first written later. A release notes it, since it writes the keeper."""
    noted = keeper.data.rpartition(b" ")[2]
    return int(noted) if noted.isdigit() else first_written(keeper)


def keeper_of(client: winnow.Client, root: api.StoredObject) -> api.StoredObject | None:
    last = client.get(root.refs[-1]) if root.refs else None
    return last if last and last.data.startswith(KEEPER) else None
