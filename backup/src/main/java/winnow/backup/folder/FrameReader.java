package winnow.backup.folder;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import winnow.model.codec.Malformed;
import winnow.platform.Libc;
import winnow.runtime.Network;

/** Reads one of a backup's files, and hands over only frames that are sound and belong there. */
public final class FrameReader implements AutoCloseable {
  private record Head(int length, int checksum) {}

  private final Path path;
  private final String name;
  private final FileChannel file;

  /** What has been passed. */
  private Extent read = new Extent(Frames.FIRST, 0);

  private int version;

  private FrameReader(Path path, String name) {
    this.path = path;
    this.name = name;
    try {
      file = FileChannel.open(path);
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  private static FrameReader open(Path folder, String name) {
    String actual = LocalDigits.find(folder, name);
    return new FrameReader(folder.resolve(actual), actual);
  }

  /** A file that was published, in order. */
  public static void readWhole(Path folder, String name, Consumer<Piece> receiver) {
    try (FrameReader reader = open(folder, name)) {
      reader.readToEnd(receiver);
    }
  }

  /** Reads a file that has its end from the disk itself. */
  static void readBack(Path path, String name, Consumer<Piece> receiver) {
    try (FrameReader reader = new FrameReader(path, name)) {
      dropFromPageCache(path);
      reader.readToEnd(receiver);
    }
  }

  static void dropFromPageCache(Path path) {
    try {
      Libc.dropFromPageCache(path);
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  /** Checks that a published file is there, and ends as it should. It reads only a few bytes. */
  static void requireEnded(Path folder, String name) {
    try (FrameReader reader = open(folder, name)) {
      reader.passLabel();
      long last = reader.size() - Frames.HEAD_BYTES - Frames.PIECE.encode(new Piece.End()).length;
      if (reader.headAt(last).length() > reader.size() - last
          || !(reader.pieceAt(last) instanceof Piece.End)) {
        throw new BadFile(reader.path, "was cut short");
      }
    }
  }

  /** The same for a file of the log. */
  static void requireLength(Path folder, String name, Extent durable) {
    try (FrameReader reader = open(folder, name)) {
      reader.passLabel();
      if (reader.size() < durable.bytes()) {
        throw new BadFile(reader.path, "was cut short");
      }
    }
  }

  /**
   * The start of an unpublished file that an fsync has confirmed. It may be nothing. Sound frames
   * after it prove nothing: when an fsync fails, Linux keeps the lost pages in its cache.
   *
   * @param receiver gets the last piece before each {@link Piece.Synced}
   */
  public static Extent readUnpublished(Path folder, String name, Consumer<Piece> receiver) {
    Extent confirmed = Extent.NONE;
    try (FrameReader reader = new FrameReader(FrameWriter.partial(folder, name), name)) {
      reader.passLabel();
      Piece last = reader.next();
      while (!(last instanceof Piece.End)) {
        Extent through = reader.read;
        Piece piece = reader.next();
        if (piece instanceof Piece.Synced) {
          receiver.accept(last);
          confirmed = through;
        }
        last = piece;
      }
    } catch (BadFile e) {
      // This is where the writer was killed.
    }
    return confirmed;
  }

  /** A file of the log, newest frame first. Whatever follows its durable part is passed over. */
  public static void readBackwards(
      Path folder, String name, Extent durable, Consumer<Piece> receiver) {
    try (FrameReader reader = open(folder, name)) {
      reader.passLabel();
      LongArrayList offsets = new LongArrayList();
      while (reader.read.bytes() < durable.bytes()) {
        offsets.add(reader.pass());
      }
      if (!reader.read.equals(durable)) {
        throw new BadFile(
            reader.path, "is not as the catalog lists it: it is damaged, or from another copy");
      }
      Sequels joined = new Sequels(receiver);
      while (!offsets.isEmpty()) {
        joined.accept(reader.pieceAt(offsets.popLong()));
      }
      if (!joined.areAllJoined()) {
        throw new BadFile(reader.path, "has edits of a list that it lacks");
      }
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

  private void readToEnd(Consumer<Piece> receiver) {
    passLabel();
    for (Piece piece = next(); !(piece instanceof Piece.End); piece = next()) {
      receiver.accept(piece);
    }
  }

  private long size() {
    try {
      return file.size();
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  private void passLabel() {
    if (!Arrays.equals(bytesAt(0, Frames.SIGNATURE.length), Frames.SIGNATURE)) {
      throw new BadFile(path, "is damaged, or is not a file of a backup");
    }
    version = Byte.toUnsignedInt(bytesAt(Frames.SIGNATURE.length, 1)[0]);
    if (version < 1 || version > Frames.VERSION) {
      throw new BadFile(
          path, "has format %d, and this version reads %d".formatted(version, Frames.VERSION));
    }
    if (!next().equals(new Piece.Label(name))) {
      throw new BadFile(path, "belongs to another backup, or to another place in this one");
    }
  }

  private Piece next() {
    return pieceAt(pass());
  }

  /** Steps over a frame, and returns where it began. */
  private long pass() {
    long offset = read.bytes();
    Head head = headAt(offset);
    read = read.plus((long) Frames.HEAD_BYTES + head.length(), head.checksum());
    return offset;
  }

  private Piece pieceAt(long offset) {
    Head head = headAt(offset);
    byte[] bytes = bytesAt(offset + Frames.HEAD_BYTES, head.length());
    if (Frames.checksum(name, version, offset, bytes) != head.checksum()) {
      throw damaged(offset);
    }
    try {
      return Frames.decode(bytes, version);
    } catch (Malformed e) {
      throw damaged(offset);
    }
  }

  private Head headAt(long offset) {
    ByteBuffer bytes = ByteBuffer.wrap(bytesAt(offset, Frames.HEAD_BYTES));
    Head head = new Head(bytes.getInt(), bytes.getInt());
    if (head.length() <= 0 || head.length() > Network.MAX_MESSAGE_BYTES) {
      throw damaged(offset);
    }
    return head;
  }

  private byte[] bytesAt(long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, offset + bytes.position()) < 0) {
          throw new BadFile(path, "was cut short, or is damaged before byte " + offset);
        }
      }
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
    return bytes.array();
  }

  private BadFile damaged(long offset) {
    return new BadFile(path, "is damaged in the frame at byte " + offset);
  }
}
