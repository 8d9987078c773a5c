package winnow.backup.folder;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import winnow.model.PositionsSeen;

/**
 * Writes one partition's file of a scan, going on where any process left it. For one thread.
 *
 * <p>Several processes may write it at once. A part is named after the id at which it begins, and
 * says where the next begins. Only one writer can take a name, and the others go on from that
 * writer's part, so the parts always form one chain.
 */
public final class ScanWriter {
  /** A scan that fills a gap may pass over many objects before it has filled a part. */
  private static final Duration STORE_EVERY = Duration.ofSeconds(30);

  private final BackupFiles files;
  private final IndexedFile file;
  private final PositionsSeen seen;
  private final List<Part> chain = new ArrayList<>();
  private Draft draft = new Draft();
  private long draftBegunNanos = System.nanoTime();

  /** {@code seen} must learn where a store stood before its page is added. */
  public ScanWriter(BackupFiles files, Stretch stretch, int partition, PositionsSeen seen) {
    this.files = files;
    this.seen = seen;
    file = new IndexedFile(files, stretch.objectsFolder(partition));
  }

  /** True for only one process. A claim spreads the work, and keeps nobody out. */
  public boolean claim() {
    byte[] claimant = Longs.toByteArray(BackupFiles.newNameKey());
    return files.storage().create(file.folder() + "/claim", claimant);
  }

  public boolean isDone() {
    return file.isWhole();
  }

  /** Takes up the stored parts, and returns the id at which to go on, or -1 if it is done. */
  public long resume() {
    long next = passStoredParts();
    if (next < 0) {
      file.writeIndex(chain);
    }
    return next;
  }

  /** Throws unless a run could go on from what is stored. It writes nothing. */
  public void requireSound() {
    var _ = isDone() ? collect() : passStoredParts();
  }

  /**
   * Takes the page that begins at the id last returned, and returns the same as {@link #resume}.
   */
  public long add(Piece.Versions page) {
    draft.add(page);
    if (page.next() >= 0
        && !draft.isFull()
        && System.nanoTime() - draftBegunNanos < STORE_EVERY.toNanos()) {
      return page.next();
    }
    files.create(nameOf(end()), draft, page.next(), seen.bounds()).ifPresent(chain::add);
    draft = new Draft();
    draftBegunNanos = System.nanoTime();
    return resume();
  }

  /** Once it is done: learns where the stores stood for all writers, and returns its plain size. */
  public long collect() {
    List<Part> parts = file.parts();
    parts.getLast().cover().seen().forEach(seen::add);
    return parts.stream().mapToLong(part -> part.cover().plainBytes()).sum();
  }

  private long passStoredParts() {
    while (end() >= 0 && files.storage().size(nameOf(end())).isPresent()) {
      chain.add(files.readCover(nameOf(end())));
      chain.getLast().cover().seen().forEach(seen::add);
    }
    return end();
  }

  private long end() {
    return chain.isEmpty() ? 0 : chain.getLast().cover().next();
  }

  private String nameOf(long from) {
    return file.folder() + "/" + HexFormat.of().toHexDigits(from);
  }
}
