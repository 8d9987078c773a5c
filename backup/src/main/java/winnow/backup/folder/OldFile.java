package winnow.backup.folder;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import winnow.backup.storage.BadFile;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Malformed;
import winnow.runtime.Network;

/**
 * A file of the formats 1 to 4: the signature and the version, then frames of (length, checksum,
 * {@link Piece}). The first frame is its label.
 *
 * @param durable for a file of the log, the part that counts. Any other has a {@link Piece.End}
 */
record OldFile(BackupFiles files, String name, Optional<Extent> durable) implements BackupFile {
  private static final int FIRST = BackupFiles.SIGNATURE.length + 1;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;
  private static final Codec<Piece> PIECE = Codec.of(Piece.class);

  OldFile(BackupFiles files, String name) {
    this(files, name, Optional.empty());
  }

  @Override
  public void read(Selection wanted, Consumer<Piece> receiver) {
    Reader reader = new Reader(files, storedName());
    if (durable.isPresent()) {
      Sequels joined = new Sequels(wanted.joined(), receiver);
      reader.readBackwards(durable.get(), joined);
      joined.requireAllJoined(files, reader.name);
    } else {
      reader.readToTheEnd(receiver);
    }
  }

  @Override
  public void readBack(Consumer<Piece> receiver) {
    files.storage().dropFromCache(storedName());
    read(Selection.ALL, receiver);
  }

  @Override
  public void glance() {
    Reader reader = new Reader(files, storedName());
    long size = files.storage().size(reader.name).orElse(0);
    if (durable.isPresent() ? size < durable.get().bytes() : !reader.endsAt(size)) {
      throw files.bad(reader.name, BadFile.CUT);
    }
  }

  @Override
  public void delete() {
    files.storage().deleteFile(storedName());
  }

  /**
   * It covers the frame's place too. A label is sound anywhere, so that errors can quote it. From
   * format 3 on, the label's also covers the file's version.
   */
  private static int checksum(String name, int version, long offset, byte[] piece) {
    CRC32C crc = new CRC32C();
    if (offset == FIRST && version >= 3) {
      crc.update(version);
    }
    crc.update((offset == FIRST ? "" : name).getBytes(StandardCharsets.UTF_8));
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).flip());
    crc.update(piece);
    return (int) crc.getValue();
  }

  private String storedName() {
    return LocalDigits.find(files.storage(), name);
  }

  private static final class Reader {
    private record Head(int length, int checksum) {}

    private final BackupFiles files;
    private final String name;

    private final int version;

    /** What has been passed. */
    private Extent read = new Extent(FIRST, 0);

    /** Passes the label. */
    Reader(BackupFiles files, String name) {
      this.files = files;
      this.name = name;
      version = files.versionOf(name, files.storage().read(name, 0, FIRST));
      files.requireKeyIf(false, name);
      if (!next().equals(new Piece.Label(name))) {
        throw files.bad(name, BadFile.FOREIGN);
      }
    }

    Piece next() {
      return pieceAt(pass());
    }

    void readToTheEnd(Consumer<Piece> receiver) {
      for (Piece piece = next(); !(piece instanceof Piece.End); piece = next()) {
        receiver.accept(piece);
      }
    }

    boolean endsAt(long size) {
      long last = size - HEAD_BYTES - PIECE.encode(new Piece.End()).length;
      return headAt(last).length() <= size - last && pieceAt(last) instanceof Piece.End;
    }

    void readBackwards(Extent durable, Consumer<Piece> receiver) {
      LongArrayList offsets = new LongArrayList();
      while (read.bytes() < durable.bytes()) {
        offsets.add(pass());
      }
      if (!read.equals(durable)) {
        throw files.bad(
            name, "is not as the catalog lists it: it is damaged, or from another copy");
      }
      while (!offsets.isEmpty()) {
        receiver.accept(pieceAt(offsets.popLong()));
      }
    }

    /** Steps over a frame, and returns where it began. */
    private long pass() {
      long offset = read.bytes();
      Head head = headAt(offset);
      read = read.plus((long) HEAD_BYTES + head.length(), head.checksum());
      return offset;
    }

    /** Each format has the records of the schema whose number is one higher. */
    private Piece pieceAt(long offset) {
      Head head = headAt(offset);
      byte[] bytes = bytesAt(offset + HEAD_BYTES, head.length());
      if (checksum(name, version, offset, bytes) != head.checksum()) {
        throw damaged(offset);
      }
      try {
        return PIECE.read(new Decoder(bytes, version + 1));
      } catch (Malformed _) {
        throw damaged(offset);
      }
    }

    private Head headAt(long offset) {
      ByteBuffer bytes = ByteBuffer.wrap(bytesAt(offset, HEAD_BYTES));
      Head head = new Head(bytes.getInt(), bytes.getInt());
      if (head.length() <= 0 || head.length() > Network.MAX_MESSAGE_BYTES) {
        throw damaged(offset);
      }
      return head;
    }

    private byte[] bytesAt(long offset, int length) {
      byte[] bytes = files.storage().read(name, offset, length);
      if (bytes.length < length) {
        throw files.bad(name, BadFile.CUT + ", or is damaged before byte " + offset);
      }
      return bytes;
    }

    private BadFile damaged(long offset) {
      return files.bad(name, "is damaged in the frame at byte " + offset);
    }
  }
}
