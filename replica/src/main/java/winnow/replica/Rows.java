package winnow.replica;

import winnow.runtime.KeyValueReader;

/**
 * A replica's table, on its loop. Changes show at once, and become durable together with the
 * position at the next save. Kinds of key are lower-case letters; the replica keeps the others. A
 * scan must be closed before the next change or wait.
 */
public interface Rows extends KeyValueReader {
  char FIRST_KIND = 'a';

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** In a fiber: gives back the space of rows in the range whose removal has been saved. */
  void compact(byte[] from, byte[] to);
}
