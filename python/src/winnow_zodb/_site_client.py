"""Tells a migrated body from a later copy of it.

An operator's undo writes an earlier body again as it was, with the old serial of a migrated object
in it. That serial is right only for a version from before the declaration that bodies hold ids,
which comes after the last commit of a migration, and after the objects of an import or a restore.
"""

import io
from collections.abc import Iterable
from typing import Any, cast

import winnow
from winnow import api
from winnow_zodb._bodies import has_serial, record_in


class SiteClient(winnow.Client):
    """Takes the old serial out of each later version that it receives."""

    _declared = 0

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
            if has_serial(it.data) and 0 < self.declared_at() < it.version:
                it.data = record_in(it.data)

    def declared_at(self) -> int:
        if not self._declared:  # A request that declares nothing only asks.
            self._declared = self._calls.call("declare", api.DeclareRequest(), api.Done).tid
        return self._declared
