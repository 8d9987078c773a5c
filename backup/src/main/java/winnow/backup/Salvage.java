package winnow.backup;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.platform.Folders;
import winnow.platform.disk.ReadOnlyDisk;
import winnow.replica.DatabaseIdentity;
import winnow.runtime.Disk;
import winnow.server.node.NodeFolder;
import winnow.transfer.SalvageReader;
import winnow.transfer.TransferFailure;

/** Writes an export from the folders of stopped stores, for a database whose ledger is lost. */
public final class Salvage {
  private static final long TABLES_BYTES = 64 << 20;

  /**
   * Commits after {@code tid} are left out; some store had reached {@code newestTid}.
   *
   * @param lost objects whose body is damaged in every copy, and is marked as lost
   * @param earlier the file with earlier bodies of those, if a store had any whole
   */
  public record Result(
      long tid, long newestTid, long objects, IdSet lost, Optional<Path> earlier) {}

  private Salvage() {}

  public static Result write(
      List<Path> stores, Path path, boolean binary, Progress progress, Consumer<String> warnings) {
    try (Closer opened = Closer.create()) {
      List<Disk> disks = new ArrayList<>();
      for (Path store : stores) {
        opened.register(NodeFolder.claimStoppedStore(store)::close);
        ReadOnlyDisk disk = new ReadOnlyDisk(store, TABLES_BYTES);
        opened.register(disk::close);
        disks.add(disk);
      }

      SalvageReader remains =
          new SalvageReader(
              disks, damage -> warnings.accept("Damage is passed over: " + damage.getMessage()));
      return remains.read(
          attempt -> {
            if (!attempt.equals(remains) && Folders.exists(path)) {
              throw new TransferFailure(
                  "salvage must begin again without that copy, which a pipe does not allow; write to a file");
            }
            Path earlier = placeForEarlierBodies(attempt, path);
            long objects =
                ExportFile.write(path, binary, progress, file -> fill(file, attempt, disks));
            return new Result(
                attempt.tid(),
                attempt.newestTid(),
                objects,
                attempt.lost(),
                writeEarlierBodies(attempt, earlier, warnings));
          });
    } catch (IOException e) {
      throw new TransferFailure("cannot close a store's folder: " + e);
    }
  }

  private static long fill(ExportFile file, SalvageReader remains, List<Disk> disks) {
    file.start(remains.tid(), 0);
    if (disks.stream().anyMatch(DatabaseIdentity::bodiesHoldIds)) {
      file.addBodiesHoldIds();
    }
    remains.readObjects(items -> file.addObjects(items, remains.lost()));
    remains.readReclaimed(file::addReclaimed);
    file.later(remains.tid(), remains.idOnTheLine(file.highestId()));
    return file.objects();
  }

  /**
   * Beside the export, or in the working folder if that goes to a pipe. Another run's file beside
   * it would pass for this one's.
   */
  private static Path placeForEarlierBodies(SalvageReader remains, Path export) {
    if (Folders.exists(export) && !Folders.isFile(export)) {
      return Path.of("salvage-" + remains.tid() + ".earlier.jsonl");
    }
    Path path = Path.of(export + ".earlier.jsonl");
    if (Folders.exists(path)) {
      throw new TransferFailure(path + " exists, from an earlier salvage; move it away first");
    }
    return path;
  }

  /** The export is whole by now, so a failure here must not take the place of its report. */
  private static Optional<Path> writeEarlierBodies(
      SalvageReader remains, Path path, Consumer<String> warnings) {
    try {
      return writeEarlierBodies(remains, path);
    } catch (TransferFailure e) {
      warnings.accept(
          "The earlier bodies of lost objects could not be saved, so keep the stores' folders: "
              + e.getMessage());
      return Optional.empty();
    }
  }

  private static Optional<Path> writeEarlierBodies(SalvageReader remains, Path path) {
    IdSet found = new IdSet();
    remains.readEarlierBodies(item -> found.add(item.id()));
    if (found.isEmpty()) {
      return Optional.empty();
    }
    return ExportFile.write(
        path,
        /* binary= */ false,
        (_, _, _) -> {},
        file -> {
          remains.readEarlierBodies(item -> file.addObjects(List.of(item), new IdSet()));
          return Optional.of(path);
        });
  }
}
