package winnow.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.view.StoreView;
import winnow.replica.Replica;
import winnow.replica.Slices;
import winnow.replica.chain.Joiner;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A store copy's part in audits: it sums its headers, and follows references inside its partition.
 */
public final class StoreWitness {
  /** A chain brings a few objects at a time, and must not wait for the pacer at each link. */
  private static final int GLANCES_A_STEP = 512;

  /** One audit's marks in this partition. */
  private static final class Marking {
    final IdBits seen = new IdBits();
    final IdSet todo = new IdSet();
    long step = -1;
    Promise<Calls.Marked> reply = new Promise<>();
  }

  private final Replica replica;
  private final Slices<StoreView, StoreView.Header> slices;
  private final Map<Long, Marking> markings = new TreeMap<>();

  /** Rows that were read for shortcuts since those last took a turn of the pacer. */
  private long unpacedRows;

  /** Serves audits for as long as the copy lives. */
  public static StoreWitness attach(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    StoreWitness witness = new StoreWitness(replica, new Slices<>(replica, view));
    replica.network().serve(Calls.SumStore.class, replica.partition(), witness::sum);
    replica.network().serve(Calls.Mark.class, replica.partition(), witness::mark);
    replica.network().serve(Calls.GetUnmarked.class, replica.partition(), witness::unmarked);
    replica.network().serve(Calls.SiftUnmarked.class, replica.partition(), witness::sift);
    replica.network().serve(Calls.GetSamples.class, replica.partition(), witness::samples);
    replica.network().serve(Calls.GetRefs.class, replica.partition(), witness::refs);
    return witness;
  }

  private StoreWitness(Replica replica, Slices<StoreView, StoreView.Header> slices) {
    this.replica = replica;
    this.slices = slices;
  }

  /** Drops the marks of an audit that is over. */
  public void forget(long marker) {
    markings.remove(marker);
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
            header -> {
              long[] referents = header.referents();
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
    replica.checkpoint(
        request.marker()); // A late request must not bring back marks that are forgotten.
    Marking marking = markings.computeIfAbsent(request.marker(), _ -> new Marking());
    if (request.step() == marking.step + 1) {
      marking.step++;
      marking.reply = replica.loop().fork(() -> markSlice(marking, request));
    } else if (request.step() != marking.step) {
      throw new Unavailable("step " + request.step() + " of the mark is out of turn");
    }
    return marking.reply.await();
  }

  private Calls.Marked markSlice(Marking marking, Calls.Mark request) {
    IdBits elsewhere = new IdBits();
    IdSet missing = new IdSet();
    request.referenced().forEach(id -> reach(marking, id));
    IdSet seeds = IdBits.of(request.seeds()).without(marking.seen);
    if (!seeds.isEmpty()) {
      slices.step(
          request.marker(),
          view -> {
            view.read(seeds, header -> reach(marking, header.id()));
            return true;
          });
    }
    LongAdder objects = new LongAdder();
    int rows = Math.ceilDiv(slices.stepRows(), GLANCES_A_STEP);
    if (!marking.todo.isEmpty() && marking.todo.size() <= rows) {
      objects.add(
          slices.glance(request.marker(), view -> follow(view, rows, marking, elsewhere, missing)));
    }
    if (!marking.todo.isEmpty()) {
      slices.slice(
          request.marker(),
          view -> {
            objects.add(follow(view, slices.stepRows(), marking, elsewhere, missing));
            return !marking.todo.isEmpty();
          });
    }
    List<Calls.Frontier> frontiers = new ArrayList<>();
    elsewhere
        .toSet()
        .byPartition(replica.partitions())
        .forEach((partition, ids) -> frontiers.add(new Calls.Frontier(partition, ids)));
    return new Calls.Marked(objects.sum(), missing, frontiers, !marking.todo.isEmpty());
  }

  /** Reads so many of the objects that are still to do, and returns how many existed. */
  private long follow(StoreView view, int rows, Marking marking, IdBits elsewhere, IdSet missing) {
    long objects = 0;
    for (int left = rows; left > 0 && !marking.todo.isEmpty(); ) {
      IdSet ids = marking.todo.take(left);
      IdBits found = new IdBits();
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
      missing.addAll(ids.without(found.toSet()));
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
    IdBits all = new IdBits();
    long next = slices.scan(request.marker(), request.from(), header -> all.add(header.id()));

    return new Calls.Unmarked(next, all.without(marks(request.marker())));
  }

  private Calls.Unmarked sift(Calls.SiftUnmarked request) {
    return new Calls.Unmarked(
        Slices.END, IdBits.of(request.ids()).without(marks(request.marker())));
  }

  private Shortcuts.Samples samples(Calls.GetSamples request) {
    IdBits samples = new IdBits();
    long next =
        slices.scan(
            request.marker(),
            request.from(),
            header -> {
              if (Joiner.isSample(header.id(), request.every()) && header.refs().length > 0) {
                samples.add(header.id());
              }
            });
    return new Shortcuts.Samples(samples.without(marks(request.marker())), next);
  }

  private Shortcuts.Links refs(Calls.GetRefs request) {
    List<Shortcuts.Linked> objects = new ArrayList<>();
    for (IdSet rest = IdBits.of(request.ids()).without(marks(request.marker()));
        !rest.isEmpty(); ) {
      IdSet ids = rest.take(slices.stepRows());
      Function<StoreView, List<Shortcuts.Linked>> read = view -> referrers(view, ids);
      unpacedRows += ids.size();
      if (unpacedRows < slices.stepRows()) {
        objects.addAll(slices.glance(request.marker(), read));
      } else {
        unpacedRows -= slices.stepRows();
        objects.addAll(slices.step(request.marker(), read));
      }
    }
    return new Shortcuts.Links(objects);
  }

  private static List<Shortcuts.Linked> referrers(StoreView view, IdSet ids) {
    List<Shortcuts.Linked> objects = new ArrayList<>();
    view.read(
        ids,
        header -> {
          long[] refs = header.refs();
          if (refs.length > 0) {
            objects.add(Shortcuts.Linked.withSomeOf(header.id(), refs));
          }
        });
    return objects;
  }

  private IdBits marks(long marker) {
    Marking marking = markings.get(marker);
    if (marking == null || marking.step < 0) {
      throw new Unavailable("this copy has lost the marks of the audit at " + marker);
    }
    return marking.seen;
  }
}
