package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord;
import winnow.runtime.Promise;

/**
 * Finds the orphans of small due commits that the judge has not reached, so that they need not wait
 * for a long walk. It logs nothing, and the judge will still come to those commits.
 *
 * <p>Marks and ranks prove nothing here, since the commit that is being walked may have changed
 * them. An object counts as alive only if a path from the root is found. A commit that takes more
 * than a bounded search is left to the judge.
 */
final class Overtaker {
  /**
   * Objects that may be reclaimed, if no commit after {@code horizon} has used them.
   *
   * @param due the first of their commits
   * @param horizon the last of their commits
   * @param through it has looked at every commit through this TID
   */
  record Found(IdSet ids, long due, long horizon, long through) {}

  private final SearchContext context;
  private final Predicate<JudgeRecord.Size> mayGo;
  private final BatchRows rows;

  /**
   * @param context its lens is at the last commit to take, which must be due
   * @param mayGo whether the sweep limit lets the orphans of such a commit go unasked
   */
  Overtaker(SearchContext context, long after, Predicate<JudgeRecord.Size> mayGo) {
    this.context = context;
    this.mayGo = mayGo;
    rows = new BatchRows(context, after);
  }

  /** In a fiber. It may stop at an earlier commit than the lens's. */
  Found find() {
    Agenda agenda = rows.listEvents(true);
    List<Long> commits = new ArrayList<>();
    List<Promise<LongSet>> searches = new ArrayList<>();
    agenda
        .commitsThrough(agenda.through())
        .forEach(
            (tid, touched) -> {
              commits.add(tid);
              searches.add(context.replica().loop().fork(() -> orphansOf(tid, touched, agenda)));
            });
    IdSet ids = new IdSet();
    LongSummaryStatistics tids = new LongSummaryStatistics();
    List<LongSet> found = Promise.awaitAll(searches);
    for (int i = 0; i < commits.size(); i++) {
      found.get(i).forEach((long id) -> ids.add(id));
      if (!found.get(i).isEmpty()) {
        tids.accept(commits.get(i));
      }
    }
    leaveOutWhatOthersReferTo(ids);
    return new Found(ids, tids.getMin(), tids.getMax(), Math.max(agenda.through(), agenda.large()));
  }

  /** Those of the commit's orphans that nothing has used since, and whose referrers are known. */
  private LongSet orphansOf(long tid, LongList touched, Agenda agenda) {
    try {
      GraphAt graph = graphAt(tid);
      LongSet unreachable = unreachableFrom(touched, graph);
      long most = unreachable.size() + agenda.createdBy(tid);
      // The commit that is being walked may have left nothing reachable.
      if (!mayGo.test(new JudgeRecord.Size(tid, most, 0))) {
        return LongSet.of();
      }
      LongSet orphans = reachableBefore(touched, unreachable, graph);
      orphans.removeIf(
          (long id) -> {
            JudgeCalls.DatedRow row = graph.row(id);
            return row.used() > tid || row.reclaimed() || !row.allReferrers();
          });
      return orphans;
    } catch (TooLarge e) {
      return LongSet.of();
    }
  }

  private LongSet unreachableFrom(LongList touched, GraphAt graph) {
    LongSet unreachable = new LongOpenHashSet();
    LongSet seen = new LongOpenHashSet(new long[] {Ids.ROOT});
    graph.fetch(touched);
    for (LongList front = touched; !front.isEmpty(); ) {
      LongList fallen = new LongArrayList();
      for (long id : front.toLongArray()) {
        if (!seen.add(id) || !graph.exists(id)) {
          continue;
        }
        WayUp way =
            new WayUp(
                graph,
                id,
                Rank.BOTTOM,
                above -> unreachable.contains(above) || !graph.exists(above));
        if (unreachable.contains(id) || way.climb(Integer.MAX_VALUE) == WayUp.Result.RAN_OUT) {
          unreachable.addAll(way.visited());
          fallen.add(id);
        }
      }
      front = graph.referentsOf(fallen);
      graph.fetchMissing(new LongArrayList(front));
    }
    return unreachable;
  }

  /** The rest was detached already, by a commit that may be past the limit. */
  private LongSet reachableBefore(LongList touched, LongSet unreachable, GraphAt graph) {
    GraphAt before = graphAt(graph.tid() - 1);
    LongSet orphans = new LongOpenHashSet();
    LongList front = new LongArrayList(touched);
    front.removeIf(
        id -> !unreachable.contains(id) || !(isNew(id, graph) || before.rootReaches(id)));
    while (!front.isEmpty()) {
      front.removeIf(id -> !orphans.add(id));
      front = graph.referentsOf(front);
      // An older object that this commit linked may have been detached before.
      front.removeIf(
          id ->
              !unreachable.contains(id)
                  || (!isNew(id, graph) && graph.referrerChange(id).added().length > 0));
    }
    return orphans;
  }

  private static boolean isNew(long id, GraphAt graph) {
    return graph.row(id).rank().major() == graph.tid();
  }

  /** The safety rule lets an object go only with all of its referrers. */
  private void leaveOutWhatOthersReferTo(IdSet ids) {
    for (LongList kept = new LongArrayList(ids.toArray()); !kept.isEmpty(); ) {
      kept.removeIf(id -> !ids.contains(id) || !hasOutsider(id, ids));
      kept.forEach((long id) -> ids.remove(id));
      kept = kept.isEmpty() ? kept : new LongArrayList(ids.toArray());
    }
  }

  private boolean hasOutsider(long id, IdSet members) {
    return Arrays.stream(rows.get(id).orElseThrow().referrers())
        .anyMatch(
            above ->
                !members.contains(above)
                    && (above == Ids.ROOT
                        || !rows.has(above)
                        || rows.get(above).filter(row -> !row.reclaimed()).isPresent()));
  }

  private GraphAt graphAt(long tid) {
    return new GraphAt(tid, rows, Long2ObjectMaps.emptyMap(), List.of(), context.limits());
  }
}
