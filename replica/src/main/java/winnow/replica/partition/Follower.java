package winnow.replica.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.model.Position;
import winnow.model.Role;
import winnow.replica.stream.StreamCalls;
import winnow.replica.stream.StreamCalls.Records;
import winnow.replica.stream.Upstream;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Pulls the log for several of a lane's copies at once.
 *
 * <p>With no reader waiting it lingers between pulls, and is woken only by its own records. When
 * requests for recent positions come close together, each buys a few eager pulls. So a busy store
 * has the newest position before it is asked, while the messages still follow the requests and not
 * the size of the fleet.
 */
final class Follower<S> {
  private static final long LINGER_MS = 25;

  /**
   * A pull costs every copy a step, however little it brings. So they begin this far apart, unless
   * that would hold up a store's readers. See journal/stream-pulls.md.
   */
  private static final long LAZY_PERIOD_MS = 100;

  /** A store applies a longer answer for so long that its readers notice. */
  private static final long SHORT_ANSWER_BYTES = 32 << 10;

  private static final long BUSY_GAP_NANOS = 3_000_000;
  private static final int PULLS_BOUGHT = 2;
  private static final int MOST_PULLS_IN_HAND = 8;

  /** Copies further than this behind the others wait, so that they hold nobody back. */
  private static final long GROUP_SPAN_MS = 30_000;

  private final Loop loop;
  private final Role role;
  private final Upstream upstream;
  private final Consumer<LocalReplica<S>> afterApply;
  private final List<LocalReplica<S>> replicas = new ArrayList<>();
  private Promise<Boolean> roused = new Promise<>();
  private int eagerPulls;
  private long lingerMs = LINGER_MS;
  private boolean wasCutShort;
  private boolean isApplying;
  private long applyingSinceMs;
  private long lastApplyMs;
  private long recent;
  private long demandedAt;
  private long demandGapNanos = BUSY_GAP_NANOS;

  Follower(Loop loop, Role role, Upstream upstream, Consumer<LocalReplica<S>> afterApply) {
    this.loop = loop;
    this.role = role;
    this.upstream = upstream;
    this.afterApply = afterApply;
    this.demandedAt = loop.nanos();
    loop.spawn(this::run);
  }

  void add(LocalReplica<S> replica) {
    replicas.add(replica);
    rouse();
  }

  void remove(LocalReplica<S> replica) {
    replicas.remove(replica);
  }

  Stream<LocalReplica<S>> replicas() {
    return replicas.stream();
  }

  Optional<int[]> written(Position asker, long after, long through) {
    return upstream.written(new StreamCalls.GetWritten(role, asker, after, through));
  }

  /**
   * A collector's searches share its loop, and can make it slow to apply answers long before one is
   * cut short.
   */
  boolean isBehind() {
    long tookMs = Math.max(lastApplyMs, isApplying ? loop.millis() - applyingSinceMs : 0);
    return upstream.isBehind() || (role == Role.COLLECTOR && tookMs > Upstream.BEHIND_MS);
  }

  /** Someone asked for a position, and perhaps has to wait for it. */
  void noteDemand(long tid, boolean waits) {
    if (tid > recent) {
      long now = loop.nanos();
      demandGapNanos += (Math.min(now - demandedAt, 8 * BUSY_GAP_NANOS) - demandGapNanos) / 8;
      demandedAt = now;
      if (demandGapNanos < BUSY_GAP_NANOS) {
        eagerPulls = Math.min(eagerPulls + PULLS_BOUGHT, MOST_PULLS_IN_HAND);
      }
    }
    if (waits) {
      rouse();
    }
  }

  private void rouse() {
    roused.complete(true);
    upstream.hurry();
  }

  private void run() {
    while (true) {
      roused = new Promise<>();
      if (replicas.isEmpty()) {
        roused.await();
      } else if (!isEager() && !wasCutShort) {
        roused.doneWithin(lingerMs);
      }
      replicas.removeIf(LocalReplica::isStopped);
      if (!replicas.isEmpty()) {
        pull(foremost());
      }
    }
  }

  private boolean isEager() {
    if (eagerPulls > 0 || upstream.isBehind()) {
      return true;
    }
    return replicas.stream().anyMatch(replica -> replica.isAwaited() || !replica.hasCaughtUpOnce());
  }

  private List<LocalReplica<S>> foremost() {
    long newest = 0;
    for (LocalReplica<S> replica : replicas) {
      newest = Math.max(newest, replica.time().clockMs());
    }
    List<LocalReplica<S>> group = new ArrayList<>(replicas.size());
    for (LocalReplica<S> replica : replicas) {
      if (replica.hasCaughtUpOnce() || replica.time().clockMs() >= newest - GROUP_SPAN_MS) {
        group.add(replica);
      }
    }
    return group;
  }

  private void pull(List<LocalReplica<S>> group) {
    int[] partitions = new int[group.size()];
    List<Position> positions = new ArrayList<>(group.size());
    for (int i = 0; i < partitions.length; i++) {
      partitions[i] = group.get(i).partition();
      positions.add(group.get(i).place());
    }
    boolean eager = isEager();
    eagerPulls = Math.max(0, eagerPulls - 1);
    long askedMs = loop.millis();
    wasCutShort = false;
    switch (upstream.pull(role, eager, partitions, positions)) {
      case Records records -> {
        recent = positions.getFirst().tid();
        isApplying = true;
        applyingSinceMs = loop.millis();
        apply(records, group);
        lastApplyMs = loop.millis() - applyingSinceMs;
        isApplying = false;
        wasCutShort = records.through() < records.head();
        boolean mayBeLazy = role != Role.STORE || (!roused.isDone() && isShort(records));
        lingerMs = Math.max(LINGER_MS, mayBeLazy ? askedMs + LAZY_PERIOD_MS - loop.millis() : 0);
      }
      case StreamCalls.Gone(long position) ->
          stop(group, position, LocalReplica.Stop.BEHIND_THE_LOG);
      case StreamCalls.Diverged(long position) -> stop(group, position, LocalReplica.Stop.DIVERGED);
    }
  }

  private static boolean isShort(Records records) {
    return records.pieces().stream().mapToLong(it -> it.bytes().length).sum() <= SHORT_ANSWER_BYTES;
  }

  private void apply(Records records, List<LocalReplica<S>> group) {
    List<Promise<Boolean>> reads = group.stream().map(it -> it.readAheadFor(records)).toList();
    long sliceEnd = loop.millis() + 1;
    for (int i = 0; i < group.size(); i++) {
      LocalReplica<S> replica = group.get(i);
      reads.get(i).await();
      replica.apply(records, upstream.isBehind());
      afterApply.accept(replica);
      if (loop.millis() > sliceEnd) {
        loop.giveWay();
        sliceEnd = loop.millis() + 1;
      }
    }
  }

  private void stop(List<LocalReplica<S>> group, long position, LocalReplica.Stop reason) {
    for (LocalReplica<S> replica : group) {
      if (replica.position() == position) {
        replica.stop(reason);
      }
    }
  }
}
