package winnow.store.freeing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.pacing.DiskWork;
import winnow.replica.pacing.Slice;
import winnow.runtime.AscendingLookups;
import winnow.runtime.Gauge;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.objects.Body;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.segments.Ranges;

/** Keeps a {@link Plan} for each large set, from its Close until its space is back. */
public final class FreeingPlanner {
  private static final long SPARES_POLL_MS = 1_000;
  private static final int IDS_A_MS_OF_REST = 10;
  private static final int SLACK_FACTOR = 6;
  private static final long QUARTER_SHARE_MS = 360_000;
  private static final String PLAN_BYTES = "store_plan_bytes";

  /**
   * For about so long after a set is freed, the removal of its rows slows commits. If everyday
   * deaths gave way for that, they would pile up and take back a part of the set's space.
   */
  private static final long PURGING_MS = 120_000;

  private final Replica replica;
  private final Contents contents;
  private final StoreTuning tuning;
  private final List<Plan> plans = new ArrayList<>();
  private final Wakeup wakeup = new Wakeup();

  /** The {@link Plan#headersToLeave} of freed plans, until the purge comes to them. */
  private final IdSet erased = new IdSet();

  private final Gauge memory;
  private long lastFreedDueMs;
  private long restEndsMs;

  public FreeingPlanner(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning();
    memory = new Gauge(replica.counters(), PLAN_BYTES);
  }

  public void start() {
    replica.reclaimed().openSets().stream()
        .filter(set -> set.close().isPresent())
        .forEach(this::consider);
    replica.loop().repeat(0, this::turn);
  }

  /** Takes a set that can only shrink. */
  public void consider(OpenSet set) {
    if (planOf(set).isEmpty() && set.members() >= tuning.planning().leastIds()) {
      plans.add(new Plan(set, replica.time().clockMs(), tuning.planning().readyPercent()));
      wakeup.signal();
    }
  }

  public void ended(OpenSet set) {
    if (set.executedAt() == 0) {
      planOf(set).ifPresent(plans::remove);
    } else {
      consider(set);
      planOf(set).ifPresent(this::executed);
    }
  }

  /** The set's space is back. The node's other partitions may need a little longer for theirs. */
  void freed(Plan plan) {
    plans.remove(plan);
    erased.addAll(plan.headersToLeave().without(plan.set().spared()));
    lastFreedDueMs = plan.dueMs();
    restEndsMs =
        replica.time().clockMs()
            + Math.min(tuning.planning().longestRestMs(), plan.set().members() / IDS_A_MS_OF_REST);
  }

  /** Those of the ids whose bodies are gone, and whose headers are in no hurry. */
  IdSet erasedAmong(IdSet ids) {
    return ids.and(erased);
  }

  void purged(IdSet ids) {
    erased.removeAll(ids);
    plans.forEach(plan -> plan.headersToLeave().removeAll(ids));
  }

  /** The most urgent first. */
  List<Plan> plans() {
    return plans.stream().sorted(Comparator.comparingLong(Plan::dueMs)).toList();
  }

  /** Whether the headers of what was reclaimed at this time should wait for a plan. */
  boolean isFreeing(long clockMs) {
    return plans.stream().anyMatch(plan -> plan.isExecuted() && plan.dueMs() <= clockMs)
        || (lastFreedDueMs <= clockMs && replica.time().clockMs() < restEndsMs);
  }

  /** Whether the space of what was reclaimed at this time is likely to be back. */
  boolean hasFreed(long clockMs) {
    return lastFreedDueMs != 0 && lastFreedDueMs <= clockMs;
  }

  /** The class of the cleaner's visits that are not for a plan. */
  DiskWork workOfOthers(long clockMs) {
    if (plans.stream().anyMatch(plan -> plan.needsTheWayClear(clockMs))) {
      return DiskWork.BRIEF;
    }
    boolean isPurging = lastFreedDueMs != 0 && clockMs - lastFreedDueMs < PURGING_MS;
    return isPurging ? DiskWork.AWAITED : DiskWork.ROUTINE;
  }

  /** What any plan has found in a region. */
  Ranges doomed(long region) {
    Ranges.Builder all = new Ranges.Builder();
    plans.forEach(plan -> all.add(plan.doomed(region)));
    return all.build();
  }

  private Optional<Plan> planOf(OpenSet set) {
    return plans.stream().filter(plan -> plan.set().equals(set)).findAny();
  }

  private void executed(Plan plan) {
    plan.executedAt(replica.time().clockMs());
    wakeup.signal();
    contents.cleaner().signal();
  }

  /** Takes this copy out of the node's figures. */
  void close() {
    memory.show(0);
  }

  /** Whether final maps may take more. They leave half for the plans of other sets. */
  boolean hasMemoryToSpare() {
    return !takesOver(replica.tuning(PlanMemory.STANDARD).bytes() / 2);
  }

  private boolean takesOver(long bytes) {
    showMemory();
    return replica.counters().get(PLAN_BYTES).sum() > bytes;
  }

  private void showMemory() {
    memory.show(plans.stream().mapToLong(Plan::memoryBytes).sum());
  }

  /** The purge frees a set that has no plan, though more slowly. */
  private void giveUpPlansThatDoNotFit() {
    if (takesOver(replica.tuning(PlanMemory.STANDARD).bytes())) {
      plans.removeIf(plan -> !plan.hasFoundAll());
      showMemory();
    }
  }

  private void turn() {
    giveUpPlansThatDoNotFit();
    Plan plan =
        plans().stream()
            // A set that was open when this copy stopped may have been given up since.
            .filter(it -> it.isExecuted() || replica.hasCaughtUpOnce())
            .filter(it -> !it.hasFoundAll() || !it.hasExcludedAll())
            .findFirst()
            .orElse(null);
    if (plan == null && plans.isEmpty()) {
      wakeup.await();
    } else if (plan == null) {
      wakeup.awaitAtMost(SPARES_POLL_MS);
    } else {
      if (plan.hasFoundAll()) {
        excludeSome(plan);
      } else {
        findSome(plan);
      }
      if (plan.hasFoundAll()) {
        contents.cleaner().signal();
      }
    }
  }

  /** An id that is spared after this look-up is excluded later. */
  private void findSome(Plan plan) {
    IdSet step = plan.unfound(tuning.planning().idsAStep());
    long[] ids = step.toArray();
    RowsAhead ahead = contents.headers().ahead(step);
    for (int next = 0; next < ids.length; ) {
      ahead.reach(ids[next]);
      Slice slice = Slice.await(replica, findingDueMs(plan), tuning.purging().pagesASlice());
      Ranges.Builder addresses = new Ranges.Builder();
      int first = next;
      try (var lookups = new AscendingLookups(replica.rows(), Kinds.HEADERS)) {
        do {
          HeaderPage page = contents.headers().peek(ids[next], lookups);
          next = findOnPage(plan, page, ids, next, addresses);
        } while (next < ids.length
            && ahead.covers(ids[next])
            && slice.hasRoom(ids[next - 1], ids[next]));
      }
      plan.found(ids[next - 1], next - first, addresses.build());
    }
  }

  /**
   * The pacer gives work all of the loop from 90 s before its deadline, and reads would wait behind
   * it. Finding takes seconds, so it names a later deadline, which leaves it a quarter or more.
   * Nothing can move until it is done, so it gives that up once it has fallen behind.
   */
  private long findingDueMs(Plan plan) {
    if (plan.isSlowToFind(replica.time().clockMs())) {
      return Math.min(plan.dueMs(), replica.time().clockMs());
    }
    long leftMs = plan.dueMs() - replica.time().clockMs();
    return plan.dueMs() + Math.max(0, Math.min(SLACK_FACTOR * leftMs, QUARTER_SHARE_MS - leftMs));
  }

  /** Looks up the ids that share a page with the first, and returns where the others begin. */
  private int findOnPage(
      Plan plan, HeaderPage page, long[] ids, int first, Ranges.Builder addresses) {
    int end = first;
    while (end < ids.length && HeaderPage.numberOf(ids[end]) == page.number()) {
      end++;
    }
    for (int i = first; i < end; i++) {
      Body body = page.body(ids[i]);
      if (body != null && !plan.set().spared().contains(ids[i])) {
        addresses.add(body.address(), body.end());
        // A lone header must go, since the row that says that its id is reclaimed is as large.
        if (page.count() > 1 && !page.isWide(ids[i])) {
          plan.headersToLeave().add(ids[i]);
        }
      }
    }
    return end;
  }

  /** A spared object may have been written since it was found, so its old versions count too. */
  private void excludeSome(Plan plan) {
    long[] ids = plan.newlySpared().take(tuning.planning().idsAStep()).toArray();
    for (int next = 0; next < ids.length; ) {
      Slice slice = Slice.await(replica, plan.dueMs(), tuning.purging().pagesASlice());
      Ranges.Builder addresses = new Ranges.Builder();
      IdSet done = new IdSet();
      do {
        addNewest(ids[next], addresses);
        contents.oldVersions().addAddresses(ids[next], addresses);
        done.add(ids[next++]);
      } while (next < ids.length && slice.hasRoom());
      plan.exclude(done, addresses.build());
    }
  }

  private void addNewest(long id, Ranges.Builder addresses) {
    Header header = contents.headers().get(id);
    if (header != null) {
      addresses.add(header.body().address(), header.body().end());
    }
  }
}
