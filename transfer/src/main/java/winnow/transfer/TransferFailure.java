package winnow.transfer;

import java.util.Arrays;
import winnow.model.IdSet;

/** An import or export cannot go on. The message says why, and what to do. */
public final class TransferFailure extends RuntimeException {
  private static final int MAX_NAMED = 20;

  public TransferFailure(String message) {
    super(message);
  }

  /** The first of the ids, for a message. */
  public static String some(IdSet ids) {
    long more = ids.size() - MAX_NAMED;
    return Arrays.toString(ids.copy().take(MAX_NAMED).toArray())
        + (more > 0 ? " and %,d more".formatted(more) : "");
  }
}
