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
}
