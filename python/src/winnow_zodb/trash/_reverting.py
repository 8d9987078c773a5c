"""Undoes what a deletion wrote inside the things that it deleted, such as an item's history."""

import collections
from collections.abc import Callable, Container, Mapping
from typing import Any

from ZODB.blob import is_blob_record

import winnow
from winnow_zodb._bodies import record_and_serial, record_in
from winnow_zodb._pickles import references
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of
from winnow_zodb.trash._deletions import Deletion
from winnow_zodb.trash._use import SiteUse


def revert(
    connection: Any,
    client: winnow.Client,
    deletion: Deletion,
    tops: Mapping[int, str],
    live: Container[int],
    is_mended_later: Callable[[Any], bool],
) -> list[str]:
    """A thing is all that its tops reach, but for what the site still uses. `live` has some of
    that. A thing may have a BTree, so it goes back whole or not at all. Returns what did not."""
    missed, use = [], SiteUse(client, live, tops)
    for name, serials in _written_parts(client, deletion, tops, live).items():
        parts = {id: connection.get(oid_of(id)) for id in serials}
        for id in [id for id in parts if use.includes(id)]:
            if not is_mended_later(shared := parts.pop(id)):
                kind = type(shared).__name__
                missed.append(f"part of {name}: object {id} ({kind}), which other items use too")
        if any(it.version != deletion.tid for it in read_all(client, [*parts], winnow.Snapshot(0))):
            missed.append(f"{name}, which has changed since")
            continue
        for id, part in parts.items():
            part._p_activate()
            part.__setstate__(connection.oldstate(part, serials[id]))
            part._p_changed = True
    return missed


def _written_parts(
    client: winnow.Client, deletion: Deletion, tops: Mapping[int, str], live: Container[int]
) -> Mapping[str, dict[int, bytes]]:
    """By thing, the objects that the deletion wrote, with their serials from before it."""
    parts: dict[str, dict[int, bytes]] = collections.defaultdict(dict)
    written, owners, level = set(deletion.written), dict(tops), list(tops)
    while level:
        below = []
        for stored in read_all(client, level, deletion.before):
            record = record_in(stored.data)
            if not record or is_blob_record(record):
                continue
            if stored.id in written:
                parts[owners[stored.id]][stored.id] = record_and_serial(stored)[1]
            for id in references(record):
                if id not in owners and id not in live:
                    owners[id] = owners[stored.id]
                    below.append(id)
        level = below
    return parts
