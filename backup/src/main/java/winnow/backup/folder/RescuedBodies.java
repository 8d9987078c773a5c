package winnow.backup.folder;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import winnow.backup.storage.BadFile;
import winnow.model.IdSet;
import winnow.store.BulkCalls;

/**
 * A body that the database has lost is empty in later bases, and an older stretch may hold its last
 * sound copy. Before that stretch is deleted, the body moves to a file of the base that stays.
 */
public final class RescuedBodies {
  private record Key(long id, long version) {
    Key(BulkCalls.Version of) {
      this(of.item().id(), of.version());
    }
  }

  /** Keeps a failed write from passing for damage in the file that is being read. */
  private static final class WriteFailed extends RuntimeException {
    final BadFile problem;

    WriteFailed(BadFile problem) {
      this.problem = problem;
    }
  }

  private final Set<Key> wanted = new HashSet<>();

  RescuedBodies() {}

  /**
   * Hands over the sound copy of each of these lost versions that any stretch has, and returns the
   * rest. The oldest are searched first, since a running backup moves bodies to newer ones.
   */
  public static Collection<BulkCalls.Version> search(
      BackupFiles files,
      Catalog catalog,
      List<BulkCalls.Version> lost,
      Consumer<BulkCalls.Item> receiver) {
    Map<Key, BulkCalls.Version> left = new LinkedHashMap<>();
    lost.forEach(version -> left.put(new Key(version), version));
    Consumer<Piece> taker = taking(left.keySet(), sound -> receiver.accept(sound.forExport()));
    for (Stretch stretch : catalog.stretches()) {
      if (!left.isEmpty()) {
        new StretchFiles(files, stretch, catalog.partitions())
            .readWhatMayHave(left.values(), taker);
      }
    }
    return left.values();
  }

  /** Takes each piece of the base's scan, on any thread. */
  synchronized void noteLost(Piece piece) {
    if (piece instanceof Piece.Versions page) {
      page.versions().stream().filter(page::isLost).map(Key::new).forEach(wanted::add);
    }
  }

  /** The first file that has each of the lost bodies. {@code goOn} may throw, to give up. */
  List<BackupFile> holdersAmong(List<BackupFile> files, Runnable goOn) {
    Set<Key> left = new HashSet<>(wanted);
    List<BackupFile> holders = new ArrayList<>();
    for (BackupFile file : files) {
      if (!left.isEmpty() && takeFrom(file, left, goOn, _ -> {})) {
        holders.add(file);
      }
    }
    return holders;
  }

  void save(PartWriter file, List<BackupFile> holders, Runnable goOn) {
    try {
      holders.forEach(holder -> takeFrom(holder, wanted, goOn, version -> copy(version, file)));
      file.publish();
    } catch (WriteFailed e) {
      throw e.problem;
    }
  }

  private static IdSet idsOf(Set<Key> keys) {
    return IdSet.of(keys.stream().mapToLong(Key::id).toArray());
  }

  /** Hands over the versions among {@code left} that the file has, and returns whether any. */
  private static boolean takeFrom(
      BackupFile file, Set<Key> left, Runnable goOn, Consumer<BulkCalls.Version> receiver) {
    int before = left.size();
    file.readWhatIsSound(
        Selection.ofBlocks(Summary.blocksOf(idsOf(left))),
        taking(left, receiver).andThen(_ -> goOn.run()));
    return left.size() < before;
  }

  /** Takes each version that it meets with its body out of {@code left}, and hands it over. */
  private static Consumer<Piece> taking(Set<Key> left, Consumer<BulkCalls.Version> receiver) {
    IdSet ids = idsOf(left);
    return piece ->
        piece.forEachPage(
            ids::contains,
            page -> {
              for (BulkCalls.Version version : page.versions()) {
                if (!page.isLost(version) && left.remove(new Key(version))) {
                  receiver.accept(version);
                }
              }
            });
  }

  private static void copy(BulkCalls.Version version, PartWriter file) {
    try {
      file.add(new Piece.Versions(List.of(version), new IdSet(), 0));
    } catch (BadFile e) {
      throw new WriteFailed(e);
    }
  }
}
