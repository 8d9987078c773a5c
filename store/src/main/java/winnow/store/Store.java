package winnow.store;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.model.message.Upkeep;
import winnow.replica.Expansion;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.replica.RescueCalls;
import winnow.replica.compacting.Compactor;
import winnow.runtime.Gauge;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.Network;
import winnow.store.bulk.ImportReceiver;
import winnow.store.bulk.ListSource;
import winnow.store.bulk.ObjectStreamSource;
import winnow.store.bulk.ReplicaBackfill;
import winnow.store.bulk.UnknownLists;
import winnow.store.freeing.Cleaner;
import winnow.store.freeing.DeadRanges;
import winnow.store.freeing.Evacuation;
import winnow.store.freeing.FreeingPlanner;
import winnow.store.freeing.Purge;
import winnow.store.objects.EditableLists;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.OldVersions;
import winnow.store.repair.Bodies;
import winnow.store.repair.Damage;
import winnow.store.repair.Rescue;
import winnow.store.repair.Scrub;

/**
 * One copy of one partition of the objects.
 *
 * <p>Space comes back in stages, each with a durable {@link Backlog}: {@link Purge} and {@link
 * OldVersions} add bodies to the {@link DeadRanges}, and the {@link Cleaner} erases them and
 * returns their space. A large set takes a shorter way: the {@link FreeingPlanner} finds its
 * bodies, and the cleaner sets them aside, before it is due.
 */
final class Store implements PartitionState<StoreKind.Writes>, Compactor.Owner {
  private static final byte[] INSIDE_A_COMMIT = Keys.of(Kinds.INSIDE_A_COMMIT);

  private final Replica replica;
  private final Contents contents;
  private final UnknownLists unknownLists;
  private final FreeingPlanner planner;
  private final Purge purge;
  private final ImportReceiver importReceiver;
  private final Bodies bodies;
  private final ObjectStreamSource outlet;
  private final Compactor compactor;
  private final SavedDueTime compactionDue;
  private final Gauge objects;
  private final Gauge liveBytes;
  private boolean erasing;
  private boolean insideACommit;

  /** A plan takes a header for its object's last, which it may not be while the copy catches up. */
  private boolean planning;

  Store(Replica replica, EditableLists lists) {
    StoreTuning tuning = replica.tuning(StoreTuning.STANDARD);
    this.replica = replica;
    contents = Contents.open(replica, tuning, lists);
    unknownLists = new UnknownLists(replica, contents);
    planner = new FreeingPlanner(replica, contents);
    long leastRangeBytes = (long) tuning.purging().idsAnItem() * Totals.HEADER_BYTES;
    compactor = new Compactor(replica, "store", contents.totals().shrinkage, leastRangeBytes);
    compactionDue = new SavedDueTime(replica.rows(), Kinds.COMPACTION_DUE);
    purge = new Purge(replica, contents, planner, compactor);
    importReceiver = new ImportReceiver(replica, contents);
    bodies = new Bodies(replica, contents);
    outlet = new ObjectStreamSource(replica, contents, bodies);
    objects = new Gauge(replica.counters(), "store_objects");
    liveBytes = new Gauge(replica.counters(), Upkeep.BODY_BYTES);
    insideACommit = mayBeInsideACommit(replica.rows());
    showTotals();
  }

  /**
   * Whether these rows may have versions above their position. Copying and catching up divide
   * versions by a position, so neither may start from there.
   */
  static boolean mayBeInsideACommit(KeyValueReader rows) {
    return rows.get(INSIDE_A_COMMIT) != null;
  }

  void start() {
    Reads reads = new Reads(replica, contents, bodies);
    Network network = replica.network();
    network.serve(StoreCalls.Read.class, replica.partition(), reads::read);
    network.serve(StoreCalls.ReadNewest.class, replica.partition(), reads::readNewest);
    network.serve(StoreCalls.ReadWhatFits.class, replica.partition(), reads::readWhatFits);
    network.serve(StoreCalls.Inspect.class, replica.partition(), reads::inspect);
    network.serve(
        StoreCalls.TryEdits.class,
        replica.partition(),
        new EditTrials(replica, contents, bodies)::answer);
    new ListSource(replica, contents).serve();
    new ReplacedReads(replica, contents, bodies).serve();
    network.serve(
        StoreCalls.ListVersions.class,
        replica.partition(),
        new VersionLists(replica, contents)::list);
    network.serve(StoreCalls.FetchBody.class, replica.partition(), bodies::supply);
    Rescue rescue = new Rescue(replica, contents, bodies);
    network.serve(RescueCalls.ListDamaged.class, replica.partition(), rescue::list);
    network.serve(RescueCalls.Offer.class, replica.partition(), rescue::take);
    network.serve(BulkCalls.Load.class, replica.partition(), importReceiver::load);
    network.serve(BulkCalls.GetLinks.class, replica.partition(), importReceiver::links);
    network.serve(BulkCalls.GetObjects.class, replica.partition(), outlet::objects);
    network.serve(BulkCalls.GetChanged.class, replica.partition(), outlet::changed);
    network.serve(BulkCalls.GetWritten.class, replica.partition(), outlet::written);
    network.serve(BulkCalls.GetOldVersions.class, replica.partition(), outlet::oldVersions);
    network.serve(BulkCalls.GetReclaimed.class, replica.partition(), outlet::reclaimed);

    contents.files().start(contents.tuning().checking().pauseMs(), contents.cleaner()::signal);
    long openedAt = replica.position();
    Optional<ReplicaBackfill> backfill =
        replica
            .filling()
            .map(it -> new ReplicaBackfill(replica, it, contents, purge, unknownLists));
    boolean catchesUp = backfill.filter(ReplicaBackfill::isCatchingUp).isPresent();
    if (catchesUp) {
      replica.loop().spawn(() -> backfill.orElseThrow().eraseEarly(this::startErasing));
    } else {
      startFreeing();
    }
    replica
        .loop()
        .spawn(
            () -> {
              backfill.ifPresent(ReplicaBackfill::run);
              if (catchesUp) {
                startFreeing();
              }
              new Scrub(replica, contents, bodies).start(openedAt);
              new Evacuation(replica, contents).start();
            });
  }

  private void startFreeing() {
    planning = true;
    planner.start();
    startErasing();
    compactor.start(this);
  }

  @Override
  public boolean isInBurst() {
    return purge.isInBurst();
  }

  @Override
  public void noteCompacting(boolean underWay) {
    long nowMs = replica.time().clockMs();
    compactionDue.set(underWay ? compactionDue.settledMs(nowMs) : SavedDueTime.NOT_DUE);
  }

  private void startErasing() {
    if (!erasing) {
      erasing = true;
      purge.start();
      contents.oldVersions().start();
      new Cleaner(replica, contents, planner).start();
    }
  }

  @Override
  public void apply(long position, StoreKind.Writes share) {
    long tid = Math.max(position, share.aheadOf());
    if (tid > position && !insideACommit) {
      insideACommit = true;
      replica.rows().put(INSIDE_A_COMMIT, new byte[0]);
    }
    if (share.isPlain()) {
      contents.oldVersions().notePlain(tid);
    }
    for (Write write : share.writes()) {
      unknownLists.before(tid, write);
      contents.write(tid, write);
    }
    for (Replayed.Version version : share.replayed()) {
      contents.writeReplayed(tid, version);
    }
  }

  @Override
  public Piece<StoreKind.Writes> nextPiece(long tid, StoreKind.Writes share) {
    return share.replayed().isEmpty()
        ? new Piece<>(share, true)
        : new ReplayedPieces(contents).next(tid, share);
  }

  @Override
  public Expansion expansionOf(StoreKind.Writes share) {
    long pages =
        HeaderPage.mostBytesRewrittenBy(
            share.replayed().isEmpty() ? share.writes() : Replayed.asWrites(share.replayed()));
    Expansion sum =
        new Expansion(pages, pages).plus(new ReplayedPieces(contents).expansionOf(share));
    for (Write write : share.writes()) {
      if (write.isEdit() && !contents.lacksListOf(write.id())) {
        Header newest = Objects.requireNonNull(contents.headers().get(write.id()));
        sum = sum.plus(contents.edits().expansionOf(newest));
      }
    }
    return sum;
  }

  @Override
  public Runnable expect(List<StoreKind.Writes> shares) {
    List<Runnable> expectations =
        shares.stream()
            .flatMap(it -> it.writes().stream())
            .filter(write -> write.isEdit() && write.previousRefs().length > 0)
            .map(edit -> contents.edits().expect(edit.id(), edit.previousRefs()))
            .toList();
    return () -> expectations.forEach(Runnable::run);
  }

  @Override
  public Runnable readingAhead(List<StoreKind.Writes> shares, IdSet dying) {
    long[] ids = shares.stream().flatMap(it -> it.writes().stream()).mapToLong(Write::id).toArray();
    LongSet needed =
        LongOpenHashSet.toSet(
            shares.stream()
                .flatMap(it -> it.writes().stream())
                .filter(write -> !write.isEdit() || write.previousRefs().length > 0)
                .mapToLong(Write::id));
    long[] replayed =
        shares.stream()
            .flatMap(it -> it.replayed().stream())
            .mapToLong(Replayed.Version::id)
            .toArray();
    return () -> {
      new ObjectsAhead(replica, contents).references(ids, needed::contains);
      if (replayed.length > 0) {
        new ObjectsAhead(replica, contents).references(replayed);
      }
      replica.rows().readAhead(dying.toArray(), replica.reclaimed()::isFolded);
    };
  }

  @Override
  public void notice(long tid, Notice notice) {
    if (insideACommit) {
      insideACommit = false;
      replica.rows().delete(INSIDE_A_COMMIT);
    }
    if (notice instanceof Notice.Loading loading) {
      importReceiver.begin(tid, loading);
    } else if (notice instanceof Notice.Base base) {
      importReceiver.end(base);
    }
  }

  @Override
  public boolean fallsShortOf(Notice notice) {
    return notice instanceof Notice.Base base && !importReceiver.holdsAll(base);
  }

  @Override
  public void closed(OpenSet set) {
    if (planning) {
      planner.consider(set);
    }
  }

  @Override
  public void ended(OpenSet set) {
    if (planning && !importReceiver.isUnderWay()) {
      planner.ended(set);
    }
  }

  @Override
  public void reclaim(long tid, long clockMs, IdSet ids) {
    if (!importReceiver.isUnderWay()) {
      purge.add(ids);
    }
  }

  @Override
  public Runnable flush() {
    showTotals();
    return contents.flush();
  }

  @Override
  public long settledMs() {
    return compactionDue.settledMs(contents.deaths().toRepack().settledMs(erasedMs()));
  }

  @Override
  public Upkeep upkeep() {
    Damage damage = contents.damage();
    return new Upkeep(
        contents.totals().unerasedRegions > 0
            ? Upkeep.UNKNOWN
            : contents.oldVersions().keptSinceMs(erasedMs()),
        damage.isUnchecked() || !contents.files().hasCheckedOnce(),
        damage.lostBodies(),
        damage.someLostIds(),
        contents.totals().liveBytes
            + Math.max(contents.totals().objects * Totals.HEADER_BYTES, compactor.liveBytes()));
  }

  @Override
  public void close() {
    contents.close();
    purge.close();
    compactor.close();
    objects.show(0);
    liveBytes.show(0);
  }

  private void showTotals() {
    objects.show(contents.totals().objects);
    liveBytes.show(contents.totals().liveBytes);
  }

  private long erasedMs() {
    return contents.deaths().settledMs(replica.time().clockMs());
  }
}
