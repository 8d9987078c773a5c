package winnow.runtime;

import java.util.Objects;

/**
 * No answer can be had now: a timeout, a lost connection, or a peer that is not ready. Whether the
 * request took effect is unknown. This is the one failure that deciding code expects and handles.
 */
public final class Unavailable extends RuntimeException {
  public Unavailable(String message) {
    super(message, null, false, false);
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
