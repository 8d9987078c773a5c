package winnow.backup.folder;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.model.SweepLimit;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.message.Safeguards;

/**
 * What a backup durably holds, and which TIDs that covers.
 *
 * @param founded tells the database from any other
 * @param stretches oldest first; the first is a base
 * @param bodiesHoldIds whether the application has declared so. It then holds for every state
 * @param settings the newest, or none if an earlier release wrote it last
 * @param replaced oldest first: the safeguards that were in force before the newest
 */
public record Catalog(
    long founded,
    int partitions,
    List<Stretch> stretches,
    @Since(4) boolean bodiesHoldIds,
    @Since(4) List<Settings> settings,
    @Since(5) List<Replaced> replaced) {

  /** Safeguards that were in force through one TID, and had been changed by a later one. */
  public record Replaced(Safeguards safeguards, long through, long changedBy) {}

  /** The database's, and the backup's own {@code --keep}. */
  public record Settings(Safeguards safeguards, long keepMs) {}

  /** The TIDs that can be restored from the stretch at an index, both ends included. */
  public record Covered(int index, long from, long through) {
    public boolean has(long tid) {
      return from <= tid && tid <= through;
    }
  }

  /** The {@code --keep} of the last run in this place, or 0. */
  public static long lastKeepMs(BackupFiles files) {
    return exists(files)
        ? read(files).settings().stream().mapToLong(Settings::keepMs).max().orElse(0)
        : 0;
  }

  /** Whether it is still in a format that 0.4.0 reads. */
  public static boolean isOld(BackupFiles files) {
    return new CatalogFiles(files).newest() == 0;
  }

  public static boolean exists(BackupFiles files) {
    return new CatalogFiles(files).exist();
  }

  /**
   * Those that were in force at a TID. Around a change it is not known which, so each setting is
   * then the one that protects a database of so many objects better.
   */
  public Optional<Safeguards> safeguardsAt(long tid, long objects) {
    List<Safeguards> possible = new ArrayList<>();
    settings.forEach(newest -> possible.add(newest.safeguards()));
    for (Replaced earlier : replaced.reversed()) {
      if (tid <= earlier.through()) {
        possible.clear();
      }
      if (tid < earlier.changedBy()) {
        possible.add(earlier.safeguards());
      }
    }
    long graceMs = possible.stream().mapToLong(Safeguards::graceMs).max().orElse(0);
    return possible.stream()
        .map(Safeguards::sweepLimit)
        .min(Comparator.comparingLong(it -> SweepLimit.parse(it).orElseThrow().mostAmong(objects)))
        .map(limit -> new Safeguards(graceMs, limit));
  }

  public static Catalog read(Path folder) {
    return read(BackupFiles.in(folder));
  }

  public static Catalog read(BackupFiles files) {
    return read(files, _ -> {});
  }

  /** {@code notes} hears if the catalog is damaged, and its copy is taken. */
  public static Catalog read(BackupFiles files, Consumer<String> notes) {
    return new CatalogFiles(files).read(notes);
  }

  /** Oldest first, and without what needs a damaged stretch. */
  public List<Covered> coverage() {
    return coverage(Stretch::damaged);
  }

  /**
   * Also what needs a damaged stretch. A restore checks each file, and may not need the bad one.
   */
  public List<Covered> listed() {
    return coverage(_ -> false);
  }

  private List<Covered> coverage(Predicate<Stretch> unusable) {
    List<Covered> covered = new ArrayList<>();
    long floor = Long.MAX_VALUE;
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i);
      long own = stretch.isScanned() ? stretch.wholeFrom() : Long.MAX_VALUE;
      if (unusable.test(stretch)) {
        floor = Long.MAX_VALUE;
      } else if (stretch.start().after() == 0) {
        floor = own;
      } else {
        // A base is a second way to the same TIDs. Any other scan fills a gap, and is needed.
        floor = stretch.start().base() ? Math.min(floor, own) : Math.max(floor, own);
      }
      long from = Math.max(floor, stretch.start().tid());
      if (from < stretch.start().resumesAt()) {
        if (from == stretch.start().tid()) {
          covered.add(new Covered(i, from, from));
        }
        from = stretch.start().resumesAt();
      }
      for (Topology.Gap gap : stretch.head().gaps()) {
        if (from < gap.before() && gap.before() <= stretch.head().through()) {
          if (from <= gap.after()) {
            covered.add(new Covered(i, from, gap.after()));
          }
          from = gap.before();
        }
      }
      if (from <= stretch.head().through()) {
        covered.add(new Covered(i, from, stretch.head().through()));
      }
    }
    return covered;
  }

  public Optional<Covered> newest() {
    return coverage().reversed().stream().findFirst();
  }

  /** A clause, such as "it covers the TIDs 5 to 9, 12 to 20". */
  public String describeCoverage() {
    List<Covered> joined = new ArrayList<>();
    for (Covered next : coverage()) {
      boolean joins = !joined.isEmpty() && joined.getLast().through() == next.from();
      long from = joins ? joined.removeLast().from() : next.from();
      joined.add(new Covered(next.index(), from, next.through()));
    }
    return joined.isEmpty()
        ? stretches.stream().anyMatch(Stretch::damaged)
            ? "it covers no TID, because files are damaged or missing, and no later base is done"
            : "it covers no TID yet, because its first base is not done"
        : joined.stream()
            .map(range -> range.from() + " to " + range.through())
            .collect(Collectors.joining(", ", "it covers the TIDs ", ""));
  }

  /** A sentence for the end of a scan, which restores nothing until the log has caught up. */
  public String describeProgress() {
    return newest().isEmpty()
        ? "The backup covers no TID until it has caught up."
        : "The backup is usable; " + describeCoverage() + ".";
  }

  /**
   * The stretches that make a TID which the one at an index covers: a base, and all after it.
   *
   * <p>A base lacks all that was reclaimed before its scan ended. So for a TID from before that end
   * an earlier base is taken, if one leads here. A damaged base is taken only if no other does.
   */
  public List<Stretch> sourcesOf(int index, long tid) {
    return sourcesOf(index, tid, tid);
  }

  /** The same, for one who needs no object that was reclaimed by {@code orphansAt}. */
  public List<Stretch> sourcesOf(int index, long tid, long orphansAt) {
    List<Stretch> best = List.of();
    for (int i = index; i >= 0; i--) {
      Stretch stretch = stretches.get(i);
      boolean whole = stretch.isScanned() && stretch.wholeFrom() <= tid;
      if (stretch.damaged() && !best.isEmpty()) {
        break;
      }
      if (stretch.start().base() && whole) {
        best = stretches.subList(i, index + 1);
        if (!stretch.damaged() && stretch.reclaimedThrough() <= orphansAt) {
          break;
        }
      }
      if (stretch.start().after() == 0 || (!stretch.start().base() && !whole)) {
        break;
      }
    }
    return best;
  }

  /** The same sources, led to from the base before theirs. Empty if none leads there. */
  public List<Stretch> fromAnEarlierBase(List<Stretch> sources, long tid) {
    int first = stretches.indexOf(sources.getFirst());
    List<Stretch> before =
        sources.getFirst().start().after() == 0
            ? List.of()
            : sourcesOf(first - 1, tid, Long.MAX_VALUE);
    return before.isEmpty()
        ? before
        : stretches.subList(first - before.size(), first + sources.size());
  }

  /** The stretch at an index, and those before it that are of the same history. */
  public List<Stretch> historyThrough(int index) {
    return with(stretches.subList(0, index + 1)).current();
  }

  /** The bases, or the other stretches, whose scans are to be done, in this order. */
  public List<Stretch> toScan(boolean bases) {
    return toScan().stream().filter(it -> it.start().base() == bases).toList();
  }

  public List<Stretch> toScan() {
    return current().stream().filter(it -> !it.isScanned() && !it.damaged()).toList();
  }

  /** The newest base, and the stretches after it. */
  public List<Stretch> sinceLastBase() {
    return sinceLast(it -> it.start().base());
  }

  /** All stretches, oldest first, cut before each base whose scan is done. */
  public List<List<Stretch>> byFinishedBase() {
    List<List<Stretch>> groups = new ArrayList<>();
    for (Stretch stretch : stretches) {
      if (groups.isEmpty() || (stretch.start().base() && stretch.isScanned())) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(stretch);
    }
    return groups;
  }

  /** The stretches of the database's present history. The scans of others can never be done. */
  public List<Stretch> current() {
    return sinceLast(it -> it.start().after() == 0);
  }

  /** Without the stretches that are needed only for states from before an old base. */
  Catalog expired(Predicate<Stretch> isOld) {
    int pending = toScan().isEmpty() ? stretches.size() : stretches.indexOf(toScan().getFirst());
    for (int i = pending - 1; i > 0; i--) {
      Stretch base = stretches.get(i);
      if (base.start().base() && base.isScanned() && !base.damaged() && isOld.test(base)) {
        Catalog rest = with(stretches.subList(i, stretches.size()));
        if (rest.newest().isPresent()) {
          return rest;
        }
      }
    }
    return this;
  }

  boolean countsAsSound(Stretch stretch) {
    return stretches.stream().anyMatch(it -> it.start().equals(stretch.start()) && !it.damaged());
  }

  Catalog with(List<Stretch> others) {
    long oldest = others.stream().mapToLong(it -> it.start().tid()).min().orElse(0);
    List<Replaced> needed = replaced.stream().filter(it -> it.changedBy() > oldest).toList();
    return new Catalog(founded, partitions, List.copyOf(others), bodiesHoldIds, settings, needed);
  }

  Catalog withDamageBefore(Stretch base) {
    return with(
        stretches.stream()
            .map(it -> it.start().number() < base.start().number() ? it.withDamage() : it)
            .toList());
  }

  Catalog withBodiesHoldingIds() {
    return new Catalog(founded, partitions, stretches, true, settings, replaced);
  }

  /** With the position by which they were in force, it keeps the safeguards that they replace. */
  Catalog withSettings(Settings next, OptionalLong inForceBy) {
    List<Replaced> all = new ArrayList<>(replaced);
    for (Settings last : settings) {
      if (inForceBy.isPresent() && !last.safeguards().equals(next.safeguards())) {
        long changedBy = inForceBy.getAsLong();
        long through = Math.min(stretches.getLast().head().through(), changedBy - 1);
        all.add(new Replaced(last.safeguards(), through, changedBy));
      }
    }
    return new Catalog(founded, partitions, stretches, bodiesHoldIds, List.of(next), all);
  }

  private List<Stretch> sinceLast(Predicate<Stretch> kind) {
    int first =
        IntStream.range(0, stretches.size())
            .filter(i -> kind.test(stretches.get(i)))
            .max()
            .orElse(0);
    return stretches.subList(first, stretches.size());
  }
}
