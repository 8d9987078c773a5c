package winnow.backup.folder;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A backup's file cannot be used. Unlike the cluster's failures, waiting does not help. */
public final class BadFile extends RuntimeException {
  public BadFile(Path file, String problem) {
    super(file + " " + problem);
  }

  BadFile(Path file, IOException cause) {
    super(
        file + (cause instanceof NoSuchFileException ? " is missing" : " cannot be used: " + cause),
        cause);
  }
}
