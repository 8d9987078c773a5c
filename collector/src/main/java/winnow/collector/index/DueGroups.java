package winnow.collector.index;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Remembers which commit each due candidate is owed to, so that one commit's can be found again.
 */
public final class DueGroups {
  /** Candidates that were queued with one commit as their due TID. */
  public record Group(long commit, IdSet ids) {}

  private record Saved(List<Group> groups) {}

  private static final char KIND = 'g';
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private final Rows stored;

  /**
   * The commits in each due list, by its position. It is filled only when groups are looked for.
   */
  private final NavigableMap<Long, LongSummaryStatistics> commitsAt = new TreeMap<>();

  private long indexedThrough;

  DueGroups(Rows stored) {
    this.stored = stored;
  }

  void add(long position, List<Group> groups) {
    if (!groups.isEmpty()) {
      stored.put(Keys.of(KIND, position), CODEC.encode(new Saved(groups)));
    }
  }

  boolean has(long position) {
    return stored.get(Keys.of(KIND, position)) != null;
  }

  void remove(long position) {
    stored.delete(Keys.of(KIND, position));
    commitsAt.remove(position);
  }

  /** Visits the groups of these commits, in the due lists after the cursor. */
  void forEach(IdSet commits, long cursor, Consumer<Group> visitor) {
    indexNewLists(cursor);
    commitsAt.forEach(
        (position, range) -> {
          long first = commits.next(range.getMin());
          if (first >= 0 && first <= range.getMax()) {
            groupsAt(position).filter(group -> commits.contains(group.commit())).forEach(visitor);
          }
        });
  }

  /** The commits through a TID whose groups after the cursor hold any of the ids. */
  IdSet commitsOf(IdSet ids, long through, long cursor) {
    indexNewLists(cursor);
    IdSet commits = new IdSet();
    commitsAt.entrySet().stream()
        .filter(list -> list.getValue().getMin() <= through)
        .flatMap(list -> groupsAt(list.getKey()))
        .filter(group -> group.commit() <= through && group.ids().intersects(ids))
        .forEach(group -> commits.add(group.commit()));
    return commits;
  }

  private Stream<Group> groupsAt(long position) {
    return CODEC
        .decode(Objects.requireNonNull(stored.get(Keys.of(KIND, position))))
        .groups()
        .stream();
  }

  private void indexNewLists(long cursor) {
    byte[] from = Keys.of(KIND, Math.max(indexedThrough, cursor) + 1);
    try (KeyValueReader.Scan scan = stored.scan(from, Keys.after(KIND))) {
      while (scan.next()) {
        indexedThrough = Keys.number(scan.key(), 0);
        commitsAt.put(
            indexedThrough,
            CODEC.decode(scan.value()).groups().stream()
                .mapToLong(Group::commit)
                .summaryStatistics());
      }
    }
  }
}
