package winnow.replica.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.log.Batch;

/** The part of the log that a ledger member holds on disk. Thread-safe; it blocks. */
public interface History {
  /**
   * Consecutive batches of about {@code maxBytes} in all. The first is the one that holds the entry
   * after {@code tid}.
   *
   * @param bodies false if commits may come without them, which reaches further back
   * @return no batches if there is nothing after {@code tid}; null if this member no longer has it
   */
  @Nullable List<Batch> after(long tid, boolean bodies, int maxBytes);
}
