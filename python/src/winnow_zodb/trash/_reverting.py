"""Undoes what a deletion wrote inside the things that it deleted, such as an item's history."""

import collections
from collections.abc import Container, Iterable, Mapping
from typing import Any

from ZODB.blob import is_blob_record

import winnow
from winnow_zodb._bodies import record_and_serial, record_in
from winnow_zodb._pickles import references
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of
from winnow_zodb.trash._deletions import Deletion


def revert(
    connection: Any,
    client: winnow.Client,
    deletion: Deletion,
    tops: Mapping[int, str],
    others: Container[int],
) -> Iterable[str]:
    """A thing is all that its tops reach without passing through `others`. It may have a BTree, so
    it goes back whole or not at all. Returns the names of those that have changed since."""
    changed = []
    for name, serials in _written_parts(client, deletion, tops, others).items():
        parts = [(connection.get(oid_of(id)), serial) for id, serial in serials.items()]
        if any(
            it.version != deletion.tid for it in read_all(client, [*serials], winnow.Snapshot(0))
        ):
            changed.append(name)
            continue
        for part, serial in parts:
            part._p_activate()
            part.__setstate__(connection.oldstate(part, serial))
            part._p_changed = True
    return changed


def _written_parts(
    client: winnow.Client, deletion: Deletion, tops: Mapping[int, str], others: Container[int]
) -> Mapping[str, dict[int, bytes]]:
    """By thing, the objects that the deletion wrote, with their serials from before it."""
    parts: dict[str, dict[int, bytes]] = collections.defaultdict(dict)
    written, owners, level = set(deletion.written), dict(tops), list(tops)
    while level:
        below = []
        for stored in read_all(client, level, winnow.Snapshot(deletion.tid - 1)):
            record = record_in(stored.data)
            if not record or is_blob_record(record):
                continue
            if stored.id in written:
                parts[owners[stored.id]][stored.id] = record_and_serial(stored)[1]
            for id in references(record):
                if id not in owners and id not in others:
                    owners[id] = owners[stored.id]
                    below.append(id)
        level = below
    return parts
