package winnow.backup;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import winnow.backup.reach.ScratchGraph;
import winnow.backup.reach.Unreached;
import winnow.model.IdSet;
import winnow.store.BulkCalls;
import winnow.transfer.TransferFailure;

/**
 * A file, or several that count as one, that has been checked whole and can be loaded. A flaw
 * anywhere in it is a {@link TransferFailure} that names the place, before any database is touched.
 */
public final class ImportFile {
  private static final int MAX_DANGLING_NAMED = 20;

  private final List<ImportReader> readers;
  private final Inventory inventory = new Inventory();
  private final List<String> dangling = new ArrayList<>();
  private final IdSet missing;
  private final IdSet lost = new IdSet();

  /** Only the end of a load needs it, so the walk goes on beside that. */
  private final CompletableFuture<Unreached> unreached;

  /** The one that is being read, or was last. */
  private ImportReader reader;

  private ScratchGraph graph;

  private ImportFile(List<Path> paths, boolean missingAsLost, Progress progress) {
    readers = paths.stream().map(path -> new ImportReader(path, progress)).toList();
    reader = readers.getFirst();
    graph = new ScratchGraph();
    try {
      read(
          "checking",
          placed -> {
            inventory.add(placed);
            placed.part().object().ifPresent(item -> note(placed, item));
          });
      if (inventory.hasReplaced()) {
        graph.close();
        graph = new ScratchGraph();
        read(
            "checking the newest objects",
            inventory.recount(item -> graph.add(item.id(), item.refs(), item.body().length)));
      }
      lost.removeAll(inventory.reclaimed.among(lost));
      missing = inventory.close();
      if (!missing.isEmpty()) {
        findDangling(missing.copy());
        if (!missingAsLost) {
          throw new TransferFailure(
              String.join("\n", dangling) + (restores() ? "\n" + Import.MISSING_AS_LOST : ""));
        }
      }
      unreached = Unreached.find(graph, inventory.defined);
    } catch (RuntimeException e) {
      graph.close();
      throw e instanceof Format.Flaw flaw ? reader.failure(flaw) : e;
    }
  }

  /** It may be compressed, a pipe, or {@code -} for standard input. */
  public static ImportFile check(Path path, Progress progress) {
    return check(List.of(path), progress);
  }

  /** Their records count as those of one file, in this order. */
  public static ImportFile check(List<Path> paths, Progress progress) {
    return check(paths, false, progress);
  }

  /**
   * @param missingAsLost whether an id that is referred to and missing becomes an object whose body
   *     is lost. Otherwise it is a flaw
   */
  public static ImportFile check(List<Path> paths, boolean missingAsLost, Progress progress) {
    return new ImportFile(paths, missingAsLost, progress);
  }

  public long objects() {
    return inventory.objects() + missing.size();
  }

  /** Whether it is an export. */
  public boolean restores() {
    return inventory.restores();
  }

  /** What would be reclaimed, once the import's pause is ended. */
  public Unreached unreached() {
    return unreached.join();
  }

  /** The objects that the file gives as having lost their body. */
  public IdSet lost() {
    return lost.copy();
  }

  /** A line for each of the first missing ids, which become objects whose body is lost. */
  public List<String> dangling() {
    return List.copyOf(dangling);
  }

  /**
   * Loads it, or finishes a load of the same file that was interrupted. Reclaiming is paused.
   * Returns what became of an exported database's settings.
   */
  public List<String> loadInto(DirectClient cluster) {
    long hash = readers.stream().mapToLong(ImportReader::hash).reduce(0, (a, b) -> 31 * a + b);
    Import load = Import.beginUnchecked(cluster, hash, inventory.tid());
    Import.Writer writer = load.writer();
    try {
      List<String> settings =
          restores() ? RestoredSafeguards.apply(cluster, inventory.safeguards()) : List.of();
      read(
          "loading",
          inventory.counting(
              (placed, item) -> {
                if (placed.part() instanceof Part.Lost) {
                  writer.addLost(item.id(), item.refs());
                } else {
                  writer.add(item);
                }
              }));
      writer.flush();
      load.addMissing(missing);
      cluster.declare(inventory.bodiesHoldIds());
      load.finish(
          objects(),
          inventory.nextIdAt(load.tid()),
          inventory.reclaimed.without(missing),
          (restores() ? "the database was restored from an export" : Import.IMPORTED)
              + ", and "
              + unreached().summary());
      return settings;
    } catch (TransferFailure e) {
      throw new TransferFailure(
          e.getMessage()
              + ". The import is incomplete: run it again, with the file as it was checked, once the cluster is healthy");
    }
  }

  private void note(Format.Placed placed, BulkCalls.Item item) {
    graph.add(item.id(), item.refs(), item.body().length);
    if (placed.part() instanceof Part.Lost) {
      lost.add(item.id());
    } else {
      lost.remove(item.id());
    }
  }

  private void read(String stage, Consumer<Format.Placed> receiver) {
    for (ImportReader each : readers) {
      reader = each;
      each.read(stage, receiver);
    }
  }

  /** Names the first object that refers to each missing id. */
  private void findDangling(IdSet unnamed) {
    read(
        "looking for dangling references",
        inventory.counting(
            (placed, item) -> {
              for (long ref : item.refs()) {
                if (dangling.size() < MAX_DANGLING_NAMED && unnamed.remove(ref)) {
                  dangling.add(
                      "%s, %s: object %d refers to %d, which is not an object in the file"
                          .formatted(
                              reader.name(), reader.describe(placed.place()), item.id(), ref));
                }
              }
            }));
    if (!unnamed.isEmpty()) {
      dangling.add("%,d more ids are referred to and missing".formatted(unnamed.size()));
    }
  }
}
