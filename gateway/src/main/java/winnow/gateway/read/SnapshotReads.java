package winnow.gateway.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Allowance;
import winnow.gateway.GatewayTuning;
import winnow.gateway.NewestPosition;
import winnow.gateway.ObjectCache;
import winnow.gateway.RecentReadCache;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.gateway.Scatter;
import winnow.ledger.CommitCalls;
import winnow.ledger.state.LedgerState;
import winnow.model.HistoryId;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.model.message.StoreCalls.Stored;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Reads objects from one snapshot, across partitions. */
public final class SnapshotReads {
  private final Loop loop;
  private final Cluster cluster;
  private final NewestPosition newestPosition;
  private final RecentReadCache sightings;
  private final ObjectCache cache;
  private final GatewayTuning tuning;

  public SnapshotReads(
      Loop loop,
      Cluster cluster,
      NewestPosition newestPosition,
      RecentReadCache sightings,
      ObjectCache cache,
      GatewayTuning tuning) {
    this.loop = loop;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
    this.sightings = sightings;
    this.cache = cache;
    this.tuning = tuning;
  }

  public Optional<Api.Snapshot> readWithin(
      long[] ids, long at, HistoryId history, long maxBytes, boolean whole) {
    RequestChecks.checkRead(ids, at);
    try {
      return Optional.of(read(ids, at, history, maxBytes, whole));
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.TOO_LARGE) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  private Api.Snapshot read(long[] ids, long at, HistoryId history, long maxBytes, boolean whole) {
    boolean isSmall = ids.length > 0 && ids.length <= tuning.locatedIds();
    boolean mayCache = isSmall && whole;
    int[] lacking = mayCache ? cache.expect(ids) : IntStream.range(0, ids.length).toArray();
    EarlyRead early =
        at == 0 && isSmall && lacking.length > 0
            ? new EarlyRead(
                loop, cluster, ids, lacking, Math.min(maxBytes, tuning.pieceBytes()), whole)
            : null;
    NewestPosition.Located located = newestPosition.locate(ids);
    Newest newest = located.newest();
    if (cluster.topology().lacks(at, history)) {
      throw Refusal.ofLostHistory(at);
    }
    // An import makes objects without commits, so there is no snapshot of it, nor from before it.
    LedgerState.Import load = located.lastImport();
    if (load.isStandby() || (load.open() && at >= load.tid())) {
      throw new Unavailable(load.describeOpen());
    }
    if (!load.open() && at != 0 && at < load.tid()) {
      throw Refusal.ofLostHistory(at);
    }
    if (at > newest.position()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "at " + at + " is in the future: the newest TID is " + newest.lastCommit());
    }
    if (at != 0 && at < newest.oldestSnapshot()) {
      throw tooOld(at, newest.oldestSnapshot());
    }

    long tid = at == 0 ? newest.lastCommit() : at;
    try {
      @Nullable Stored[] known = new Stored[ids.length];
      if (mayCache) {
        cache.supply(ids, tid, located, known, maxBytes);
      }
      boolean[] cached = new boolean[ids.length];
      for (int i = 0; i < ids.length; i++) {
        cached[i] = known[i] != null;
      }
      if (early != null) {
        early.addConfirmed(located, known, maxBytes - bytesIn(known));
      }

      Api.Snapshot snapshot =
          snapshotOf(ids, tid, located, readTheRest(ids, tid, known, located, maxBytes, whole));
      for (int i = 0; whole && i < ids.length; i++) {
        if (!cached[i] && (at == 0 || located.settled().applyAsLong(i) <= at)) {
          noteCurrent(snapshot.objects().get(i), located, mayCache);
        }
      }
      return snapshot;
    } catch (Refusal refusal) {
      if (at == 0 && refusal.code() == Refusal.Code.SNAPSHOT_TOO_OLD) {
        throw outlastedTheWindow();
      }
      throw refusal;
    }
  }

  private void noteCurrent(Stored object, NewestPosition.Located located, boolean mayCache) {
    Position end = located.newest().end();
    if (!mayCache || located.lastImport().open() || !cache.note(object, end)) {
      sightings.note(RecentReadCache.Sighting.of(object, end));
    }
  }

  private static long bytesIn(@Nullable Stored[] objects) {
    long bytes = 0;
    for (Stored object : objects) {
      bytes += object == null ? 0 : Write.bytes(object.refs(), object.body().length);
    }
    return bytes;
  }

  /** The objects in the snapshot {@code at}. Stores are asked for those that are not yet known. */
  private List<Stored> readTheRest(
      long[] ids,
      long at,
      @Nullable Stored[] known,
      NewestPosition.Located located,
      long maxBytes,
      boolean whole) {
    if (!Arrays.asList(known).contains(null)) {
      return Arrays.asList(known);
    }

    int[] missing = IntStream.range(0, ids.length).filter(i -> known[i] == null).toArray();
    Iterator<Stored> rest =
        askStores(
                Arrays.stream(missing).mapToLong(i -> ids[i]).toArray(),
                at,
                i -> located.settled().applyAsLong(missing[i]),
                maxBytes - bytesIn(known),
                whole)
            .iterator();
    List<Stored> objects = new ArrayList<>(ids.length);
    for (Stored object : known) {
      objects.add(object == null ? rest.next() : object);
    }
    return objects;
  }

  private static Unavailable outlastedTheWindow() {
    return new Unavailable("the read took longer than the grace window");
  }

  /**
   * Each copy says what is reclaimed at its own position, so they may be on either side of an
   * Execute. If one shows a reclaimed object, the leader says which of the others have gone too.
   */
  private Api.Snapshot snapshotOf(
      long[] ids, long at, NewestPosition.Located located, List<Stored> objects) {
    long gone = objects.stream().filter(object -> object.state() == State.RECLAIMED).count();
    if (gone > 0 && gone < ids.length) {
      CommitCalls.Reclaimed since =
          cluster.askLedger(new CommitCalls.GetReclaimed(located.newest().position(), ids));
      if (at < since.oldestSnapshot()) {
        throw tooOld(at, since.oldestSnapshot());
      }
      if (!since.known()) {
        throw new Unavailable("the ledger's leader changed, or the read took too long; try again");
      }
      for (int i : since.which()) {
        objects.set(i, Stored.missing(ids[i], State.RECLAIMED));
      }
    }
    if (cluster.topology().contradicts(located.newest().end())) {
      throw new Unavailable("the ledger went back to an earlier state during the read; try again");
    }
    return new Api.Snapshot(at, objects);
  }

  /** A copy that has each object's last change can answer, however far it is from {@code at}. */
  List<Stored> askStores(
      long[] ids, long at, IntToLongFunction settled, long maxBytes, boolean whole) {
    int partitions = cluster.topology().partitions();
    Allowance bytes =
        new Allowance(
            maxBytes, Math.clamp(ids.length, 1, partitions), () -> Refusal.readOver(maxBytes));
    Promise<Boolean> ended = new Promise<>();
    try {
      return Scatter.ask(
          loop,
          partitions,
          ids,
          (partition, own, positions) -> {
            long need = Arrays.stream(positions).mapToLong(settled).max().orElseThrow();
            ChunkedRead.Store store =
                (piece, most) -> {
                  if (ended.isDone()) {
                    throw new Unavailable("another partition has failed this read");
                  }
                  return cluster.askCopy(
                      Role.STORE, new StoreCalls.Read(partition, need, at, piece, most, whole));
                };
            StoreCalls.ReadResult result =
                bytes.fetch(
                    most -> ChunkedRead.read(store, own, most, tuning.pieceBytes()),
                    SnapshotReads::sizeOf);
            if (result instanceof StoreCalls.TooOld old) {
              throw tooOld(at, old.oldestSnapshot());
            }
            if (result instanceof StoreCalls.Lost lost) {
              throw new Unavailable(lost.problem());
            }
            return ((StoreCalls.Found) result).objects();
          });
    } finally {
      ended.complete(true);
    }
  }

  private static long sizeOf(StoreCalls.ReadResult result) {
    return switch (result) {
      case StoreCalls.Found found -> ChunkedRead.bytesIn(found);
      case StoreCalls.TooOld _, StoreCalls.Lost _ -> 0;
      case StoreCalls.TooLarge _ -> Allowance.EXCEEDED;
    };
  }

  private static Refusal tooOld(long at, long oldest) {
    return new Refusal(
        Refusal.Code.SNAPSHOT_TOO_OLD,
        "snapshot " + at + " has left the grace window: the oldest readable is " + oldest);
  }
}
