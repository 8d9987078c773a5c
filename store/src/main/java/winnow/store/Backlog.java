package winnow.store;

import java.util.OptionalLong;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Damaged;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Background work that is still to do, oldest first. It lives in the rows, so it is saved together
 * with the changes that call for it and with those that finish it, and takes no memory.
 */
public final class Backlog<T> {
  /** {@code dueMs} is on the log's clock. */
  public record Item<T>(long dueMs, T work) {}

  private final Rows rows;
  private final char kind;
  private final Codec<T> codec;

  /** Kept in a row too: a scan for the first item would wade through those that are done. */
  private long head;

  private long tail;

  /** Empty until it is asked for, which is far more often than it changes. */
  private OptionalLong oldestDueMs = OptionalLong.empty();

  private Promise<Boolean> added = new Promise<>();

  public Backlog(Rows rows, char kind, Class<T> type) {
    this.rows = rows;
    this.kind = kind;
    this.codec = Codec.of(type);
    byte[] ends = rows.get(Keys.of(kind));
    if (ends != null) {
      Decoder in = new Decoder(ends);
      head = in.number();
      tail = in.number();
    }
  }

  public void add(long dueMs, T work) {
    put(tail++, dueMs, work);
    writeEnds();
    added.complete(true);
  }

  public long size() {
    return tail - head;
  }

  /** The item with {@code index} older ones before it. */
  public Item<T> get(long index) {
    Decoder in = row(index);
    return new Item<>(in.number(), codec.read(in));
  }

  /** When the oldest item fell due, or {@code nowMs} if none has. */
  public long settledMs(long nowMs) {
    if (size() > 0 && oldestDueMs.isEmpty()) {
      oldestDueMs = OptionalLong.of(row(0).number());
    }
    return Math.min(nowMs, oldestDueMs.orElse(nowMs));
  }

  /** Leaves only this much to do of the oldest item. */
  public void replaceOldest(T rest) {
    put(head, row(0).number(), rest);
  }

  public void removeOldest(int items) {
    oldestDueMs = items == 0 ? oldestDueMs : OptionalLong.empty();
    for (int i = 0; i < items; i++) {
      rows.delete(Keys.of(kind, head++));
    }
    writeEnds();
  }

  /** Starts a fiber that takes turns for as long as there are items, and sleeps otherwise. */
  public void workOff(Loop loop, Runnable turn) {
    loop.repeat(
        1,
        () -> {
          while (size() > 0) {
            turn.run();
          }
          added = new Promise<>();
          added.await();
        });
  }

  private void put(long place, long dueMs, T work) {
    Encoder out = new Encoder().number(dueMs);
    codec.write(out, work);
    rows.put(Keys.of(kind, place), out.toArray());
  }

  private Decoder row(long index) {
    byte[] row = rows.get(Keys.of(kind, head + index));
    if (row == null) {
      throw new Damaged("item " + (head + index) + " of backlog '" + kind + "' is missing");
    }
    return new Decoder(row);
  }

  private void writeEnds() {
    rows.put(Keys.of(kind), new Encoder().number(head).number(tail).toArray());
  }
}
