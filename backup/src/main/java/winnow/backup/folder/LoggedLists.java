package winnow.backup.folder;

import com.google.common.cache.CacheBuilder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.store.BulkCalls;
import winnow.store.objects.OldList;

/**
 * The wide lists as the newest file of the log last has them. A store gives a list whole in each
 * answer, and this turns nearly all of those into a {@link Piece.Sequel}. Each object's pages must
 * come in order, and those of different objects may come from several threads.
 */
final class LoggedLists {
  static final int LEAST_REFS = 64;
  private static final long MOST_BYTES = 64 << 20;

  /** A reader goes backwards, and holds every sequel in memory until it comes to the whole list. */
  private static final long MOST_SEQUEL_BYTES = 32 << 20;

  private static final long BYTES_AN_EDIT = 128;

  private record Place(String file, Extent end) {}

  private final Map<Long, BulkCalls.Item> lists =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_BYTES)
          .<Long, BulkCalls.Item>weigher((_, item) -> Math.toIntExact(item.bytes()))
          .<Long, BulkCalls.Item>build()
          .asMap();

  /** Where the file ends that has those lists. Null during a step, which may be given up. */
  private @Nullable Place place;

  private final AtomicLong sequelBytes = new AtomicLong();

  /** Before a step that appends to a file's durable part. */
  void begin(String file, Extent durable) {
    if (!new Place(file, durable).equals(place) || sequelBytes.get() > MOST_SEQUEL_BYTES) {
      lists.clear();
      sequelBytes.set(0);
    }
    place = null;
  }

  /** After a step that counts. */
  void end(String file, Extent durable) {
    place = new Place(file, durable);
  }

  /** Adds a store's answer to the file. */
  void write(Piece.Edited answer, Consumer<Piece> file) {
    Piece.Versions page = answer.page();
    List<BulkCalls.Version> newest = answer.through(Long.MAX_VALUE).versions();
    var byBase = answer.edits().stream().collect(Collectors.groupingBy(BulkCalls.Edit::base));
    List<BulkCalls.Version> wholes = new ArrayList<>();
    LongSet writtenWhole = new LongOpenHashSet();
    List<BulkCalls.Edit> edits = new ArrayList<>();
    for (int i = 0; i < page.versions().size(); i++) {
      BulkCalls.Version version = page.versions().get(i);
      long id = version.item().id();
      boolean sound = !page.lost().contains(id);
      List<BulkCalls.Edit> own = new ArrayList<>(byBase.getOrDefault(i, List.of()));
      // A sequel goes into the file before this page, so it cannot follow a version in it.
      Optional<OldList.Change> change =
          Optional.ofNullable(lists.remove(id))
              .filter(_ -> sound && !writtenWhole.contains(id))
              .flatMap(last -> editBetween(last, version.item()));
      if (change.isPresent()) {
        own.addFirst(new BulkCalls.Edit(0, version.version(), change.get()));
        file.accept(new Piece.Sequel(id, own));
        own.forEach(
            it -> sequelBytes.addAndGet(BYTES_AN_EDIT + (long) Long.BYTES * it.change().size()));
      } else {
        edits.addAll(Sequels.basedOn(wholes.size(), own));
        wholes.add(version);
        writtenWhole.add(id);
      }
      if (sound && newest.get(i).item().refs().length >= LEAST_REFS) {
        lists.put(id, newest.get(i).item());
      }
    }
    var rest = new Piece.Versions(wholes, page.lost(), page.next());
    file.accept(edits.isEmpty() ? rest : new Piece.Edited(rest, edits));
  }

  /** Empty unless a small edit leads from the one to the other. */
  private static Optional<OldList.Change> editBetween(
      BulkCalls.Item earlier, BulkCalls.Item later) {
    long[] refs = later.refs();
    LongSet dropped = new LongOpenHashSet();
    int kept = 0;
    for (long ref : earlier.refs()) {
      if (kept < refs.length && refs[kept] == ref) {
        kept++;
      } else {
        dropped.add(ref);
      }
    }
    var change =
        new OldList.Change(Arrays.copyOfRange(refs, kept, refs.length), dropped.toLongArray());
    LongSet added = new LongOpenHashSet(change.added());
    boolean isAnEdit =
        change.size() < kept
            && added.size() == change.added().length
            && Arrays.stream(refs, 0, kept)
                .noneMatch(it -> added.contains(it) || dropped.contains(it))
            && Arrays.equals(earlier.body(), later.body());
    return isAnEdit ? Optional.of(change) : Optional.empty();
  }
}
