package winnow.collector.bootstrap;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import winnow.collector.index.Index;
import winnow.collector.index.Limits;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/**
 * An index copy's part in a {@link HintFlood}. It reads each level in the order of ids. It keeps a
 * bounded share of a level, so the widest levels of a huge graph get no supports.
 */
public final class HintSetter {
  private static final Retries RETRIES = new Retries(2, _ -> 15_000, _ -> 500);
  private static final long STEP_MS = 4_000;
  private static final long FORGET_MS = 60_000;

  /** Each id was reached from the parent beside it, and belongs to this level. */
  record Reach(int partition, int level, long[] ids, long[] parents)
      implements Request<Request.Done> {}

  /**
   * Asks for the name of the walker's memory. One that forgot what it visited could close a cycle.
   */
  record Enlist(int partition) implements Request<Enlisted> {}

  record Enlisted(long memory) {}

  /**
   * Walks some of a level.
   *
   * @param level or its complement, for the objects that were put off there
   * @param nextLevel the level of their referents
   * @param walkers for each partition, the copy that walks it
   * @param siblings this partition's other copies
   */
  record Step(
      int partition,
      long marker,
      long memory,
      int level,
      int nextLevel,
      List<String> walkers,
      List<String> siblings)
      implements Request<Stepped> {}

  record Stepped(int ids, long[] reachedPartitions, boolean putOff, boolean more) {}

  /** The hints that the walking copy has changed, ascending by id. */
  record SetHints(int partition, long marker, long[] ids, long[] parents)
      implements Request<Request.Done> {}

  private static final class Pairs {
    final LongArrayList ids = new LongArrayList();
    final LongArrayList parents = new LongArrayList();
    int taken;

    void add(long id, long parent) {
      ids.add(id);
      parents.add(parent);
    }
  }

  private final Replica replica;
  private final Index index;
  private final Limits.Hinting limits;
  private final Int2ObjectSortedMap<Pairs> levels = new Int2ObjectAVLTreeMap<>();
  private IdSet visited = new IdSet();
  private long memory;
  private int putOffIds;
  private Loop.Timer forgetting = () -> {};

  /** Serves for as long as the copy lives. */
  public static void serve(Replica replica, Index index) {
    HintSetter setter = new HintSetter(replica, index);
    replica.network().serve(Enlist.class, replica.partition(), setter::enlist);
    replica.network().serve(Reach.class, replica.partition(), setter::reach);
    replica.network().serve(Step.class, replica.partition(), setter::step);
    replica.network().serve(SetHints.class, replica.partition(), setter::setHints);
  }

  private HintSetter(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    limits = index.limits().storage().hinting();
  }

  /** In a fiber. */
  static <R> R ask(Network network, String address, Request<R> request) {
    return RETRIES.ask(network, address, request);
  }

  private Enlisted enlist(Enlist request) {
    keepForAWhile();
    memory = memory != 0 ? memory : replica.loop().random().nextLong(1, Long.MAX_VALUE);
    return new Enlisted(memory);
  }

  private Request.Done reach(Reach request) {
    keepForAWhile();
    Pairs level = levels.computeIfAbsent(request.level(), (int _) -> new Pairs());
    int kept = Math.min(request.ids().length, limits.levelIds() - level.ids.size());
    level.ids.addElements(level.ids.size(), request.ids(), 0, kept);
    level.parents.addElements(level.parents.size(), request.parents(), 0, kept);
    return new Request.Done();
  }

  private Stepped step(Step request) {
    keepForAWhile();
    Reading reading = reading(request.marker());
    if (request.memory() != memory) {
      throw new Unavailable("partition " + replica.partition() + " has forgotten the flood");
    }
    Pairs level = levels.getOrDefault(request.level(), new Pairs());
    if (level.taken == 0) {
      LongArrays.radixSort(level.ids.elements(), level.parents.elements(), 0, level.ids.size());
    }
    Walk walk = new Walk(request, reading);
    long endMs = replica.loop().millis() + STEP_MS;
    long visitedBefore = visited.size();
    for (int ids = 0; level.taken < level.ids.size() && ids < limits.stepIds(); ids++) {
      int next = level.taken++;
      walk.visit(level.ids.getLong(next), level.parents.getLong(next));
      if (ids % index.limits().paging().clockRows() == 0 && replica.loop().millis() > endMs) {
        break;
      }
    }
    walk.send();
    boolean more = level.taken < level.ids.size();
    if (!more && levels.remove(request.level()) != null && request.level() < 0) {
      putOffIds -= level.ids.size();
    }
    return new Stepped(
        (int) (visited.size() - visitedBefore),
        walk.reached.toArray(),
        levels.containsKey(~request.level()),
        more);
  }

  private Request.Done setHints(SetHints request) {
    Reading reading = reading(request.marker());
    for (int i = 0; i < request.ids().length; i++) {
      if (reading.findIfAnalysed(request.ids()[i]) != null) {
        index.noteParent(request.ids()[i], request.parents()[i], request.marker());
      }
    }
    return new Request.Done();
  }

  private Reading reading(long marker) {
    var view = new Viewpoint(marker, 0, true, replica.time().clockMs());
    return new Reading(replica, index, view, "hint_rows_read");
  }

  private void keepForAWhile() {
    forgetting.cancel();
    forgetting =
        replica
            .loop()
            .after(
                FORGET_MS,
                () -> {
                  levels.clear();
                  memory = 0;
                  putOffIds = 0;
                  visited = new IdSet();
                });
  }

  /** One step, with what it has yet to send. */
  private final class Walk {
    final IdSet reached = new IdSet();
    private final Step step;
    private final Reading reading;
    private final Int2ObjectSortedMap<Pairs> below = new Int2ObjectAVLTreeMap<>();
    private Pairs changed = new Pairs();
    private int unsent;

    Walk(Step step, Reading reading) {
      this.step = step;
      this.reading = reading;
    }

    void visit(long id, long parent) {
      Row row = visited.contains(id) ? null : reading.findIfAnalysed(id);
      if (row == null || step.memory() != memory) {
        return;
      }
      if (step.level() >= 0 && putOffIds < limits.levelIds() && mayHaveBetter(row, parent)) {
        levels.computeIfAbsent(~step.level(), (int _) -> new Pairs()).add(id, parent);
        putOffIds++;
      } else if (visited.add(id)) {
        if (!row.isSupported() || row.lead() != parent) {
          index.noteParent(id, parent, step.marker());
          changed.add(id, parent);
        }
        reading.referents(
            row,
            referent -> {
              if (referent != parent) {
                pass(referent, id);
              }
            });
      }
    }

    private static boolean mayHaveBetter(Row row, long parent) {
      return !refersTo(row, parent)
          && Arrays.stream(row.referrers().inline()).anyMatch(other -> refersTo(row, other));
    }

    private static boolean refersTo(Row row, long id) {
      return Arrays.binarySearch(row.referents().inline(), id) >= 0;
    }

    private void pass(long id, long parent) {
      int partition = Ids.partition(id, replica.partitions());
      below.computeIfAbsent(partition, (int _) -> new Pairs()).add(id, parent);
      if (++unsent >= limits.stepIds()) {
        send();
      }
    }

    void send() {
      Network network = replica.network();
      Fanout fanout = new Fanout(replica.loop(), network, index.limits().sweeping().buildCalls());
      fanout.forEach(
          List.copyOf(below.keySet()),
          (Integer partition) -> {
            Pairs pairs = below.remove(partition.intValue());
            reached.add(partition);
            ask(
                network,
                step.walkers().get(partition),
                new Reach(
                    partition,
                    step.nextLevel(),
                    pairs.ids.toLongArray(),
                    pairs.parents.toLongArray()));
          });
      if (!changed.ids.isEmpty()) {
        var hints =
            new SetHints(
                replica.partition(),
                step.marker(),
                changed.ids.toLongArray(),
                changed.parents.toLongArray());
        fanout.forAllAtOnce(step.siblings(), sibling -> ask(network, sibling, hints));
      }
      changed = new Pairs();
      unsent = 0;
    }
  }
}
