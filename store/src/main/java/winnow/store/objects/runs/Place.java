package winnow.store.objects.runs;

import winnow.runtime.Keys;
import winnow.store.Kinds;

/** A version's place in the order of their keys: its object, and the TID that replaced it. */
record Place(long id, long tid) implements Comparable<Place> {
  static final Place END = new Place(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final int KEY_BYTES = 1 + 2 * Long.BYTES;

  /** For the key of a version, or one above them all. */
  static Place of(byte[] key) {
    return key.length == KEY_BYTES && Keys.number(key, 0) >= 0
        ? new Place(Keys.number(key, 0), Keys.number(key, 1))
        : END;
  }

  byte[] key() {
    return Keys.of(Kinds.OLD_VERSIONS, id, tid);
  }

  boolean isBefore(Place other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Place other) {
    return id != other.id ? Long.compare(id, other.id) : Long.compare(tid, other.tid);
  }
}
