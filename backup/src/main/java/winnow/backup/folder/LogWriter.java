package winnow.backup.folder;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.backup.storage.BadFile;

/**
 * Adds one step at a time to the log of a backup's newest stretch. It goes on only with a file that
 * it has begun itself, so it never meets what another run has left.
 */
public final class LogWriter {
  /** The catalog has an entry for each file, and a wide list is stored whole once in each. */
  private static final Duration FILE_SPAN = Duration.ofMinutes(10);

  private static final int MOST_PARTS = 10_000;
  private static final int LEAST_INDEXED_PARTS = 16;

  /** A file, and the parts of it that the catalog lists. */
  private record Written(String folder, List<Part> parts) {}

  private final BackupFiles files;
  private final LoggedLists lists = new LoggedLists();

  /** Null during a step, and after one that may have left parts behind. */
  private @Nullable Written last;

  public LogWriter(BackupFiles files) {
    this.files = files;
  }

  public Step begin(Stretch stretch) {
    List<Stretch.LogFile> log = new ArrayList<>(stretch.log());
    Written before = last;
    last = null;
    if (before != null && !log.isEmpty() && goesOn(before, stretch)) {
      requireNewestPart(before);
      return new Step(log, before);
    }
    if (before != null && before.parts().size() >= LEAST_INDEXED_PARTS) {
      new IndexedFile(files, before.folder()).writeIndex(before.parts());
    }
    long now = System.currentTimeMillis();
    log.add(
        new Stretch.LogFile(
            stretch.head().through(), now, Extent.NONE, BackupFiles.newNameKey(), 0));
    return new Step(log, new Written(stretch.logFile(log.size() - 1, log.getLast()), List.of()));
  }

  private static boolean goesOn(Written file, Stretch stretch) {
    return file.folder().equals(stretch.logFile(stretch.log().size() - 1))
        && file.parts().size() < MOST_PARTS
        && !hasEnded(stretch.log().getLast());
  }

  private static boolean hasEnded(Stretch.LogFile file) {
    return Math.abs(System.currentTimeMillis() - file.begunMs()) >= FILE_SPAN.toMillis();
  }

  /** So a backup that has been wiped is noticed at once, and not at the next inspection. */
  private void requireNewestPart(Written file) {
    if (!file.parts().isEmpty()) {
      String name = file.parts().getLast().cover().name();
      if (files.storage().size(name).isEmpty()) {
        throw files.bad(name, BadFile.MISSING);
      }
    }
  }

  /** What was added to a step does not count, unless the step is finished before it is closed. */
  public final class Step implements AutoCloseable {
    private final List<Stretch.LogFile> log;
    private final Written file;
    private final PartWriter parts;
    private boolean mayBeListed;

    private Step(List<Stretch.LogFile> log, Written file) {
      this.log = log;
      this.file = file;
      parts = new PartWriter(files, file.folder(), file.parts().size());
      lists.begin(file.folder(), log.getLast().durable());
    }

    /** From any thread. Each object's versions must come in the order of their TIDs. */
    public void add(Piece piece) {
      if (piece instanceof Piece.Edited answer) {
        lists.write(answer, parts::add);
      } else {
        parts.add(piece);
      }
    }

    /** Makes it durable, and then has the catalog take the stretch's log as it is now. */
    public void finish(Consumer<List<Stretch.LogFile>> listing) {
      List<Part> all = Stream.concat(file.parts().stream(), parts.flush().stream()).toList();
      Stretch.LogFile was = log.removeLast();
      Extent durable = new Extent(all.stream().mapToLong(Part::bytes).sum(), 0);
      log.add(new Stretch.LogFile(was.after(), was.begunMs(), durable, was.key(), all.size()));
      mayBeListed = true;
      listing.accept(log);
      lists.end(file.folder(), durable);
      last = new Written(file.folder(), all);
    }

    @Override
    public void close() {
      // A name that was deleted is not used again, since a slow call may still delete it once more.
      if (!mayBeListed && !parts.deleteItsParts()) {
        last = file;
      }
    }
  }
}
