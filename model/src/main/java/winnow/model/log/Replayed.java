package winnow.model.log;

import java.util.List;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/**
 * Objects as a standby's primary wrote them. Only the stores receive it. Each replaces whatever the
 * store has, so applying a stretch of the primary's log again does no harm.
 */
@Since(6)
@Tag(180)
public record Replayed(List<Version> versions) implements LogRecord {
  /**
   * One object. A record has each at most once.
   *
   * @param original the TID that wrote it in the primary
   * @param isLost whether the primary had lost its body, which is empty here
   */
  public record Version(long id, long[] refs, byte[] body, long original, boolean isLost) {
    public long bytes() {
      return 64 + Write.bytes(refs, body.length);
    }

    public Write replacing(long[] previousRefs) {
      return Write.replacing(id, previousRefs, refs, body);
    }
  }

  public static final Replayed NOTHING = new Replayed(List.of());

  /** For reckoning the room that they may take. Only a store knows which of them are new. */
  public static List<Write> asWrites(List<Version> versions) {
    return versions.stream().map(it -> it.replacing(new long[0])).toList();
  }

  public long bytes() {
    return versions.stream().mapToLong(Version::bytes).sum();
  }
}
