"""Reads of any size, and reads of the past."""

from collections.abc import Iterator, Sequence

import winnow
from winnow import api
from winnow_zodb._bodies import has_serial, record_and_serial, record_in
from winnow_zodb._serials import tid_before
from winnow_zodb._site_client import SiteClient

IDS_A_READ = 1000
# Most reads of the past want one of these, and so need no second list.
_NEWEST_VERSIONS = 8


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
    the window, so long as the version was not replaced before the window.

    It gives None only if the cluster says that it has no such version. A refusal is raised.
    """
    # After a takeover or a recovery, an older TID is refused unless it comes with its history.
    page = client.list_versions(id, limit=_NEWEST_VERSIONS)
    if page.versions and page.versions[-1].version > tid:
        page = client.list_versions(id, before=winnow.Snapshot(tid + 1, page.history), limit=1)
    if version := next((it for it in page.versions if it.version <= tid), None):
        replaced = version.replaced_at
        at = winnow.Snapshot(replaced - 1 if replaced else page.tid, page.history)
        if record_in((found := client.get(id, at=at)).data):
            return found, replaced
    return None


def read_before(client: SiteClient, id: int, serial: bytes) -> tuple[api.StoredObject, int] | None:
    """The same just before a serial. What an import or a migration brought holds from its own
    serial on, which is older than its version."""
    tid = tid_before(serial)
    if tid >= client.declared_at():
        return read_as_of(client, id, tid)
    brought = read_as_of(client, id, client.declared_at())
    if brought and record_and_serial(brought[0])[1] < serial:
        return brought
    if brought and has_serial(brought[0].data):
        return None  # An earlier run's copy does not say when the old database replaced it.
    return read_as_of(client, id, tid)


def versions_of(client: winnow.Client, id: int) -> Iterator[api.ListVersionsReply.Version]:
    """Newest first."""
    page = client.list_versions(id)
    while page.versions:
        yield from page.versions
        last = winnow.Snapshot(page.versions[-1].version, page.history)
        page = client.list_versions(id, before=last, limit=1000)
