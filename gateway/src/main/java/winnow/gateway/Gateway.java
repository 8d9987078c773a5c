package winnow.gateway;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import winnow.gateway.commit.Commits;
import winnow.gateway.commit.KnownHeads;
import winnow.gateway.commit.Parts;
import winnow.gateway.commit.Purpose;
import winnow.gateway.commit.ReplacedRefs;
import winnow.gateway.read.Fetches;
import winnow.gateway.read.SnapshotReads;
import winnow.ledger.CommitCalls;
import winnow.ledger.feed.ChangePage;
import winnow.ledger.feed.FeedTuning;
import winnow.model.HistoryId;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.Topology;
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
import winnow.model.message.UndoCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** The public interface on one loop. It holds no state that matters, so any gateway will do. */
public final class Gateway implements Database {

  private final Loop loop;
  private final Cluster cluster;
  private final SnapshotReads reads;
  private final Fetches fetches;
  private final Commits commits;
  private final CommitLatency latency;
  private final Parts parts;
  private final ChangeFeed feed;
  private final OrderForwarder orders;
  private final CollectorQuestions collectors;
  private final RescueEvidence evidence;
  private final WindowLists lists;

  public Gateway(
      Loop loop,
      Network network,
      Cluster cluster,
      RecentReadCache sightings,
      ObjectCache cache,
      ReplacedRefs replacedRefs,
      GatewayTuning tuning,
      FeedTuning feedTuning,
      CommitLatency latency,
      DoubleSupplier machineLoad) {
    this.latency = latency;
    this.loop = loop;
    this.cluster = cluster;
    NewestPosition newestPosition =
        new NewestPosition(loop, new TermPoll(loop, network, cluster, cache), tuning, machineLoad);
    reads = new SnapshotReads(loop, cluster, newestPosition, sightings, cache, tuning);
    fetches = new Fetches(loop, cluster, newestPosition, reads);
    StallWatch stalls = new StallWatch(loop);
    commits =
        new Commits(
            loop,
            cluster,
            newestPosition,
            new KnownHeads(cluster, newestPosition, sightings, cache, tuning),
            replacedRefs,
            stalls,
            reads,
            tuning);

    parts = new Parts(loop, cluster, commits);
    feed = new ChangeFeed(loop, cluster, newestPosition::ask, feedTuning);
    orders = new OrderForwarder(loop, cluster, stalls);
    evidence = new RescueEvidence(loop, cluster, newestPosition);
    lists = new WindowLists(cluster, newestPosition);
    collectors = new CollectorQuestions(loop, network, cluster, newestPosition);
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public <T> Named<T> named(Supplier<T> repeatableCall, ToLongFunction<T> tid) {
    return refusing(
        () -> {
          while (true) {
            long term = cluster.topology().term();
            T answer = repeatableCall.get();
            Topology topology = cluster.topology();
            if (topology.term() == term) {
              return new Named<>(answer, topology.historyOf(tid.applyAsLong(answer)));
            }
          }
        });
  }

  @Override
  public long allocate(long count) {
    RequestChecks.checkAllocation(count);
    return refusing(() -> cluster.askLedger(new CommitCalls.Allocate(count)).first());
  }

  @Override
  public Optional<Api.Snapshot> readWithin(long[] ids, long at, HistoryId history, long maxBytes) {
    return refusing(() -> reads.readWithin(ids, at, history, maxBytes, true));
  }

  @Override
  public Api.Snapshot versions(long[] ids, long at, HistoryId history) {
    return refusing(() -> reads.readWithin(ids, at, history, Api.MAX_READ_BYTES, false))
        .orElseThrow();
  }

  @Override
  public Named<ChangePage> changes(long after, HistoryId history, long limit, long waitMs) {
    RequestChecks.checkChanges(after, limit, waitMs);
    long endMs = loop.millis() + waitMs;
    return named(
        () -> {
          long leftMs = Math.clamp(endMs - loop.millis(), Math.min(1, waitMs), waitMs);
          return feed.after(after, history, (int) limit, leftMs);
        },
        ChangePage::through);
  }

  @Override
  public Optional<Api.Snapshot> fetchWithin(Api.Fetch fetch, long maxBytes) {
    return refusing(() -> fetches.fetchWithin(fetch, maxBytes));
  }

  @Override
  public Api.CommitList listCommits(long before, HistoryId history, long limit) {
    return refusing(() -> lists.commits(before, history, limit));
  }

  @Override
  public Api.VersionList listVersions(long id, long before, HistoryId history, long limit) {
    return refusing(() -> lists.versions(id, before, history, limit));
  }

  @Override
  public void checkDated(Api.Transaction transaction) {
    refusing(
        () -> {
          commits.checkDated(transaction);
          return transaction;
        });
  }

  @Override
  public long commit(Api.Transaction transaction) {
    long began = loop.nanos();
    long tid = refusing(() -> commits.commit(transaction, new Purpose.Commit()));
    latency.took(loop.nanos() - began);
    return tid;
  }

  @Override
  public Api.Vote prepare(Api.Transaction transaction, Api.Lease lease) {
    return refusing(() -> commits.prepare(transaction, lease));
  }

  @Override
  public Api.Vote prepare(Api.Transaction own, long[] names, Api.Lease lease, PartsMemory room) {
    return refusing(() -> parts.prepare(own, names, lease, room));
  }

  @Override
  public Api.Staged stage(Api.Transaction part, long leaseMs) {
    return refusing(() -> parts.stage(part, leaseMs));
  }

  @Override
  public void keep(long[] ids) {
    refusing(
        () -> {
          commits.keep(ids);
          return true;
        });
  }

  @Override
  public long finish(String requestId, long recovery) {
    return refusing(() -> commits.finish(requestId, recovery));
  }

  @Override
  public OptionalLong abort(String requestId) {
    return refusing(() -> commits.abort(requestId));
  }

  @Override
  public OptionalLong abort(String requestId, long after) {
    return refusing(() -> commits.abort(requestId, after));
  }

  @Override
  public void refuseAsTooLarge(RequestKey key) {
    refusing(
        () -> {
          commits.refuseAsTooLarge(key);
          return true;
        });
  }

  @Override
  public OptionalLong committedAt(String requestId) {
    return refusing(() -> commits.committedAt(requestId));
  }

  @Override
  public IndexCalls.Referrers referrers(long id, long from, long limit) {
    RequestChecks.checkReferrers(id, from, limit);
    return refusing(() -> collectors.referrers(id, from, (int) limit));
  }

  @Override
  public ExplainCalls.Explanation explain(long id) {
    return refusing(() -> collectors.explain(id));
  }

  @Override
  public ExplainCalls.Pending preview(ExplainCalls.Selection selection) {
    return refusing(() -> collectors.preview(selection));
  }

  @Override
  public ExplainCalls.ApprovalEffect planApproval(long commit) {
    return refusing(() -> collectors.planApproval(commit));
  }

  @Override
  public long[] windowsLeftMs(long... tids) {
    return refusing(() -> cluster.askLedger(new LedgerCalls.GetWindows(tids)).leftMs());
  }

  @Override
  public LedgerCalls.Age age(long tid) {
    return refusing(() -> cluster.askLedger(new LedgerCalls.GetAge(tid)));
  }

  @Override
  public long positionAgo(long ageMs) {
    return refusing(
        () -> {
          long nowMs = cluster.askLedger(LedgerCalls.GetMoment.NOW).clockMs();
          return cluster.askLedger(new LedgerCalls.GetMoment(nowMs - ageMs)).position();
        });
  }

  @Override
  public Status status() {
    return refusing(() -> cluster.askLedger(new Status.Get()));
  }

  @Override
  public Order.Ticket newTicket() {
    return refusing(orders::newTicket);
  }

  @Override
  public long order(Optional<Order.Ticket> ticket, Order order, String author) {
    return refusing(() -> orders.give(ticket, order, author));
  }

  @Override
  public TokenCalls.Changes tokenChanges(long after) {
    return refusing(() -> cluster.askLedger(new TokenCalls.GetChanges(after)));
  }

  @Override
  public ActivityCalls.Found activity(ActivityCalls.Search search) {
    return refusing(() -> cluster.askLedger(search));
  }

  @Override
  public List<ActivityCalls.Noted> activity(IdSet tids) {
    return refusing(
        () ->
            tids.isEmpty() ? List.of() : cluster.askLedger(new ActivityCalls.Look(tids)).entries());
  }

  @Override
  public Order.Ticket backdatedTicket() {
    return refusing(orders::backdatedTicket);
  }

  @Override
  public RescueEvidence evidence() {
    return evidence;
  }

  @Override
  public long commitUnlessDropped(
      Api.Transaction transaction, ReferenceSet references, long since) {
    return refusing(() -> commits.commit(transaction, new Purpose.Relink(references, since)));
  }

  @Override
  public long declare(boolean bodiesHoldIds) {
    return refusing(
        () -> cluster.askLedger(new UndoCalls.Declare(bodiesHoldIds)).bodiesHoldIdsAt());
  }

  @Override
  public AuditCalls.Progress audit(long id, long waitMs) {
    return refusing(() -> collectors.audit(id, waitMs));
  }

  static <T> T refusing(Supplier<T> call) {
    try {
      return call.get();
    } catch (Unavailable e) {
      throw new Refusal(Refusal.Code.UNAVAILABLE, e.getMessage());
    }
  }
}
