package winnow.audit;

import java.util.BitSet;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.view.StoreView;

/**
 * One mark's walk inside one partition. It reads its objects in upward passes, so those that share
 * a page are read together, and the disk is read in order.
 *
 * <p>One step at a time uses it, off the loop. Only {@link #unseenAmong} may be called meanwhile.
 */
final class Marking {
  /** What some steps found. */
  static final class Found {
    final IdSet objects = new IdSet();
    final IdSet missing = new IdSet();
    final IdBits elsewhere = new IdBits();
  }

  private final int partition;
  private final int partitions;
  private final IdSet seen = new IdSet();

  /** The unread ids above {@link #passed}, and those that wait for the next pass. */
  private IdSet thisPass = new IdSet();

  private IdSet nextPass = new IdSet();
  private long passed = -1;

  /** These are read once more, for the partitions that have lost what they were sent. */
  private IdSet toRepeat = new IdSet();

  private final BitSet forgetful = new BitSet();

  Marking(int partition, int partitions) {
    this.partition = partition;
    this.partitions = partitions;
  }

  /** Queues those of the partition's ids that it has not come to yet. */
  synchronized void reach(IdSet ids) {
    IdSet fresh = ids.without(seen);
    seen.addAll(fresh);
    if (passed >= 0) {
      nextPass.addAll(fresh.takeThrough(passed));
    }
    thisPass.addAll(fresh);
  }

  synchronized IdSet unseenAmong(IdSet candidates) {
    return candidates.without(seen);
  }

  /** Has all references into these partitions found again. */
  void repeatFor(long[] others) {
    if (toRepeat.isEmpty()) {
      forgetful.clear();
    }
    for (long other : others) {
      forgetful.set((int) other);
    }
    toRepeat = seen.copy();
  }

  long unread() {
    return thisPass.size() + nextPass.size() + toRepeat.size();
  }

  long bytes() {
    return seen.bytes() + thisPass.bytes() + nextPass.bytes() + toRepeat.bytes();
  }

  /** Reads up to so many objects, and returns whether more are unread. */
  boolean advance(StoreView view, int rows, Found found) {
    for (long left = rows; left > 0 && unread() > 0; ) {
      left -=
          toRepeat.isEmpty() ? follow(view, (int) left, found) : repeat(view, (int) left, found);
    }
    return unread() > 0;
  }

  private long follow(StoreView view, int rows, Found found) {
    if (thisPass.isEmpty()) {
      thisPass = nextPass;
      nextPass = new IdSet();
    }
    IdSet ids = thisPass.take(rows);
    passed = ids.last();
    IdBits own = new IdBits();
    IdSet existing =
        view.follow(
            ids,
            ref -> (Ids.partition(ref, partitions) == partition ? own : found.elsewhere).add(ref));
    if (existing.size() < ids.size()) {
      found.missing.addAll(ids.without(existing));
    }
    found.objects.addAll(existing);
    reach(own.toSet());
    return ids.size();
  }

  private long repeat(StoreView view, int rows, Found found) {
    IdSet ids = toRepeat.take(rows);
    view.follow(
        ids,
        ref -> {
          if (forgetful.get(Ids.partition(ref, partitions))) {
            found.elsewhere.add(ref);
          }
        });
    return ids.size();
  }
}
