package winnow.backup.folder;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.backup.Workers;
import winnow.backup.storage.BadFile;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;

/** The files that the catalog lists for a stretch. A flaw is a {@link BadFile}. */
public record StretchFiles(BackupFiles files, Stretch stretch, int partitions) {
  private static final int GLANCES_AT_ONCE = 64;

  public BackupFile objects(int partition) {
    return stretch.hasOldScan()
        ? new OldFile(files, stretch.objectsFile(partition))
        : new IndexedFile(files, stretch.objectsFolder(partition));
  }

  public BackupFile reclaimed() {
    return stretch.hasOldScan()
        ? new OldFile(files, stretch.reclaimedFile())
        : new IndexedFile(files, stretch.reclaimedFolder(stretch.scan().key()));
  }

  public BackupFile log(int number) {
    Stretch.LogFile listed = stretch.log().get(number);
    return listed.isOld()
        ? new OldFile(files, stretch.logFile(number), Optional.of(listed.durable()))
        : new LogParts(files, stretch.logFile(number), listed);
  }

  /**
   * Those files of {@link RescuedBodies} that are there, which is usually none. They take the place
   * of the same versions in the scan.
   */
  public List<BackupFile> rescued() {
    Stream<BackupFile> old =
        Stream.of(stretch.oldRescuedFile())
            .filter(name -> files.storage().size(name).isPresent())
            .map(name -> new OldFile(files, name));
    Stream<IndexedFile> inParts =
        files.storage().list(stretch.rescuedFolder()).keySet().stream()
            .map(key -> new IndexedFile(files, stretch.rescuedFolder() + "/" + key))
            .filter(IndexedFile::isWhole);
    return Stream.concat(old, inParts).toList();
  }

  /**
   * The stretch as if its log ended with the last whole step before its first flaw, if it has one.
   */
  public Stretch withSoundLog() {
    List<Stretch.LogFile> sound = new ArrayList<>();
    for (Stretch.LogFile listed : stretch.log()) {
      try {
        log(sound.size()).read(Selection.ALL, _ -> {});
        sound.add(listed);
      } catch (BadFile _) {
        LogParts.Steps steps =
            new LogParts(files, stretch.logFile(sound.size()), listed).soundSteps();
        if (steps.parts() > 0) {
          sound.add(
              new Stretch.LogFile(
                  listed.after(), listed.begunMs(), listed.durable(), listed.key(), steps.parts()));
        }
        return stretch.endingWith(sound, steps.through());
      }
    }
    return stretch;
  }

  /** Each is there, at its length. */
  void glance() {
    List<BackupFile> all = requireAll();
    Workers.each(all.size(), GLANCES_AT_ONCE, i -> all.get(i).glance());
  }

  /**
   * Every piece is sound on the medium itself. The files are read in random order, so that readings
   * which are cut short do not all miss the same ones.
   *
   * @param scanned gets the pieces of the scan
   * @param goOn is run after each piece, and may wait, or throw to give up
   */
  void readBack(int atOnce, Consumer<Piece> scanned, Runnable goOn) {
    List<BackupFile> all = new ArrayList<>(requireAll());
    Collections.shuffle(all);
    Set<BackupFile> logs = Set.copyOf(logs());
    Consumer<Piece> pace = _ -> goOn.run();
    Workers.each(
        all.size(),
        atOnce,
        i -> all.get(i).readBack(logs.contains(all.get(i)) ? pace : scanned.andThen(pace)));
  }

  List<BackupFile> all() {
    List<BackupFile> all = new ArrayList<>();
    if (stretch.isScanned()) {
      IntStream.range(0, stretch.hasObjects() ? partitions : 0).forEach(p -> all.add(objects(p)));
      all.add(reclaimed());
    }
    all.addAll(rescued());
    all.addAll(logs());
    return all;
  }

  /** Hands over the sound pieces of those files that may have one of these versions. */
  void readWhatMayHave(Collection<BulkCalls.Version> wanted, Consumer<Piece> receiver) {
    IdSet ids = IdSet.of(wanted.stream().mapToLong(it -> it.item().id()).toArray());
    Selection some = Selection.ofBlocks(Summary.blocksOf(ids));
    rescued().forEach(file -> file.readWhatIsSound(some, receiver));
    if (stretch.isScanned() && stretch.hasObjects()) {
      wanted.stream()
          .filter(it -> it.version() <= stretch.start().tid())
          .map(it -> Ids.partition(it.item().id(), partitions))
          .distinct()
          .toList()
          .forEach(partition -> objects(partition).readWhatIsSound(some, receiver));
    }
    List<Stretch.LogFile> log = stretch.log();
    for (int i = 0; i < log.size(); i++) {
      long after = log.get(i).after();
      long through = i + 1 < log.size() ? log.get(i + 1).after() : stretch.head().through();
      if (wanted.stream().anyMatch(it -> after < it.version() && it.version() <= through)) {
        log(i).readWhatIsSound(some, receiver);
      }
    }
  }

  private List<BackupFile> requireAll() {
    if (stretch.hasRescued() && rescued().isEmpty()) {
      throw files.bad(stretch.rescuedFolder(), BadFile.MISSING);
    }
    return all();
  }

  private List<BackupFile> logs() {
    return IntStream.range(0, stretch.log().size()).mapToObj(this::log).toList();
  }
}
