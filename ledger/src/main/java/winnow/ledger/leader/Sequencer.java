package winnow.ledger.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import winnow.ledger.Spacing;
import winnow.model.log.Batch;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Replayed;
import winnow.model.log.SweepRecord;
import winnow.runtime.Consensus;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Gives TIDs and turns records into batches, for one term.
 *
 * <p>A record is ordered when it is appended, and all that follows is decided as if it will commit.
 * That holds because a term's batches commit as a prefix, and the deciding state ends with the
 * term. Batches leave at least 2 ms apart and only a few are in flight, so they grow with the load.
 */
public final class Sequencer {
  private static final int MAX_IN_FLIGHT = 4;
  private static final long SPACING_MS = 2;
  private static final long BATCH_BYTES = 2 << 20;
  private static final long MAX_QUEUED_BYTES = 192 << 20;

  /** A record's place, and the moment at which a quorum has it. */
  public record Appended(long tid, Promise<Boolean> durable) {
    /** In a fiber. Throws Unavailable if the term ends first, with the outcome unknown. */
    public long await() {
      durable.await();
      return tid;
    }
  }

  private static final class Pending {
    final Batch batch;
    final Promise<Boolean> durable = new Promise<>();
    long bytes;
    long sentNanos;
    boolean hasCommit;

    Pending(long previous) {
      batch = new Batch(previous, new ArrayList<>());
    }
  }

  private final Loop loop;
  private final Consensus consensus;
  private final long term;
  private final Spacing spacing;
  private final ArrayDeque<Pending> queued = new ArrayDeque<>();
  private final ArrayDeque<Pending> inFlight = new ArrayDeque<>();
  private long newest;
  private long queuedBytes;
  private long slowestNanos;
  private boolean resting;
  private boolean stopped;

  public Sequencer(
      Loop loop, Consensus consensus, long term, long position, DoubleSupplier machineLoad) {
    spacing = new Spacing(SPACING_MS, machineLoad);
    this.loop = loop;
    this.consensus = consensus;
    this.term = term;
    newest = position;
  }

  public long term() {
    return term;
  }

  /** The batch that commits next, which spares the leader from decoding its own. */
  public Batch oldestInFlight() {
    return inFlight.getFirst().batch;
  }

  /** The oldest batch in flight has committed and been applied. */
  public void committed() {
    Pending done = inFlight.remove();
    queuedBytes -= done.bytes;
    if (done.hasCommit) {
      slowestNanos = Math.max(slowestNanos, Math.max(1_000, loop.nanos() - done.sentNanos));
    }
    done.durable.complete(true);
    send();
  }

  /** Whether this member may have voted in a later term. */
  boolean mayHaveVotedSince() {
    try {
      return consensus.term() > term;
    } catch (Unavailable unproven) {
      return true;
    }
  }

  long epochAbove() {
    return consensus.epochAbove();
  }

  /** The newest TID given, committed or not. */
  public long newest() {
    return newest;
  }

  public Appended append(LogRecord record) {
    // A commit's parts are served under the TIDs just below its own.
    int reserved = record instanceof Commit commit ? commit.parts().named().size() : 0;
    return appendAbove(newest + reserved, _ -> record);
  }

  /** Appends a record that names its own TID. */
  Appended append(LongFunction<LogRecord> recordAt) {
    return appendAbove(newest, recordAt);
  }

  /** Appends a record whose TID is also above {@code aboveTid}. */
  Appended appendAbove(long aboveTid, LongFunction<LogRecord> recordAt) {
    long tid = Math.max(Math.max(newest, aboveTid) + 1, loop.wallMicros());
    LogRecord record = recordAt.apply(tid);
    long bytes = roughSize(record);
    Pending pending = room(bytes);
    pending.batch.entries().add(new Entry(tid, record));
    pending.bytes += bytes;
    pending.hasCommit |= record instanceof Commit || record instanceof LedgerRecord.Prepared;
    queuedBytes += bytes;
    newest = tid;
    return new Appended(tid, pending.durable);
  }

  /**
   * In a fiber: waits for all appended so far, and for proof that this member led after the call.
   */
  public void confirm() {
    barrier().await();
  }

  /** Adds no record, and is durable once all appended so far is. */
  public Appended barrier() {
    return new Appended(newest, room(0).durable);
  }

  public boolean overloaded() {
    return queuedBytes > MAX_QUEUED_BYTES;
  }

  /** How long the oldest batch in flight has waited for a quorum. */
  public long oldestWaitMs() {
    return inFlight.isEmpty() ? 0 : (loop.nanos() - inFlight.getFirst().sentNanos) / 1_000_000;
  }

  boolean stopped() {
    return stopped;
  }

  /** How long the slowest batch with a commit took since the last call, or 0 if there was none. */
  public long takeSlowestMicros() {
    long micros = slowestNanos / 1_000;
    slowestNanos = 0;
    return micros;
  }

  void stop() {
    stopped = true;
    Stream.concat(inFlight.stream(), queued.stream())
        .toList()
        .forEach(pending -> pending.durable.fail(deposed()));
    inFlight.clear();
    queued.clear();
  }

  private Pending room(long bytes) {
    if (stopped) {
      throw deposed();
    }
    if (queued.isEmpty() || (bytes > 0 && queued.getLast().bytes + bytes > BATCH_BYTES)) {
      queued.add(new Pending(newest));
      loop.execute(this::send);
    }
    return queued.getLast();
  }

  private void send() {
    if (!queued.isEmpty() && !resting && inFlight.size() < MAX_IN_FLIGHT) {
      resting = true;
      Pending next = queued.remove();
      loop.after(spacing.afterMs(next.batch.entries().size()), this::endRest);
      next.sentNanos = loop.nanos();
      inFlight.add(next);
      consensus.append(term, next.batch.encode());
    }
  }

  private void endRest() {
    resting = false;
    send();
  }

  private static Unavailable deposed() {
    return new Unavailable("the ledger's leader changed");
  }

  private static long roughSize(LogRecord record) {
    if (record instanceof LedgerRecord.Ordered || record instanceof LedgerRecord.Followed) {
      return 0; // It never opens a batch, so it commits together with the record that it is about.
    }
    return 64
        + switch (record) {
          case Commit commit -> commit.bytes();
          case Replayed objects -> objects.bytes();
          case LedgerRecord.Prepared prepared -> prepared.bytes();
          case LedgerRecord.Staged part -> part.content().length;
          case LedgerRecord.Validated part -> part.bytes();
          case SweepRecord.Condemn condemn -> condemn.ids().bytes();
          case SweepRecord.Spare spare -> spare.ids().bytes();
          case JudgeRecord.Verdict verdict -> 32 * verdict.entries();
          case JudgeRecord.Piece piece -> piece.setBytes();
          case CollectorRecord _ -> 16 << 10;
          default -> 0;
        };
  }
}
