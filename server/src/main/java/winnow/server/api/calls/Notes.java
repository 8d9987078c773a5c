package winnow.server.api.calls;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A commit's metadata as a note for people. It may hold any character, so readers must escape it.
 */
final class Notes {
  private static final int MAX_CHARS = 300;

  /** The ZODB storage writes this, the lengths of the user and the description, and those two. */
  private static final byte[] ZODB = "zodb/1".getBytes(StandardCharsets.US_ASCII);

  private Notes() {}

  /** {@code metadata} may be cut short. */
  static String of(byte[] metadata) {
    ByteBuffer bytes = ByteBuffer.wrap(metadata);
    String note;
    if (metadata.length >= ZODB.length + 2 * Integer.BYTES
        && Arrays.equals(metadata, 0, ZODB.length, ZODB, 0, ZODB.length)) {
      int userBytes = bytes.position(ZODB.length).getInt();
      int descriptionBytes = bytes.getInt();
      String user = take(bytes, userBytes).strip();
      String description = take(bytes, descriptionBytes).strip();
      note = user + (user.isEmpty() || description.isEmpty() ? "" : ": ") + description;
    } else {
      note = take(bytes, metadata.length);
    }
    return note.codePointCount(0, note.length()) <= MAX_CHARS
        ? note
        : note.substring(0, note.offsetByCodePoints(0, MAX_CHARS)) + "...";
  }

  private static String take(ByteBuffer bytes, int length) {
    byte[] text = new byte[(int) Math.min(Integer.toUnsignedLong(length), bytes.remaining())];
    bytes.get(text);
    return new String(text, StandardCharsets.UTF_8);
  }
}
