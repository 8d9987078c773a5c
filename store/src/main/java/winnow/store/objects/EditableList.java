package winnow.store.objects;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.SortedIds;
import winnow.model.log.DroppedLinks;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.store.objects.OldList.Change;

/** An object's newest references in memory, or an excerpt that has the places of some ids. */
final class EditableList {
  /** The old version of a larger edit does not say what that added. */
  private static final int MOST_IDS_NOTED = 1_024;

  private final ListIndex refs;

  /** The ids that an excerpt can answer for. It is null for a whole list. */
  private final @Nullable LongSet known;

  /** How many excerpts of this list were read in a row, with this one. */
  private final int scans;

  /** The version that has these references. */
  long version;

  EditableList(long[] newest) {
    this(new ListIndex(newest), null, 0);
  }

  EditableList(ListIndex refs, @Nullable LongSet known, int scans) {
    this.refs = refs;
    this.known = known;
    this.scans = scans;
  }

  boolean isWhole() {
    return known == null;
  }

  int scans() {
    return scans;
  }

  /** Whether it can try or apply an edit that looks for these ids. */
  boolean knows(long[] ids) {
    return known == null || Arrays.stream(ids).allMatch(known::contains);
  }

  int width() {
    return refs.width();
  }

  /** Only if it is whole. */
  long[] toArray() {
    return refs.toArray();
  }

  int bytes() {
    return 256 + refs.bytes() + (known == null ? 0 : 3 * Long.BYTES * known.size());
  }

  /** What the edit would do. The answer has no body. */
  StoreCalls.Effect effectOf(Api.Edit edit, long version) {
    LongSet added = new LongLinkedOpenHashSet(edit.add());
    added.removeIf((long id) -> refs.count(id) > 0);
    Arrays.stream(edit.drop()).forEach(added::remove);
    long[] dropped =
        Arrays.stream(SortedIds.of(edit.drop())).filter(id -> refs.count(id) > 0).toArray();
    return new StoreCalls.Effect(
        StoreCalls.State.PRESENT,
        version,
        added.toLongArray(),
        dropped,
        width(),
        width() + added.size() - Arrays.stream(dropped).mapToInt(refs::count).sum(),
        new byte[0]);
  }

  /** Returns the list as it was. */
  OldList apply(Change change) {
    int[] places = placesOf(change.dropped());
    long[] dropped = Arrays.stream(places).mapToLong(refs::get).toArray();
    OldList.Builder before = new OldList.Builder();
    List<DroppedLinks.Run> runs = new ArrayList<>();
    before.share(0, places.length == 0 ? width() : places[0]);
    for (int first = 0, next = 1; first < places.length; first = next++) {
      while (next < places.length && places[next] == places[next - 1] + 1) {
        next++;
      }
      int place = places[first];
      runs.add(new DroppedLinks.Run(place, next - first, place == 0 ? 0 : refs.get(place - 1)));
      before.own(dropped, first, next - first);
      int from = places[next - 1] + 1;
      before.share(from - next, (next < places.length ? places[next] : width()) - from);
    }
    refs.remove(change.dropped());
    refs.append(change.added());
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
  private int[] placesOf(long[] ids) {
    IntArrayList places = new IntArrayList();
    for (long id : SortedIds.of(ids)) {
      refs.forEachPlaceOf(id, places::add);
    }
    places.unstableSort(null);
    return places.toIntArray();
  }
}
