"""Reads of any size, and reads of the past."""

from collections.abc import Iterator, Sequence

import winnow
from winnow import api

IDS_A_READ = 1000


def read_all(
    client: winnow.Client, ids: Sequence[int], at: winnow.HasSnapshot
) -> Iterator[api.StoredObject]:
    done, step = 0, IDS_A_READ
    while batch := ids[done : done + step]:
        try:
            yield from client.read(batch, at=at).objects
            done += len(batch)
        except winnow.TooLargeError:
            if len(batch) == 1:
                raise
            step = len(batch) // 2


def read_as_of(client: winnow.Client, id: int, tid: int) -> tuple[api.StoredObject, int] | None:
    """The object as it was at a TID, and the TID that replaced it, or 0. The TID may be older than
    the window, so long as the version was not replaced before the window."""
    newest = client.read([id])
    found, replaced = newest.objects[0], 0
    try:
        while found.version > tid:
            replaced = found.version
            found = client.get(id, at=winnow.Snapshot(replaced - 1, newest.history))
    except winnow.SnapshotTooOldError:
        return None
    return (found, replaced) if found.data else None
