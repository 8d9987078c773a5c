package winnow.server.backup.folder;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import winnow.model.codec.Malformed;
import winnow.runtime.Network;

/** Reads one of a backup's files, and hands over only frames that are sound and belong there. */
public final class FrameReader implements AutoCloseable {
  private record Head(int length, int checksum) {}

  private final Path path;
  private final String name;
  private final FileChannel file;

  /** What has been passed. */
  private Extent read = new Extent(Frames.FIRST, 0);

  private FrameReader(Path path, String name) {
    this.path = path;
    this.name = name;
    try {
      file = FileChannel.open(path);
    } catch (IOException e) {
      throw new BadFile(path, e);
    }
  }

  /** A file that was published, in order. */
  public static void readWhole(Path folder, String name, Consumer<Piece> receiver) {
    try (FrameReader reader = new FrameReader(folder.resolve(name), name)) {
      reader.passLabel();
      for (Piece piece = reader.next(); !(piece instanceof Piece.End); piece = reader.next()) {
        receiver.accept(piece);
      }
    }
  }

  /** The sound start of a file that was not published, without any end. It may be nothing. */
  public static Extent readUnpublished(Path folder, String name, Consumer<Piece> receiver) {
    Extent sound = Extent.NONE;
    try (FrameReader reader = new FrameReader(FrameWriter.partial(folder, name), name)) {
      reader.passLabel();
      for (Piece piece = reader.next(); !(piece instanceof Piece.End); piece = reader.next()) {
        receiver.accept(piece);
        sound = reader.read;
      }
    } catch (BadFile e) {
      // This is where the writer was killed.
    }
    return sound;
  }

  /** A file of the log, newest frame first. Whatever follows its durable part is passed over. */
  public static void readBackwards(
      Path folder, String name, Extent durable, Consumer<Piece> receiver) {
    try (FrameReader reader = new FrameReader(folder.resolve(name), name)) {
      reader.passLabel();
      LongArrayList offsets = new LongArrayList();
      while (reader.read.bytes() < durable.bytes()) {
        offsets.add(reader.pass());
      }
      if (!reader.read.equals(durable)) {
        throw new BadFile(
            reader.path, "is not as the catalog lists it: it is damaged, or from another copy");
      }
      while (!offsets.isEmpty()) {
        receiver.accept(reader.pieceAt(offsets.popLong()));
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

  private void passLabel() {
    if (!Arrays.equals(bytesAt(0, Frames.SIGNATURE.length), Frames.SIGNATURE)) {
      throw new BadFile(path, "is damaged, or is not a file of a backup");
    }
    int version = Byte.toUnsignedInt(bytesAt(Frames.SIGNATURE.length, 1)[0]);
    if (version != Frames.VERSION) {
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
    if (Frames.checksum(name, offset, bytes) != head.checksum()) {
      throw damaged(offset);
    }
    try {
      return Frames.PIECE.decode(bytes);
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
