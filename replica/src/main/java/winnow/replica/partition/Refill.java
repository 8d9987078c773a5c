package winnow.replica.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.message.Request;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.ReplicaTuning;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One attempt to build a partition into a new generation, from parts. Its place in the log and its
 * reclaimed ids come from the checkpoint of the store partition with the same number.
 */
final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
  private static final long WATCH_MS = 500;

  record GetStart(int partition, long marker, long from) implements Request<Start> {}

  /** The checkpoint's bookmark, and some of its reclaimed ids; none once they are all sent. */
  record Start(Bookmark bookmark, IdSet reclaimed) {}

  private final Lane<?> lane;
  private final int partition;
  private final long marker;
  private final long session;
  private final Scope scope;
  private final Promise<RefillCalls.Session> opened = new Promise<>();
  private final Promise<Boolean> whole = new Promise<>();
  private final Promise<Request.Done> finished = new Promise<>();
  private final Map<Integer, Long> takenThrough = new HashMap<>();
  private Promise<Boolean> writing = Promise.of(true);
  private long heardAtMs;
  private long unpacedBytes;

  Refill(Lane<?> lane, int partition, long marker) {
    this.lane = lane;
    this.partition = partition;
    this.marker = marker;
    session = lane.loop().random().nextLong();
    scope = new Scope(lane.loop(), lane.network(), _ -> abandon());
    heardAtMs = lane.loop().millis();
  }

  /** Lets other copies start from this one's checkpoints. */
  static void serveStarts(Replica replica) {
    int blocks = replica.tuning(ReplicaTuning.STANDARD).scans().reclaimedBlocks();
    replica
        .network()
        .serve(
            GetStart.class,
            replica.partition(),
            request -> {
              Replica.Checkpoint checkpoint = replica.checkpoint(request.marker());
              return replica
                  .loop()
                  .offload(
                      () ->
                          new Start(
                              Bookmark.decode(
                                  Objects.requireNonNull(checkpoint.rows().get(Bookmark.key()))),
                              checkpoint.reclaimed().from(request.from(), blocks)))
                  .await();
            });
  }

  long marker() {
    return marker;
  }

  /** In a fiber: waits until parts can be sent. */
  RefillCalls.Session awaitSession() {
    return opened.await();
  }

  void abandon() {
    Unavailable abandoned =
        new Unavailable("the rebuild of partition " + partition + " was given up on this node");
    whole.fail(abandoned);
    opened.fail(abandoned);
    finished.fail(abandoned);
  }

  /** In a fiber of the lane: the finished generation, or null if the attempt was given up. */
  Folder.@Nullable Opened run(long placedAt) {
    Loop loop = lane.loop();
    Folder folder = loop.offload(() -> Folder.fresh(lane.host().disk(), partition)).await();
    KeyValues table = loop.offload(folder::openTable).await();
    try {
      Promise<Bookmark> start = scope.fork(() -> fill(table));
      start.whenDone(
          () -> {
            if (!start.succeeded()) {
              abandon();
            }
          });
      while (!whole.doneWithin(WATCH_MS)) {
        if (loop.millis() - heardAtMs > RefillCalls.LEASE_MS) {
          abandon();
        }
      }
      whole.await();
      Bookmark bookmark =
          new Bookmark(marker, start.await().time(), start.await().paused(), placedAt);
      Folder.Opened generation = loop.offload(() -> folder.finish(table, bookmark)).await();
      finished.complete(new Request.Done());
      loop.sleep(1); // The reply leaves before the scope closes.
      LOG.info("Partition {} has been rebuilt as of TID {}", partition, marker);
      return generation;
    } catch (Unavailable | Damaged e) {
      LOG.warn("Partition {} was not rebuilt: {}", partition, e.getMessage());
      abandon();
      scope.close();
      scope.awaitQuiet();
      loop.awaitOffloaded(() -> folder.abandon(table));
      return null;
    } finally {
      scope.close();
    }
  }

  private Bookmark fill(KeyValues table) {
    Overlay rows = new Overlay(scope, table, () -> 0);
    ReclaimedIds reclaimed = new ReclaimedIds(rows);
    ReplicaKind.Builder builder = lane.kind().builder(rows, marker);
    Runnable write =
        () -> {
          builder.flush();
          Overlay.Layer layer = rows.freeze();
          writing = scope.startOffloaded(() -> table.write(layer.changes()));
          writing.whenDone(rows::dropOldest);
          writing.await();
        };
    Start start = askStore(0);
    while (!start.reclaimed().isEmpty()) {
      reclaimed.add(start.reclaimed(), rows);
      write.run();
      long[] last = {0};
      start.reclaimed().forEachBlock(id -> last[0] = id);
      long next = Ids.nextBlock(last[0]);
      start = next < 0 ? new Start(start.bookmark(), new IdSet()) : askStore(next);
    }

    scope.serve(RefillCalls.Keep.class, partition, keep -> hear(keep.session()));
    scope.serve(
        RefillCalls.Add.class,
        partition,
        add -> {
          hear(add.session());
          paceFor(add.part().length);
          awaitWritten();
          long taken = takenThrough.getOrDefault(add.source(), -1L);
          if (add.through() > taken && !whole.isDone()) {
            takenThrough.put(add.source(), add.through());
            builder.add(add.part(), taken);
            if (rows.freshBytes() > lane.unsavedLimit()) {
              write.run();
            }
          }
          return new Request.Done();
        });
    scope.serve(
        RefillCalls.Finish.class,
        partition,
        finish -> {
          hear(finish.session());
          awaitWritten();
          write.run();
          if (builder.sum() == finish.sum()) {
            whole.complete(true);
          } else {
            rejectAsInexact();
          }
          return finished.await();
        });
    scope.startServing();
    opened.complete(new RefillCalls.Session(session));
    return start.bookmark();
  }

  private void rejectAsInexact() {
    lane.host().counters().get("index_builds_inexact").increment();
    LOG.error(
        "Partition {} did not get exactly what the stores sent, and is thrown away", partition);
    abandon();
  }

  private Start askStore(long from) {
    Start start = lane.cluster().askCopy(Role.STORE, new GetStart(partition, marker, from));
    heardAtMs = scope.millis();
    return start;
  }

  /** Every source may send a few references, so small parts share a turn. */
  private void paceFor(int bytes) {
    unpacedBytes += bytes;
    if (unpacedBytes >= lane.host().tuning(ReplicaTuning.STANDARD).scans().pacedBytes()) {
      unpacedBytes = 0;
      lane.pacer().pace(0);
    }
  }

  private void awaitWritten() {
    while (!writing.succeeded()) {
      writing.await();
    }
  }

  private Request.Done hear(long of) {
    if (of != session) {
      throw new Unavailable("this node has lost that rebuild of partition " + partition);
    }
    heardAtMs = scope.millis();
    return new Request.Done();
  }
}
