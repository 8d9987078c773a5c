package winnow.replica.partition;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.Entry;
import winnow.model.log.SweepRecord;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * A partition's share of each open sweep.
 *
 * <p>On disk a set is the Condemn and Spare records that made it, so a save costs only what is new.
 * A sweep that begins and ends between two saves is never written.
 */
final class CondemnedSets {
  private static final char KIND = 'S';
  private static final Codec<SweepRecord> CODEC = Codec.of(SweepRecord.class);

  private static final class Open {
    final IdSet ids = new IdSet();
    final List<Entry> unwritten = new ArrayList<>();
    final LongArrayList writtenTids = new LongArrayList();
  }

  private final Map<Long, Open> sweeps = new LinkedHashMap<>();

  CondemnedSets(KeyValueReader rows) {
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(KIND), Keys.after(KIND))) {
      while (scan.next()) {
        change(CODEC.decode(scan.value())).writtenTids.add(Keys.number(scan.key(), 0));
      }
    }
  }

  IdSet ids(long sweep) {
    Open open = sweeps.get(sweep);
    return open == null ? new IdSet() : open.ids;
  }

  /** Takes a Condemn or a Spare. */
  void add(long tid, SweepRecord record) {
    change(record).unwritten.add(new Entry(tid, record));
  }

  /** Forgets the sweep, and returns its set. */
  IdSet end(long sweep, Rows rows) {
    Open open = sweeps.remove(sweep);
    if (open == null) {
      return new IdSet();
    }
    open.writtenTids.forEach((long tid) -> rows.delete(Keys.of(KIND, tid)));
    return open.ids;
  }

  void endAll(Rows rows) {
    List.copyOf(sweeps.keySet()).forEach(sweep -> end(sweep, rows));
  }

  void flush(Rows rows) {
    for (Open open : sweeps.values()) {
      for (Entry entry : open.unwritten) {
        rows.put(Keys.of(KIND, entry.tid()), CODEC.encode((SweepRecord) entry.record()));
        open.writtenTids.add(entry.tid());
      }
      open.unwritten.clear();
    }
  }

  private Open change(SweepRecord record) {
    Open open = sweeps.computeIfAbsent(record.sweep(), _ -> new Open());
    switch (record) {
      case SweepRecord.Condemn condemn -> open.ids.addAll(condemn.ids());
      case SweepRecord.Spare spare -> open.ids.removeAll(spare.ids());
      default -> throw new IllegalArgumentException(record + " does not change a set");
    }
    return open;
  }
}
