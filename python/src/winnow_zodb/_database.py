"""What all the connections of one storage share."""

import os
from collections.abc import Sequence
from datetime import timedelta

from ZODB.POSException import ReadConflictError, StorageError

import winnow
from winnow._per_process import PerProcess
from winnow_zodb._blob_files import BlobFiles
from winnow_zodb._bodies import MARKER, keeper_of
from winnow_zodb._cache import Cache
from winnow_zodb._pickles import references
from winnow_zodb._reads import IDS_A_READ
from winnow_zodb._serials import oid_of
from winnow_zodb._votes import Votes


class Database:
    def __init__(
        self,
        client: winnow.Client,
        *,
        read_only: bool,
        cache_size: int,
        blob_dir: str | os.PathLike[str] | None,
        blob_cache_size: int,
        timeout: float,
        lease: float,
    ) -> None:
        start = client.read([winnow.ROOT])
        _refuse_foreign(start.objects[0])
        status = client.status()
        if not (read_only or status.bodies_hold_ids):
            client.declare_bodies_hold_ids()
        self.client = client
        self.read_only = read_only
        self.timeout = timeout
        self.lease = timedelta(seconds=lease)
        self.founded = status.founded
        self.empty_at = 0 if start.objects[0].data else start.tid
        """A TID at which ZODB had not yet made its root, if one is known."""
        root = start.objects[0]
        has_more_refs = root.refs and len(root.refs) > len(references(root.data))
        keeper = keeper_of(client, root) if has_more_refs else None
        self._keeper = [keeper.id] if keeper else []
        self.cache = Cache(client, start, cache_size)
        self.votes = PerProcess(lambda: Votes(lease))
        self.blob_files = BlobFiles(blob_dir, status.founded, blob_cache_size)

    def references_of(self, id: int, record: bytes) -> list[int]:
        """Those in the record. The root also goes on referring to a migration's keeper."""
        return references(record) + (self._keeper if id == winnow.ROOT else [])

    def refuse_reclaimed(self, ids: Sequence[int]) -> None:
        """Raises a conflict if one of these was reclaimed, since another try may not need it."""
        found = self.client.versions(ids[:IDS_A_READ]).objects
        if reclaimed := [it.id for it in found if it.state == winnow.api.StoredObject.RECLAIMED]:
            self.cache.forget_reclaimed(reclaimed)
            # A storage of 0.3.0 drops the keeper when it writes the root.
            self._keeper = [id for id in self._keeper if id not in reclaimed]
            raise ReadConflictError(
                "the object was unreachable for a whole grace window, and has been reclaimed",
                oid=oid_of(reclaimed[0]),
            )

    def close(self) -> None:
        self.client.close()
        self.blob_files.close()


def _refuse_foreign(root: winnow.api.StoredObject) -> None:
    """ZODB would put its own root there, and all that the old one reached would be reclaimed."""
    if root.data.startswith(MARKER):
        raise StorageError(
            "a migration into this cluster has not ended; run winnow-zodb-migrate with --finish"
        )
    if root.data or root.refs:
        try:
            references(root.data)
        except StorageError:
            raise StorageError(
                "this cluster holds another application's objects; give ZODB one of its own"
            ) from None
