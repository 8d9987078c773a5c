package winnow.collector.limit;

import java.util.Optional;
import winnow.collector.search.Scout;
import winnow.collector.search.Search;
import winnow.model.IdSet;

/**
 * Widens a search until it holds all the orphans of every commit that it has any of. The candidates
 * of one commit lie in many partitions and jobs, and each of those alone may be under the limit.
 */
public final class OrphanCount {
  private OrphanCount() {}

  /**
   * In a fiber: searches from the candidates and all others of their commits, and so on for the
   * commits of what that finds. Returns the causes of the search's members, or nothing if a quick
   * search would take too long or a thorough one must wait.
   */
  public static Optional<Causes> run(Scout scout, Search search, IdSet candidates, Causes own) {
    IdSet commits = own.commits();
    IdSet next = Causes.candidatesOf(commits, scout);
    next.addAll(candidates);
    while (search.decide(next)) {
      Causes found = Causes.of(search.members(), scout);
      IdSet more = found.commits().without(commits);
      commits.addAll(more);
      next = Causes.candidatesOf(more, scout).without(search.members());
      if (next.isEmpty()) {
        return Optional.of(found);
      }
    }
    return Optional.empty();
  }
}
