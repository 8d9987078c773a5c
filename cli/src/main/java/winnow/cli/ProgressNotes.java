package winnow.cli;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import winnow.backup.Progress;

/** Says every two seconds how far a transfer is. */
final class ProgressNotes implements Progress {
  private static final long NOTE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PrintWriter err;
  private long notedAt = System.nanoTime();

  /** Progress goes to standard error, to leave the result alone on standard output. */
  ProgressNotes(PrintWriter err) {
    this.err = err;
  }

  @Override
  public synchronized void at(String stage, long done, long total) {
    if (System.nanoTime() - notedAt >= NOTE_EVERY_NANOS) {
      notedAt = System.nanoTime();
      err.printf(
          "%s: %,d MiB%s%n", stage, done >> 20, total == 0 ? "" : " (" + done * 100 / total + "%)");
      err.flush();
    }
  }
}
