package winnow.backup.continuous;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import winnow.backup.Workers;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Piece;
import winnow.backup.folder.RescuedBodies;
import winnow.backup.folder.Selection;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.StretchFiles;
import winnow.backup.folder.Summary;
import winnow.backup.storage.BadFile;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;
import winnow.transfer.ReclaimedSet;
import winnow.transfer.TransferFailure;

/**
 * The database at one TID, as a backup holds it.
 *
 * <p>The files are read from the newest to the oldest, so the first version of an object that is
 * not after the TID is the one that counts. Only a bitmap of the ids is kept.
 *
 * @param sources a base, and the stretches after it
 * @param sweptThrough all that the backup knows to have been reclaimed by this TID is left out. In
 *     the newest state that is all, even what went after the last commit
 */
record BackedUpState(
    BackupFiles files, Catalog catalog, List<Stretch> sources, long tid, long sweptThrough) {
  private static final int THREADS =
      Math.min(Workers.READERS, Runtime.getRuntime().availableProcessors());

  private static final String DONE_WITHOUT =
      ". An earlier base and the log are used instead. Delete that file, so that the backup notices it.";

  /**
   * What one reading found.
   *
   * @param lost have an empty body in place of their own
   * @param swept {@code reclaimed} has the ids of every sweep up to this TID, and of no other
   */
  record Found(IdSet objects, ReclaimedSet reclaimed, IdSet lost, AtomicLong swept) {}

  /** Which objects a reading is for, and which files and parts it needs for them. */
  private record Scope(IntPredicate partitions, LongPredicate ids, Selection selection) {}

  static BackedUpState of(BackupFiles files, Catalog catalog, OptionalLong at) {
    Stream<Catalog.Covered> ranges =
        at.isEmpty()
            ? catalog.listed().reversed().stream()
            : Stream.concat(catalog.coverage().stream(), catalog.listed().stream())
                .filter(it -> it.has(at.getAsLong()));
    Catalog.Covered range = ranges.findFirst().orElseThrow(() -> uncovered(files, catalog, at));
    long tid = at.orElse(range.through());
    List<Stretch> sources = catalog.sourcesOf(range.index(), tid, at.orElse(Long.MAX_VALUE));
    return new BackedUpState(files, catalog, sources, tid, at.orElse(Long.MAX_VALUE));
  }

  private static TransferFailure uncovered(BackupFiles files, Catalog catalog, OptionalLong at) {
    long tid = at.orElse(0);
    boolean lost = catalog.stretches().stream().anyMatch(it -> it.doubts(tid));
    return new TransferFailure(
        "the backup in %s cannot restore %s: %s%s"
            .formatted(
                files,
                at.isEmpty() ? "anything" : "TID " + tid,
                catalog.describeCoverage(),
                lost
                    ? ". The ledger may have lost commits around that TID. The highest covered TID"
                        + " below it gives all of them that the backup has"
                    : ""));
  }

  /**
   * Runs a reading of this state. If a file is bad, it runs it again from each earlier base in
   * turn, since the logs lead from there to the same TID. It then tries without the end of the log,
   * if that is bad and comes after this state. If nothing helps, the first flaw is thrown.
   *
   * @param notes hears of each base that was done without
   */
  <T> T fromASoundBase(Function<BackedUpState, T> reading, Consumer<String> notes) {
    Stretch last = sources.getLast();
    try {
      return fromAnyBase(last, reading, notes);
    } catch (BadFile e) {
      long needed = Math.max(tid, sweptThrough);
      Stretch sound = needed <= last.head().through() ? filesOf(last).withSoundLog() : last;
      if (sound.equals(last) || sound.head().through() < needed) {
        throw e;
      }
      return fromAnyBase(sound, reading, notes);
    }
  }

  /** {@code last} stands for the last of the sources. */
  private <T> T fromAnyBase(
      Stretch last, Function<BackedUpState, T> reading, Consumer<String> notes) {
    SequencedMap<String, BadFile> flaws = new LinkedHashMap<>();
    for (List<Stretch> way = sources; !way.isEmpty(); way = catalog.fromAnEarlierBase(way, tid)) {
      List<Stretch> stretches =
          Stream.concat(way.stream().limit(way.size() - 1), Stream.of(last)).toList();
      try {
        T result = reading.apply(new BackedUpState(files, catalog, stretches, tid, sweptThrough));
        flaws.values().forEach(flaw -> notes.accept(flaw.getMessage() + DONE_WITHOUT));
        return result;
      } catch (BadFile e) {
        // A file that fails twice is one that every way needs.
        if (flaws.putIfAbsent(e.toString(), e) != null) {
          break;
        }
      }
    }
    throw flaws.firstEntry().getValue();
  }

  /** The stretches whose scans' reclaimed ids count. */
  List<Stretch> scans() {
    return sources.stream().filter(it -> isNeeded(it) && undatedUntil(it) <= sweptThrough).toList();
  }

  /** The state of this TID in which reclaiming has got so far that its count passes a test. */
  Optional<BackedUpState> withReclaimed(LongPredicate isTheCount) {
    ReclaimedSet reclaimed = new ReclaimedSet();
    SortedMap<Long, IdSet> later = new TreeMap<>(Map.of(tid, new IdSet()));
    ObjLongConsumer<IdSet> goneBy =
        (ids, by) -> {
          if (by <= tid) {
            reclaimed.addAll(ids);
          } else {
            later.computeIfAbsent(by, _ -> new IdSet()).addAll(ids.without(reclaimed.among(ids)));
          }
        };
    // As in withoutLaterSweeps, a sweep counts as soon as any newer one does.
    AtomicLong earliest = new AtomicLong(Long.MAX_VALUE);
    for (Stretch stretch : sources.reversed()) {
      long until = undatedUntil(stretch);
      if (isNeeded(stretch)) {
        filesOf(stretch)
            .reclaimed()
            .read(Selection.ALL, piece -> goneBy.accept(((Piece.Reclaimed) piece).ids(), until));
      }
      readLog(
          stretch,
          Selection.SWEEPS,
          piece -> {
            if (piece instanceof Piece.Reclaimed gone) {
              long by = earliest.accumulateAndGet(Math.max(until, gone.after() + 1), Math::min);
              goneBy.accept(gone.ids(), Math.max(until, by));
            }
          });
    }
    for (Map.Entry<Long, IdSet> sweep : later.entrySet()) {
      reclaimed.addAll(sweep.getValue());
      if (isTheCount.test(reclaimed.size())) {
        return Optional.of(new BackedUpState(files, catalog, sources, tid, sweep.getKey()));
      }
    }
    return Optional.empty();
  }

  /** Hands over every object once, in batches, on several threads at once. */
  Found read(Consumer<List<BulkCalls.Item>> receiver) {
    return read(Share.ALL, receiver);
  }

  /** The same, for one who must hear of a lost body just before its object comes. */
  Found read(Consumer<List<BulkCalls.Item>> receiver, LongConsumer lost) {
    return read(
        scopeOf(Share.ALL),
        receiver,
        id -> {
          lost.accept(id);
          return true;
        });
  }

  /** The same for the objects of some partitions. It finds the reclaimed ids of all. */
  Found read(Share share, Consumer<List<BulkCalls.Item>> receiver) {
    return read(scopeOf(share), receiver, _ -> true);
  }

  /** The same, for one who knows from an earlier reading which bodies are lost. */
  void readAgain(Share share, IdSet knownAsLost, Consumer<List<BulkCalls.Item>> receiver) {
    read(scopeOf(share), receiver, knownAsLost::contains);
  }

  /** Finds only what has been reclaimed. */
  Found readSweeps() {
    return read(new Scope(_ -> false, _ -> false, Selection.SWEEPS), _ -> {}, _ -> true);
  }

  /** Reads only the objects in some blocks of ids, and what has been reclaimed there. */
  Found readBlocks(IdSet blocks, Consumer<List<BulkCalls.Item>> receiver) {
    return read(scopeOf(blocks), receiver, _ -> true);
  }

  /** The same, for one who knows from an earlier reading which bodies are lost. */
  void readBlocksAgain(IdSet blocks, IdSet knownAsLost, Consumer<List<BulkCalls.Item>> receiver) {
    read(scopeOf(blocks), receiver, knownAsLost::contains);
  }

  /** Whether reading a few blocks costs less than reading all. */
  boolean hasSummaries() {
    return sources.stream().allMatch(Stretch::hasSummaries);
  }

  /** Of all objects that its files have through the TID, whether or not they were reclaimed. */
  long highestId() {
    AtomicLong highest = new AtomicLong(-1);
    readHistory(
        part -> {
          if (part.newestTid() <= tid) {
            highest.accumulateAndGet(part.highestId(), Math::max);
          }
          return part.newestTid() > tid;
        },
        version -> highest.accumulateAndGet(version.id(), Math::max));
    return highest.get();
  }

  private Scope scopeOf(Share share) {
    IntPredicate partitions = partition -> share.has(partition, catalog.partitions());
    return new Scope(
        partitions, id -> partitions.test(Ids.partition(id, catalog.partitions())), Selection.ALL);
  }

  private Scope scopeOf(IdSet blocks) {
    BitSet partitions = new BitSet();
    blocks.forEach(
        block -> partitions.set(Ids.partition(block << Ids.BLOCK_BITS, catalog.partitions())));
    return new Scope(
        partitions::get, id -> blocks.contains(Ids.block(id)), Selection.ofBlocks(blocks));
  }

  private Found read(
      Scope scope, Consumer<List<BulkCalls.Item>> receiver, LongPredicate mayBeLost) {
    Found found =
        new Found(
            new IdSet(),
            new ReclaimedSet(),
            new IdSet(),
            new AtomicLong(scans().stream().mapToLong(Stretch::reclaimedThrough).max().orElse(0)));
    List<BulkCalls.Version> lost = new ArrayList<>();
    Consumer<Piece> taker = piece -> receiver.accept(take(piece, scope, found, lost));
    // A scan's reclaimed ids are newer than the first part of its stretch's log.
    scans().forEach(stretch -> filesOf(stretch).reclaimed().read(scope.selection(), taker));
    Consumer<Piece> fromTheNewest = withoutLaterSweeps(taker);
    for (Stretch stretch : sources.reversed()) {
      readStretch(stretch, scope, fromTheNewest);
    }
    for (BulkCalls.Version version :
        RescuedBodies.search(files, catalog, lost, sound -> receiver.accept(List.of(sound)))) {
      long id = version.item().id();
      if (!mayBeLost.test(id)) {
        throw new TransferFailure(
            "the backup has lost the body of object " + id + " since it was checked");
      }
      found.lost().add(id);
      receiver.accept(List.of(version.forExport()));
    }
    return found;
  }

  /**
   * Hands over every version through the TID that the wanted parts have, and perhaps others, one at
   * a time and in any order. {@code parts} is asked on several threads.
   */
  void readHistory(Predicate<Summary> parts, Consumer<Revision> receiver) {
    Object turn = new Object();
    Consumer<Piece> taker =
        piece -> {
          synchronized (turn) {
            Revision.in(piece).filter(it -> it.tid() <= tid).forEach(receiver);
          }
        };
    Selection wanted = Selection.ofParts(part -> part.oldestTid() <= tid && parts.test(part));
    sources.forEach(
        stretch -> readStretch(stretch, new Scope(_ -> true, _ -> true, wanted), taker));
  }

  /**
   * What the backup has from this state's last stretch to its end. It serves only for {@link
   * #readHistory}.
   */
  BackedUpState onward() {
    List<Stretch> all = catalog.stretches();
    return new BackedUpState(
        files,
        catalog,
        all.stream().dropWhile(it -> !it.start().equals(sources.getLast().start())).toList(),
        Long.MAX_VALUE,
        Long.MAX_VALUE);
  }

  /**
   * For pieces that come from the newest to the oldest. A sweep's date may be only a bound, from
   * either side. So once one counts, all earlier ones do, or their objects might refer to its.
   */
  private Consumer<Piece> withoutLaterSweeps(Consumer<Piece> taker) {
    AtomicBoolean sweepsCount = new AtomicBoolean();
    return piece -> {
      if (piece instanceof Piece.Reclaimed gone && follows(gone.after())) {
        sweepsCount.set(true);
      }
      if (sweepsCount.get() || !(piece instanceof Piece.Reclaimed)) {
        taker.accept(piece);
      }
    };
  }

  private void readStretch(Stretch stretch, Scope scope, Consumer<Piece> taker) {
    readLog(stretch, scope.selection(), taker);
    if (stretch.isScanned() && stretch.hasObjects() && isNeeded(stretch)) {
      filesOf(stretch).rescued().forEach(file -> file.read(scope.selection(), taker));
      Workers.each(
          catalog.partitions(),
          files.storage().isRemote() ? Workers.READERS : THREADS,
          partition -> {
            if (scope.partitions().test(partition)) {
              filesOf(stretch).objects(partition).read(scope.selection(), taker);
            }
          });
    }
  }

  private void readLog(Stretch stretch, Selection wanted, Consumer<Piece> taker) {
    boolean sweepsCount = undatedUntil(stretch) <= sweptThrough;
    for (int i = stretch.log().size() - 1; i >= 0; i--) {
      if (follows(stretch.log().get(i).after())) {
        filesOf(stretch)
            .log(i)
            .read(
                wanted,
                piece -> {
                  if (sweepsCount || !(piece instanceof Piece.Reclaimed)) {
                    taker.accept(piece);
                  }
                });
      }
    }
  }

  private StretchFiles filesOf(Stretch stretch) {
    return new StretchFiles(files, stretch, catalog.partitions());
  }

  /** A later base that is not the first source is of no use here, and only its log counts. */
  private boolean isNeeded(Stretch stretch) {
    return !stretch.start().base() || stretch.equals(sources.getFirst());
  }

  private boolean follows(long earlier) {
    return earlier < sweptThrough;
  }

  /**
   * If the log has every commit but has missed sweeps, a scan lists their ids without TIDs. The
   * states before its end keep those objects, and so must keep those of later sweeps too.
   */
  private long undatedUntil(Stretch stretch) {
    Stretch scan =
        sources.subList(0, sources.indexOf(stretch) + 1).reversed().stream()
            .filter(this::isNeeded)
            .findFirst()
            .orElseThrow();
    return scan.hasObjects() ? 0 : scan.reclaimedThrough();
  }

  /** Returns the objects that count, but for those that it adds to {@code lost}. */
  private List<BulkCalls.Item> take(
      Piece piece, Scope scope, Found found, List<BulkCalls.Version> lost) {
    if (piece instanceof Piece.Edited edited) {
      return take(edited.through(tid), scope, found, lost);
    }
    List<BulkCalls.Item> items = new ArrayList<>();
    synchronized (found) {
      if (piece instanceof Piece.Reclaimed gone) {
        found.reclaimed().addAll(gone.ids());
        found.swept().accumulateAndGet(gone.after() + 1, Math::max);
      } else if (piece instanceof Piece.Versions page) {
        for (BulkCalls.Version version : page.versions().reversed()) {
          long id = version.item().id();
          if (version.version() <= tid
              && scope.ids().test(id)
              && !found.reclaimed().contains(id)
              && found.objects().add(id)) {
            if (page.isLost(version)) {
              lost.add(version);
            } else {
              items.add(version.forExport());
            }
          }
        }
      }
    }
    return items.reversed();
  }
}
