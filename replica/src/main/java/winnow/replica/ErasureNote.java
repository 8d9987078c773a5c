package winnow.replica;

import java.util.List;
import winnow.model.message.Upkeep;
import winnow.runtime.Disk;
import winnow.runtime.Loop;

/**
 * An empty file whose name says about how far a store has erased its bodies, on the log's clock. A
 * disk may be an old copy, and only this tells its age before its tables are open.
 */
final class ErasureNote {
  private static final String FOLDER = "erased";
  private static final long EVERY_MS = 10_000;

  private ErasureNote() {}

  /** Blocks. Reports the note for the partitions that the disk has, and keeps it up to date. */
  static void keep(Disk disk, Loop loop, Membership membership, List<Integer> partitions) {
    // A note is behind by up to one turn, which must not count as lag.
    disk.list(FOLDER).stream()
        .filter(name -> name.matches("[0-9]{1,18}"))
        .mapToLong(name -> Long.parseLong(name) + EVERY_MS)
        .max()
        .ifPresent(ms -> partitions.forEach(it -> membership.reportOldFiles(it, ms)));
    loop.execute(
        () ->
            loop.repeat(
                EVERY_MS,
                () -> {
                  long erasedMs = membership.leastErasedMs(_ -> true);
                  // Otherwise each start would move the note on by a turn.
                  if (erasedMs != Upkeep.UNKNOWN && membership.oldFilesMs() == Upkeep.UNKNOWN) {
                    loop.awaitOffloaded(() -> write(disk, Long.toString(erasedMs)));
                  }
                }));
  }

  private static void write(Disk disk, String name) {
    if (!disk.isExhausted() && disk.tryCreate(FOLDER + "/" + name)) {
      disk.list(FOLDER).stream()
          .filter(older -> !older.equals(name))
          .forEach(older -> disk.delete(FOLDER + "/" + older));
    }
  }
}
