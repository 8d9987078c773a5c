package winnow.collector.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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
  public record Part(List<Own> objects, long[] targets, long[] referrers) {
    /** A sum of hashes, so that equal graphs give equal totals however they are sliced. */
    public long sum() {
      long sum = 0;
      for (Own object : objects) {
        sum +=
            Arrays.stream(object.referents()).reduce(hash(~object.id(), object.size()), Part::hash);
      }
      for (int i = 0; i < targets.length; i++) {
        sum += hash(hash(0, targets[i]), referrers[i]);
      }
      return sum;
    }

    /** The objects above this id, and their references. */
    Part above(long id) {
      int[] kept = IntStream.range(0, targets.length).filter(i -> referrers[i] > id).toArray();
      return new Part(
          objects.stream().filter(object -> object.id() > id).toList(),
          Arrays.stream(kept).mapToLong(i -> targets[i]).toArray(),
          Arrays.stream(kept).mapToLong(i -> referrers[i]).toArray());
    }

    private static long hash(long hash, long value) {
      return HashCommon.murmurHash3(HashCommon.mix(hash) + value + 1);
    }
  }

  private final long marker;
  private final Census census;
  private final RowTable rows;
  private final LinkEditor referents;
  private final LinkEditor referrers;
  private long sum;

  public IndexBuilder(Rows stored, long marker, Limits limits) {
    this.marker = marker;
    census = new Census(stored);
    rows = new RowTable(stored, limits);
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
  }

  @Override
  public void add(byte[] bytes, long takenThrough) {
    Part part = PARTS.decode(bytes).above(takenThrough);
    sum += part.sum();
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
  public long sum() {
    return sum;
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
            Row.NO_HINT,
            LastDrop.NONE));
  }
}
