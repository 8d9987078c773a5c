package winnow.collector.index.trash;

import winnow.model.codec.Codec;
import winnow.model.message.DetachCalls;
import winnow.model.message.ExplainCalls.Totals;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;

/**
 * Running sums of the objects that carry their marks in their rows, until the index is told that
 * they are reclaimed.
 */
public final class RowTotals {
  private static final byte[] KEY = Keys.of(Trash.SMALL, 0);
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private record Saved(Totals all, Totals ofLargeCommits) {}

  private final Rows stored;
  private final long largeObjects;
  private final Gauge smallBytes;
  private final LargestBodies largest = new LargestBodies();
  private Totals all = Totals.NONE;
  private Totals ofLargeCommits = Totals.NONE;
  private boolean changed;

  /** A commit is large if it orphaned at least {@code largeObjects}. */
  public RowTotals(Rows stored, long largeObjects, Counters counters) {
    smallBytes = new Gauge(counters, DetachCalls.SMALL_BYTES);
    this.stored = stored;
    this.largeObjects = largeObjects;
    byte[] bytes = stored.get(KEY);
    if (bytes != null) {
      Saved saved = CODEC.decode(bytes);
      all = saved.all();
      ofLargeCommits = saved.ofLargeCommits();
    }
    show();
  }

  public Totals all() {
    return all;
  }

  public LargestBodies largest() {
    return largest;
  }

  public Totals ofLargeCommits() {
    return ofLargeCommits;
  }

  /** What one object adds. */
  public static Totals of(long id, Mark mark, long bytes) {
    return new Totals(mark.top() == id ? 1 : 0, 1, bytes);
  }

  /** Adds an object, or takes it out if {@code sign} is -1. */
  public void count(long id, Mark mark, long bytes, int sign) {
    Totals change = of(id, mark, bytes).times(sign);
    largest.count(id, mark.commit(), bytes, sign);
    all = all.plus(change);
    if (mark.size().objects() >= largeObjects) {
      ofLargeCommits = ofLargeCommits.plus(change);
    }
    changed = true;
  }

  public void flush() {
    if (changed && all.objects() == 0) {
      stored.delete(KEY);
    } else if (changed) {
      stored.put(KEY, CODEC.encode(new Saved(all, ofLargeCommits)));
    }
    changed = false;
    show();
  }

  public void close() {
    smallBytes.show(0);
  }

  public void show() {
    smallBytes.show(all.bytes() - ofLargeCommits.bytes());
  }
}
