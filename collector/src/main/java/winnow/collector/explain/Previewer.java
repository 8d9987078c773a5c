package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.index.Limits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.ExplainCalls;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.replica.Replica;

/**
 * A dry run over the queued candidates, due or not. It takes no snapshot, so an object that moves
 * meanwhile may be miscounted. One that several subtrees share counts for the first of them.
 */
final class Previewer {
  private static final int CANDIDATES_AT_ONCE = 512;
  private static final int ROWS_AT_ONCE = 8_192;

  private final Replica replica;
  private final Atlas atlas;
  private final IdSet reachable = IdSet.of(Ids.ROOT);
  private final IdSet detached = new IdSet();

  /** A walk from each of these gave up. Another is tried only when more is known. */
  private final IdSet doubtful = new IdSet();

  /** Already part of a subtree. */
  private final IdSet listed = new IdSet();

  /** Part of a subtree that is too large to rule out a path from the root. */
  private final IdSet unfinished = new IdSet();

  private final List<Subtree> subtrees = new ArrayList<>();

  private Previewer(Replica replica, Atlas atlas) {
    this.replica = replica;
    this.atlas = atlas;
  }

  static ExplainCalls.Pending preview(
      Replica replica, Limits.Paging paging, ExplainCalls.Preview question) {
    Atlas atlas =
        new Atlas(
            replica, paging, question.need(), replica.loop().millis() + ExplainCalls.PREVIEW_MS);
    Previewer previewer = new Previewer(replica, atlas);
    int limitEach = Math.ceilDiv(question.limit(), replica.partitions());
    IdSet candidates = new IdSet();
    boolean complete = true;
    for (Questions.Candidates share : atlas.queued(question.since(), limitEach)) {
      candidates.addAll(share.ids());
      complete &= share.all();
    }
    for (IdSet rest = candidates.copy(); !rest.isEmpty() && !atlas.isOutOfTime(); ) {
      previewer.examine(rest.take(CANDIDATES_AT_ONCE).without(previewer.listed));
    }
    candidates.without(previewer.reachable).forEach(previewer::reconsider);
    previewer.subtrees.removeIf(
        subtree -> subtree.detachedBy() != 0 && subtree.detachedBy() <= question.since());
    previewer.checkParentsOfTheLargest();
    return new ExplainCalls.Pending(previewer.subtrees, complete && !atlas.isOutOfTime());
  }

  /** Sorts the subtrees, and finds out which of the largest could be linked where they were. */
  private void checkParentsOfTheLargest() {
    subtrees.sort(Comparator.comparingLong(Subtree::objects).reversed());
    subtrees
        .subList(0, Math.min(subtrees.size(), ExplainCalls.MOST_SUBTREES))
        .replaceAll(
            subtree ->
                subtree.counted()
                    ? new Subtree(
                        subtree.detachment().judgingParent(id -> classify(id, detached).fate()),
                        subtree.objects(),
                        subtree.bytes(),
                        subtree.lastUse(),
                        true)
                    : subtree);
  }

  private void examine(IdSet candidates) {
    atlas.forgetPrefetched();
    atlas.prefetch(candidates, row -> new long[] {row.lead()});
    List<Ascent> orphans = new ArrayList<>();
    IdSet tops = new IdSet();
    for (long candidate : candidates.toArray()) {
      if (!detached.contains(candidate) && !doubtful.contains(candidate)) {
        Ascent ascent = classify(candidate, new IdSet());
        if (ascent.fate() == Fate.DETACHED) {
          orphans.add(ascent);
          tops.add(ascent.top());
        }
      }
    }
    atlas.prefetch(tops, Facts::referents);
    orphans.forEach(this::count);
  }

  /** For a candidate that was too far from an answer, or that lies below no top so far. */
  private void reconsider(long candidate) {
    if (listed.contains(candidate) || unfinished.contains(candidate) || atlas.isOutOfTime()) {
      return;
    }
    Ascent ascent = classify(candidate, listed);
    if (ascent.fate() == Fate.DETACHED) {
      count(ascent);
    } else if (ascent.fate() == Fate.UNDECIDED) {
      unfinished.addAll(ascent.found());
      subtrees.add(subtree(ascent, ascent.objects(), ascent.bytes(), false));
    }
  }

  /** Walks down from the top, and takes each referent that the root does not reach. */
  private void count(Ascent ascent) {
    long objects = 0;
    long bytes = 0;
    IdSet edge = IdSet.of(ascent.top()).without(listed);
    IdSet postponed = new IdSet();
    while (!edge.isEmpty() && !atlas.isOutOfTime()) {
      IdSet batch = edge.take(ROWS_AT_ONCE).without(listed);
      for (Facts row : orphansAmong(batch)) {
        listed.add(row.id());
        objects++;
        bytes += row.size();
        for (long[] page = row.referents();
            page.length > 0;
            page = atlas.pageAfter(row.id(), false, page)) {
          Arrays.stream(page).filter(id -> !reachable.contains(id)).forEach(edge::add);
        }
      }
      postponed.addAll(batch.and(doubtful).without(listed));
      if (edge.isEmpty()) {
        // A hub is easier to judge now that its referrers here are known to be detached.
        for (long id : postponed.toArray()) {
          if (classify(id, detached).fate() == Fate.DETACHED) {
            edge.add(id);
          }
        }
        postponed = new IdSet();
      }
    }
    if (objects > 0) {
      subtrees.add(subtree(ascent, objects, bytes, edge.isEmpty()));
    }
  }

  private List<Facts> orphansAmong(IdSet ids) {
    List<Facts> rows = atlas.load(ids).stream().filter(Facts::isPresent).toList();
    IdSet shared = new IdSet();
    for (Facts row : rows) {
      boolean whole = !atlas.mayGoOn(row.referrers());
      if (whole && Arrays.stream(row.referrers()).allMatch(detached::contains)) {
        detached.add(row.id());
      } else if (!detached.contains(row.id()) && !doubtful.contains(row.id())) {
        shared.add(row.id());
      }
    }
    atlas.prefetch(shared, row -> new long[] {row.lead()});
    shared.forEach(id -> classify(id, detached));
    return rows.stream().filter(row -> detached.contains(row.id())).toList();
  }

  private Ascent classify(long id, IdSet notToEnter) {
    replica.loop().giveWay();
    Ascent ascent = Ascent.from(id, atlas, reachable, notToEnter);
    if (ascent.fate() == Fate.REACHABLE) {
      Arrays.stream(ascent.path()).forEach(reachable::add);
    } else if (ascent.fate() == Fate.DETACHED) {
      detached.addAll(ascent.found());
    } else {
      doubtful.add(id);
    }
    return ascent;
  }

  private static Subtree subtree(Ascent ascent, long objects, long bytes, boolean counted) {
    return new Subtree(ascent.detachment(), objects, bytes, ascent.lastUse(), counted);
  }
}
