"""One try at the work that is given to `Client.transact`."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import TYPE_CHECKING, TypeVar

from winnow._errors import ConflictError, InvalidError, ReclaimedError
from winnow._snapshots import NEWEST, HasSnapshot, Snapshot
from winnow.v1.winnow_pb2 import Check, StoredObject, Write

if TYPE_CHECKING:
    from winnow._client import Client

R = TypeVar("R")


class Transaction:
    """Reads one snapshot, plus its own writes, and commits only if nothing that it read has
    changed. For one thread."""

    def __init__(self, client: "Client") -> None:
        self._client = client
        self._snapshot = NEWEST
        self._seen: dict[int, StoredObject] = {}
        self._writes: dict[int, Write] = {}

    def get(self, id: int) -> StoredObject:
        return self.read([id])[0]

    def read(self, ids: Iterable[int]) -> list[StoredObject]:
        """Reads several objects in one round trip."""
        wanted = list(ids)
        missing = [id for id in wanted if id not in self._seen and id not in self._writes]
        if missing:
            reply = self._client.read(missing, at=self._snapshot)
            self._snapshot = Snapshot(reply.tid, reply.history)
            self._seen.update((stored.id, stored) for stored in reply.objects)
        return [self._current(id) for id in wanted]

    def create(self, data: bytes = b"", refs: Iterable[int] = ()) -> int:
        """Returns the new object's id. It is reclaimed unless something links it in time."""
        id = self._client.new_id()
        self._writes[id] = Write(id=id, refs=refs, data=data)
        return id

    def write(self, id: int, data: bytes, refs: Iterable[int]) -> None:
        """Replaces an object's body and references."""
        self._writes[id] = Write(id=id, version=self.get(id).version, refs=refs, data=data)

    def link(self, parent: int, child: int) -> None:
        """Appends a reference to the child. The parent must exist."""
        stored = self._parent(parent)
        self.write(parent, stored.data, [*stored.refs, child])

    def unlink(self, parent: int, child: int) -> None:
        """Drops every reference to the child."""
        stored = self._parent(parent)
        self.write(parent, stored.data, [ref for ref in stored.refs if ref != child])

    def _commit(self, metadata: bytes) -> HasSnapshot:
        commit = partial(self._client.commit, metadata=metadata)
        return self._submit(commit) if self._writes else self._snapshot

    def _submit(self, call: Callable[[list[Write], list[Check]], R]) -> R:
        # A reclaimed object can never change, and a check of it would be refused.
        checks = {
            id: Check(id=id, version=stored.version)
            for id, stored in self._seen.items()
            if id not in self._writes and stored.state != StoredObject.RECLAIMED
        }
        try:
            return call(list(self._writes.values()), list(checks.values()))
        except ReclaimedError as error:
            if checks.keys().isdisjoint(error.ids):
                raise
            # The snapshot is out of date, and the work may have no need of that object.
            raise ConflictError(str(error), error.ids) from error

    def _parent(self, id: int) -> StoredObject:
        """Writing an absent parent would create it, as an orphan that takes its children along."""
        parent = self.get(id)
        if parent.state == StoredObject.ABSENT:
            raise InvalidError(f"object {id} was never created, so it cannot be a parent", [id])
        return parent

    def _current(self, id: int) -> StoredObject:
        """A copy, since messages can be changed."""
        write = self._writes.get(id)
        if write is None:
            copy = StoredObject()
            copy.CopyFrom(self._seen[id])
            return copy
        state = StoredObject.PRESENT
        return StoredObject(
            id=id, state=state, version=write.version, refs=write.refs, data=write.data
        )
