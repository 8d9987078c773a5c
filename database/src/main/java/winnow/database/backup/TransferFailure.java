package winnow.database.backup;

/** An import or export cannot go on. The message says why, and what to do. */
public final class TransferFailure extends RuntimeException {
  public TransferFailure(String message) {
    super(message);
  }
}
