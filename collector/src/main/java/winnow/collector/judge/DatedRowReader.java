package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.JudgeRecord;
import winnow.replica.Replica;

/**
 * Reads the rows of one reply to a pass, in a fiber. A row gets only a few of its changes unless
 * more are asked for. A hub gets none, since most are read only for their rank and support.
 */
final class DatedRowReader {
  /** How many rows are sent ahead for each chain. */
  private static final int ROWS_AHEAD = 256;

  private final Replica replica;
  private final Index index;
  private final Reading reading;
  private final long after;
  private final long through;
  private final int fewChanges;
  private final Long2ObjectMap<Row> known;
  private final IdSet unread = new IdSet();
  private final IdSet leaves = new IdSet();
  private int leavesRead;
  private long room;

  /**
   * @param known rows that the same request has read already
   * @param mostWeight bounds the rows that {@link #read} returns, in all its calls together
   */
  DatedRowReader(
      Replica replica,
      Index index,
      Viewpoint view,
      long after,
      Long2ObjectMap<Row> known,
      long mostWeight) {
    room = mostWeight;
    this.replica = replica;
    this.index = index;
    this.after = after;
    this.known = known;
    reading = new Reading(replica, index, view);
    through = view.lens().asOf();
    fewChanges = index.limits().inlineLinks() / 2;
  }

  /** It leaves out those that have been purged, leaves, and those for which it has no room. */
  List<DatedRow> read(IdSet ids) {
    List<DatedRow> rows = new ArrayList<>();
    reading.expecting(ids);
    ids.forEach(
        id -> {
          int before = rows.size();
          if (room <= 0) {
            unread.add(id);
          } else {
            add(id, -1, rows);
            room -= rows.size() > before ? rows.getLast().weight() : 0;
          }
        });
    JudgeService.requireUnjudged(index, after);
    return rows;
  }

  /** The rows, with all that it has left out as leaves or for lack of room. */
  JudgeCalls.DatedRows reply(List<DatedRow> rows) {
    return new JudgeCalls.DatedRows(rows, leaves, unread);
  }

  /** Rows that the pass holds already, with up to so many of their changes. */
  List<DatedRow> extended(IdSet ids, int mostChanges) {
    List<DatedRow> rows = new ArrayList<>();
    reading.expecting(ids);
    ids.forEach(id -> add(id, mostChanges, rows));
    JudgeService.requireUnjudged(index, after);
    return rows;
  }

  /** The next rows below some of those that it has read, as far as they are in this partition. */
  List<DatedRow> below(IdSet tops, List<DatedRow> read) {
    List<DatedRow> all = new ArrayList<>();
    IdSet seen = tops.copy();
    for (DatedRow top : tops.isEmpty() ? List.<DatedRow>of() : read) {
      List<DatedRow> chain = new ArrayList<>(tops.contains(top.id()) ? List.of(top) : List.of());
      int most = leavesRead + ROWS_AHEAD;
      for (int at = 0; at < chain.size() && chain.size() + leavesRead < most; at++) {
        for (long id : chain.get(at).referents().ids()) {
          boolean isLocal = Ids.partition(id, replica.partitions()) == replica.partition();
          if (isLocal && id != Ids.ROOT && seen.add(id)) {
            add(id, -1, chain);
          }
        }
      }
      all.addAll(chain.subList(Math.min(1, chain.size()), chain.size()));
    }
    JudgeService.requireUnjudged(index, after);
    return all;
  }

  /** {@code mostChanges} is negative unless more than a few are asked for. */
  private void add(long id, int mostChanges, List<DatedRow> rows) {
    Row row = known.containsKey(id) ? known.get(id) : reading.stored(id);
    // A row that is missing without having been purged raises the alarm.
    if (row == null && reading.living(id) == null) {
      return;
    }
    if (row != null && row.used() > after && mostChanges < 0 && !row.referrers().isWhole()) {
      JudgeCalls.Side unknown = new Changes().of(row.referrers(), LongArrays.EMPTY_ARRAY);
      rows.add(row(row, after, unknown, unknown));
      return;
    }
    if (row == null || row.used() > after) {
      row = reading.again(id, after);
    }
    DatedRow dated = row == null ? null : dated(row, mostChanges);
    if (dated != null && mostChanges < 0 && isLeaf(dated)) {
      leaves.add(id);
      room -= ++leavesRead % JudgeCalls.DatedRows.LEAVES_AS_A_ROW == 0 ? 1 : 0;
    } else if (dated != null) {
      rows.add(dated);
    }
  }

  private boolean isLeaf(DatedRow row) {
    boolean isStill = row.knownThrough() >= through && row.changes() == 0;
    return isStill
        && !row.marked()
        && row.rank().major() <= after
        && row.referrers().isOnly(row.support())
        && (row.referents().isEmpty() || row.referents().isOnly(row.support()))
        && !isPinned(row.id());
  }

  private boolean isPinned(long id) {
    List<JudgeRecord.Pin> pins = index.marks().judged().pins();
    return !pins.isEmpty() && pins.stream().anyMatch(pin -> pin.id() == id);
  }

  /** If the row was used after the verdict, it must have just been read. */
  private DatedRow dated(Row stored, int mostChanges) {
    JudgeService.requireUnjudged(index, after);
    Changes in = new Changes();
    Changes out = new Changes();
    long last =
        index
            .past()
            .forEachChange(
                stored,
                after,
                through,
                Math.max(fewChanges, mostChanges),
                (tid, ofReferrers, other, added) ->
                    (ofReferrers ? in : out).add(other, 2 * (tid - after) + (added ? 0 : 1)));
    Row row = stored.used() > last ? new PastLinks(index, stored, last, false).row() : stored;
    long[] ifWide = row.referrers().isWhole() ? LongArrays.EMPTY_ARRAY : held(row.hints());
    return row(
        row, last, in.of(row.referrers(), ifWide), out.of(row.referents(), LongArrays.EMPTY_ARRAY));
  }

  private DatedRow row(Row row, long knownThrough, JudgeCalls.Side in, JudgeCalls.Side out) {
    Hints hints = row.hints();
    boolean isMarked = !index.marks().of(row).isNone();
    return new DatedRow(
        row.id(), row.rank(), hints.support(), hints.likely(), isMarked, knownThrough, in, out);
  }

  private static long[] held(Hints hints) {
    return LongStream.of(hints.holds() ? hints.support() : Hints.ABSENT, hints.likely())
        .filter(id -> id != Hints.ABSENT)
        .sorted()
        .distinct()
        .toArray();
  }

  private static final class Changes {
    private final LongArrayList others = new LongArrayList();
    private final LongArrayList times = new LongArrayList();

    void add(long other, long time) {
      others.add(other);
      times.add(time);
    }

    JudgeCalls.Side of(Links links, long[] ifWide) {
      return new JudgeCalls.Side(
          links.isWhole() ? links.inline() : ifWide,
          links.isWhole(),
          others.toLongArray(),
          times.toLongArray());
    }
  }
}
