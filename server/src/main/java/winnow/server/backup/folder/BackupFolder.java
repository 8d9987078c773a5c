package winnow.server.backup.folder;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.platform.Folders;

/**
 * A backup's folder, as its one writer has it. Files are durable before the catalog lists them, and
 * are deleted after it has stopped to, so a kill at any moment leaves a sound backup. Thread-safe.
 */
public final class BackupFolder implements AutoCloseable {
  private static final String LOCK = "lock";
  private static final Set<String> BEFORE_A_CATALOG =
      Set.of(LOCK, Catalog.FILE + ".partial", "lost+found");
  private static final Pattern STRETCH = Pattern.compile("(\\d{6,9})-(base|more)-\\p{XDigit}{16}");

  private final Path path;
  private final FileChannel lock;
  private volatile Catalog catalog;

  private BackupFolder(Path path, FileChannel lock, Catalog catalog) {
    this.path = path;
    this.lock = lock;
    this.catalog = catalog;
  }

  /** Takes up the backup of this database in a folder, or begins one if it is empty or missing. */
  public static BackupFolder open(Path path, long founded, int partitions) {
    try {
      Folders.create(path);
      if (!hasCatalog(path) && !BEFORE_A_CATALOG.containsAll(Folders.list(path))) {
        throw new BadFile(
            path, "is not empty, and has no file '" + Catalog.FILE + "'; choose an empty folder");
      }
      FileChannel lock =
          FileChannel.open(path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try {
        if (!tryLock(lock)) {
          throw new BadFile(path, "is in use by another backup");
        }
        Catalog catalog =
            hasCatalog(path) ? Catalog.read(path) : new Catalog(founded, partitions, List.of());
        if (catalog.founded() != founded) {
          throw new BadFile(path, "holds the backup of another database; choose an empty folder");
        }
        return new BackupFolder(path, lock, catalog);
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

  /** Begins a stretch at the head's TID. {@code after} is as in {@link Stretch.Start}. */
  public synchronized void beginBase(long after, Stretch.Head head) {
    begin(catalog.stretches(), true, after, head);
  }

  /**
   * Begins a stretch at the head's TID, whose scan fills the gap since the last one. If that one's
   * own scan still waits its turn, this takes its place, so that a slow backup builds no queue.
   */
  public synchronized void beginCatchingUp(Stretch.Head head) {
    List<Stretch> all = catalog.stretches();
    Stretch last = all.getLast();
    if (catalog.toScan(false).indexOf(last) > 0 && head.through() > last.head().through()) {
      begin(all.subList(0, all.size() - 1), false, last.start().after(), head);
    } else {
      begin(all, false, last.head().through(), head);
    }
  }

  /** Changes the stretch as it is now, since its scan and its log advance side by side. */
  public synchronized void update(Stretch stretch, UnaryOperator<Stretch> change) {
    save(
        catalog.with(
            catalog.stretches().stream()
                .map(each -> each.start().equals(stretch.start()) ? change.apply(each) : each)
                .toList()));
  }

  /** Deletes what is needed only for states from before a time of day. */
  public void expire(long beforeMs) {
    int first;
    synchronized (this) {
      Catalog rest = catalog.expired(beforeMs);
      first = rest.stretches().getFirst().start().number();
      boolean dropsAScanUnderWay =
          catalog.current().stream().anyMatch(it -> !it.isScanned() && it.start().number() < first);
      if (dropsAScanUnderWay) {
        return;
      }
      if (rest.stretches().size() < catalog.stretches().size()) {
        save(rest);
      }
    }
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

  private void begin(List<Stretch> earlier, boolean base, long after, Stretch.Head head) {
    int number = earlier.isEmpty() ? 1 : earlier.getLast().start().number() + 1;
    long key = new SecureRandom().nextLong();
    var start =
        new Stretch.Start(number, key, base, after, head.through(), System.currentTimeMillis());
    List<Stretch> all = new ArrayList<>(earlier);
    all.add(new Stretch(start, 0, 0, head, List.of()));
    save(catalog.with(all));
  }

  private void save(Catalog next) {
    try (FrameWriter file = FrameWriter.unpublished(path, Catalog.FILE, Extent.NONE)) {
      file.add(new Piece.Contents(next));
      file.publish();
    }
    catalog = next;
  }

  private static boolean hasCatalog(Path path) {
    return Folders.exists(path.resolve(Catalog.FILE));
  }

  private static boolean tryLock(FileChannel file) throws IOException {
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
