package winnow.backup.folder;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Does a {@link LogWriter}'s job in format 4. It appends only to a file that it has begun. */
public final class OldLogWriter {
  private final BackupFiles files;
  private final LoggedLists lists = new LoggedLists();
  private String own = "";

  public OldLogWriter(BackupFiles files) {
    this.files = files;
  }

  public LogWriter.Step begin(Stretch stretch) {
    List<Stretch.LogFile> log = new ArrayList<>(stretch.log());
    if (log.isEmpty()
        || !stretch.logFile(log.size() - 1).equals(own)
        || LogWriter.hasEnded(log.getLast())) {
      log.add(
          new Stretch.LogFile(
              stretch.head().through(), System.currentTimeMillis(), Extent.NONE, 0, 0));
    }
    Stretch.LogFile was = log.removeLast();
    String name = stretch.logFile(log.size(), was);
    own = name;
    lists.begin(name, was.durable());
    OldFileWriter file = OldFileWriter.after(files, name, was.durable());
    return new LogWriter.Step() {
      @Override
      public void add(Piece piece) {
        switch (piece) {
          case Piece.Edited answer -> lists.write(answer, file::add);
          case Piece.StepEnd _ -> {}
          default -> file.add(piece);
        }
      }

      @Override
      public void finish(Consumer<List<Stretch.LogFile>> listing) {
        Extent durable = file.sync();
        log.add(new Stretch.LogFile(was.after(), was.begunMs(), durable, 0, 0));
        listing.accept(log);
        lists.end(name, durable);
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }
}
