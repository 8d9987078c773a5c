package winnow.audit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.view.IndexView;
import winnow.replica.Replica;
import winnow.replica.Slices;

/** An index copy's part in audits: it sums its rows, and tells what it has yet to look at. */
public final class IndexWitness {
  /** A look-up in another partition costs far more than a row of the scan. */
  private static final int SAMPLED_ONE_IN = 1_024;

  /** So many of a partition's first rows are all sampled, which covers a small database. */
  private static final int SAMPLED_FIRST = 256;

  private static final int MOST_SAMPLED_REFERRERS = 64;

  private final Replica replica;
  private final Slices<IndexView, IndexView.Row> slices;

  /** Serves audits for as long as the copy lives. */
  public static void attach(Replica replica, Function<Replica.Checkpoint, IndexView> view) {
    IndexWitness witness = new IndexWitness(replica, new Slices<>(replica, view));
    replica.network().serve(Calls.SumIndex.class, replica.partition(), witness::sum);
    replica.network().serve(Calls.GetVerdicts.class, replica.partition(), witness::verdicts);
    replica.network().serve(Calls.GetParked.class, replica.partition(), witness::parked);
    replica.network().serve(Calls.GetRanks.class, replica.partition(), witness::ranks);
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
          long marks;
        };
    long judged = slices.glance(request.marker(), IndexView::judged).through();
    IdSet detached = new IdSet();
    IdSet unjudged = new IdSet();
    List<Calls.Sampled> sample = new ArrayList<>();
    Map<Integer, Calls.Unreleased> unreleased = new TreeMap<>();
    long next =
        slices.scan(
            request.marker(),
            request.from(),
            row -> {
              if (!row.reclaimed()) {
                sums.rows += Hashes.row(row.id(), row.size(), row.referents());
                row.forEachReferrer(referrer -> sums.edges += Hashes.edge(referrer, row.id()));
                if (row.mark() != 0) {
                  sums.marks += Hashes.edge(row.mark(), row.id());
                  detached.add(row.id());
                }
                if (!request.sampled()) {
                  return;
                }
                if (row.used() > judged) {
                  unjudged.add(row.id());
                } else if ((request.from() == 0 && sample.size() < SAMPLED_FIRST)
                    || Hashes.edge(request.marker(), row.id()) % SAMPLED_ONE_IN == 0) {
                  addToSample(row, sample);
                }
                return;
              }
              for (long target : row.referents()) {
                Calls.Unreleased share =
                    unreleased.computeIfAbsent(
                        Ids.partition(target, replica.partitions()),
                        partition -> new Calls.Unreleased(partition, new IdSet(), new IdSet()));
                share.referrers().add(row.id());
                share.targets().add(target);
                if (row.mark() == 0) {
                  unjudged.add(target);
                }
              }
            });
    return new Calls.IndexSums(
        next,
        sums.rows,
        sums.edges,
        sums.marks,
        detached,
        unjudged,
        List.copyOf(unreleased.values()),
        sample);
  }

  private Calls.Verdicts verdicts(Calls.GetVerdicts request) {
    return slices.step(
        request.marker(),
        view -> {
          IdSet pinned = new IdSet();
          view.judged().pins().forEach(pin -> pinned.add(pin.id()));
          return new Calls.Verdicts(pinned, view.largeDetaches());
        });
  }

  private Calls.Unreleased parked(Calls.GetParked request) {
    return slices.step(
        request.marker(),
        view -> {
          var parked = new Calls.Unreleased(request.partition(), new IdSet(), new IdSet());
          view.forEachParked(
              release -> {
                parked.referrers().addAll(release.referrers());
                parked.targets().add(release.survivor());
              });
          return parked;
        });
  }

  private static void addToSample(IndexView.Row row, List<Calls.Sampled> sample) {
    LongArrayList referrers = new LongArrayList();
    row.forEachReferrer(
        referrer -> {
          if (referrers.size() <= MOST_SAMPLED_REFERRERS) {
            referrers.add(referrer);
          }
        });
    if (referrers.size() <= MOST_SAMPLED_REFERRERS && row.id() != Ids.ROOT) {
      sample.add(
          new Calls.Sampled(
              row.id(), row.rank(), row.mark() != 0, row.support(), referrers.toLongArray()));
    }
  }

  /** An id without a row counts as reclaimed. If it is not, the sums differ. */
  private Calls.Ranks ranks(Calls.GetRanks request) {
    return slices.step(
        request.marker(),
        view -> {
          var found = new Calls.Ranks(new ArrayList<>(), new IdSet());
          for (long id : request.ids()) {
            var row = view.find(id);
            found.ranks().add(row.map(IndexView.Row::rank).orElse(Rank.BOTTOM));
            if (row.isEmpty() || row.get().reclaimed() || row.get().mark() != 0) {
              found.gone().add(id);
            }
          }
          return found;
        });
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
            LongConsumer note =
                referrer -> {
                  if (request.referrers().contains(referrer)) {
                    found.add(target);
                    edges[0] += Hashes.edge(referrer, target);
                  }
                };
            view.find(target).ifPresent(row -> row.forEachReferrer(note));
          }
          return new Calls.FoundUnreleased(found, edges[0]);
        });
  }
}
