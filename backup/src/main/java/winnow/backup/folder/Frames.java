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
  static final int VERSION = 4;

  /** A file has this version unless it needs the newest, so that an upgrade can be taken back. */
  static final int USUAL_VERSION = 3;

  static final int FIRST = SIGNATURE.length + 1;
  static final int HEAD_BYTES = 2 * Integer.BYTES;
  static final Codec<Piece> PIECE = Codec.of(Piece.class);

  private Frames() {}

  /** Each format has the records of the schema whose number is one higher. */
  static Piece decode(byte[] bytes, int version) {
    return PIECE.read(new Decoder(bytes, version + 1));
  }

  static byte[] encode(Piece piece, int version) {
    return PIECE.encodeIn(version + 1, piece);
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
