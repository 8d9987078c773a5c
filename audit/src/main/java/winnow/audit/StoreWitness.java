package winnow.audit;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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

  private static final long OFFER_AGAIN_MS = 200;

  /** By then the auditor would have given a recipient up, if it could not reach it either. */
  private static final int TIMEOUTS_UNTIL_CUT_OFF = 8;

  /** One audit's mark in this partition, and its dealings with the others. */
  private static final class Session {
    final Calls.Run run;
    final Marking marking;

    /** These wait for the next step, since one under way uses the marking off the loop. */
    IdSet offered = new IdSet();

    final Outbound outbound;

    /** For each recipient whose last offer failed, since when they have. */
    final Map<Calls.Recipient, Long> failingSinceMs = new HashMap<>();

    final long memory;
    long step = -1;
    long markingBytes;
    Promise<Calls.Marked> reply = new Promise<>();

    Session(Calls.Run run, Replica replica, AuditTuning tuning) {
      this.run = run;
      marking = new Marking(replica.partition(), replica.partitions());
      outbound = new Outbound(replica.partitions(), tuning);
      memory = replica.loop().random().nextLong();
    }
  }

  private final Replica replica;
  private final Function<Replica.Checkpoint, StoreView> view;
  private final Map<Long, Session> sessions = new TreeMap<>();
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
    sessions.remove(marker);
    lacksMemory.show(0);
    showBytes();
  }

  private void showBytes() {
    markBytes.show(
        sessions.values().stream().mapToLong(it -> it.markingBytes + it.offered.bytes()).sum());
  }

  /** Gives the mark up if the node's marks have outgrown their memory. */
  private void requireRoom(Session session) {
    showBytes();
    if (replica.counters().get(MARK_BYTES).sum() > tuning().markBytes()) {
      tooLarge = session.run;
      lacksMemory.show(1);
      sessions.remove(session.run.marker(), session);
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
    long[] edges = new long[request.onlyContents() ? 0 : replica.partitions()];
    long next =
        slices(request.marker())
            .scan(
                request.marker(),
                request.from(),
                header -> {
                  sums.objects++;
                  sums.contents += Hashes.contents(header);
                  if (request.onlyContents()) {
                    return;
                  }
                  long[] referents = header.referents();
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
      sessions.merge(run.marker(), new Session(run, replica, tuning()), StoreWitness::winner);
    }
    Session session = session(run);
    if (request.step() == session.step + 1) {
      session.step++;
      session.reply = replica.loop().fork(() -> markSlice(session, request));
    } else if (request.step() != session.step) {
      throw new Unavailable("step " + request.step() + " of the mark is out of turn");
    }
    // During a build, a step can wait for minutes for the memory that the slices take.
    return session.reply.doneWithin(tuning().callTimeoutMs() / 2)
        ? session.reply.await()
        : Calls.Marked.pending();
  }

  /** A build's coordinator may go on for a while after another has taken over. */
  private static Session winner(Session old, Session next) {
    return old.run.equals(next.run) || old.run.takeovers() > next.run.takeovers() ? old : next;
  }

  private AuditTuning tuning() {
    return replica.tuning(AuditTuning.STANDARD);
  }

  private Request.Done accept(Calls.Offer offer) {
    Session session = session(offer.run());
    session.offered.addAll(offer.referenced());
    requireRoom(session);
    return new Request.Done();
  }

  private void deliver(Session session, List<Calls.Recipient> recipients) {
    for (List<Calls.Recipient> some : Lists.partition(recipients, OFFERS_AT_ONCE)) {
      Promise.awaitAll(
          some.stream().map(to -> replica.loop().fork(() -> offer(session, to))).toList());
    }
  }

  /** What cannot be delivered is kept, since the auditor may yet name another copy. */
  private boolean offer(Session session, Calls.Recipient to) {
    IdSet rest = session.outbound.take(to.partition());
    IdSet piece = new IdSet();
    try {
      while (!rest.isEmpty()) {
        piece = Mark.takePiece(rest, Integer.MAX_VALUE);
        Witness.retries(tuning().callTimeoutMs())
            .ask(
                replica.network(),
                to.address(),
                new Calls.Offer(to.partition(), session.run, piece));
      }
      session.failingSinceMs.remove(to);
    } catch (Unavailable e) {
      long nowMs = replica.loop().millis();
      long sinceMs = session.failingSinceMs.computeIfAbsent(to, _ -> nowMs);
      if (nowMs - sinceMs >= TIMEOUTS_UNTIL_CUT_OFF * tuning().callTimeoutMs()) {
        throw e;
      }
      rest.addAll(piece);
      session.outbound.addAll(rest);
      replica.loop().sleep(OFFER_AGAIN_MS);
    }
    return true;
  }

  private Calls.Marked markSlice(Session session, Calls.Mark request) {
    deliver(session, request.recipients());
    long marker = session.run.marker();
    var slices = slices(session.run.asOf());
    Marking marking = session.marking;
    Marking.Found found = new Marking.Found();
    if (request.forgetful().length > 0) {
      marking.repeatFor(request.forgetful());
    }
    marking.reach(session.offered);
    session.offered = new IdSet();
    marking.reach(request.referenced());
    IdSet seeds = marking.unseenAmong(request.seeds());
    if (!seeds.isEmpty()) {
      marking.reach(slices.step(marker, view -> view.follow(seeds, _ -> {})));
    }
    int rows = Math.ceilDiv(slices.stepRows(), GLANCES_A_STEP);
    if (marking.unread() > 0 && marking.unread() <= rows) {
      slices.glance(marker, view -> marking.advance(view, rows, found));
    }
    if (marking.unread() > 0) {
      slices.slice(marker, view -> marking.advance(view, slices.stepRows(), found));
    }
    session.markingBytes = marking.bytes();
    requireRoom(session);
    session.outbound.addAll(found.elsewhere.toSet());
    // While there is more to do, small shares may yet grow.
    List<Calls.Frontier> frontiers =
        marking.unread() == 0 ? session.outbound.takeSmall() : List.of();
    return new Calls.Marked(
        session.memory,
        found.objects.size(),
        request.listed() ? found.objects : new IdSet(),
        found.missing,
        frontiers,
        session.outbound.large(),
        marking.unread() > 0 || !session.outbound.isEmpty());
  }

  private Calls.Unmarked unmarked(Calls.GetUnmarked request) {
    Calls.Run run = request.run();
    IdSet all = new IdSet();
    long next =
        slices(run.asOf()).scan(run.marker(), request.from(), header -> all.add(header.id()));
    return new Calls.Unmarked(next, session(run).marking.unseenAmong(all));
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
    IdSet samples = new IdSet();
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
    return new Shortcuts.Samples(session(run).marking.unseenAmong(samples), next);
  }

  private Shortcuts.Links refs(Calls.GetRefs request) {
    Calls.Run run = request.run();
    var slices = slices(run.asOf());
    List<Shortcuts.Linked> objects = new ArrayList<>();
    for (IdSet rest = session(run).marking.unseenAmong(request.ids()); !rest.isEmpty(); ) {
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

  private Session session(Calls.Run run) {
    if (run.equals(tooLarge)) {
      throw lackOfMemory();
    }
    Session session = sessions.get(run.marker());
    if (session == null || !session.run.equals(run)) {
      throw new Unavailable("this copy has lost the marks of the audit at " + run.marker());
    }
    return session;
  }
}
