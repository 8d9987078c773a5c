package winnow.runtime;

/** Stored bytes failed their checksum or cannot be opened. They must come from a peer instead. */
public final class Damaged extends RuntimeException {
  public Damaged(String message) {
    super(message);
  }

  public Damaged(String message, Throwable cause) {
    super(message, cause);
  }
}
