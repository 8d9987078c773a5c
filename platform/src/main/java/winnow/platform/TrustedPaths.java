package winnow.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;

/**
 * Refuses files and folders that another user could have put there, or could replace. Such a user
 * could choose a cluster's secret, the command that starts its nodes, or where its data goes.
 *
 * <p>Every folder and link on the way counts, since whoever can write a folder can swap what is in
 * it. Only this user and the administrator are trusted.
 */
public final class TrustedPaths {
  private static final int STICKY = 01000;
  private static final int KIND = 0170000;
  private static final int DEVICE = 0020000;
  private static final int MOST_LINKS = 40;

  private final Path given;
  private int links;

  private TrustedPaths(Path given) {
    this.given = given;
  }

  /** Throws {@link SetupFailure}. Of a path that does not exist, it checks the part that does. */
  public static Path require(Path path) {
    try {
      TrustedPaths walk = new TrustedPaths(path);
      walk.check(walk.resolve(path.toAbsolutePath()), false);
    } catch (NoSuchFileException e) {
      // All that leads to the missing name has passed.
    } catch (IOException e) {
      throw new SetupFailure("cannot look at " + path + ": " + e, e);
    }
    return path;
  }

  /** Like {@link #require}, for a file with keys or tokens, which others must not read either. */
  public static Path requireSecret(Path file) {
    try {
      if (Folders.isFile(require(file)) && isOpenToStrangers(file.toRealPath(), Strangers.READ)) {
        throw new TrustedPaths(file)
            .refusal(file.toAbsolutePath(), "can be read by other users", "chmod go=");
      }
    } catch (IOException e) {
      throw new SetupFailure("cannot look at " + file + ": " + e, e);
    }
    return file;
  }

  private static boolean isOpenToStrangers(Path real, int right) throws IOException {
    Path folder = real.getParent();
    return (Strangers.rightsTo(real) & right) != 0
        && (folder == null || isOpenToStrangers(folder, Strangers.ENTER));
  }

  /** Creates the folder if need be. Another user may be quicker, so it looks again afterwards. */
  public static void createFolder(Path folder) throws IOException {
    Folders.create(require(folder));
    require(folder);
  }

  /** Whether it is this user's or the administrator's. */
  public static boolean hasTrustedOwner(Path path) throws IOException {
    return !Strangers.include(Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS));
  }

  /** Follows links as the kernel does, and checks each folder and link that it passes. */
  private Path resolve(Path absolute) throws IOException {
    Path at = Path.of("/");
    for (Path name : absolute) {
      check(at, true);
      Path next = at.resolve(name).normalize();
      if (attributes(next).isSymbolicLink()) {
        requireOwner(next);
        if (++links > MOST_LINKS) {
          throw new IOException("too many links");
        }
        next = resolve(at.resolve(Files.readSymbolicLink(next)));
      }
      at = next;
    }
    return at;
  }

  private void check(Path path, boolean onTheWay) throws IOException {
    int mode = (Integer) Files.getAttribute(path, "unix:mode");
    if ((mode & KIND) == DEVICE) {
      // Only root can make one, such as /dev/null or a terminal.
      return;
    }
    requireOwner(path);
    if (onTheWay && (mode & STICKY) != 0) {
      // As in /tmp: others can add names, but cannot replace ours.
      return;
    }
    if ((Strangers.rightsTo(path) & Strangers.WRITE) != 0) {
      throw refusal(path, "can be written by other users", "chmod go-w");
    }
  }

  private void requireOwner(Path path) throws IOException {
    if (!hasTrustedOwner(path)) {
      throw refusal(path, "belongs to the user " + attributes(path).owner().getName(), "chown");
    }
  }

  private static PosixFileAttributes attributes(Path path) throws IOException {
    return Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
  }

  private SetupFailure refusal(Path path, String fault, String command) {
    return new SetupFailure(
        "%s is not safe to use, because %s %s. Choose a place of your own or, if you trust what is there, mend that with '%s'."
            .formatted(given, path.equals(given.toAbsolutePath()) ? "it" : path, fault, command));
  }
}
