package winnow.collector.limit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Finds out which objects are detached. A sweep's search keeps whatever has a lower referrer, a
 * reclaimed one or a recent use, which is safe for deleting and too little for counting. This walks
 * on, until it comes to the root or has nowhere left to go: nothing is taken as reachable for being
 * far from its top. Every call waits.
 */
final class Reachability implements JointClimb.Graph {
  /**
   * The hints of many objects are followed together so far. {@link LongPaths} goes on from there.
   */
  static final int HINT_STEPS = 64;

  /** How many of a level's referrers have their hints followed, in case it is a wide one. */
  private static final int SAMPLE = 8;

  /** A climb that has gone on for so many levels may be on a list with gaps in its hints. */
  private static final int LONG_CLIMB = 4;

  private final Neighbours neighbours;
  private final PastPaths pastPaths;
  private final long commit;
  private final LongPaths longPaths;

  /** A long path counts if it was read at or after this TID. */
  private long pathsSince;

  private final IdSet reachable = IdSet.of(Ids.ROOT);
  private final IdSet detached = new IdSet();
  private final IdSet reclaimed = new IdSet();

  /** Their hints have been followed. */
  private final IdSet followed = new IdSet();

  /** A long walk that did not come to the root has been here. */
  private final IdSet walked = new IdSet();

  private boolean trustsLaterDrops;
  private boolean skipsLaterLinks;

  /**
   * @param commit what a later commit is known to have cut off from the root is reachable. Rows
   *     remember only their last dropped reference
   */
  Reachability(Neighbours neighbours, long commit, LongPaths longPaths) {
    this.neighbours = neighbours;
    this.commit = commit;
    pastPaths = new PastPaths(neighbours);
    this.longPaths = longPaths;
    pathsSince = Math.min(commit, neighbours.position());
  }

  /**
   * The graph just after the commit, as far as the rows show it: with the references that were
   * dropped since, and without those that are known to be newer. In doubt an object is reachable.
   */
  static Reachability justAfter(long commit, Neighbours neighbours) {
    Reachability graph = new Reachability(neighbours, commit, new LongPaths());
    graph.trustsLaterDrops = true;
    graph.skipsLaterLinks = true;
    return graph;
  }

  /** Whether a climb has met a reclaimed object, above which nothing is known. */
  boolean hasMetReclaimed() {
    return !reclaimed.isEmpty();
  }

  /**
   * Whether the root may have reached any of the ids at the commit. This errs toward reachable:
   * each reference that was dropped since counts, and so does a path of which the index has
   * forgotten or reclaimed a part. Nothing else may be asked of the same graph.
   */
  boolean mayHaveReachedAny(IdSet ids) {
    trustsLaterDrops = true;
    return detachedAmong(ids).size() < ids.size() || hasMetReclaimed();
  }

  /** No later commit is counted, so older paths will do. */
  void countOnlyThrough(long newestCommit) {
    pathsSince = Math.min(pathsSince, newestCommit);
  }

  void assumeDetached(IdSet ids) {
    detached.addAll(ids);
  }

  void assumeReachable(IdSet ids) {
    reachable.addAll(ids);
  }

  /** Those of the ids that are neither reachable nor reclaimed. */
  IdSet detachedAmong(IdSet ids) {
    for (IdSet rest = undecided(ids); !rest.isEmpty(); ) {
      IdSet batch = undecided(rest.take(neighbours.batchSize()));
      long began = neighbours.position();
      JointClimb.Verdicts verdicts = JointClimb.run(this, batch);
      longPaths.climbed().learn(verdicts.rows(), began);
      reachable.addAll(verdicts.reachable());
      detached.addAll(verdicts.detached());
      followHints(undecided(batch));
      decide(undecided(batch));
    }
    return ids.and(detached).without(reclaimed);
  }

  private IdSet undecided(IdSet ids) {
    return ids.without(reachable).without(detached);
  }

  /** Usually all are detached. If not, they are halved until each that is reachable is alone. */
  private void decide(IdSet ids) {
    if (ids.isEmpty() || climbRunsOut(ids)) {
      return;
    }
    if (ids.size() == 1) {
      reachable.addAll(ids);
      return;
    }
    IdSet rest = ids.copy();
    decide(undecided(rest.take((int) ids.size() / 2)));
    decide(undecided(rest));
  }

  /** Goes over all referrers. If none is reachable, all that it has visited are detached. */
  private boolean climbRunsOut(IdSet from) {
    IdSet visited = from.copy();
    int levels = 0;
    for (IdSet front = from.copy(); !front.isEmpty(); ) {
      if (++levels == LONG_CLIMB && findsLongPath(front.next(0))) {
        return false;
      }
      IdSet batch = front.take(neighbours.batchSize());
      IdSet up = new IdSet();
      List<Neighbours.Above> rows = read(batch);
      for (Neighbours.Above row : rows) {
        if (wasCutOffLater(row)) {
          reachable.add(row.id());
          return false;
        }
        waysUp(row).forEach(up::add);
      }
      if (leadsToRoot(up)) {
        return false;
      }
      IdSet more = referrersOfTheWide(rows).without(up);
      if (leadsToRoot(more)) {
        return false;
      }
      up.addAll(more);
      IdSet fresh = up.without(detached).without(visited);
      visited.addAll(fresh);
      front.addAll(fresh);
    }
    detached.addAll(visited);
    return true;
  }

  private IdSet referrersOfTheWide(List<Neighbours.Above> rows) {
    IdSet found = new IdSet();
    IdSet plain = new IdSet();
    for (Neighbours.Above row : rows.stream().filter(row -> !row.whole()).toList()) {
      long skipped = skippedReferrer(row);
      if (skipped == LastDrop.NO_PARENT) {
        plain.add(row.id());
      } else {
        found.addAll(neighbours.referrers(IdSet.of(row.id())).without(IdSet.of(skipped)));
      }
    }
    found.addAll(neighbours.referrers(plain));
    return found;
  }

  private long skippedReferrer(Neighbours.Above row) {
    LastDrop.Link link = row.drop().link();
    return skipsLaterLinks && link.commit() > commit ? link.referrer() : LastDrop.NO_PARENT;
  }

  private boolean leadsToRoot(IdSet ids) {
    if (!ids.intersects(reachable)) {
      followHints(undecided(ids).without(followed).take(SAMPLE));
    }
    return ids.intersects(reachable);
  }

  /** Follows one referrer of each object, which decides most of them. */
  private void followHints(IdSet from) {
    ListMultimap<Long, Long> below = ArrayListMultimap.create();
    IdSet front = from.without(followed);
    for (int step = 0; step < HINT_STEPS && !front.isEmpty(); step++) {
      followed.addAll(front);
      IdSet next = new IdSet();
      for (Neighbours.Above row : read(front)) {
        long[] open = waysUp(row).filter(id -> !detached.contains(id)).toArray();
        if (Arrays.stream(open).anyMatch(this::isReachable)
            || ((open.length == 0 || !row.supported()) && wasCutOffLater(row))) {
          markReachable(row.id(), below);
        } else if (open.length > 0) {
          below.put(open[0], row.id());
          next.add(open[0]);
        } else if (row.whole()) {
          detached.add(row.id());
        }
      }
      front = undecided(next).without(followed);
    }
    for (long end : front.toArray()) {
      if (isReachable(end) || findsLongPath(end)) {
        markReachable(end, below);
      }
    }
  }

  @Override
  public boolean isDetached(long id) {
    return detached.contains(id);
  }

  @Override
  public boolean isReachable(long id) {
    return reachable.contains(id) || longPaths.climbed().provenAt(id) >= pathsSince;
  }

  /** A walk that fails is not made again. One that succeeds leaves the way open for the next. */
  @Override
  public boolean findsLongPath(long from) {
    if (skipsLaterLinks || walked.contains(from)) { // A long path may pass a later link.
      return false;
    }
    IdSet entered = IdSet.of(from);
    boolean found =
        longPaths.find(
            from,
            pathsSince,
            neighbours,
            id -> !detached.contains(id) && !walked.contains(id) && entered.add(id));
    if (!found) {
      walked.addAll(entered);
    }
    return found;
  }

  private void markReachable(long top, ListMultimap<Long, Long> below) {
    ArrayDeque<Long> front = new ArrayDeque<>(List.of(top));
    while (!front.isEmpty()) {
      long id = front.remove();
      reachable.add(id);
      front.addAll(below.removeAll(id));
    }
  }

  @Override
  public List<Neighbours.Above> read(IdSet ids) {
    List<Neighbours.Above> rows = neighbours.above(ids);
    IdSet gone = ids.copy();
    rows.forEach(row -> gone.remove(row.id()));
    reclaimed.addAll(gone);
    detached.addAll(gone);
    return rows;
  }

  @Override
  public IdSet cutOffLater(List<Neighbours.Above> rows) {
    pastPaths.walkTogether(
        rows.stream().filter(this::mayBeCutOffLater).map(Neighbours.Above::drop).toList());
    return IdSet.of(
        rows.stream().filter(this::wasCutOffLater).mapToLong(Neighbours.Above::id).toArray());
  }

  /** An object that has moved since may lead to its new parent, which it did not at the commit. */
  private boolean mayBeCutOffLater(Neighbours.Above row) {
    return !trustsLaterDrops && hasLaterDrop(row) && !row.drop().regained();
  }

  private boolean wasCutOffLater(Neighbours.Above row) {
    return mayBeCutOffLater(row)
        && pastPaths.reachedBefore(row.drop().parent(), row.drop().commit());
  }

  private boolean hasLaterDrop(Neighbours.Above row) {
    return row.drop().commit() > commit && row.drop().parent() != LastDrop.NO_PARENT;
  }

  @Override
  public LongStream waysUp(Neighbours.Above row) {
    long skipped = skippedReferrer(row);
    LongStream referrers = Arrays.stream(row.referrers()).filter(id -> id != skipped);
    if (trustsLaterDrops && row.drop().forgottenThrough() > commit) {
      return LongStream.of(Ids.ROOT);
    }
    return trustsLaterDrops && hasLaterDrop(row)
        ? LongStream.concat(referrers, LongStream.of(row.drop().parent()))
        : referrers;
  }
}
