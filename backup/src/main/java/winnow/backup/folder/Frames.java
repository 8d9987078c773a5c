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
  static final int VERSION = 2;
  static final int FIRST = SIGNATURE.length + 1;
  static final int HEAD_BYTES = 2 * Integer.BYTES;
  static final Codec<Piece> PIECE = Codec.of(Piece.class);

  private Frames() {}

  /** Format 1 has the records of schema 2. Only the catalog's differ from today's. */
  static Piece decode(byte[] bytes, int version) {
    return version == 1 ? PIECE.read(new Decoder(bytes, 2)) : PIECE.decode(bytes);
  }

  /** It covers the frame's place too. A label is sound anywhere, so that errors can quote it. */
  static int checksum(String name, long offset, byte[] piece) {
    CRC32C crc = new CRC32C();
    crc.update((offset == FIRST ? "" : name).getBytes(StandardCharsets.UTF_8));
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).flip());
    crc.update(piece);
    return (int) crc.getValue();
  }
}
