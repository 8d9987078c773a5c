package winnow.simulator.cluster;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.Rescues;
import winnow.gateway.rescue.RescueCheck;
import winnow.ledger.feed.ChangePage;
import winnow.model.HistoryId;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.IndexCalls;
import winnow.model.message.Order;
import winnow.model.message.RequestIds;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;
import winnow.simulator.Trace;
import winnow.simulator.oracle.Answers;
import winnow.simulator.oracle.Previewed;
import winnow.simulator.oracle.RescueOutcomes;
import winnow.simulator.oracle.Violation;

/**
 * The public interface, through a random gateway for each call, with every answer put before the
 * oracle. Only a fiber of {@link #loop} may call it. A call fails with {@link Unavailable} if its
 * outcome is open, and otherwise with a {@link Refusal}.
 */
public final class Client {
  private static final long TIMEOUT_MS = 4_000;
  private static final long PREPARE_TIMEOUT_MS = 6_000;
  private static final long AUDIT_WAIT_MS = 1_000;
  private static final long AUDIT_TIMEOUT_MS = 120_000;
  private static final String ADDRESS = "clients";

  private final Fleet fleet;
  private final Loop loop;
  private final Network network;
  private final Answers answers;

  /** What came with the TIDs of commits and pages. Half of them are sent back with it. */
  private final NavigableMap<Long, HistoryId> histories = new TreeMap<>();

  public Client(Fleet fleet) {
    this.fleet = fleet;
    Host host = fleet.world().host(ADDRESS);
    loop = host.newLoop(ADDRESS);
    network = host.network(loop);
    answers = new Answers(fleet.oracle());
    fleet.oracle().watch(fleet.oracle().undos().rescues()::logged);
  }

  public Loop loop() {
    return loop;
  }

  /** The newest TID that any answer has shown. A later one may count as being in the future. */
  public long known() {
    return answers.ask().known();
  }

  public long allocate(long count) {
    long first = call(TIMEOUT_MS, database -> database.allocate(count));
    answers.allocated(first, count);
    return first;
  }

  public long commit(Api.Transaction transaction) {
    answers.sent(transaction);
    fleet.trace().note(() -> "a client sends " + Trace.describe(transaction));
    try {
      Database.Named<Long> named =
          call(
              TIMEOUT_MS,
              database ->
                  database.named(
                      () ->
                          confirming(
                              database,
                              transaction.requestId(),
                              () -> database.commit(transaction)),
                      Long::longValue));
      long tid = named.answer();
      histories.put(tid, named.history());
      fleet.trace().note(() -> transaction.requestId() + " is acknowledged at " + tid);
      answers.acknowledged(transaction, tid);
      return tid;
    } catch (Refusal refusal) {
      fleet.trace().note(() -> transaction.requestId() + " is refused: " + refusal.getMessage());
      answers.refused(transaction, toJudge(transaction.requestId(), refusal));
      throw refusal;
    }
  }

  /** Returns the part's name. */
  public long stage(Api.Transaction part, long leaseMs) {
    Answers.Asked asked = answers.ask();
    answers.sentPart(part.requestId());
    fleet.trace().note(() -> "a client stages " + Trace.describe(part));
    try {
      Api.Staged staged = call(TIMEOUT_MS, database -> database.stage(part, leaseMs));
      answers.staged(asked, part, leaseMs, staged);
      return staged.part();
    } catch (Refusal refusal) {
      answers.partRefused(part, toJudge(part.requestId(), refusal));
      throw refusal;
    }
  }

  public Api.Vote prepare(Api.Transaction transaction, Api.Lease lease) {
    return prepare(transaction, lease, database -> database.prepare(transaction, lease));
  }

  /** {@code whole} is what the staged parts and {@code own} must come to. */
  public Api.Vote prepare(
      Api.Transaction whole, Api.Transaction own, long[] parts, Api.Lease lease) {
    return prepare(
        whole, lease, database -> database.prepare(own, parts, lease, (_, work) -> work.get()));
  }

  private Api.Vote prepare(
      Api.Transaction transaction, Api.Lease lease, Function<Database, Api.Vote> question) {
    Answers.Asked asked = answers.ask();
    answers.sentToPrepare(transaction);
    fleet.trace().note(() -> "a client prepares " + Trace.describe(transaction) + " " + lease);
    try {
      Api.Vote vote = call(PREPARE_TIMEOUT_MS, question);
      fleet
          .trace()
          .note(() -> transaction.requestId() + " is told " + vote.getClass().getSimpleName());
      answers.voted(asked, transaction, lease, vote);
      return vote;
    } catch (Refusal refusal) {
      fleet.trace().note(() -> transaction.requestId() + " is refused: " + refusal.getMessage());
      answers.refused(transaction, toJudge(transaction.requestId(), refusal));
      throw refusal;
    }
  }

  /** Returns the TID, or 0 if it has expired. */
  public long finish(String requestId) {
    return end(
        requestId,
        false,
        database -> confirming(database, requestId, () -> database.finish(requestId)));
  }

  /** Names each forced recovery that the commit of a prepared transaction is asked to. */
  private static long confirming(Database database, String requestId, LongSupplier commit) {
    try {
      return commit.getAsLong();
    } catch (Refusal refusal) {
      long recovery = refusal.recovery().orElseThrow(() -> refusal);
      return confirming(database, requestId, () -> database.finish(requestId, recovery));
    }
  }

  /** Returns 0, or the TID if it has committed. */
  public long abort(String requestId) {
    return end(requestId, true, database -> database.abort(requestId).orElse(0));
  }

  private long end(String requestId, boolean aborts, Function<Database, Long> question) {
    answers.sentToEnd(requestId, aborts);
    fleet.trace().note(() -> "a client " + (aborts ? "aborts " : "finishes ") + requestId);
    long tid = 0;
    try {
      tid = call(TIMEOUT_MS, question);
    } catch (Refusal refusal) {
      if (toJudge(requestId, refusal).code() != Refusal.Code.EXPIRED) {
        throw new Violation(
            Violation.Kind.WRONG_ANSWER, "the end of " + requestId + " is told " + refusal.code());
      }
    }
    answers.ended(requestId, tid);
    return tid;
  }

  /**
   * The ledger cannot know that a forced recovery has lost nothing, so it may call an aborted
   * request forgotten, unless its id has a later date. The oracle still demands that it was
   * aborted, and never commits.
   */
  private Refusal toJudge(String requestId, Refusal refusal) {
    return refusal.code() == Refusal.Code.FORGOTTEN
            && RequestIds.dateOf(requestId) < fleet.oracle().topology().orElseThrow().epoch()
        ? Refusal.expired()
        : refusal;
  }

  public Api.Snapshot read(long[] ids, long at) {
    Answers.Asked asked = answers.ask();
    try {
      Api.Snapshot snapshot =
          call(
              TIMEOUT_MS,
              database ->
                  database
                      .readWithin(ids, at, historyOf(at), Api.MAX_READ_BYTES)
                      .orElseThrow(() -> Refusal.readOver(Api.MAX_READ_BYTES)));
      answers.read(asked, ids, at, snapshot);
      return snapshot;
    } catch (Refusal refusal) {
      answers.readRefused(at, refusal);
      throw refusal;
    }
  }

  /** The newest TID, up to this one, that has come with its history. */
  public Optional<Long> namedTidUpTo(long tid) {
    return Optional.ofNullable(histories.floorKey(tid)).filter(found -> found > 0);
  }

  /** The TID must have come with its history. */
  public Api.Snapshot fetch(long[] ids, long at, Api.Referents referents) {
    Answers.Asked asked = answers.ask();
    var fetch = new Api.Fetch(ids, at, Objects.requireNonNull(histories.get(at)), referents);
    try {
      Api.Snapshot snapshot =
          call(TIMEOUT_MS, database -> database.fetchWithin(fetch, Api.MAX_READ_BYTES))
              .orElseThrow();
      answers.fetched(asked, fetch, snapshot);
      return snapshot;
    } catch (Refusal refusal) {
      answers.readRefused(at, refusal);
      throw refusal;
    }
  }

  /** Returns the TID to go on from. */
  public long changes(long after, int limit, long waitMs) {
    Answers.Asked asked = answers.ask();
    try {
      var named =
          call(TIMEOUT_MS, database -> database.changes(after, historyOf(after), limit, waitMs));
      ChangePage page = named.answer();
      histories.put(page.through(), named.history());
      answers.changes(asked, after, limit, waitMs, page);
      return page.through();
    } catch (Refusal refusal) {
      answers.changesRefused(after, refusal);
      return known();
    }
  }

  public Api.CommitList listCommits(long before, int limit) {
    Answers.Asked asked = answers.ask();
    Api.CommitList list = list(database -> database.listCommits(before, historyOf(before), limit));
    fleet.oracle().listings().check(asked, before, limit, list);
    return list;
  }

  public Api.VersionList listVersions(long id, long before, int limit) {
    Answers.Asked asked = answers.ask();
    Api.VersionList list =
        list(database -> database.listVersions(id, before, historyOf(before), limit));
    fleet.oracle().listings().check(asked, id, before, limit, list);
    return list;
  }

  private <T> T list(Function<Database, T> question) {
    try {
      return call(TIMEOUT_MS, question);
    } catch (Refusal refusal) {
      throw new Violation(
          Violation.Kind.WRONG_ANSWER, "a list is refused: " + refusal.getMessage());
    }
  }

  public IndexCalls.Referrers referrers(long id, long from, int limit) {
    IndexCalls.Referrers page = call(TIMEOUT_MS, database -> database.referrers(id, from, limit));
    answers.referrers(id, from, limit, page);
    return page;
  }

  private HistoryId historyOf(long tid) {
    return tid % 2 == 0 ? histories.getOrDefault(tid, HistoryId.NONE) : HistoryId.NONE;
  }

  public ExplainCalls.Explanation explain(long id) {
    Answers.Asked asked = answers.ask();
    ExplainCalls.Explanation found = call(TIMEOUT_MS, database -> database.explain(id));
    answers.explained(asked, id, found);
    return found;
  }

  public ExplainCalls.ApprovalEffect planApproval(long commit) {
    return call(AUDIT_TIMEOUT_MS, database -> database.planApproval(commit));
  }

  public ExplainCalls.Pending preview(long since, int candidates) {
    return preview(ExplainCalls.Selection.firstPage(since, candidates));
  }

  public ExplainCalls.Pending preview(ExplainCalls.Selection selection) {
    Previewed judge = new Previewed(fleet.oracle(), answers.ask(), fleet.quorum().appliedByAll());
    var pending = call(AUDIT_TIMEOUT_MS, database -> database.preview(selection));
    judge.check(selection, pending);
    return pending;
  }

  public long windowLeftMs(long tid) {
    return call(TIMEOUT_MS, database -> database.windowsLeftMs(tid))[0];
  }

  public Status status() {
    Answers.Asked asked = answers.ask();
    Status status = call(TIMEOUT_MS, Database::status);
    answers.status(asked, status, fleet.quorum().appliedByAll());
    return status;
  }

  public Order.Ticket newTicket() {
    return call(TIMEOUT_MS, Database::newTicket);
  }

  /** Gives an order with a ticket of its own, so that a repeat of this call is another order. */
  public long order(Order order) {
    return order(Optional.of(newTicket()), order);
  }

  public long order(Optional<Order.Ticket> ticket, Order order) {
    fleet.trace().note(() -> "an operator orders " + order);
    return call(TIMEOUT_MS, database -> database.order(ticket, order));
  }

  /** An undo, which is sent again with this ticket each time that the result is asked for. */
  public Supplier<Api.Undone> undo(Order.Ticket ticket, long tid, boolean linksOnly) {
    return undo(ticket, new Api.Undo(tid, linksOnly, false));
  }

  public Supplier<Api.Undone> undo(Order.Ticket ticket, Api.Undo undo) {
    RescueOutcomes.Call judged = fleet.oracle().undos().rescues().undo(ticket, undo);
    return () -> {
      fleet.trace().note(() -> "an operator sends " + undo);
      try {
        return rescue(judged, rescues -> rescues.undo(Optional.of(ticket), undo));
      } catch (Refusal refusal) {
        fleet.oracle().undos().refused(undo.tid(), refusal);
        throw refusal;
      }
    };
  }

  /** The same for a relink. */
  public Supplier<Long> relink(Order.Ticket ticket, long id, long parent) {
    return relink(ticket, new long[] {id}, parent);
  }

  public Supplier<Long> relink(Order.Ticket ticket, long[] ids, long parent) {
    RescueOutcomes.Call judged = fleet.oracle().undos().rescues().relink(ticket, ids, parent);
    return () ->
        rescue(judged, rescues -> rescues.relink(Optional.of(ticket), ids, parent, List.of()));
  }

  /** The same for a relink of all the tops of a commit. */
  public Supplier<Long> relinkCommit(Order.Ticket ticket, long commit, long parent) {
    RescueOutcomes judge = fleet.oracle().undos().rescues();
    Consumer<Refusal> refused = judge.relinkCommit(ticket, commit, parent);
    return () -> {
      try {
        return call(
            TIMEOUT_MS,
            database -> new Rescues(database).relinkCommit(Optional.of(ticket), commit, parent));
      } catch (Refusal refusal) {
        refused.accept(refusal);
        throw refusal;
      }
    };
  }

  public RescueCheck.Verdict checkRescue(Function<RescueCheck, RescueCheck.Verdict> question) {
    return call(TIMEOUT_MS, database -> new Rescues(database).check(question));
  }

  private <T> T rescue(RescueOutcomes.Call judged, Function<Rescues, T> attempt) {
    try {
      return call(TIMEOUT_MS, database -> attempt.apply(new Rescues(database)));
    } catch (Refusal refusal) {
      judged.refused(refusal);
      throw refusal;
    }
  }

  public long declare(boolean bodiesHoldIds) {
    if (bodiesHoldIds) {
      fleet.oracle().undos().rescues().declared();
    }
    return call(TIMEOUT_MS, database -> database.declare(bodiesHoldIds));
  }

  /** Runs an audit, which must be clean. */
  public AuditCalls.Findings audit() {
    AuditCalls.Findings findings = unjudgedAudit();
    answers.audit(findings);
    return findings;
  }

  public AuditCalls.Findings unjudgedAudit() {
    long id = loop.random().nextLong();
    long deadline = loop.millis() + AUDIT_TIMEOUT_MS;
    while (loop.millis() < deadline) {
      switch (audit(id, AUDIT_WAIT_MS)) {
        case AuditCalls.Findings findings -> {
          return findings;
        }
        case AuditCalls.Failed failed -> throw new Unavailable(failed.reason());
        case AuditCalls.Running _ -> {}
      }
    }
    throw new Unavailable("the audit has not ended");
  }

  /** Starts or joins an audit, through any gateway. */
  public AuditCalls.Progress audit(long id, long waitMs) {
    return call(AUDIT_TIMEOUT_MS, database -> database.audit(id, waitMs));
  }

  /** Reads objects of one partition from one copy, past the gateways. */
  public void readCopy(String store, int partition, long[] ids) {
    Answers.Asked asked = answers.ask();
    long need = fleet.oracle().position();
    long at = fleet.oracle().lastCommit();
    StoreCalls.Read read = new StoreCalls.Read(partition, need, at, ids, Api.MAX_READ_BYTES);
    StoreCalls.ReadResult result = network.call(store, read, TIMEOUT_MS).await();
    if (result instanceof StoreCalls.TooOld
        && at < fleet.oracle().window().time().oldestSnapshot()) {
      throw new Unavailable("a late commit replaced the snapshot");
    }
    if (result instanceof StoreCalls.Lost lost) {
      throw new Unavailable(lost.problem());
    }
    answers.read(asked, ids, 0, new Api.Snapshot(at, ((StoreCalls.Found) result).objects()));
  }

  /** Asks one index copy for all referrers of an object, past the gateways. */
  public IndexCalls.Referrers referrersOnCopy(String collector, int partition, long id) {
    IndexCalls.Referrers page =
        network
            .call(
                collector,
                new IndexCalls.GetReferrers(partition, 0, id, 0, Api.MAX_REFERRERS),
                TIMEOUT_MS)
            .await();
    answers.referrers(id, 0, Api.MAX_REFERRERS, page);
    return page;
  }

  /** Makes the call again until its outcome is known. */
  public <T> T insist(Supplier<T> call) {
    return Retries.untilAnswered(loop, 50, call);
  }

  /** A call that the oracle does not hear of. */
  public <T> T unjudged(Function<Database, T> question) {
    return call(TIMEOUT_MS, question);
  }

  private <T> T call(long timeoutMs, Function<Database, T> question) {
    Node gateway = fleet.dice().among(fleet.nodes(Role.GATEWAY));
    if (!gateway.machine().isUp()) {
      throw new Unavailable(gateway + " is down");
    }
    Database database = fleet.dice().among(gateway.lanes());
    Promise<T> answer = new Promise<>();
    database
        .loop()
        .spawn(
            () -> {
              try {
                T result = question.apply(database);
                loop.execute(() -> answer.complete(result));
              } catch (Refusal refusal) {
                boolean open = refusal.code() == Refusal.Code.UNAVAILABLE;
                loop.execute(
                    () -> answer.fail(open ? new Unavailable(refusal.getMessage()) : refusal));
              }
            });
    if (!answer.doneWithin(timeoutMs)) {
      throw new Unavailable(gateway + " did not answer");
    }
    return answer.await();
  }
}
