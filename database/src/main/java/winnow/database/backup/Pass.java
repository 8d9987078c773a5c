package winnow.database.backup;

import java.util.List;
import java.util.function.BiConsumer;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.model.message.LedgerCalls;

/**
 * One reading of the objects that were written between two TIDs, as they were at the second. The
 * stores keep nothing for it, so it may take any time, and go on at any id of any partition. It
 * misses what dies meanwhile: a version that it misses has been replaced, and is in a later pass.
 *
 * @param after 0 in the first pass, which reads every object
 * @param nextId no id at {@code tid} is this high
 */
public record Pass(long after, long tid, long nextId) {
  /** In a fiber: the pass from a TID up to the end of the log. */
  public static Pass since(Courier courier, long after) {
    LedgerCalls.Newest newest = courier.askLedger(new LedgerCalls.GetNewest());
    return new Pass(after, newest.position(), newest.nextId());
  }

  /** In a fiber: whether its TID is still inside the window, so that it has missed no version. */
  public boolean isExact(Courier courier) {
    return courier.askLedger(new LedgerCalls.GetNewest()).oldestSnapshot() <= tid;
  }

  /** In a fiber: some of a partition's objects, ascending from an id, with checked bodies. */
  public BulkCalls.Objects read(Courier courier, int partition, long from) {
    return courier.askAnyCopy(
        new BulkCalls.GetObjects(partition, after, tid, BulkCalls.Stripe.ALL, from, true));
  }

  /**
   * In a fiber: hands over all of a partition's objects in batches, each with those of them whose
   * body is lost, and is given as empty. The receiver may wait.
   */
  public void readObjects(
      Courier courier, int partition, BiConsumer<List<BulkCalls.Item>, IdSet> receiver) {
    for (long from = 0; from >= 0; ) {
      BulkCalls.Objects page = read(courier, partition, from);
      receiver.accept(page.versions().stream().map(BulkCalls.Version::item).toList(), page.lost());
      from = page.next();
    }
  }
}
