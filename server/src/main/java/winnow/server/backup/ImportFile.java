package winnow.server.backup;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import winnow.database.backup.TransferFailure;
import winnow.database.store.BulkCalls;
import winnow.model.IdSet;

/**
 * A file that has been checked whole, and can be loaded. A flaw anywhere in it is a {@link
 * TransferFailure} that names the place, before any database is touched.
 */
public final class ImportFile {
  private static final int PARSERS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final Path path;
  private final Progress progress;
  private final Reading checked;

  /** {@code hash} is of all the file's bytes. */
  private record Reading(Inventory inventory, long hash) {}

  private ImportFile(Path path, Progress progress) {
    this.path = path;
    this.progress = progress;
    checked = read();
  }

  public static ImportFile check(Path path, Progress progress) {
    if (!Files.isRegularFile(path)) {
      throw new TransferFailure(
          path
              + (Files.exists(path)
                  ? " must be a plain file, because it is read twice"
                  : " does not exist"));
    }
    return new ImportFile(path, progress);
  }

  public long objects() {
    return checked.inventory().objects();
  }

  /** Whether it is an export, after whose import reclaiming is paused. */
  public boolean restores() {
    return checked.inventory().restores();
  }

  /** Loads it, or finishes a load of the same file that was interrupted. */
  public void loadInto(Visit cluster) {
    Inventory inventory = checked.inventory();
    Import load = Import.begin(cluster, checked.hash(), inventory.tid());
    Import.Writer writer = load.writer();
    Consumer<Format.Placed> sender =
        placed -> {
          if (placed.part() instanceof Part.Stored(BulkCalls.Item item)) {
            orAgain(() -> writer.add(item.id(), item.refs(), item.body()));
          }
        };
    if (visit("loading", sender, () -> {}) != checked.hash()) {
      throw new TransferFailure(
          path
              + " changed while it was loaded. Delete this cluster, start a new one and import again");
    }
    orAgain(
        () -> {
          writer.flush();
          load.finish(objects(), inventory.nextId(), inventory.reclaimed.copy(), restores());
        });
  }

  private static void orAgain(Runnable step) {
    try {
      step.run();
    } catch (TransferFailure e) {
      throw new TransferFailure(
          e.getMessage()
              + ". The import is incomplete: run it again, with the same file, once the cluster is healthy");
    }
  }

  private Reading read() {
    Inventory inventory = new Inventory();
    IdSet missing = new IdSet();
    long hash = visit("checking", inventory::add, () -> missing.addAll(inventory.close()));
    if (!missing.isEmpty()) {
      visit(
          "looking for a dangling reference",
          placed -> refuseDangling(placed, missing),
          () -> {
            throw new TransferFailure(path + " changed while it was read");
          });
    }
    return new Reading(inventory, hash);
  }

  private static void refuseDangling(Format.Placed placed, IdSet missing) {
    if (placed.part() instanceof Part.Stored(BulkCalls.Item item)) {
      for (long ref : item.refs()) {
        if (missing.contains(ref)) {
          throw new Format.Flaw(
              placed.place(),
              "object %d refers to %d, which is not an object in the file (missing in all: %d)"
                  .formatted(item.id(), ref, missing.size()));
        }
      }
    }
  }

  /**
   * Parses on several threads, and hands the records over in file order on this one. Returns the
   * file's hash.
   */
  private long visit(String stage, Consumer<Format.Placed> receiver, Runnable atEnd) {
    try (CountingInputStream counted = new CountingInputStream(Files.newInputStream(path));
        HashingInputStream hashed = new HashingInputStream(Hashing.murmur3_128(), counted);
        BufferedInputStream file = new BufferedInputStream(hashed)) {
      long size = Files.size(path);
      Format format = Format.of(file);
      try {
        chunks(format.cut(file))
            .gather(Gatherers.mapConcurrent(PARSERS, format::parse))
            .forEachOrdered(
                records -> {
                  records.forEach(receiver);
                  progress.at(stage, counted.getCount(), size);
                });
        atEnd.run();
        return hashed.hash().asLong();
      } catch (Format.Flaw flaw) {
        throw new TransferFailure(
            path + ", " + format.describe(flaw.place) + ": " + flaw.getMessage());
      }
    } catch (IOException | UncheckedIOException e) {
      throw new TransferFailure("cannot read " + path + ": " + e);
    }
  }

  private static Stream<Format.Chunk> chunks(Format.Cutter cutter) {
    return Stream.generate(
            () -> {
              try {
                return Optional.ofNullable(cutter.next());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }
}
