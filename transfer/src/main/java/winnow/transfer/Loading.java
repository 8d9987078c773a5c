package winnow.transfer;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import winnow.ledger.ImportCalls;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.message.Request;
import winnow.runtime.Heap;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;
import winnow.store.PackedItems;

/**
 * An import that is under way. Any number of loops and processes may send objects for it. Failures
 * are {@link TransferFailure} or {@link Unavailable}.
 *
 * @param tid where it began in the log, which is also the version of all that it loads
 */
public record Loading(long tid, SlowStores slowStores) {
  private static final int RECLAIMED_A_RECORD = 1 << 20;
  private static final int HEAP_PARTS_TO_ONE_OF_IDS = 3;

  /** Other copies may answer after an exchange of missed batches than before it. */
  private static final int MOST_EXCHANGES = 3;

  /**
   * Closes the database to commits, if it is new, or takes up an import that was interrupted.
   *
   * @param load names the objects: an import is taken up only with the same
   * @param aboveTid all later TIDs are higher
   */
  public static Loading begin(TransferClient transferClient, long load, long aboveTid) {
    transferClient.partitions();
    return new Loading(
        order(transferClient, new ImportCalls.Begin(load, aboveTid)), new SlowStores());
  }

  /** Makes objects of one partition durable on its copies, or at least on two. */
  public void send(TransferClient transferClient, int partition, List<BulkCalls.Item> items) {
    send(transferClient, partition, items, new IdSet());
  }

  /** The same, where some have a body that is lost. They stay so until they are written again. */
  public void send(
      TransferClient transferClient, int partition, List<BulkCalls.Item> items, IdSet lost) {
    send(transferClient, partition, PackedItems.of(items), lost);
  }

  /** The same for objects that are packed already. */
  public void send(TransferClient transferClient, int partition, PackedItems items, IdSet lost) {
    load(transferClient, new BulkCalls.Load(partition, tid, items, lost));
  }

  /**
   * Opens the database, with reclaiming paused, once every {@link #send} has returned. If a
   * reference would dangle, the database stays closed, and the objects that it lacks can be sent.
   *
   * @param objects how many were sent, the root included
   * @param reclaimed ids that must stay dead, so new ones begin above them
   */
  public void finish(
      TransferClient transferClient,
      long objects,
      long nextId,
      ReclaimedSet reclaimed,
      String pauseReason) {
    List<BulkCalls.Loaded> held = transferClient.forEachPartition(p -> agree(transferClient, p));
    long[] counts = held.stream().mapToLong(BulkCalls.Loaded::objects).toArray();
    long total = LongStream.of(counts).sum();
    if (total != objects) {
      throw new TransferFailure(
          "%d objects were sent but the stores hold %d: an id came twice, or disks were lost"
              .formatted(objects, total));
    }
    requireWhole(transferClient, held, nextId, reclaimed);
    long unused = Math.max(nextId, reclaimed.last() + 1);
    long[] done = {0};
    reclaimed.forEachBatch(
        RECLAIMED_A_RECORD,
        ids -> {
          order(transferClient, new ImportCalls.Reclaim(tid, done[0], ids));
          done[0] += RECLAIMED_A_RECORD;
        });
    long[] digests = held.stream().mapToLong(BulkCalls.Loaded::digest).toArray();
    boolean digested = LongStream.of(digests).anyMatch(digest -> digest != 0);
    var base = new Notice.Base(unused, counts, digested ? digests : new long[0]);
    order(transferClient, new ImportCalls.Finish(tid, base, pauseReason));
  }

  /** The same, with few reclaimed ids. */
  public void finish(
      TransferClient transferClient,
      long objects,
      long nextId,
      IdSet reclaimed,
      String pauseReason) {
    finish(transferClient, objects, nextId, ReclaimedSet.of(reclaimed), pauseReason);
  }

  /** Goes by what the stores hold, since no sender need know what the others have sent. */
  private void requireWhole(
      TransferClient transferClient,
      List<BulkCalls.Loaded> held,
      long nextId,
      ReclaimedSet reclaimed) {
    long highest =
        LinkCheck.run(
            receiver ->
                transferClient.forEachPartition(
                    it -> readLinks(transferClient, it, held.get(it), receiver)),
            reclaimed,
            Heap.ofThisJvm().part(HEAP_PARTS_TO_ONE_OF_IDS));
    if (highest >= nextId) {
      throw new TransferFailure("the next id must be above object " + highest);
    }
  }

  private boolean readLinks(
      TransferClient transferClient,
      int partition,
      BulkCalls.Loaded agreed,
      Consumer<BulkCalls.Links> receiver) {
    for (long from = 0; from >= 0; ) {
      BulkCalls.Links page =
          transferClient.askAnyCopy(
              new BulkCalls.GetLinks(partition, tid, agreed.objects(), from, agreed.digest()));
      transferClient.loop().awaitOffloaded(() -> receiver.accept(page));
      from = page.next();
    }
    return true;
  }

  static void requireNone(IdSet ids, String problem) {
    if (!ids.isEmpty()) {
      throw new TransferFailure(problem + ": " + TransferFailure.some(ids));
    }
  }

  /**
   * In a fiber: what enough of a partition's copies hold. One that has less, or other content,
   * finds out at the Base, and is copied from those.
   */
  private BulkCalls.Loaded agree(TransferClient transferClient, int partition) {
    var nothing = new BulkCalls.Load(partition, tid, PackedItems.of(List.of()), new IdSet());
    for (int exchanges = 0; ; exchanges++) {
      Map<String, BulkCalls.Loaded> copies = load(transferClient, nothing);
      long most = copies.values().stream().mapToLong(BulkCalls.Loaded::objects).max().orElse(0);
      List<BulkCalls.Loaded> fullest =
          copies.values().stream().filter(copy -> copy.objects() == most).toList();
      for (BulkCalls.Loaded copy : fullest) {
        if (Collections.frequency(fullest, copy) >= enough(transferClient, partition)) {
          return copy;
        }
      }
      if (exchanges == MOST_EXCHANGES) {
        throw new TransferFailure(
            fullest.size() > 1
                ? "import into a new cluster, because ids of partition %d were added twice, with different content"
                    .formatted(partition)
                : "too few stores hold all of partition " + partition);
      }
      new MissedBatches(transferClient, this, partition).sendAgain(copies.keySet());
    }
  }

  /** In a fiber. Waits for stores that are down, if too few others answer. */
  private Map<String, BulkCalls.Loaded> load(
      TransferClient transferClient, BulkCalls.Load request) {
    int partition = request.partition();
    Loop loop = transferClient.loop();
    long deadline = loop.millis() + TransferClient.PATIENCE_MS;
    String problem = "too few stores of partition " + partition + " answer";
    while (loop.millis() < deadline) {
      var delivery = new BatchDelivery(transferClient, slowStores, request, deadline);
      Map<String, BulkCalls.Loaded> answers = delivery.run();
      problem = delivery.lackOfRoom().orElse(problem);
      // Each copy keeps what reached it first, so they may now differ.
      for (BulkCalls.Loaded copy : answers.values()) {
        requireNone(
            copy.differing(),
            "import into a new cluster, because these ids were added twice, with different content");
      }
      if (answers.size() >= enough(transferClient, partition)) {
        return answers;
      }
      loop.sleep(TransferClient.RETRY_MS);
    }
    throw new Unavailable(problem);
  }

  private static int enough(TransferClient transferClient, int partition) {
    return Math.min(2, transferClient.copies(partition).size());
  }

  private static long order(TransferClient transferClient, Request<ImportCalls.Answer> request) {
    ImportCalls.Answer answer = transferClient.askLedger(request);
    if (!answer.refusal().isEmpty()) {
      throw new TransferFailure(answer.refusal());
    }
    return answer.tid();
  }
}
