package winnow.collector.judge;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.function.Supplier;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.JudgeRecord;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Finds the orphans of small due commits that the judge has not reached, so that they need not wait
 * for a long walk. It logs nothing, and the judge will still come to those commits.
 *
 * <p>Each is a {@link DueCommit} of its own. One that takes more than a bounded search is left to
 * the judge.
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

  /** Of the searches that ran out of shared memory, so many begin again at a time. */
  private static final int DEAR_AT_ONCE = 8;

  private final SearchContext context;
  private final Predicate<JudgeRecord.Size> mayGo;
  private final long after;
  private final CertainRows rows;
  private final IdSet found = new IdSet();
  private final LongSummaryStatistics tids = new LongSummaryStatistics();

  /**
   * @param context its lens is at the last commit to take, which must be due
   * @param mayGo whether the sweep limit lets the orphans of such a commit go unasked
   */
  Overtaker(SearchContext context, long after, Predicate<JudgeRecord.Size> mayGo) {
    this.context = context;
    this.mayGo = mayGo;
    this.after = after;
    rows = new CertainRows(context, after);
  }

  /** In a fiber. It may stop at an earlier commit than the lens's. */
  Found find() {
    Agenda agenda = Agenda.list(context, after, true, _ -> {});
    List<Long> commits = List.copyOf(agenda.commitsThrough(agenda.through()).keySet());
    SearchMemory memory = new SearchMemory(context.limits().quickRows(), commits.size());
    searchAgain(search(commits, agenda, memory::share), agenda);
    leaveOutWhatOthersReferTo(found);
    return new Found(
        found, tids.getMin(), tids.getMax(), Math.max(agenda.through(), agenda.large()));
  }

  /**
   * Ends the agenda before the first commit that it leaves out. A round must be short, and keep
   * what it has found, since its reads fail once the judge passes the commit where it began.
   */
  private void searchAgain(List<Long> dear, Agenda agenda) {
    SearchMemory.Share memory = SearchMemory.unshared();
    for (List<Long> few : Lists.partition(dear, DEAR_AT_ONCE)) {
      try {
        search(few, agenda, () -> memory);
      } catch (Unavailable e) {
        agenda.endAt(few.getFirst() - 1);
        return;
      }
      if (memory.used() > 2L * context.limits().quickRows()) {
        agenda.endAt(few.getLast());
        return;
      }
    }
  }

  /** Searches the commits side by side, and returns those that ran out of memory. */
  private List<Long> search(
      List<Long> commits, Agenda agenda, Supplier<SearchMemory.Share> shares) {
    List<SearchMemory.Share> paying = new ArrayList<>();
    List<Promise<LongSet>> searches = new ArrayList<>();
    for (long tid : commits) {
      SearchMemory.Share memory = shares.get();
      paying.add(memory);
      searches.add(context.replica().loop().fork(() -> orphansOf(tid, agenda, memory)));
    }
    List<LongSet> orphans = Promise.awaitAll(searches);
    List<Long> unfinished = new ArrayList<>();
    for (int i = 0; i < commits.size(); i++) {
      if (paying.get(i).isSpent()) {
        unfinished.add(commits.get(i));
      } else if (!orphans.get(i).isEmpty()) {
        orphans.get(i).forEach((long id) -> found.add(id));
        tids.accept(commits.get(i));
      }
    }
    return unfinished;
  }

  /** What it seems to have orphaned, as far as the referrers of that are known. */
  private LongSet orphansOf(long tid, Agenda agenda, SearchMemory.Share memory) {
    try {
      LongSet touched = agenda.commitsThrough(tid).lastEntry().getValue();
      DueCommit commit = new DueCommit(tid, rows, context.limits(), memory);
      long most = commit.flood(touched) + agenda.createdBy(tid);
      // The commit that is being walked may have left nothing reachable.
      if (!mayGo.test(new JudgeRecord.Size(tid, most, 0))) {
        return LongSet.of();
      }
      LongSet orphans = commit.own(touched);
      orphans.removeIf(
          (long id) -> rows.get(id).reclaimed() || !rows.get(id).referrers().isWhole());
      return orphans;
    } catch (TooLarge e) {
      return LongSet.of();
    }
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
    return Arrays.stream(rows.get(id).referrers().inline())
        .anyMatch(
            above ->
                !members.contains(above)
                    && (above == Ids.ROOT || !rows.has(above) || !rows.get(above).reclaimed()));
  }
}
