package winnow.replica.partition;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.replica.Cluster;
import winnow.replica.Expansion;
import winnow.replica.MemoryUse;
import winnow.replica.PartitionState;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.replica.ReplicaTuning;
import winnow.replica.Rows;
import winnow.replica.pacing.DiskWork;
import winnow.replica.pacing.IndexRoom;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Stagger;
import winnow.replica.partition.copying.CopySource;
import winnow.replica.partition.generation.BackfillingGeneration;
import winnow.replica.partition.generation.Generation;
import winnow.replica.partition.generation.RevertibleTable;
import winnow.replica.partition.generation.StandIn;
import winnow.replica.partition.reclaimed.ReclaimedIds;
import winnow.replica.partition.rows.Overlay;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.BatchSplitter;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Counters;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.Gauge;
import winnow.runtime.Heap;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A copy of a partition, from when its folder is opened until it is stopped.
 *
 * <p>It answers requests only after it has caught up with the log, and is not {@link
 * BackfillingGeneration}. Only a forced recovery may read it sooner: see {@link HistoryGuard}.
 */
public final class LocalReplica<S>
    implements Replica, Saver.Source, Applier.Parts, RewriteTurns.Copy {
  private static final long CHECKPOINT_LEASE_MS = 60_000;

  /** A share's changes take five to ten times its size, and more if they are far apart. */
  private static final int LARGE_SHARES_A_LIMIT = 32;

  /** A share that expands by no more than this needs no turn in the node's memory. */
  private static final long SMALL_EXPANSION_BYTES = 1 << 20;

  /** Why a copy was stopped. */
  public enum Stop {
    DAMAGED,
    BEHIND_THE_LOG,
    DIVERGED,
    OUTDATED,
    REOPENING,
    GIVEN_UP,
    OUT_OF_SPACE,
    TAKEN_AWAY
  }

  private final Lane<S> lane;
  private final HeldPartition held;
  private final Generation folder;
  private final KeyValues table;
  private final Scope scope;
  private final Overlay rows;
  private final Saver saver;
  private final Applier<S> applier;
  private final Leases checkpoints;
  private final PositionWaiters waiters;
  private final CopySource copies;
  private final UnsavedRoom room;
  private final ReplayRoom replayRoom;
  private final Gauge unsaved;
  private final CopyProgress progress;
  private final LedgerReach reach;
  private final Optional<BackfillingGeneration> unfinished;
  private final Promise<Stop> stopped = new Promise<>();
  private Promise<Boolean> readingAhead = Promise.of(true);
  private long tasksAtLastBeat;
  private boolean onlyGeneration;
  private boolean reopens;

  /** Throws {@link Damaged} if the replica's own rows cannot be read. */
  LocalReplica(Lane<S> lane, HeldPartition held, Generation.Opened opened) {
    this.lane = lane;
    this.held = held;
    this.folder = opened.folder();
    this.onlyGeneration = Generation.all(folder.disk(), folder.partition()).size() == 1;
    this.table = opened.table();
    this.scope = new Scope(lane.loop(), lane.network(), this::damaged, this::failed);
    this.rows = new Overlay(scope, table, lane::cacheLimit, this::fetchRows);
    this.saver = new Saver(scope, table, rows, this, opened.bookmark(), lane.host().counters());
    this.checkpoints = new Leases(scope, CHECKPOINT_LEASE_MS);
    this.unfinished = BackfillingGeneration.in(this, lane, held.siblings(), rows);
    this.applier =
        new Applier<>(
            rows,
            this,
            opened.bookmark(),
            tuning(ReplicaTuning.STANDARD).folding(),
            partitions(),
            this::keepCheckpoint,
            this::stopsBefore);

    this.waiters =
        new PositionWaiters(
            scope, lane.host().tuning(ReplicaTuning.STANDARD).following().positionWaitMs());
    this.copies = new CopySource(this, saver, lane.kind());
    this.room = new UnsavedRoom(lane, scope, saver, stopped);
    this.replayRoom = new ReplayRoom(lane, this, held.siblings());
    this.unsaved = new Gauge(lane.host().counters(), Heartbeat.UNSAVED_BYTES);
    this.reach = new LedgerReach(scope, lane.cluster(), () -> time().clockMs());
    this.progress = new CopyProgress(lane, this, applier, saver);
  }

  /** In a fiber of the lane: follows the log until stopped, and then closes everything. */
  Stop run() {
    HistoryGuard history = new HistoryGuard(lane, partition(), this::place, this::isServing);
    Network.Binding guard = lane.host().addressing().guard(partition(), history);
    scope.run(
        () -> {
          PartitionState<S> state = lane.kind().open(this);
          applier.attach(state);
          scope.serve(
              RoutingCalls.Probe.class,
              partition(),
              _ -> progress.standing(waiters.longestWaitMs(), reach));
          scope.serve(RoutingCalls.ProbeLane.class, partition(), _ -> lane.servingWith(this));
          copies.serve();
          if (isWhole()) {
            scope.startServingOnly(lane.kind().readBackRequests());
          }
          doChores();
          lane.chores().add(this);
          RebuildSession.serveStarts(this);
          scope.spawn(
              () -> {
                state.finishBuild();
                lane.follow(this);
              });
        });
    Stop reason = stopped.await();
    scope.awaitQuiet();
    unsaved.show(0);
    guard.close();
    applier.close();
    lane.loop().awaitOffloaded(table::close);
    return reason;
  }

  public void stop(Stop reason) {
    scope.close();
    lane.memory().forget(scope);
    lane.forget(this);
    stopped.complete(reason);
    readingAhead.complete(true);
  }

  @Override
  public boolean isStopped() {
    return stopped.isDone();
  }

  boolean isServing() {
    return scope.isServing();
  }

  @Override
  public boolean hasCaughtUpOnce() {
    return progress.hasCaughtUpOnce();
  }

  @Override
  public boolean isWhole() {
    return unfinished().isEmpty();
  }

  Optional<BackfillingGeneration> unfinished() {
    return unfinished.filter(it -> !it.isFinished());
  }

  boolean isAwaited() {
    return !waiters.isEmpty();
  }

  /** Completes once the rows that these records need are in memory, or the copy has stopped. */
  Promise<Boolean> readAheadFor(StreamCalls.Records records) {
    if (!rows.isCold() || isStopped() || records.bytesFor(partition()) == 0) {
      return Promise.of(true);
    }
    Promise<Boolean> done = new Promise<>();
    readingAhead = done;
    scope
        .fork(
            () -> {
              applier.readingAhead(deliveryOf(records)).run();
              return true;
            })
        .whenDone(() -> done.complete(true));
    return done;
  }

  /** In a fiber of the lane: applies an answer to a pull that named this copy's position. */
  void apply(StreamCalls.Records records, boolean stillBehind) {
    Expansion wanted = Expansion.NONE;
    List<Runnable> whenApplied = new ArrayList<>();
    do {
      if (whenApplied.isEmpty() && wanted.memoryBytes() > SMALL_EXPANSION_BYTES) {
        scope.run(() -> whenApplied.add(applier.showAhead(deliveryOf(records))));
      }
      wanted = takeStep(records, stillBehind, wanted);
      if (applier.isResting()) {
        lane.loop().giveWay();
      }
    } while (applier.isResting() && !isStopped());
    whenApplied.forEach(Runnable::run);
  }

  private Consumer<BatchSplitter.Receiver<S>> deliveryOf(StreamCalls.Records records) {
    return to -> lane.pieces().deliver(records.pieces(), partition(), position(), to);
  }

  /** Waits for what the next share takes, applies what fits, and returns what the rest wants. */
  private Expansion takeStep(StreamCalls.Records records, boolean stillBehind, Expansion wanted) {
    room.awaitForLog();
    if (applier.isBeforeLargeShare()) {
      room.awaitIdleSaver();
    }
    // An index claims its space at each save.
    long pulledBytes = lane.role() == Role.STORE ? records.bytesFor(partition()) : 0;
    long diskBytes =
        pulledBytes > 0
            ? replayRoom.await(wanted.diskBytes(), pulledBytes, stillBehind)
            : Long.MAX_VALUE;
    if (wanted.memoryBytes() <= SMALL_EXPANSION_BYTES) {
      return applyWithin(new Expansion(SMALL_EXPANSION_BYTES, diskBytes), records, stillBehind);
    }
    // With a little more, the edits of a growing list fit in one step.
    long memoryBytes = wanted.memoryBytes() + SMALL_EXPANSION_BYTES;
    return lane.memory()
        .inTurn(
            lane.loop(),
            MemoryUse.APPLYING,
            memoryBytes,
            () -> {
              Expansion next =
                  applyWithin(new Expansion(memoryBytes, diskBytes), records, stillBehind);
              room.awaitForLog();
              return next;
            });
  }

  private Expansion applyWithin(Expansion given, StreamCalls.Records records, boolean stillBehind) {
    LogStep step = new LogStep(this, rows, given);
    scope.run(
        () -> {
          applier.resume(step);
          lane.pieces().deliver(records.pieces(), partition(), position(), applier);
          unsaved.show(rows.unsavedBytes());
          if (excessBytes() > 0) {
            lane.noteOverfull(this);
            saver.saveIfDue();
          }
          applier.skipTo(records.through());
          waiters.reached(position());
          if (applier.isOutdated()) {
            stop(reopens ? Stop.REOPENING : Stop.OUTDATED);
          } else if (position() == records.through()) {
            progress.notePullApplied(stillBehind);
            if (!stillBehind && isWhole() && !isServing()) {
              StandIn.end(rows);
              scope.startServing();
            }
          }
        });
    replayRoom.release();
    return step.wanted();
  }

  /** Completes once all is durable, with the log through {@code tid} if that arrives soon. */
  Promise<Boolean> saveThrough(long tid) {
    return scope.fork(
        () -> {
          try {
            awaitPosition(tid);
          } catch (Unavailable behindTheLog) {
            // What it has is still worth saving.
          }
          return saver.next().await();
        });
  }

  /** By how much its unsaved changes pass its limit. */
  long excessBytes() {
    return rows.unsavedBytes() - unsavedLimit();
  }

  private Promise<Boolean> fetchRows(List<Integer> numbers, Consumer<List<Integer>> read) {
    counters().get("rows_read_ahead").add(numbers.size());
    return readOffLoop(numbers, read);
  }

  private boolean stopsBefore(Notice notice) {
    if (lane.kind().isOutdatedBy(notice, partition())) {
      return true;
    }
    reopens = isServing() && lane.kind().reopensAt(notice);
    return reopens;
  }

  private void keepCheckpoint(long marker) {
    if (isWhole()) {
      checkpoints.addIfAbsent(marker, saver::snapshot);
    }
  }

  boolean mayHaveChores() {
    return scope.tasksRun() != tasksAtLastBeat || !waiters.isEmpty() || saver.isWanted();
  }

  void takeBeat() {
    scope.run(this::doChores);
    tasksAtLastBeat = scope.tasksRun();
  }

  private void doChores() {
    saver.saveIfDue();
    unsaved.show(rows.unsavedBytes());
    waiters.expire();
    checkpoints.expire();
    copies.expire();
    progress.report();
  }

  /** Whether it has yet to check and repair its bodies. Until then it replaces no other copy. */
  boolean isUnchecked() {
    return applier.upkeep().unchecked();
  }

  /** In a fiber: removes the partition's other generations, with the bodies that are in them. */
  public void deleteOlderGenerations() {
    scope.awaitOffloaded(folder::deleteOthers);
    onlyGeneration = true;
  }

  /** In a fiber: removes what a catching up has left in the table. */
  void dropEarlierRows() {
    if (RevertibleTable.isFinished(table)) {
      scope.awaitOffloaded(() -> RevertibleTable.dropEarlierRows(table));
    }
  }

  public boolean isOnlyGeneration() {
    return onlyGeneration;
  }

  private void damaged(Damaged damage) {
    held.noteDamage(damage);
    stop(Stop.DAMAGED);
  }

  /** It is not known what a failed write has left, so the copy starts again as after a crash. */
  private void failed(UncheckedIOException failure) {
    held.requireLackOfSpace(failure);
    stop(Stop.OUT_OF_SPACE);
  }

  @Override
  public void whenStopped(Runnable action) {
    stopped.whenDone(action);
  }

  @Override
  public boolean isLarge(long shareBytes) {
    return shareBytes > 0 && shareBytes > unsavedLimit() / LARGE_SHARES_A_LIMIT;
  }

  /** The share may take so long that a copy which was opened again would be taken for lost. */
  @Override
  public boolean tryBegin() {
    progress.confirm();
    progress.report();
    return saver.isIdle();
  }

  @Override
  public void saveIfFull() {
    saver.savePart();
  }

  @Override
  public Runnable flush() {
    return applier.flush(held.placedAt());
  }

  @Override
  public Optional<IndexRoom> indexRoom() {
    return lane.role() == Role.COLLECTOR ? Optional.of(lane.indexRoom()) : Optional.empty();
  }

  @Override
  public long unsavedLimit() {
    return lane.unsavedLimit();
  }

  @Override
  public int partition() {
    return folder.partition();
  }

  @Override
  public int partitions() {
    return lane.topology().partitions();
  }

  @Override
  public Stagger stagger() {
    return Replica.super.stagger();
  }

  @Override
  public Loop loop() {
    return scope;
  }

  @Override
  public Network network() {
    return scope;
  }

  @Override
  public Cluster cluster() {
    return new CopyCluster(lane.cluster(), this::place, reach);
  }

  @Override
  public <T extends Record> T tuning(T standard) {
    return lane.host().tuning(standard);
  }

  @Override
  public Heap heap() {
    return lane.host().heap();
  }

  @Override
  public Counters counters() {
    return lane.host().counters();
  }

  @Override
  public Rows rows() {
    return rows;
  }

  @Override
  public Disk disk() {
    return folder.disk();
  }

  @Override
  public long roomForRows(long keptBytes) {
    return RowRoom.onDisk(disk(), keptBytes) / lane.copiesOnNode() - rows.unsavedBytes();
  }

  @Override
  public String filesFolder() {
    return folder.files();
  }

  @Override
  public String rowsFolder() {
    return folder.rows();
  }

  @Override
  public Optional<Filling> filling() {
    return unfinished().map(it -> it);
  }

  @Override
  public Reclaimed reclaimed() {
    return applier.reclaimed();
  }

  @Override
  public long position() {
    return applier.position();
  }

  @Override
  public Position place() {
    return applier.place();
  }

  @Override
  public Notice.Tick time() {
    return applier.time();
  }

  @Override
  public boolean paused() {
    return applier.paused();
  }

  @Override
  public void awaitPosition(long tid) {
    if (tid > position() && progress.isBehind() && isServing()) {
      throw new Unavailable("this copy of partition " + partition() + " is behind the log");
    }
    lane.noteDemand(tid, tid > position());
    if (tid > position()) {
      waiters.await(tid);
    }
  }

  @Override
  public Optional<int[]> partitionsWritten(long after, long through) {
    return lane.written(place(), after, through);
  }

  @Override
  public void awaitSaved() {
    saver.next().await();
  }

  @Override
  public boolean isDamaged() {
    return held.isDamaged();
  }

  @Override
  public boolean isBehind() {
    return lane.isBehind();
  }

  @Override
  public boolean leads() {
    return isServing() && held.siblings().leads(time().clockMs(), applier::isOnLongWork);
  }

  @Override
  public void pace(long overdueMs) {
    room.awaitForBackground();
    lane.pacer().pace(overdueMs);
  }

  @Override
  public void paceIdly() {
    room.awaitForBackground();
    lane.pacer().paceIdly();
  }

  @Override
  public void paceBriefly(long overdueMs) {
    room.awaitForBackground();
    lane.pacer().paceBriefly(overdueMs);
  }

  @Override
  public <T> T paceDisk(long overdueMs, DiskWork work, Supplier<T> slice) {
    return lane.pacer().paceDisk(overdueMs, work, slice);
  }

  @Override
  public boolean shouldHurry(long overdueMs) {
    return lane.pacer().shouldHurry(overdueMs);
  }

  @Override
  public void rewriteAlone(Runnable rewrite) {
    lane.rewriteAlone(this, rewrite);
  }

  @Override
  public <T> T withMemory(MemoryUse use, long bytes, Supplier<T> work) {
    return lane.memory().inTurn(scope, use, bytes, work);
  }

  @Override
  public <T> T withMemory(MemoryUse use, long bytes, Function<LongConsumer, T> work) {
    return lane.memory().inTurn(scope, use, bytes, work);
  }

  @Override
  public <T> Promise<Boolean> readOffLoop(List<T> places, Consumer<List<T>> read) {
    return lane.diskReads().start(scope, places, read);
  }

  @Override
  public Checkpoint checkpoint(long markerTid) {
    awaitPosition(markerTid);
    return new Frozen(checkpoints.renew(markerTid));
  }

  @Override
  public void releaseCheckpoint(long markerTid) {
    checkpoints.release(markerTid);
  }

  private record Frozen(KeyValueReader rows) implements Checkpoint {
    @Override
    public Reclaimed reclaimed() {
      return new ReclaimedIds(rows);
    }
  }
}
