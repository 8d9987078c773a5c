package winnow.gate;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.log.Entry;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * The open sets, as a function of the log.
 *
 * <p>On disk a set is the records that made it, so a save costs only what is new. A sweep that
 * begins and ends between two saves is never written. An executed set stays on disk until it is
 * forgotten.
 */
public final class OpenSets {
  private static final char KIND = 'S';
  private static final Codec<SweepRecord> CODEC = Codec.of(SweepRecord.class);

  /** A row of 0.1.0 has no schema version, and opens with a tag of at least this. */
  private static final int LOWEST_TAG = 20;

  private static final class Records {
    final List<Entry> unsaved = new ArrayList<>();
    final LongArrayList savedTids = new LongArrayList();
  }

  private final Map<Long, OpenSet> open = new LinkedHashMap<>();
  private final Map<OpenSet, Records> records = new LinkedHashMap<>();
  private final LongArrayList obsoleteTids = new LongArrayList();

  /** As they were last saved to these rows. */
  public static OpenSets load(KeyValueReader rows) {
    OpenSets sets = new OpenSets();
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(KIND), Keys.after(KIND))) {
      while (scan.next()) {
        byte[] row = scan.value();
        sets.apply(
            Keys.number(scan.key(), 0),
            row[0] >= LOWEST_TAG
                ? CODEC.read(new Decoder(row, 1))
                : CODEC.decodeVersioned(row, "an open sweep"));
      }
    }
    sets.records.values().forEach(each -> markSaved(each, _ -> {}));
    return sets;
  }

  public Optional<OpenSet> find(long sweep) {
    return Optional.ofNullable(open.get(sweep));
  }

  /** Oldest first. */
  public Collection<OpenSet> all() {
    return Collections.unmodifiableCollection(open.values());
  }

  /** The sets that have been executed and not yet forgotten. */
  public List<OpenSet> executed() {
    return records.keySet().stream().filter(set -> set.executedAt() != 0).toList();
  }

  /** Returns the set that the record is about. A step of a set that is not open does nothing. */
  public Optional<OpenSet> apply(long tid, SweepRecord record) {
    OpenSet set =
        switch (record) {
          case SweepRecord.Condemn condemn -> openIfNew(record.sweep(), condemn.horizon());
          case SweepRecord.Close close -> openIfNew(record.sweep(), close.horizon());
          default -> open.get(record.sweep());
        };
    if (set == null) {
      return Optional.empty();
    }
    set.apply(tid, record);
    switch (record) {
      case SweepRecord.Seal _, SweepRecord.Unseal _ -> {}
      case SweepRecord.End _ -> forget(set);
      default -> Objects.requireNonNull(records.get(set)).unsaved.add(new Entry(tid, record));
    }
    if (set.executedAt() != 0) {
      open.remove(set.sweep());
    }
    return Optional.of(set);
  }

  /** Returns the sets that the notice ends. */
  public List<OpenSet> apply(Notice notice) {
    List<OpenSet> ended =
        switch (notice) {
          case Notice.Pause _, Notice.Rebuild _ -> List.copyOf(open.values());
          case Notice.NewLeader _ ->
              open.values().stream().filter(set -> set.horizon() == 0).toList();
          default -> List.of();
        };
    ended.forEach(this::forget);
    return ended;
  }

  public void forget(OpenSet set) {
    open.remove(set.sweep(), set);
    obsoleteTids.addAll(Objects.requireNonNull(records.remove(set)).savedTids);
  }

  /** Hands over the changes to the rows since the last call. */
  public void save(Consumer<KeyValues.Change> rows) {
    obsoleteTids.forEach((long tid) -> rows.accept(new KeyValues.Change(Keys.of(KIND, tid), null)));
    obsoleteTids.clear();
    for (Records each : records.values()) {
      markSaved(
          each,
          entry ->
              rows.accept(
                  new KeyValues.Change(
                      Keys.of(KIND, entry.tid()),
                      CODEC.encodeVersioned((SweepRecord) entry.record()))));
    }
  }

  private static void markSaved(Records records, Consumer<Entry> write) {
    for (Entry entry : records.unsaved) {
      write.accept(entry);
      records.savedTids.add(entry.tid());
    }
    records.unsaved.clear();
  }

  private OpenSet openIfNew(long sweep, long horizon) {
    OpenSet set = open.computeIfAbsent(sweep, _ -> new OpenSet(sweep, horizon));
    records.computeIfAbsent(set, _ -> new Records());
    return set;
  }
}
