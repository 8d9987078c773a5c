package winnow.model.log;

import java.util.List;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/**
 * An application's transaction. The first one in the log creates the root.
 *
 * @param metadata the application's own, which is erased like a body. No partition receives it
 */
@Tag(1)
public record Commit(RequestKey request, List<Write> writes, @Since(4) byte[] metadata)
    implements LogRecord {
  public Commit(RequestKey request, List<Write> writes) {
    this(request, writes, new byte[0]);
  }

  /** The same commit, for readers that need only the graph. */
  public Commit withoutBodies() {
    return new Commit(request, writes.stream().map(Write::withoutBody).toList());
  }

  /** Whether some object lacks a reference that it had before. */
  public boolean dropsAReference() {
    return writes.stream().anyMatch(write -> !DroppedLinks.of(write).runs().isEmpty());
  }

  /** About as many bytes as its record takes. */
  public long bytes() {
    long bytes = metadata.length;
    for (Write write : writes) {
      bytes += 16 + Write.bytes(write.refs(), write.size()) + Write.bytes(write.undo().middle(), 0);
    }
    return bytes;
  }
}
