"""The check before the end, which relies neither on the old database's iterator nor on the rounds.

It walks from the root as a site does, with the storage's `load` and `loadBlob` and with ZODB's own
reading of references, and compares each object with its copy. What differs is copied from that
reading, and compared with another. An object that still differs is left as failed.
Every run does this, so that the last one needs to compare only what a `Checkpoint` puts in doubt.
"""

import contextlib

from ZODB.blob import is_blob_record
from ZODB.serialize import referencesf

import winnow
from winnow_zodb._serials import id_of
from winnow_zodb.migrate import MigrationError
from winnow_zodb.migrate._checklist import GONE, Checklist, Outcome, Step
from winnow_zodb.migrate._checkpoint import Checkpoint
from winnow_zodb.migrate._copying import BATCH_BYTES, BATCH_OBJECTS, Copier
from winnow_zodb.migrate._progress import Progress
from winnow_zodb.migrate._sources import CannotTellError, Revision, Source
from winnow_zodb.migrate._target import Target
from winnow_zodb.migrate._verifying import Verifier


class FinalCheck:
    def __init__(self, source: Source, target: Target, checklist: Checklist) -> None:
        self._source = source
        self._target = target
        self._checklist = checklist
        self._copier = Copier(source, target, checklist)
        self._verifier = Verifier(source, target, checklist)

    def prepare(self) -> None:
        """While the site runs."""
        checkpoint = Checkpoint(self._source, self._target, self._checklist)
        if self._compare_doubtful(checkpoint):
            self._compare_all(with_unreachable=True)
            self._checklist.excuse_unneeded()
        checkpoint.save()
        self._checklist.need_nothing()
        self._checklist.save()

    def run(self, obstacles: list[Step], *, with_unreachable: bool) -> None:
        if not self._source.load(winnow.ROOT).data:
            raise MigrationError("the old database has no root object")
        reason = self._compare_doubtful(Checkpoint(self._source, self._target, self._checklist))
        if not reason and any(self._checklist.span(it)[0] for it in obstacles):
            reason = "some have failed, and only a walk shows whether they are needed"
        if reason:
            print(f"Every object is compared, since {reason}.", flush=True)
            self._compare_all(with_unreachable=with_unreachable)

    def _compare_doubtful(self, checkpoint: Checkpoint) -> str | None:
        """Or says why that is not enough. It also takes the references that dangle from them."""
        try:
            self._checklist.need(checkpoint.doubtful())
        except CannotTellError as reason:
            return str(reason)
        self._checklist.need_unverified()
        with Progress("comparing what has changed", "objects") as progress:
            self._walk(progress, only_dangling=True)
        return None

    def _compare_all(self, *, with_unreachable: bool) -> None:
        self._checklist.need_nothing()
        with Progress("comparing", "objects") as progress:
            self._checklist.need([winnow.ROOT])
            self._walk(progress)
            if with_unreachable:
                for id in self._source.ids():
                    self._checklist.need([id])
                self._walk(progress)

    def _walk(self, progress: Progress, *, only_dangling: bool = False) -> None:
        batch: list[Revision] = []
        size = 0
        while ids := self._checklist.needed_after(progress.count, 1):
            batch.append(revision := self._source.load(ids[0]))
            id, serial, data = revision
            if data:
                self._target.reserve(id)
            if is_blob_record(data):
                self._checklist.stamp(id, serial, self._source.blob_stamp(id, serial))
            referents = self._referents(revision)
            self._checklist.need(
                it for it in referents if not (only_dangling and self._source.load(it).data)
            )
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
