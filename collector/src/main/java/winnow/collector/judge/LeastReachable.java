package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import winnow.collector.index.past.Dates;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.runtime.Promise;

/**
 * Counts some of the objects that the root reached throughout a verdict's commits, with no pin. It
 * walks down from the root, over references that none of those commits added or dropped. Its work
 * is bounded, so in a deep and narrow graph it finds few.
 */
final class LeastReachable {
  private static final int MOST_ROUNDS = 12;
  private static final int MOST_ROWS_A_ROUND = 256;
  private static final int MOST_PAGES_A_ROUND = 16;

  private record Reference(long parent, long id) {}

  private final BatchRows rows;
  private final long after;
  private final int pageIds;
  private final long enough;
  private final IdSet counted = IdSet.of(Ids.ROOT);
  private final IdSet followed = IdSet.of(Ids.ROOT);
  private final ArrayDeque<Reference> unread = new ArrayDeque<>();

  private LeastReachable(SearchContext context, long after, long enough) {
    rows = new BatchRows(context, after);
    this.after = after;
    pageIds = (int) Math.min(enough, context.limits().paging().linkIds());
    this.enough = enough;
  }

  /** In a fiber. The commits are those after one, and through that of the context's lens. */
  static long count(SearchContext context, long after, long enough) {
    LeastReachable walk = new LeastReachable(context, after, enough);
    walk.follow(List.of(Ids.ROOT));
    for (int round = 0; round < MOST_ROUNDS && walk.counted.size() < enough; round++) {
      walk.follow(walk.readSome());
    }
    return walk.counted.size();
  }

  /** Returns those that are proven reachable, by their parent's row or by their own. */
  private List<Long> readSome() {
    List<Reference> some = new ArrayList<>();
    while (!unread.isEmpty() && some.size() < Math.min(enough, MOST_ROWS_A_ROUND)) {
      some.add(unread.remove());
    }
    rows.fetch(LongArrayList.toList(some.stream().mapToLong(Reference::id)), false);
    List<Long> proven = new ArrayList<>();
    for (Reference reference : some) {
      long id = reference.id();
      if ((counted.contains(id) || isUnchanged(id, Dates.Change::referrers, reference.parent()))
          && followed.add(id)) {
        counted.add(id);
        proven.add(id);
      }
    }
    return proven;
  }

  private void follow(List<Long> parents) {
    List<Long> wide = new ArrayList<>();
    for (long parent : parents) {
      row(parent)
          .filter(row -> row.allReferents() && row.allChanges())
          .ifPresentOrElse(
              row ->
                  note(
                      parent,
                      Arrays.stream(row.referents())
                          .filter(id -> isUnchanged(parent, Dates.Change::referents, id))
                          .toArray()),
              () -> wide.add(parent));
    }
    List<Promise<PastLinks.Page>> pages =
        wide.stream()
            .limit(MOST_PAGES_A_ROUND)
            .map(id -> rows.page(id, false, after, 0, pageIds, SearchMemory.unshared()))
            .toList();
    for (int i = 0; i < pages.size(); i++) {
      note(wide.get(i), pages.get(i).await().ids());
    }
  }

  /**
   * The parent had these referents before the commits. A new object's row would not show its link.
   */
  private void note(long parent, long[] referents) {
    for (long id : referents) {
      if (isUnchanged(parent, Dates.Change::referents, id)) {
        counted.add(id);
      }
      if (!followed.contains(id) && unread.size() < MOST_ROUNDS * MOST_ROWS_A_ROUND) {
        unread.add(new Reference(parent, id));
      }
    }
  }

  /**
   * Whether the object's row shows that none of the commits added or dropped the other on that
   * side.
   */
  private boolean isUnchanged(long id, Function<Dates.Change, ReferenceDiff> side, long other) {
    return row(id)
        .filter(DatedRow::allChanges)
        .filter(
            row ->
                row.changes().stream()
                    .map(side)
                    .flatMap(diff -> Stream.of(diff.added(), diff.dropped()))
                    .allMatch(ids -> Arrays.binarySearch(ids, other) < 0))
        .isPresent();
  }

  private Optional<DatedRow> row(long id) {
    return id == Ids.ROOT ? Optional.empty() : rows.get(id);
  }
}
