package winnow.backup.continuous;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.backup.DirectClient;
import winnow.backup.Import;
import winnow.backup.Progress;
import winnow.backup.RestoredSafeguards;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Stretch;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.StorageFailure;
import winnow.ledger.BackupCalls;
import winnow.ledger.StandbyCalls;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.model.message.Safeguards;
import winnow.store.BulkCalls;
import winnow.transfer.TransferFailure;

/** A state in a backup whose files have all been checked, and which can be loaded. */
public final class Restore {
  /** So many bits of a TID tell apart those of 12 days. */
  private static final int TID_BITS = 40;

  private record Checked(BackedUpState state, BackedUpState.Found ids) {}

  private final BackedUpState state;
  private final Share share;
  private final Progress progress;
  private final BackedUpState.Found ids;
  private final List<String> notes = new ArrayList<>();
  private IdSet dangling = new IdSet();
  private long bytes;

  /** Checks the newest state, or that at a TID. A flaw is a {@link BadFile}, which names it. */
  public Restore(BackupFiles files, OptionalLong at, Progress progress) {
    this(files, at, Share.ALL, progress);
  }

  /** The same in a folder without a key. */
  public Restore(Path folder, OptionalLong at, Progress progress) {
    this(BackupFiles.in(folder), at, progress);
  }

  /**
   * The same for one process's share of the objects. Its references are checked only when all
   * shares are {@link #finish finished}.
   */
  public Restore(BackupFiles files, OptionalLong at, Share share, Progress progress) {
    this(files, catalog -> BackedUpState.of(files, catalog, at), share, progress);
  }

  private Restore(
      BackupFiles files, Function<Catalog, BackedUpState> choice, Share share, Progress progress) {
    this.share = share;
    this.progress = progress;
    Checked checked =
        choice.apply(Catalog.read(files, notes::add)).fromASoundBase(this::check, notes::add);
    state = checked.state();
    ids = checked.ids();
    dangling.removeAll(ids.objects());
  }

  /**
   * The state that an interrupted restore was loading into the cluster, if the backup still gives
   * exactly that. Otherwise the newest, which a cluster with another load refuses.
   */
  public static Restore interruptedOrNewest(
      DirectClient cluster, BackupFiles files, Progress progress) {
    long load =
        cluster.askLedger(new BackupCalls.GetNews(BackupCalls.Place.NOWHERE, false)).openLoad();
    Restore newest = new Restore(files, OptionalLong.empty(), progress);
    if (load == 0 || load == newest.loadName()) {
      return newest;
    }
    long tid = newest.tid() - ((newest.loadName() - load) & ((1L << TID_BITS) - 1));
    Catalog catalog = newest.state.catalog();
    return catalog.listed().stream()
        .filter(range -> range.has(tid))
        .flatMap(
            range ->
                Stream.iterate(
                    catalog.sourcesOf(range.index(), tid, Long.MAX_VALUE),
                    way -> !way.isEmpty(),
                    way -> catalog.fromAnEarlierBase(way, tid)))
        .map(way -> new BackedUpState(files, catalog, way, tid, Long.MAX_VALUE))
        .flatMap(state -> withName(state, load).stream())
        .findFirst()
        .map(state -> new Restore(files, _ -> state, Share.ALL, progress))
        .orElse(newest);
  }

  private static Optional<BackedUpState> withName(BackedUpState state, long load) {
    try {
      return state.withReclaimed(count -> loadName(state, count) == load);
    } catch (BadFile e) {
      // Another base may lead to it.
      return Optional.empty();
    }
  }

  public long tid() {
    return state.tid();
  }

  public long objects() {
    return ids.objects().size();
  }

  public IdSet reclaimed() {
    IdSet all = new IdSet();
    ids.reclaimed().forEachBatch(Integer.MAX_VALUE, all::addAll);
    return all;
  }

  /** The objects whose body was damaged in every copy, and is restored as lost. */
  public IdSet lost() {
    return ids.lost().copy();
  }

  /** The ids that are referred to and missing, as they were in the database. */
  public long[] dangling() {
    return dangling.toArray();
  }

  /** Throws if references would dangle. */
  public void requireNoneMissing() {
    if (!dangling.isEmpty()) {
      throw new TransferFailure(
          "these ids are referred to and missing: %s. %s"
              .formatted(TransferFailure.some(dangling), Import.MISSING_AS_LOST));
    }
  }

  /** What an operator should know about the folder, although it does not harm this state. */
  public List<String> notes() {
    return List.copyOf(notes);
  }

  /** Hands over every object once, in batches, on several threads at once. */
  public void read(Consumer<List<BulkCalls.Item>> receiver) {
    state.readAgain(share, lost(), receiver);
  }

  /** Loads it, or finishes a load of the same state that was interrupted. Reclaiming is paused. */
  public void loadInto(DirectClient cluster) {
    requireNoneMissing();
    loadWithMissingAsLost(cluster);
  }

  /**
   * The same, and each of the {@link #dangling} ids becomes an object whose body is lost. Returns
   * what became of the old database's settings.
   */
  public List<String> loadWithMissingAsLost(DirectClient cluster) {
    return inAnImport(
        cluster,
        load -> {
          List<String> settings = RestoredSafeguards.apply(cluster, safeguards(objects()));
          send(load);
          load.addMissing(dangling);
          open(cluster, load, objects() + dangling.size());
          return settings;
        });
  }

  /**
   * Loads it like {@link #loadInto}, but as a standby for a {@link Follower}. With {@code
   * loadedInShares}, it only ends the load, like {@link #finish}.
   */
  public void loadStandby(DirectClient cluster, OptionalLong loadedInShares) {
    requireNoneMissing();
    long objects = loadedInShares.orElse(objects());
    Standby start = BackupReplay.start(state, ids.swept().get(), objects);
    inAnImport(
        cluster,
        load -> {
          if (cluster.askLedger(new StandbyCalls.Begin(load.tid(), start))
              instanceof StandbyCalls.Refused(String reason)) {
            throw new TransferFailure(reason);
          }
          if (loadedInShares.isEmpty()) {
            send(load);
          }
          open(cluster, load, objects);
          return true;
        });
  }

  /** Loads its share, and leaves the database closed. Returns how many objects that has. */
  public long loadShare(DirectClient cluster) {
    return inAnImport(
        cluster,
        load -> {
          send(load);
          return objects();
        });
  }

  /**
   * Opens the database, if the shares have loaded exactly so many objects, and none that they refer
   * to is missing. Returns what became of the old database's settings.
   */
  public List<String> finish(DirectClient cluster, long objects) {
    return inAnImport(
        cluster,
        load -> {
          List<String> settings = RestoredSafeguards.apply(cluster, safeguards(objects));
          open(cluster, load, objects);
          return settings;
        });
  }

  private Optional<Safeguards> safeguards(long objects) {
    return state.catalog().safeguardsAt(state.sweptThrough(), objects);
  }

  private void open(DirectClient cluster, Import load, long objects) {
    cluster.declare(state.catalog().bodiesHoldIds());
    load.finish(
        objects,
        Import.idAfterRestore(newest().nextId(), newest().place().position(), load.tid()),
        ids.reclaimed().without(dangling),
        "the database was restored from a backup, as of TID " + tid());
  }

  private Stretch.Head newest() {
    return state.catalog().stretches().getLast().head();
  }

  private <T> T inAnImport(DirectClient cluster, Function<Import, T> work) {
    Import load = Import.beginUnchecked(cluster, loadName(), newest().place().position());
    try {
      return work.apply(load);
    } catch (TransferFailure | BadFile | StorageFailure e) {
      throw new TransferFailure(
          "%s. The restore is incomplete: run it again, or restore into another new cluster"
              .formatted(e.getMessage()));
    }
  }

  /**
   * States of one TID differ in how far reclaiming had got, and each count has a name of its own.
   * The low bits follow the TID, so that the next run can guess which state to check.
   */
  private long loadName() {
    return loadName(state, ids.reclaimed().size());
  }

  private static long loadName(BackedUpState of, long reclaimed) {
    long salt = HashCommon.murmurHash3(of.catalog().founded() * 31 + of.tid()) << TID_BITS;
    return salt + of.tid() + Long.rotateLeft(reclaimed, TID_BITS);
  }

  private Checked check(BackedUpState candidate) {
    dangling = new IdSet();
    bytes = 0;
    return new Checked(candidate, candidate.read(share, this::note));
  }

  private synchronized void note(List<BulkCalls.Item> items) {
    for (BulkCalls.Item item : items) {
      if (share.equals(Share.ALL)) {
        LongStream.of(item.refs()).forEach(dangling::add);
      }
      bytes += item.bytes();
    }
    progress.at("checking", bytes, 0);
  }

  private void send(Import load) {
    Queue<Import.Writer> idle = new ConcurrentLinkedQueue<>();
    AtomicLong sent = new AtomicLong();
    read(
        items -> {
          Import.Writer free = idle.poll();
          Import.Writer writer = free == null ? load.writer() : free;
          items.forEach(item -> add(item, writer));
          idle.add(writer);
          long more = items.stream().mapToLong(BulkCalls.Item::bytes).sum();
          progress.at("loading", sent.addAndGet(more), bytes);
        });
    idle.forEach(Import.Writer::flush);
  }

  /** A running backup may have rescued a body since the check. */
  private void add(BulkCalls.Item item, Import.Writer writer) {
    if (item.body().length == 0 && isLost(item.id())) {
      writer.addLost(item.id(), item.refs());
    } else {
      writer.add(item);
    }
  }

  private synchronized boolean isLost(long id) {
    return ids.lost().contains(id);
  }
}
