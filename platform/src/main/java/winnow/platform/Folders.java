package winnow.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Folders that are durable and private, and questions about them that never take an I/O error for
 * "nothing there", as the JDK's {@code Files.exists} and {@code File.list} do.
 */
public final class Folders {
  private static final Set<PosixFilePermission> OWNER_ALONE =
      PosixFilePermissions.fromString("rwx------");

  private Folders() {}

  /** Durably creates the folder and those above it, for their owner alone. */
  public static synchronized void create(Path folder) throws IOException {
    if (!isFolder(folder)) {
      create(parent(folder));
      Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(OWNER_ALONE));
      // A new name survives power loss only once the folder that holds it has been fsynced.
      sync(parent(folder));
    }
  }

  /** Shuts other users out of the folder, if it is this user's. A volume's root may not be. */
  public static void makePrivate(Path folder) throws IOException {
    if (exists(folder) && Files.getOwner(folder).equals(Files.getOwner(Path.of("/proc/self")))) {
      Files.setPosixFilePermissions(folder, OWNER_ALONE);
    }
  }

  public static boolean exists(Path path) {
    return attributes(path).isPresent();
  }

  public static boolean isFolder(Path path) {
    return attributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isFile(Path path) {
    return attributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  /** The names in a folder, sorted; none if it does not exist. */
  public static List<String> list(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + folder + ": " + e, e);
    }
  }

  /** Fsyncs a folder, or a file. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Replaces the file durably. A reader, or a restart, sees the old content or the new. */
  public static void replace(Path file, String text, String mode) {
    Path folder = parent(file);
    try {
      // A temporary file is born with mode 600.
      Path next = Files.createTempFile(folder, "." + file.getFileName(), ".tmp");
      Files.setPosixFilePermissions(next, PosixFilePermissions.fromString(mode));
      sync(Files.writeString(next, text));
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      sync(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }

  /** As du counts them, for a gauge. Files that go away meanwhile, or fail, count as nothing. */
  public static long allocatedBytes(Path path) {
    return allocatedBytes(path, _ -> false);
  }

  /** The same, without some files or folders. */
  public static long allocatedBytes(Path path, Predicate<Path> leftOut) {
    if (leftOut.test(path)) {
      return 0;
    }
    try {
      List<String> names = isFolder(path) ? list(path) : List.of();
      return Libc.allocatedBytes(path)
          + names.stream().mapToLong(name -> allocatedBytes(path.resolve(name), leftOut)).sum();
    } catch (IOException | UncheckedIOException e) {
      return 0;
    }
  }

  private static Optional<BasicFileAttributes> attributes(Path path) {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot look at " + path + ": " + e, e);
    }
  }

  public static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
