package winnow.transfer;

import java.util.List;
import java.util.function.BiConsumer;
import winnow.model.IdSet;
import winnow.model.PositionsSeen;
import winnow.model.message.LedgerCalls;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;

/**
 * One reading of the objects that were written between two TIDs, as they were at the second. The
 * stores keep nothing for it, so it may take any time, and go on at any id of any partition. It
 * misses what dies meanwhile: a version that it misses has been replaced, and is in a later pass.
 *
 * @param after 0 in the first pass, which reads every object
 * @param nextId no id at {@code tid} is this high. It is on the {@link winnow.model.IdLine}
 * @param seen where the ledger and the stores stood when they answered. What was read counts only
 *     once {@link TransferClient#verify} has found all of these kept
 */
public record Pass(long after, long tid, long nextId, PositionsSeen seen) {
  public Pass(long after, long tid, long nextId) {
    this(after, tid, nextId, new PositionsSeen());
  }

  /** In a fiber: the pass over all objects. It waits a while for an import to end. */
  static Pass first(TransferClient transferClient) {
    long deadline = transferClient.loop().millis() + TransferClient.PATIENCE_MS;
    while (true) {
      Pass pass = upToTheEnd(transferClient, 0, new PositionsSeen());
      if (transferClient.verify(pass.seen()) == LedgerCalls.Continuity.KEPT) {
        return pass;
      }
      if (transferClient.loop().millis() > deadline) {
        throw new Unavailable("an import is under way; if it has failed, run it again");
      }
      transferClient.loop().sleep(TransferClient.RETRY_MS);
    }
  }

  /** In a fiber: the pass from this one's TID up to the end of the log. */
  Pass next(TransferClient transferClient) {
    return upToTheEnd(transferClient, tid, seen);
  }

  private static Pass upToTheEnd(TransferClient transferClient, long after, PositionsSeen seen) {
    LedgerCalls.Newest newest = newest(transferClient, seen);
    return new Pass(after, newest.position(), newest.idOnTheLine(), seen);
  }

  private static LedgerCalls.Newest newest(TransferClient transferClient, PositionsSeen seen) {
    LedgerCalls.Newest newest = transferClient.askLedger(new LedgerCalls.GetNewest());
    seen.add(newest.end());
    return newest;
  }

  /** In a fiber: whether its TID is still inside the window, so that it has missed no version. */
  public boolean isExact(TransferClient transferClient) {
    return newest(transferClient, seen).oldestSnapshot() <= tid;
  }

  /** In a fiber: some of a partition's objects, ascending from an id, with checked bodies. */
  public BulkCalls.Objects read(TransferClient transferClient, int partition, long from) {
    BulkCalls.Objects page =
        transferClient.askAnyCopy(
            new BulkCalls.GetObjects(partition, after, tid, BulkCalls.Stripe.ALL, from, true));
    seen.add(page.position());
    LostBodyCheck checked =
        LostBodyCheck.on(transferClient, partition, page.versions(), page.lost());
    return new BulkCalls.Objects(checked.versions(), page.next(), page.position(), checked.lost());
  }

  /**
   * In a fiber: hands over all of a partition's objects in batches, each with those of them whose
   * body is lost, and is given as empty. The receiver may wait.
   */
  public void readObjects(
      TransferClient transferClient,
      int partition,
      BiConsumer<List<BulkCalls.Item>, IdSet> receiver) {
    for (long from = 0; from >= 0; ) {
      BulkCalls.Objects page = read(transferClient, partition, from);
      receiver.accept(
          page.versions().stream().map(BulkCalls.Version::forExport).toList(), page.lost());
      from = page.next();
    }
  }
}
