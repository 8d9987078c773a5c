package winnow.backup.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import winnow.platform.Folders;

/** Appends frames to one of a backup's files, from any thread. Failures are {@link BadFile}s. */
public final class FrameWriter implements AutoCloseable {
  private static final String PARTIAL = ".partial";

  private final Path path;
  private final String name;
  private final FileChannel file;
  private final boolean isNew;
  private final int version;
  private Extent written;
  private boolean hasItsName;

  /** Drops whatever follows {@code kept}. A file that has begun keeps its version. */
  private FrameWriter(Path path, String name, Extent kept, int version) {

    this.path = path;
    this.name = name;
    written = kept;
    isNew = kept.bytes() == 0;
    try {
      Folders.create(Folders.parent(path));
      file =
          FileChannel.open(
              path,
              isNew ? Set.of(CREATE, WRITE) : Set.of(READ, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      if (file.size() < kept.bytes()) {
        file.close();
        throw new BadFile(path, "was cut short");
      }
      file.truncate(kept.bytes()).position(kept.bytes());
      this.version = isNew ? version : versionOf(file);
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
    if (isNew) {
      write(ByteBuffer.allocate(Frames.FIRST).put(Frames.SIGNATURE).put((byte) version), 0);
      add(new Piece.Label(name));
    }
  }

  /** Goes on after a file's durable part. */
  public static FrameWriter after(Path folder, String name, Extent kept) {
    return after(folder, name, kept, false);
  }

  /** The same. If the file is new, it may be given the format that {@link #takesSequels}. */
  public static FrameWriter after(Path folder, String name, Extent kept, boolean forSequels) {
    String actual = kept.bytes() == 0 ? name : LocalDigits.find(folder, name);
    return new FrameWriter(folder.resolve(actual), actual, kept, format(forSequels));
  }

  /**
   * For a file that gets its name only with {@link #publish}.
   *
   * @param kept what {@link FrameReader#readUnpublished} has found
   */
  public static FrameWriter unpublished(Path folder, String name, Extent kept) {
    return unpublished(folder, name, kept, false);
  }

  /** The same. If the file is new, it may be given the format that holds original versions. */
  public static FrameWriter unpublished(
      Path folder, String name, Extent kept, boolean forImported) {
    FrameWriter file = new FrameWriter(partial(folder, name), name, kept, format(forImported));
    if (!file.isNew) {
      // The old mark may have been in the page cache alone, so it is written again.
      file.add(new Piece.Synced());
    }
    return file;
  }

  /** Begins such a file anew, apart from the one that another process may be writing. */
  public static FrameWriter beside(Path folder, String name, boolean forImported) {
    return new FrameWriter(
        partial(folder, name + ".second"), name, Extent.NONE, format(forImported));
  }

  /** Once a file has its name: whoever else is writing it can then publish nothing. */
  public static void discardPartials(Path folder, String name) {
    try {
      Files.deleteIfExists(partial(folder, name));
      Files.deleteIfExists(partial(folder, name + ".second"));
    } catch (IOException e) {
      throw new BadFile(partial(folder, name), e);
    }
  }

  /** Begins such a file in a given format. */
  static FrameWriter unpublished(Path folder, String name, int version) {
    return new FrameWriter(partial(folder, name), name, Extent.NONE, version);
  }

  static Path partial(Path folder, String name) {
    return folder.resolve(name + PARTIAL);
  }

  private static int format(boolean newest) {
    return newest ? Frames.VERSION : Frames.USUAL_VERSION;
  }

  private static int versionOf(FileChannel file) throws IOException {
    ByteBuffer number = ByteBuffer.allocate(1);
    file.read(number, Frames.SIGNATURE.length);
    return Math.clamp(number.get(0), Frames.USUAL_VERSION, Frames.VERSION);
  }

  boolean takesSequels() {
    return version >= 4;
  }

  public void add(Piece piece) {
    byte[] bytes = Frames.encode(piece, version);
    ByteBuffer frame = ByteBuffer.allocate(Frames.HEAD_BYTES + bytes.length);
    synchronized (this) {
      int checksum = Frames.checksum(name, version, written.bytes(), bytes);
      write(frame.putInt(bytes.length).putInt(checksum).put(bytes), checksum);
    }
  }

  /** Makes all that was added durable. */
  public synchronized Extent sync() {
    try {
      file.force(false);
      if (isNew) {
        Folders.sync(Folders.parent(path));
      }
      return written;
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  /** Makes all that was added durable, and marks the place, so that the next run can go on here. */
  public void confirm() {
    sync();
    add(new Piece.Synced());
  }

  /** Ends the file, and durably gives it its name, in place of any earlier file. */
  void publish() {
    end();
    rename();
  }

  /** The same, once it has been read back from the disk. {@code goOn} may throw, to give up. */
  public void publishChecked(Runnable goOn) {
    end();
    FrameReader.readBack(path, name, _ -> goOn.run());
    rename();
  }

  /** Whether this writer has given the file its name, durably or not. */
  public boolean hasItsName() {
    return hasItsName;
  }

  private void end() {
    add(new Piece.End());
    try {
      file.force(false);
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  private void rename() {
    try {
      Path named = path.resolveSibling(Path.of(name).getFileName());
      Files.move(path, named, StandardCopyOption.ATOMIC_MOVE);
      hasItsName = true;
      Folders.sync(Folders.parent(path));
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  private void write(ByteBuffer filled, int checksum) {
    try {
      for (filled.flip(); filled.hasRemaining(); ) {
        file.write(filled);
      }
      written = written.plus(filled.limit(), checksum);
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }
}
