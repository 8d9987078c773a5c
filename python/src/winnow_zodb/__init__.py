"""A ZODB storage on Winnow: `ZODB.DB(WinnowStorage(gateway_urls, token))`.

Importing it wraps five of ZODB's methods, for which a storage has no hook. Other storages are not
affected.

- `Blob.open`, so that the modes "a" and "r+" fetch a cached copy that was trimmed.
- `exportFile`, which would leave out any object that failed to load.
- `newTransaction`, whose errors would pass for a commit's own.
- `DB.open` and `tpc_finish`, to see the other databases.
"""

from winnow_zodb._errors import AfterCommitError, DisconnectedError, UnfinishedCommitError
from winnow_zodb._serials import serial_of, tid_of
from winnow_zodb._storage import WinnowStorage

__all__ = [
    "AfterCommitError",
    "DisconnectedError",
    "UnfinishedCommitError",
    "WinnowStorage",
    "serial_of",
    "tid_of",
]
