package winnow.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One JSON object on each line, with numbers and bodies spelt as in the HTTP interface. */
final class JsonLines implements Format {
  private static final int CHUNK_BYTES = 1 << 20;

  @Override
  public Cutter cut(InputStream file) {
    long[] line = {1};
    return () -> {
      byte[] start = file.readNBytes(CHUNK_BYTES);
      if (start.length == 0) {
        return null;
      }
      long first = line[0];
      if (first == 1 && isWideText(start)) {
        throw new Flaw(
            first,
            "the file is in UTF-16 or UTF-32; convert it, as with 'iconv -f UTF-16 -t UTF-8'");
      }
      for (byte each : start) {
        line[0] += each == '\n' ? 1 : 0;
      }
      ByteArrayOutputStream lines = new ByteArrayOutputStream(CHUNK_BYTES + 4_096);
      lines.writeBytes(start);
      for (int next = file.read(); next >= 0 && next != '\n'; next = file.read()) {
        lines.write(next);
        if (lines.size() > MAX_RECORD_BYTES) {
          throw new Flaw(
              line[0],
              "the line is longer than %d MiB; put one object on each"
                  .formatted(MAX_RECORD_BYTES >> 20));
        }
      }
      line[0]++;
      return new Chunk(first, lines.toByteArray());
    };
  }

  @Override
  public List<Placed> parse(Chunk chunk) {
    List<Placed> parts = new ArrayList<>();
    byte[] bytes = chunk.bytes();
    long line = chunk.place();
    for (int from = 0, to = 0; from < bytes.length; from = ++to, line++) {
      while (to < bytes.length && bytes[to] != '\n') {
        to++;
      }
      Part part = JsonLine.parse(line, bytes, from, to);
      if (part != null) {
        parts.add(new Placed(line, part));
      }
    }
    return parts;
  }

  @Override
  public String describe(long place) {
    return "line " + place;
  }

  @Override
  public void writePreamble(OutputStream file) {
    // The version is in the first line.
  }

  @Override
  public byte[] encode(List<Part> parts) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonLine.JSON.createGenerator(bytes).setRootValueSeparator(null)) {
      for (Part part : parts) {
        JsonLine.write(json, part);
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** In UTF-16 and UTF-32, of either byte order, a 0 follows the first brace. */
  private static boolean isWideText(byte[] start) {
    int brace = Bytes.indexOf(Arrays.copyOf(start, 8), (byte) '{');
    return brace >= 0 && start.length > brace + 1 && start[brace + 1] == 0;
  }
}
