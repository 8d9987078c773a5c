package winnow.testkit.plone;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;

/** One transaction in the making, which may change an object many times and writes it once. */
final class Change {
  private record Pending(LongArrayList refs, Bodies.Sizes sizes) {}

  private final Map<Known, Pending> writes = new LinkedHashMap<>();

  /** Writes the object, and gives its references for the caller to change. */
  LongArrayList write(Known object, Bodies.Sizes sizes) {
    return writes
        .computeIfAbsent(object, _ -> new Pending(new LongArrayList(object.refs()), sizes))
        .refs();
  }

  int size() {
    return writes.size();
  }

  /** Gives all its bodies these sizes. */
  void resize(Bodies.Sizes sizes) {
    writes.replaceAll((_, pending) -> new Pending(pending.refs(), sizes));
  }

  Edit.Receipt commit(Session session) {
    Edit edit = session.edit();
    writes.forEach(
        (object, pending) ->
            edit.writeSized(object, pending.sizes(), pending.refs().toLongArray()));
    return edit.commit();
  }
}
