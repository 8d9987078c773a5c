package winnow.collector.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Mark;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;

/**
 * A bounded memory of one partition's reclaimed objects. Nothing but {@code explain} reads it.
 *
 * <p>Only the top of a detached subtree knows the commit that detached it. So as rows are purged,
 * each run of consecutive ids keeps the referrer that it hung from, and the way up can be walked
 * later. Tops have a ring of their own, so that a huge subtree does not push out its own top.
 */
public final class ReclaimHistory implements Index.Departures {

  private record Reclaim(long tid, IdSet ids) {}

  /** Ids from {@code first} on, that all lead to {@code parent}, with {@code lost} on the way. */
  private record Run(long first, int length, long lost, long parent) {}

  private record Runs(List<Run> runs) {}

  private final Ring<Reclaim> reclaims;
  private final Ring<Runs> tops;
  private final Ring<Runs> branches;
  private final List<Run> noted = new ArrayList<>();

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
  public void purged(Row row, Mark mark) {
    Run last = noted.isEmpty() ? null : noted.getLast();
    if (last != null && last.lost() == mark.commit() && row.id() == last.first() + last.length()) {
      noted.set(
          noted.size() - 1, new Run(last.first(), last.length() + 1, last.lost(), last.parent()));
    } else {
      noted.add(new Run(row.id(), 1, mark.commit(), -1));
    }
  }

  @Override
  public void batchEnded() {
    save(tops, noted.stream().filter(run -> run.lost() > 0).toList());
    save(branches, noted.stream().filter(run -> run.lost() == 0).toList());
    noted.clear();
  }

  /** In a fiber: the TID of the Execute that took the object, or 0 if that is forgotten. */
  long reclaimedAt(long id) {
    long[] found = {0};
    reclaims.forEach(reclaim -> found[0] = reclaim.ids().contains(id) ? reclaim.tid() : found[0]);
    return found[0];
  }

  /** In a fiber: what is remembered of the ids. One id may have several links, or none. */
  List<Questions.Link> links(IdSet ids) {
    List<Questions.Link> links = new ArrayList<>();
    Consumer<Runs> search =
        saved -> {
          for (Run run : saved.runs()) {
            for (long id = ids.next(run.first());
                id >= run.first() && id < run.first() + run.length();
                id = ids.next(id + 1)) {
              links.add(new Questions.Link(id, run.lost(), run.parent()));
            }
          }
        };
    tops.forEach(search);
    branches.forEach(search);
    return links;
  }

  private static void save(Ring<Runs> ring, List<Run> runs) {
    if (!runs.isEmpty()) {
      ring.add(new Runs(runs));
    }
  }
}
