package winnow.backup;

import com.google.common.io.MoreFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/** Compressed import and export files. */
public final class Compression {
  private static final Map<String, String> BY_EXTENSION =
      Map.of(
          "gz", CompressorStreamFactory.GZIP,
          "zst", CompressorStreamFactory.ZSTANDARD,
          "xz", CompressorStreamFactory.XZ,
          "bz2", CompressorStreamFactory.BZIP2);

  /** Reads on past the end of one compressed stream, as when files were joined with cat. */
  private static final CompressorStreamFactory STREAMS = new CompressorStreamFactory(true);

  private Compression() {}

  /** The file's name without the extension of its compression, if it has one. */
  public static String plainName(Path file) {
    String name = file.toString();
    return BY_EXTENSION.containsKey(extension(file))
        ? name.substring(0, name.lastIndexOf('.'))
        : name;
  }

  /** Goes by the first bytes. */
  static BufferedInputStream unpack(InputStream raw) throws IOException {
    BufferedInputStream file = new BufferedInputStream(raw, 1 << 16);
    String kind;
    try {
      kind = CompressorStreamFactory.detect(file);
    } catch (CompressorException e) {
      return file;
    }
    InputStream packed =
        kind.equals(CompressorStreamFactory.ZSTANDARD) ? withLastByteAlone(file) : file;
    return BY_EXTENSION.containsValue(kind)
        ? new BufferedInputStream(STREAMS.createCompressorInputStream(kind, packed), 1 << 16)
        : file;
  }

  /**
   * zstd-jni takes a file for whole if a frame ended anywhere in its last read. When that read has
   * one byte, the frame must end where the file does.
   */
  private static InputStream withLastByteAlone(InputStream file) {
    return new PushbackInputStream(file) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = super.read(into, offset, length);
        if (count > 1) {
          count--;
          unread(into[offset + count]);
        }
        return count;
      }
    };
  }

  /** Goes by the name's extension. */
  static OutputStream pack(Path name, OutputStream file) throws IOException {
    String kind = BY_EXTENSION.get(extension(name));
    return kind == null ? file : STREAMS.createCompressorOutputStream(kind, file);
  }

  private static String extension(Path file) {
    return MoreFiles.getFileExtension(file);
  }
}
