package winnow.collector.limit;

import java.util.List;
import java.util.stream.IntStream;
import winnow.collector.index.Marks;
import winnow.collector.index.trash.Detach;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Tells the ledger which of the commits that are due still have orphans, so that it can forget what
 * the others orphaned.
 */
final class DetachCensus {
  private static final long EVERY_MS = 10_000;
  private static final int DETACHES_A_PAGE = 256;
  private static final int PAGES_A_TURN = 16;

  @Since(5)
  @RequestId(value = 0x6e2fa90c51d7b834L, cost = Cost.PACED)
  record ListDetaches(int partition, long position, long after) implements Request<Listed> {}

  /** The partition has orphans of no other commit through {@code through}. */
  record Listed(IdSet commits, long through) {}

  private final Replica replica;
  private final Marks marks;
  private final IndexClient copies;

  /** Where the next page begins. */
  private long after;

  /** No commit through this TID has orphans. */
  private long emptyThrough;

  DetachCensus(Replica replica, Marks marks, IndexClient copies) {
    this.replica = replica;
    this.marks = marks;
    this.copies = copies;
    replica.network().serve(ListDetaches.class, replica.partition(), this::list);
  }

  void start() {
    replica.loop().repeat(EVERY_MS, this::run);
  }

  private void run() {
    if (!replica.leads() || replica.paused()) {
      return;
    }
    long due = Math.min(marks.judged().through(), replica.time().oldestSnapshot());
    for (int page = 0; page < PAGES_A_TURN && after < due; page++) {
      report(due);
    }
    after = after < due ? after : emptyThrough;
  }

  private void report(long due) {
    List<Promise<Listed>> replies =
        IntStream.range(0, replica.partitions())
            .mapToObj(to -> new ListDetaches(to, replica.position(), after))
            .map(request -> copies.ask(request, new Viewpoint(0, 0, false, 0)))
            .toList();
    IdSet commits = new IdSet();
    long through = due;
    for (Listed listed : Promise.awaitAll(replies)) {
      commits.addAll(listed.commits());
      through = Math.min(through, listed.through());
    }
    IdSet left = commits.takeThrough(through);
    // The ledger removes only so many at a time, so a pass's first report covers all before it.
    long from = after == emptyThrough ? 0 : after;
    replica.cluster().submit(new LedgerRecord.DetachesLeft(marks.builtAt(), from, through, left));
    if (after == emptyThrough) {
      emptyThrough = left.isEmpty() ? through : left.next(0) - 1;
    }
    after = through;
  }

  private Listed list(ListDetaches request) {
    replica.awaitPosition(request.position());
    marks.requireBuiltBy(request.position());
    List<Detach> some = marks.trash().after(request.after(), DETACHES_A_PAGE);
    return new Listed(
        IdSet.of(some.stream().mapToLong(Detach::commit).toArray()),
        some.size() < DETACHES_A_PAGE ? Long.MAX_VALUE : some.getLast().commit());
  }
}
