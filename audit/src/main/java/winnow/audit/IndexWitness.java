package winnow.audit;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.view.IndexView;
import winnow.replica.Replica;
import winnow.replica.Slices;

/** An index copy's part in audits: it sums its rows, and tells what it has yet to look at. */
public final class IndexWitness {
  private final Replica replica;
  private final Slices<IndexView, IndexView.Row> slices;

  /** Serves audits for as long as the copy lives. */
  public static void attach(Replica replica, Function<Replica.Checkpoint, IndexView> view) {
    IndexWitness witness = new IndexWitness(replica, new Slices<>(replica, view));
    replica.network().serve(Calls.SumIndex.class, replica.partition(), witness::sum);
    replica
        .network()
        .serve(Calls.FindUnreleased.class, replica.partition(), witness::findUnreleased);
    replica
        .network()
        .serve(
            Calls.GetQueued.class,
            replica.partition(),
            request -> new Calls.Queued(witness.slices.step(request.marker(), IndexView::queued)));
  }

  private IndexWitness(Replica replica, Slices<IndexView, IndexView.Row> slices) {
    this.replica = replica;
    this.slices = slices;
  }

  private Calls.IndexSums sum(Calls.SumIndex request) {
    var sums =
        new Object() {
          long rows;
          long edges;
        };
    Map<Integer, Calls.Unreleased> unreleased = new TreeMap<>();
    long next =
        slices.scan(
            request.marker(),
            request.from(),
            row -> {
              if (!row.reclaimed()) {
                sums.rows += Hashes.row(row.id(), row.size(), row.referents());
                row.referrers().forEach(referrer -> sums.edges += Hashes.edge(referrer, row.id()));
                return;
              }
              for (long target : row.referents()) {
                Calls.Unreleased share =
                    unreleased.computeIfAbsent(
                        Ids.partition(target, replica.partitions()),
                        partition -> new Calls.Unreleased(partition, new IdSet(), new IdSet()));
                share.referrers().add(row.id());
                share.targets().add(target);
              }
            });
    return new Calls.IndexSums(next, sums.rows, sums.edges, List.copyOf(unreleased.values()));
  }

  private Calls.FoundUnreleased findUnreleased(Calls.FindUnreleased request) {
    Replica.Checkpoint checkpoint = replica.checkpoint(request.marker());
    return slices.step(
        request.marker(),
        view -> {
          IdSet found = new IdSet();
          long[] edges = {0};
          for (long target :
              request
                  .targets()
                  .without(checkpoint.reclaimed().among(request.targets()))
                  .toArray()) {
            for (IndexView.Row row : view.scan(target, 1)) {
              row.referrers()
                  .forEach(
                      referrer -> {
                        if (row.id() == target && request.referrers().contains(referrer)) {
                          found.add(target);
                          edges[0] += Hashes.edge(referrer, target);
                        }
                      });
            }
          }
          return new Calls.FoundUnreleased(found, edges[0]);
        });
  }
}
