package winnow.replica.partition;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.MemoryUse;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.ReplicaTuning;
import winnow.replica.Slices;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.replica.partition.generation.Generation;
import winnow.replica.partition.reclaimed.ReclaimedIds;
import winnow.replica.partition.rows.Overlay;
import winnow.replica.rebuild.BuildRoom;
import winnow.replica.rebuild.PartInbox;
import winnow.replica.rebuild.ScratchFile;
import winnow.runtime.Damaged;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/**
 * One attempt to build a partition into a new generation, from parts. Its place in the log and its
 * reclaimed ids come from the checkpoint of the store partition with the same number.
 *
 * <p>Nothing is reclaimed until a build ends, so it is paced as work that is due.
 */
final class RebuildSession {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildSession.class);
  private static final long WATCH_MS = 500;

  /** The build waits for a slow copy, so one whose disk has stopped must leave it. */
  private static final long STUCK_MS = 60_000;

  private static final long NOT_WORKING = Long.MAX_VALUE;

  @RequestId(value = 0x696c4688bbf14287L, cost = Cost.PACED)
  record GetStart(int partition, long marker, long from) implements Request<Start> {}

  /** The checkpoint's bookmark, and some of its reclaimed ids; none once they are all sent. */
  record Start(AppliedPosition bookmark, IdSet reclaimed) {}

  private final Lane<?> lane;
  private final int partition;
  private final long marker;
  private final RefillCalls.Begin begin;
  private final long session;
  private final Scope scope;
  private final Promise<RefillCalls.Session> opened = new Promise<>();
  private final Promise<Long> expectedSum = new Promise<>();
  private final Promise<Boolean> whole = new Promise<>();
  private final Promise<Boolean> finished = new Promise<>();
  private final PartInbox inbox;
  private final BuildRoom room;
  private long heardAtMs;
  private long stuckAtMs = NOT_WORKING;
  private long turnDueAtMs = NOT_WORKING;

  RebuildSession(Lane<?> lane, RefillCalls.Begin begin) {
    this.lane = lane;
    this.begin = begin;
    partition = begin.partition();
    marker = begin.marker();
    session = lane.loop().random().nextLong();
    scope = new Scope(lane.loop(), lane.network(), _ -> abandon(), this::failed);
    inbox = new PartInbox(scope, lane.host().tuning(ReplicaTuning.STANDARD).scans());
    room = new BuildRoom(lane.indexRoom());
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
                              AppliedPosition.decode(
                                  Objects.requireNonNull(
                                      checkpoint.rows().get(AppliedPosition.key()))),
                              checkpoint.reclaimed().from(request.from(), blocks)))
                  .await();
            });
  }

  long marker() {
    return marker;
  }

  boolean ranOutOfRoom() {
    return room.ranOut();
  }

  /** In a fiber: waits until parts can be sent. */
  RefillCalls.Session awaitSession() {
    return opened.await();
  }

  /** In a fiber: takes no more parts, and says whether the copy became durable within a moment. */
  boolean finish(RefillCalls.Finish request) {
    hear(request.session());
    expectedSum.complete(request.sum());
    inbox.close();
    if (isStuck()) {
      abandon();
    }
    return finished.doneWithin(WATCH_MS) && finished.await();
  }

  private void failed(UncheckedIOException failure) {
    lane.host().disk().rethrowIfFatal(failure);
    scope.close();
    abandon();
  }

  void abandon() {
    Unavailable abandoned =
        new Unavailable("the rebuild of partition " + partition + " was given up on this node");
    whole.fail(abandoned);
    opened.fail(abandoned);
    finished.fail(abandoned);
  }

  /** In a fiber of the lane: the finished generation, or null if the attempt was given up. */
  Generation.@Nullable Opened run(long placedAt) {
    Loop loop = lane.loop();
    Topology topology = lane.topology();
    List<RowPage.Row> kept = loop.offload(() -> keptOfTheOldCopy(topology)).await();
    Generation folder = loop.offload(() -> Generation.fresh(lane.host().disk(), partition)).await();
    KeyValues table = loop.offload(folder::openTable).await();
    DataFile scratch = loop.offload(() -> openScratch(folder, table)).await();
    try {
      Promise<AppliedPosition> start = scope.fork(() -> fill(table, scratch, kept));
      start.whenDone(
          () -> {
            if (start.succeeded()) {
              whole.complete(true);
            } else {
              abandon();
            }
          });
      while (!whole.doneWithin(WATCH_MS)) {
        boolean forgotten =
            !expectedSum.isDone() && loop.millis() - heardAtMs > RefillCalls.LEASE_MS;
        if (forgotten || isStuck()) {
          abandon();
        }
      }
      whole.await();
      stuckAtMs = loop.millis() + STUCK_MS;
      AppliedPosition stores = start.await();
      AppliedPosition bookmark =
          new AppliedPosition(marker, stores.time(), stores.paused(), placedAt, stores.lineage());
      loop.awaitOffloaded(
          () -> {
            scratch.close();
            folder.disk().delete(folder.scratch());
          });
      Generation.Opened generation = loop.offload(() -> folder.finish(table, bookmark)).await();
      finished.complete(true);
      LOG.info("Partition {} has been rebuilt as of TID {}", partition, marker);
      return generation;
    } catch (Unavailable | Damaged | UncheckedIOException e) {
      folder.disk().rethrowIfFatal(e);
      LOG.warn("Partition {} was not rebuilt: {}", partition, e.getMessage());
      abandon();
      scope.close();
      if (loop.millis() > stuckAtMs) {
        lane.memory().awaitStalled(scope::awaitQuiet);
      } else {
        scope.awaitQuiet();
      }
      loop.awaitOffloaded(
          () -> {
            scratch.close();
            folder.abandon(table);
          });
      return null;
    } finally {
      scope.close();
      lane.memory().forget(scope);
    }
  }

  private static DataFile openScratch(Generation folder, KeyValues table) {
    try {
      return folder.disk().openFile(folder.scratch());
    } catch (UncheckedIOException failure) {
      table.close();
      throw failure;
    }
  }

  /** Blocks. Nothing is kept of a copy that is damaged, or that followed another history. */
  private List<RowPage.Row> keptOfTheOldCopy(Topology topology) {
    Generation.Opened old =
        Generation.openNewestWhole(lane.host().disk(), partition, _ -> {}).orElse(null);
    if (old == null) {
      return List.of();
    }
    try (KeyValues table = old.table()) {
      return topology.contradicts(old.bookmark().place())
          ? List.of()
          : lane.kind().keptByABuild(table);
    } catch (Damaged e) {
      return List.of();
    }
  }

  /** The rows are not the loop's alone here: it hands them to one step at a time, and waits. */
  private AppliedPosition fill(KeyValues table, DataFile scratch, List<RowPage.Row> kept) {
    Overlay rows = new Overlay(scope, table, () -> 0);
    kept.forEach(row -> rows.put(row.key(), row.value()));
    AppliedPosition start = fetchReclaimed(rows, table);
    ReplicaKind.Builder builder = lane.kind().builder(rows, new ScratchFile(scratch, room), begin);
    scope.serve(RefillCalls.Keep.class, partition, keep -> hear(keep.session()));
    scope.serve(
        RefillCalls.Add.class,
        partition,
        add -> {
          hear(add.session());
          return new RefillCalls.Progress(inbox.offer(add));
        });
    scope.startServing();
    opened.complete(new RefillCalls.Session(session));

    while (inbox.awaitPart()) {
      lane.pacer().pace(0);
      List<PartInbox.Part> parts = inbox.take();
      step(
          () -> {
            parts.forEach(part -> builder.add(part.bytes(), part.takenThrough()));
            return true;
          });
    }
    long unsavedLimit = lane.unsavedLimit();
    do {
      lane.pacer().pace(0);
    } while (step(
        () -> {
          boolean more = builder.writeSome();
          if (!more || rows.freshBytes() > unsavedLimit) {
            builder.flush();
            save(rows, table);
          }
          return more;
        }));
    if (builder.sum() != expectedSum.await()) {
      rejectAsInexact();
    }
    return start;
  }

  private AppliedPosition fetchReclaimed(Overlay rows, KeyValues table) {
    ReclaimedIds reclaimed = new ReclaimedIds(rows);
    Start start = askStore(0);
    while (!start.reclaimed().isEmpty()) {
      reclaimed.add(start.reclaimed(), lane.topology().partitions(), rows);
      scope.awaitOffloaded(() -> save(rows, table));
      long next = Ids.nextBlock(start.reclaimed().last());
      start = next < 0 ? new Start(start.bookmark(), new IdSet()) : askStore(next);
    }
    return start.bookmark();
  }

  private void save(Overlay rows, KeyValues table) {
    room.spendOrRefuse(rows.freshBytes(), () -> table.write(rows.freeze().changes()));
    rows.dropOldest();
  }

  /** In a fiber: does blocking work on another thread. */
  private boolean step(BooleanSupplier work) {
    turnDueAtMs = scope.millis() + STUCK_MS;
    return lane.memory()
        .inTurn(scope, MemoryUse.BACKGROUND, Slices.STEP_BYTES, () -> watched(work));
  }

  private boolean watched(BooleanSupplier work) {
    turnDueAtMs = NOT_WORKING;
    stuckAtMs = scope.millis() + STUCK_MS;
    boolean result = scope.offload(work::getAsBoolean).await();
    stuckAtMs = NOT_WORKING;
    return result;
  }

  /** A step may be stuck itself, or wait for the memory of one that is. */
  private boolean isStuck() {
    long now = lane.loop().millis();
    return now > stuckAtMs || (now > turnDueAtMs && lane.memory().isStalled());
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

  private Request.Done hear(long of) {
    if (of != session) {
      throw new Unavailable("this node has lost that rebuild of partition " + partition);
    }
    heardAtMs = scope.millis();
    return new Request.Done();
  }
}
