package winnow.backup;

import com.google.common.collect.ImmutableList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A way to put {@link Part}s in a file. Only cutting it into chunks needs a single thread. */
interface Format {
  /**
   * What is written. Older ones are still read: version 1 had no digest, 2 no settings, and 4 no
   * original versions.
   */
  int VERSION = 7;

  /** The last that has no original versions. */
  int VERSION_OF_0_3_0 = 4;

  /** No flipped bit turns one of these into another. */
  ImmutableList<Long> KNOWN_VERSIONS = ImmutableList.of(1L, 2L, 4L, (long) VERSION);

  /** Room for the largest object, in either form. */
  int MAX_RECORD_BYTES = 80 << 20;

  /** Whole records, not parsed yet. {@code place} is where they start. */
  record Chunk(long place, byte[] bytes) {}

  /**
   * A record, and where to look for it.
   *
   * @param digest its {@link Part#digest} in a file's first reading, and otherwise 0
   */
  record Placed(long place, Part part, long digest) {
    Placed(long place, Part part) {
      this(place, part, 0);
    }

    Placed digested() {
      return new Placed(place, part, part.digest());
    }
  }

  /** Cuts a file into chunks. */
  interface Cutter {
    /** Null at the end. */
    @Nullable Chunk next() throws IOException;
  }

  /** The file breaks a rule at this place. */
  final class Flaw extends RuntimeException {
    final long place;

    Flaw(long place, String problem) {
      super(problem);
      this.place = place;
    }
  }

  static Format of(BufferedInputStream file) throws IOException {
    return BinaryFrames.begins(file) ? new BinaryFrames() : new JsonLines();
  }

  /** Looks at the file's first bytes, and leaves them to be read. */
  static boolean begins(BufferedInputStream file, byte[] signature) throws IOException {
    file.mark(signature.length);
    byte[] first = file.readNBytes(signature.length);
    file.reset();
    return Arrays.equals(first, signature);
  }

  static void requireKnown(long version, long place) {
    if (!KNOWN_VERSIONS.contains(version)) {
      throw new Flaw(
          place,
          "the file has format %d, and this version reads formats %s"
              .formatted(version, KNOWN_VERSIONS));
    }
  }

  Cutter cut(InputStream file) throws IOException;

  List<Placed> parse(Chunk chunk);

  /** A place, in words. */
  String describe(long place);

  void writePreamble(OutputStream file) throws IOException;

  /** Bytes to append to a file. */
  byte[] encode(List<Part> parts);
}
