package winnow.ledger.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.JudgeRecord;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The commits that the judge has found to orphan nothing, such as moves. A pause need not keep what
 * those replaced. Its rows are saved and dropped with those of the {@link DropHistory}.
 */
public final class VerdictHistory {
  private static final char STRETCHES = 'v';
  private static final Codec<Stretch> STRETCH = Codec.of(Stretch.class);

  /** Of the commits after one TID and through another, only these detached anything. */
  record Stretch(long after, long through, IdSet detaching) {
    boolean clears(long tid) {
      return after < tid && tid <= through && !detaching.contains(tid);
    }

    Stretch endingBy(long tid) {
      return new Stretch(Math.min(after, tid), Math.min(through, tid), detaching.copy());
    }
  }

  private final KeyValueReader table;
  private final ExpiringRows expiring;

  /** Those of the last save, which may not be durable yet, and then those that are unsaved. */
  private final List<Stretch> recent = new ArrayList<>();

  private int saving;

  /**
   * Saved rows count only through both TIDs. The last save removes the rest for the second, and the
   * next save for the first.
   */
  private long forgottenAfter = Long.MAX_VALUE;

  private long removingAfter = Long.MAX_VALUE;

  public VerdictHistory(KeyValueReader table) {
    this.table = table;
    expiring = new ExpiringRows(table, STRETCHES);
  }

  /**
   * For a verdict that counts, and that judges the commits after this TID. It clears no commit
   * between a cut and its paste, since a pin hides what those have detached.
   */
  public void add(long after, JudgeRecord.Verdict verdict) {
    RangeSet<Long> exact = TreeRangeSet.create();
    exact.add(Range.openClosed(after, Math.max(after, verdict.result().through())));
    for (JudgeRecord.Pin pin : verdict.result().moves()) {
      exact.remove(Range.openClosed(pin.cut() - 1, pin.paste() - 1));
    }
    IdSet detaching = new IdSet();
    verdict.sizes().forEach(size -> detaching.add(size.commit()));
    for (Range<Long> span : exact.asRanges()) {
      add(span.lowerEndpoint(), span.upperEndpoint(), detaching.takeThrough(span.upperEndpoint()));
    }
  }

  private void add(long after, long through, IdSet detaching) {
    boolean joins = recent.size() > saving && recent.getLast().through() == after;
    Stretch earlier = joins ? recent.removeLast() : new Stretch(after, after, new IdSet());
    earlier.detaching().addAll(detaching);
    recent.add(new Stretch(earlier.after(), through, earlier.detaching()));
  }

  /** In a fiber: those of these ascending TIDs that are known to have orphaned nothing. */
  public IdSet harmlessAmong(long[] tids, Loop loop) {
    IdSet harmless = new IdSet();
    recent.forEach(stretch -> Arrays.stream(tids).filter(stretch::clears).forEach(harmless::add));
    long savedThrough = Math.min(forgottenAfter, removingAfter);
    loop.awaitOffloaded(
        () -> {
          Stretch stretch = new Stretch(0, 0, new IdSet());
          for (long tid : tids) {
            stretch = tid > stretch.through() ? savedFrom(tid) : stretch;
            if (tid <= savedThrough && stretch.clears(tid)) {
              harmless.add(tid);
            }
          }
        });
    return harmless;
  }

  /**
   * A new index judges the commits after this TID again. It may see other cuts and pastes as moves,
   * and so give an orphan to a commit that had none. An operator may have heard of either commit,
   * so none of them counts as harmless any more.
   */
  public void forgetAfter(long tid) {
    recent.replaceAll(stretch -> stretch.endingBy(tid));
    forgottenAfter = Math.min(forgottenAfter, tid);
  }

  /**
   * Begins the next save. The one before it must be durable. The result blocks, and hands over the
   * rows.
   */
  public Runnable save(Consumer<KeyValues.Change> rows) {
    recent.subList(0, saving).clear();
    saving = recent.size();
    List<Stretch> fresh = List.copyOf(recent);
    long end = forgottenAfter;
    removingAfter = end;
    forgottenAfter = Long.MAX_VALUE;
    return () -> {
      if (end != Long.MAX_VALUE) {
        try (KeyValueReader.Scan scan =
            table.scan(Keys.of(STRETCHES, end + 1), Keys.after(STRETCHES))) {
          while (scan.next()) {
            rows.accept(new KeyValues.Change(scan.key(), null));
          }
        }
        put(savedFrom(end + 1).endingBy(end), rows);
      }
      fresh.forEach(stretch -> put(stretch, rows));
    };
  }

  private static void put(Stretch stretch, Consumer<KeyValues.Change> rows) {
    if (stretch.after() < stretch.through()) {
      rows.accept(
          new KeyValues.Change(
              Keys.of(STRETCHES, stretch.through()), STRETCH.encodeVersioned(stretch)));
    }
  }

  /** Blocks. Hands over the removal of the rows through a TID. */
  public void dropThrough(long tid, Consumer<KeyValues.Change> rows) {
    expiring.dropThrough(tid, rows);
  }

  private Stretch savedFrom(long tid) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(STRETCHES, tid), Keys.after(STRETCHES))) {
      return scan.next()
          ? STRETCH.decodeVersioned(scan.value(), "the history of verdicts")
          : new Stretch(Long.MAX_VALUE, Long.MAX_VALUE, new IdSet());
    }
  }
}
