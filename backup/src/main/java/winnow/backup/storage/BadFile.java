package winnow.backup.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A backup's file cannot be used. Unlike the cluster's failures, waiting does not help. */
public final class BadFile extends RuntimeException {
  public static final String MISSING = "is missing";
  public static final String CUT = "was cut short";
  public static final String FOREIGN = "belongs to another backup, or to another place in this one";

  public BadFile(Storage storage, String name, String problem) {
    super(storage.describe(name) + " " + problem);
  }

  public BadFile(Path file, IOException cause) {
    super(
        file + " " + (cause instanceof NoSuchFileException ? MISSING : "cannot be used: " + cause),
        cause);
  }
}
