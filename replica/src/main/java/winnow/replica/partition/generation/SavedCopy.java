package winnow.replica.partition.generation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.model.Lineage;
import winnow.model.Position;
import winnow.replica.Reclaimed;
import winnow.replica.partition.reclaimed.ReclaimedIds;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValueReader;

/**
 * A copy of a partition as a stopped node last saved it. It can be read until the disk is closed.
 * One that was catching up is read as it was before that began.
 *
 * @param oldestSnapshot with {@code position}, the range of snapshots that it holds
 * @param lineage the terms through which it came to {@code position}
 * @param files the folder of the state's own files
 * @param whole false if it is still being copied, or is a {@link StandIn}
 */
public record SavedCopy(
    int partition,
    long oldestSnapshot,
    long position,
    Lineage lineage,
    KeyValueReader rows,
    Reclaimed reclaimed,
    Disk disk,
    String files,
    boolean whole) {

  /** Blocks. Opens the newest whole copy of each partition, and changes nothing. */
  public static List<SavedCopy> openAll(Disk disk, Consumer<Damaged> onDamage) {
    return Generation.partitions(disk).stream()
        .flatMap(partition -> Generation.openNewestWhole(disk, partition, onDamage).stream())
        .flatMap(opened -> unlessDamaged(opened, onDamage))
        .toList();
  }

  /**
   * Blocks. Every generation of a partition on this disk that can be read. Any may lack any object.
   *
   * @param open copies that are not to be opened a second time
   */
  public static List<SavedCopy> generations(Disk disk, int partition, List<SavedCopy> open) {
    List<SavedCopy> generations = new ArrayList<>();
    for (Generation folder : Generation.all(disk, partition)) {
      try {
        open.stream()
            .filter(copy -> copy.disk.equals(disk) && copy.files.equals(folder.files()))
            .findAny()
            .or(() -> folder.open().flatMap(it -> unlessDamaged(it, _ -> {}).findAny()))
            .ifPresent(generations::add);
      } catch (Damaged e) {
        // Without its rows, nothing says which bytes are whose.
      }
    }
    return generations;
  }

  private static Stream<SavedCopy> unlessDamaged(
      Generation.Opened opened, Consumer<Damaged> onDamage) {
    try {
      return Stream.of(of(opened));
    } catch (Damaged damage) {
      opened.table().close();
      onDamage.accept(damage);
      return Stream.empty();
    }
  }

  public boolean holds(long snapshot) {
    return oldestSnapshot <= snapshot && snapshot <= position;
  }

  /** Whether the log that this copy followed passed through the other's position. */
  public boolean continues(SavedCopy other) {
    return lineage.passed(new Position(other.position, other.lineage.newest().id()), position);
  }

  public static SavedCopy of(Generation.Opened opened) {
    Generation folder = opened.folder();
    KeyValueReader rows =
        RevertibleTable.isUnderWay(opened.table())
            ? new EarlierRows(opened.table())
            : opened.table();
    AppliedPosition bookmark =
        AppliedPosition.decode(Objects.requireNonNull(rows.get(AppliedPosition.key())));
    return new SavedCopy(
        folder.partition(),
        bookmark.time().oldestSnapshot(),
        bookmark.position(),
        bookmark.lineage(),
        rows,
        new ReclaimedIds(rows),
        folder.disk(),
        folder.files(),
        opened.hasWholeRows() && !opened.standIn());
  }
}
