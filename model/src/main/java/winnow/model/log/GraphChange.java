package winnow.model.log;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import winnow.model.ReferenceDiff;

/**
 * What some writes do to the graph, in their order. It is kept in columns, so that two million take
 * 42 MB, and 8 bytes more for each reference that changes.
 *
 * @param kinds whether a write creates its object, or drops its reference to itself, which is no
 *     part of {@code targets}
 * @param ends for each write, where in {@code targets} its added and then its dropped ids end
 */
public record GraphChange(long[] ids, int[] sizes, byte[] kinds, int[] ends, long[] targets) {
  private static final byte REWRITES = 0;
  private static final byte CREATES = 1;
  private static final byte DROPS_ITSELF = 2;

  /** Takes writes in order. It copies nothing at the end if it was given the right sizes. */
  public static final class Builder {
    private final LongArrayList ids;
    private final IntArrayList sizes;
    private final ByteArrayOutputStream kinds;
    private final IntArrayList ends;
    private final LongArrayList targets;

    public Builder(int writes, int references) {
      ids = new LongArrayList(writes);
      sizes = new IntArrayList(writes);
      kinds = new ByteArrayOutputStream(writes);
      ends = new IntArrayList(2 * writes);
      targets = new LongArrayList(references);
    }

    public void add(long id, boolean creates, int size, ReferenceDiff diff) {
      add(id, creates ? CREATES : REWRITES, size, diff);
    }

    private void add(long id, byte kind, int size, ReferenceDiff diff) {
      ids.add(id);
      sizes.add(size);
      kinds.write(kind);
      targets.addElements(targets.size(), diff.added());
      ends.add(targets.size());
      targets.addElements(targets.size(), diff.dropped());
      ends.add(targets.size());
    }

    public void addAll(GraphChange more) {
      ids.addElements(ids.size(), more.ids);
      sizes.addElements(sizes.size(), more.sizes);
      kinds.writeBytes(more.kinds);
      for (int end : more.ends) {
        ends.add(targets.size() + end);
      }
      targets.addElements(targets.size(), more.targets);
    }

    public GraphChange build() {
      ids.trim();
      sizes.trim();
      ends.trim();
      targets.trim();
      return new GraphChange(
          ids.elements(),
          sizes.elements(),
          kinds.toByteArray(),
          ends.elements(),
          targets.elements());
    }
  }

  public static GraphChange of(List<Write> writes) {
    Builder graph = new Builder(writes.size(), 0);
    for (Write write : writes) {
      graph.add(write.id(), kindOf(write), write.size(), write.diff());
    }
    return graph.build();
  }

  private static byte kindOf(Write write) {
    if (write.creates()) {
      return CREATES;
    }
    boolean drops =
        LongArrayList.wrap(write.undo().middle()).contains(write.id())
            && !LongArrayList.wrap(write.refs()).contains(write.id());
    return drops ? DROPS_ITSELF : REWRITES;
  }

  public int writes() {
    return ids.length;
  }

  public boolean creates(int write) {
    return kinds[write] == CREATES;
  }

  public boolean dropsItself(int write) {
    return kinds[write] == DROPS_ITSELF;
  }

  public int creates() {
    int count = 0;
    for (byte kind : kinds) {
      count += kind == CREATES ? 1 : 0;
    }
    return count;
  }

  /** Where in {@code targets} the ids begin that this write adds. */
  public int addedFrom(int write) {
    return write == 0 ? 0 : ends[2 * write - 1];
  }

  /** Where those end, and the ids that it drops begin. */
  public int droppedFrom(int write) {
    return ends[2 * write];
  }

  public int droppedTo(int write) {
    return ends[2 * write + 1];
  }

  public ReferenceDiff diff(int write) {
    return addedFrom(write) == droppedTo(write)
        ? ReferenceDiff.NONE
        : new ReferenceDiff(
            Arrays.copyOfRange(targets, addedFrom(write), droppedFrom(write)),
            Arrays.copyOfRange(targets, droppedFrom(write), droppedTo(write)));
  }

  /** About what it takes in memory. */
  public long bytes() {
    return 21L * ids.length + (long) Long.BYTES * targets.length;
  }
}
