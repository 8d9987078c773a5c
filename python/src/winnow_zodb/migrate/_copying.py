"""Copies revisions into the cluster, a bounded batch in each commit."""

import os
from typing import BinaryIO

from ZODB.blob import is_blob_record
from ZODB.POSException import POSError
from ZODB.utils import get_pickle_metadata

from winnow import api
from winnow_zodb._bodies import with_serial
from winnow_zodb._pickles import references
from winnow_zodb._serials import as_migrated, oid_of
from winnow_zodb.migrate._checklist import Checklist, Outcome, Step
from winnow_zodb.migrate._sources import Revision, Source
from winnow_zodb.migrate._target import Target

BATCH_OBJECTS = 2000
BATCH_BYTES = 2 << 20

# A commit's limit, less room for the anchor and the empty objects that may go with it.
_LARGEST_OBJECT = 31 << 20
_MOST_REFERENCES = 1_000_000


def body_of(revision: Revision) -> bytes:
    return revision.data and with_serial(revision.data, as_migrated(oid_of(revision.serial)))


class Copier:
    def __init__(self, source: Source, target: Target, checklist: Checklist) -> None:
        self._source = source
        self._target = target
        self._checklist = checklist
        self._objects: dict[int, api.Write] = {}
        self._pieces: list[api.Write] = []
        self._bytes = 0

    def add(self, revision: Revision) -> int:
        """Returns its size, with its blob."""
        try:
            write = self._write_of(revision)
        except POSError as error:
            self._checklist.move([Outcome(revision.id, Step.FAILED, str(error))])
            return 0
        size, refs = len(revision.data), list(write.refs)
        if size > BATCH_BYTES:
            self.flush()
        if is_blob_record(revision.data) and (file := self._source.open_blob(*revision[:2])):
            with file:
                size += os.fstat(file.fileno()).st_size
                write.refs.insert(0, self._attach(file, size))
        self._checklist.describe(revision.id, size, class_of(revision.data), refs)
        self._objects[revision.id] = write
        self._bytes += size
        # So a large blob, which nothing reaches yet, is linked as soon as it is uploaded.
        if self._bytes >= BATCH_BYTES or len(self._objects) >= BATCH_OBJECTS:
            self.flush()
        return size

    def flush(self) -> None:
        if self._objects:
            self._checklist.save()  # So every copy has its row, even after a kill.
            self._target.write(list(self._objects.values()), self._pieces)
        self._checklist.move(Outcome(id, Step.COPIED) for id in self._objects)
        self._checklist.save()
        self._objects, self._pieces, self._bytes = {}, [], 0

    def _write_of(self, revision: Revision) -> api.Write:
        refs = references(revision.data) if revision.data else []
        if len(revision.data) + 8 * len(refs) > _LARGEST_OBJECT or len(refs) > _MOST_REFERENCES:
            raise POSError("its record is over 31 MiB, or refers to over a million objects")
        if max(refs, default=0) >= self._target.end_of_oids:
            raise POSError(f"it refers to oid {max(refs):#x}, far beyond any that exists")
        return api.Write(id=self._target.place_of(revision.id), refs=refs, data=body_of(revision))

    def _attach(self, file: BinaryIO, size: int) -> int:
        attachments = self._target.client.attachments
        if size >= BATCH_BYTES:
            return attachments.write(file)
        self._pieces += attachments.as_writes(file.read())
        return self._pieces[-1].id


def class_of(record: bytes) -> str:
    """Only for the lists, so a pickle that ZODB cannot make out is no reason to stop."""
    try:
        return ".".join(get_pickle_metadata(record))
    except Exception:
        return ""
