"""Tells a migrated body from a later copy of it.

An operator's undo writes an earlier body again as it was, with the old serial of a migrated object
in it. That serial is right only for a version from before the declaration that bodies hold ids,
which comes after the last commit of a migration, and after the objects of an import or a restore.
Among those objects, it is right only for one that was first written before the migration's end.
"""

import io
from collections.abc import Iterable, Sequence
from typing import Any, cast

import winnow
from winnow import api
from winnow_zodb._bodies import KEEPER, first_written, has_serial, migration_end, record_in


class SiteClient(winnow.Client):
    """Takes the old serial out of each later version that it receives."""

    _declared = 0
    _last_of_root: Sequence[api.StoredObject] | None = None

    def open_blob(self, attachment: int) -> io.BufferedReader:
        """Chunks may end with any bytes, so the plain client's method reads them."""
        return winnow.Attachments(cast("winnow.Client", super())).open(attachment)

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
            if has_serial(it.data) and self._is_copy(it):
                it.data = record_in(it.data)

    def _is_copy(self, stored: api.StoredObject) -> bool:
        if 0 < self.declared_at() < stored.version:
            return True
        if not (stored.original_version and (keeper := self._keeper())):
            return False
        # An import that keeps no original versions gives the keeper and all others the same one.
        return migration_end(keeper) < stored.original_version != first_written(keeper)

    def _keeper(self) -> api.StoredObject | None:
        """The plain client reads it, since the root's body may have a serial too."""
        if self._last_of_root is None:
            refs = super().read([winnow.ROOT]).objects[0].refs
            self._last_of_root = super().read(refs[-1:]).objects
        return next((it for it in self._last_of_root if it.data.startswith(KEEPER)), None)

    def declared_at(self) -> int:
        if not self._declared:  # A request that declares nothing only asks.
            self._declared = self._calls.call("declare", api.DeclareRequest(), api.Done).tid
        return self._declared
