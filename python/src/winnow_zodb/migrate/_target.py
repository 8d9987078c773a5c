"""The new cluster, while it is being filled by ordinary commits.

The root holds a marker, which keeps ZODB out. Every commit adds an anchor that refers to what it
wrote and to the anchor before it, and the root refers to the last. So all is reachable, and nothing
can be reclaimed, whatever the window is. The last commit puts the real root in the marker's place,
and turns the object that held it so far into the keeper of the anchors.

An object that is referred to before it is copied is created empty. ZODB takes that for no object,
so a reference that dangled in the old database does the same here.
"""

import dataclasses
import json
import uuid
from collections.abc import Iterable, Iterator, Sequence

import winnow
from winnow import api
from winnow._snapshots import NEWEST
from winnow_zodb._bodies import MARKER
from winnow_zodb._reads import read_all
from winnow_zodb.migrate import MigrationError, _keeper
from winnow_zodb.migrate._checklist import Checklist
from winnow_zodb.migrate._progress import Progress
from winnow_zodb.migrate._sources import CannotTellError

HIGHEST_OID = 1 << 36

_IDS_A_CALL = 10_000
_IDS_AN_ALLOCATION = 1_000_000
_SPARE_OIDS = 1 << 28
_PAUSE = "migrated from another ZODB storage; check the site, then resume"


@dataclasses.dataclass
class _Marker:
    migration: str
    commits: int = 0
    end_of_oids: int = 0
    """The ids below are kept for the old database. This one holds its root until the end."""

    def body(self) -> bytes:
        return MARKER + json.dumps(dataclasses.asdict(self)).encode()


class Target:
    def __init__(self, client: winnow.Client, checklist: Checklist) -> None:
        """Claims a new cluster, or finds the one that the checklist is for."""
        self.client = client
        self._checklist = checklist
        client.operator.list_holds()  # The end needs the operator's token, so ask for it now.
        status = client.status()
        if checklist["cluster"] not in (None, status.founded):
            raise MigrationError("the work folder is for another cluster; give another --work")
        root = client.get(winnow.ROOT)
        used = root.data or root.refs or status.bodies_hold_ids
        if status.commits == 1 and not used:  # That one made the root.
            marker = _Marker(checklist["name"]).body()
            client.commit([api.Write(id=winnow.ROOT, version=root.version, data=marker)])
        self.finished = bool(checklist["ending"] and root.data and not root.data.startswith(MARKER))
        self.end_of_oids = 0 if self.finished else self._root()[1].end_of_oids
        checklist["cluster"] = status.founded
        checklist.save()

    def reserve(self, highest_oid: int) -> None:
        """Uses up the cluster's ids to far above the old database's, which are still rising."""
        if not self.end_of_oids:
            end = 2 * highest_oid + _SPARE_OIDS
            with Progress("reserving", "million oids", end // _IDS_AN_ALLOCATION + 1) as progress:
                while self.client.allocate(_IDS_AN_ALLOCATION).start <= end:
                    progress.add()
            self.end_of_oids = end
            self._commit([])
        if highest_oid >= self.end_of_oids:
            raise MigrationError(
                f"the old database now has oid {highest_oid:#x}, beyond those that were reserved"
                " for it; migrate into a new cluster"
            )

    def place_of(self, id: int) -> int:
        return self.end_of_oids if id == winnow.ROOT else id

    def write(self, objects: Sequence[api.Write], new: Sequence[api.Write]) -> None:
        """Replaces or creates the objects. The `new` ones are their blobs' pieces."""
        referents = {id for it in objects for id in it.refs if id < self.end_of_oids}
        outside = sorted(referents - {it.id for it in objects})
        empty = [api.Write(id=it.id) for it in self._versions(outside) if not it.version]
        while len(empty) > _IDS_A_CALL:
            self._commit(empty[-_IDS_A_CALL:])
            del empty[-_IDS_A_CALL:]
        for write, now in zip(objects, self._versions([it.id for it in objects]), strict=True):
            write.version = now.version
        self._commit([*objects, *empty], new)

    def read(self, ids: Iterable[int]) -> Iterator[api.StoredObject]:
        return read_all(self.client, [self.place_of(id) for id in ids], winnow.Snapshot(0))

    def written_since(self, then: winnow.Snapshot) -> Iterator[int]:
        """The oids whose copies anyone has written."""
        try:
            page = self.client.changes(then, limit=1)
            while page.commits:
                ids = set(page.commits[0].written) - {winnow.ROOT}
                added = [id for id in ids if id > self.end_of_oids]
                if any(it.version for it in self._versions(added, then)):
                    raise CannotTellError("something else has written to the cluster")
                yield from (id % self.end_of_oids for id in ids if id <= self.end_of_oids)
                page = self.client.changes(page, limit=1)
        except winnow.SnapshotTooOldError:
            raise CannotTellError("the last comparison began before the grace window") from None

    def finish(self) -> None:
        (real,) = self.read([winnow.ROOT])
        if not real.data:
            raise MigrationError("the old database has no root object")
        root, _ = self._root()
        if _PAUSE not in self.client.status().pause_reason:
            self.client.operator.pause(_PAUSE)
        self._checklist["ending"] = 1
        self._checklist.save()
        keeper = api.Write(id=real.id, version=real.version, refs=root.refs, data=_keeper.NEW)
        refs = [*real.refs, keeper.id]
        self.client.commit(
            [keeper, api.Write(id=winnow.ROOT, version=root.version, refs=refs, data=real.data)]
        )
        self.finished = True

    def _versions(
        self, ids: Sequence[int], at: winnow.Snapshot = NEWEST
    ) -> Iterator[api.StoredObject]:
        for start in range(0, len(ids), _IDS_A_CALL):
            yield from self.client.versions(ids[start : start + _IDS_A_CALL], at=at).objects

    def _commit(self, writes: Sequence[api.Write], pieces: Sequence[api.Write] = ()) -> None:
        """Each rewrites the root, so a killed run's commit cannot land after one of this run."""
        root, marker = self._root()
        marker.commits += 1
        marker.end_of_oids = self.end_of_oids
        anchor = api.Write(id=self.client.new_id(), refs=[*root.refs, *(it.id for it in writes)])
        top = api.Write(id=winnow.ROOT, version=root.version, refs=[anchor.id], data=marker.body())
        self.client.commit([*writes, *pieces, anchor, top], request_id=f"own-ids/{uuid.uuid4()}")
        self._checklist["commits"] = marker.commits

    def _root(self) -> tuple[api.StoredObject, _Marker]:
        root = self.client.get(winnow.ROOT)
        if not root.data.startswith(MARKER):
            raise MigrationError("this cluster has been used; migrate into a new one")
        marker = _Marker(**json.loads(root.data[len(MARKER) :]))
        if marker.migration != self._checklist["name"]:
            raise MigrationError(
                "another migration has begun in this cluster; give its folder as --work, or"
                " migrate into a new cluster"
            )
        if marker.commits < (self._checklist["commits"] or 0):
            self._checklist.start_over()
            self._checklist["commits"] = marker.commits
            self._checklist.save()
            raise MigrationError("the cluster has lost commits; run this again to copy all anew")
        return root, marker
