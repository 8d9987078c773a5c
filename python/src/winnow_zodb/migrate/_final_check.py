"""The check before the end, which relies neither on the old database's iterator nor on the rounds.

It walks from the root as a site does, with the storage's `load` and `loadBlob` and with ZODB's own
reading of references, and compares each object with its copy. What differs is copied from that
reading, and compared with another. An object that still differs is left as failed.
"""

import contextlib

from ZODB.serialize import referencesf

import winnow
from winnow_zodb._serials import id_of
from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._checklist import GONE, Checklist, Outcome, Step
from winnow_zodb.migrate._copying import BATCH_BYTES, BATCH_OBJECTS, Copier
from winnow_zodb.migrate._progress import Progress
from winnow_zodb.migrate._sources import Revision, Source
from winnow_zodb.migrate._target import Target
from winnow_zodb.migrate._verifying import Verifier


class FinalCheck:
    def __init__(self, source: Source, target: Target, checklist: Checklist) -> None:
        self._source = source
        self._target = target
        self._checklist = checklist
        self._copier = Copier(source, target, checklist)
        self._verifier = Verifier(source, target, checklist)

    def run(self, *, with_unreachable: bool) -> None:
        if not self._source.load(winnow.ROOT).data:
            raise MigrationError("the old database has no root object")
        with Progress("comparing", "objects") as progress:
            self._checklist.need([winnow.ROOT])
            self._walk(progress)
            if with_unreachable:
                for id in self._source.ids():
                    self._target.reserve(id)
                    self._checklist.need([id])
                self._walk(progress)

    def _walk(self, progress: Progress) -> None:
        batch: list[Revision] = []
        size = 0
        while ids := self._checklist.needed_after(progress.count, 1):
            batch.append(revision := self._source.load(ids[0]))
            self._checklist.need(self._referents(revision))
            progress.add()
            size += len(revision.data)
            if size >= BATCH_BYTES or len(batch) >= BATCH_OBJECTS:
                self._settle(batch)
                batch, size = [], 0
        self._settle(batch)

    def _referents(self, revision: Revision) -> list[int]:
        """A record that is no pickle, or refers beyond the reserved oids, has no copy and fails."""
        with contextlib.suppress(Exception):
            ids = map(id_of, referencesf(revision.data))
            return [id for id in ids if id < self._target.end_of_oids]
        return []

    def _refuse_older(self, revision: Revision) -> None:
        """Even an undo raises the serial, so the fault is the old database's and not the copy's."""
        if self._checklist.knows_newer_than(revision):
            raise MigrationError(
                f"the old database gives an older state of object {revision.id:#x} than it gave"
                " before; it or its index may be damaged"
            )

    def _settle(self, batch: list[Revision]) -> None:
        copied = []
        for revision, outcome in zip(batch, self._verifier.compare(batch), strict=True):
            if outcome.step == Step.FAILED and not revision.data:
                self._checklist.move([Outcome(revision.id, Step.FAILED, GONE)])
            elif outcome.step == Step.FAILED:
                self._refuse_older(revision)
                self._checklist.note(revision)
                self._copier.add(revision)
                copied.append(revision)
            else:
                self._checklist.move([outcome])
        self._copier.flush()
        for revision in copied:
            if self._checklist.is_at(Step.COPIED, revision):
                self._verifier.add(self._source.load(revision.id))
        self._verifier.flush()
