package winnow.store.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import winnow.model.codec.Decoder;
import winnow.store.objects.OldList.Net;

/**
 * Finds some ids in a stored list, in one pass that keeps next to nothing else: only the reference
 * before each of them, which an undo needs, and the last.
 */
final class ListExcerpt {
  private static final int IDS_A_PIECE = 1_024;

  private final LongSet wanted;
  private final LongArrayList ids = new LongArrayList();
  private final IntArrayList places = new IntArrayList();

  /** Of the part that it has passed. */
  private int width;

  private long last;

  private ListExcerpt(LongSet wanted) {
    this.wanted = wanted;
  }

  /** {@code row} is the list as it was last written whole. */
  static ListIndex read(byte[] row, Net edits, LongSet wanted) {
    return new ListExcerpt(wanted).scan(new Decoder(row), edits);
  }

  private ListIndex scan(Decoder in, Net edits) {
    LongSet notable = new LongOpenHashSet(wanted);
    notable.addAll(edits.removed());
    IdFilter filter = new IdFilter(notable);
    long[] piece = new long[IDS_A_PIECE];
    for (int left = in.count(); left > 0; left -= IDS_A_PIECE) {
      int count = Math.min(left, IDS_A_PIECE);
      in.numbers(piece[IDS_A_PIECE - 1], piece, count);
      for (int from = 0; from < count; ) {
        int next = filter.nextIn(piece, from, count);
        width += next - from;
        last = next > from ? piece[next - 1] : last;
        if (next < count && !edits.removed().contains(piece[next])) {
          pass(piece[next]);
        }
        from = next + 1;
      }
    }
    edits.appended().forEach(this::pass);
    keep(last, width - 1);
    return new ListIndex(ids.toLongArray(), places, width);
  }

  private void pass(long id) {
    if (wanted.contains(id)) {
      keep(last, width - 1);
      keep(id, width);
    }
    last = id;
    width++;
  }

  private void keep(long id, int place) {
    if (place > (places.isEmpty() ? -1 : places.topInt())) {
      ids.add(id);
      places.add(place);
    }
  }
}
