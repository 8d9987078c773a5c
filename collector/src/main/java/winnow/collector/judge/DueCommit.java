package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.Referred;
import winnow.collector.judge.JudgeCalls.Span;
import winnow.model.Ids;
import winnow.runtime.Promise;

/**
 * What one unjudged commit may have orphaned, found without the commits before it.
 *
 * <p>Marks and ranks prove nothing here, since those commits may have changed them. An object is
 * <b>proven</b> at a TID if a climb reaches the root over references that certainly existed then.
 * Its calls run in a fiber, and throw {@link TooLarge} for a commit that must be left to the judge.
 */
final class DueCommit {
  /** Of one object's referrers. */
  private static final int MOST_TRIED = 128;

  private static final int CLIMBS_AT_ONCE = 8;

  /** A brief search has this part of a commit's share, since the others wait for it. */
  private static final int BRIEF_PARTS = 8;

  /** An object that a climb has come to from another. */
  private record Step(long id, @Nullable Step below) {}

  private final long tid;
  private final CertainRows rows;
  private final SearchMemory.Share memory;
  private final Proofs after;

  /** What is not proven after the commit, with its referents. */
  private final Long2ObjectMap<long[]> found = new Long2ObjectLinkedOpenHashMap<>();

  private final int mostRows;
  private long looksLeft;
  private int waitsLeft;

  DueCommit(
      long tid,
      CertainRows rows,
      CollectorTuning limits,
      SearchMemory.Share memory,
      boolean briefly) {
    this.tid = tid;
    this.rows = rows;
    this.memory = memory;
    after = new Proofs(tid);
    mostRows = limits.probeRows();
    looksLeft = limits.commitLooks() / (briefly ? BRIEF_PARTS : 1);
    waitsLeft = limits.commitRounds() / (briefly ? BRIEF_PARTS : 1);
  }

  /** After {@link TooLarge}: whether it ran out of its share. */
  boolean mayEndWithMore() {
    return memory.isSpent() || waitsLeft < 0 || looksLeft < 0;
  }

  /**
   * Floods down from the objects that the commit dropped or created adrift, as far as what is
   * proven. Returns how many it found, which includes every older object that the commit orphaned.
   */
  int flood(LongCollection touched) {
    for (LongList front = new LongArrayList(touched); !front.isEmpty(); ) {
      fetch(front);
      climbSideBySide(front);
      LongList next = new LongArrayList();
      for (long id : front.toLongArray()) {
        if (!found.containsKey(id) && !after.proves(id)) {
          found.put(id, referentsOf(rows.get(id)));
          next.addElements(next.size(), found.get(id));
        }
      }
      front = next;
    }
    return found.size();
  }

  /** So that a document's assets share their round trips. The proofs remember the results. */
  private void climbSideBySide(LongList front) {
    Promise.awaitAll(
        front
            .longStream()
            .filter(id -> id != Ids.ROOT && rows.get(id).spans().size() > 1)
            .limit(CLIMBS_AT_ONCE)
            .mapToObj(id -> rows.loop().fork(() -> provesWithinShare(id)))
            .toList());
    spend(0, false);
  }

  private boolean provesWithinShare(long id) {
    try {
      return after.proves(id);
    } catch (TooLarge e) {
      return false;
    }
  }

  /**
   * Those of the found objects that the commit created, or that the root reached before it. The
   * rest may belong to an earlier commit, which may be past the limit.
   */
  LongSet own(LongCollection touched) {
    Proofs before = new Proofs(tid - 1);
    LongList hanging = new LongArrayList(touched);
    hanging.removeIf(id -> !found.containsKey(id) || !(isNew(id) || before.proves(id)));
    LongSet own = new LongOpenHashSet(hanging);
    for (int at = 0; at < hanging.size(); at++) {
      long parent = hanging.getLong(at);
      for (long id : found.get(parent)) {
        if (found.containsKey(id) && (isNew(id) || referredBefore(parent, id)) && own.add(id)) {
          hanging.add(id);
        }
      }
    }
    return own;
  }

  /** An object keeps the rank that it was created with until its commit has been judged. */
  private boolean isNew(long id) {
    return rows.get(id).rank().major() == tid;
  }

  private boolean referredBefore(long parent, long id) {
    return !isNew(parent)
        && rows.get(id).spans().stream()
            .anyMatch(span -> span.referrer() == parent && span.covers(tid - 1));
  }

  /** Those of an object that was used later are not known as of the commit. */
  private long[] referentsOf(Referred row) {
    if (row.used() > tid || found.size() >= mostRows) {
      throw new TooLarge();
    }
    if (row.referents().isWhole()) {
      return row.referents().inline();
    }
    spend(0, true);
    PastLinks.Page page = rows.referents(row.id(), mostRows + 1, tid);
    if (page.next() >= 0) {
      throw new TooLarge();
    }
    return page.ids();
  }

  private void fetch(LongList ids) {
    long unread = ids.longStream().filter(id -> !rows.has(id)).count();
    memory.take(unread * SearchMemory.NEW_ROW);
    spend(ids.size(), unread > 0);
    rows.fetch(ids);
  }

  private void spend(int looks, boolean waits) {
    looksLeft -= looks;
    waitsLeft -= waits ? 1 : 0;
    if (looksLeft < 0 || waitsLeft < 0) {
      throw new TooLarge();
    }
    memory.take(looks);
  }

  /** The climbs at one TID, which remember each other's results. */
  private final class Proofs {
    private final long at;
    private final LongSet proven = new LongOpenHashSet(new long[] {Ids.ROOT});
    private final LongSet unproven = new LongOpenHashSet();

    Proofs(long at) {
      this.at = at;
    }

    /**
     * Depth first, and supports first. The more it meets that leads nowhere, the more rows it
     * fetches at once.
     */
    boolean proves(long start) {
      if (proven.contains(start) || unproven.contains(start)) {
        return proven.contains(start);
      }
      LongSet visited = new LongOpenHashSet(new long[] {start});
      List<Step> waiting = new ArrayList<>(List.of(new Step(start, null)));
      for (int deadEnds = 0; !waiting.isEmpty(); ) {
        if (!rows.has(waiting.getLast().id())) {
          var next = waiting.reversed().stream().limit(1 + deadEnds);
          fetch(LongArrayList.toList(next.mapToLong(Step::id)));
        }
        Step step = waiting.removeLast();
        int others = waiting.size();
        for (long referrer : referrersOf(rows.get(step.id())).toLongArray()) {
          if (proven.contains(referrer)) {
            for (Step on = step; on != null; on = on.below()) {
              proven.add(on.id());
            }
            return true;
          }
          if (!unproven.contains(referrer) && visited.add(referrer)) {
            waiting.add(others, new Step(referrer, step));
          }
        }
        spend(1 + waiting.size() - others, false);
        deadEnds += waiting.size() == others ? 1 : 0;
      }
      unproven.addAll(visited);
      return false;
    }

    /** A few of those that it certainly had, its support first. */
    private LongList referrersOf(Referred row) {
      LongList ids = new LongArrayList();
      for (Span span : row.spans()) {
        if (span.covers(at) && span.referrer() == row.support()) {
          ids.add(0, span.referrer());
        } else if (span.covers(at) && (ids.size() < MOST_TRIED || span.referrer() == Ids.ROOT)) {
          ids.add(span.referrer());
        }
      }
      return ids;
    }
  }
}
