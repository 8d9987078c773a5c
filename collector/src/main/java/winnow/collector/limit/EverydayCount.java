package winnow.collector.limit;

import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.LimitCalls.Terms;

/**
 * Shows that the commits which a sweep has met are within the limit, by an {@link OrphanBound} on
 * their orphans together. The search is not widened, so the sweep takes what it would with no
 * limit. Whatever is large, deep, asked about or approved is left to the exact count.
 */
final class EverydayCount {
  private static final class LeftToTheCount extends RuntimeException {
    private static final long serialVersionUID = 1;

    LeftToTheCount() {
      super(null, null, false, false);
    }
  }

  /**
   * A commit with no more candidates in the sweep has its others fetched at once. A larger one may
   * have moved millions, so it first needs one that counts.
   */
  private static final int FEW_CANDIDATES = 8;

  private static final long ROWS_A_CANDIDATE = 128;

  private final SearchContext context;
  private final Search search;
  private final Terms terms;
  private final Neighbours neighbours;
  private final Causes causes;
  private final long mostRows;
  private final long mostRoundTrips;

  /** The sweep's candidates of each commit, until its others are fetched. */
  private final NavigableMap<Long, IdSet> unmet;

  private long rowsRead;
  private long roundTrips;

  private EverydayCount(
      SearchContext context, Search search, Terms terms, IdSet candidates, Causes known) {
    this.context = context;
    this.search = search;
    this.terms = terms;
    neighbours = new Neighbours(context, this::spend);
    // The parts of a job that is split would each take nearly as many round trips as the whole.
    mostRows = context.limits().quickRows() + ROWS_A_CANDIDATE * candidates.size();
    mostRoundTrips =
        2 * Reachability.HINT_STEPS
            + context.limits().searching().quickRoundTrips()
            + candidates.size();
    causes = known.and(Causes.of(search.queuedMembers().without(candidates), context));
    unmet = new TreeMap<>(causes.byCommit());
  }

  /**
   * In a fiber: a number within the limit that the orphans do not exceed, if it finds one.
   *
   * @param causes of the candidates, which the search has begun at
   * @throws OrphanCount.Unfinished if it takes more rows than a quick sweep may read
   */
  static OptionalLong bound(
      SearchContext context,
      Search search,
      Terms terms,
      IdSet candidates,
      Causes causes,
      ClimbedPaths paths) {
    if (search.members().size() > Math.min(terms.limit(), context.limits().quickRows())) {
      return OptionalLong.empty();
    }
    try {
      long bound = new EverydayCount(context, search, terms, candidates, causes).run(paths);
      return bound <= terms.limit() ? OptionalLong.of(bound) : OptionalLong.empty();
    } catch (LeftToTheCount e) {
      return OptionalLong.empty();
    }
  }

  private long run(ClimbedPaths paths) {
    IdSet members = search.members();
    leaveIf(causes.concernTheOperator(terms, members));
    if (unmet.isEmpty()) {
      return members.size(); // There is no commit to ask about.
    }
    var bound = new OrphanBound(neighbours, paths, unmet.firstKey(), unmet.lastKey(), members);
    IdSet next = search.survivors();
    unmet.values().forEach(next::addAll);
    next.addAll(meet(ids -> ids.size() <= FEW_CANDIDATES || ids.intersects(members)));
    while (true) {
      IdSet counted =
          bound.extend(next, held -> giveUpIfLarge(held > context.limits().quickRows()));
      next = meet(counted::intersects);
      if (next.isEmpty()) {
        return counted.size();
      }
    }
  }

  /** Returns all the candidates of those commits whose candidates in this sweep pass the test. */
  private IdSet meet(Predicate<IdSet> test) {
    IdSet commits = new IdSet();
    unmet.forEach(
        (commit, ids) -> {
          if (test.test(ids)) {
            commits.add(commit);
          }
        });
    commits.forEach(unmet::remove);
    IdSet all = new IdSet();
    for (IdSet candidates : causes.candidatesOf(commits, context).values()) {
      // Each of the commit's many jobs would read them all. The exact count takes them at once.
      leaveIf(candidates.size() > context.limits().sweepCandidates());
      all.addAll(candidates);
    }
    return all;
  }

  private void spend(long rows) {
    context.checkStillWanted();
    rowsRead += rows;
    giveUpIfLarge(rowsRead > mostRows);
    leaveIf(++roundTrips > mostRoundTrips);
  }

  private void giveUpIfLarge(boolean isLarge) {
    if (isLarge && !context.view().background()) {
      throw new OrphanCount.Unfinished();
    }
    leaveIf(isLarge);
  }

  private static void leaveIf(boolean condition) {
    if (condition) {
      throw new LeftToTheCount();
    }
  }
}
