package winnow.database.backup;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import winnow.database.ledger.ImportCalls;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.Notice;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * An import that is under way. Any number of loops and processes may send objects for it. Failures
 * are {@link TransferFailure} or {@link Unavailable}.
 *
 * @param tid where it began in the log, which is also the version of all that it loads
 */
public record Loading(long tid) {
  private static final int RECLAIMED_A_RECORD = 1 << 20;

  /**
   * Closes the database to commits, if it is new, or takes up an import that was interrupted.
   *
   * @param load names the objects: an import is taken up only with the same
   * @param aboveTid all later TIDs are higher
   */
  public static Loading begin(Courier courier, long load, long aboveTid) {
    courier.partitions();
    return new Loading(order(courier, new ImportCalls.Begin(load, aboveTid)));
  }

  /** Makes objects of one partition durable on its copies. */
  public void send(Courier courier, int partition, List<BulkCalls.Item> items) {
    send(courier, partition, items, new IdSet());
  }

  /** The same, where some have a body that is lost. They stay so until they are written again. */
  public void send(Courier courier, int partition, List<BulkCalls.Item> items, IdSet lost) {
    for (BulkCalls.Loaded copy : load(courier, new BulkCalls.Load(partition, tid, items, lost))) {
      // Each copy keeps what reached it first.
      requireNone(
          copy.differing(),
          "import into a new cluster, because these ids were added twice, with different content");
    }
  }

  /**
   * Opens the database, with reclaiming paused, once every {@link #send} has returned. If a
   * reference would dangle, the database stays closed, and the objects that it lacks can be sent.
   *
   * @param objects how many were sent, the root included
   * @param reclaimed ids that must stay dead, so new ones begin above them; the set is used up
   */
  public void finish(
      Courier courier, long objects, long nextId, IdSet reclaimed, String pauseReason) {
    List<List<BulkCalls.Loaded>> held =
        courier.forEachPartition(
            p -> load(courier, new BulkCalls.Load(p, tid, List.of(), new IdSet())));
    long[] counts = new long[held.size()];
    Arrays.setAll(counts, partition -> agreedCount(courier, partition, held.get(partition)));
    long total = LongStream.of(counts).sum();
    if (total != objects) {
      throw new TransferFailure(
          "%d objects were sent but the stores hold %d: an id came twice, or disks were lost"
              .formatted(objects, total));
    }
    requireWhole(courier, counts, nextId, reclaimed);
    long unused = Math.max(nextId, reclaimed.last() + 1);
    for (long done = 0; !reclaimed.isEmpty(); done += RECLAIMED_A_RECORD) {
      order(courier, new ImportCalls.Reclaim(tid, done, reclaimed.take(RECLAIMED_A_RECORD)));
    }
    order(courier, new ImportCalls.Finish(tid, new Notice.Base(unused, counts), pauseReason));
  }

  /** Goes by what the stores hold, since no sender need know what the others have sent. */
  private void requireWhole(Courier courier, long[] counts, long nextId, IdSet reclaimed) {
    IdSet objects = new IdSet();
    IdSet wanted = IdSet.of(Ids.ROOT);
    courier.forEachPartition(
        partition -> {
          for (long from = 0; from >= 0; ) {
            BulkCalls.Links page =
                courier.askAnyCopy(new BulkCalls.GetLinks(partition, tid, counts[partition], from));
            objects.addAll(page.objects());
            wanted.addAll(page.referenced());
            from = page.next();
          }
          return true;
        });
    wanted.removeAll(objects);
    requireNone(wanted, "these ids are referred to, or are the root, and were not added");
    requireNone(reclaimed.and(objects), "these objects are also given as reclaimed");
    if (objects.last() >= nextId) {
      throw new TransferFailure("the next id must be above object " + objects.last());
    }
  }

  private static void requireNone(IdSet ids, String problem) {
    if (!ids.isEmpty()) {
      throw new TransferFailure(problem + ": " + TransferFailure.some(ids));
    }
  }

  /**
   * A copy with fewer objects than this finds out at the Base, and is copied from one that has all.
   */
  private static long agreedCount(Courier courier, int partition, List<BulkCalls.Loaded> copies) {
    long most = copies.stream().mapToLong(BulkCalls.Loaded::objects).max().orElse(0);
    if (copies.stream().filter(copy -> copy.objects() == most).count()
        < enough(courier, partition)) {
      throw new TransferFailure("too few stores hold all of partition " + partition);
    }
    return most;
  }

  /** In a fiber. Waits for stores that are down, if too few others answer. */
  private List<BulkCalls.Loaded> load(Courier courier, BulkCalls.Load request) {
    int partition = request.partition();
    Loop loop = courier.loop();
    long deadline = loop.millis() + Courier.PATIENCE_MS;
    while (loop.millis() < deadline) {
      List<BulkCalls.Loaded> answers = courier.askEveryCopy(request, deadline - loop.millis());
      if (answers.size() >= enough(courier, partition)) {
        return answers;
      }
      loop.sleep(Courier.RETRY_MS);
    }
    throw new Unavailable("too few stores of partition " + partition + " answer");
  }

  private static int enough(Courier courier, int partition) {
    return Math.min(2, courier.copies(partition).size());
  }

  private static long order(Courier courier, Request<ImportCalls.Answer> request) {
    ImportCalls.Answer answer = courier.askLedger(request);
    if (!answer.refusal().isEmpty()) {
      throw new TransferFailure(answer.refusal());
    }
    return answer.tid();
  }
}
