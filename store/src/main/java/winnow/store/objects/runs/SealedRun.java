package winnow.store.objects.runs;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;

/**
 * A run that never changes: {@link VersionPage pages} in the order of their versions' places, and a
 * head, which stays in memory. The head has the last place of each page, and a Bloom filter of the
 * ids in which each id sets bits of one word, so that asking it costs one cache miss.
 */
final class SealedRun {
  private static final int IDS_A_WORD = 4;
  private static final int BITS_AN_ID = 5;

  /** The run has no version from one place up to another. */
  private record Gap(Place from, Place to) {}

  private final long series;
  private final long number;
  private final long firstTid;
  private final long lastTid;
  private final long[] lastIds;
  private final long[] lastTids;
  private final long[] filter;

  /** What the last pass over many ids found. It spares the next one a read, if their ids ascend. */
  private Gap gap = new Gap(Place.END, Place.END);

  SealedRun(long series, long number, byte[] head) {
    this.series = series;
    this.number = number;
    Decoder in = new Decoder(head);
    firstTid = in.number();
    lastTid = in.number();
    lastIds = in.numbers(0);
    lastTids = in.numbers(firstTid);
    byte[] words = in.bytes();
    filter = new long[words.length / Long.BYTES];
    ByteBuffer.wrap(words).asLongBuffer().get(filter);
  }

  static SealedRun write(Rows rows, long series, long number, OpenRun versions, int versionsAPage) {
    int[] order = versions.sorted();
    long[] lastIds = new long[Math.ceilDiv(order.length, versionsAPage)];
    long[] lastTids = new long[lastIds.length];
    for (int page = 0; page < lastIds.length; page++) {
      int end = Math.min(order.length, (page + 1) * versionsAPage);
      rows.put(
          pageKey(series, number, page), versions.page(page * versionsAPage, end, at -> order[at]));
      Place last = versions.place(order[end - 1]);
      lastIds[page] = last.id();
      lastTids[page] = last.tid();
    }
    byte[] head =
        new Encoder()
            .number(versions.firstTid())
            .number(versions.lastTid())
            .numbers(lastIds, 0)
            .numbers(lastTids, versions.firstTid())
            .bytes(filterOf(versions.distinctIds()))
            .toArray();
    rows.put(Keys.of(Kinds.VERSION_RUNS, series, RunSeries.HEADS, number), head);
    return new SealedRun(series, number, head);
  }

  void remove(Rows rows) {
    rows.delete(Keys.of(Kinds.VERSION_RUNS, series, RunSeries.HEADS, number));
    for (int page = 0; page < lastIds.length; page++) {
      rows.delete(pageKey(series, number, page));
    }
  }

  long number() {
    return number;
  }

  long lastTid() {
    return lastTid;
  }

  /** The memory that it takes. */
  long bytes() {
    return 160 + (long) Long.BYTES * (filter.length + 2 * lastIds.length);
  }

  /**
   * Empty if it surely has nothing in the range. The cursor reads nothing until it is moved, leaves
   * out the versions that were replaced through a TID, and may go on beyond the range.
   */
  Optional<Cursor> cursor(KeyValueReader rows, Place from, Place to, long prunedThrough) {
    Place first = from;
    Gap known = gap;
    if (from.id() == to.id()) {
      if (lastTid < from.tid() || firstTid >= to.tid() || !mayHave(from.id())) {
        return Optional.empty();
      }
      first = new Place(from.id(), Math.max(from.tid(), firstTid));
    } else if (!from.isBefore(known.from) && from.isBefore(known.to)) {
      first = known.to;
    }
    return first.isBefore(to)
        ? Optional.of(new InOrder(rows, from, to, first, prunedThrough))
        : Optional.empty();
  }

  private boolean mayHave(long id) {
    long hash = HashCommon.murmurHash3(id);
    return (~filter[wordOf(hash, filter.length)] & bitsOf(hash)) == 0;
  }

  private static byte[] filterOf(long[] ids) {
    long[] words = new long[Math.ceilDiv(ids.length, IDS_A_WORD)];
    for (long id : ids) {
      long hash = HashCommon.murmurHash3(id);
      words[wordOf(hash, words.length)] |= bitsOf(hash);
    }
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * words.length);
    bytes.asLongBuffer().put(words);
    return bytes.array();
  }

  private static int wordOf(long hash, int words) {
    return (int) (((hash >>> Integer.SIZE) * words) >>> Integer.SIZE);
  }

  /** A shift takes six bits of its distance. */
  private static long bitsOf(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_AN_ID; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }

  /** The first page that ends at this place or later. */
  private int pageOf(Place place) {
    int page = Math.abs(Arrays.binarySearch(lastIds, place.id()) + 1);
    while (page > 0 && !new Place(lastIds[page - 1], lastTids[page - 1]).isBefore(place)) {
      page--;
    }
    while (page < lastIds.length && new Place(lastIds[page], lastTids[page]).isBefore(place)) {
      page++;
    }
    return page;
  }

  private static byte[] pageKey(long series, long number, int page) {
    return Keys.of(Kinds.VERSION_RUNS, series, RunSeries.PAGES, number, page);
  }

  private final class InOrder implements Cursor {
    private final KeyValueReader rows;
    private final Place from;
    private final Place to;
    private final long prunedThrough;
    private boolean notesGap;
    private Place place;
    private int nextPage = -1;
    private VersionPage page = new VersionPage(ByteArrays.EMPTY_ARRAY);

    InOrder(KeyValueReader rows, Place from, Place to, Place first, long prunedThrough) {
      this.to = to;
      this.prunedThrough = prunedThrough;
      this.rows = rows;
      this.from = from;
      notesGap = from.id() != to.id();
      place = first;
    }

    @Override
    public boolean next() {
      nextPage = nextPage < 0 ? pageOf(from) : nextPage;
      do {
        place = step() ? new Place(page.id(), page.tid()) : Place.END;
      } while (place.isBefore(from) || (place.tid() <= prunedThrough && place.isBefore(to)));
      gap = notesGap ? new Gap(from, place) : gap;
      notesGap = false;
      return place.isBefore(Place.END);
    }

    private boolean step() {
      while (!page.next()) {
        if (nextPage == lastIds.length) {
          return false;
        }
        byte[] bytes = rows.get(pageKey(series, number, nextPage++));
        if (bytes == null) {
          throw new Damaged("a page of run " + number + " of old versions is missing");
        }
        page = new VersionPage(bytes);
      }
      return true;
    }

    @Override
    public Place place() {
      return place;
    }

    @Override
    public byte[] row() {
      return page.row();
    }
  }
}
