package winnow.replica.stream;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.message.Request;
import winnow.replica.Membership;
import winnow.replica.ReplicaTuning;
import winnow.replica.stream.StreamCalls.Answer;
import winnow.replica.stream.StreamCalls.Piece;
import winnow.replica.stream.StreamCalls.Pull;
import winnow.runtime.Heap;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Serves the log to the nodes of one role, on a loop of its own.
 *
 * <p>A pull is held until there is something for its partitions, so a commit sends messages only to
 * the nodes that hold what it touches.
 */
final class Channel {
  private static final long MAIL_MS = 250;
  private static final long IN_USE_MS = 1_000;

  private static final class Held {
    final Pull pull;
    final long after;
    final Promise<Boolean> woken = new Promise<>();
    boolean eager;

    Held(Pull pull) {
      this.pull = pull;
      this.after = pull.after();
      this.eager = pull.eager();
    }

    boolean wants(SplitBatch batch) {
      return batch.last() > after && (eager || batch.concerns(pull.partitions()));
    }
  }

  private final Membership membership;
  private final Role audience;
  private final Heap heap;
  private final ReplicaTuning.Following tuning;
  private final Loop loop;
  private final Function<Batch, List<Piece>> splitter;
  private final OldStretches oldStretches;
  private final LongAdder pulls;
  private final Set<Held> held = new LinkedHashSet<>();
  private final Queue<Runnable> mail = new ConcurrentLinkedQueue<>();
  private volatile boolean awaited;
  private @Nullable Tail tail;
  private Position head = Position.START;
  private boolean leading;
  private long inUseUntilMs = Long.MIN_VALUE;
  private long tailExpiresAtMs = Long.MAX_VALUE;

  Channel(
      Host host,
      Membership membership,
      Role audience,
      Function<Batch, List<Piece>> splitter,
      History history) {
    this.membership = membership;
    this.audience = audience;
    this.heap = host.heap();
    this.tuning = host.tuning(ReplicaTuning.STANDARD).following();
    this.loop = host.newLoop("feed-" + audience.word());
    this.splitter = splitter;
    this.oldStretches =
        new OldStretches(
            host,
            loop,
            history,
            audience != Role.COLLECTOR,
            batch -> new SplitBatch(batch, splitter));
    this.pulls = host.counters().get("feed_pulls");
    loop.execute(
        () -> {
          Network network = host.network(loop);
          network.serve(Pull.class, StreamCalls.channel(audience), this::pull);
          network.serve(StreamCalls.Hurry.class, StreamCalls.channel(audience), this::hurry);
          network.serve(StreamCalls.GetWritten.class, StreamCalls.channel(audience), this::written);
          loop.repeat(MAIL_MS, this::readMail);
        });
  }

  Loop loop() {
    return loop;
  }

  /** For any thread. */
  void restart(Position position) {
    post(
        () -> {
          tail = new Tail(heap, position.tid());
          head = position;
          held.forEach(each -> each.woken.complete(true));
        });
  }

  /** For any thread. */
  void leading(boolean isLeading) {
    post(() -> leading = isLeading);
  }

  /** For any thread. */
  void append(Batch batch, byte[] encoded) {
    post(() -> extend(batch, new SplitBatch(batch, piecesOf(batch, encoded))));
  }

  /** For any thread. */
  void expireTailAt(long millis) {
    mail.add(() -> tailExpiresAtMs = millis);
  }

  Position head() {
    readMail();
    return new Position(tail().head(), head.term());
  }

  /** Waking a thread costs more than all else done for a batch, so only a held pull is worth it. */
  private void post(Runnable change) {
    mail.add(change);
    if (awaited) {
      loop.execute(this::readMail);
    }
  }

  private void readMail() {
    for (Runnable change = mail.poll(); change != null; change = mail.poll()) {
      change.run();
    }
  }

  /**
   * A batch that nobody asks for stays for ten seconds. As objects, the JVM's collector would copy
   * it piece by piece and again and again, so only a channel that is in use keeps it that way.
   */
  private Supplier<List<Piece>> piecesOf(Batch batch, byte[] encoded) {
    if (audience == Role.RELAY) {
      return () -> List.of(new Piece(LogServer.WHOLE, encoded));
    }
    return loop.millis() < inUseUntilMs
        ? () -> splitter.apply(batch)
        : () -> splitter.apply(Batch.decode(encoded));
  }

  private void extend(Batch batch, SplitBatch split) {
    tail().append(split);
    head = batch.end(head);
    for (Held each : held) {
      if (!each.woken.isDone() && each.wants(split)) {
        each.woken.complete(true);
      }
    }
  }

  private Answer pull(Pull pull) {
    pulls.increment();
    inUseUntilMs = loop.millis() + IN_USE_MS;
    Held waiter = new Held(pull);
    readMail();
    if (waiter.after >= servedFrom() && !wantsAny(waiter)) {
      hold(waiter);
    }
    if (waiter.after >= servedFrom()) {
      return answer(pull, tail().after(waiter.after));
    }
    return oldStretches
        .after(waiter.after)
        .map(batches -> answer(pull, batches))
        .or(() -> findDiverged(pull))
        .orElse(new StreamCalls.Gone(waiter.after));
  }

  /** A feed knows every term up to its head, since a topology comes before its batch. */
  private Optional<Answer> findDiverged(Pull pull) {
    Topology topology = membership.topology();
    if (topology == null || topology.contradicts(head)) {
      throw new Unavailable("this feed does not follow the ledger's history");
    }
    for (Position position : pull.positions()) {
      if (topology.contradicts(position, head.tid())) {
        return Optional.of(new StreamCalls.Diverged(position.tid()));
      }
    }
    return Optional.empty();
  }

  private void hold(Held waiter) {
    held.add(waiter);
    awaited = true;
    // A batch may have been posted just before the flag was set.
    readMail();
    waiter.woken.doneWithin(StreamCalls.HOLD_MS);
    held.remove(waiter);
    awaited = !held.isEmpty();
  }

  private boolean wantsAny(Held waiter) {
    for (SplitBatch batch : tail().after(waiter.after)) {
      if (waiter.wants(batch)) {
        return true;
      }
    }
    return false;
  }

  private Request.Done hurry(StreamCalls.Hurry hurry) {
    for (Held each : held) {
      if (each.pull.id() == hurry.id()) {
        each.eager = true;
        if (head().tid() > each.after) {
          each.woken.complete(true);
        }
        return new Request.Done();
      }
    }
    throw new Unavailable("that pull is not being held");
  }

  private StreamCalls.Written written(StreamCalls.GetWritten request) {
    long headTid = head().tid();
    Topology topology = membership.topology();
    if (request.after() < servedFrom()
        || headTid < Math.max(request.through(), request.asker().tid())
        || topology == null
        || topology.contradicts(head)
        || head.term() != request.asker().term()) {
      throw new Unavailable("this feed does not have that part of the asker's log");
    }

    BitSet partitions = new BitSet();
    for (SplitBatch batch : tail().after(request.after())) {
      if (batch.previous() >= request.through()) {
        break;
      }
      batch.addWritten(partitions);
    }
    return new StreamCalls.Written(partitions.stream().toArray());
  }

  private Answer answer(Pull pull, Collection<SplitBatch> batches) {
    return findDiverged(pull).orElseGet(() -> gather(pull, batches));
  }

  private Answer gather(Pull pull, Collection<SplitBatch> batches) {
    List<Piece> pieces = new ArrayList<>();
    long through = pull.after();
    long bytes = 0;
    int count = 0;
    OptionalLong clockMs = OptionalLong.empty();
    for (SplitBatch batch : batches) {
      if (bytes >= tuning.answerBytes() || count++ == tuning.answerBatches()) {
        break;
      }
      bytes += take(batch.piece(Piece.NOTICES), pieces);
      for (int i = 0; i < pull.partitions().length; i++) {
        long position = pull.positions().get(i).tid();
        if (position >= batch.last()) {
          continue;
        }
        if (position > batch.previous() && !batch.passesThrough(position)) {
          return new StreamCalls.Diverged(position);
        }
        bytes += take(batch.piece(pull.partitions()[i]), pieces);
      }
      through = batch.last();
      clockMs = batch.clockMs().isPresent() ? batch.clockMs() : clockMs;
    }
    return new StreamCalls.Records(
        through, head().tid(), tail().lagMs(through, clockMs), leading, pieces);
  }

  private static int take(@Nullable Piece piece, List<Piece> pieces) {
    if (piece == null) {
      return 0;
    }
    pieces.add(piece);
    return piece.bytes().length;
  }

  /** The lowest position from which the tail is served now. */
  private long servedFrom() {
    return loop.millis() < tailExpiresAtMs ? tail().start() : tail().head();
  }

  private Tail tail() {
    if (tail == null) {
      throw new Unavailable("this feed has not started yet");
    }
    return tail;
  }
}
