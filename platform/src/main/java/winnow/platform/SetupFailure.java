package winnow.platform;

/** A node or cluster cannot start as asked. The message is meant for the operator. */
public final class SetupFailure extends RuntimeException {
  public SetupFailure(String message) {
    super(message);
  }

  public SetupFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
