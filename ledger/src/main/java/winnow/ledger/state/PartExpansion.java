package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.Entry;

/**
 * Gathers one stretch of the log for a reader. A commit that only names its parts becomes a {@link
 * CommitPart} for each, and then the commit with its whole graph. A stretch may end between two of
 * those, so no reader holds more than a few. It blocks.
 */
final class PartExpansion {
  private final PartRows rows;
  private final long after;
  private final boolean bodies;
  private final long maxBytes;
  private final List<Batch> batches = new ArrayList<>();
  private long bytes;

  PartExpansion(PartRows rows, long after, boolean bodies, long maxBytes) {
    this.rows = rows;
    this.after = after;
    this.bodies = bodies;
    this.maxBytes = maxBytes;
  }

  /** If it is, the last batch that was added may be there only in part. */
  boolean isFull() {
    return bytes >= maxBytes;
  }

  List<Batch> batches() {
    return batches;
  }

  void add(Batch batch, long encodedBytes) {
    if (!batch.hasCommitInParts()) {
      take(batch, Math.max(encodedBytes, batch.setBytes()));
      return;
    }
    long previous = batch.previous();
    List<Entry> plain = new ArrayList<>();
    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof Commit commit && commit.isInParts()) {
        Batch before = new Batch(previous, List.copyOf(plain));
        plain.clear();
        take(before, before.setBytes());
        expand(before.last(), entry.tid(), commit);
        previous = entry.tid();
      } else {
        plain.add(entry);
      }
    }
    take(new Batch(previous, plain), encodedBytes);
  }

  private void expand(long previous, long tid, Commit commit) {
    boolean isPlain = !commit.dropsAReference();
    List<Commit.Part> parts = commit.parts().named();
    for (int i = 0; i < parts.size(); i++) {
      long at = tid - parts.size() + i;
      if (isWanted(at)) {
        var part = new CommitPart(tid, isPlain, bodies ? rows.writesOf(parts.get(i)) : List.of());
        take(single(previous, new Entry(at, part)), bodies ? parts.get(i).diskBytes() : 0);
      }
      previous = at;
    }
    if (isWanted(tid)) {
      Commit whole = rows.withGraph(tid, commit);
      take(single(previous, new Entry(tid, whole)), whole.bytes());
    }
  }

  private static Batch single(long previous, Entry entry) {
    return new Batch(previous, List.of(entry));
  }

  private boolean isWanted(long tid) {
    return tid > after && !isFull();
  }

  private void take(Batch batch, long weight) {
    if (isWanted(batch.last()) && !batch.entries().isEmpty()) {
      batches.add(batch);
      bytes += weight;
    }
  }
}
