"""Tells a migrated body from a later copy of it.

An operator's undo writes an earlier body again as it was, with the old serial of a migrated object
in it. That serial is right only for a version from before the declaration that bodies hold ids,
which comes after the last commit of a migration, and after the objects of an import or a restore.
An imported version must also have been written, in the old database, by the end of the migration.
"""

from collections.abc import Iterable
from typing import Any, cast

import winnow
from winnow import api
from winnow_zodb._bodies import KEEPER, end_of_migration, has_serial, record_in


class SiteClient(winnow.Client):
    """Takes the old serial out of each later version that it receives."""

    _declared = 0
    _migration_ended: int | None = None

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        # A blob's chunks may end with any bytes, so they are read as they are.
        self.attachments = winnow.Attachments(cast("winnow.Client", super()))

    def read(self, *arguments: Any, **keywords: Any) -> api.ReadReply:
        reply = super().read(*arguments, **keywords)
        self._drop_copied_serials(reply.objects)
        return reply

    def fetch(self, *arguments: Any, **keywords: Any) -> api.ReadReply:
        reply = super().fetch(*arguments, **keywords)
        self._drop_copied_serials(reply.objects)
        return reply

    def prepare(self, *arguments: Any, **keywords: Any) -> api.PrepareReply:
        reply = super().prepare(*arguments, **keywords)
        self._drop_copied_serials(reply.conflicts)
        return reply

    def _drop_copied_serials(self, objects: Iterable[api.StoredObject]) -> None:
        for it in objects:
            if has_serial(it.data) and self._is_later(it):
                it.data = record_in(it.data)

    def _is_later(self, stored: api.StoredObject) -> bool:
        if stored.original_version:
            return 0 < self._migration_ended_at() < stored.original_version
        return 0 < self._declared_at() < stored.version

    def _migration_ended_at(self) -> int:
        """0 if there is no keeper to say. These reads must not come back here."""
        if self._migration_ended is None:
            root = super().read([winnow.ROOT]).objects[0]
            last = super().read(root.refs[-1:]).objects
            ends = (end_of_migration(it) for it in last if it.data.startswith(KEEPER))
            self._migration_ended = next(ends, 0)
        return self._migration_ended

    def _declared_at(self) -> int:
        if not self._declared:  # A request that declares nothing only asks.
            self._declared = self._calls.call("declare", api.DeclareRequest(), api.Done).tid
        return self._declared
