"""Compares what the cluster holds with a second reading of the old database, byte for byte."""

from ZODB.blob import is_blob_record

from winnow import api
from winnow_zodb._pickles import references
from winnow_zodb.migrate._checklist import Checklist, Outcome, Step
from winnow_zodb.migrate._copying import BATCH_BYTES, BATCH_OBJECTS, body_of
from winnow_zodb.migrate._sources import Revision, Source
from winnow_zodb.migrate._target import Target


class Verifier:
    def __init__(self, source: Source, target: Target, checklist: Checklist) -> None:
        self._source = source
        self._target = target
        self._checklist = checklist
        self._batch: list[Revision] = []
        self._bytes = 0

    def add(self, revision: Revision) -> int:
        self._batch.append(revision)
        self._bytes += len(revision.data)
        if self._bytes >= BATCH_BYTES or len(self._batch) >= BATCH_OBJECTS:
            self.flush()
        return 0

    def flush(self) -> None:
        self._checklist.move(self.compare(self._batch))
        self._checklist.save()
        self._batch, self._bytes = [], 0

    def compare(self, revisions: list[Revision]) -> list[Outcome]:
        copies = self._target.read(it.id for it in revisions)
        return [self._compare(*it) for it in zip(revisions, copies, strict=True)]

    def _compare(self, revision: Revision, copy: api.StoredObject) -> Outcome:
        id, serial, data = revision
        blob = is_blob_record(data)
        refs = list(copy.refs[1:] if blob else copy.refs)
        if copy.data != body_of(revision) or refs != (references(data) if data else []):
            return Outcome(id, Step.FAILED, "its copy differs")
        if blob:
            original = self._source.open_blob(id, serial)
            if original is None:
                return Outcome(id, Step.NO_BLOB, f"no file for serial {serial:#018x}")
            with original:
                if not copy.refs:
                    return Outcome(id, Step.FAILED, "its blob's file came late")
                with self._target.client.attachments.open(copy.refs[0]) as content:
                    while (piece := original.read(1 << 20)) == content.read(1 << 20):
                        if not piece:
                            return Outcome(id, Step.VERIFIED)
            return Outcome(id, Step.FAILED, "its blob's copy differs")
        return Outcome(id, Step.VERIFIED)
