package winnow.gateway.rescue;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceSet;
import winnow.model.SortedIds;
import winnow.model.message.IndexCalls;
import winnow.runtime.Promise;

/**
 * Finds paths from the root in the graph as an undo would leave it, by walking up through the
 * index's referrers. Each reference on a path existed at some moment after {@code since}.
 */
final class PathsAfterUndo {
  private static final int SEARCHES_AT_ONCE = 16;
  private static final int PAGES_AHEAD = 16;
  private static final int FIRST_PAGE_IDS = 16;
  private static final int LATER_PAGE_IDS = 1_024;
  private static final int BYTES_A_PAGE = 160;
  private static final int BYTES_A_STEP = 64;

  private static final int STEPS_AT_ONCE = 64;

  /** A search of fewer steps is slow only because a node is, which is no reason to refuse it. */
  private static final int STEPS_IN_ANY_CASE = 256;

  private record Page(long id, long from) {
    int limit() {
      return from == 0 ? FIRST_PAGE_IDS : LATER_PAGE_IDS;
    }
  }

  private final Database database;
  private final ReferenceSet added;
  private final ReferenceSet removed;
  private final long since;
  private final long deadlineMs;
  private final Map<Page, Promise<IndexCalls.Referrers>> pages = new HashMap<>();

  /** For each object that the root would reach, its parent on one such path. */
  private final Long2LongOpenHashMap keptBy = new Long2LongOpenHashMap();

  /** It has all referrers of each of its members. */
  private final IdSet cutOff = new IdSet();

  private final IdSet asked = new IdSet();
  private long bytesLeft;
  private long newestAnswer;
  private long steps;
  private boolean ranOutOfTime;

  PathsAfterUndo(
      RescueReads reads, ReferenceSet added, ReferenceSet removed, long since, long deadlineMs) {
    this.deadlineMs = deadlineMs;
    this.added = added;
    this.removed = removed;
    this.since = since;
    database = reads.database();
    bytesLeft = reads.maxBytes();
  }

  /** In a fiber: those that the root would not reach, or nothing if the search gives up. */
  Optional<IdSet> cutOffAmong(long[] ids) {
    asked.addAll(IdSet.of(ids));
    PrimitiveIterator.OfLong next = Arrays.stream(ids).iterator();
    if (next.hasNext()) {
      // The others mostly end at what this one finds.
      search(next.nextLong());
    }
    List<Promise<Boolean>> searches = new ArrayList<>();
    for (int i = 1; i < Math.min(ids.length, SEARCHES_AT_ONCE); i++) {
      searches.add(
          database
              .loop()
              .fork(
                  () -> {
                    while (next.hasNext()) {
                      search(next.nextLong());
                    }
                    return true;
                  }));
    }
    Promise.awaitAll(searches);
    return bytesLeft < 0 || ranOutOfTime
        ? Optional.empty()
        : Optional.of(IdSet.of(Arrays.stream(ids).filter(id -> !isKept(id)).toArray()));
  }

  /** The references on the paths to all the objects that were asked about and are kept. */
  ReferenceSet reliedOn() {
    ReferenceSet.Builder references = new ReferenceSet.Builder();
    IdSet passed = new IdSet();
    asked.forEach(
        start -> {
          for (long id = start; keptBy.containsKey(id) && passed.add(id); id = keptBy.get(id)) {
            references.add(keptBy.get(id), id);
          }
        });
    return references.build();
  }

  /** The objects that are cut off, with all that are above them. */
  IdSet cutOff() {
    return cutOff.copy();
  }

  /** No answer of the index had a commit after this position. */
  long newestAnswer() {
    return newestAnswer;
  }

  boolean ranOutOfTime() {
    return ranOutOfTime;
  }

  /** Counts round trips that the check is about to make, and says whether it may. */
  boolean mayTake(int more) {
    steps += more;
    ranOutOfTime |= steps > STEPS_IN_ANY_CASE && database.loop().millis() > deadlineMs;
    return bytesLeft >= 0 && !ranOutOfTime;
  }

  private void search(long start) {
    Long2LongOpenHashMap below = new Long2LongOpenHashMap(new long[] {start}, new long[] {start});
    ArrayDeque<Page> unread = new ArrayDeque<>(List.of(new Page(start, 0)));
    for (long step = 0, askAt = 1; !unread.isEmpty(); step++) {
      if (isKept(start) || cutOff.contains(start) || !mayTake(1)) {
        return;
      }
      Page page = unread.remove();
      if (step == askAt) {
        tryThePresentPathTo(page.id());
        askAt *= 4;
      }
      if (isKept(page.id())) {
        keepDownFrom(page.id(), below);
        return;
      }
      for (long parent : parentsOn(page, unread)) {
        if (!cutOff.contains(parent) && !below.containsKey(parent)) {
          below.put(parent, page.id());
          if (isKept(parent)) {
            keepDownFrom(parent, below);
            return;
          }
          bytesLeft -= BYTES_A_STEP;
          unread.add(new Page(parent, 0));
        }
      }
    }
    below.keySet().forEach(cutOff::add);
  }

  /** The referrers that there would be after the undo. It queues the next page, if there is one. */
  private long[] parentsOn(Page page, ArrayDeque<Page> unread) {
    long[] gained = added.parentsOf(page.id());
    if (Arrays.stream(gained).anyMatch(this::isKept)) {
      return gained;
    }
    unread.stream().limit(PAGES_AHEAD).forEach(this::fetch);
    IndexCalls.Referrers present = fetch(page).await();
    newestAnswer = Math.max(newestAnswer, present.analysedTid());
    if (present.ids().length == page.limit()) {
      unread.add(new Page(page.id(), present.ids()[page.limit() - 1] + 1));
    }
    return Longs.concat(gained, SortedIds.minus(present.ids(), removed.parentsOf(page.id())));
  }

  /**
   * The collector knows the way up from an object with millions of referrers. Its path is only a
   * hint, so each step is looked up.
   */
  private void tryThePresentPathTo(long id) {
    long[] path;
    try {
      path = database.explain(id).path();
    } catch (Refusal _) {
      return;
    }
    int top = path.length - 1;
    while (top > 0
        && !isKept(path[top])
        && !Longs.contains(removed.parentsOf(path[top]), path[top - 1])) {
      top--;
    }
    int from = Math.max(top, 0);
    while (from + 1 < path.length && isKept(path[from])) {
      int to = Math.min(from + STEPS_AT_ONCE, path.length - 1);
      bytesLeft -= (long) BYTES_A_STEP * (to - from);
      if (!mayTake(to - from)) {
        return;
      }
      List<Boolean> exist =
          Promise.awaitAll(
              IntStream.range(from, to).mapToObj(i -> lookUp(path[i], path[i + 1])).toList());
      for (int i = from; i < to && exist.get(i - from); i++) {
        keep(path[i], path[i + 1]);
      }
      from = to;
    }
  }

  private Promise<Boolean> lookUp(long parent, long id) {
    return database
        .loop()
        .fork(
            () ->
                Longs.contains(database.evidence().referrers(id, parent, 1, since).ids(), parent));
  }

  private Promise<IndexCalls.Referrers> fetch(Page page) {
    return pages.computeIfAbsent(
        page,
        _ -> {
          bytesLeft -= BYTES_A_PAGE;
          return database
              .loop()
              .fork(
                  () -> database.evidence().referrers(page.id(), page.from(), page.limit(), since));
        });
  }

  /** {@code below} leads from each object of a search to its start, which leads to itself. */
  private void keepDownFrom(long kept, Long2LongOpenHashMap below) {
    for (long id = kept; below.get(id) != id; id = below.get(id)) {
      keep(id, below.get(id));
    }
  }

  private void keep(long keptParent, long id) {
    if (!isKept(id)) {
      keptBy.put(id, keptParent);
    }
  }

  private boolean isKept(long id) {
    return id == Ids.ROOT || keptBy.containsKey(id);
  }
}
