"""The change feed, as an iterator."""

import threading

from winnow._calls import Calls
from winnow._errors import UnavailableError
from winnow._snapshots import HasSnapshot, Snapshot
from winnow.v1 import winnow_pb2 as api

_HEARTBEAT_MS = 1000
_COMMITS_A_REPLY = 10_000


class Subscription:
    """Every commit after some snapshot, in order and once, whichever gateways fail.

    After a second without commits it yields a reply that has none. It raises `SnapshotTooOldError`
    once the feed no longer reaches back to `position`. After `UnavailableError` it may be used
    again, and loses nothing. One thread iterates; any thread may close it or the client, which ends
    the iteration.
    """

    def __init__(self, calls: Calls, after: HasSnapshot) -> None:
        self._calls = calls
        self._closed = threading.Event()
        self.position = Snapshot(after.tid, after.history)
        """Every commit through this one has been yielded."""

    def __iter__(self) -> "Subscription":
        return self

    def __next__(self) -> api.ChangesReply:
        request = api.ChangesRequest(
            after=self.position.tid,
            history=self.position.history,
            limit=_COMMITS_A_REPLY,
            wait_ms=_HEARTBEAT_MS,
        )
        wait = _HEARTBEAT_MS / 1000
        try:
            reply = self._calls.call(
                "changes", request, api.ChangesReply, may_take=wait, stop=self._closed
            )
        except UnavailableError:
            if self._closed.is_set() or self._calls.closed:
                raise StopIteration from None
            raise
        self.position = Snapshot(reply.tid, reply.history)
        return reply

    def close(self) -> None:
        """A thread that is waiting may still get one reply."""
        self._closed.set()

    def __enter__(self) -> "Subscription":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
