package winnow.replica.partition;

import java.util.List;
import java.util.function.Consumer;
import winnow.replica.Reclaimed;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValueReader;

/**
 * A copy of a partition as a stopped node last saved it. It can be read until the disk is closed.
 *
 * @param oldestSnapshot with {@code position}, the range of snapshots that it holds
 * @param files the folder of the state's own files
 */
public record SavedCopy(
    int partition,
    long oldestSnapshot,
    long position,
    KeyValueReader rows,
    Reclaimed reclaimed,
    Disk disk,
    String files) {

  /** Blocks. Opens the newest whole copy of each partition, and changes nothing. */
  public static List<SavedCopy> openAll(Disk disk, Consumer<Damaged> onDamage) {
    return Folder.partitions(disk).stream()
        .flatMap(partition -> Folder.openNewestWhole(disk, partition, onDamage).stream())
        .map(SavedCopy::of)
        .toList();
  }

  static SavedCopy of(Folder.Opened opened) {
    Folder folder = opened.folder();
    return new SavedCopy(
        folder.partition(),
        opened.bookmark().time().oldestSnapshot(),
        opened.bookmark().position(),
        opened.table(),
        new ReclaimedIds(opened.table()),
        folder.disk(),
        folder.files());
  }
}
