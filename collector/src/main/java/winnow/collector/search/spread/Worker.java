package winnow.collector.search.spread;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.search.Inbox;
import winnow.collector.search.SearchCalls;
import winnow.collector.search.SearchCalls.Followed;
import winnow.collector.search.chain.ChainSampler;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/**
 * Walks some partitions of one node for one flood, and keeps their marks. It needs the coordinator
 * only to be told that the flood is still wanted.
 */
final class Worker {
  /**
   * Without a coordinator it walks for this fraction of the time that it keeps its marks. Another
   * worker may have met an anchor meanwhile, and then the flood is running through the live graph.
   */
  private static final int WALK_DIVISOR = 8;

  /**
   * It lets work gather until it has this fraction of the busiest worker's. The flood cannot end
   * before that one does, and a small step reads as many blocks and sends as many batches as a
   * large one.
   */
  private static final int GATHER_DIVISOR = 2;

  /** For how long it believes what a poll said of the other workers. */
  private static final long NEWS_MS = 1_000;

  /** With plenty to do, it goes on for this long for each batch that it last sent. */
  private static final long MS_A_BATCH = 4;

  /**
   * A read that is given up costs all its marks, so it pauses for 13 s in all before it does that.
   */
  private static final Retries OWN_COPIES =
      new Retries(
          9, _ -> IndexClient.BACKGROUND_TIMEOUT_MS, tries -> SpreadCalls.RETRY_MS << (tries - 1));

  private final Replica replica;
  private final CollectorTuning limits;
  private final long id;

  /** The objects that are known to be dead, or else its share of the fence. */
  private final IdSet given;

  private final boolean isFenced;
  private final EdgePacker edges;
  private final Outbox outbox;
  private final Map<Integer, Inbox> inboxes = new TreeMap<>();

  /** Visited, looked at, or waiting in an inbox. */
  private final IdSet seen = new IdSet();

  private final IdSet visited = new IdSet();
  private final IdSet spared = new IdSet();
  private final IdSet aside = new IdSet();
  private final IdSet presumed = new IdSet();
  private final LongArrayList shared = new LongArrayList();
  private List<Followed> halted = List.of();
  private @Nullable Plan plan;
  private @Nullable ChainSampler survey;
  private String address = "";
  private int[] partitions = {};
  private long polledAtMs;
  private long due = Long.MAX_VALUE;
  private long changes;
  private long depth;
  private long mostWaiting;
  private long visiting;

  /** Ids that it has asked about, whether or not they turned out to be visited. */
  private long taken;

  /** It does not pause before it has taken so many: all that waited when it last began. */
  private long passEndsAt;

  private long busyMs;
  private OptionalLong stepBeganMs = OptionalLong.empty();

  private boolean resting = true;
  private boolean walking;
  private boolean surveying;
  private boolean broken;
  private boolean cutShort;

  Worker(Replica replica, CollectorTuning limits, long id, IdSet given, boolean isFenced) {
    this.replica = replica;
    this.limits = limits;
    this.id = id;
    this.given = given;
    this.isFenced = isFenced;
    if (isFenced) {
      given.byPartition(replica.partitions()).forEach((to, share) -> inbox(to).fence(share));
    }
    edges =
        new EdgePacker(replica.partitions(), limits.inlineLinks(), limits.spreading().batchIds());
    outbox = new Outbox(replica, limits, this::isActive);
    polledAtMs = replica.loop().millis();
  }

  /** Whether a walk has failed, or nobody has asked for its marks for too long. */
  boolean isOver() {
    return broken || replica.loop().millis() - polledAtMs > limits.spreading().marksMs();
  }

  /** Its plan, if that has this name and no other sweep of the asking run is using it. */
  Optional<Plan> offer(Plan.Name name, long run) {
    return Optional.ofNullable(plan)
        .filter(own -> own.name().equals(name) && halted.isEmpty())
        .filter(own -> own.walker().run() != run || resting);
  }

  SpreadCalls.Report poll(SpreadCalls.Poll poll) {
    poll.plan().stream()
        .filter(newer -> plan == null || newer.version() > plan.version())
        .forEach(this::obey);
    Plan current = Objects.requireNonNull(plan);
    polledAtMs = replica.loop().millis();
    resting = false;
    mostWaiting = poll.mostWaiting();
    cutShort |= poll.cutShort();
    if (!walking) {
      flush();
    }
    wake();
    if (poll.surveys()) {
      wakeSurvey();
    }
    return new SpreadCalls.Report(
        current.walker().sweep(),
        current.version(),
        changes,
        !walking && edges.isEmpty() && !hasWork() && outbox.isIdle(),
        visited.size(),
        waiting() + visiting,
        depth,
        effort(),
        current.name().along().followsSupports() ? bytes() : 0,
        outbox.unreachable(),
        halted,
        survey == null ? ChainSampler.News.none() : survey.takeNews());
  }

  void receive(SpreadCalls.Deliver batch) {
    aside.addAll(batch.aside());
    IdSet leads = admitted(batch.leads().without(visited));
    IdSet ids = admitted(batch.ids().without(seen));
    if (leads.isEmpty() && ids.isEmpty() && batch.edges().isEmpty()) {
      return;
    }
    batch.edges().forEach(some -> inbox(some.partition()).add(some));
    seen.addAll(leads);
    seen.addAll(ids);
    leads.byPartition(replica.partitions()).forEach((to, share) -> inbox(to).addLeads(share));
    ids.byPartition(replica.partitions()).forEach((to, share) -> inbox(to).add(share));
    depth = Math.max(depth, batch.depth() + 1);
    changes++;
    wake();
  }

  SpreadCalls.Page fetch(SpreadCalls.Fetch request) {
    polledAtMs = replica.loop().millis();
    if (request.part() == SpreadCalls.Part.ASIDE && request.from() == 0) {
      aside.removeAll(visited);
    }
    if (request.part() == SpreadCalls.Part.SPARED && request.from() == 0) {
      spared.addAll(edges.hubs());
    }
    IdSet whole =
        switch (request.part()) {
          case VISITED -> visited;
          case SPARED -> spared;
          case ASIDE -> aside;
          case PRESUMED -> presumed;
        };
    IdSet page = whole.slice(request.from(), limits.spreading().batchIds(), Integer.MAX_VALUE);
    boolean first = request.part() == SpreadCalls.Part.VISITED && request.from() == 0;
    long[] pairs = first ? shared.toLongArray() : new long[0];
    return new SpreadCalls.Page(
        changes, page, page.isEmpty() || page.last() == whole.last(), pairs, due);
  }

  boolean serves(long sweep) {
    return plan == null || plan.walker().sweep() == sweep;
  }

  void rest() {
    resting = true;
  }

  private void obey(Plan newer) {
    plan = newer;
    newer.workers().stream()
        .filter(worker -> worker.id() == id)
        .forEach(
            worker -> {
              address = worker.address();
              partitions = worker.partitions();
            });
    outbox.follow(newer);
    changes++;
  }

  private IdSet admitted(IdSet ids) {
    if (isFenced) {
      return ids.and(given);
    }
    presumed.addAll(ids.and(given));
    return ids.without(given);
  }

  private int flush() {
    outbox.add(edges.pack());
    return outbox.flush(depth);
  }

  private Inbox inbox(int partition) {
    return inboxes.computeIfAbsent(partition, _ -> new Inbox(partition));
  }

  private boolean hasWork() {
    return inboxes.values().stream().anyMatch(inbox -> !inbox.isEmpty());
  }

  private long waiting() {
    return inboxes.values().stream().mapToLong(Inbox::size).sum();
  }

  private boolean hasEnoughForAStep() {
    boolean informed = replica.loop().millis() - polledAtMs < NEWS_MS;
    long enough = Math.min(mostWaiting / GATHER_DIVISOR, 2L * limits.followRows());
    return waiting() > (informed && taken >= passEndsAt ? enough : 0);
  }

  private boolean isActive() {
    long unpolledMs = replica.loop().millis() - polledAtMs;
    return !resting
        && halted.isEmpty()
        && !broken
        && unpolledMs <= limits.spreading().marksMs() / WALK_DIVISOR;
  }

  private void wake() {
    if (!walking && isActive() && hasEnoughForAStep()) {
      walking = true;
      replica.loop().spawn(this::walk);
    }
  }

  private void walk() {
    try {
      for (long flushAtMs = 0; isActive() && hasEnoughForAStep(); ) {
        step(Objects.requireNonNull(plan));
        boolean plenty = waiting() >= limits.spreading().orderedIds() && hasEnoughForAStep();
        if (plenty && replica.loop().millis() < flushAtMs) {
          continue;
        }
        int messages = flush();
        flushAtMs = replica.loop().millis() + MS_A_BATCH * messages;
        if (messages > 2 && !plenty) {
          // Otherwise each small batch that arrives would cause a smaller one to every worker.
          replica.loop().sleep(messages / 2);
        }
      }
    } catch (Unavailable e) {
      broken = true;
    }
    walking = false;
  }

  private void wakeSurvey() {
    if (survey == null) {
      survey = new ChainSampler(replica, limits, partitions);
    }
    ChainSampler own = survey;
    if (!surveying && !own.isDone()) {
      surveying = true;
      replica.loop().fork(() -> survey(own)).whenDone(() -> surveying = false);
    }
  }

  /** If it fails, the next poll starts it again. */
  private boolean survey(ChainSampler own) {
    while (isActive() && !own.isDone()) {
      Plan current = Objects.requireNonNull(plan);
      own.advance(
          new ChainSampler.Terms(
              current.view(), current.name().along(), outbox::addressOf, current.workers().size()));
    }
    return true;
  }

  private void step(Plan current) {
    if (cutShort) {
      inboxes.values().forEach(inbox -> spared.addAll(inbox.drain()));
      return;
    }
    int budget =
        current.name().along().isOfAFall()
            ? limits.followRows()
            : Inbox.budget(Math.max(visited.size(), taken), inboxes.size(), limits);
    List<Inbox> asked = inboxes.values().stream().filter(inbox -> !inbox.isEmpty()).toList();
    List<Promise<Followed>> replies = new ArrayList<>();
    long before = waiting();
    stepBeganMs = OptionalLong.of(replica.loop().millis());
    for (Inbox inbox : asked) {
      var request = inbox.take(current.view(), current.walker(), current.name().along(), budget);
      replies.add(replica.loop().fork(() -> OWN_COPIES.ask(replica.network(), address, request)));
    }
    visiting = before - waiting();
    passEndsAt = taken < passEndsAt ? passEndsAt : taken + before;
    taken += visiting;
    for (int i = 0; i < asked.size(); i++) {
      Followed reply = replies.get(i).await();
      asked.get(i).answered(reply);
      absorb(reply, current);
      replica.loop().giveWay();
    }
    visiting = 0;
    busyMs = effort().busyMs();
    stepBeganMs = OptionalLong.empty();
  }

  /** The partitions' trails hold what it has visited once more. */
  private long bytes() {
    return outbox.bytes() + seen.bytes() + 2 * visited.bytes() + aside.bytes() + spared.bytes();
  }

  private Effort effort() {
    long now = replica.loop().millis();
    return new Effort(Math.max(visited.size(), taken), busyMs + now - stepBeganMs.orElse(now));
  }

  private void absorb(Followed reply, Plan current) {
    visited.addAll(reply.visited());
    seen.addAll(reply.visited());
    spared.addAll(reply.spared());
    due = Math.min(due, reply.due());
    if (current.name().along().followsSupports()) {
      edges.add(reply.pairs());
    } else if (shared.size() < 2 * Math.ceilDiv(limits.mostShared(), current.workers().size())) {
      shared.addElements(shared.size(), reply.pairs());
    }
    if (reply.halt() == SearchCalls.Halt.NONE) {
      outbox.add(reply.leads(), reply.next(), reply.aside());
      if (survey != null) {
        outbox.add(new IdSet(), survey.onVisit(reply.visited()).without(visited), new IdSet());
      }
    } else {
      halted = List.of(reply.haltedAfter(new IdSet()));
    }
  }
}
