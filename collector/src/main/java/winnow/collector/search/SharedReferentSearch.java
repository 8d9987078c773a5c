package winnow.collector.search;

import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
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
 * Decides all that lies below some referents of the members at once, where {@link Extend} would
 * take a round trip for each link.
 *
 * <p>It floods down from them, and then up from all that it has visited. If that meets no anchor,
 * all of it is dead. Otherwise it leaves out what the anchors reach, and goes up again from the
 * rest. So only a flood upward that meets no anchor finds anything dead, wherever it began, and the
 * {@link Shortcuts} that all the floods take need not be right.
 *
 * <p>At first it ignores ranks, since the lower object that would keep a part of a dead set is then
 * often another part. That can lead it far among the living, so it is bounded, and tries again with
 * ranks.
 */
final class SharedReferentSearch {
  private enum Outcome {
    DECIDED,
    /** An older sweep is at work there. */
    CLAIMED,
    GIVEN_UP
  }

  /** A flood has met a claim or a missing row, or has read too much. */
  private static final class Stopped extends RuntimeException {
    private static final long serialVersionUID = 1;

    Stopped() {
      super(null, null, false, false);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(SharedReferentSearch.class);

  /** A round trip takes about as long as reading so many rows. */
  private static final int ROWS_A_ROUND_TRIP = 128;

  /** An object with more referrers is likely to be alive, and so is much that lies below it. */
  private static final int MOST_REFERRERS = 4_096;

  /**
   * A flood is given up past so many times {@link CollectorTuning#mostShared} rows: it is among the
   * living.
   */
  private static final int MOST_ROWS = 4;

  /** Each link that a flood jumps to allows it so many more, times the distance between samples. */
  private static final int ROWS_A_JUMP = 16;

  /** Only a commit that uses the dead meanwhile makes a third flood upward necessary. */
  private static final int MOST_ASCENTS = 3;

  private final SearchContext context;
  private final Findings findings;
  private final Shortcuts shortcuts;
  private boolean surveying;
  private boolean ended;

  /** Why the last flood ended. */
  private Halt halt = Halt.NONE;

  private SharedReferentSearch(SearchContext context, Findings findings) {
    this.context = context;
    this.findings = findings;
    shortcuts = ShortcutService.shortcutsFor(context);
  }

  /**
   * In a fiber: adds the dead to the findings, and notes what is anchored. Returns false if it has
   * decided nothing, unless that is because an older sweep is at work there.
   */
  static boolean run(SearchContext context, Findings findings, IdSet from) {
    context.replica().counters().get("searches_sifted").increment();
    long before = findings.members.size();
    long anchoredBefore = findings.anchored.size();
    Outcome outcome = new SharedReferentSearch(context.below(Rank.BOTTOM), findings).decide(from);
    if (outcome == Outcome.GIVEN_UP) {
      outcome = new SharedReferentSearch(context.below(findings.lowest), findings).decide(from);
    }

    // One referent that turns out alive says nothing of the next, unless that was costly to learn.
    long anchored = findings.anchored.size();
    boolean keptCheaply =
        outcome == Outcome.DECIDED
            && anchored > anchoredBefore
            && anchored < context.limits().quickRows();
    findings.siftedInVain =
        outcome != Outcome.CLAIMED && findings.members.size() == before && !keptCheaply;
    return outcome != Outcome.GIVEN_UP;
  }

  /** Whether so few rows were not worth so many round trips. */
  static boolean isNarrow(long rows, long roundTrips) {
    return rows < roundTrips * ROWS_A_ROUND_TRIP;
  }

  /** It tells before the flood would spread, which does little for one that is narrow. */
  static boolean isOnAChain(PartitionedWalk flood, CollectorTuning limits) {
    return 2 * flood.depth() > limits.spreading().roundTrips()
        && isNarrow(flood.rowsVisited(), flood.depth());
  }

  /**
   * Whether the object keeps what it reaches from a sweep whose members rank no lower than this.
   */
  static boolean isAnchor(Row row, Viewpoint view, Rank lowest) {
    return row.lead() == Ids.ROOT
        || row.rank().isBelow(lowest)
        || Anchor.of(row, view) != Anchor.NONE;
  }

  /** Whether the flood downward passes the object. */
  static boolean mayBeDead(Row row, Viewpoint view, Rank lowest) {
    return !isAnchor(row, view, lowest) && row.referrers().count() <= MOST_REFERRERS;
  }

  private Outcome decide(IdSet from) {
    try {
      for (IdSet next = from.copy(); !next.isEmpty(); ) {
        next.remove(Ids.ROOT);
        IdSet below = flood(Along.BELOW, next, shortcuts.against(), this::undecided, _ -> {});
        IdSet doubtful = below.copy();
        doubtful.addAll(next);
        long known = findings.members.size() + findings.anchored.size() + doubtful.size();
        for (int ascent = 0; !doubtful.isEmpty(); ascent++) {
          if (ascent == MOST_ASCENTS) {
            return Outcome.GIVEN_UP;
          }
          doubtful = ascend(doubtful);
        }
        // What it has found on the way up may refer to more.
        boolean hasGrown = findings.members.size() + findings.anchored.size() > known;
        next = hasGrown ? undecided(findings.edge).without(next) : new IdSet();
      }
      return Outcome.DECIDED;
    } catch (Stopped e) {
      return halt == Halt.CLAIMED ? Outcome.CLAIMED : Outcome.GIVEN_UP;
    } finally {
      ended = true;
    }
  }

  private IdSet undecided(IdSet ids) {
    return ids.without(findings.members).without(findings.anchored);
  }

  /** Returns what is still in doubt. */
  private IdSet ascend(IdSet from) {
    IdSet anchors = new IdSet();
    IdSet referents = new IdSet();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    IdSet above =
        flood(
            Along.ABOVE,
            from,
            shortcuts.along(),
            this::undecided,
            reply -> {
              anchors.addAll(IdSet.of(reply.pairs()));
              anchors.addAll(reply.next().and(findings.anchored).without(findings.members));
              referents.addAll(reply.aside());
              dues.accept(reply.due());
            });
    if (anchors.isEmpty()) {
      findings.members.addAll(above);
      findings.edge.addAll(referents.without(findings.anchored));
      if (context.view().judges()) {
        findings.border.addAll(referents.and(findings.anchored));
      }
      findings.due = Math.min(findings.due, dues.getMin());
      return new IdSet();
    }
    IdSet anchored =
        flood(Along.REFERENTS, anchors, shortcuts.against(), ids -> ids.and(above), _ -> {});
    findings.anchored.addAll(anchored);
    return undecided(above);
  }

  /**
   * Returns what it has visited. Throws {@link Stopped} unless it runs out.
   *
   * @param filter leaves out the objects that the flood should not go to
   */
  private IdSet flood(
      Along along,
      IdSet from,
      Shortcuts.Route route,
      UnaryOperator<IdSet> filter,
      Consumer<Followed> listener) {
    CollectorTuning limits = context.limits();
    PartitionedWalk flood = new PartitionedWalk(context, along, findings);
    long[] mostRows = {from.size() + MOST_ROWS * limits.mostShared()};
    PartitionedWalk.Course course =
        reply -> {
          halt = reply.halt();
          listener.accept(reply);
          // Without shortcuts it would now be given up, though it may only be long.
          boolean isSpent = flood.rowsVisited() > mostRows[0];
          if (!surveying
              && isOnAChain(flood, limits)
              && (isSpent || findings.scan.isGiven(context, 0))) {
            mostRows[0] += flood.rowsVisited();
            surveying = true;
            context.replica().counters().get("searches_surveyed").increment();
            context.replica().loop().fork(this::survey);
          }
          IdSet next = surveying ? route.beyond(reply.visited()) : new IdSet();
          mostRows[0] += next.size() * ROWS_A_JUMP * limits.spreading().sampleEvery();
          // Where versions share their parts, most have been seen, and need no further look.
          next.addAll(flood.unseenAmong(reply.next()));
          return halt == Halt.NONE && flood.rowsVisited() <= mostRows[0]
              ? filter.apply(next)
              : null;
        };
    long beganMs = context.replica().loop().millis();
    boolean ranOut = flood.run(from, course);
    if (flood.rowsVisited() > limits.quickRows()) {
      LOG.info(
          "sweep {} sifted {} objects along {} in {} ms{}",
          context.sweep(),
          flood.rowsVisited(),
          along,
          context.replica().loop().millis() - beganMs,
          ranOut ? "" : ", and stopped");
    }
    if (!ranOut) {
      throw new Stopped();
    }
    return flood.visited();
  }

  /** If it fails, the floods go on a link at a time. */
  private boolean survey() {
    while (!ended && !shortcuts.isDone()) {
      shortcuts.advance();
    }
    return true;
  }
}
