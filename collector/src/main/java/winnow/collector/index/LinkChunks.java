package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import winnow.model.SortedIds;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Reads the references that do not fit in their rows, in one direction.
 *
 * <p>An owner's chunks are the leaves of a B-tree whose inner nodes are the table's own: a chunk's
 * key is an upper bound of its ids, so one forward seek finds the chunk for an id. Chunks of a
 * fixed id range would cost a key for each reference of a sparse hub.
 */
public final class LinkChunks {
  static final char REFERENTS = 'e';
  static final char REFERRERS = 'r';

  /** The bound of an owner's last chunk. No id is this high. */
  static final long UNBOUNDED = Long.MAX_VALUE;

  private static final byte[] NO_IDS = encode(new long[0]);

  /** Ascending ids, all at or below {@code bound}: their count, and the step to each. */
  record Chunk(long bound, byte[] bytes) {
    int count() {
      return new Decoder(bytes).count();
    }

    long first() {
      Decoder in = new Decoder(bytes);
      in.count();
      return in.signed();
    }

    long[] ids() {
      return decode(bytes);
    }

    /** Leaves out a range of the ascending ids. Only the step after each is encoded anew. */
    Chunk without(long[] unwanted, int from, int to) {
      Decoder in = new Decoder(bytes);
      int count = in.count();
      Encoder steps = new Encoder(bytes.length + Long.BYTES);
      int copied = bytes.length - in.remaining();
      long carried = 0;
      int next = from;
      for (long id = 0; in.remaining() > 0 && (next < to || carried != 0); ) {
        int start = bytes.length - in.remaining();
        long step = in.signed();
        id += step;
        while (next < to && unwanted[next] < id) {
          next++;
        }
        boolean goes = next < to && unwanted[next] == id;
        if (goes || carried != 0) {
          steps.raw(bytes, copied, start - copied);
          copied = bytes.length - in.remaining();
          carried += step;
          if (goes) {
            count--;
          } else {
            steps.signed(carried);
            carried = 0;
          }
        }
      }
      byte[] head = steps.toArray();
      Encoder out = new Encoder(bytes.length + Long.BYTES).number(count).raw(head, 0, head.length);
      return new Chunk(bound, out.raw(bytes, copied, bytes.length - copied).toArray());
    }
  }

  private final KeyValueReader stored;
  private final char kind;
  private final int pageIds;

  LinkChunks(KeyValueReader stored, char kind, CollectorTuning limits) {
    pageIds = limits.paging().linkIds();
    this.stored = stored;
    this.kind = kind;
  }

  /** Up to {@code limit} of the owner's references, ascending from {@code from}. */
  public long[] list(long owner, Links links, long from, int limit) {
    long[] inline = links.inline();
    int skipped = SortedIds.countThrough(inline, from - 1);
    long[] ids = Arrays.copyOfRange(inline, skipped, inline.length);
    if (!links.isWhole()) {
      ids = SortedIds.union(ids, spilled(owner, from, limit));
    }
    return ids.length <= limit ? ids : Arrays.copyOf(ids, limit);
  }

  /**
   * Visits all of the owner's references, some thousands at a time. Both callbacks may wait; a
   * reference that is added or dropped meanwhile may be missed.
   */
  public void forEachPage(
      long owner, Links links, LongConsumer beforePage, Consumer<long[]> visitor) {
    visitor.accept(links.inline());
    for (long from = 0; !links.isWhole(); ) {
      beforePage.accept(from);
      long[] page = spilled(owner, from, pageIds);
      visitor.accept(page);
      if (page.length < pageIds) {
        return;
      }
      from = page[page.length - 1] + 1;
    }
  }

  void forEach(long owner, Links links, LongConsumer visitor) {
    forEachPage(
        owner,
        links,
        _ -> {},
        page -> {
          for (long id : page) {
            visitor.accept(id);
          }
        });
  }

  boolean contains(long owner, Links links, long id) {
    long[] first = list(owner, links, id, 1);
    return first.length == 1 && first[0] == id;
  }

  /** The chunk that holds the id, or would; an empty last one if the id is above all chunks. */
  Chunk covering(long owner, long id) {
    try (KeyValueReader.Scan scan = scan(owner, id)) {
      return scan.next()
          ? new Chunk(Keys.number(scan.key(), 1), scan.value())
          : new Chunk(UNBOUNDED, NO_IDS);
    }
  }

  /** The chunk with this bound, which is empty if it is not stored. */
  Chunk named(long owner, long bound) {
    byte[] value = stored.get(key(owner, bound));
    return new Chunk(bound, value == null ? NO_IDS : value);
  }

  byte[] key(long owner, long bound) {
    return Keys.of(kind, owner, bound);
  }

  KeyValueReader.Scan scan(long owner, long from) {
    return stored.scan(key(owner, from), Keys.of(kind, owner + 1));
  }

  static byte[] encode(long[] ids) {
    return new Encoder(ids.length * 2 + 16).numbers(ids, 0).toArray();
  }

  private static long[] decode(byte[] value) {
    return new Decoder(value).numbers(0);
  }

  /** Whole chunks from {@code from} on, until there are {@code enough} ids. */
  public long[] spilled(long owner, long from, int enough) {
    LongArrayList found = new LongArrayList();
    try (KeyValueReader.Scan scan = scan(owner, from)) {
      while (found.size() < enough && scan.next()) {
        long[] ids = decode(scan.value());
        int skipped = SortedIds.countThrough(ids, from - 1);
        found.addElements(found.size(), ids, skipped, ids.length - skipped);
      }
    }
    return found.toLongArray();
  }
}
