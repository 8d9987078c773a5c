package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.runtime.Unavailable;

/**
 * Adds to a dead set whatever dies with it.
 *
 * <p>Partitions take the referents that only dead objects refer to. One with other referrers is
 * confirmed before anything below it is read, and only if its hint died, so that the living are
 * hardly touched. What is left out is queued when its dead referrers are released. The judge finds
 * it in the border, and where there is much, decides it all together.
 */
final class Extend {
  static final long UNBOUNDED = Long.MAX_VALUE;

  /**
   * This many shared referents that Confirm cannot decide are taken for a large component, and this
   * many climbs in a row that find nothing dead, for a sign that there is none.
   */
  private static final int PATIENCE = 8;

  /** A few seconds of work, which leave the window to the witnesses and the stores. */
  private static final int VAIN_BATCHES_WHEN_EARLY = 32;

  /** About how many it takes to go down and to confirm what is shared. */
  private static final int ROUND_TRIPS_A_ROUND = 4;

  /** A fall from the members reads them again, which must be little beside their documents. */
  private static final int MEMBERS_A_DOCUMENT = 4;

  /** Beyond so many rows for each, that fall may be in a living subtree. */
  private static final int ROWS_A_DOCUMENT = 512;

  private final SearchContext context;
  private final Findings findings;
  private final long mostRows;
  private final PartitionedWalk flood;

  /** Pairs of a referent and its lead. */
  private LongArrayList shared = new LongArrayList();

  /** The length of {@link #shared} at which they are confirmed without waiting for the descent. */
  private int confirmAt;

  private long rowsConfirmed;
  private long vainlyConfirmed;
  private int vainClimbs;

  /** How often it has gone down and confirmed since it last sifted. */
  private int rounds;

  /** How many members there were before those rounds. */
  private long membersBefore;

  private Extend(SearchContext context, Findings findings, long mostRows) {
    this.context = context;
    this.findings = findings;
    this.mostRows = mostRows;
    flood = new PartitionedWalk(context, SearchCalls.Along.ORPHANS, findings);
    confirmAt = 2 * context.limits().sweepCandidates();
    membersBefore = findings.members.size();
  }

  /**
   * Returns false if it stopped at {@code mostRows}, at too long a chain, at too many references,
   * or at an older sweep's claim.
   */
  static boolean run(SearchContext context, Findings findings, long mostRows) {
    Extend extend = new Extend(context, findings, mostRows);
    while (!(findings.edge.isEmpty() && findings.wide.isEmpty())) {
      if (!extend.descend() || !extend.confirmShared()) {
        return false;
      }
      extend.siftIfSlow();
    }
    return true;
  }

  private boolean descend() {
    IdSet edge = findings.edge;
    edge.addAll(new Descent(context).referentsOf(findings.wide));
    findings.edge = new IdSet();
    findings.wide = new IdSet();
    IdSet from = edge.without(findings.members);
    from.remove(Ids.ROOT);
    if (context.view().judges() && from.size() > context.limits().spreading().rows()) {
      List<SearchCalls.Sketch> resting = restingInASampleOf(from);
      if (resting.isEmpty()) {
        // The judge checks the support of each anyway, so a flood would only read them twice.
        findings.border.addAll(from);
        return true;
      }
      if (fellAsDocuments(from, resting)) {
        return true;
      }
      from.removeAll(findings.members);
    }
    return from.size() <= mostRows && flood.run(from, this::onward);
  }

  /**
   * A flood along orphans would stop at each document whose parts point back to it. If most of the
   * referents are such, a {@link Fall} from the members takes its place.
   */
  private boolean fellAsDocuments(IdSet referents, List<SearchCalls.Sketch> resting) {
    if (findings.members.size() > MEMBERS_A_DOCUMENT * referents.size()
        || 2 * resting.stream().filter(Extend::isADocument).count() <= resting.size()) {
      return false;
    }
    long rows = ROWS_A_DOCUMENT * referents.size();
    return Fall.run(context, findings, SearchCalls.Along.UNSHARED, findings.members.copy(), rows);
  }

  /** Whether it has other referrers than its lead, and refers to them all. */
  private static boolean isADocument(SearchCalls.Sketch row) {
    return row.referrers().length > 1
        && Arrays.stream(row.referrers())
            .skip(1)
            .allMatch(id -> Arrays.binarySearch(row.referents(), id) >= 0);
  }

  /** Those of an even sample that hang from a member, or from nothing. */
  private List<SearchCalls.Sketch> restingInASampleOf(IdSet referents) {
    long stride = Math.ceilDiv(referents.size(), context.limits().sweepCandidates());
    IdSet sample = new IdSet();
    long[] untilNext = {0};
    referents.forEachWord(
        (word, mask) -> {
          untilNext[0] -= Long.bitCount(mask);
          if (untilNext[0] < 0) {
            untilNext[0] += stride;
            sample.addWord(word, Long.lowestOneBit(mask));
          }
        });
    return context.sketch(sample).stream()
        .filter(row -> !row.hidden())
        .filter(row -> row.referrers().length == 0 || findings.members.contains(row.referrers()[0]))
        .toList();
  }

  private @Nullable IdSet onward(SearchCalls.Followed reply) {
    if (!reply.aside().without(findings.members).isEmpty()) {
      // Marks that were taken over may hold that part, and would bring every later attempt here.
      findings.spread.forEach(spread -> spread.dismiss(false));
      throw new Unavailable("another sweep has reclaimed and released part of this set");
    }
    findings.members.addAll(reply.visited());

    if (shared.size() < 2 * context.limits().mostShared()) {
      shared.addElements(shared.size(), reply.pairs());
    }
    if (mostRows == UNBOUNDED && shared.size() >= confirmAt) {
      confirmEarly();
    }
    IdSet next = reply.next().without(findings.members);
    next.remove(Ids.ROOT);
    boolean tooWide = mostRows != UNBOUNDED && !reply.left().isEmpty();
    return reply.halt() == SearchCalls.Halt.CLAIMED || tooWide || isOverBudget(next.size())
        ? null
        : next;
  }

  /** If the shared are one component, a climb reads it, and the descent need not read it too. */
  private void confirmEarly() {
    long before = findings.members.size();
    confirmShared();
    confirmAt = 2 * shared.size() + 2 * context.limits().sweepCandidates();
    if (findings.members.size() - before > context.limits().confirmRows()) {
      flood.skip(findings.members);
    }
  }

  private boolean confirmShared() {
    IdSet likelyDead = new IdSet();
    LongArrayList others = new LongArrayList();
    for (int i = 0; i < shared.size(); i += 2) {
      long lead = shared.getLong(i + 1);
      if (lead == Hints.ABSENT || findings.members.contains(lead)) {
        likelyDead.add(shared.getLong(i));
      } else {
        others.add(shared.getLong(i));
        others.add(lead);
      }
    }
    shared = others;
    likelyDead.removeAll(findings.anchored);
    long many = Math.max(findings.mostClimbs, context.limits().sweepCandidates());
    if (likelyDead.size() > many) {
      climb(likelyDead.next(0)); // They may be one component.
      likelyDead.removeAll(findings.members);
    }
    if (likelyDead.size() > many) {
      findings.unseated.addAll(likelyDead);
      return true;
    }
    while (!likelyDead.isEmpty() && isWorthConfirming()) {
      long before = findings.members.size();
      IdSet batch = likelyDead.take(context.limits().sweepCandidates());
      rowsConfirmed += batch.size();
      if (isOverBudget(0)) {
        return false;
      }
      context.checkStillWanted();
      IdSet undecided = Confirm.referents(context, findings, batch);
      if (mostRows == UNBOUNDED) {
        if (undecided.size() <= findings.mostClimbs) {
          undecided.forEach(this::climb);
        } else {
          climb(undecided.next(0));
          findings.unseated.addAll(undecided);
        }
        likelyDead.removeAll(findings.members);
        likelyDead.removeAll(findings.anchored);
        vainlyConfirmed = findings.members.size() > before ? 0 : vainlyConfirmed + batch.size();
      } else if (undecided.size() >= (findings.followsARelease ? 1 : PATIENCE)) {
        findings.tangled = true;
        return false;
      } else {
        findings.leftOut.addAll(undecided);
      }
    }
    return true;
  }

  /**
   * A set does not wait long for one coordinator to confirm referents that keep turning out alive.
   * Their release will queue them, and then every partition confirms its own.
   */
  private boolean isWorthConfirming() {
    long batches = context.isEarly() ? VAIN_BATCHES_WHEN_EARLY : 1;
    return context.view().judges()
        || findings.followsARelease
        || vainlyConfirmed < batches * context.limits().sweepCandidates();
  }

  /** Released one by one, the members of a component would each start a search of all of it. */
  private void climb(long id) {
    if (vainClimbs >= PATIENCE || findings.members.contains(id) || findings.anchored.contains(id)) {
      return;
    }
    UnboundedConfirm.Verdict verdict =
        UnboundedConfirm.referent(context, findings, id, !findings.siftedInVain);

    if (verdict == UnboundedConfirm.Verdict.TANGLED
        && !SharedReferentSearch.run(context, findings, IdSet.of(id))) {
      UnboundedConfirm.referent(context, findings, id, false);
    }

    vainClimbs = findings.members.contains(id) ? 0 : vainClimbs + 1;
    if (verdict == UnboundedConfirm.Verdict.TANGLED && context.view().judges()) {
      // The rest mostly live. The judge climbs from them anyway, and only to below their own ranks.
      vainClimbs = PATIENCE;
    }
  }

  /** A chain whose links have several referrers would take a round for every link or two. */
  private void siftIfSlow() {
    int patience = Math.ceilDiv(context.limits().spreading().roundTrips(), ROUND_TRIPS_A_ROUND);
    if (mostRows != UNBOUNDED || findings.siftedInVain || ++rounds < patience) {
      return;
    }
    IdSet edge = findings.edge.without(findings.members);
    if (!edge.isEmpty()
        && SharedReferentSearch.isNarrow(findings.members.size() - membersBefore, rounds)) {
      SharedReferentSearch.run(context, findings, edge);
    }
    rounds = 0;
    membersBefore = findings.members.size();
  }

  private boolean isOverBudget(long more) {
    return flood.rowsVisited() + rowsConfirmed + more > mostRows
        || (mostRows != UNBOUNDED
            && flood.depth() > context.limits().searching().quickRoundTrips());
  }
}
