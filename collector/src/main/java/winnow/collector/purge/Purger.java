package winnow.collector.purge;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.dead.DeadRows;
import winnow.collector.reading.CallRepeater;
import winnow.collector.reading.FailureLog;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Records;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.ReleasedPairs;
import winnow.replica.Replica;

/**
 * Releases the references of this partition's dead objects, while this copy leads it.
 *
 * <p>Only references to survivors go through the log: a dead referent's row is about to go anyway.
 * The last record of a round tells every copy that the rows may go. Until then they stay, so a
 * round that is cut short is simply made again, by this copy or the next.
 */
public final class Purger {
  /** References held at once, as a multiple of a batch. */
  private static final int REFERENCES_A_ROW = 4;

  /** Leaves most of the promised ten minutes for the sweeps of what is released. */
  private static final long DEADLINE_MS = 180_000;

  /** The same for a round of small sets, which must not wait for sweeps that are always behind. */
  private static final long SMALL_DEADLINE_MS = 10_000;

  /** About as many releases as three copies apply in one slice, when their blocks are cold. */
  private static final int RELEASES_A_SLICE = 32;

  /** About as many as they park in one slice. */
  private static final int PARKED_A_SLICE = 1_024;

  /** A survivor that loses more referrers takes less room with a set of its own. */
  private static final int MOST_AS_PAIRS = 4;

  /** Few referents are at most two for each row, and one part in so many of a batch. */
  private static final int UNASKED_PART = 64;

  private final Replica replica;
  private final Index index;
  private final SurvivorRelay lookups;
  private final FailureLog failures;
  private final BooleanSupplier sweepsAreBehind;
  private final int batchSize;

  public Purger(
      Replica replica,
      Index index,
      IndexClient copies,
      CollectorTuning limits,
      BooleanSupplier sweepsAreBehind) {
    this.sweepsAreBehind = sweepsAreBehind;
    this.replica = replica;
    this.index = index;
    failures = copies.failures();
    batchSize = limits.purgeIds();
    lookups = new SurvivorRelay(replica, copies, limits);

    replica.loop().repeat(2 * Records.gatherMs(replica), failures.watching(this::purge));
  }

  /** The log's clock when the first window ended of an object with unreleased references. */
  public long settledMs() {
    long nowMs = replica.time().clockMs();
    return LongStream.concat(
            index.dead().batches().stream().mapToLong(this::dueMs),
            replica.reclaimed().unfolded().stream()
                .mapToLong(set -> index.dueTimes().dueMs(set.due(), nowMs)))
        .reduce(index.dueTimes().dueMs(index.dead().lowestDueOfTheRest(), nowMs), Math::min);
  }

  private boolean isSmall(DeadRows.Batch batch) {
    return batch.size() <= index.limits().sweepCandidates();
  }

  /** The judge still counts the rows of a set that has overtaken it. */
  private boolean isReady(DeadRows.Batch batch) {
    long judged = index.marks().judged().through();
    return batch.horizon() <= judged;
  }

  private long dueMs(DeadRows.Batch batch) {
    return index.dueTimes().dueMs(batch.due(), batch.clockMs());
  }

  private void purge() {
    for (boolean more = true; more && replica.leads(); ) {
      List<DeadRows.Batch> ready = index.dead().batches().stream().filter(this::isReady).toList();
      if (ready.isEmpty() || mayWait(ready)) {
        return;
      }
      List<DeadRows.Batch> batches = nextRound(ready);
      more = !index.dead().holdsAll();
      more |= new Round(batches).run(restOfFirstSet(ready, batches)) < ready.size();
    }
  }

  /** Few rows wait for more, since most of a small round's cost is fixed. */
  private boolean mayWait(List<DeadRows.Batch> ready) {
    long waitMs = (Records.sweepPauseMs(replica) - Records.gatherMs(replica)) / 2;
    return index.dead().holdsAll()
        && ready.stream().mapToLong(DeadRows.Batch::size).sum() <= index.limits().sweepCandidates()
        && waitMs > 0
        && replica.time().clockMs() - ready.getFirst().clockMs() < waitMs;
  }

  /** The oldest batch, and small ones from behind it, which a large sweep must not hold up. */
  private List<DeadRows.Batch> nextRound(List<DeadRows.Batch> ready) {
    List<DeadRows.Batch> chosen = new ArrayList<>(List.of(ready.getFirst()));
    int small = 0;
    for (DeadRows.Batch batch : ready.subList(1, ready.size())) {
      if (small + batch.size() < batchSize) {
        chosen.add(batch);
        small += batch.size();
      }
    }
    return chosen;
  }

  private static List<DeadRows.Batch> restOfFirstSet(
      List<DeadRows.Batch> ready, List<DeadRows.Batch> chosen) {
    Set<DeadRows.Batch> taken = Set.copyOf(chosen);
    return ready.stream()
        .takeWhile(batch -> batch.executedAt() == ready.getFirst().executedAt())
        .filter(batch -> !taken.contains(batch))
        .toList();
  }

  private final class Round {
    private final List<DeadRows.Batch> batches;
    private final long due;
    private final Viewpoint view;
    private final CallRepeater repeater = new CallRepeater(replica, failures, () -> true, 0);
    private final LongArrayList referrers = new LongArrayList();
    private final LongArrayList referents = new LongArrayList();
    private long collected;

    Round(List<DeadRows.Batch> batches) {
      this.batches = batches;
      long executedAt = batches.getLast().executedAt();
      due = batches.stream().mapToLong(DeadRows.Batch::due).min().orElseThrow();
      long deadlineMs = isSmall(batches.getFirst()) ? SMALL_DEADLINE_MS : DEADLINE_MS;
      view = new Viewpoint(executedAt, 0, true, dueMs(batches.getFirst()) + deadlineMs);
    }

    /**
     * Each round asks the partitions of its referents, which for a large set are all. So it goes on
     * through the set's further batches while it has room. Returns how many batches it released.
     */
    int run(List<DeadRows.Batch> further) {
      Reading reading = new Reading(replica, index, view, "purge_rows_read").pacedBy(this::pace);
      // It takes on no further batch after this, since newer small ones may be waiting.
      long endMs = replica.loop().millis() + Records.gatherMs(replica) * 5 / 2;
      LongArrayList names = new LongArrayList();
      for (DeadRows.Batch batch : Iterables.concat(batches, further)) {
        if (names.size() >= batches.size() && (isNearlyFull() || replica.loop().millis() > endMs)) {
          break;
        }
        IdSet dead = index.dead().ids(batch.name());
        reading.expecting(dead);
        dead.forEach(id -> collect(reading, id));
        names.add(batch.name());
      }
      Records.awaitApplied(replica, release(names.toLongArray()), failures);
      return names.size();
    }

    private boolean isNearlyFull() {
      return collected >= (REFERENCES_A_ROW - 1L) * batchSize;
    }

    /**
     * Copies apply releases with the log, outside their budgets. Each node releases about as much
     * as it receives, so charging the sender comes to the same. The sweeps of what is released
     * share a queue with ordinary orphans, so until its deadline a large release waits for them.
     */
    private void payFor(long slices) {
      for (long slice = 0; slice < slices; slice++) {
        while (overdueMs() < 0 && sweepsAreBehind.getAsBoolean()) {
          replica.loop().sleep(Records.gatherMs(replica));
        }
        pace();
      }
    }

    private void pace() {
      if (isSmall(batches.getFirst())) {
        replica.pace(overdueMs());
      } else {
        replica.paceIdlyUnlessLate(overdueMs());
      }
    }

    private long overdueMs() {
      return replica.time().clockMs() - view.dueMs();
    }

    private void collect(Reading reading, long id) {
      Row row = reading.stored(id);
      if (row != null) {
        // By the safety rule, every referrer of a reclaimed object is reclaimed.
        long[] dead = row.referrers().inline();
        reading.referents(
            row,
            referent -> {
              if (Arrays.binarySearch(dead, referent) < 0) {
                collect(id, referent);
              }
            });
      }
    }

    private void collect(long referrer, long referent) {
      boolean local = Ids.partition(referent, replica.partitions()) == replica.partition();
      if (!local || !replica.reclaimed().contains(referent)) {
        referrers.add(referrer);
        referents.add(referent);
        collected++;
        if (referents.size() >= REFERENCES_A_ROW * batchSize) {
          release(new long[0]);
        }
      }
    }

    /** Puts the collected references in the log, and returns a TID that covers them. */
    private long release(long[] purged) {
      long[] targets = referents.toLongArray();
      long[] sources = referrers.toLongArray();
      referrers.clear();
      referents.clear();
      LongArrays.radixSort(targets, sources);
      SurvivorLookup.Survivors survivors = survivorsAmong(IdSet.of(targets));
      IdSet rest = survivors.ids().copy();
      long count = rest.size();
      long slices = survivors.rowsToRead() / RELEASES_A_SLICE + count / PARKED_A_SLICE;
      replica.counters().get("survivors_released").add(count);
      long tid = 0;
      do {
        long[] some = rest.take(index.limits().paging().recordIds()).toArray();
        long[] finished = rest.isEmpty() ? purged : new long[0];
        if (some.length > 0 || finished.length > 0) {
          CollectorRecord.Release record = recordOf(some, targets, sources, finished);
          payFor(slices * some.length / Math.max(1, count));
          tid = repeater.call(() -> replica.cluster().submit(record));
        }
      } while (!rest.isEmpty());
      return tid;
    }

    /**
     * A release does no harm to a referent that is reclaimed too. So for a few it asks nobody,
     * which costs no more, and waits for no busy partition.
     */
    private SurvivorLookup.Survivors survivorsAmong(IdSet targets) {
      long rows = batches.stream().mapToLong(DeadRows.Batch::size).sum();
      return targets.size() <= Math.min(2 * rows, batchSize / UNASKED_PART)
          ? new SurvivorLookup.Survivors(targets, targets.size())
          : repeater.call(() -> lookups.among(targets, due, view.inBackground(false)));
    }

    /** The references go from {@code from} to {@code to}, and are sorted by the latter. */
    private CollectorRecord.Release recordOf(
        long[] survivors, long[] to, long[] from, long[] purged) {

      List<CollectorRecord.Released> many = new ArrayList<>();
      ReleasedPairs.Builder few = new ReleasedPairs.Builder();
      int end = 0;
      for (long survivor : survivors) {
        while (to[end] < survivor) {
          end++;
        }
        int first = end;
        while (end < to.length && to[end] == survivor) {
          end++;
        }
        if (end - first > MOST_AS_PAIRS) {
          many.add(
              new CollectorRecord.Released(
                  survivor, IdSet.of(Arrays.copyOfRange(from, first, end))));
        } else {
          Arrays.stream(from, first, end).forEach(referrer -> few.add(survivor, referrer));
        }
      }
      return new CollectorRecord.Release(List.copyOf(many), purged, due, few.build());
    }
  }
}
