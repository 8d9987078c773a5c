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
   * In a fiber: searches from the candidates, then from all others of the commits whose candidates
   * it found dead, and so on. Returns the causes of the search's members, or nothing if a quick
   * search would take too long or a thorough one must wait.
   */
  public static Optional<Causes> run(Scout scout, Search search, IdSet candidates, long limit) {
    search.beginCounting();
    IdSet commits = new IdSet();
    IdSet next = candidates;
    while (search.decide(next)) {
      Causes found = Causes.of(search.queuedMembers(), scout);
      IdSet more = found.commits().without(commits);
      commits.addAll(more);
      next = found.candidatesOf(more, scout).without(search.members()).without(candidates);
      if (next.isEmpty()) {
        // A set that needs an approval and has no commit goes by the last use of any member.
        boolean nameless = found.byCommit().isEmpty() && search.members().size() > limit;
        return Optional.of(nameless ? Causes.of(search.members(), scout) : found);
      }
    }
    return Optional.empty();
  }
}
