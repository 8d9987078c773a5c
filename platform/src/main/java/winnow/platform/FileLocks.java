package winnow.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps two commands from doing the same work at once. A killed one leaves no lock behind. */
public final class FileLocks {
  private FileLocks() {}

  /** Fails at once, with the refusal, if another process holds the file. */
  public static void alone(Path file, String refusal, Runnable work) {
    try (FileChannel lock =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new SetupFailure(refusal);
      }
      work.run();
    } catch (IOException e) {
      throw new SetupFailure("cannot lock " + file + ": " + e, e);
    }
  }
}
