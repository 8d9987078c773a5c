package winnow.replica.stream;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.log.Batch;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.Entry;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.model.log.Write;
import winnow.replica.stream.StreamCalls.Piece;

/**
 * A batch as one channel serves it. It is split when first asked for, and only once, so a feed that
 * nobody pulls from does no work.
 */
final class SplitBatch {
  private static final int PIECE_OVERHEAD_BYTES = 64;

  private final long previous;
  private final long[] tids;
  private final boolean wakesAll;
  private final boolean hasCommit;
  private final long bytes;
  private final OptionalLong clockMs;
  private @Nullable Supplier<List<Piece>> splitter;
  private List<Piece> pieces = List.of();
  private int[] partitions = {};
  private long splitBytes;

  /** The splitter gives pieces by ascending partition. */
  SplitBatch(Batch batch, Function<Batch, List<Piece>> splitter) {
    this(batch, () -> splitter.apply(batch));
  }

  /** The same, but it holds on to no more than the splitter does. */
  SplitBatch(Batch batch, Supplier<List<Piece>> splitter) {
    this.previous = batch.previous();
    this.tids = new long[batch.entries().size()];
    this.splitter = splitter;
    boolean urgent = false;
    long weight = 200 + batch.setBytes();
    OptionalLong clock = OptionalLong.empty();
    for (int i = 0; i < tids.length; i++) {
      Entry entry = batch.entries().get(i);
      tids[i] = entry.tid();
      if (entry.record() instanceof Notice.Tick tick) {
        clock = OptionalLong.of(tick.clockMs());
      } else {
        urgent |= entry.record() instanceof Notice;
      }
      weight += weigh(entry.record());
    }
    this.wakesAll = urgent;
    this.hasCommit =
        batch.entries().stream()
            .anyMatch(
                entry ->
                    entry.record() instanceof Commit
                        || entry.record() instanceof CommitPart
                        || entry.record() instanceof Replayed);
    this.bytes = weight;
    this.clockMs = clock;
  }

  long previous() {
    return previous;
  }

  long last() {
    return tids[tids.length - 1];
  }

  /** The log's clock, if the batch has a tick. */
  OptionalLong clockMs() {
    return clockMs;
  }

  /** Roughly what the whole batch takes in memory. */
  long bytes() {
    return bytes;
  }

  /** What it holds once it is split. The index's pieces have no bodies, and are far smaller. */
  long splitBytes() {
    split();
    return splitBytes;
  }

  /** Whether a position inside the batch's range is one that this log really passed through. */
  boolean passesThrough(long position) {
    return position == previous || Arrays.binarySearch(tids, position) >= 0;
  }

  /** Whether a pull for these partitions should not wait. Ticks alone can. */
  boolean concerns(int[] wanted) {
    for (int partition : wanted) {
      if (piece(partition) != null) {
        return true;
      }
    }
    return wakesAll;
  }

  /** If the batch has a commit, adds every partition that gets anything of the batch. */
  void addWritten(BitSet written) {
    if (hasCommit) {
      split();
      Arrays.stream(partitions).filter(it -> it != Piece.NOTICES).forEach(written::set);
    }
  }

  @Nullable Piece piece(int partition) {
    split();
    int at = Arrays.binarySearch(partitions, partition);
    return at < 0 ? null : pieces.get(at);
  }

  void split() {
    if (splitter != null) {
      pieces = splitter.get();
      partitions = pieces.stream().mapToInt(Piece::partition).toArray();
      splitBytes = 200 + 8L * tids.length;
      pieces.forEach(piece -> splitBytes += PIECE_OVERHEAD_BYTES + piece.bytes().length);
      splitter = null;
    }
  }

  private static long weigh(LogRecord record) {
    long weight = 100;
    switch (record) {
      case Commit commit -> {
        weight += commit.metadata().length + weigh(commit.writes());
        weight += commit.isInParts() ? commit.graph().bytes() : 0;
      }
      case CommitPart part -> weight += weigh(part.writes());
      case Replayed objects -> weight += objects.bytes() + 120L * objects.versions().size();
      case LedgerRecord.Validated part -> weight += part.bytes();
      case LedgerRecord.Prepared prepared ->
          weight += prepared.bytes() + 120L * prepared.locked().length;
      case LedgerRecord.Staged part -> weight += part.content().length;
      case CollectorRecord.Suspect suspect -> weight += suspect.ids().size();
      case CollectorRecord.Release release ->
          weight += 200L * release.references().size() + 16L * release.pairs().size();
      case CollectorRecord.Rerank rerank -> weight += 100L * rerank.lines().size();
      case JudgeRecord.Verdict verdict -> weight += 100L * verdict.entries();
      case JudgeRecord.Piece piece -> weight += piece.setBytes();
      default -> {}
    }
    return weight;
  }

  private static long weigh(List<Write> writes) {
    long weight = 0;
    for (Write write : writes) {
      weight += 120 + write.body().length;
      weight += 8L * (write.refs().length + write.undo().middle().length);
    }
    return weight;
  }
}
