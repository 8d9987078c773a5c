package winnow.backup.folder;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.platform.Folders;
import winnow.platform.TrustedPaths;

/**
 * A backup's folder, as its one writer has it. Files are durable before the catalog lists them, and
 * are deleted after it has stopped to, so a kill at any moment leaves a sound backup. Thread-safe.
 */
public final class BackupFolder implements AutoCloseable {
  private static final String LOCK = "lock";
  private static final Set<String> BEFORE_A_CATALOG =
      Set.of(LOCK, CatalogFiles.FIRST + ".partial", "lost+found");
  private static final long LITTLE_ROOM_BYTES = 1 << 20;
  private static final Pattern STRETCH =
      Pattern.compile("(\\p{Nd}{6,9})-(base|more)-\\p{XDigit}{16}");

  private final Path path;
  private final FileChannel lock;
  private final Consumer<String> notes;
  private volatile Catalog catalog;

  private BackupFolder(Path path, FileChannel lock, Consumer<String> notes, Catalog catalog) {
    this.notes = notes;
    this.path = path;
    this.lock = lock;
    this.catalog = catalog;
  }

  /** Takes up the backup of this database in a folder, or begins one if it is empty or missing. */
  public static BackupFolder open(Path path, long founded, int partitions, Consumer<String> notes) {
    try {
      TrustedPaths.createFolder(path);
      if (!CatalogFiles.exist(path) && !BEFORE_A_CATALOG.containsAll(Folders.list(path))) {
        throw new BadFile(
            path,
            "is not empty, and has no file '" + CatalogFiles.FIRST + "'; choose an empty folder");
      }
      FileChannel lock =
          FileChannel.open(
              path.resolve(LOCK),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      try {
        if (!tryLock(lock)) {
          throw new BadFile(path, "is in use by another backup");
        }
        Catalog catalog =
            CatalogFiles.exist(path)
                ? Catalog.read(path, notes)
                : new Catalog(founded, partitions, List.of(), false, List.of(), List.of());
        if (catalog.founded() != founded) {
          throw new BadFile(path, "holds the backup of another database; choose an empty folder");
        }
        return new BackupFolder(path, lock, notes, catalog);
      } catch (IOException | RuntimeException e) {
        lock.close();
        throw e;
      }
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  public Path path() {
    return path;
  }

  public Catalog catalog() {
    return catalog;
  }

  /**
   * Notes in the lock file under which name this run reports to the ledger. If the last run had
   * another, {@code withdraw} gets that one first.
   */
  public void reportAs(long name, LongConsumer withdraw) {
    try {
      ByteBuffer noted = ByteBuffer.allocate(Long.BYTES);
      if (lock.read(noted, 0) == Long.BYTES) {
        if (noted.getLong(0) == name) {
          return;
        }
        withdraw.accept(noted.getLong(0));
      }
      lock.write(noted.clear().putLong(0, name), 0);
      lock.force(false);
    } catch (IOException e) {
      throw new BadFile(path.resolve(LOCK), e);
    }
  }

  /** Whether the folder itself has gone, as when its disk is unmounted. */
  public boolean isGone() {
    return !Folders.exists(path.resolve(LOCK));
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
        markIfFails(stretch, () -> files(stretch).glance());
        // Format 2 did not list this file.
        listRescued(stretch);
      }
    }
    synchronized (this) {
      if (!CatalogFiles.bothHold(path, catalog)) {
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
      throw new BadFile(path.resolve(LOCK), "is missing");
    }
    Stretch newest = catalog.stretches().getLast();
    markIfFails(newest, () -> files(newest).glance());
    return catalog.stretches().getLast().damaged();
  }

  /**
   * Reads the stretch's files from the disk, and marks it if one is unsound. {@code goOn} is run
   * after each frame, and may wait, or throw to give up.
   */
  public void scrub(Stretch stretch, Runnable goOn) {
    if (catalog.countsAsSound(stretch)) {
      markIfFails(stretch, () -> files(stretch).readBack(_ -> {}, goOn));
    }
  }

  public boolean isFull() {
    try {
      return Files.getFileStore(path).getUsableSpace() < LITTLE_ROOM_BYTES;
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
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
      markIfFails(base, () -> files(base).readBack(bodies::noteLost, goOn));
      UnaryOperator<Catalog> fromBase = it -> it.expired(each -> each.start().equals(base.start()));
      // Damage may have been found meanwhile, so that the older stretches are needed after all.
      if (fromBase.apply(catalog).stretches().getFirst().start().equals(base.start())) {
        List<Stretch> older = before.stretches().subList(0, before.stretches().indexOf(base));
        rescue(bodies, older, base, goOn);
        makeRoom(fromBase);
      }
    }
    int first = catalog.stretches().getFirst().start().number();
    for (String name : Folders.list(path)) {
      Matcher stretch = STRETCH.matcher(name);
      if (stretch.matches() && Integer.parseInt(stretch.group(1)) < first) {
        delete(path.resolve(name));
      }
    }
  }

  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  /** The disk may be full, so all files that have none of the bodies go before it writes them. */
  private void rescue(RescuedBodies bodies, List<Stretch> older, Stretch base, Runnable goOn) {
    List<StretchFiles.Listed> all = older.stream().flatMap(it -> files(it).all().stream()).toList();
    List<StretchFiles.Listed> holders = bodies.holdersAmong(all, goOn);
    if (!holders.isEmpty()) {
      makeRoom(it -> it.withDamageBefore(base));
      all.stream().filter(it -> !holders.contains(it)).forEach(StretchFiles.Listed::delete);
      bodies.save(path, base, holders, goOn);
      listRescued(base);
    }
  }

  /** Saves a catalog that lets files go. */
  private synchronized void makeRoom(UnaryOperator<Catalog> change) {
    Catalog rest = change.apply(catalog);
    if (!rest.equals(catalog)) {
      try {
        save(rest);
      } catch (BadFile e) {
        // The disk may be full. If it has failed instead, so does this.
        CatalogFiles.writeOnAFullDisk(path, rest);
        catalog = rest;
      }
    }
  }

  private StretchFiles files(Stretch stretch) {
    return new StretchFiles(path, stretch, catalog.partitions());
  }

  private void markIfFails(Stretch stretch, Runnable check) {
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
    if (!stretch.hasRescued() && Folders.exists(path.resolve(stretch.rescuedFile()))) {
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
    CatalogFiles.write(path, next);
    catalog = next;
  }

  static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static void delete(Path folder) {
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new BadFile(folder, e);
    }
  }
}
