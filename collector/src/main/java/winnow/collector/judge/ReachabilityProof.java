package winnow.collector.judge;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import winnow.collector.judge.JudgeCalls.Span;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Shows with one climb that the root reaches an object after each of many commits, though perhaps
 * by another path each time. It relies on no mark, rank or pin.
 *
 * <p>Each object that the climb comes to has the TIDs at which it is known to reach the start. A
 * referrer gets those of them at which its reference was there. The root's TIDs are the answer, and
 * are true wherever the climb stops.
 */
final class ReachabilityProof {
  private static final int ROWS_AHEAD = 256;

  /**
   * Those that were met first go first, so TIDs that took a short detour catch up with the rest.
   */
  private record Visit(long id, long order, RangeSet<Long> tids) {}

  private final SearchContext context;
  private final long first;
  private final Range<Long> all;
  private final Visit root = new Visit(Ids.ROOT, 0, TreeRangeSet.create());
  private final Long2ObjectMap<Visit> visits = new Long2ObjectOpenHashMap<>();
  private final NavigableSet<Visit> waiting = new TreeSet<>(Comparator.comparingLong(Visit::order));

  /** These reach the start at all TIDs, and their referrers have been told. */
  private final IdSet finished = new IdSet();

  private final Long2ObjectMap<List<Span>> rows = new Long2ObjectOpenHashMap<>();
  private long spansHeld;
  private long rangesHeld;
  private long met;
  private long rowsRead;
  private long changesRead;
  private long rangesPassed;

  /** For the commits from {@code first} through that of the context's lens. */
  ReachabilityProof(SearchContext context, long first) {
    this.context = context;
    this.first = first;
    all = Range.closedOpen(first, context.view().lens().asOf() + 1);
    visits.put(Ids.ROOT, root);
  }

  /** The rows, changes and ranges of TIDs that it has handled. */
  long work() {
    return rowsRead + changesRead + rangesPassed;
  }

  /**
   * In a fiber, once. The root reaches the object at every TID from the first through the result,
   * which lies before the first if nothing could be shown.
   */
  long reachableThrough(long id, long mostRows) {
    extend(id, all);
    while (!waiting.isEmpty() && !root.tids().encloses(all) && isWithin(mostRows)) {
      if (rows.containsKey(waiting.first().id())) {
        passOn(waiting.removeFirst());
      } else {
        fetch();
      }
    }
    Range<Long> shown = root.tids().rangeContaining(first);
    return (shown == null ? first : shown.upperEndpoint()) - 1;
  }

  /** A change begins or ends one range. In a tangle, each range is passed on very many times. */
  private boolean isWithin(long mostRows) {
    return rowsRead <= mostRows
        && changesRead <= mostRows + context.limits().followLinks()
        && rangesPassed <= mostRows + 2 * changesRead
        && rangesHeld <= context.limits().quickRows();
  }

  private void passOn(Visit visit) {
    for (Span span : rows.get(visit.id())) {
      Range<Long> there = Range.closedOpen(span.from(), span.until());
      for (Range<Long> tids : List.copyOf(visit.tids().subRangeSet(there).asRanges())) {
        extend(span.referrer(), tids);
        if (!tids.equals(all) && ++rangesPassed % context.limits().paging().linkIds() == 0) {
          context.replica().loop().giveWay();
        }
      }
    }
    if (visit.tids().encloses(all)) {
      finished.add(visit.id());
      visits.remove(visit.id());
      rangesHeld--;
      spansHeld -= 1 + rows.remove(visit.id()).size();
    }
  }

  private void extend(long id, Range<Long> tids) {
    if (finished.contains(id)) {
      return;
    }
    Visit visit = visits.computeIfAbsent(id, _ -> new Visit(id, ++met, TreeRangeSet.create()));
    if (!visit.tids().encloses(tids)) {
      rangesHeld -= visit.tids().asRanges().size();
      visit.tids().add(tids);
      rangesHeld += visit.tids().asRanges().size();
      if (id != Ids.ROOT) {
        waiting.add(visit);
      }
    }
  }

  private void fetch() {
    context.checkStillWanted();
    if (spansHeld > context.limits().quickRows()) {
      rows.clear();
      spansHeld = 0;
    }
    IdSet ids = new IdSet();
    waiting.stream()
        .limit(context.limits().sweepCandidates())
        .filter(visit -> !rows.containsKey(visit.id()))
        .forEach(visit -> ids.add(visit.id()));
    Viewpoint view = context.view();
    context
        .copies()
        .askEach(
            ids, view, (to, share) -> new JudgeCalls.GetSpans(to, view, first, share, ROWS_AHEAD))
        .forEach(this::hold);
  }

  private void hold(JudgeCalls.Spans reply) {
    rowsRead += reply.rows().size();
    changesRead += reply.changesRead();
    for (JudgeCalls.Referred row : reply.rows()) {
      if (!finished.contains(row.id()) && rows.put(row.id(), row.spans()) == null) {
        spansHeld += 1 + row.spans().size();
      }
    }
  }
}
