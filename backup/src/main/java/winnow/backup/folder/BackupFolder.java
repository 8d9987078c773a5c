package winnow.backup.folder;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.backup.Workers;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.BucketStorage;
import winnow.backup.storage.FolderStorage;
import winnow.backup.storage.Storage;

/**
 * A backup, as the process that writes its catalog has it. Files are durable before the catalog
 * lists them, and are deleted after it has stopped to, so a kill at any moment leaves a sound
 * backup. Thread-safe.
 */
public final class BackupFolder implements AutoCloseable {
  private static final Set<String> BEFORE_A_CATALOG =
      Set.of(
          FolderStorage.LOCK,
          FolderStorage.NAMING_LOCK,
          CatalogFiles.FOLDER,
          CatalogFiles.OLD + ".partial",
          CatalogFiles.OLD + ".second.partial",
          "lost+found");
  private static final Pattern STRETCH =
      Pattern.compile("(\\p{Nd}{6,9})-(base|more)-\\p{XDigit}{16}");

  private final BackupFiles files;
  private final Storage.Writer lock;
  private final CatalogFiles catalogFiles;
  private final Deletions deletions;
  private final Consumer<String> notes;
  private volatile Catalog catalog;

  private BackupFolder(
      BackupFiles files,
      Storage.Writer lock,
      long founded,
      int partitions,
      Consumer<String> notes) {
    this.files = files;
    this.lock = lock;
    this.notes = notes;
    deletions = new Deletions(notes);
    catalogFiles = new CatalogFiles(files, deletions);
    catalog =
        catalogFiles.exist()
            ? catalogFiles.read(notes)
            : new Catalog(founded, partitions, List.of(), false, List.of(), List.of());
    if (catalog.founded() != founded) {
      throw files.bad("", "holds the backup of another database; choose an empty place");
    }
  }

  /** Takes up the backup of this database, or begins one if the place is empty or missing. */
  public static BackupFolder open(
      BackupFiles files, long founded, int partitions, Consumer<String> notes) {
    files.storage().requireTrusted();
    if (!isEmpty(files.storage()) && !Catalog.exists(files)) {
      throw files.bad("", "is not empty, and has no backup's catalog; choose an empty place");
    }
    Storage.Writer lock = files.storage().openForWriting();
    try {
      return new BackupFolder(files, lock, founded, partitions, notes);
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static boolean isEmpty(Storage storage) {
    return storage.list("").keySet().stream()
        .allMatch(name -> BEFORE_A_CATALOG.contains(name) || name.startsWith(BucketStorage.PROBE));
  }

  public BackupFiles files() {
    return files;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** See {@link Storage.Writer#reportAs}. */
  public void reportAs(long name, LongConsumer withdraw) {
    lock.reportAs(name, withdraw);
  }

  /** Whether the folder itself has gone, as when its disk is unmounted. */
  public boolean isGone() {
    return lock.isGone();
  }

  /** Begins a base that owes nothing to earlier ones. See {@link Stretch.Start#resumesAt}. */
  public synchronized void beginAnew(Stretch.Head head, long resumesAt) {
    begin(catalog.stretches(), true, 0, head, resumesAt);
  }

  public synchronized void noteBodiesHoldIds() {
    save(catalog.withBodiesHoldingIds());
  }

  /** Without {@code inForceBy} they count for every state, and need no newer format than 3. */
  public synchronized void note(Catalog.Settings settings, OptionalLong inForceBy) {
    if (!catalog.settings().contains(settings)) {
      save(catalog.withSettings(settings, inForceBy));
    }
  }

  /** Begins a base where the log ends. */
  public synchronized void beginBase() {
    Stretch last = catalog.stretches().getLast();
    begin(catalog.stretches(), true, last.head().through(), last.head(), last.start().resumesAt());
  }

  /**
   * Begins a stretch at the head's TID, whose scan fills the gap since the last one. If that one's
   * own scan still waits its turn, this takes its place, so that a slow backup builds no queue.
   */
  public synchronized void beginCatchingUp(Stretch.Head head) {
    List<Stretch> all = catalog.stretches();
    Stretch last = all.getLast();
    long resumesAt = last.start().resumesAt();
    if (catalog.toScan(false).indexOf(last) > 0 && head.through() > last.head().through()) {
      begin(all.subList(0, all.size() - 1), false, last.start().after(), head, resumesAt);
    } else {
      begin(all, false, last.head().through(), head, resumesAt);
    }
  }

  /** Changes the stretch as it is now, since its scan and its log advance side by side. */
  public synchronized void update(Stretch stretch, UnaryOperator<Stretch> change) {
    Catalog next =
        catalog.with(
            catalog.stretches().stream()
                .map(each -> each.start().equals(stretch.start()) ? change.apply(each) : each)
                .toList());
    if (!next.equals(catalog)) {
      save(next);
    }
  }

  /**
   * Marks each stretch that has a file missing or cut short, and mends the catalog's files. Not to
   * be called during {@link #expire}.
   */
  public void inspect() {
    for (Stretch stretch : catalog.stretches()) {
      if (!stretch.damaged()) {
        markIfFails(stretch, () -> filesOf(stretch).glance());
        // Format 2 did not list this file.
        listRescued(stretch);
      }
    }
    synchronized (this) {
      if (!catalogFiles.bothHold(catalog)) {
        save(catalog);
      }
    }
  }

  /**
   * Inspects the newest stretch, which {@link #expire} never deletes. Throws if the folder {@link
   * #isGone}, since a new base would go to another disk.
   */
  public boolean findsNewestDamaged() {
    if (isGone()) {
      throw files.bad(FolderStorage.LOCK, BadFile.MISSING);
    }
    Stretch newest = catalog.stretches().getLast();
    markIfFails(newest, () -> filesOf(newest).glance());
    return catalog.stretches().getLast().damaged();
  }

  /**
   * Reads the stretch's files from the disk, and marks it if one is unsound. {@code goOn} is run
   * after each piece, and may wait, or throw to give up.
   */
  public void scrub(Stretch stretch, Runnable goOn) {
    if (catalog.countsAsSound(stretch)) {
      markIfFails(stretch, () -> filesOf(stretch).readBack(1, _ -> {}, goOn));
    }
  }

  public boolean isFull() {
    return lock.isFull();
  }

  /**
   * Deletes what is needed only for states from before an old base, once that base has been read
   * back from the disk. {@code goOn} may throw, to give up.
   */
  public void expire(Predicate<Stretch> isOld, Runnable goOn) {
    Catalog before = catalog;
    Stretch base = before.expired(isOld).stretches().getFirst();
    if (!base.equals(before.stretches().getFirst())) {
      RescuedBodies bodies = new RescuedBodies();
      markIfFails(base, () -> filesOf(base).readBack(Workers.READERS, bodies::noteLost, goOn));
      UnaryOperator<Catalog> fromBase = it -> it.expired(each -> each.start().equals(base.start()));
      // Damage may have been found meanwhile, so that the older stretches are needed after all.
      if (fromBase.apply(catalog).stretches().getFirst().start().equals(base.start())) {
        List<Stretch> older = before.stretches().subList(0, before.stretches().indexOf(base));
        rescue(bodies, older, base, goOn);
        makeRoom(fromBase, () -> deleteBefore(base));
      }
    }
    deleteBefore(catalog.stretches().getFirst());
  }

  /** Throws if something that has expired could not be deleted at the last attempt. */
  public void requireExpiredAreGone() {
    Optional<BadFile> failure = deletions.anyFailure();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  private void deleteBefore(Stretch first) {
    for (String name : files.storage().list("").keySet()) {
      Matcher stretch = STRETCH.matcher(name);
      if (stretch.matches() && Integer.parseInt(stretch.group(1)) < first.start().number()) {
        deletions.attempt(name, () -> files.storage().deleteFolder(name));
      }
    }
  }

  @Override
  public void close() {
    lock.close();
  }

  /** The disk may be full, so all files that have none of the bodies go before it writes them. */
  private void rescue(RescuedBodies bodies, List<Stretch> older, Stretch base, Runnable goOn) {
    List<BackupFile> all = older.stream().flatMap(it -> filesOf(it).all().stream()).toList();
    List<BackupFile> holders = bodies.holdersAmong(all, goOn);
    if (!holders.isEmpty()) {
      Runnable deleteTheOthers =
          () -> {
            for (Stretch stretch : older) {
              filesOf(stretch).all().stream()
                  .filter(it -> !holders.contains(it))
                  .forEach(file -> deletions.attempt(stretch.folder(), file::delete));
            }
          };
      makeRoom(it -> it.withDamageBefore(base), deleteTheOthers);
      deleteTheOthers.run();
      String key = HexFormat.of().toHexDigits(BackupFiles.newNameKey());
      bodies.save(new PartWriter(files, base.rescuedFolder() + "/" + key), holders, goOn);
      listRescued(base);
    }
  }

  /**
   * Saves a catalog that lets expired files go. A full bucket takes not even that, so {@code
   * deletion} then comes first. A kill leaves them listed, until the next run expires them again.
   */
  private synchronized void makeRoom(UnaryOperator<Catalog> change, Runnable deletion) {
    Catalog rest = change.apply(catalog);
    if (!rest.equals(catalog)) {
      try {
        save(rest);
      } catch (BadFile _) {
        // The disk may be full. If it has failed instead, so does this.
        try {
          catalogFiles.writeOnAFullDisk(rest);
        } catch (BadFile _) {
          deletion.run();
          catalogFiles.writeOnAFullDisk(rest);
        }
        catalog = rest;
      }
    }
  }

  private StretchFiles filesOf(Stretch stretch) {
    return new StretchFiles(files, stretch, catalog.partitions());
  }

  /** Marks the stretch as damaged if the check throws a {@link BadFile}. */
  public void markIfFails(Stretch stretch, Runnable check) {
    try {
      check.run();
    } catch (BadFile e) {
      // It may have expired during the check.
      if (catalog.countsAsSound(stretch)) {
        notes.accept(e.getMessage() + ". The TIDs that may need it no longer count as covered.");
        update(stretch, Stretch::withDamage);
      }
    }
  }

  private void listRescued(Stretch stretch) {
    if (!stretch.hasRescued() && !filesOf(stretch).rescued().isEmpty()) {
      update(stretch, Stretch::withRescued);
    }
  }

  private void begin(
      List<Stretch> earlier, boolean base, long after, Stretch.Head head, long resumesAt) {
    int number = earlier.isEmpty() ? 1 : earlier.getLast().start().number() + 1;
    long key = new SecureRandom().nextLong();
    long now = System.currentTimeMillis();
    var start = new Stretch.Start(number, key, base, after, head.through(), now, resumesAt);
    List<Stretch> all = new ArrayList<>(earlier);
    all.add(new Stretch(start, 0, 0, head, List.of(), Stretch.Scan.NONE, false, false));
    save(catalog.with(all));
  }

  private void save(Catalog next) {
    catalogFiles.write(next);
    catalog = next;
  }
}
