package winnow.server.api;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.ledger.feed.ChangePage;
import winnow.model.HistoryId;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Member;
import winnow.model.ReferenceSet;
import winnow.model.Role;
import winnow.model.SweepLimit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.ActivityCalls;
import winnow.model.message.Api;
import winnow.model.message.AuditCalls;
import winnow.model.message.ExplainCalls;
import winnow.model.message.Heartbeat;
import winnow.model.message.IndexCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.model.message.TokenCalls;
import winnow.model.message.Upkeep;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** A database behind the server under test. It stores what it is given and checks no content. */
public final class ScriptedDatabase implements Database, Loop, AutoCloseable {
  static final HistoryId HISTORY = new HistoryId(1, 2);

  /** Those that came with reads and with calls for the feed. */
  final Queue<HistoryId> histories = new ConcurrentLinkedQueue<>();

  volatile HistoryId namedAs = HISTORY;
  final List<Api.Transaction> commits = new CopyOnWriteArrayList<>();
  final List<Order> orders = new CopyOnWriteArrayList<>();
  final List<String> authors = new CopyOnWriteArrayList<>();
  final AtomicInteger tokenQuestions = new AtomicInteger();
  volatile List<TokenCalls.Entry> tokens = List.of();
  volatile long tokensSuspendedBelow;
  volatile boolean cutOff;
  volatile long wallMs;
  final Map<Long, Long> auditsBeganMs = new ConcurrentHashMap<>();
  final Semaphore stalledCalls = new Semaphore(0);
  volatile List<ChangePage.Change> changes = List.of();
  volatile long changesTakeMs;
  volatile boolean waitsForChanges;
  volatile long auditsTakeMs;
  volatile Refusal refusal;
  volatile boolean storesAreDown;
  volatile boolean commitsAreRefused;
  public volatile ExplainCalls.Cursor nextPage = ExplainCalls.Cursor.END;
  public volatile List<ExplainCalls.Subtree> subtrees = List.of();
  public volatile Map<Long, ExplainCalls.Explanation> explanations = Map.of();
  public volatile IdSet oldest = new IdSet();
  public volatile List<ActivityCalls.Activity> log = List.of();
  public volatile long windowLeftMs;
  volatile Runnable beforeRead = () -> {};
  volatile Status status = status(0, true, "", List.of(), List.of());

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Map<Long, StoreCalls.Stored> objects = new HashMap<>();
  private final Map<String, Long> tids = new HashMap<>();
  private volatile Promise<Boolean> gate = Promise.of(true);
  private volatile Promise<Boolean> bodiesGate = Promise.of(true);
  private volatile Runnable afterRead = () -> {};
  private long nextId = Ids.FIRST;
  public long tid = 1;

  static Status status(
      long lagMs,
      boolean healthy,
      String pause,
      List<Status.Hold> holds,
      List<Status.Sweep> sweeps) {
    return status(lagMs, healthy, pause, false, "", holds, sweeps);
  }

  static Status withLateErasure(
      long lagMs, List<Status.Sweep> sweeps, long copiesKeepingVersions, long otherLagMs) {
    return withLateErasure(lagMs, sweeps, copiesKeepingVersions, otherLagMs, 0);
  }

  static Status withLateErasure(
      long lagMs,
      List<Status.Sweep> sweeps,
      long copiesKeepingVersions,
      long otherLagMs,
      long reclaimLagMs) {
    var member = new Member("store-2", Role.STORE, "127.0.0.1:2", "b");
    var keeping = new Heartbeat.Counter(Upkeep.COPIES_KEEPING_VERSIONS, copiesKeepingVersions);
    var figures = List.of(keeping, new Heartbeat.Counter(Upkeep.OTHER_ERASURE_LAG_MS, otherLagMs));
    var store = new Status.Node(member, true, false, 4, 4, 1 << 20, figures, new int[0]);
    return status(reclaimLagMs, lagMs, 0, true, "", false, "", List.of(), sweeps, store);
  }

  static Status withLateWindows(long delayMs) {
    return status(0, 0, delayMs, true, "", false, "", List.of(), List.of());
  }

  static Status status(
      long lagMs,
      boolean healthy,
      String pause,
      boolean windowsRestarted,
      String auditFindings,
      List<Status.Hold> holds,
      List<Status.Sweep> sweeps,
      Status.Node... others) {
    return status(
        lagMs, 0, 0, healthy, pause, windowsRestarted, auditFindings, holds, sweeps, others);
  }

  private static Status status(
      long lagMs,
      long erasureLagMs,
      long windowDelayMs,
      boolean healthy,
      String pause,
      boolean windowsRestarted,
      String auditFindings,
      List<Status.Hold> holds,
      List<Status.Sweep> sweeps,
      Status.Node... others) {
    Member member = new Member("store-1", Role.STORE, "127.0.0.1:1", "a");
    var counters = List.of(new Heartbeat.Counter("rows", 9));
    var store = new Status.Node(member, true, false, 4, 3, 1 << 20, counters, new int[0]);
    return new Status(
        7,
        6,
        5_000,
        0,
        lagMs,
        0,
        erasureLagMs,
        0,
        0,
        0,
        healthy,
        pause.isEmpty() ? List.of() : List.of(new Status.Pause(5, pause)),
        "",
        windowDelayMs,
        windowsRestarted,
        List.of(),
        3,
        4,
        SweepLimit.ofObjects(500),
        0,
        "ledger-1",
        Lists.asList(store, others),
        holds,
        sweeps,
        auditFindings,
        "",
        false,
        Status.Detached.NONE,
        Status.Backup.NONE,
        Status.Transactions.NONE,
        Status.Slowed.NONE,
        4,
        new Status.Resilience(
            List.of(), List.of(), List.of(), List.of(), List.of(), 0, List.of(), List.of()),
        Status.Standby.NONE);
  }

  /** Calls wait, until {@link #release}. */
  void stall() {
    gate = new Promise<>();
  }

  /** Only commits that carry a body wait, until {@link #releaseBodies}. */
  void stallBodies() {
    bodiesGate = new Promise<>();
  }

  /** Reads wait once they hold their objects, until {@link #releaseBodies}. */
  void stallReadBodies() {
    stallBodies();
    afterRead =
        () -> {
          stalledCalls.release();
          bodiesGate.await();
        };
  }

  void releaseBodies() {
    execute(() -> bodiesGate.complete(true));
  }

  void release() {
    execute(() -> gate.complete(true));
  }

  private void pause(long millis) {
    if (millis > 0) {
      Promise<Boolean> over = new Promise<>();
      CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> execute(() -> over.complete(true)));
      over.await();
    }
  }

  private void enter() {
    if (!gate.isDone()) {
      stalledCalls.release();
    }
    gate.await();
    if (refusal != null) {
      throw refusal;
    }
  }

  @Override
  public <T> Named<T> named(Supplier<T> repeatableCall, ToLongFunction<T> tid) {
    return new Named<>(repeatableCall.get(), namedAs);
  }

  @Override
  public long allocate(long count) {
    enter();
    nextId += count;
    return nextId - count;
  }

  @Override
  public Optional<Api.Snapshot> readWithin(long[] ids, long at, HistoryId history, long maxBytes) {
    Api.Snapshot found = versions(ids, at, history);
    long bytes =
        found.objects().stream().mapToLong(it -> Write.bytes(it.refs(), it.body().length)).sum();
    if (bytes > maxBytes) {
      return Optional.empty();
    }
    afterRead.run();
    return Optional.of(found);
  }

  @Override
  public Api.Snapshot versions(long[] ids, long at, HistoryId history) {
    histories.add(history);
    enter();
    beforeRead.run();
    if (storesAreDown && ids.length > 0) {
      throw new Refusal(Refusal.Code.UNAVAILABLE, "no store");
    }
    LongFunction<StoreCalls.Stored> absent =
        id -> new StoreCalls.Stored(id, StoreCalls.State.ABSENT, 0, new long[0], new byte[0]);
    List<StoreCalls.Stored> found =
        Arrays.stream(ids).mapToObj(id -> objects.getOrDefault(id, absent.apply(id))).toList();
    return new Api.Snapshot(at == 0 ? tid : at, found);
  }

  @Override
  public Named<ChangePage> changes(long after, HistoryId history, long limit, long waitMs) {
    histories.add(history);
    enter();
    pause(waitsForChanges && changes.isEmpty() ? waitMs : changesTakeMs);
    return new Named<>(new ChangePage(after, changes), HISTORY);
  }

  @Override
  public Optional<Api.Snapshot> fetchWithin(Api.Fetch fetch, long maxBytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Api.CommitList listCommits(long before, HistoryId history, long limit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Api.VersionList listVersions(long id, long before, HistoryId history, long limit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void checkDated(Api.Transaction transaction) {}

  @Override
  public long commit(Api.Transaction transaction) {
    commits.add(transaction);
    if (transaction.writes().stream().anyMatch(put -> put.body().length > 0)) {
      bodiesGate.await();
    }
    enter();
    if (commitsAreRefused) {
      throw new Refusal(Refusal.Code.UNAVAILABLE, "the stores are behind");
    }
    tids.put(transaction.requestId(), ++tid);
    for (Api.Put put : transaction.writes()) {
      objects.put(
          put.id(),
          new StoreCalls.Stored(put.id(), StoreCalls.State.PRESENT, tid, put.refs(), put.body()));
    }
    return tid;
  }

  @Override
  public Api.Vote prepare(Api.Transaction transaction, Api.Lease lease) {
    throw new UnsupportedOperationException("tested on a real cluster");
  }

  @Override
  public Api.Vote prepare(Api.Transaction own, long[] names, Api.Lease lease, PartsMemory room) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Api.Staged stage(Api.Transaction part, long leaseMs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long finish(String requestId, long recovery) {
    throw new UnsupportedOperationException("tested on a real cluster");
  }

  @Override
  public OptionalLong abort(String requestId) {
    throw new UnsupportedOperationException("tested on a real cluster");
  }

  @Override
  public void keep(long[] ids) {
    throw new UnsupportedOperationException("tested on a real cluster");
  }

  @Override
  public void refuseAsTooLarge(RequestKey key) {}

  @Override
  public OptionalLong committedAt(String requestId) {
    Long made = tids.get(requestId);
    return made == null ? OptionalLong.empty() : OptionalLong.of(made);
  }

  @Override
  public Order.Ticket backdatedTicket() {
    return new Order.Ticket(tid, tid);
  }

  @Override
  public RescueEvidence evidence() {
    throw new UnsupportedOperationException("tested on a cluster");
  }

  @Override
  public OptionalLong abort(String requestId, long after) {
    return committedAt(requestId);
  }

  @Override
  public long commitUnlessDropped(
      Api.Transaction transaction, ReferenceSet references, long since) {
    return commit(transaction);
  }

  @Override
  public long declare(boolean bodiesHoldIds) {
    return 0;
  }

  /** Echoes its arguments. */
  @Override
  public IndexCalls.Referrers referrers(long id, long from, long limit) {
    enter();
    return new IndexCalls.Referrers(tid, new long[] {id, from, limit});
  }

  @Override
  public ExplainCalls.Explanation explain(long id) {
    return explanations.getOrDefault(
        id,
        new ExplainCalls.Explanation(
            ExplainCalls.Fate.REACHABLE,
            new long[] {Ids.ROOT, id},
            ExplainCalls.Detachment.unknown(Ids.ROOT),
            0,
            0));
  }

  @Override
  public ExplainCalls.ApprovalEffect planApproval(long commit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ExplainCalls.Pending preview(ExplainCalls.Selection selection) {
    IdSet only = selection.only();
    var listed =
        subtrees.stream().filter(it -> only.isEmpty() || only.contains(it.mark())).toList();
    var totals =
        listed.stream()
            .map(it -> new ExplainCalls.Totals(1, it.objects(), it.bytes()))
            .reduce(ExplainCalls.Totals.NONE, ExplainCalls.Totals::plus);
    return new ExplainCalls.Pending(listed, true, totals, 7, nextPage, oldest);
  }

  @Override
  public long[] windowsLeftMs(long... tids) {
    long[] left = new long[tids.length];
    Arrays.fill(left, windowLeftMs);
    return left;
  }

  @Override
  public LedgerCalls.Age age(long tid) {
    return new LedgerCalls.Age(0, true);
  }

  @Override
  public long positionAgo(long ageMs) {
    return 0;
  }

  @Override
  public Status status() {
    enter();
    return status;
  }

  @Override
  public Order.Ticket newTicket() {
    return new Order.Ticket(tid, -7);
  }

  @Override
  public long order(Optional<Order.Ticket> ticket, Order order, String author) {
    orders.add(order);
    authors.add(author);
    return ticket.map(Order.Ticket::position).orElse(0L);
  }

  @Override
  public AuditCalls.Progress audit(long id, long waitMs) {
    long nowMs = System.currentTimeMillis();
    long elapsedMs = nowMs - auditsBeganMs.computeIfAbsent(id, _ -> nowMs);
    pause(Math.min(waitMs, auditsTakeMs - elapsedMs));
    return waitMs < auditsTakeMs - elapsedMs
        ? new AuditCalls.Running("marking from the root", elapsedMs + waitMs, 3, 1)
        : new AuditCalls.Findings(tid, 1, 1, 0, 0, 0, 0, List.of());
  }

  @Override
  public Loop loop() {
    return this;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public long nanos() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long wallMicros() {
    throw new UnsupportedOperationException();
  }

  @Override
  public RandomGenerator random() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Timer after(long millis, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  @Override
  public TokenCalls.Changes tokenChanges(long after) {
    tokenQuestions.incrementAndGet();
    if (cutOff) {
      throw new Refusal(Refusal.Code.UNAVAILABLE, "no leader");
    }
    List<TokenCalls.Entry> all = tokens;
    List<TokenCalls.Entry> newer = all.stream().filter(it -> it.changedAt() > after).toList();
    return new TokenCalls.Changes(
        newer.subList(0, Math.min(2, newer.size())),
        newer.size() > 2,
        all.stream().mapToLong(TokenCalls.Entry::checksum).sum(),
        wallMs,
        tokensSuspendedBelow);
  }

  @Override
  public ActivityCalls.Found activity(ActivityCalls.Search search) {
    var found = logged(it -> it.tid() < search.before() && search.filter().matches(it));
    if (found.size() <= search.limit()) {
      return new ActivityCalls.Found(found, 0, tid);
    }
    var first = found.subList(0, search.limit());
    return new ActivityCalls.Found(first, first.getLast().activity().tid(), tid);
  }

  @Override
  public List<ActivityCalls.Noted> activity(IdSet tids) {
    return logged(it -> tids.contains(it.tid()));
  }

  private List<ActivityCalls.Noted> logged(Predicate<ActivityCalls.Activity> wanted) {
    return log.stream().filter(wanted).map(it -> new ActivityCalls.Noted(it, new byte[0])).toList();
  }
}
