"""Checks that a blob which ZEO has downloaded is whole.

ZEO's client writes each piece in its network thread, and only logs a failure there. Its caller then
gets a file that lacks those pieces, or hears that there is no such blob. The server tells neither a
blob's size nor a checksum, so this watches the steps of the download itself.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from ZODB.POSException import POSKeyError

from winnow_zodb._serials import id_of
from winnow_zodb.migrate import MigrationError

_STEPS = "receiveBlobStart", "receiveBlobChunk", "receiveBlobStop"


class ZeoDownloads:
    """For one download at a time."""

    def __init__(self, storage: Any) -> None:
        self._storage = storage
        self._has_begun = False
        self._failure: Exception | None = None
        receiver = storage._server.client
        for name in _STEPS:
            setattr(receiver, name, self._watched(getattr(receiver, name)))

    def load(self, oid: bytes, serial: bytes) -> Path:
        """Raises `POSKeyError` only if the server has no such file."""
        self._has_begun, self._failure = False, None
        try:
            return Path(self._storage.loadBlob(oid, serial))
        except POSKeyError:
            if not self._has_begun:
                raise
        raise MigrationError(
            f"the blob of object {id_of(oid):#x} could not be downloaded whole into"
            f" {self._storage.blob_dir}: {self._failure or 'the server did not send its end'}."
            " The folder of --work needs room for the largest blob"
        )

    def _watched(self, step: Callable[..., None]) -> Callable[..., None]:
        """No step follows one that has failed, so a short file never gets the blob's name."""

        def watched(*arguments: object) -> None:
            self._has_begun = True
            if self._failure is None:
                try:
                    step(*arguments)
                except Exception as failure:
                    self._failure = failure

        return watched
