package winnow.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.model.message.Request;
import winnow.model.view.StoreView;
import winnow.replica.Replica;
import winnow.replica.Slices;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A store copy's part in audits: it sums its headers, and follows references inside its partition.
 */
public final class StoreWitness {
  private static final long FORGET_EVERY_MS = 30_000;

  /** One audit's marks in this partition. */
  private static final class Marking {
    final IdSet seen = new IdSet();
    final IdSet todo = new IdSet();
    long step = -1;
    Promise<Calls.Marked> reply = new Promise<>();
    long usedAtMs;
  }

  private final Replica replica;
  private final Slices<StoreView> slices;
  private final Map<Long, Marking> markings = new TreeMap<>();

  /** Serves audits for as long as the copy lives. */
  public static void attach(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    StoreWitness witness = new StoreWitness(replica, new Slices<>(replica, view));
    replica.network().serve(Calls.Keep.class, replica.partition(), witness::keep);
    replica.network().serve(Calls.SumStore.class, replica.partition(), witness::sum);
    replica.network().serve(Calls.Mark.class, replica.partition(), witness::mark);
    replica.network().serve(Calls.GetUnmarked.class, replica.partition(), witness::unmarked);
    replica
        .loop()
        .repeat(
            FORGET_EVERY_MS,
            () ->
                witness
                    .markings
                    .values()
                    .removeIf(
                        marking -> replica.loop().millis() - marking.usedAtMs > FORGET_EVERY_MS));
  }

  private StoreWitness(Replica replica, Slices<StoreView> slices) {
    this.replica = replica;
    this.slices = slices;
  }

  private Request.Done keep(Calls.Keep request) {
    marking(request.marker());
    replica.checkpoint(request.marker());
    return new Request.Done();
  }

  private Calls.StoreSums sum(Calls.SumStore request) {
    var sums =
        new Object() {
          long objects;
          long contents;
          long rows;
        };
    long[] edges = new long[replica.partitions()];
    long next =
        slices.scan(
            request.marker(),
            request.from(),
            StoreView::scan,
            StoreView.Header::id,
            header -> {
              long[] referents = ReferenceDiff.referents(header.id(), header.refs());
              sums.objects++;
              sums.contents += Hashes.contents(header);
              sums.rows += Hashes.row(header.id(), header.size(), referents);
              for (long referent : referents) {
                edges[Ids.partition(referent, edges.length)] += Hashes.edge(header.id(), referent);
              }
            });
    return new Calls.StoreSums(next, sums.objects, sums.contents, sums.rows, edges);
  }

  private Calls.Marked mark(Calls.Mark request) {
    Marking marking = marking(request.marker());
    if (request.step() == marking.step + 1) {
      marking.step++;
      marking.reply = replica.loop().fork(() -> markSlice(marking, request));
    } else if (request.step() != marking.step) {
      throw new Unavailable("step " + request.step() + " of the mark is out of turn");
    }
    return marking.reply.await();
  }

  private Calls.Marked markSlice(Marking marking, Calls.Mark request) {
    IdSet elsewhere = new IdSet();
    IdSet missing = new IdSet();
    IdSet referenced = request.referenced().without(marking.seen);
    marking.seen.addAll(referenced);
    marking.todo.addAll(referenced);
    IdSet seeds = request.seeds().without(marking.seen);
    if (!seeds.isEmpty()) {
      slices.step(
          request.marker(),
          view -> {
            view.read(seeds, header -> reach(marking, header.id()));
            return true;
          });
    }
    long objects = 0;
    for (int i = 0; i < Slices.STEPS_IN_A_SLICE && !marking.todo.isEmpty(); i++) {
      objects += slices.step(request.marker(), view -> follow(view, marking, elsewhere, missing));
    }
    List<Calls.Frontier> frontiers = new ArrayList<>();
    elsewhere
        .byPartition(replica.partitions())
        .forEach((partition, ids) -> frontiers.add(new Calls.Frontier(partition, ids)));
    return new Calls.Marked(objects, missing, frontiers, !marking.todo.isEmpty());
  }

  /** Reads one step's worth of objects that are still to do, and returns how many existed. */
  private long follow(StoreView view, Marking marking, IdSet elsewhere, IdSet missing) {
    long objects = 0;
    for (int left = Slices.STEP_ROWS; left > 0 && !marking.todo.isEmpty(); ) {
      IdSet ids = marking.todo.take(left);
      IdSet found = new IdSet();
      view.read(
          ids,
          header -> {
            found.add(header.id());
            for (long ref : header.refs()) {
              if (Ids.partition(ref, replica.partitions()) == replica.partition()) {
                reach(marking, ref);
              } else {
                elsewhere.add(ref);
              }
            }
          });
      missing.addAll(ids.without(found));
      objects += found.size();
      left -= (int) ids.size();
    }
    return objects;
  }

  private static void reach(Marking marking, long id) {
    if (marking.seen.add(id)) {
      marking.todo.add(id);
    }
  }

  private Calls.Unmarked unmarked(Calls.GetUnmarked request) {
    IdSet all = new IdSet();
    long next =
        slices.scan(
            request.marker(),
            request.from(),
            StoreView::scan,
            StoreView.Header::id,
            header -> all.add(header.id()));
    Marking marking = marking(request.marker());
    if (marking.step < 0) {
      throw new Unavailable("this copy has lost the marks of the audit at " + request.marker());
    }
    return new Calls.Unmarked(next, all.without(marking.seen));
  }

  /** The marks of an audit, which are kept for as long as it keeps asking. */
  private Marking marking(long marker) {
    Marking marking = markings.computeIfAbsent(marker, _ -> new Marking());
    marking.usedAtMs = replica.loop().millis();
    return marking;
  }
}
