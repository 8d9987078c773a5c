"""Finds what the site has deleted of the migrated objects, which the keeper hides from previews."""

from collections.abc import Sequence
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


def list_deletions(client: winnow.Client, checklist: Checklist, work: Path) -> Sequence[int]:
    """Writes `deleted.csv`, and returns the tops of what was deleted."""
    with Progress("walking the old database", "objects") as progress:
        for _ in checklist.mark():
            progress.add()
    with Progress("walking the site", "objects") as progress:
        checklist.need([winnow.ROOT])
        while ids := checklist.needed_after(progress.count, IDS_A_READ):
            for stored in read_all(client, ids, winnow.Snapshot(0)):
                if record := record_in(stored.data):
                    checklist.need(references(record))
                progress.add()
    rows = ((id, name, hex(parent)) for id, name, parent in checklist.cut_off())
    write_list(work / "deleted.csv", "deletions since the migration", "former parent", rows)
    return list(dict.fromkeys(id for id, _, _ in islice(checklist.cut_off(), _MOST_TOPS)))
