package winnow.collector.index.trash;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Lists one partition's marked objects, by the commit that orphaned them.
 *
 * <p>A small detach is read when it is asked for, and its objects carry their marks in their rows.
 * A large one stays in memory, and is the only record of its objects' marks, so marking it or
 * linking it again rewrites no row.
 */
public final class Trash {
  /** Under commit 0, which does not exist, this kind also holds the order by size. */
  public static final char SMALL = 'q';

  private static final char LARGE = 's';
  private static final int PART_BYTES = 1 << 20;
  private static final int MOST_EDITED = 1_024;

  private final KeyValueReader stored;
  private final NavigableMap<Long, Detach> large = new TreeMap<>();

  /** The objects of all the large detaches. */
  private final IdSet inLarge = new IdSet();

  /** By commit, the detaches that have changed since they were stored. */
  private final Map<Long, Detach> edited = new TreeMap<>();

  /** Where the last look-up in the large detaches ended, as the next one is likely to. */
  private Mark lastMark = Mark.NONE;

  private IdSet lastGroup = new IdSet();

  public Trash(KeyValueReader stored) {
    this.stored = stored;
    Map<Long, ByteArrayOutputStream> parts = new TreeMap<>();
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(LARGE), Keys.after(LARGE))) {
      while (scan.next()) {
        parts
            .computeIfAbsent(Keys.number(scan.key(), 0), _ -> new ByteArrayOutputStream())
            .writeBytes(scan.value());
      }
    }
    parts.values().forEach(bytes -> hold(Detach.decode(bytes.toByteArray())));
  }

  /** The mark of an object whose row has none. */
  public Mark largeMarkOf(long id) {
    if (!isInALargeDetach(id)) {
      return Mark.NONE;
    }
    if (!lastGroup.contains(id)) {
      for (Detach detach : large.values()) {
        Optional<Detach.Group> group = detach.groupOf(id);
        if (group.isPresent()) {
          lastGroup = group.get().ids();
          lastMark = new Mark(detach.size(), group.get().top());
          break;
        }
      }
    }
    return lastMark;
  }

  public Optional<Detach> find(long commit) {
    return Optional.ofNullable(load(commit)).filter(detach -> !detach.isEmpty());
  }

  /** The detaches that stay in memory, oldest first. */
  public Collection<Detach> large() {
    return List.copyOf(large.values());
  }

  /**
   * The detaches of the first commits after one, oldest first. Only an empty list is the end.
   *
   * @param most how many small ones it reads at a time
   */
  public List<Detach> after(long commit, int most) {
    List<Detach> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(SMALL, commit + 1), Keys.after(SMALL))) {
      while (found.size() < most && scan.next()) {
        Detach newer = edited.get(Keys.number(scan.key(), 0));
        if (newer == null || !newer.isEmpty()) {
          found.add(newer == null ? Detach.decode(scan.value()) : newer);
        }
      }
    }
    long last = found.size() < most ? Long.MAX_VALUE : found.getLast().commit();
    found.addAll(large.subMap(commit, false, last, true).values());
    found.removeIf(Detach::isEmpty);
    found.sort(Comparator.comparingLong(Detach::commit));
    return found;
  }

  /** The first commits between two that have a detach, or have had one lately. Ascending. */
  public List<Long> commitsBetween(long after, long before, int most) {
    List<Long> found = new ArrayList<>();
    try (KeyValueReader.Scan scan =
        stored.scan(Keys.of(SMALL, after + 1), Keys.of(SMALL, before))) {
      while (found.size() < most && scan.next()) {
        found.add(Keys.number(scan.key(), 0));
      }
    }
    found.addAll(large.subMap(after, false, before, false).keySet());
    return found.stream().sorted().limit(most).toList();
  }

  public boolean isLarge(long commit) {
    return large.containsKey(commit);
  }

  public boolean isInALargeDetach(long id) {
    return !large.isEmpty() && inLarge.contains(id);
  }

  /** Those of the ids that are in no large detach. */
  public IdSet withoutLarge(IdSet ids) {
    return ids.without(inLarge);
  }

  /**
   * The next detaches in the order of a preview, of commits after {@code since}. Some may be empty.
   * Only an empty list is the end.
   */
  public List<Detach> largest(Cursor after, long since, int most) {
    List<Detach> found = new ArrayList<>();
    for (Cursor from = after; found.size() < most; ) {
      List<Cursor> places = placesAfter(from, since, most - found.size());
      if (places.isEmpty()) {
        break;
      }
      for (Cursor place : places) {
        Detach detach = place.commit() > since ? load(place.commit()) : null;
        if (detach != null) {
          found.add(detach);
        }
        from = place.commit() > since ? place : new Cursor(place.objects(), 1);
      }
    }
    return found;
  }

  /** It ends with the first that is too old, since all others of that size are older still. */
  private List<Cursor> placesAfter(Cursor after, long since, int most) {
    List<Cursor> places = new ArrayList<>();
    byte[] from = keyOf(new Cursor(after.objects(), after.commit() - 1));
    try (KeyValueReader.Scan scan = stored.scan(from, Keys.of(SMALL, 1))) {
      while (places.size() < most
          && (places.isEmpty() || places.getLast().commit() > since)
          && scan.next()) {
        byte[] key = scan.key();
        places.add(
            new Cursor(Long.MAX_VALUE - Keys.number(key, 1), Long.MAX_VALUE - Keys.number(key, 2)));
      }
    }
    return places;
  }

  private static byte[] keyOf(Cursor place) {
    return Keys.of(SMALL, 0, Long.MAX_VALUE - place.objects(), Long.MAX_VALUE - place.commit());
  }

  /** Builds one commit's entry. */
  public static final class Entry {
    private final Detach detach;

    public Entry(JudgeRecord.Size size, List<Detach.Group> groups, List<String> searched) {
      detach = Detach.empty(size, searched);
      detach.groups().addAll(groups);
    }

    public void addTop(long id, long[] formerParents) {
      detach.addTop(id, formerParents);
    }
  }

  /** The caller puts the marks in the rows, unless the entry is large. */
  public void add(Entry entry, boolean isLarge, Rows rows) {
    rows.put(keyOf(Cursor.at(entry.detach.size())), new byte[0]);
    if (isLarge) {
      hold(entry.detach);
      storeLarge(entry.detach, rows);
    } else {
      rows.put(Keys.of(SMALL, entry.detach.commit()), entry.detach.encode());
    }
  }

  /** Takes the ids out of the large detaches, and returns those that were in none. */
  public IdSet reviveLarge(IdSet ids) {
    IdSet own = inLarge.and(ids);
    if (own.isEmpty()) {
      return ids;
    }
    inLarge.removeAll(own);
    for (Detach detach : large.values()) {
      for (Detach.Group group : detach.groups()) {
        if (group.ids().intersects(own)) {
          group.ids().removeAll(own);
          detach.removeTops(own);
          edited.put(detach.commit(), detach);
        }
      }
    }
    return ids.without(own);
  }

  /** Takes purged objects out of the large detaches, and shows the visitor those of each mark. */
  public void removeLarge(IdSet ids, BiConsumer<Mark, IdSet> visitor) {
    IdSet rest = inLarge.and(ids);
    while (!rest.isEmpty()) {
      long first = rest.next(0);
      Mark mark = largeMarkOf(first);
      IdSet own = lastGroup.and(rest);
      if (own.contains(first)) {
        lastGroup.removeAll(own);
        edited.put(mark.commit(), Objects.requireNonNull(large.get(mark.commit())));
        visitor.accept(mark, own);
      }
      own.add(first);
      inLarge.removeAll(own);
      rest.removeAll(own);
    }
  }

  /** Takes out an object with this mark, because it is reachable again or its row is purged. */
  public void remove(long id, Mark mark, boolean revived, Rows rows) {
    Detach detach = load(mark.commit());
    if (detach == null) {
      return;
    }
    if (inLarge.remove(id) && lastGroup.remove(id)) {
      edited.put(detach.commit(), detach);
      return;
    }
    detach.groupOf(id).ifPresent(group -> group.ids().remove(id));
    if (revived) {
      detach.removeTops(IdSet.of(id));
    }
    edited.put(detach.commit(), detach);
    if (edited.size() > MOST_EDITED + large.size()) {
      flush(rows);
    }
  }

  public void flush(Rows rows) {
    for (Detach detach : edited.values()) {
      detach.groups().removeIf(group -> group.ids().isEmpty());
      if (detach.isEmpty()) {
        rows.delete(keyOf(Cursor.at(detach.size())));
      }
      if (large.containsKey(detach.commit())) {
        storeLarge(detach, rows);
      } else if (detach.isEmpty()) {
        rows.delete(Keys.of(SMALL, detach.commit()));
      } else {
        rows.put(Keys.of(SMALL, detach.commit()), detach.encode());
      }
    }
    edited.clear();
  }

  private void storeLarge(Detach detach, Rows rows) {
    byte[] bytes = detach.isEmpty() ? new byte[0] : detach.encode();
    int part = 0;
    for (int from = 0; from < bytes.length; from += PART_BYTES) {
      rows.put(
          Keys.of(LARGE, detach.commit(), part++),
          Arrays.copyOfRange(bytes, from, Math.min(from + PART_BYTES, bytes.length)));
    }
    for (; stored.get(Keys.of(LARGE, detach.commit(), part)) != null; part++) {
      rows.delete(Keys.of(LARGE, detach.commit(), part));
    }
    if (detach.isEmpty()) {
      large.remove(detach.commit());
    }
  }

  private void hold(Detach detach) {
    large.put(detach.commit(), detach);
    detach.groups().forEach(group -> inLarge.addAll(group.ids()));
  }

  private @Nullable Detach load(long commit) {
    Detach held = edited.getOrDefault(commit, large.get(commit));
    if (held != null) {
      return held;
    }
    byte[] saved = stored.get(Keys.of(SMALL, commit));
    return saved == null ? null : Detach.decode(saved);
  }
}
