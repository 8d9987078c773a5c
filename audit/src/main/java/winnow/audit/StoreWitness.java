package winnow.audit;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Heartbeat;
import winnow.model.message.Request;
import winnow.model.view.StoreView;
import winnow.replica.Replica;
import winnow.replica.Slices;
import winnow.replica.chain.Joiner;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Gauge;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A store copy's part in audits: it sums its headers, and follows references inside its partition.
 */
public final class StoreWitness {
  /** A chain brings a few objects at a time, and must not wait for the pacer at each link. */
  private static final int GLANCES_A_STEP = 512;

  private static final int OFFERS_AT_ONCE = 32;
  private static final String MARK_BYTES = "audit_mark_bytes";

  /** One audit's marks in this partition. */
  private static final class Marking {
    final Calls.Run run;
    final SeenIds seen = new SeenIds();
    final IdSet todo = new IdSet();

    /** These wait for the next step, since one under way uses the other sets off the loop. */
    final IdSet offered = new IdSet();

    final Outbound outbound;
    final long memory;
    long step = -1;
    long walkBytes;
    Promise<Calls.Marked> reply = new Promise<>();

    Marking(Calls.Run run, Outbound outbound, long memory) {
      this.memory = memory;
      this.run = run;
      this.outbound = outbound;
    }

    /** Only between steps. */
    void measure() {
      walkBytes = seen.bytes() + todo.bytes();
    }
  }

  private final Replica replica;
  private final Function<Replica.Checkpoint, StoreView> view;
  private final Map<Long, Marking> markings = new TreeMap<>();
  private final Gauge markBytes;
  private final Gauge lacksMemory;

  /** The last mark that was given up for want of memory. */
  private Calls.@Nullable Run tooLarge;

  /** Rows that were read for shortcuts since those last took a turn of the pacer. */
  private long unpacedRows;

  /** Serves audits for as long as the copy lives. */
  public static StoreWitness attach(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    StoreWitness witness = new StoreWitness(replica, view);
    replica.network().serve(Calls.SumStore.class, replica.partition(), witness::sum);
    replica.network().serve(Calls.Mark.class, replica.partition(), witness::mark);
    replica.network().serve(Calls.Offer.class, replica.partition(), witness::accept);
    replica.network().serve(Calls.GetUnmarked.class, replica.partition(), witness::unmarked);
    replica.network().serve(Calls.GetReferents.class, replica.partition(), witness::referents);
    replica.network().serve(Calls.GetSamples.class, replica.partition(), witness::samples);
    replica.network().serve(Calls.GetRefs.class, replica.partition(), witness::refs);
    replica.whenStopped(() -> witness.markBytes.show(0));
    replica.whenStopped(() -> witness.lacksMemory.show(0));
    return witness;
  }

  private StoreWitness(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    this.replica = replica;
    this.view = view;
    markBytes = new Gauge(replica.counters(), MARK_BYTES);
    lacksMemory = new Gauge(replica.counters(), Heartbeat.MARKS_WITHOUT_MEMORY);
  }

  /** Drops the marks of an audit that is over. */
  public void forget(long marker) {
    markings.remove(marker);
    lacksMemory.show(0);
    showBytes();
  }

  private void showBytes() {
    markBytes.show(
        markings.values().stream().mapToLong(it -> it.walkBytes + it.offered.bytes()).sum());
  }

  /** Gives the mark up if the node's marks have outgrown their memory. */
  private void requireRoom(Marking marking) {
    showBytes();
    if (replica.counters().get(MARK_BYTES).sum() > tuning().markBytes()) {
      tooLarge = marking.run;
      lacksMemory.show(1);
      markings.remove(marking.run.marker(), marking);
      showBytes();
      throw lackOfMemory();
    }
  }

  private static Unavailable lackOfMemory() {
    return new Unavailable("the audit's marks do not fit on this store; raise its memory-mib");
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
        slices(request.marker())
            .scan(
                request.marker(),
                request.from(),
                header -> {
                  long[] referents = header.referents();
                  sums.objects++;
                  sums.contents += Hashes.contents(header);
                  sums.rows += Hashes.row(header.id(), header.size(), referents);
                  for (long referent : referents) {
                    edges[Ids.partition(referent, edges.length)] +=
                        Hashes.edge(header.id(), referent);
                  }
                });
    return new Calls.StoreSums(next, sums.objects, sums.contents, sums.rows, edges);
  }

  private Slices<StoreView, StoreView.Header> slices(long asOf) {
    return new Slices<>(replica, checkpoint -> view.apply(checkpoint).asOf(asOf));
  }

  private Calls.Marked mark(Calls.Mark request) {
    Calls.Run run = request.run();
    replica.checkpoint(
        run.marker()); // A late request must not bring back marks that are forgotten.
    if (request.step() == 0) {
      markings.merge(
          run.marker(),
          new Marking(
              run,
              new Outbound(replica.partitions(), tuning()),
              replica.loop().random().nextLong()),
          StoreWitness::winner);
    }
    Marking marking = marking(run);
    if (request.step() == marking.step + 1) {
      marking.step++;
      marking.reply = replica.loop().fork(() -> markSlice(marking, request));
    } else if (request.step() != marking.step) {
      throw new Unavailable("step " + request.step() + " of the mark is out of turn");
    }
    // During a build, a step can wait for minutes for the memory that the slices take.
    return marking.reply.doneWithin(tuning().callTimeoutMs() / 2)
        ? marking.reply.await()
        : Calls.Marked.pending();
  }

  /** A build's coordinator may go on for a while after another has taken over. */
  private static Marking winner(Marking old, Marking next) {
    return old.run.equals(next.run) || old.run.takeovers() > next.run.takeovers() ? old : next;
  }

  private AuditTuning tuning() {
    return replica.tuning(AuditTuning.STANDARD);
  }

  private Request.Done accept(Calls.Offer offer) {
    Marking marking = marking(offer.run());
    marking.offered.addAll(offer.referenced());
    requireRoom(marking);
    return new Request.Done();
  }

  private void deliver(Marking marking, List<Calls.Recipient> recipients) {
    for (List<Calls.Recipient> some : Lists.partition(recipients, OFFERS_AT_ONCE)) {
      Promise.awaitAll(
          some.stream().map(to -> replica.loop().fork(() -> offer(marking, to))).toList());
    }
  }

  private boolean offer(Marking marking, Calls.Recipient to) {
    for (IdSet rest = marking.outbound.take(to.partition()); !rest.isEmpty(); ) {
      var offer =
          new Calls.Offer(to.partition(), marking.run, Mark.takePiece(rest, Integer.MAX_VALUE));
      Witness.retries(tuning().callTimeoutMs()).ask(replica.network(), to.address(), offer);
    }
    return true;
  }

  private Calls.Marked markSlice(Marking marking, Calls.Mark request) {
    deliver(marking, request.recipients());
    long marker = marking.run.marker();
    var slices = slices(marking.run.asOf());
    IdBits elsewhere = new IdBits();
    IdSet missing = new IdSet();
    marking.offered.take(Integer.MAX_VALUE).forEach(id -> reach(marking, id));
    request.referenced().forEach(id -> reach(marking, id));
    IdSet seeds = marking.seen.unseenAmong(IdBits.of(request.seeds()));
    if (!seeds.isEmpty()) {
      slices.step(
          marker,
          view -> {
            view.read(seeds, header -> reach(marking, header.id()));
            return true;
          });
    }
    IdSet objects = new IdSet();
    int rows = Math.ceilDiv(slices.stepRows(), GLANCES_A_STEP);
    if (!marking.todo.isEmpty() && marking.todo.size() <= rows) {
      objects.addAll(
          slices.glance(marker, view -> follow(view, rows, marking, elsewhere, missing)));
    }
    if (!marking.todo.isEmpty()) {
      slices.slice(
          marker,
          view -> {
            objects.addAll(follow(view, slices.stepRows(), marking, elsewhere, missing));
            return !marking.todo.isEmpty();
          });
    }
    marking.measure();
    requireRoom(marking);
    marking.outbound.addAll(elsewhere.toSet());
    // While there is more to do, small shares may yet grow.
    List<Calls.Frontier> frontiers =
        marking.todo.isEmpty() ? marking.outbound.takeSmall() : List.of();
    return new Calls.Marked(
        marking.memory,
        objects.size(),
        request.listed() ? objects : new IdSet(),
        missing,
        frontiers,
        marking.outbound.large(),
        !marking.todo.isEmpty() || !marking.outbound.isEmpty());
  }

  /** Reads so many of the objects that are still to do, and returns those that existed. */
  private IdSet follow(StoreView view, int rows, Marking marking, IdBits elsewhere, IdSet missing) {
    IdSet objects = new IdSet();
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
      IdSet existing = found.toSet();
      missing.addAll(ids.without(existing));
      objects.addAll(existing);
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
    Calls.Run run = request.run();
    IdBits all = new IdBits();
    long next =
        slices(run.asOf()).scan(run.marker(), request.from(), header -> all.add(header.id()));
    return new Calls.Unmarked(next, marking(run).seen.unseenAmong(all));
  }

  private Calls.Referents referents(Calls.GetReferents request) {
    var slices = slices(request.run().asOf());
    IdBits referents = new IdBits();
    for (IdSet rest = request.ids().copy(); !rest.isEmpty(); ) {
      IdSet ids = rest.take(slices.stepRows());
      slices.step(
          request.run().marker(),
          view -> {
            view.read(ids, header -> Arrays.stream(header.referents()).forEach(referents::add));
            return true;
          });
    }
    return new Calls.Referents(referents.toSet());
  }

  private Shortcuts.Samples samples(Calls.GetSamples request) {
    Calls.Run run = request.run();
    IdBits samples = new IdBits();
    long next =
        slices(run.asOf())
            .scan(
                run.marker(),
                request.from(),
                header -> {
                  if (Joiner.isSample(header.id(), request.every()) && header.refs().length > 0) {
                    samples.add(header.id());
                  }
                });
    return new Shortcuts.Samples(marking(run).seen.unseenAmong(samples), next);
  }

  private Shortcuts.Links refs(Calls.GetRefs request) {
    Calls.Run run = request.run();
    var slices = slices(run.asOf());
    List<Shortcuts.Linked> objects = new ArrayList<>();
    for (IdSet rest = marking(run).seen.unseenAmong(IdBits.of(request.ids())); !rest.isEmpty(); ) {
      IdSet ids = rest.take(slices.stepRows());
      Function<StoreView, List<Shortcuts.Linked>> read = view -> referrers(view, ids);
      unpacedRows += ids.size();
      if (unpacedRows < slices.stepRows()) {
        objects.addAll(slices.glance(run.marker(), read));
      } else {
        unpacedRows -= slices.stepRows();
        objects.addAll(slices.step(run.marker(), read));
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

  private Marking marking(Calls.Run run) {
    if (run.equals(tooLarge)) {
      throw lackOfMemory();
    }
    Marking marking = markings.get(run.marker());
    if (marking == null || !marking.run.equals(run)) {
      throw new Unavailable("this copy has lost the marks of the audit at " + run.marker());
    }
    return marking;
  }
}
