"""The calls that applications make."""

import os
import ssl
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from functools import partial
from typing import Generic, NoReturn, TypeVar

from winnow._attachments import Attachments
from winnow._calls import POLL_MS, Calls
from winnow._errors import UnavailableError, WinnowError
from winnow._gateway import Endpoint
from winnow._ids import IdSupply
from winnow._operator import Operator, milliseconds
from winnow._parts import needs_parts, split, targets
from winnow._per_process import PerProcess
from winnow._prepared import Prepared
from winnow._request_dates import LONG_AGO, RequestDates, request_id_after
from winnow._snapshots import NEWEST, HasSnapshot
from winnow._subscription import Subscription
from winnow._token import TokenSource
from winnow._transaction import Transaction
from winnow._trust import TrustSource
from winnow.v1 import winnow_pb2 as api

T = TypeVar("T")

ROOT = 0

_LEASE = timedelta(seconds=30)

# How long a sound gateway may take to check and log a transaction in parts.
_SECONDS_FOR_PARTS = 60
_SECONDS_A_PART = 0.1

# Well inside the 10 minutes for which the cluster recognises a repeated commit.
_MAX_TIMEOUT = 8 * 60


@dataclass(frozen=True)
class Committed(Generic[T]):
    """What a transaction's work returned, and the snapshot at which it took effect."""

    value: T
    tid: int
    history: str


class Client:
    """A client of one cluster, for any number of threads. A forked child may go on using it.

    A call that gets no verdict is sent again, unchanged, to another gateway. Every failure is a
    `WinnowError`. Connections open on first use.

    gateways: one URL or several, such as "http://127.0.0.1:7400".
    token: or a function that gives the current one. Calls ask it about once a second.
    timeout: for how many seconds a call is repeated, before it fails with `UnavailableError`.
    attempt_timeout: for how many seconds a gateway may be silent. Each silence doubles it.
    trust: the cluster's ca.pem or a whole TLS context, in place of the system's authorities.
        The file is read again for each new connection.
    """

    def __init__(
        self,
        gateways: str | Iterable[str],
        token: str | Callable[[], str],
        *,
        timeout: float = 60,
        attempt_timeout: float = 2,
        trust: str | os.PathLike[str] | ssl.SSLContext | None = None,
    ) -> None:
        urls = [gateways] if isinstance(gateways, str) else gateways
        endpoints = [Endpoint.parse(url) for url in urls]
        if not endpoints:
            raise ValueError("give at least one gateway's URL")
        if not 0 < timeout <= _MAX_TIMEOUT:
            raise ValueError(
                "the timeout must be above 0 and at most 480 s, or a commit may repeat"
            )
        if not attempt_timeout > 0:
            raise ValueError("the attempt timeout must be above 0")
        tls = TrustSource(trust) if any(it.secure for it in endpoints) else None
        self._calls = Calls(endpoints, TokenSource(token), tls, timeout, attempt_timeout)
        self._ids = PerProcess(lambda: IdSupply(self.allocate))
        self._dates = RequestDates(lambda: self.read(()).tid)
        self.attachments = Attachments(self)
        self.operator = Operator(self._calls)

    def allocate(self, count: int) -> range:
        """Consecutive unused ids."""
        reply = self._calls.call("ids", api.IdsRequest(count=count), api.IdsReply)
        return range(reply.first, reply.first + reply.count)

    def new_id(self) -> int:
        """One unused id, usually with no round trip."""
        return self._ids.get().take()

    def get(self, id: int, *, at: HasSnapshot = NEWEST) -> api.StoredObject:
        """One object. Its `state` says whether it is present."""
        return self.read((id,), at=at).objects[0]

    def read(self, ids: Iterable[int], *, at: HasSnapshot = NEWEST) -> api.ReadReply:
        """Objects of one snapshot, in the order asked. `at` may be an earlier reply."""
        request = api.ReadRequest(ids=ids, at=at.tid, history=at.history)
        return self._calls.call("read", request, api.ReadReply)

    def fetch(
        self,
        ids: Iterable[int],
        at: HasSnapshot,
        *,
        referents: int = 0,
        referent_bytes: int = 0,
        largest_referent: int = 0,
        skip: Iterable[int] = (),
    ) -> api.ReadReply:
        """A cheaper `read` at an earlier reply's snapshot, followed by up to so many referents.
        An object that was reclaimed since may still be present."""
        request = api.FetchRequest(
            ids=ids,
            at=at.tid,
            history=at.history,
            referents=referents,
            referent_bytes=referent_bytes,
            largest_referent=largest_referent,
            skip=skip,
        )
        return self._calls.call("fetch", request, api.ReadReply)

    def versions(self, ids: Iterable[int], *, at: HasSnapshot = NEWEST) -> api.ReadReply:
        """Like `read`, with no references and no bodies."""
        request = api.ReadRequest(ids=ids, at=at.tid, history=at.history)
        return self._calls.call("versions", request, api.ReadReply)

    def new_request_id(self) -> str:
        """For a call that is about to be made. The id holds the newest TID, so however late a copy
        comes, and from whichever process, it gets a true answer."""
        return request_id_after(self._dates.recent())

    def commit(
        self,
        writes: Iterable[api.Write],
        checks: Iterable[api.Check] = (),
        *,
        request_id: str = "",
        metadata: bytes = b"",
        edits: Iterable[api.Edit] = (),
        after: int = 0,
    ) -> api.CommitReply:
        """Commits at most once. Without a request id, it gets one as from `new_request_id`.

        If you choose the id, give every attempt the same `after`: the TID of a read before them.
        """
        if not request_id:
            after = after or self._dates.recent()
            request_id = request_id_after(after)
        request = api.CommitRequest(
            request_id=request_id,
            writes=writes,
            checks=checks,
            metadata=metadata,
            edits=edits,
            after=after,
        )
        return self._calls.call("commit", request, api.CommitReply, writes=True)

    def transact(self, work: Callable[[Transaction], T], *, note: str = "") -> Committed[T]:
        """Runs the work and commits what it wrote. After a conflict it runs the work again on a
        newer snapshot, until the timeout, so the work must have no other effect.

        The note becomes the commit's metadata, which operators see in the log and the trash.
        """

        def attempt() -> Committed[T]:
            transaction = Transaction(self)
            value = work(transaction)
            at = transaction._commit(note.encode(errors="backslashreplace"))
            return Committed(value, at.tid, at.history)

        return self._calls.until_no_conflict(attempt)

    def prepare(
        self,
        request_id: str,
        writes: Iterable[api.Write],
        checks: Iterable[api.Check] = (),
        *,
        lease: timedelta = _LEASE,
        keep_locks: bool = False,
        parts: Iterable[int] = (),
        metadata: bytes = b"",
        edits: Iterable[api.Edit] = (),
        after: int = 0,
    ) -> api.PrepareReply:
        """Checks a commit and locks its objects, but shows nothing. A repeat renews the lease.
        Take the request id from `new_request_id`.

        With `keep_locks`, stale versions raise nothing: it is not prepared if the reply has
        `conflicts`. Resolve those and prepare again under the same request id, or abort.
        """
        request = api.PrepareRequest(
            request_id=request_id,
            writes=writes,
            checks=checks,
            lease_ms=_lease_ms(lease),
            parts=parts,
            keep_locks=keep_locks,
            metadata=metadata,
            edits=edits,
            after=after,
        )
        may_take = _SECONDS_FOR_PARTS + _SECONDS_A_PART * len(request.parts) if request.parts else 0
        return self._calls.call(
            "prepare", request, api.PrepareReply, writes=True, may_take=may_take
        )

    def stage(
        self,
        request_id: str,
        writes: Iterable[api.Write],
        checks: Iterable[api.Check] = (),
        *,
        lease: timedelta = _LEASE,
    ) -> int:
        """Sends one part of a large transaction. Give `prepare` the results as its `parts`."""
        request = api.StageRequest(
            request_id=request_id, writes=writes, checks=checks, lease_ms=_lease_ms(lease)
        )
        return self._calls.call("stage", request, api.StageReply, writes=True).part

    def keep(self, ids: Iterable[int]) -> None:
        """Keeps the orphans among these, for a transaction whose parts a full disk refuses."""
        self._calls.call("keep", api.KeepRequest(ids=ids), api.Done)

    def stage_all(
        self,
        request_id: str,
        writes: Sequence[api.Write],
        checks: Sequence[api.Check] = (),
        *,
        lease: timedelta = _LEASE,
    ) -> list[int]:
        """Stages a whole transaction. If that stays unavailable, it keeps what it would link."""
        try:
            return [self.stage(request_id, *part, lease=lease) for part in split(writes, checks)]
        except UnavailableError as refusal:
            self.give_up(writes, refusal)

    def give_up(self, writes: Sequence[api.Write], refusal: UnavailableError) -> NoReturn:
        """Keeps what these writes would link, and raises the refusal of the work ahead of them."""
        try:
            for ids in targets(writes):
                self.keep(ids)
        except WinnowError as error:
            raise refusal from error
        raise refusal

    def finish(self, request_id: str, *, recovery: int = 0) -> api.CommitReply:
        """Commits a prepared transaction, or raises `ExpiredError`. It may be repeated.

        After a forced recovery it raises `UnavailableError`. Unless you have aborted the
        transaction, call it again with that error's `recovery`.
        """
        request = api.FinishRequest(request_id=request_id, recovery=recovery)
        return self._calls.call("finish", request, api.CommitReply, writes=True)

    def abort(self, request_id: str) -> int | None:
        """Ends a transaction and bars its request id. Gives its TID if it has committed already."""
        request = api.AbortRequest(request_id=request_id)
        return self._calls.call("abort", request, api.AbortReply, writes=True).tid or None

    def prepare_work(
        self, work: Callable[[Transaction], T], *, lease: timedelta = _LEASE
    ) -> Prepared[T]:
        """Like `transact`, but only prepares. What the work only read is locked against writers."""

        def attempt() -> Prepared[T]:
            transaction = Transaction(self)
            value = work(transaction)

            def submit(writes: list[api.Write], checks: list[api.Check]) -> Prepared[T]:
                request_id = self.new_request_id()
                renew = self._prepare_any_size(request_id, writes, checks, lease)
                return Prepared(self, request_id, value, renew)

            return transaction._submit(submit)

        return self._calls.until_no_conflict(attempt)

    def _prepare_any_size(
        self, request_id: str, writes: list[api.Write], checks: list[api.Check], lease: timedelta
    ) -> Callable[[], api.PrepareReply]:
        """Returns the call that renews the lease."""
        if not needs_parts(writes, checks):
            prepare = partial(self.prepare, request_id, writes, checks, lease=lease)
            prepare()
            return partial(prepare, after=LONG_AGO)
        try:
            parts = self.stage_all(request_id, writes, checks, lease=lease)
            prepare = partial(self.prepare, request_id, (), parts=parts, lease=lease)
            prepare()
        except WinnowError as error:
            if not isinstance(error, UnavailableError):
                self.abort(request_id)  # A refusal leaves the parts until their lease ends.
            raise
        return partial(prepare, after=LONG_AGO)

    def declare_bodies_hold_ids(self) -> None:
        """Tells the database, for good, that bodies name objects by id, as pickles do. It then
        refuses the commands that would change references or ids without the bodies."""
        request = api.DeclareRequest(bodies_hold_ids=True)
        self._calls.call("declare", request, api.Done, writes=True)

    def changes(self, after: HasSnapshot, *, limit: int = 0, wait: float = 0) -> api.ChangesReply:
        """One page of the change feed. If there is no commit, it waits up to `wait` seconds."""
        left_ms = round(wait * 1000)
        while True:
            wait_ms = min(left_ms, POLL_MS)
            request = api.ChangesRequest(
                after=after.tid, history=after.history, limit=limit, wait_ms=wait_ms
            )
            reply = self._calls.call("changes", request, api.ChangesReply, may_take=wait_ms / 1000)
            left_ms -= wait_ms
            if left_ms == 0 or reply.commits:
                return reply
            after = reply

    def subscribe(self, after: HasSnapshot) -> Subscription:
        """Follows the change feed from the commit after this snapshot."""
        return Subscription(self._calls, after)

    def list_commits(self, *, before: HasSnapshot = NEWEST, limit: int = 0) -> api.ListCommitsReply:
        """One page of the grace window's commits, newest first. An empty page is the end."""
        request = api.ListCommitsRequest(before=before.tid, history=before.history, limit=limit)
        return self._calls.call("list-commits", request, api.ListCommitsReply)

    def list_versions(
        self, id: int, *, before: HasSnapshot = NEWEST, limit: int = 0
    ) -> api.ListVersionsReply:
        """One page of an object's versions that can still be read, newest first."""
        request = api.ListVersionsRequest(
            id=id, before=before.tid, history=before.history, limit=limit
        )
        return self._calls.call("list-versions", request, api.ListVersionsReply)

    def referrers(self, id: int, *, after: int | None = None, limit: int = 0) -> api.ReferrersReply:
        """One page of the objects that refer to this one. An empty page is the end."""
        request = api.ReferrersRequest(id=id, after=after, limit=limit)
        return self._calls.call("referrers", request, api.ReferrersReply)

    def status(self) -> api.StatusReply:
        return self._calls.call("status", api.StatusRequest(), api.StatusReply)

    def explain(self, id: int) -> api.ExplainReply:
        """What keeps an object, or when and why it went."""
        return self._calls.call("explain", api.ExplainRequest(id=id), api.ExplainReply)

    def close(self) -> None:
        """This process's calls that are under way fail with `UnavailableError`."""
        self._calls.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _lease_ms(lease: timedelta) -> int:
    if not 0 < milliseconds(lease) < 2**32:
        raise ValueError("a lease must be from 1 ms to 5 minutes")
    return milliseconds(lease)
