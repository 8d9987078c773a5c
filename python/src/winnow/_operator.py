"""The calls that need the operator's token."""

from datetime import timedelta

from google.protobuf.message import Message

from winnow._calls import Calls
from winnow._snapshots import NEWEST, HasSnapshot
from winnow.v1 import winnow_pb2 as api

_SCAN_SECONDS = 24 * 3600


def milliseconds(time: timedelta) -> int:
    return time // timedelta(milliseconds=1)


class Operator:
    """An order returns the TID at which it took effect. All its attempts carry one ticket, so that
    one which arrives late changes nothing."""

    def __init__(self, calls: Calls) -> None:
        self._calls = calls

    def audit(self) -> api.AuditReply:
        """Checks the collector against a full mark from the root."""
        return self._calls.call("audit", api.AuditRequest(), api.AuditReply, may_take=_SCAN_SECONDS)

    def preview(
        self, *, since: int = 0, last: timedelta = timedelta(), candidates: int = 0
    ) -> api.PreviewReply:
        """A dry run: the detached subtrees that wait to be reclaimed."""
        request = api.PreviewRequest(since=since, last_ms=milliseconds(last), candidates=candidates)
        return self._calls.call("preview", request, api.PreviewReply, may_take=_SCAN_SECONDS)

    def ticket(self) -> str:
        """Marks the present, for one order that is decided on what is read from now on."""
        return self._calls.call("ticket", api.TicketRequest(), api.TicketReply).ticket

    def pause(self, reason: str) -> int:
        """Stops all deletion, durably, and returns the pause's id."""
        return self._order("pause", api.PauseRequest(reason=reason, ticket=self.ticket()))

    def resume(self, pause: int = 0) -> int:
        """Ends a pause. Its id may be left out while only one stands."""
        return self._order("resume", api.ResumeRequest(pause=pause, ticket=self.ticket()))

    def add_hold(
        self, name: str, lifetime: timedelta, *, start: HasSnapshot = NEWEST, shorten: bool = False
    ) -> int:
        """Keeps all that can be read now or, with `start`, what is reachable from then on."""
        request = api.AddHoldRequest(
            name=name,
            lifetime_ms=milliseconds(lifetime),
            shorten=shorten,
            history=start.history,
            ticket=self.ticket(),
        )
        setattr(request, "from", start.tid)
        return self._order("add-hold", request)

    def list_holds(self) -> list[api.StatusReply.Hold]:
        reply = self._calls.call("list-holds", api.ListHoldsRequest(), api.ListHoldsReply)
        return list(reply.holds)

    def release_hold(self, name: str) -> int:
        return self._order("release-hold", api.ReleaseHoldRequest(name=name, ticket=self.ticket()))

    def set_grace(self, grace: timedelta, *, ticket: str = "") -> int:
        """A shorter window also applies to what is detached already, which may then go at once."""
        request = api.SetGraceRequest(grace_ms=milliseconds(grace), ticket=ticket or self.ticket())
        return self._order("set-grace", request)

    def set_sweep_limit(self, objects: int) -> int:
        """If one commit orphans more objects, they wait for `approve_sweep`."""
        request = api.SetSweepLimitRequest(objects=objects, ticket=self.ticket())
        return self._order("set-sweep-limit", request)

    def approve_sweep(self, sweep: int) -> int:
        request = api.ApproveSweepRequest(sweep=sweep, ticket=self.ticket())
        return self._order("approve-sweep", request)

    def drain(self, node: str) -> int:
        """Starts moving the node's partitions elsewhere. The status shows how many are left."""
        return self._order("drain", api.DrainRequest(node=node, ticket=self.ticket()))

    def rebuild(self) -> int:
        """Starts building the index afresh from the stores. The status says when it is done."""
        return self._order("rebuild", api.RebuildRequest(ticket=self.ticket()))

    def forget_backups(self) -> int:
        """Takes the backups that have stopped out of the status."""
        return self._order("forget-backups", api.ForgetBackupsRequest(ticket=self.ticket()))

    def relink(self, id: int, under: int, *, only_copy_of: int | None = None) -> api.CommitReply:
        """Undoes a detach, by appending a reference to the parent unless it has one."""
        request = api.RelinkRequest(
            id=id, under=under, only_copy_of=only_copy_of, ticket=self.ticket()
        )
        # A gateway gives up on a busy parent after some tries.
        return self._calls.until_no_conflict(
            lambda: self._calls.call("relink", request, api.CommitReply, writes=True)
        )

    def _order(self, name: str, request: Message) -> int:
        return self._calls.call(name, request, api.Done, writes=True).tid
