package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import winnow.collector.reading.Viewpoint;
import winnow.model.Ids;
import winnow.replica.Replica;

/** The commits of one batch, with the objects to look at for each. */
final class Agenda {
  /** Ids are handed out in order, so however many partitions there are, about so many are busy. */
  private static final int BUSY_PARTITIONS = 8;

  /** If all are busy after all, they list at most so many times the events of a batch. */
  private static final int MOST_OVERBOOKING = 32;

  private final NavigableMap<Long, LongSet> objects = new TreeMap<>();
  private final Long2LongRBTreeMap created = new Long2LongRBTreeMap();
  private long through;
  private long large;

  /** Some partition's epoch may end here, so that no row can be read as of a later commit. */
  private long readable = Long.MAX_VALUE;

  private boolean orphansInUse;

  private Agenda(long through) {
    this.through = through;
  }

  /**
   * In a fiber: asks the partitions what there is to look at.
   *
   * @param share the rows that one commit may take
   * @param mostWeight of all the rows that come along
   * @param keep gets those rows
   */
  static Agenda list(
      RowSource source,
      boolean everyDrop,
      int share,
      long mostWeight,
      Consumer<JudgeCalls.DatedRows> keep) {
    Replica replica = source.replica();
    Viewpoint view = source.view();
    long after = source.after();
    int[] partitions = partitionsToAsk(replica, after, view.lens().asOf());
    int busy =
        Math.max(
            Math.min(replica.partitions(), BUSY_PARTITIONS), partitions.length / MOST_OVERBOOKING);
    int enough = Math.ceilDiv(source.limits().sweeping().judgedEvents(), busy);
    // A commit's objects may fill a block of ids, but a partition has few of its blocks.
    int mostOfOne = Math.min(share, (1 << Ids.BLOCK_BITS) + share / replica.partitions());
    List<JudgeCalls.GetEvents> requests = new ArrayList<>();
    for (int to : partitions) {
      requests.add(
          new JudgeCalls.GetEvents(
              to, view, after, enough, mostOfOne, everyDrop, mostWeight / partitions.length));
    }
    Agenda agenda = new Agenda(view.lens().asOf());
    List<JudgeCalls.Events> replies = source.ask(requests);
    replies.forEach(agenda::noteEnd);
    for (JudgeCalls.Events events : replies) {
      agenda.add(events);
      keep.accept(events.rows());
    }
    return agenda;
  }

  private static int[] partitionsToAsk(Replica replica, long after, long through) {
    boolean few = replica.partitions() <= replica.tuning(JudgeTuning.STANDARD).askAllUpTo();
    Optional<int[]> written = few ? Optional.empty() : replica.partitionsWritten(after, through);
    return written.orElseGet(() -> IntStream.range(0, replica.partitions()).toArray());
  }

  /** The batch's last TID. */
  long through() {
    return through;
  }

  /** The commit just after the batch if that must be judged by itself, or 0. */
  long large() {
    return large == through + 1 && large <= readable ? large : 0;
  }

  NavigableMap<Long, LongSet> commitsThrough(long tid) {
    return objects.headMap(tid, true);
  }

  boolean orphansInUse() {
    return orphansInUse;
  }

  private void noteEnd(JudgeCalls.Events events) {
    readable = Math.min(readable, Math.max(events.through(), events.large()));
    orphansInUse |= events.orphansInUse();
    endAt(events.through());
    if (events.large() != 0) {
      endBeforeLarge(events.large());
    }
  }

  private void add(JudgeCalls.Events events) {
    for (int i = 0; i < events.tids().length && events.tids()[i] <= through; i++) {
      lookAt(events.tids()[i], events.ids()[i]);
    }
    for (int i = 0; i < events.creators().length && events.creators()[i] <= through; i++) {
      created.addTo(events.creators()[i], events.created()[i]);
    }
  }

  void lookAt(long tid, long id) {
    objects.computeIfAbsent(tid, _ -> new LongLinkedOpenHashSet(1)).add(id);
  }

  void endAt(long tid) {
    through = Math.min(through, tid);
  }

  void endBeforeLarge(long tid) {
    if (tid <= through + 1) {
      through = tid - 1;
      large = tid;
    }
  }

  long createdBy(long tid) {
    return created.get(tid);
  }

  /**
   * How many objects the commits through a TID created, of those that it has not counted before.
   */
  long takeCreatedThrough(long tid) {
    long sum = 0;
    while (!created.isEmpty() && created.firstLongKey() <= tid) {
      sum += created.remove(created.firstLongKey());
    }
    return sum;
  }
}
