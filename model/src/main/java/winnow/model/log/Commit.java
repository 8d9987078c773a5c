package winnow.model.log;

import java.util.List;
import java.util.function.LongFunction;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/**
 * An application's transaction. The first one in the log creates the root.
 *
 * @param writes all of them, unless it {@link #isInParts}
 * @param metadata the application's own, which is erased like a body. No partition receives it
 * @param author the name of the token that sent it, or empty. No partition receives it
 */
@Tag(1)
public record Commit(
    RequestKey request,
    List<Write> writes,
    @Since(4) byte[] metadata,
    @Since(6) Parts parts,
    @Since(6) String author)
    implements LogRecord {
  /**
   * The writes that were logged ahead of a commit.
   *
   * @param graph empty in the consensus log. A member that applies or serves the commit adds one,
   *     of the parts' writes and then the commit's own
   */
  public record Parts(List<Part> named, List<GraphChange> graph) {
    public static final Parts NONE = new Parts(List.of(), List.of());
  }

  /**
   * One part, by the TIDs of its two records.
   *
   * @param references how many it adds or drops
   * @param diskBytes the most that it takes on a store
   */
  public record Part(
      long staged, long validated, int writes, int references, long diskBytes, boolean drops) {}

  public Commit(RequestKey request, List<Write> writes) {
    this(request, writes, new byte[0]);
  }

  public Commit(RequestKey request, List<Write> writes, byte[] metadata) {
    this(request, writes, metadata, Parts.NONE, "");
  }

  public boolean isInParts() {
    return !parts.named().isEmpty();
  }

  /** What the whole commit does to the graph. */
  public GraphChange graph() {
    return isInParts() ? parts.graph().getFirst() : GraphChange.of(writes);
  }

  /** Every id that it writes, in order. */
  public long[] writtenIds() {
    return isInParts() ? graph().ids() : writes.stream().mapToLong(Write::id).toArray();
  }

  /** {@code ofPart} is given the TID at which a part was validated. */
  public GraphChange joinGraphs(LongFunction<GraphChange> ofPart) {
    GraphChange own = GraphChange.of(writes);
    var whole =
        new GraphChange.Builder(
            own.writes() + parts.named().stream().mapToInt(Part::writes).sum(),
            own.targets().length + parts.named().stream().mapToInt(Part::references).sum());
    parts.named().forEach(part -> whole.addAll(ofPart.apply(part.validated())));
    whole.addAll(own);
    return whole.build();
  }

  public Commit with(GraphChange whole) {
    return new Commit(request, writes, metadata, new Parts(parts.named(), List.of(whole)), author);
  }

  public Commit naming(List<Part> named) {
    return new Commit(request, writes, metadata, new Parts(named, List.of()), author);
  }

  /** The same commit, for readers that need only the graph. */
  public Commit withoutBodies() {
    return new Commit(
        request, writes.stream().map(Write::withoutBody).toList(), new byte[0], parts, "");
  }

  /** Whether some object lacks a reference that it had before. */
  public boolean dropsAReference() {
    return writes.stream().anyMatch(write -> !DroppedLinks.of(write).runs().isEmpty())
        || (isInParts() && parts.named().stream().anyMatch(Part::drops));
  }

  /** About as many bytes as its record takes. */
  public long bytes() {
    long bytes = metadata.length + 32L * parts.named().size();
    for (GraphChange graph : parts.graph()) {
      bytes += graph.bytes();
    }
    for (Write write : writes) {
      bytes += 16 + Write.bytes(write.refs(), write.size()) + Write.bytes(write.undo().middle(), 0);
    }
    return bytes;
  }
}
