package winnow.replica.stream;

import winnow.model.Position;
import winnow.model.Topology;
import winnow.model.log.Batch;

/** Takes the committed log from a ledger member. Called in order, on the ledger's loop. */
public interface StreamSink {
  /** The next batch follows {@code position}. Called at start, and after copying a peer's state. */
  void restart(Position position);

  /** A batch with at least one entry, and the bytes that it has in the log. */
  void append(Batch batch, byte[] encoded);

  /** Called after each restart once the log has begun, and before each batch that changes it. */
  void topology(Topology topology);

  /** Whether this member leads, and so hears of commits first. */
  void leading(boolean leading);
}
