package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import winnow.model.Ids;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Judges one commit in memory: first what it cut off, then what it linked again.
 *
 * <p>An unmarked object is in doubt when its support is dropped or marked. A climb over unmarked
 * referrers either meets a lower one, which keeps it for now, or runs out, and then all that it
 * visited are orphans. What rested on those is in doubt next, even if it was kept before.
 */
final class SmallCommit {
  private final GraphAt graph;
  private final Loop loop;
  private final LongList lost = new LongArrayList();
  private final LongList deferred = new LongArrayList();
  private boolean consistent = true;
  private long orphans;
  private long returned;

  SmallCommit(GraphAt graph, Loop loop) {
    this.graph = graph;
    this.loop = loop;
  }

  GraphAt graph() {
    return graph;
  }

  /**
   * False if an object that it linked again has no way to the root, which only a wrong index can
   * cause.
   */
  boolean isConsistent() {
    return consistent;
  }

  /** How many objects the commit orphaned. */
  long orphans() {
    return orphans;
  }

  /** How many older orphans it linked again. */
  long returned() {
    return returned;
  }

  /**
   * In a fiber.
   *
   * @param touched includes every object whose support it dropped, that it created with none or
   *     under a marked one, or that is marked and gained a referrer
   */
  void judge(LongList touched) {
    graph.fetch(touched);
    settle(touched);
    int everLost = lost.size();
    LongList revived = reviveFrom(entries(touched));
    settle(revived);
    if (lost.size() > everLost) {
      consistent = false;
      return;
    }
    LongList left = new LongArrayList(lost);
    left.removeIf(id -> !graph.isMarked(id));
    orphans = left.size();
    returned = revived.size() - (everLost - orphans);
    giveToTops(left);
  }

  private void settle(LongList ids) {
    for (LongList doubtful = ids; !doubtful.isEmpty(); ) {
      LongList unseated = unseatedAmong(doubtful);
      readAhead(unseated);
      LongList fallen = new LongArrayList();
      for (long id : unseated.toLongArray()) {
        if (!graph.isMarked(id)) {
          seatOrLose(id, fallen);
        }
      }
      lost.addAll(fallen);
      doubtful = graph.restingOn(fallen);
    }
    deferred.removeIf(id -> graph.isMarked(id) || (graph.isHeld(id) && isSeated(id)));
    if (!deferred.isEmpty()) {
      lose(WayDown.decide(graph, deferred), lost);
      deferred.clear();
    }
  }

  private LongList unseatedAmong(LongList ids) {
    LongList unseated = new LongArrayList();
    LongList held = new LongArrayList();
    LongList supports = new LongArrayList();
    LongSet seen = new LongOpenHashSet(ids.size());
    for (long id : ids.toLongArray()) {
      if (id == Ids.ROOT || graph.isMarked(id) || !seen.add(id)) {
        continue;
      }
      if (graph.isHeld(id)) {
        held.add(id);
        supports.add(graph.of(id).support());
      } else {
        unseated.add(id);
      }
    }
    graph.fetchMissing(supports);
    held.removeIf(this::isSeated);
    unseated.addAll(held);
    return unseated;
  }

  /** For an object that its support refers to. */
  private boolean isSeated(long id) {
    Standing support = graph.of(graph.of(id).support());
    return !support.isMarked() && support.rank().maySupport(graph.of(id).rank());
  }

  private void seatOrLose(long id, LongList fallen) {
    WayUp way = new WayUp(graph, id, graph.of(id).rank(), graph::isMarked);
    switch (way.climb(graph.limits().searching().confirmRounds())) {
      case FOUND -> way.lowerPath();
      case RAN_OUT -> lose(way.visited(), fallen);
      case GAVE_UP -> deferred.add(id);
    }
  }

  private void lose(LongList ids, LongList list) {
    ids.forEach(id -> graph.set(id, graph.of(id).orphanedBy(graph.tid(), Standing.NO_TOP)));
    list.addAll(ids);
  }

  /** Lets the climbs of one level share their round trips. One that meets another's trail ends. */
  private void readAhead(LongList ids) {
    if (ids.size() < 2) {
      return;
    }
    LongSet covered = new LongOpenHashSet(ids);
    List<Promise<Boolean>> climbs = new ArrayList<>();
    for (long id : ids.toLongArray()) {
      if (graph.lacksReferrersOf(id)) {
        climbs.add(loop.fork(() -> climbsInTime(id, covered)));
      }
    }
    if (Promise.awaitAll(climbs).contains(false)) {
      throw new TooLarge();
    }
  }

  private boolean climbsInTime(long id, LongSet covered) {
    WayUp way = new WayUp(graph.beside(), id, graph.of(id).rank(), graph::isMarked);
    way.goOnOnlyFrom(above -> covered.add(above) && covered.size() <= graph.limits().probeRows());
    try {
      way.climb(graph.limits().searching().confirmRounds());
      return true;
    } catch (TooLarge e) {
      return false;
    }
  }

  /** The older orphans that the commit linked from an unmarked object. */
  private LongList entries(LongList touched) {
    LongList marked = new LongArrayList(touched);
    marked.removeIf(id -> !graph.isMarked(id) || graph.of(id).mark() == graph.tid());
    LongList linkers = new LongArrayList();
    marked.forEach(id -> linkers.addElements(linkers.size(), graph.referrerChange(id).added()));
    graph.fetch(linkers);
    marked.removeIf(
        id -> LongList.of(graph.referrerChange(id).added()).longStream().allMatch(graph::isMarked));
    return marked;
  }

  private LongList reviveFrom(LongList entries) {
    LongList revived = new LongArrayList();
    for (LongList reached = entries; !reached.isEmpty(); ) {
      LongList front = new LongArrayList();
      for (long id : reached.toLongArray()) {
        if (graph.isMarked(id)) {
          graph.set(id, graph.of(id).unmarked());
          front.add(id);
        }
      }
      revived.addAll(front);
      reached = graph.referentsOf(front);
    }
    return revived;
  }

  /** Each orphan counts for the nearest top that reaches it. */
  private void giveToTops(LongList all) {
    LongList tops = new LongArrayList(all);
    tops.removeIf(id -> !isTop(id));
    tops.sort(null);
    long left = spreadFrom(tops, all.size());
    // An interrupted search of this commit may have hidden that one was created as a top.
    for (int i = 0; left > 0; i++) {
      if (graph.of(all.getLong(i)).top() == Standing.NO_TOP) {
        left = spreadFrom(LongList.of(all.getLong(i)), left);
      }
    }
  }

  /** Returns how many orphans are then left with no top. */
  private long spreadFrom(LongList tops, long without) {
    tops.forEach(id -> graph.set(id, graph.of(id).orphanedBy(graph.tid(), id)));
    long left = without - tops.size();
    for (LongList front = tops; left > 0 && !front.isEmpty(); left -= front.size()) {
      LongList pairs = graph.referencesFrom(front);
      front = new LongArrayList();
      for (int i = 0; i < pairs.size(); i += 2) {
        long id = pairs.getLong(i + 1);
        Standing standing = graph.of(id);
        if (standing.mark() == graph.tid() && standing.top() == Standing.NO_TOP) {
          graph.set(id, standing.orphanedBy(graph.tid(), graph.of(pairs.getLong(i)).top()));
          front.add(id);
        }
      }
    }
    return left;
  }

  /** The commit dropped a reference to it, or created it outside its other orphans. */
  private boolean isTop(long id) {
    if (graph.referrerChange(id).dropped().length > 0) {
      return true;
    }
    JudgeCalls.DatedRow row = graph.row(id);
    long parent = row.hints().support();
    return row.rank().major() == graph.tid() && !graph.wasOrphanedNow(parent);
  }
}
