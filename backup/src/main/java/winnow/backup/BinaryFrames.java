package winnow.backup;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Malformed;

/**
 * The compact form of an export. The file begins with the bytes {@code WINNOW}, 0 and the version,
 * which is 7. Each frame then has its length and its CRC-32C, as 4 big-endian bytes each, a count
 * of records, and at most 100,000 records. Numbers are unsigned LEB128.
 *
 * <p>A record begins with its kind:
 *
 * <pre>
 * 70  start          TID, next id, window in ms, and the sweep limit as a length and text
 *  0  older start    TID, next id
 *  1  object         id, number of references, each as the zigzag-coded difference from the one
 *                    before (from 0), the body's length, the body, and from version 7 on the
 *                    original version or 0
 *  6  lost object    id and references, as in an object
 *  2  reclaimed      first id, count
 *  5  later          TID, next id
 * 79  bodies hold ids
 *  4  end            number of objects, digest; in version 1 the kind is 3, with no digest
 * </pre>
 *
 * <p>The digest is the same in both forms. Take the SHA-256 of each record but the end: its kind
 * and its fields, with every number as 8 big-endian bytes. References are hashed as plain ids,
 * lengths of bodies and texts are left out, and kind 79 has the two fields 0 and 0. For an object
 * with an original version, hash it without that, and then again: 7, the first 8 bytes of that
 * hash, and the original version. Multiply the hash's first 8 bytes by 2n + 1, where n counts the
 * "later" records up to and including this one. The digest is the sum of those products, modulo
 * 2^64.
 */
final class BinaryFrames implements Format {
  private static final byte[] SIGNATURE = "WINNOW\0".getBytes(StandardCharsets.US_ASCII);

  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  /** A record of four bytes takes over a hundred in memory. */
  private static final int MAX_RECORDS = 100_000;

  record Frame(List<Part> parts) {}

  private static final Codec<Frame> FRAME = Codec.of(Frame.class);

  /**
   * From version 7 on, the records are in this schema, in which an object has its original version.
   */
  private static final int SCHEMA = 5;

  /** The version to write, or that of the file that is being read. */
  private volatile int version = VERSION;

  static boolean begins(BufferedInputStream file) throws IOException {
    return Format.begins(file, SIGNATURE);
  }

  @Override
  public Cutter cut(InputStream file) throws IOException {
    file.skipNBytes(SIGNATURE.length);
    version = file.read();
    Format.requireKnown(version, SIGNATURE.length);
    long[] offset = {SIGNATURE.length + 1};
    return () -> {
      Chunk frame = readFrame(file, offset[0]);
      offset[0] += frame == null ? 0 : HEAD_BYTES + frame.bytes().length;
      return frame;
    };
  }

  @Override
  public List<Placed> parse(Chunk chunk) {
    try {
      int records = new Decoder(chunk.bytes()).count();
      if (records > MAX_RECORDS) {
        throw new Flaw(
            chunk.place(),
            "a frame of %d records; the limit is %d".formatted(records, MAX_RECORDS));
      }
      return FRAME.decodeIn(schema(), chunk.bytes()).parts().stream()
          .map(part -> new Placed(chunk.place(), part))
          .toList();
    } catch (Malformed e) {
      throw new Flaw(chunk.place(), "the frame is malformed: " + e.getMessage());
    }
  }

  @Override
  public String describe(long place) {
    return "byte " + place;
  }

  @Override
  public void writePreamble(OutputStream file) throws IOException {
    file.write(SIGNATURE);
    file.write(version);
  }

  @Override
  public byte[] encode(List<Part> parts) {
    return Bytes.concat(
        Lists.partition(parts, MAX_RECORDS).stream().map(this::frame).toArray(byte[][]::new));
  }

  private int schema() {
    return version <= VERSION_OF_0_3_0 ? Codec.BASE_SCHEMA : SCHEMA;
  }

  private byte[] frame(List<Part> parts) {
    byte[] records = FRAME.encodeIn(schema(), new Frame(parts));
    return ByteBuffer.allocate(HEAD_BYTES + records.length)
        .putInt(records.length)
        .putInt(checksum(records))
        .put(records)
        .array();
  }

  private static @Nullable Chunk readFrame(InputStream file, long offset) throws IOException {
    ByteBuffer head = ByteBuffer.wrap(file.readNBytes(HEAD_BYTES));
    if (!head.hasRemaining()) {
      return null;
    }
    if (head.remaining() < HEAD_BYTES) {
      throw cutShort(offset);
    }
    int length = head.getInt();
    if (length < 0 || length > MAX_RECORD_BYTES) {
      throw new Flaw(
          offset,
          "a frame of %s bytes; the limit is %d"
              .formatted(Integer.toUnsignedString(length), MAX_RECORD_BYTES));
    }
    byte[] records = new byte[length];
    if (file.readNBytes(records, 0, length) < length) {
      throw cutShort(offset);
    }
    if (checksum(records) != head.getInt()) {
      throw new Flaw(offset, "the frame fails its checksum; use another copy of the file");
    }
    return new Chunk(offset, records);
  }

  private static Flaw cutShort(long offset) {
    return new Flaw(offset, "the file ends inside a frame; it was cut short");
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
