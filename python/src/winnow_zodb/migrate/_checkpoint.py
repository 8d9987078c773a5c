"""What a comparison of everything has vouched for, and what has fallen into doubt since.

A later comparison needs to take only the doubtful objects. It does not learn of them from the old
database's iterator or from the rounds, whose work it checks, but from the old storage's own index,
the blobs' files and the cluster's change feed. If one of those cannot tell, everything is in doubt.
"""

import itertools
from collections.abc import Iterator

import winnow
from winnow_zodb.migrate._checklist import Checklist
from winnow_zodb.migrate._sources import CannotTellError, Source
from winnow_zodb.migrate._target import Target


class Checkpoint:
    def __init__(self, source: Source, target: Target, checklist: Checklist) -> None:
        """Made before the comparison, so what changes during that is in doubt the next time."""
        self._source = source
        self._target = target
        self._checklist = checklist
        self._cluster = target.client.versions([])

    def doubtful(self) -> Iterator[int]:
        """May end in `CannotTellError`."""
        checklist, source = self._checklist, self._source
        if not checklist["compared at"]:
            raise CannotTellError("no earlier run has compared everything")
        then = winnow.Snapshot(checklist["compared at"], checklist["compared in"])
        return itertools.chain(
            source.changed_since(checklist.marks()),
            self._target.written_since(then),
            (id for id, serial, was in checklist.stamps() if source.blob_stamp(id, serial) != was),
        )

    def save(self) -> None:
        self._checklist["compared at"] = self._cluster.tid
        self._checklist["compared in"] = self._cluster.history
        self._checklist.keep_marks_and_stamps(self._source.marks())
        self._checklist.save()
