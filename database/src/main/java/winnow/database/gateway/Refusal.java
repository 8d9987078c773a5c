package winnow.database.gateway;

import java.util.Objects;

/** A request that failed for a reason that the client is told. */
public final class Refusal extends RuntimeException {
  /** Only UNAVAILABLE leaves the outcome open. */
  public enum Code {
    INVALID,
    CONFLICT,
    DANGLING_REFERENCE,
    RECLAIMED,
    SNAPSHOT_TOO_OLD,
    TOO_LARGE,
    UNAVAILABLE
  }

  private final Code code;
  private final long[] ids;

  public Refusal(Code code, String message, long... ids) {
    super(message, null, false, false);
    this.code = code;
    this.ids = ids;
  }

  public Code code() {
    return code;
  }

  /** The objects at fault. */
  public long[] ids() {
    return ids;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
