package winnow.collector.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.model.SortedIds;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;

/**
 * Changes references in one direction. New ones gather in the row and move to chunks together, so
 * most links to a hub touch no chunk, and none touches more than its own.
 */
final class LinkEditor {
  private static final int LEAST_RANGE_BYTES = 4_096;

  private final Rows stored;
  private final LinkChunks chunks;
  private final CollectorTuning limits;
  private final ChunkRanges ranges;

  LinkEditor(Rows stored, char kind, CollectorTuning limits) {
    this.stored = stored;
    this.limits = limits;
    ranges = new ChunkRanges(Math.max(LEAST_RANGE_BYTES, limits.cacheBytes()));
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
    long added = addToChunks(owner, inline);
    return new Links(Links.NONE.inline(), links.spilled() + added);
  }

  /** Removes whichever of the ascending ids the owner has. */
  Links remove(long owner, Links links, long[] ids) {
    if (ids.length == 0) {
      return links;
    }
    long[] inline = SortedIds.minus(links.inline(), ids);
    long removed =
        links.isWhole() ? 0 : removeFromChunks(owner, SortedIds.minus(ids, links.inline()));
    return new Links(inline, links.spilled() - removed);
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
    ranges.forget(owner);
  }

  /** Reads the chunk that an edit of this id would. It changes only caches. */
  void touch(long owner, long id) {
    var _ = covering(owner, id);
  }

  /** Returns how many of the ids were new. */
  private long addToChunks(long owner, long[] ids) {
    long added = 0;
    for (int from = 0, to; from < ids.length; from = to) {
      LinkChunks.Chunk chunk = covering(owner, ids[from]);
      to = SortedIds.countThrough(ids, chunk.bound());
      long[] after = SortedIds.union(chunk.ids(), Arrays.copyOfRange(ids, from, to));
      if (after.length > chunk.count()) {
        added += after.length - chunk.count();
        write(owner, chunk.bound(), after);
      }
    }
    return added;
  }

  /** Returns how many of the ids were there. */
  private long removeFromChunks(long owner, long[] ids) {
    long removed = 0;
    for (int from = 0, to; from < ids.length; from = to) {
      LinkChunks.Chunk chunk = covering(owner, ids[from]);
      to = SortedIds.countThrough(ids, chunk.bound());
      LinkChunks.Chunk after = chunk.without(ids, from, to);
      if (after.count() == chunk.count()) {
        continue;
      }
      removed += chunk.count() - after.count();
      if (after.count() == 0) {
        ranges.forget(owner, chunk.bound());
        stored.delete(chunks.key(owner, chunk.bound()));
      } else {
        stored.put(chunks.key(owner, chunk.bound()), after.bytes());
      }
    }
    return removed;
  }

  private LinkChunks.Chunk covering(long owner, long id) {
    long bound = ranges.boundOf(owner, id);
    if (bound != ChunkRanges.UNKNOWN) {
      return chunks.named(owner, bound);
    }
    LinkChunks.Chunk chunk = chunks.covering(owner, id);
    ranges.note(owner, chunk.bound(), chunk.count() == 0 ? id : Math.min(id, chunk.first()));
    return chunk;
  }

  private void write(long owner, long bound, long[] ids) {
    if (ids.length > limits.chunkLinks()) {
      ranges.forget(owner, bound);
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
