package winnow.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import winnow.database.backup.TransferFailure;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;
import winnow.server.backup.reach.ScratchGraph;
import winnow.server.backup.reach.Unreached;

/**
 * A file that has been checked whole, and can be loaded. A flaw anywhere in it is a {@link
 * TransferFailure} that names the place, before any database is touched.
 */
public final class ImportFile {
  private static final int MAX_DANGLING_NAMED = 20;

  private final ImportReader reader;
  private final Inventory inventory = new Inventory();
  private final List<String> dangling = new ArrayList<>();
  private final Unreached unreached;

  private ImportFile(Path path, Progress progress) {
    reader = new ImportReader(path, progress);
    try (ScratchGraph graph = new ScratchGraph();
        ScratchGraph recounted = new ScratchGraph()) {
      reader.read(
          "checking",
          placed -> {
            inventory.add(placed);
            if (placed.part() instanceof Part.Stored(BulkCalls.Item item)) {
              graph.add(item.id(), item.refs(), item.body().length);
            }
          });
      if (inventory.hasReplaced()) {
        reader.read(
            "checking the newest objects",
            inventory.recount(item -> recounted.add(item.id(), item.refs(), item.body().length)));
      }
      IdSet missing = inventory.close();
      if (!missing.isEmpty()) {
        findDangling(missing);
        // An export that its digest vouches for is what the database held, faults included.
        if (!inventory.hasDigest()) {
          throw new TransferFailure(path + ", " + String.join("\n", dangling));
        }
      }
      unreached = Unreached.in(inventory.hasReplaced() ? recounted : graph, inventory.defined);
    } catch (Format.Flaw flaw) {
      throw reader.failure(flaw);
    }
  }

  public static ImportFile check(Path path, Progress progress) {
    try {
      if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
        throw new TransferFailure(path + " must be a plain file, because it is read twice");
      }
    } catch (NoSuchFileException e) {
      throw new TransferFailure(path + " does not exist");
    } catch (IOException e) {
      throw new TransferFailure("cannot read " + path + ": " + e);
    }
    return new ImportFile(path, progress);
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
    Import load = Import.begin(cluster, reader.hash(), inventory.tid());
    Import.Writer writer = load.writer();
    try {
      reader.read(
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

  /** Names the first object that refers to each missing id. */
  private void findDangling(IdSet missing) {
    reader.read(
        "looking for dangling references",
        inventory.counting(
            (placed, item) -> {
              for (long ref : item.refs()) {
                if (dangling.size() < MAX_DANGLING_NAMED && missing.remove(ref)) {
                  dangling.add(
                      "%s: object %d refers to %d, which is not an object in the file"
                          .formatted(reader.describe(placed.place()), item.id(), ref));
                }
              }
            }));
    if (!missing.isEmpty()) {
      dangling.add("%,d more ids are referred to and missing".formatted(missing.size()));
    }
  }
}
