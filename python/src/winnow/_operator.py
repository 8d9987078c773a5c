"""The calls that need the operator's token."""

import hashlib
import secrets
import time
import uuid
from datetime import timedelta

from google.protobuf.message import Message

from winnow._calls import POLL_MS, Calls, R
from winnow._errors import ConflictError, WinnowError
from winnow._snapshots import NEWEST, HasSnapshot
from winnow.v1 import winnow_pb2 as api

_SCAN_SECONDS = 24 * 3600
_POLL_SECONDS = 60
_AT_ONCE_SECONDS = 1


def milliseconds(time: timedelta) -> int:
    return time // timedelta(milliseconds=1)


class Operator:
    """An order returns the TID at which it took effect. All its attempts carry one ticket, so that
    one which arrives late changes nothing."""

    def __init__(self, calls: Calls) -> None:
        self._calls = calls

    def audit(self) -> api.AuditReply:
        """Checks the collector against a full mark from the root."""
        request = api.AuditRequest(request_id=str(uuid.uuid4()), wait_ms=POLL_MS)
        while True:
            reply = self._calls.call("audit", request, api.AuditReply, may_take=_POLL_SECONDS)
            if not reply.HasField("progress"):
                return reply

    def preview(
        self,
        *,
        since: int = 0,
        last: timedelta = timedelta(),
        candidates: int = 0,
        page: str = "",
        commits: int = 0,
        sort: str = "objects",
        author: str = "",
        parent: int | None = None,
        id: int | None = None,
    ) -> api.PreviewReply:
        """The detached subtrees that wait to be reclaimed. `page` is a reply's `next_page`.
        They may also be sorted by "bytes" or "time", and narrowed to the commits of one token's
        name, one former parent or one orphan."""
        request = api.PreviewRequest(
            since=since,
            last_ms=milliseconds(last),
            candidates=candidates,
            page=page,
            commits=commits,
            sort=sort,
            author=author,
            parent=parent,
            id=id,
        )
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

    def add_token(self, name: str, role: str, lifetime: timedelta | None = None) -> str:
        """Returns a new token, which gateways take within a second. Only its hash is sent.
        The role is "monitoring", "reader", "application" or "operator"."""
        text = "wnt_" + secrets.token_urlsafe(32)
        token = api.NamedToken(name=name, role=role)
        token.sha256 = hashlib.sha256(text.encode()).hexdigest()
        if lifetime is not None:
            token.expires_at_ms = time.time_ns() // 1_000_000 + milliseconds(lifetime)
        self._order("add-token", api.AddTokenRequest(token=token, ticket=self.ticket()))
        return text

    def list_tokens(self) -> list[api.NamedToken]:
        reply = self._calls.call("list-tokens", api.ListTokensRequest(), api.ListTokensReply)
        return list(reply.tokens)

    def revoke_token(self, name: str) -> int:
        return self._order("revoke-token", api.RevokeTokenRequest(name=name, ticket=self.ticket()))

    def log(
        self,
        *,
        since: int = 0,
        before: int = 0,
        limit: int = 0,
        author: str = "",
        detaches: bool = False,
        parent: int | None = None,
    ) -> api.LogReply:
        """Who made each commit and gave each order, newest first. `before` is a `next_before`."""
        request = api.LogRequest(
            since=since, before=before, limit=limit, author=author, detaches=detaches, parent=parent
        )
        return self._calls.call("log", request, api.LogReply)

    def set_grace(self, grace: timedelta, *, ticket: str = "") -> int:
        """A shorter window also applies to what is detached already, which may then go at once."""
        request = api.SetGraceRequest(grace_ms=milliseconds(grace), ticket=ticket or self.ticket())
        return self._order("set-grace", request)

    def set_sweep_limit(self, limit: int | str) -> int:
        """If one commit orphans more, they wait for `approve_sweep`. The limit is a number of
        objects, a share such as "25%", or "default"."""
        request = api.SetSweepLimitRequest(text=str(limit), ticket=self.ticket())
        return self._order("set-sweep-limit", request)

    def approve_sweep(self, sweep: int) -> int:
        request = api.ApproveSweepRequest(sweep=sweep, ticket=self.ticket())
        return self._order("approve-sweep", request)

    def plan_approval(self, sweep: int) -> api.ApprovalPlan:
        """Says what that approval would let go. It changes nothing."""
        request = api.ApproveSweepRequest(sweep=sweep)
        return self._calls.call("plan-approval", request, api.ApprovalPlan)

    def drain(self, node: str) -> int:
        """Starts moving the node's partitions elsewhere. The status shows how many are left."""
        return self._order("drain", api.DrainRequest(node=node, ticket=self.ticket()))

    def add_ledger_member(self, address: str) -> int:
        """Starts adding a running ledger node to the members. The status shows when it is one."""
        request = api.LedgerMemberRequest(address=address, ticket=self.ticket())
        return self._order("add-ledger-member", request)

    def remove_ledger_member(self, address: str) -> int:
        """Starts removing a member, or gives up adding one."""
        request = api.LedgerMemberRequest(address=address, ticket=self.ticket())
        return self._order("remove-ledger-member", request)

    def set_repair_after(self, silence: timedelta) -> int:
        """Sets how long a node may be silent before its copies are made again elsewhere."""
        request = api.SetRepairAfterRequest(after_ms=milliseconds(silence), ticket=self.ticket())
        return self._order("set-repair-after", request)

    def set_maintenance(self, rack: str, length: timedelta) -> int:
        """Holds that repair back for the rack's nodes, for so long from now. Zero ends it."""
        request = api.SetMaintenanceRequest(
            rack=rack, for_ms=milliseconds(length), ticket=self.ticket()
        )
        return self._order("set-maintenance", request)

    def forget_node(self, node: str) -> int:
        """Takes a node that has stopped for good out of the status."""
        return self._order("forget-node", api.ForgetNodeRequest(node=node, ticket=self.ticket()))

    def rebuild(self, *partitions: int) -> int:
        """Starts building the index afresh, or only these partitions if the others can be kept."""
        request = api.RebuildRequest(partitions=partitions, ticket=self.ticket())
        return self._order("rebuild", request)

    def forget_backups(self) -> int:
        """Takes the backups that have stopped out of the status."""
        return self._order("forget-backups", api.ForgetBackupsRequest(ticket=self.ticket()))

    def finalize_upgrade(self, cluster_version: int) -> int:
        """Raises the cluster's version. No node can go back to a program that lacks it."""
        request = api.FinalizeUpgradeRequest(cluster_version=cluster_version, ticket=self.ticket())
        return self._order("finalize-upgrade", request)

    def relink(self, id: int, under: int, *, only_copy_of: int | None = None) -> api.CommitReply:
        """Appends a reference to the parent unless it has one, and leaves its body."""
        request = api.RelinkRequest(id=id, under=under, only_copy_of=only_copy_of)
        return self._link("relink", request, api.CommitReply)

    def relink_commit(self, commit: int, under: int) -> api.CommitReply:
        """The same for all the tops of what a commit detached, so that all its orphans are kept."""
        request = api.RelinkCommitRequest(commit=commit, under=under, ticket=self.ticket())
        return self._calls.call("relink-commit", request, api.CommitReply, writes=True)

    def undo(self, tid: int, *, may_detach: bool = False) -> api.UndoReply:
        """Gives each object that this commit rewrote its earlier body and references. If some have
        been written since, it changes nothing, and a `ConflictError` names them. So it does if it
        would detach the work of another commit, unless it `may_detach`."""
        request = api.UndoRequest(tid=tid, may_detach=may_detach, ticket=self.ticket())
        return self._calls.call("undo", request, api.UndoReply, writes=True)

    def undo_links(self, tid: int, *, skip_conflicts: bool = False) -> api.UndoReply:
        """Puts back just the references that it dropped, and keeps all that was written since.
        Those that a later commit dropped again are a `ConflictError`, or else are skipped."""
        request = api.UndoRequest(tid=tid, links_only=True, skip_conflicts=skip_conflicts)
        return self._link("undo", request, api.UndoReply)

    def plan_undo(self, request: api.UndoRequest) -> api.UndoPlan:
        """Says what that undo would do now, or fails as it would. It changes nothing."""
        return self._calls.call("plan-undo", request, api.UndoPlan)

    def check_rescue(self, request: api.CheckRescueRequest) -> api.RescueVerdict:
        """Says whether the root reaches all that an undo or a relink was meant to bring back."""
        return self._calls.call("check-rescue", request, api.RescueVerdict)

    def _link(self, name: str, request: api.RelinkRequest | api.UndoRequest, reply: type[R]) -> R:
        """A gateway gives up on a busy parent after some tries, and refuses if a reference to the
        object was dropped after the ticket. For a much shared object that happens all the time, so
        a call that was refused at once gets a new ticket. After a longer wait, the drop may have
        been a detach that must stand."""

        def attempt() -> R | WinnowError:
            request.ticket = self.ticket()
            start = time.monotonic()
            try:
                return self._calls.call(name, request, reply, writes=True)
            except ConflictError as refusal:
                at_once = time.monotonic() - start <= _AT_ONCE_SECONDS
                if isinstance(request, api.RelinkRequest):
                    if at_once or request.under in refusal.ids:
                        raise
                elif at_once and not self._is_obstructed(request):
                    raise
                return refusal
            except WinnowError as failure:
                return failure

        outcome = self._calls.until_no_conflict(attempt)
        if isinstance(outcome, WinnowError):
            raise outcome
        return outcome

    def _is_obstructed(self, request: api.UndoRequest) -> bool:
        """Whether a new ticket would get a conflict too."""
        try:
            self.plan_undo(request)
        except WinnowError as failure:
            return isinstance(failure, ConflictError)
        return False

    def _order(self, name: str, request: Message) -> int:
        return self._calls.call(name, request, api.Done, writes=True).tid
