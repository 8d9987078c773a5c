package winnow.collector.search;

import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Limits;
import winnow.collector.index.Row;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchCalls.Along;
import winnow.collector.search.SearchCalls.Followed;
import winnow.collector.search.SearchCalls.Halt;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.replica.chain.Shortcuts;

/**
 * Decides all that lies below some referents of the members at once, where {@link Extend} would take
 * a round trip for each link.
 *
 * <p>It floods down from them, and then up from all that it has visited. If that meets no anchor,
 * all of it is dead. Otherwise it leaves out what the anchors reach, and goes up again from the
 * rest. So only a flood upward that meets no anchor finds anything dead, wherever it began, and the
 * {@link Shortcuts} that all the floods take need not be right.
 */
final class Sift {
  /** A round trip takes about as long as reading so many rows. */
  private static final int ROWS_A_ROUND_TRIP = 128;

  /** An object with more referrers is likely to be alive, and so is much that lies below it. */
  private static final int MOST_REFERRERS = 4_096;

  /** A flood is given up past so many times {@link Limits#mostShared} rows: it is among the living. */
  private static final int MOST_ROWS = 4;

  /** Each link that a flood jumps to allows it so many more, times the distance between samples. */
  private static final int ROWS_A_JUMP = 16;

  /** Only a commit that uses the dead meanwhile makes a third flood upward necessary. */
  private static final int MOST_ASCENTS = 3;

  private final Scout scout;
  private final Findings findings;
  private final Shortcuts shortcuts;
  private boolean surveying;
  private boolean ended;

  /** Why the last flood ended. */
  private Halt halt = Halt.NONE;

  private Sift(Scout scout, Findings findings) {
    this.scout = scout;
    this.findings = findings;
    shortcuts = IndexShortcuts.of(scout);
  }

  /**
   * In a fiber: adds the dead to the findings, and notes what is anchored. Returns false if it has
   * decided nothing, unless that is because an older sweep is at work there.
   */
  static boolean run(Scout scout, Findings findings, IdSet from) {
    Sift sift = new Sift(scout.below(findings.lowest), findings);
    long before = findings.members.size();
    try {
      return sift.decide(from) || sift.halt == Halt.CLAIMED;
    } finally {
      sift.ended = true;
      findings.siftedInVain = findings.members.size() == before && sift.halt != Halt.CLAIMED;
    }
  }

  /** Whether so few rows were not worth so many round trips. */
  static boolean isNarrow(long rows, long roundTrips) {
    return rows < roundTrips * ROWS_A_ROUND_TRIP;
  }

  /** It tells before the flood would spread, which does little for one that is narrow. */
  static boolean isOnAChain(Flood flood, Limits limits) {
    return 2 * flood.depth() > limits.spreading().roundTrips()
        && isNarrow(flood.rowsVisited(), flood.depth());
  }

  /** Whether the object keeps what it reaches from a sweep whose members rank no lower than this. */
  static boolean isAnchor(Row row, Viewpoint view, Rank lowest) {
    return row.lead() == Ids.ROOT
        || row.rank().isBelow(lowest)
        || Anchor.of(row, view.horizon()) != Anchor.NONE;
  }

  /** Whether the flood downward passes the object. */
  static boolean mayBeDead(Row row, Viewpoint view, Rank lowest) {
    return !isAnchor(row, view, lowest) && row.referrers().count() <= MOST_REFERRERS;
  }

  private boolean decide(IdSet from) {
    IdSet doubtful =
        flood(Along.BELOW, from, shortcuts.down(), ids -> ids.without(findings.members), _ -> {});
    if (doubtful == null) {
      return false;
    }
    doubtful.addAll(from);
    doubtful.remove(Ids.ROOT);
    for (int ascent = 0; doubtful != null && ascent < MOST_ASCENTS; ascent++) {
      if (doubtful.isEmpty()) {
        return true;
      }
      doubtful = ascend(doubtful);
    }
    return doubtful != null && doubtful.isEmpty();
  }

  /** Returns what is still in doubt, or null if it has given up. */
  private @Nullable IdSet ascend(IdSet from) {
    IdSet anchors = new IdSet();
    IdSet referents = new IdSet();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    IdSet above =
        flood(
            Along.ABOVE,
            from,
            shortcuts.up(),
            ids -> ids.without(findings.members),
            reply -> {
              anchors.addAll(IdSet.of(reply.pairs()));
              referents.addAll(reply.aside());
              dues.accept(reply.due());
            });
    if (above == null) {
      return null;
    }
    if (anchors.isEmpty()) {
      findings.members.addAll(above);
      findings.edge.addAll(referents.without(findings.anchored));
      findings.due = Math.min(findings.due, dues.getMin());
      return new IdSet();
    }
    IdSet anchored = flood(Along.REFERENTS, anchors, shortcuts.down(), ids -> ids.and(above), _ -> {});
    if (anchored == null) {
      return null;
    }
    findings.anchored.addAll(anchored);
    return above.without(anchored).without(findings.members);
  }

  /**
   * Returns what it has visited, or null if it has given up.
   *
   * @param filter leaves out the objects that the flood should not go to
   */
  private @Nullable IdSet flood(
      Along along,
      IdSet from,
      Shortcuts.Route route,
      UnaryOperator<IdSet> filter,
      Consumer<Followed> listener) {
    Limits limits = scout.limits();
    Flood flood = new Flood(scout, along, findings);
    long[] mostRows = {from.size() + MOST_ROWS * limits.mostShared()};
    Flood.Course course =
        reply -> {
          halt = reply.halt();
          listener.accept(reply);
          if (!surveying && isOnAChain(flood, limits)) {
            surveying = true;
            scout.replica().counters().get("searches_surveyed").increment();
            scout.replica().loop().fork(this::survey);
          }
          IdSet next = surveying ? route.beyond(reply.visited()) : new IdSet();
          mostRows[0] += next.size() * ROWS_A_JUMP * limits.spreading().sampleEvery();
          next.addAll(reply.next());
          return halt == Halt.NONE && flood.rowsVisited() <= mostRows[0] ? filter.apply(next) : null;
        };
    return flood.run(from, course) ? flood.visited() : null;
  }

  /** If it fails, the floods go on a link at a time. */
  private boolean survey() {
    while (!ended && !shortcuts.isDone()) {
      shortcuts.advance();
    }
    return true;
  }
}
