package winnow.backup.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import winnow.backup.DirectClient;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.platform.TrustedPaths;

/**
 * A folder on a mounted disk. A file is written under another name, read back from the disk, and
 * then linked to its own name. Unlike a rename, a link fails if the name is taken. On a disk
 * without hard links, such as exFAT, the file is renamed under a lock.
 */
public final class FolderStorage implements Storage {
  public static final String LOCK = "lock";

  /** Each byte's lock stands for some names. Only a disk without hard links has this file. */
  public static final String NAMING_LOCK = "naming-lock";

  private static final List<Integer> NO_LINKS = List.of(Libc.EPERM, Libc.ENOSYS, Libc.EOPNOTSUPP);
  private static final long LITTLE_ROOM_BYTES = 1 << 20;

  /** The calls in which disks differ. */
  interface Disk {
    default void dropFromCache(Path file) throws IOException {
      Libc.dropFromPageCache(file);
    }

    default void link(Path name, Path file) throws IOException {
      Files.createLink(name, file);
    }
  }

  private final Path root;
  private final Disk disk;

  public FolderStorage(Path root) {
    this(root, new Disk() {});
  }

  FolderStorage(Path root, Disk disk) {
    this.root = root;
    this.disk = disk;
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    if (!Folders.exists(root.resolve(LOCK))) {
      // The file would go to the disk below the mount point.
      throw new BadFile(this, LOCK, BadFile.MISSING);
    }
    Path file = root.resolve(name);
    Path folder = Folders.parent(file);
    try {
      Folders.create(folder);
      // A temporary file is born with mode 600.
      Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
      try {
        writeAndCheck(draft, bytes, name);
        giveName(draft, name);
        return true;
      } catch (FileAlreadyExistsException _) {
        return false;
      } finally {
        Files.deleteIfExists(draft);
        Folders.sync(folder);
      }
    } catch (IOException e) {
      throw new BadFile(file, e);
    }
  }

  private void giveName(Path draft, String name) throws IOException {
    try {
      disk.link(root.resolve(name), draft);
    } catch (FileSystemException e) {
      if (NO_LINKS.stream().noneMatch(errno -> Libc.reports(e, errno))) {
        throw e;
      }
      renameUnlessTaken(root, draft, name);
    }
  }

  /** One thread at a time, since closing a file ends all the locks that its process has on it. */
  private static synchronized void renameUnlessTaken(Path root, Path draft, String name)
      throws IOException {
    try (FileChannel names = FileChannel.open(root.resolve(NAMING_LOCK), CREATE, WRITE);
        FileLock _ = names.lock(name.hashCode() >>> 2, 1, /* shared= */ false)) {
      Files.move(draft, root.resolve(name));
    }
  }

  private void writeAndCheck(Path draft, byte[] bytes, String name) throws IOException {
    try (FileChannel channel = FileChannel.open(draft, WRITE)) {
      Channels.newOutputStream(channel).write(bytes);
      channel.force(false);
    }
    disk.dropFromCache(draft);
    if (!Arrays.equals(Files.readAllBytes(draft), bytes)) {
      throw new BadFile(this, name, "is damaged as soon as it is written");
    }
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    try (FileChannel file = FileChannel.open(root.resolve(name))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(length);
    } catch (IOException e) {
      throw new BadFile(root.resolve(name), e);
    }
  }

  @Override
  public byte[] read(String name) {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (IOException e) {
      throw new BadFile(root.resolve(name), e);
    }
  }

  @Override
  public OptionalLong size(String name) {
    try {
      var found = Files.readAttributes(root.resolve(name), BasicFileAttributes.class);
      return found.isRegularFile() ? OptionalLong.of(found.size()) : OptionalLong.empty();
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    } catch (IOException e) {
      throw new BadFile(root.resolve(name), e);
    }
  }

  @Override
  public SortedMap<String, Long> list(String folder) {
    SortedMap<String, Long> sizes = new TreeMap<>();
    for (String name : Folders.list(root.resolve(folder))) {
      sizes.put(name, size(Path.of(folder, name).toString()).orElse(NO_FILE));
    }
    return sizes;
  }

  @Override
  public void deleteFiles(String folder, Predicate<String> chosen) {
    Folders.list(root.resolve(folder)).stream()
        .filter(chosen)
        .map(name -> Path.of(folder, name).toString())
        .filter(name -> size(name).isPresent())
        .forEach(name -> delete(root.resolve(name)));
  }

  @Override
  public void deleteFolder(String name) {
    delete(root.resolve(name));
  }

  private static void delete(Path path) {
    try {
      if (Folders.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  @Override
  public void dropFromCache(String name) {
    try {
      if (size(name).isPresent()) {
        disk.dropFromCache(root.resolve(name));
      }
    } catch (IOException e) {
      throw new BadFile(root.resolve(name), e);
    }
  }

  @Override
  public boolean isRemote() {
    return false;
  }

  @Override
  public String describe(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public String identity() {
    return DirectClient.machine() + root.toAbsolutePath().normalize();
  }

  @Override
  public void requireTrusted() {
    TrustedPaths.require(root);
  }

  /** Creates the folder if need be, and keeps a second backup out of it. */
  @Override
  public Writer openForWriting() {
    try {
      TrustedPaths.createFolder(root);
      FileChannel file = FileChannel.open(root.resolve(LOCK), CREATE, READ, WRITE);
      try {
        if (!tryLock(file)) {
          throw new BadFile(this, "", "is in use by another backup");
        }
        return new Lock(root, file);
      } catch (IOException | RuntimeException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      throw new BadFile(root, e);
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** The lock's file also has the name under which the last run reported. */
  private record Lock(Path root, FileChannel file) implements Writer {
    @Override
    public void reportAs(long name, LongConsumer withdraw) {
      try {
        ByteBuffer noted = ByteBuffer.allocate(Long.BYTES);
        if (file.read(noted, 0) == Long.BYTES) {
          if (noted.getLong(0) == name) {
            return;
          }
          withdraw.accept(noted.getLong(0));
        }
        file.write(noted.clear().putLong(0, name), 0);
        file.force(false);
      } catch (IOException e) {
        throw new BadFile(root.resolve(LOCK), e);
      }
    }

    @Override
    public boolean isGone() {
      return !Folders.exists(root.resolve(LOCK));
    }

    @Override
    public boolean isFull() {
      try {
        return Files.getFileStore(root).getUsableSpace() < LITTLE_ROOM_BYTES;
      } catch (IOException e) {
        throw new BadFile(root, e);
      }
    }

    @Override
    public void close() {
      try {
        file.close();
      } catch (IOException e) {
        throw new BadFile(root, e);
      }
    }
  }
}
