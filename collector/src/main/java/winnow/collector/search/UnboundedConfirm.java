package winnow.collector.search;

import java.util.LongSummaryStatistics;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.collector.search.SearchCalls.Halt;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.runtime.Unavailable;

/**
 * Confirms one object however much lies above it: first up its chain of hints, then over all its
 * referrers, hints first. It ends at an anchor, or at an object that ranks so much lower that the
 * path fits in between.
 */
final class UnboundedConfirm {
  enum Verdict {
    /** It is in the findings, with all that is above it. */
    DEAD,
    KEPT,
    /** An older sweep is walking there. What that finds will shorten the next try. */
    PARKED,
    /** A row above it is missing. It waits for the index to be rebuilt. */
    UNKNOWN,
    /** It was given up, as the way is long and narrow. */
    TANGLED
  }

  private static final int MORE_ROOM = 16;

  /**
   * Times the round trips after which a flood spreads. Giving up on hints costs a live chain a
   * second reading.
   */
  private static final int HINT_PATIENCE = 64;

  /** Every later commit waits for the judge, and its jumps need no second flood. */
  private static final int JUDGES_HINT_PATIENCE = 16;

  private final SearchContext context;
  private final Findings findings;
  private final long id;

  /** A path that keeps the object must end below this. */
  private final Rank ceiling;

  private Rank goal = Rank.BOTTOM;
  private IdSet visited = new IdSet();
  private Halt halt = Halt.NONE;
  private boolean wasCut;
  private boolean mayGiveUp;
  private boolean gaveUp;

  /** From the keeper down to the object, if the last flood was along a chain and it was found. */
  private Optional<FoundPath> path = Optional.empty();

  private long keeper;
  private Rank keeperRank = Rank.TOP;

  private UnboundedConfirm(SearchContext context, Findings findings, long id, Rank ceiling) {
    this.ceiling = ceiling;
    this.context = context;
    this.findings = findings;
    this.id = id;
  }

  /** If the candidate is kept, it has a support or another turn. */
  static Verdict candidate(SearchContext context, Findings findings, long id) {
    if (findings.members.contains(id)) {
      return Verdict.DEAD;
    }
    SearchCalls.Sketch row = context.sketch(IdSet.of(id)).getFirst();
    if (findings.keepsItself(row, context)) {
      return Verdict.KEPT;
    }
    UnboundedConfirm climb = new UnboundedConfirm(context, findings, id, row.rank());

    Verdict verdict = climb.run(row);
    if (climb.wasCut) {
      throw new Unavailable("the way from object " + climb.keeper + " to a candidate has been cut");
    }
    findings.followsARelease |= verdict == Verdict.DEAD && row.released();
    return verdict;
  }

  /**
   * For a referent of the members. What ranks above any of them may hang from it. If its path
   * cannot be lowered, its release will queue it.
   *
   * @param mayGiveUp whether it may end as {@link Verdict#TANGLED}
   */
  static Verdict referent(SearchContext context, Findings findings, long id, boolean mayGiveUp) {
    SearchCalls.Sketch row = context.sketch(IdSet.of(id)).getFirst();
    UnboundedConfirm climb =
        new UnboundedConfirm(context, findings, id, row.rank().min(findings.lowest));
    climb.mayGiveUp = mayGiveUp;

    return row.anchor() != Anchor.NONE || row.hidden() ? Verdict.KEPT : climb.run(row);
  }

  private Verdict run(SearchCalls.Sketch row) {
    if (row.rank().equals(Rank.TOP)) {
      return Verdict.UNKNOWN;
    }
    do {
      // If it found too little room, the next walk asks for much more than that one needed.
      goal = ceiling.plus(-MORE_ROOM * slotsNeeded() * slotsNeeded());
      alongHints();
      if (halt == Halt.NONE && !gaveUp) {
        overReferrers();
      }
      if (gaveUp) {
        return Verdict.TANGLED;
      }
    } while (halt == Halt.LOWER && !Slots.fit(slotsNeeded(), keeperRank, ceiling));
    if (halt.keeps()) {
      lowerPath(row);
    }
    return switch (halt) {
      case NONE -> Verdict.DEAD;
      case CLAIMED -> Verdict.PARKED;
      case ROW_MISSING -> Verdict.UNKNOWN;
      case ROOT, LOWER, RECLAIMED, USED -> Verdict.KEPT;
    };
  }

  private long slotsNeeded() {
    return Math.max(visited.size(), path.map(FoundPath::mostObjects).orElse(0L));
  }

  /** Only a flood over all referrers can jump, so a very long chain of hints is left to that. */
  private void alongHints() {
    long patience = context.view().judges() ? JUDGES_HINT_PATIENCE : HINT_PATIENCE;
    long[] hopsLeft = {patience * context.limits().spreading().roundTrips()};
    flood(
        SearchCalls.Along.HINTS,
        reply -> {
          IdSet next = onward(reply);
          return --hopsLeft[0] > 0 ? next : null;
        });
  }

  private void overReferrers() {
    IdSet referents = new IdSet();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    PartitionedWalk.Course course =
        reply -> {
          referents.addAll(reply.aside());
          dues.accept(reply.due());
          return onward(reply);
        };
    if (flood(SearchCalls.Along.REFERRERS, course)) {
      findings.members.addAll(visited);
      findings.edge.addAll(referents);
      findings.due = Math.min(findings.due, dues.getMin());
      findings.lowest = findings.lowest.min(ceiling);
    }
  }

  private boolean flood(SearchCalls.Along along, PartitionedWalk.Course course) {
    PartitionedWalk flood = new PartitionedWalk(context.below(goal), along, findings);
    visited = flood.visited();
    path = Optional.empty();
    flood.leaveGapsTo(this::findPath);
    boolean ranOut =
        flood.run(
            IdSet.of(id),
            reply -> {
              IdSet next = course.onward(reply);
              gaveUp =
                  next != null
                      && SharedReferentSearch.isOnAChain(flood, context.limits())
                      && mayGiveUp;
              return gaveUp ? null : next;
            });
    if (halt.keeps()
        && path.isEmpty()
        && SharedReferentSearch.isOnAChain(flood, context.limits())) {
      findPath(keeper, visited);
    }
    return ranOut;
  }

  private boolean findPath(long top, IdSet met) {
    path = context.view().judges() ? BulkPathFinder.find(context, top, id, met) : Optional.empty();
    return path.isPresent();
  }

  private @Nullable IdSet onward(SearchCalls.Followed reply) {
    halt = reply.halt();
    keeper = reply.keeper();
    keeperRank = reply.rank();
    return halt == Halt.NONE ? reply.next().without(findings.members) : null;
  }

  private void lowerPath(SearchCalls.Sketch row) {

    if (keeper == id && halt != Halt.ROOT) {
      findings.suspects.add(id);
      return;
    }

    Slots slots =
        halt == Halt.ROOT || halt == Halt.LOWER
            ? Slots.above(keeperRank, ceiling)
            : Slots.below(ceiling);
    if (path.isPresent()) {
      lowerFoundPath(path.get(), slots);
      return;
    }
    PathReranker way = new PathReranker(context, slots, visited, row);
    if (halt == Halt.ROOT || halt == Halt.USED) {
      way.include(keeper, halt == Halt.ROOT ? Ids.ROOT : CollectorRecord.Lowered.NO_SUPPORT);
    }
    wasCut = !way.lowerFrom(keeper);
  }

  /** The judge's keeper either ranks low enough, or hangs from the root and is lowered too. */
  private void lowerFoundPath(FoundPath found, Slots slots) {
    Lowering lowering = new Lowering(context);
    long[] support = {Ids.ROOT};
    long[] depth = {0};
    found.forEachFromTheTop(
        link -> {
          if (link != keeper || halt == Halt.ROOT) {
            lowering.lower(link, slots.at(++depth[0]), support[0]);
            if (depth[0] % context.limits().paging().recordIds() == 0) {
              lowering.send();
            }
          }
          support[0] = link;
        });
    lowering.send();
  }
}
