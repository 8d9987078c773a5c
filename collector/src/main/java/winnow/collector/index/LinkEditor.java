package winnow.collector.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import winnow.model.SortedIds;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;

/**
 * Changes references in one direction. New ones gather in the row and move to chunks together, so
 * most links to a hub touch no chunk, and none touches more than its own.
 */
final class LinkEditor {
  private static final int MOST_RANGES = 4_096;

  private record ChunkName(long owner, long bound) {}

  private final Rows stored;
  private final LinkChunks chunks;
  private final CollectorTuning limits;

  /** For chunks that were edited lately, the lowest id that each is known to cover. */
  private final NavigableMap<ChunkName, Long> ranges =
      new TreeMap<>(Comparator.comparingLong(ChunkName::owner).thenComparingLong(ChunkName::bound));

  LinkEditor(Rows stored, char kind, CollectorTuning limits) {
    this.stored = stored;
    this.limits = limits;
    chunks = new LinkChunks(stored, kind, limits);
  }

  LinkChunks chunks() {
    return chunks;
  }

  /** Adds ascending ids that the owner does not have. */
  Links add(long owner, Links links, long[] ids) {
    if (ids.length == 0) {
      return links;
    }
    long[] inline = SortedIds.union(links.inline(), ids);
    if (inline.length <= limits.inlineLinks()) {
      return new Links(inline, links.spilled());
    }
    long added = edit(owner, inline, SortedIds::union);
    return new Links(Links.NONE.inline(), links.spilled() + added);
  }

  /** Removes whichever of the ascending ids the owner has. */
  Links remove(long owner, Links links, long[] ids) {
    if (ids.length == 0) {
      return links;
    }
    long[] inline = SortedIds.minus(links.inline(), ids);
    long change =
        links.isWhole() ? 0 : edit(owner, SortedIds.minus(ids, links.inline()), SortedIds::minus);
    return new Links(inline, links.spilled() + change);
  }

  void clear(long owner, Links links) {
    if (links.isWhole()) {
      return;
    }
    List<byte[]> keys = new ArrayList<>();
    try (KeyValueReader.Scan scan = chunks.scan(owner, 0)) {
      while (scan.next()) {
        keys.add(scan.key());
      }
    }
    keys.forEach(stored::delete);
    ranges
        .subMap(new ChunkName(owner, 0), true, new ChunkName(owner, LinkChunks.UNBOUNDED), true)
        .clear();
  }

  /** Combines each chunk with its share of the ids, and returns by how many ids they grew. */
  private long edit(long owner, long[] ids, BinaryOperator<long[]> combine) {
    long growth = 0;
    for (int from = 0; from < ids.length; ) {
      LinkChunks.Chunk chunk = covering(owner, ids[from]);
      int to = SortedIds.countThrough(ids, chunk.bound());
      long[] after = combine.apply(chunk.ids(), Arrays.copyOfRange(ids, from, to));
      if (after.length != chunk.ids().length) {
        growth += after.length - chunk.ids().length;
        write(owner, chunk.bound(), after);
      }
      from = to;
    }
    return growth;
  }

  /** A chunk whose range is known takes a lookup, which costs much less than a seek. */
  private LinkChunks.Chunk covering(long owner, long id) {
    Map.Entry<ChunkName, Long> known = ranges.ceilingEntry(new ChunkName(owner, id));
    if (known != null && known.getKey().owner() == owner && known.getValue() <= id) {
      return chunks.named(owner, known.getKey().bound());
    }
    LinkChunks.Chunk chunk = chunks.covering(owner, id);
    if (ranges.size() == MOST_RANGES) {
      ranges.clear();
    }
    long lowest = chunk.ids().length == 0 ? id : Math.min(id, chunk.ids()[0]);
    ranges.put(new ChunkName(owner, chunk.bound()), lowest);
    return chunk;
  }

  private void write(long owner, long bound, long[] ids) {
    if (ids.length == 0 || ids.length > limits.chunkLinks()) {
      ranges.remove(new ChunkName(owner, bound));
    }
    if (ids.length == 0) {
      stored.delete(chunks.key(owner, bound));
      return;
    }
    int pieces = Math.ceilDiv(ids.length, limits.chunkLinks());
    int each = Math.ceilDiv(ids.length, pieces);
    for (int from = 0; from < ids.length; from += each) {
      int to = Math.min(from + each, ids.length);
      byte[] key = chunks.key(owner, to == ids.length ? bound : ids[to - 1]);
      stored.put(key, LinkChunks.encode(Arrays.copyOfRange(ids, from, to)));
    }
  }
}
