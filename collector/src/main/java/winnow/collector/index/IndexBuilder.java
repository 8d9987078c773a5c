package winnow.collector.index;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.replica.ReplicaKind;
import winnow.replica.Rows;

/**
 * Builds an index partition from the stores' graph at a marker. Parts come in any order.
 *
 * <p>Nothing is known of earlier uses, so every object counts as used at the marker, and its window
 * starts again. Its hint is its lowest referrer, which is usually the oldest; walks repair the
 * rest.
 */
public final class IndexBuilder implements ReplicaKind.Builder {
  public static final Codec<Part> PARTS = Codec.of(Part.class);

  /** One of the partition's objects, with its referents in ascending order. */
  public record Own(long id, int size, long[] referents) {}

  /**
   * Some objects, and some references into the partition, ascending by target and then referrer.
   */
  public record Part(List<Own> objects, long[] targets, long[] referrers) {}

  private final long marker;
  private final Census census;
  private final RowTable rows;
  private final LinkEditor referents;
  private final LinkEditor referrers;

  public IndexBuilder(Rows stored, long marker, Limits limits) {
    this.marker = marker;
    census = new Census(stored);
    rows = new RowTable(stored, limits);
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
  }

  @Override
  public void add(byte[] bytes) {
    Part part = PARTS.decode(bytes);
    long[] targets = part.targets();
    int edge = 0;
    int own = 0;
    // One pass over both lists, so that an object's row is written once if its referrers are near.
    while (own < part.objects().size() || edge < targets.length) {
      Own object = own < part.objects().size() ? part.objects().get(own) : null;
      long id =
          object == null
              ? targets[edge]
              : edge == targets.length ? object.id() : Math.min(object.id(), targets[edge]);
      int first = edge;
      while (edge < targets.length && targets[edge] == id) {
        edge++;
      }
      boolean isOwn = object != null && object.id() == id;
      own += isOwn ? 1 : 0;
      update(id, isOwn ? object : null, Arrays.copyOfRange(part.referrers(), first, edge));
    }
  }

  @Override
  public void flush() {
    rows.flush();
    census.flush();
  }

  private void update(long id, @Nullable Own object, long[] newReferrers) {
    Row row = rows.get(id);
    if (row == null) {
      row = Row.empty(id);
      census.rowAdded();
    }
    long hint = row.hint();
    if (newReferrers.length > 0 && (hint == Row.NO_HINT || newReferrers[0] < hint)) {
      hint = newReferrers[0];
    }
    rows.put(
        new Row(
            id,
            object == null ? row.size() : object.size(),
            marker,
            0,
            object == null
                ? row.referents()
                : referents.add(id, row.referents(), object.referents()),
            referrers.add(id, row.referrers(), newReferrers),
            hint,
            Row.NO_HINT));
  }
}
