package winnow.replica.partition.generation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;

/**
 * One generation of a partition's data: {@code partitions/PARTITION/GENERATION/{rows,files}}.
 *
 * <p>A copy from a peer goes into a new generation, which counts only once its table has a {@link
 * AppliedPosition} and is not {@link BackfillingGeneration}. Until then the old one stays. A store
 * that is only behind the log keeps its generation, with a {@link RevertibleTable}. All methods
 * that touch the disk block.
 */
public record Generation(Disk disk, int partition, long generation) {
  private static final String ROOT = "partitions";
  private static final String DAMAGE_MARK = "damaged";

  /**
   * A generation with its table open. It is whole unless it was {@link BackfillingGeneration} then.
   */
  public record Opened(
      Generation folder,
      KeyValues table,
      AppliedPosition bookmark,
      boolean whole,
      boolean standIn) {
    public Opened(Generation folder, KeyValues table, AppliedPosition bookmark) {
      this(
          folder,
          table,
          bookmark,
          !BackfillingGeneration.marks(table),
          StandIn.is(table, bookmark));
    }

    public boolean isCatchingUp() {
      return table instanceof RevertibleTable;
    }

    /** Whether it is whole, or can still be read as it was when it last was whole. */
    boolean hasWholeRows() {
      return whole || RevertibleTable.isUnderWay(table);
    }
  }

  public static List<Integer> partitions(Disk disk) {
    return disk.list(ROOT).stream().map(Integer::valueOf).toList();
  }

  /** Newest first. */
  public static List<Generation> all(Disk disk, int partition) {
    return disk.list(ROOT + "/" + partition).stream()
        .map(name -> new Generation(disk, partition, Long.parseLong(name)))
        .sorted(Comparator.comparingLong(Generation::generation).reversed())
        .toList();
  }

  public static Generation fresh(Disk disk, int partition) {
    List<Generation> all = all(disk, partition);
    return new Generation(disk, partition, all.isEmpty() ? 1 : all.getFirst().generation() + 1);
  }

  /**
   * The newest generation that can be opened; a {@link StandIn} only if there is no other. Newer
   * ones without a bookmark are removed, unless they have files.
   */
  public static Optional<Opened> openNewest(Disk disk, int partition, Consumer<Damaged> onDamage) {
    return openNewest(disk, partition, onDamage, Generation::deleteIfBare, Generation::openToRun);
  }

  /** The newest that is whole. It changes nothing. */
  public static Optional<Opened> openNewestWhole(
      Disk disk, int partition, Consumer<Damaged> onDamage) {
    return openNewest(
        disk, partition, onDamage, _ -> {}, folder -> folder.open(Opened::hasWholeRows));
  }

  private static Optional<Opened> openNewest(
      Disk disk,
      int partition,
      Consumer<Damaged> onDamage,
      Consumer<Generation> onUnwanted,
      Function<Generation, Optional<Opened>> open) {
    List<Generation> left = new ArrayList<>(all(disk, partition));
    Set<Generation> passedOver = new HashSet<>();
    while (!left.isEmpty()) {
      Generation folder = left.removeFirst();
      try {
        Optional<Opened> opened = open.apply(folder);
        if (opened.isEmpty()) {
          onUnwanted.accept(folder);
        } else if (opened.get().standIn() && !left.isEmpty() && passedOver.add(folder)) {
          opened.get().table().close();
          left.add(folder);
        } else {
          return opened;
        }
      } catch (Damaged damage) {
        onDamage.accept(damage);
      }
    }
    return Optional.empty();
  }

  public static void deleteAll(Disk disk, int partition) {
    all(disk, partition).reversed().forEach(Generation::delete);
    disk.delete(ROOT + "/" + partition);
  }

  /** The space that all of a partition's generations take. */
  public static long allocatedBytes(Disk disk, int partition) {
    return disk.allocatedBytes(ROOT + "/" + partition);
  }

  public String files() {
    return path() + "/files";
  }

  public String rows() {
    return path() + "/rows";
  }

  /** A file for use while the generation is being built. */
  public String scratch() {
    return path() + "/scratch";
  }

  /** Notes that its table has failed a checksum, which the next start might not meet for long. */
  public void markDamaged() {
    disk.openFile(path() + "/" + DAMAGE_MARK).close();
  }

  public boolean isMarkedDamaged() {
    return disk.list(path()).contains(DAMAGE_MARK);
  }

  public KeyValues openTable() {
    return disk.openKeyValues(rows());
  }

  /** Makes this the generation that a start opens. */
  public Opened finish(KeyValues table, AppliedPosition bookmark) {
    table.write(List.of(new KeyValues.Change(AppliedPosition.key(), bookmark.encode())));
    return new Opened(this, table, bookmark);
  }

  /** Removes a generation that will not be finished. */
  public void abandon(KeyValues table) {
    table.close();
    delete();
  }

  public List<Generation> others() {
    return all(disk, partition).stream().filter(other -> other.generation() != generation).toList();
  }

  public void deleteOthers() {
    others().forEach(Generation::delete);
  }

  /** Empty if the table has no bookmark. */
  Optional<Opened> open() {
    return open(_ -> true);
  }

  /** A catching up that had got its new bookmark goes on. One that had not is reverted. */
  public Optional<Opened> openToRun() {
    return open(
        table -> {
          if (!RevertibleTable.isUnderWay(table)) {
            return table;
          }
          if (BackfillingGeneration.marks(table)) {
            return new RevertibleTable(table);
          }
          RevertibleTable.revert(table);
          return table;
        },
        _ -> true);
  }

  /** Has the next start revert its catching up. A table that is too damaged for that stays. */
  public void giveUpCatchingUp() {
    try (KeyValues table = openTable()) {
      table.write(List.of(BackfillingGeneration.unmark()));
    } catch (Damaged e) {
      markDamaged();
    }
  }

  /** Does nothing if the table has no bookmark. */
  public void whileOpen(Consumer<Opened> read) {
    open()
        .ifPresent(
            opened -> {
              try (KeyValues _ = opened.table()) {
                read.accept(opened);
              }
            });
  }

  /** Whether a salvage could read it, and it was last saved before this TID. */
  public boolean endsBefore(long tid) {
    List<SavedCopy> saved = new ArrayList<>();
    try {
      whileOpen(opened -> saved.add(SavedCopy.of(opened)));
    } catch (Damaged e) {
      return false;
    }
    return saved.stream().anyMatch(copy -> copy.whole() && copy.position() < tid);
  }

  /** One with files may have lost only its table, and stays until another generation is checked. */
  private void deleteIfBare() {
    if (disk.list(files()).isEmpty()) {
      delete();
    }
  }

  /** The bookmark goes first, since a crash may leave any part of the rest. */
  public void delete() {
    if (disk.isExhausted()) {
      disk.delete(rows());
    } else {
      removeBookmark();
    }
    disk.delete(path());
  }

  private void removeBookmark() {
    try (KeyValues table = openTable()) {
      table.write(
          List.of(new KeyValues.Change(AppliedPosition.key(), null), RevertibleTable.finish()));
    } catch (Damaged e) {
      // A table that cannot be opened does not count either.
    }
  }

  private Optional<Opened> open(Predicate<Opened> wanted) {
    return open(table -> table, wanted);
  }

  private Optional<Opened> open(UnaryOperator<KeyValues> prepare, Predicate<Opened> wanted) {
    KeyValues stored = openTable();
    Optional<Opened> opened = Optional.empty();
    try {
      KeyValues table = prepare.apply(stored);
      opened =
          Optional.ofNullable(table.get(AppliedPosition.key()))
              .map(row -> new Opened(this, table, AppliedPosition.decode(row)))
              .filter(wanted);
      return opened;
    } finally {
      if (opened.isEmpty()) {
        stored.close();
      }
    }
  }

  private String path() {
    return ROOT + "/" + partition + "/" + generation;
  }
}
