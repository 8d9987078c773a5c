package winnow.server.backup;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.database.backup.TransferFailure;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.server.backup.reach.ScratchGraph;
import winnow.server.backup.reach.Unreached;

/**
 * A file, or several that count as one, that has been checked whole and can be loaded. A flaw
 * anywhere in it is a {@link TransferFailure} that names the place, before any database is touched.
 */
public final class ImportFile {
  private static final int MAX_DANGLING_NAMED = 20;

  private final List<ImportReader> readers;
  private final Inventory inventory = new Inventory();
  private final List<String> dangling = new ArrayList<>();
  private final Unreached unreached;

  /** The one that is being read, or was last. */
  private ImportReader reader;

  private ImportFile(List<Path> paths, Progress progress) {
    readers = paths.stream().map(path -> new ImportReader(path, progress)).toList();
    reader = readers.getFirst();
    try (ScratchGraph graph = new ScratchGraph();
        ScratchGraph recounted = new ScratchGraph()) {
      read(
          "checking",
          placed -> {
            inventory.add(placed);
            if (placed.part() instanceof Part.Stored(BulkCalls.Item item)) {
              graph.add(item.id(), item.refs(), item.body().length);
            }
          });
      if (inventory.hasReplaced()) {
        read(
            "checking the newest objects",
            inventory.recount(item -> recounted.add(item.id(), item.refs(), item.body().length)));
      }
      IdSet missing = inventory.close();
      if (!missing.isEmpty()) {
        findDangling(missing);
        // An export that its digest vouches for is what the database held, faults included.
        if (!inventory.hasDigest()) {
          throw new TransferFailure(String.join("\n", dangling));
        }
      }
      unreached = Unreached.in(inventory.hasReplaced() ? recounted : graph, inventory.defined);
    } catch (Format.Flaw flaw) {
      throw reader.failure(flaw);
    }
  }

  /** It may be compressed, a pipe, or {@code -} for standard input. */
  public static ImportFile check(Path path, Progress progress) {
    return check(List.of(path), progress);
  }

  /** Their records count as those of one file, in this order. */
  public static ImportFile check(List<Path> paths, Progress progress) {
    return new ImportFile(paths, progress);
  }

  public long objects() {
    return inventory.objects();
  }

  /** Whether it is an export. */
  public boolean restores() {
    return inventory.restores();
  }

  /** What would be reclaimed, once the import's pause is ended. */
  public Unreached unreached() {
    return unreached;
  }

  /** A line for each of the first dangling references that the exported database had. */
  public List<String> dangling() {
    return List.copyOf(dangling);
  }

  /** Loads it, or finishes a load of the same file that was interrupted. Reclaiming is paused. */
  public void loadInto(Visit cluster) {
    long hash = readers.stream().mapToLong(ImportReader::hash).reduce(0, (a, b) -> 31 * a + b);
    Import load = Import.begin(cluster, hash, inventory.tid());
    Import.Writer writer = load.writer();
    try {
      read(
          "loading",
          inventory.counting((_, item) -> writer.add(item.id(), item.refs(), item.body())));
      writer.flush();
      load.finish(
          objects(),
          inventory.nextIdAt(load.tid()),
          inventory.reclaimed.copy(),
          (restores() ? "the database was restored from an export" : Import.IMPORTED)
              + ", and "
              + unreached.summary());
    } catch (TransferFailure e) {
      throw new TransferFailure(
          e.getMessage()
              + ". The import is incomplete: run it again, with the file as it was checked, once the cluster is healthy");
    }
  }

  private void read(String stage, Consumer<Format.Placed> receiver) {
    for (ImportReader each : readers) {
      reader = each;
      each.read(stage, receiver);
    }
  }

  /** Names the first object that refers to each missing id. */
  private void findDangling(IdSet missing) {
    read(
        "looking for dangling references",
        inventory.counting(
            (placed, item) -> {
              for (long ref : item.refs()) {
                if (dangling.size() < MAX_DANGLING_NAMED && missing.remove(ref)) {
                  dangling.add(
                      "%s, %s: object %d refers to %d, which is not an object in the file"
                          .formatted(
                              reader.name(), reader.describe(placed.place()), item.id(), ref));
                }
              }
            }));
    if (!missing.isEmpty()) {
      dangling.add("%,d more ids are referred to and missing".formatted(missing.size()));
    }
  }
}
