"""One transaction, from `tpc_begin` to its end. The vote is Winnow's prepare."""

import contextlib
import logging
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from ZODB import POSException

import winnow
from winnow import api
from winnow._parts import needs_parts
from winnow._request_dates import LONG_AGO
from winnow_zodb._bodies import serial_in
from winnow_zodb._database import Database
from winnow_zodb._decision import Decision
from winnow_zodb._errors import UnfinishedCommitError
from winnow_zodb._finishing import Finishing
from winnow_zodb._history import metadata_of
from winnow_zodb._pickles import merge
from winnow_zodb._reader import Reader
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of, serial_of
from winnow_zodb._votes import Vote

_log = logging.getLogger("winnow_zodb")

# Blobs go with the transaction itself up to this sum, if it has room. The others go ahead of it.
_INLINE_BLOB_BYTES = 1 << 20
_BLOB_WRITES_A_COMMIT = 2000
_UPLOAD_LOST = "a recovery has lost part of a blob's upload"
_EXPIRED = "the transaction's lease ended before its vote, as when it takes too long to send"

# How often a database that must follow another is prepared anew, if its lease has ended.
_NEW_VOTES = 3


class Commit:
    def __init__(self, database: Database, reader: Reader, transaction: Any) -> None:
        self._database = database
        self._client = database.client
        self._reader = reader
        self.transaction = transaction
        self.writes: dict[int, api.Write] = {}
        self.checks: dict[int, api.Check] = {}
        self._serials: dict[int, bytes] = {}
        """Those of the versions that the writes replace."""
        self._merged: set[int] = set()
        self._blob_files: dict[int, Path] = {}
        self._blob_writes: list[api.Write] = []
        self._inline_bytes = 0
        self._uploads: list[int] = []
        self._refused_upload: winnow.UnavailableError | None = None
        """It fails the vote, since only then are all of the transaction's links known."""
        self._vote = Vote(self.writes.keys(), self.checks.keys(), self._renew)
        self._request_id = ""
        self._history = ""
        self._parts: list[int] = []
        self._rebased: set[int] = set()
        self._cleanup = contextlib.ExitStack()
        self.voted = False
        self._voted_again = False
        self._needs_vote = False
        """Its lease has ended, and it has not been prepared again yet."""
        self._decision = Decision.join(transaction)
        self._tid: int | None = None
        """Once it is settled. It is 0 unless the transaction is known to have committed here."""
        self._failure = ""

    def store(self, id: int, serial: bytes, data: bytes) -> None:
        self._write(id, self._reader.version_of(id, serial), serial, data)

    def store_over(self, newest: api.StoredObject, data: bytes) -> None:
        serial = serial_in(newest.data, newest.version, newest.original_version)
        self._write(newest.id, newest.version, serial, data)

    def store_blob(self, id: int, serial: bytes, data: bytes, file_name: str) -> None:
        path = self._blob_files[id] = self._database.blob_files.take(file_name)
        self._cleanup.callback(path.unlink, missing_ok=True)
        self.store(id, serial, data)
        if not self._refused_upload:
            try:
                self.writes[id].refs.insert(0, self._attach(path))
            except winnow.UnavailableError as refusal:
                self._refused_upload = refusal

    def vote(self) -> set[int]:
        """Returns the objects whose conflicts it resolved."""
        if self._refused_upload:
            self._client.give_up(list(self.writes.values()), self._refused_upload)
        votes = self._database.votes.get()
        if ids := votes.own_locks_in_the_way(self._vote):
            raise POSException.StorageTransactionError(
                f"two connections in one transaction both depend on object {min(ids):#x}, and one"
                " of them changes it; make those changes through one connection"
            )
        self._prepare_despite_conflicts()
        votes.add(self._vote)
        # Only now, since a recovery that keeps the prepare also keeps all that came before it.
        self._reader.refuse_lost_snapshot(self._history)
        self.voted = True
        return self._merged

    def finish(self) -> int:
        self._decision.first = self._decision.first or self._settle
        try:
            if not (tid := self._settle()):
                raise UnfinishedCommitError(self._failure)
            if not self._voted_again:  # The connection has not heard of those merges.
                self._reader.committed(self.writes, tid)
            for id, path in self._blob_files.items():
                with contextlib.suppress(OSError):  # It can be downloaded.
                    self._database.blob_files.keep(path, id, tid)
            return tid
        finally:
            self._clean_up()

    def abort(self) -> None:
        """May be repeated. Once any of the transaction's databases has begun to finish, this
        completes the commit instead, since other resources may have committed."""
        try:
            if self.voted and self._decision.first and self._decision.first():
                if not self._settle():
                    _log.error("%s", self._failure)
            elif self._tid is None:
                self._clean_up()
                self._unlock()
            else:
                _log.warning("%s", self._failure)
        except winnow.WinnowError as error:
            _log.warning("An aborted transaction keeps its locks until its lease ends: %s", error)
        finally:
            self._clean_up()

    def _write(self, id: int, version: int, serial: bytes, data: bytes) -> None:
        refs = self._database.references_of(id, data)
        self.writes[id] = api.Write(id=id, version=version, refs=refs, data=data)
        self._serials[id] = serial

    def _attach(self, path: Path) -> int:
        attachments, size = self._client.attachments, path.stat().st_size
        if self._inline_bytes + size <= _INLINE_BLOB_BYTES:
            self._inline_bytes += size
            self._blob_writes += attachments.as_writes(path.read_bytes())
            return self._blob_writes[-1].id
        with self._uploading(), path.open("rb") as file:
            id = attachments.write(file)
        self._keep_uploads([id])
        return id

    def _upload_inline_blobs(self) -> None:
        """Each manifest follows its chunk, so the list may be cut anywhere."""
        while batch := self._blob_writes[:_BLOB_WRITES_A_COMMIT]:
            try:
                with self._uploading():
                    self._client.commit(batch)
            except winnow.UnavailableError as refusal:
                self._client.give_up(list(self.writes.values()), refusal)
            self._keep_uploads([it.id for it in batch])
            del self._blob_writes[:_BLOB_WRITES_A_COMMIT]

    @contextlib.contextmanager
    def _uploading(self) -> Iterator[None]:
        try:
            yield
        except (winnow.ReclaimedError, winnow.DanglingReferenceError, winnow.ConflictError) as lost:
            self._database.refuse_reclaimed(lost.ids)
            raise POSException.ReadConflictError(_UPLOAD_LOST) from lost

    def _keep_uploads(self, ids: list[int]) -> None:
        if not self._uploads:
            self._cleanup.enter_context(self._client.attachments.keeping(self._uploads))
        self._uploads += ids

    def _content(self) -> tuple[list[api.Write], list[api.Check]]:
        return [*self.writes.values(), *self._blob_writes], list(self.checks.values())

    def _begin_request(self) -> None:
        self._request_id, self._parts = self._client.new_request_id(), []
        if needs_parts(*self._content()):
            self._parts = self._client.stage_all(
                self._request_id, *self._content(), lease=self._database.lease
            )

    def _renew(self) -> None:
        self._client.read([])  # A small call finds out sooner that its gateway is frozen.
        if not self._voted_again:
            self._prepare(after=LONG_AGO)

    def _prepare(self, after: int = 0) -> api.PrepareReply:
        writes, checks = self._content()
        if self._parts:  # These take the place of the staged writes to the same objects.
            writes, checks = [self.writes[id] for id in self._rebased], []
        return self._client.prepare(
            self._request_id,
            writes,
            checks,
            parts=self._parts,
            lease=self._database.lease,
            keep_locks=True,
            metadata=metadata_of(self.transaction),
            after=after,
        )

    def _prepare_despite_conflicts(self) -> None:
        """A try that has got the locks and resolved its conflicts has waited for nobody, so one
        more follows it, however long the transaction took to send."""
        deadline, had_locks = time.monotonic() + self._database.timeout, False
        while True:
            try:
                blocked = self._try_to_prepare()
            except winnow.ExpiredError as error:
                self._unlock()
                if time.monotonic() > deadline:  # No conflict, since another try would end alike.
                    raise winnow.ExpiredError(f"{_EXPIRED}: {error}") from error
                had_locks = False
                continue
            if not blocked:
                return
            has_locks = bool(self._request_id)
            if (had_locks or not has_locks) and time.monotonic() > deadline:
                raise POSException.ConflictError("an object stayed locked", oid=oid_of(blocked[0]))
            had_locks = has_locks

    def _try_to_prepare(self) -> list[int]:
        """Returns the objects that stood in the way. After a conflict their locks are ours."""
        try:
            if not self._request_id:
                self._begin_request()
            reply = self._prepare()
        except (winnow.ReclaimedError, winnow.DanglingReferenceError) as error:
            self._reader.refuse_lost_snapshot()
            self._database.refuse_reclaimed(error.ids)
            if set(error.ids) & set(self._uploads):
                raise POSException.ReadConflictError(_UPLOAD_LOST) from error
            raise
        except winnow.TooLargeError:
            if not self._blob_writes:
                raise
            self._unlock()
            self._upload_inline_blobs()
            return self._try_to_prepare()
        except winnow.ConflictError as error:
            # The wait for a lock ran out, or the conflicting objects did not fit into the reply.
            self._unlock()
            self._resolve(read_all(self._client, error.ids, self._client.read([])))
            return list(error.ids) or [winnow.ROOT]
        self._history = reply.history
        self._resolve(reply.conflicts)
        return [it.id for it in reply.conflicts]

    def _resolve(self, newest: Iterable[api.StoredObject]) -> None:
        for theirs in newest:
            check, write = self.checks.get(theirs.id), self.writes.get(theirs.id)
            if check and check.version != theirs.version:
                serials = serial_of(theirs.version), serial_of(check.version)
                raise POSException.ReadConflictError(oid=oid_of(theirs.id), serials=serials)
            if write and write.version != theirs.version:
                self._rebase(write, theirs)
                self._rebased.add(write.id)

    def _rebase(self, ours: api.Write, theirs: api.StoredObject) -> None:
        serial = self._serials[ours.id]

        def base() -> bytes:
            record = self._reader.load_serial(ours.id, serial)
            if record is None:
                raise POSException.ConflictError
            return record.data

        if theirs.version and not (ours.version or theirs.data or theirs.refs):
            # ZODB creates what is an empty object here: the root, or a dangling reference's target.
            ours.version = theirs.version
        elif not theirs.data:
            raise POSException.ConflictError(oid=oid_of(ours.id))
        else:
            self.store_over(theirs, merge(base, serial, ours.data, theirs))
            self._merged.add(ours.id)

    def _settle(self) -> int:
        """Commits here if it can, and otherwise notes the failure. It may be repeated."""
        if self._tid is None:
            self._decision.close()
            try:
                tid = self._lead() if self._leads() else self._follow()
                outcome = "has not committed, since it was aborted or its lease ended"
            except POSException.ConflictError as error:
                tid, outcome = 0, f"has not committed, since its lease ended before this: {error}"
            except winnow.WinnowError as error:
                tid, outcome = 0, f"may or may not have committed: {error}"
            yet = "passed its vote, but"
            if not self._leads():
                yet = "has committed in another database, but here it"
            self._failure = f"transaction {self._request_id} {yet} {outcome}"
            self._tid = tid
        return self._tid

    def _leads(self) -> bool:
        return self._decision.first == self._settle

    def _lead(self) -> int:
        if self._decision.databases == 1:
            return self._finishing().alone()
        return self._finishing().first(self._decision.began)

    def _follow(self) -> int:
        for _ in range(_NEW_VOTES):
            if not self._needs_vote:
                if tid := self._finishing().following():
                    return tid
                self._needs_vote, self._request_id = True, ""
            self._finishing().outwait(self._vote_again)
            self._needs_vote = False
        return self._finishing().following()

    def _vote_again(self) -> None:
        self._database.votes.get().remove(self._vote)
        self._voted_again = True
        self._unlock()  # An earlier try may have got some of the locks.
        try:
            self._prepare_despite_conflicts()
        except POSException.ConflictError:
            with contextlib.suppress(winnow.WinnowError):
                self._client.abort(self._request_id)
            raise

    def _finishing(self) -> Finishing:
        return Finishing(self._client, self._request_id, self._database.timeout)

    def _unlock(self) -> None:
        if self._request_id:
            self._client.abort(self._request_id)
            self._request_id = ""

    def _clean_up(self) -> None:
        self._decision.close()
        self._database.votes.get().remove(self._vote)
        with contextlib.suppress(OSError):
            self._cleanup.close()
