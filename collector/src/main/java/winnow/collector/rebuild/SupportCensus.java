package winnow.collector.rebuild;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.judge.Judge;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.rebuild.hints.HintCalls;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.message.Heartbeat;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

/**
 * Makes sure that a copy of a built index has its supports, and asks the {@link SupportMender} for
 * any that it lacks, however that came about. The status shows the copy until it is sure.
 *
 * <p>It reads the rows once, and waits at each that lacks one. An object without a mark never loses
 * its support, so a row of its own records that the copy is done. A peer's copy brings that along.
 */
final class SupportCensus {
  private static final byte[] KEY = Keys.of('k', 3);
  private static final long CHECK_MS = 500;
  private static final long ASK_MS = 5_000;

  /**
   * A move can hide a subtree from one flood, so it asks again. But a queue that is in use has more
   * to find for every flood, so it asks only until it has walked so many to their end.
   */
  private static final int MOST_FLOODS = 3;

  private final Replica replica;
  private final Index index;
  private final Gauge lacking;
  private boolean isDone;
  private int floods;

  /** Whether it waits at a row. */
  private boolean isWaiting;

  SupportCensus(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    lacking = new Gauge(replica.counters(), Heartbeat.COPIES_WITHOUT_SUPPORTS);
    isDone = index.marks().builtAt() == 0 || replica.rows().get(KEY) != null;
    lacking.show(isDone ? 0 : 1);
    replica.whenStopped(() -> lacking.show(0));
    replica.loop().spawn(this::run);
  }

  /** Whether the row is a living one that a build has left without a support. */
  static boolean lacksSupport(Row row, Index index) {
    return row.hints().support() == Hints.ABSENT
        && row.rank().equals(Rank.OLD)
        && row.id() != Ids.ROOT
        && index.marks().of(row).isNone();
  }

  /**
   * Whether a row lacked its support when it last looked. That row may have one by now, as the head
   * of a queue soon has, but that says nothing of the rows behind it.
   */
  boolean isLacking() {
    return !isDone && isWaiting;
  }

  /** The copy was a walker of a flood that has ended. */
  void note(HintCalls.Outcome outcome) {
    floods += outcome == HintCalls.Outcome.WALKED ? 1 : 0;
    if (outcome == HintCalls.Outcome.FINAL || floods >= MOST_FLOODS) {
      finish();
    }
  }

  /** The copy needs no further flood. */
  void finish() {
    if (!isDone) {
      isDone = true;
      replica.rows().put(KEY, new byte[] {1});
    }
    lacking.show(0);
  }

  private void run() {
    for (long from = 0; from >= 0 && !isDone; ) {
      try {
        if (index.marks().awaitsOldGarbage()) {
          replica.loop().sleep(CHECK_MS);
        } else {
          from = checkFrom(from);
        }
      } catch (Unavailable e) {
        replica.loop().sleep(ASK_MS);
      }
    }
    finish();
  }

  /** Returns where to go on, which is negative after the last row. */
  private long checkFrom(long first) {
    var view = new Viewpoint(0, 0, true, replica.time().clockMs());
    Reading reading = new Reading(replica, index, view, HintWalker.ROWS_READ);
    RowsAhead ahead = index.ahead().overAll();
    long from = first;
    while (from >= 0 && !isDone) {
      LongArrayList ids = new LongArrayList();
      ahead.reach(from);
      from = index.idsOfBlock(from, ids::add);
      for (long id : ids.toLongArray()) {
        if (lacks(reading.stored(id))) {
          await(id);
        }
      }
    }
    return from;
  }

  private void await(long id) {
    isWaiting = true;
    var request = new HintCalls.WantSupports(Judge.partition(replica.partitions()));
    for (long waitedMs = 0; !isDone && lacks(index.row(id)); waitedMs += CHECK_MS) {
      if (waitedMs % ASK_MS == 0) {
        replica
            .network()
            .canvass(
                HintFlood.up(replica.cluster().topology(), request.partition()), request, CHECK_MS);
      }
      replica.loop().sleep(CHECK_MS);
    }
    isWaiting = false;
  }

  private boolean lacks(@Nullable Row row) {
    return row != null && lacksSupport(row, index) && !replica.reclaimed().contains(row.id());
  }
}
