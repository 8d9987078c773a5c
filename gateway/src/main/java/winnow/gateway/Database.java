package winnow.gateway;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import winnow.ledger.feed.ChangePage;
import winnow.model.HistoryId;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.log.Amount;
import winnow.model.log.RequestKey;
import winnow.model.message.ActivityCalls;
import winnow.model.message.Api;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.IndexCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.TokenCalls;
import winnow.runtime.Loop;

/**
 * The public interface, on one of a gateway's loops. Only a fiber of {@link #loop} may call the
 * other methods. Each checks its input, and fails with a {@link Refusal} and nothing else.
 */
public interface Database {
  /** An answer, and the history that its TID belongs to. */
  record Named<T>(T answer, HistoryId history) {}

  /** Runs work on a transaction of this size, or throws if the node has no memory for it now. */
  interface PartsMemory {
    Api.Vote within(Amount amount, Supplier<Api.Vote> work);
  }

  Loop loop();

  /**
   * Makes a call, and names the history of its answer's TID. The call is made again if the ledger's
   * leader changed meanwhile, because the answer may then be of a history that has been lost.
   */
  <T> Named<T> named(Supplier<T> repeatableCall, ToLongFunction<T> tid);

  /** The first of {@code count} consecutive unused ids. */
  long allocate(long count);

  /** Reads the snapshot {@code at}, or the newest if that is 0. */
  default Api.Snapshot read(long[] ids, long at) {
    return readWithin(ids, at, Api.MAX_READ_BYTES)
        .orElseThrow(() -> Refusal.readOver(Api.MAX_READ_BYTES));
  }

  /** The same, or nothing if the bodies, with 8 bytes for a reference, exceed {@code maxBytes}. */
  default Optional<Api.Snapshot> readWithin(long[] ids, long at, long maxBytes) {
    return readWithin(ids, at, HistoryId.NONE, maxBytes);
  }

  /** The same, for a TID that came with its history. */
  Optional<Api.Snapshot> readWithin(long[] ids, long at, HistoryId history, long maxBytes);

  /**
   * The same, mostly without asking the ledger, so an object that was reclaimed after the TID may
   * be present. Referents follow the objects asked for, as far as {@code maxBytes} has room.
   */
  Optional<Api.Snapshot> fetchWithin(Api.Fetch fetch, long maxBytes);

  /** Like {@link #read}, with no references and no bodies. */
  Api.Snapshot versions(long[] ids, long at, HistoryId history);

  default Api.Snapshot versions(long[] ids, long at) {
    return versions(ids, at, HistoryId.NONE);
  }

  /** See {@link ChangeFeed#after}. Subscribers share most if they all ask on the same loop. */
  Named<ChangePage> changes(long after, HistoryId history, long limit, long waitMs);

  /** The same, for a bare TID. */
  default ChangePage changes(long after, long limit, long waitMs) {
    return changes(after, HistoryId.NONE, limit, waitMs).answer();
  }

  /** The window's commits below a TID, or from the newest if that is 0. None is the end. */
  Api.CommitList listCommits(long before, HistoryId history, long limit);

  /** The same for the versions of one object that can still be read. */
  Api.VersionList listVersions(long id, long before, HistoryId history, long limit);

  /** Refuses an application's request that needs a date and has none, unless it has an outcome. */
  void checkDated(Api.Transaction transaction);

  /** Returns the commit's TID. */
  long commit(Api.Transaction transaction);

  /** Checks the transaction and locks its objects, or renews its lease. */
  Api.Vote prepare(Api.Transaction transaction, Api.Lease lease);

  /**
   * Prepares these staged parts, followed by {@code own}. Its writes and checks take the place of
   * staged ones for the same objects.
   */
  Api.Vote prepare(Api.Transaction own, long[] parts, Api.Lease lease, PartsMemory room);

  /** Keeps a part of a transaction, unchecked and unseen. */
  Api.Staged stage(Api.Transaction part, long leaseMs);

  /** Keeps the orphans among these, as if a full disk had refused a commit that links them. */
  void keep(long[] ids);

  /** Commits a prepared transaction, and returns its TID. */
  default long finish(String requestId) {
    return finish(requestId, 0);
  }

  /** The same for a client that knows of a forced recovery. See {@link Refusal#unconfirmed}. */
  long finish(String requestId, long recovery);

  /** Bars the request id. If it has committed, that stands, and this returns its TID. */
  OptionalLong abort(String requestId);

  /** The same for an id that does not say after which TID it was first used. */
  OptionalLong abort(String requestId, long after);

  /**
   * The TID at which this request id, whatever its content, is prepared or is remembered to have
   * committed.
   */
  OptionalLong committedAt(String requestId);

  /** Bars every attempt at this request. It is UNAVAILABLE if one may have been taken. */
  void refuseAsTooLarge(RequestKey key);

  /** Up to {@code limit} referrers of {@code id}, ascending from {@code from}. */
  IndexCalls.Referrers referrers(long id, long from, long limit);

  /** Why an object is kept, or when it went. */
  ExplainCalls.Explanation explain(long id);

  /** One page of what waits to be reclaimed. */
  ExplainCalls.Pending preview(ExplainCalls.Selection selection);

  /** What the approval of a commit would let go. */
  ExplainCalls.ApprovalEffect planApproval(long commit);

  /** How much is left of the window that began at each TID. Holds are not counted. */
  long[] windowsLeftMs(long... tids);

  /** At least how long ago the log passed this TID, on its own clock. */
  LedgerCalls.Age age(long tid);

  /** A position that the log had passed so long ago, on its own clock. */
  long positionAgo(long ageMs);

  Status status();

  /** A ticket for one order that is made now. */
  Order.Ticket newTicket();

  /** Carries out an operator's order, durably. Returns the TID at which it took effect. */
  long order(Optional<Order.Ticket> ticket, Order order, String author);

  /** The same, from no token. */
  default long order(Optional<Order.Ticket> ticket, Order order) {
    return order(ticket, order, "");
  }

  /** The named tokens that changed after a TID. */
  TokenCalls.Changes tokenChanges(long after);

  /** Who did what. Nothing is known of the time before cluster version 6. */
  ActivityCalls.Found activity(ActivityCalls.Search search);

  /** The same for these commits. */
  List<ActivityCalls.Noted> activity(IdSet tids);

  /** A ticket for a call that brought none, dated as early as the call can have been sent. */
  Order.Ticket backdatedTicket();

  /** Unlike the other methods, those of the result throw {@link winnow.runtime.Unavailable}. */
  RescueEvidence evidence();

  /**
   * Commits with an operator's rights, unless another commit may have dropped one of the references
   * after the position {@code since}. That is a CONFLICT.
   */
  long commitUnlessDropped(Api.Transaction transaction, ReferenceSet references, long since);

  /**
   * Declares for good that bodies hold ids or, with false, only asks. Returns the TID of that
   * declaration, or 0.
   */
  long declare(boolean bodiesHoldIds);

  /**
   * Starts the audit that this random number names, or joins it, and waits about so long for its
   * end. One that has failed may start again when it is next asked for.
   */
  AuditCalls.Progress audit(long id, long waitMs);
}
