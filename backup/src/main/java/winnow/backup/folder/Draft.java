package winnow.backup.folder;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import winnow.model.codec.Codec;

/** The pieces of a file that is not written yet. They are stored as one zstd frame. */
final class Draft {
  /** A bucket takes as long to begin a call as to move a few MB. */
  private static final long FULL_BYTES = 16 << 20;

  private static final int ZSTD_LEVEL = 1;
  private static final Codec<Piece> PIECE = Codec.of(Piece.class);

  private final List<byte[]> pieces = new ArrayList<>();
  private final Summary.Builder summary = new Summary.Builder();
  private long bytes;

  static Draft of(List<? extends Piece> pieces) {
    Draft draft = new Draft();
    pieces.forEach(draft::add);
    return draft;
  }

  void add(Piece piece) {
    pieces.add(PIECE.encodeIn(BackupFiles.SCHEMA, piece));
    bytes += pieces.getLast().length;
    summary.add(piece);
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  long bytes() {
    return bytes;
  }

  Summary summary() {
    return summary.build();
  }

  byte[] compress() {
    ByteArrayOutputStream packed = new ByteArrayOutputStream((int) (bytes / 2));
    try (var out =
        new DataOutputStream(
            new ZstdOutputStreamNoFinalizer(packed, RecyclingBufferPool.INSTANCE, ZSTD_LEVEL))) {
      out.writeInt(pieces.size());
      for (byte[] piece : pieces) {
        out.writeInt(piece.length);
        out.write(piece);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot compress: " + e, e);
    }
    return packed.toByteArray();
  }

  static List<Piece> expand(byte[] packed) throws IOException {
    var zstd =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(packed), RecyclingBufferPool.INSTANCE);
    try (var in = new DataInputStream(new BufferedInputStream(zstd))) {
      List<Piece> pieces = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        byte[] piece = new byte[in.readInt()];
        in.readFully(piece);
        pieces.add(PIECE.decodeIn(BackupFiles.SCHEMA, piece));
      }
      return pieces;
    }
  }
}
