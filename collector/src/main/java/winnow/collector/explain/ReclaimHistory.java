package winnow.collector.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.collector.index.Index;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;

/**
 * A bounded memory of one partition's reclaimed objects. Nothing but {@code explain} reads it.
 *
 * <p>As rows are purged, each run of consecutive ids keeps the commit of its mark. Tops have a ring
 * of their own, so that a huge subtree does not push out its own top.
 */
public final class ReclaimHistory implements Index.Departures {
  private static final long NO_PARENT = -1;

  private record Reclaim(long tid, IdSet ids) {}

  /**
   * Ids from {@code first} on, that the commit {@code lost} detached. Earlier releases also stored
   * runs with a {@code parent}, whose {@code lost} may be any drop on the way there.
   */
  private record Run(long first, int length, long lost, long parent) {}

  private record Runs(List<Run> runs) {}

  private final Ring<Reclaim> reclaims;
  private final Ring<Runs> tops;
  private final Ring<Runs> branches;
  private final List<Run> notedTops = new ArrayList<>();
  private final List<Run> notedBranches = new ArrayList<>();

  public ReclaimHistory(Replica replica, long ringBytes) {
    reclaims = new Ring<>(replica, 'h', Reclaim.class, ringBytes);
    tops = new Ring<>(replica, 'i', Runs.class, ringBytes);
    branches = new Ring<>(replica, 'j', Runs.class, ringBytes);
  }

  /** Blocks. The stores know nothing of this, so a new index takes it over from the old. */
  public static List<RowPage.Row> rowsIn(KeyValueReader table) {
    return RowPage.read(table, Keys.of('h'), Keys.after('j'), Integer.MAX_VALUE).rows();
  }

  @Override
  public void reclaimed(long tid, IdSet ids) {
    reclaims.add(new Reclaim(tid, ids));
  }

  @Override
  public void purged(long id, long commit, boolean isTop) {
    List<Run> noted = isTop ? notedTops : notedBranches;
    Run last = noted.isEmpty() ? null : noted.getLast();
    if (last != null && last.lost() == commit && id == last.first() + last.length()) {
      noted.set(noted.size() - 1, new Run(last.first(), last.length() + 1, commit, NO_PARENT));
    } else if (commit != 0) {
      noted.add(new Run(id, 1, commit, NO_PARENT));
    }
  }

  @Override
  public void batchEnded() {
    save(tops, notedTops);
    save(branches, notedBranches);
  }

  /** In a fiber: the TID of the Execute that took the object, or 0 if that is forgotten. */
  long reclaimedAt(long id) {
    long[] found = {0};
    reclaims.forEach(reclaim -> found[0] = reclaim.ids().contains(id) ? reclaim.tid() : found[0]);
    return found[0];
  }

  /** In a fiber: the commit that detached a purged object, or 0 if that is forgotten. */
  long detachedBy(long id) {
    long[] found = {0};
    Consumer<Runs> search =
        saved -> {
          for (Run run : saved.runs()) {
            if (run.parent() < 0 && id >= run.first() && id < run.first() + run.length()) {
              found[0] = run.lost();
            }
          }
        };
    search.accept(new Runs(notedTops));
    search.accept(new Runs(notedBranches));
    tops.forEach(search);
    branches.forEach(search);
    return found[0];
  }

  private static void save(Ring<Runs> ring, List<Run> runs) {
    if (!runs.isEmpty()) {
      ring.add(new Runs(runs));
      runs.clear();
    }
  }
}
