"""Makes ZODB ask for a blob's file before it edits the blob.

`Blob.open` asks the storage before it reads. For "a" and "r+" it copies from the name that it got
when the object was loaded. If that copy has been trimmed since, it fails and keeps an empty working
file, which the next attempt would commit. A storage has no hook there, so the method is wrapped.
"""

import functools
from pathlib import Path
from typing import Any

from ZODB.blob import Blob


def load_before_edits(storage_class: type) -> None:
    """Blobs of other storages are not affected."""
    plain_open = Blob.open

    @functools.wraps(plain_open)
    def load_and_open(blob: Any, mode: str = "r") -> Any:
        connection = blob._p_jar
        copies = mode in ("a", "r+") and blob._p_blob_committed and not blob._p_blob_uncommitted
        if not (copies and isinstance(getattr(connection, "_normal_storage", None), storage_class)):
            return plain_open(blob, mode)
        connection._storage.loadBlob(blob._p_oid, blob._p_serial)
        try:
            return plain_open(blob, mode)
        except BaseException:
            if blob._p_blob_uncommitted:  # Part of the content, as on a full disk.
                Path(blob._uncommitted()).unlink(missing_ok=True)
            raise

    Blob.open = load_and_open
