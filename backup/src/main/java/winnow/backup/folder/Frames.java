package winnow.backup.folder;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;

/**
 * The layout of all a backup's files: a signature and the format's version, then frames of (length,
 * checksum, {@link Piece}). The first frame is the file's label.
 */
final class Frames {
  static final byte[] SIGNATURE = "WINNOW-BACKUP\0".getBytes(StandardCharsets.US_ASCII);
  static final int VERSION = 3;
  static final int FIRST = SIGNATURE.length + 1;
  static final int HEAD_BYTES = 2 * Integer.BYTES;
  static final Codec<Piece> PIECE = Codec.of(Piece.class);

  private Frames() {}

  /**
   * Formats 1 and 2 have the records of schemas 2 and 3. Only the catalog's differ from today's.
   */
  static Piece decode(byte[] bytes, int version) {
    return version < VERSION ? PIECE.read(new Decoder(bytes, version + 1)) : PIECE.decode(bytes);
  }

  /**
   * It covers the frame's place too. A label is sound anywhere, so that errors can quote it. From
   * format 3 on, the label's also covers the file's version, or a flipped bit could pass for 2.
   */
  static int checksum(String name, int version, long offset, byte[] piece) {
    CRC32C crc = new CRC32C();
    if (offset == FIRST && version >= 3) {
      crc.update(version);
    }
    crc.update((offset == FIRST ? "" : name).getBytes(StandardCharsets.UTF_8));
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).flip());
    crc.update(piece);
    return (int) crc.getValue();
  }
}
