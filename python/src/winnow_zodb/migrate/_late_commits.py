"""Looks for commits that the old database took after the migration's end."""

from pathlib import Path

from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._checklist import Checklist
from winnow_zodb.migrate._copying import class_of
from winnow_zodb.migrate._report import time_of, write_list
from winnow_zodb.migrate._sources import Source


def refuse_late_commits(source: Source, checklist: Checklist, work: Path) -> None:
    """They cannot be copied, since the site may have changed the same objects. The source may be
    another way to the database than the migration took, such as the file of its ZEO server."""
    through = checklist["through"]
    if source.last < through and source.name != checklist["source"]:
        raise MigrationError(
            f"{source.name} is not the old database, or lacks its last transaction, of"
            f" {time_of(through)}"
        )
    if source.last > through:
        late = source.revisions(through + 1, source.last)
        rows = ((it.id, class_of(it.data), time_of(it.serial)) for it in late)
        write_list(work / "late.csv", "later writes to the old database", "time", rows)
        raise MigrationError(
            "the migration has ended, but the old database has taken commits since; the cluster"
            " does not have them. Stop what made them, and repeat the changes of late.csv in the"
            " site. Then --release needs --without-comparing"
        )
