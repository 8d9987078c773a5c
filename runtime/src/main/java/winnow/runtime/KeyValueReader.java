package winnow.runtime;

import org.jspecify.annotations.Nullable;

/** Rows in the unsigned order of their keys. */
public interface KeyValueReader {
  /** A position in a range of rows. It starts before the first. For one thread at a time. */
  interface Scan extends AutoCloseable {
    /** Moves to the next row, and returns whether there is one. */
    boolean next();

    byte[] key();

    byte[] value();

    /** The length of the value. A table on disk tells it without taking that much of the heap. */
    default int valueBytes() {
      return value().length;
    }

    @Override
    void close();
  }

  byte @Nullable [] get(byte[] key);

  /** The rows from {@code from} up to but not including {@code to}. */
  Scan scan(byte[] from, byte[] to);
}
