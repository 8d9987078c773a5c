package winnow.testkit.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import winnow.client.WinnowClient;
import winnow.v1.CommitRequest;

/** One commit in the making. The model changes only if it is acknowledged. */
public final class Edit {
  private record Change(Known object, long[] refs, long mark, Bodies bodies) {}

  private final WinnowClient client;
  private final Bodies bodies;
  private final List<Change> changes = new ArrayList<>();

  Edit(WinnowClient client, Bodies bodies) {
    this.client = client;
    this.bodies = bodies;
  }

  /**
   * An acknowledged commit. It took effect between {@code sent} and {@code acknowledged}, which are
   * instants of {@link Time}.
   */
  public record Receipt(long tid, long sent, long acknowledged, int writes, int bytes) {}

  /** Gives the object these references and a new body. */
  public Edit write(Known object, long... refs) {
    return writeMarked(object, Bodies.UNMARKED, refs);
  }

  /** Appends a reference to those that the object has. */
  public Edit link(Known object, long ref) {
    long[] refs = Arrays.copyOf(object.refs(), object.refs().length + 1);
    refs[refs.length - 1] = ref;
    return write(object, refs);
  }

  public Edit writeMarked(Known object, long mark, long... refs) {
    changes.add(new Change(object, refs, mark, bodies));
    return this;
  }

  /** Writes a body from another mix than the session's. */
  public Edit writeSized(Known object, Bodies.Sizes sizes, long... refs) {
    changes.add(new Change(object, refs, Bodies.UNMARKED, new Bodies(bodies.seed(), sizes)));
    return this;
  }

  /** Makes the first write link the hub, or unlink it if that object links it now. */
  public Edit toggling(long hub) {
    Change first = changes.getFirst();
    var refs = new LongArrayList(first.refs());
    refs.rem(hub);
    if (!LongArrayList.wrap(first.object().refs()).contains(hub)) {
      refs.add(hub);
    }
    changes.set(0, new Change(first.object(), refs.toLongArray(), first.mark(), first.bodies()));
    return this;
  }

  public Receipt commit() {
    return commit(client::commit);
  }

  /** Commits by other means than the client, which must give the TID. */
  public Receipt commit(ToLongFunction<CommitRequest> transport) {
    var builder = CommitRequest.newBuilder();
    for (Change change : changes) {
      builder.addWrites(change.object().next(change.refs(), change.mark(), change.bodies()));
    }
    CommitRequest request = builder.build();
    long sent = System.nanoTime();
    long tid = transport.applyAsLong(request);
    long acknowledged = System.nanoTime();
    changes.forEach(
        change -> change.object().committed(change.refs(), change.mark(), change.bodies(), tid));
    return new Receipt(tid, sent, acknowledged, changes.size(), request.getSerializedSize());
  }
}
