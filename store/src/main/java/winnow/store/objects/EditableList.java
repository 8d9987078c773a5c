package winnow.store.objects;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.model.SortedIds;
import winnow.model.log.DroppedLinks;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.store.objects.OldList.Change;

/**
 * An object's newest references, in memory. A filter tells of most absent ids that they are absent,
 * so an add seldom looks at the list. A drop has to find its place, and close the gap.
 */
final class EditableList {
  /** Up to so many ids are searched for one by one. */
  private static final int FEW_IDS = 8;

  /** The old version of a larger edit does not say what that added. */
  private static final int MOST_IDS_NOTED = 1_024;

  private static final int REFS_A_WORD = 4;

  private final LongArrayList refs;

  /** A Bloom filter, with an id's three bits in one word. Dropped ids stay in it. */
  private final long[] filter;

  /** The version that has these references. */
  long version;

  EditableList(long[] newest) {
    refs = new LongArrayList(newest.length + newest.length / 16);
    refs.addElements(0, newest);
    filter = new long[HashCommon.nextPowerOfTwo(1 + newest.length / REFS_A_WORD)];
    for (long id : newest) {
      note(id);
    }
  }

  int width() {
    return refs.size();
  }

  long[] toArray() {
    return refs.toLongArray();
  }

  int bytes() {
    return 256 + Long.BYTES * (refs.elements().length + filter.length);
  }

  /** What the edit would do. The answer has no body. */
  StoreCalls.Effect effectOf(Api.Edit edit, long version) {
    LongSet added = new LongLinkedOpenHashSet(edit.add());
    placesOf(edit.add()).forEach(place -> added.remove(refs.getLong(place)));
    Arrays.stream(edit.drop()).forEach(added::remove);
    int[] dropped = placesOf(edit.drop()).toArray();
    return new StoreCalls.Effect(
        StoreCalls.State.PRESENT,
        version,
        added.toLongArray(),
        SortedIds.of(Arrays.stream(dropped).mapToLong(refs::getLong).toArray()),
        width(),
        width() + added.size() - dropped.length,
        new byte[0]);
  }

  /** Returns the list as it was. */
  OldList apply(Change change) {
    int[] places = placesOf(change.dropped()).toArray();
    long[] all = refs.elements();
    OldList.Builder before = new OldList.Builder();
    List<DroppedLinks.Run> runs = new ArrayList<>();
    int kept = places.length == 0 ? width() : places[0];
    before.share(0, kept);
    for (int first = 0, next = 1; first < places.length; first = next++) {
      while (next < places.length && places[next] == places[next - 1] + 1) {
        next++;
      }
      runs.add(new DroppedLinks.Run(places[first], next - first, kept == 0 ? 0 : all[kept - 1]));
      before.own(all, places[first], next - first);
      int from = places[next - 1] + 1;
      int length = (next < places.length ? places[next] : width()) - from;
      before.share(kept, length);
      System.arraycopy(all, from, all, kept, length);
      kept += length;
    }
    refs.size(kept);
    refs.addElements(kept, change.added());
    Arrays.stream(change.added()).forEach(this::note);
    return replacedBy(change, before, runs);
  }

  /** What {@link #apply} returns for a list of this width, if the change drops nothing. */
  static OldList beforeAppending(Change change, int width) {
    OldList.Builder before = new OldList.Builder();
    before.share(0, width);
    return replacedBy(change, before, List.of());
  }

  private static OldList replacedBy(
      Change change, OldList.Builder before, List<DroppedLinks.Run> runs) {
    return before.build(
        new DroppedLinks(true, runs),
        change.size() <= MOST_IDS_NOTED ? List.of(change) : List.of());
  }

  /** Ascending: every place that holds one of the ids. */
  private IntStream placesOf(long[] ids) {
    long[] likely = Arrays.stream(ids).filter(this::mayHave).toArray();
    if (likely.length > FEW_IDS) {
      LongSet wanted = new LongOpenHashSet(likely);
      return IntStream.range(0, width()).filter(place -> wanted.contains(refs.getLong(place)));
    }
    IntStream.Builder places = IntStream.builder();
    long[] all = refs.elements();
    int width = width();
    for (long id : SortedIds.of(likely)) {
      for (int at = find(all, 0, width, id); at < width; at = find(all, at + 1, width, id)) {
        places.add(at);
      }
    }
    return places.build().sorted();
  }

  private static int find(long[] all, int from, int to, long id) {
    for (int at = from; at < to; at++) {
      if (all[at] == id) {
        return at;
      }
    }
    return to;
  }

  private void note(long id) {
    long hash = HashCommon.murmurHash3(id);
    filter[(int) hash & (filter.length - 1)] |= bits(hash);
  }

  private boolean mayHave(long id) {
    long hash = HashCommon.murmurHash3(id);
    return (~filter[(int) hash & (filter.length - 1)] & bits(hash)) == 0;
  }

  private static long bits(long hash) {
    return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
  }
}
