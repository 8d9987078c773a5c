package winnow.ledger;

import winnow.model.IdSet;

/** The objects that a transaction in parts writes, and those that it checks. */
public record LockSets(IdSet written, IdSet checked) {
  /** Whether one who holds these has the locks for those ids. The first so many are written. */
  public boolean cover(long[] ids, int writes) {
    for (int i = 0; i < ids.length; i++) {
      if (!written.contains(ids[i]) && (i < writes || !checked.contains(ids[i]))) {
        return false;
      }
    }
    return true;
  }

  /** Whether one who holds these is in the way of those. */
  public boolean exclude(long[] ids, int writes) {
    for (int i = 0; i < ids.length; i++) {
      if (exclude(ids[i], i < writes)) {
        return true;
      }
    }
    return false;
  }

  public boolean exclude(long id, boolean writes) {
    return written.contains(id) || (writes && checked.contains(id));
  }

  /** The objects in which these and the others are in each other's way. */
  public IdSet sharedWith(LockSets other) {
    IdSet shared = written.and(other.written);
    shared.addAll(written.and(other.checked));
    shared.addAll(checked.and(other.written));
    return shared;
  }

  public long bytes() {
    return written.bytes() + checked.bytes();
  }
}
