"""Finds what the site has deleted of the migrated objects, which the keeper hides from previews."""

import contextlib
from collections.abc import Iterator, Sequence
from datetime import timedelta
from itertools import islice
from pathlib import Path

import winnow
from winnow_zodb._bodies import record_in
from winnow_zodb._pickles import references
from winnow_zodb._reads import IDS_A_READ, read_all
from winnow_zodb.migrate._checklist import Checklist
from winnow_zodb.migrate._progress import Progress
from winnow_zodb.migrate._report import write_list

# One commit refers to so many. Any others are only in the file.
_MOST_TOPS = 100_000

_HOLD = "zodb-release"


def list_deletions(client: winnow.Client, checklist: Checklist, work: Path) -> Sequence[int]:
    """Writes `deleted.csv`, and returns the tops of what was deleted."""
    with Progress("walking the old database", "objects") as progress:
        for _ in checklist.mark():
            progress.add()
    with _held_snapshot(client) as at, Progress("walking the site", "objects") as progress:
        tops = list(_deleted_tops(client, checklist, at, progress))
    rows = ((id, name, hex(parent)) for id, name, parent in tops)
    write_list(work / "deleted.csv", "deletions since the migration", "former parent", rows)
    return list(islice(dict.fromkeys(id for id, _, _ in tops), _MOST_TOPS))


def end_leftover_hold(client: winnow.Client) -> None:
    """A run that was killed in its walk would otherwise stop reclaiming for a day."""
    if any(it.name == _HOLD for it in client.operator.list_holds()):
        client.operator.release_hold(_HOLD)


def _deleted_tops(
    client: winnow.Client, checklist: Checklist, at: winnow.HasSnapshot, progress: Progress
) -> Iterator[tuple[int, str, int]]:
    """Each object that the root no longer reaches, and that its old parent no longer names. That
    parent may be deleted itself: a BTree, for one, empties a bucket before it unlinks it."""
    checklist.need([winnow.ROOT])
    while ids := checklist.needed_after(progress.count, IDS_A_READ):
        for stored in read_all(client, ids, at):
            checklist.need(_named_by(stored))
            progress.add()
    parents = checklist.parents_of_missed()
    while batch := dict(islice(parents, IDS_A_READ)):
        for parent in read_all(client, list(batch), at):
            named = set(_named_by(parent))
            yield from ((id, name, parent.id) for id, name in batch[parent.id] if id not in named)
            progress.add()


def _named_by(stored: winnow.api.StoredObject) -> list[int]:
    record = record_in(stored.data)
    return references(record) if record else []


@contextlib.contextmanager
def _held_snapshot(client: winnow.Client) -> Iterator[winnow.HasSnapshot]:
    """A walk of the newest state would miss what the running site moves to where it has been."""
    client.operator.add_hold(_HOLD, timedelta(days=1))
    try:
        yield client.read([])
    finally:
        client.operator.release_hold(_HOLD)
