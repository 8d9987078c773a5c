package winnow.model.log;

import java.util.List;
import winnow.model.codec.Tag;

/** An application's transaction. The first one in the log creates the root. */
@Tag(1)
public record Commit(RequestKey request, List<Write> writes) implements LogRecord {
  /** The same commit, for readers that need only the graph. */
  public Commit withoutBodies() {
    return new Commit(request, writes.stream().map(Write::withoutBody).toList());
  }

  /** About as many bytes as its record takes. */
  public long bytes() {
    long bytes = 0;
    for (Write write : writes) {
      bytes += 16 + Write.bytes(write.refs(), write.size()) + Write.bytes(write.undo().middle(), 0);
    }
    return bytes;
  }
}
