package winnow.transfer;

import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;

/**
 * An import's last check: that every id which is referred to was loaded. If the ids do not fit in
 * memory, it takes them range by range, and reads all the links again for each.
 */
final class LinkCheck {
  /** Measuring takes time by the size of the sets, so it waits for such a part of the memory. */
  private static final int MEASURES_TO_FILL = 16;

  private final SharedIds objects = new SharedIds();
  private final SharedIds wanted = new SharedIds();
  private final long mostBytes;
  private final long after;

  /** The end of the range. It comes down whenever the ids outgrow their memory. */
  private volatile long last = Long.MAX_VALUE;

  private long unmeasuredBytes;

  private LinkCheck(long mostBytes, long after) {
    this.mostBytes = mostBytes;
    this.after = after;
  }

  /**
   * Throws a {@link TransferFailure}, or returns the highest id that was loaded.
   *
   * @param links hands over all pages, on any threads, each time that it is called
   */
  static long run(
      Consumer<Consumer<BulkCalls.Links>> links, ReclaimedSet reclaimed, long mostBytes) {
    long highest = 0;
    for (long after = -1; after < Long.MAX_VALUE; ) {
      LinkCheck range = new LinkCheck(mostBytes, after);
      range.wanted.addAll(range.within(IdSet.of(Ids.ROOT)));
      links.accept(range::add);
      highest = Math.max(highest, range.finish(reclaimed));
      after = range.last;
    }
    return highest;
  }

  private void add(BulkCalls.Links page) {
    objects.addAll(within(page.objects()));
    wanted.addAll(within(page.referenced()));
    narrowIfFull(page.objects().bytes() + page.referenced().bytes());
  }

  private synchronized void narrowIfFull(long addedBytes) {
    unmeasuredBytes += addedBytes;
    if (unmeasuredBytes < mostBytes / MEASURES_TO_FILL) {
      return;
    }
    unmeasuredBytes = 0;
    if (objects.bytes() + wanted.bytes() > mostBytes) {
      long middle = (objects.bytes() > wanted.bytes() ? objects : wanted).middle();
      last = Math.clamp(middle, after + 1, last);
      objects.keepThrough(last);
      wanted.keepThrough(last);
    }
  }

  private IdSet within(IdSet ids) {
    if (after < 0 && last == Long.MAX_VALUE) {
      return ids;
    }
    IdSet rest = ids.copy();
    if (after >= 0) {
      rest.takeThrough(after);
    }
    return rest.takeThrough(last);
  }

  private long finish(ReclaimedSet reclaimed) {
    // A page may have been added while the range was narrowed.
    wanted.keepThrough(last);
    IdSet missing = new IdSet();
    IdSet dead = new IdSet();
    long highest = 0;
    for (int i = 0; i < SharedIds.PARTS; i++) {
      missing.addAll(wanted.part(i).without(objects.part(i)));
      dead.addAll(reclaimed.among(objects.part(i)));
      highest = Math.max(highest, objects.part(i).last());
    }
    Loading.requireNone(missing, "these ids are referred to, or are the root, and were not added");
    Loading.requireNone(dead, "these objects are also given as reclaimed");
    return highest;
  }
}
