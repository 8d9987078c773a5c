package winnow.server.backup;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A way to put {@link Part}s in a file. Only cutting it into chunks needs a single thread. */
interface Format {
  /** Room for the largest object, in either form. */
  int MAX_RECORD_BYTES = 80 << 20;

  /** Whole records, not parsed yet. {@code place} is where they start. */
  record Chunk(long place, byte[] bytes) {}

  /** A record, and where to look for it. */
  record Placed(long place, Part part) {}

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

  Cutter cut(InputStream file) throws IOException;

  List<Placed> parse(Chunk chunk);

  /** A place, in words. */
  String describe(long place);

  void writePreamble(OutputStream file) throws IOException;

  /** Bytes to append to a file. */
  byte[] encode(List<Part> parts);
}
