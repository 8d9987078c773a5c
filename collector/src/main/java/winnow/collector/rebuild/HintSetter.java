package winnow.collector.rebuild;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.sort.PairSort;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * An index copy's part in a {@link HintFlood}. It reads each level in the order of ids, and as of
 * the build's base, which is where the judge starts. It keeps a bounded share of a level, so the
 * widest levels of a huge graph get no supports.
 *
 * <p>Most objects are leaves that have their support already. One scan finds them beforehand, and
 * they take no room in a level. Each level touches nearly every block, so the supports of many
 * levels are written together.
 */
public final class HintSetter {
  private static final long FORGET_CHECK_MS = 5_000;

  /** Each level waits for a call to every partition, and each of those calls is small. */
  private static final int SMALL_CALLS_AS_ONE = 8;

  private static final Stepped NO_LEVEL = new Stepped(0, new long[0], false);

  /** Each id was reached from the parent beside it, and belongs to this level. */
  @RequestId(value = 0x10080d321978eba0L, cost = Cost.PACED)
  record Reach(int partition, long marker, int level, long[] ids, long[] parents)
      implements Request<Request.Done> {}

  /**
   * Asks for the name of the walker's memory. One that forgot what it visited could close a cycle.
   *
   * @param walkers for each partition, the copy that walks it
   */
  @RequestId(value = 0xe39b6e3758e9e349L, cost = Cost.PACED)
  record Enlist(int partition, List<String> walkers) implements Request<Enlisted> {}

  record Enlisted(long memory) {}

  /** What a walker does, in this order. */
  enum Task {
    FIND_LEAVES,
    WALK_A_LEVEL,
    WRITE_SUPPORTS
  }

  /**
   * Has a task done. It is repeated until it has a result.
   *
   * @param number rises with each step
   * @param level or its complement, for the objects that were put off there
   * @param nextLevel the level of their referents
   * @param siblings this partition's other copies
   */
  @RequestId(value = 0x3ed8cdf5b9ec9e83L, cost = Cost.PACED)
  record Step(
      int partition,
      long marker,
      long memory,
      long number,
      Task task,
      int level,
      int nextLevel,
      List<String> siblings)
      implements Request<Stepping> {}

  record Stepping(List<Stepped> result) {}

  record Stepped(long ids, long[] reachedPartitions, boolean putOff) {}

  /** The hints that the walking copy has changed, ascending by id. */
  @RequestId(value = 0x7469387f550f081fL, cost = Cost.PACED)
  record SetHints(int partition, long marker, long number, long[] ids, long[] parents)
      implements Request<RefillCalls.Progress> {}

  private static final class Pairs {
    final LongArrayList ids = new LongArrayList();
    final LongArrayList parents = new LongArrayList();

    void add(long id, long parent) {
      ids.add(id);
      parents.add(parent);
    }

    void sort() {
      PairSort.sort(ids.elements(), parents.elements(), ids.size());
    }
  }

  private final Replica replica;
  private final Index index;
  private final CollectorTuning.Hinting limits;
  private final Int2ObjectSortedMap<Pairs> levels = new Int2ObjectAVLTreeMap<>();
  private final Fanout fanout;
  private final DeduplicatedWork<Stepped> steps;
  private final DeduplicatedWork<Boolean> batches;

  /** They have failed to answer, and go without the rest of their supports. */
  private final Set<String> lostSiblings = new HashSet<>();

  private IdSet visited = new IdSet();
  private Pairs unwritten = new Pairs();
  private List<String> walkers = List.of();
  private long memory;
  private int putOffIds;
  private long batchesSent;

  /** Serves for as long as the copy lives. */
  public static void serve(Replica replica, Index index) {
    HintSetter setter = new HintSetter(replica, index);
    replica.network().serve(Enlist.class, replica.partition(), setter::enlist);
    replica.network().serve(Reach.class, replica.partition(), setter::reach);
    replica.network().serve(Step.class, replica.partition(), setter::step);
    replica.network().serve(SetHints.class, replica.partition(), setter::setHints);
    replica.loop().repeat(FORGET_CHECK_MS, setter::forgetOnceJudged);
  }

  private HintSetter(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    limits = index.limits().storage().hinting();
    int calls = index.limits().sweeping().buildCalls();
    fanout = new Fanout(replica.loop(), replica.network(), SMALL_CALLS_AS_ONE * calls);
    steps = new DeduplicatedWork<>(replica.loop());
    batches = new DeduplicatedWork<>(replica.loop());
  }

  private Enlisted enlist(Enlist request) {
    walkers = request.walkers();
    memory = memory != 0 ? memory : replica.loop().random().nextLong(1, Long.MAX_VALUE);
    return new Enlisted(memory);
  }

  private Request.Done reach(Reach request) {
    requireBuild(request.marker());
    Pairs level = levels.computeIfAbsent(request.level(), (int _) -> new Pairs());
    for (int i = 0; i < request.ids().length && level.ids.size() < limits.levelIds(); i++) {
      if (!visited.contains(request.ids()[i])) {
        level.add(request.ids()[i], request.parents()[i]);
      }
    }
    return new Request.Done();
  }

  private Stepping step(Step request) {
    requireBuild(request.marker());
    if (request.memory() != memory) {
      throw new Unavailable("partition " + replica.partition() + " has forgotten the flood");
    }
    return new Stepping(steps.attend(request.number(), () -> perform(request)));
  }

  private Stepped perform(Step step) {
    return switch (step.task()) {
      case FIND_LEAVES -> findLeaves(step);
      case WALK_A_LEVEL -> walkLevel(step);
      case WRITE_SUPPORTS -> writeSupports(step);
    };
  }

  private Stepped findLeaves(Step step) {
    Reading reading = reading(step.marker());
    IdSet leaves = visited;
    RowsAhead ahead = index.ahead().overAll();
    for (long from = 0; from >= 0 && step.memory() == memory; ) {
      LongArrayList ids = new LongArrayList();
      ahead.reach(from);
      from = index.idsOfBlock(from, ids::add);
      for (long id : ids.toLongArray()) {
        Row row = reading.findIfAnalysed(id);
        if (row != null && isSupportedLeaf(row)) {
          leaves.add(id);
        }
      }
    }
    return NO_LEVEL;
  }

  /** Its sole referrer supports it, and it refers to no other object. */
  private static boolean isSupportedLeaf(Row row) {
    return row.id() != Ids.ROOT
        && row.referrers().count() == 1
        && row.isSupported()
        && row.referents().count() == (refersTo(row, row.hints().support()) ? 1 : 0);
  }

  private static boolean refersTo(Row row, long id) {
    return Arrays.binarySearch(row.referents().inline(), id) >= 0;
  }

  private Stepped writeSupports(Step step) {
    Pairs all = unwritten;
    unwritten = new Pairs();
    all.sort();
    for (int from = 0; from < all.ids.size(); from += limits.stepIds()) {
      int to = Math.min(from + limits.stepIds(), all.ids.size());
      var hints =
          new SetHints(
              replica.partition(),
              step.marker(),
              ++batchesSent,
              all.ids.subList(from, to).toLongArray(),
              all.parents.subList(from, to).toLongArray());
      Promise<Boolean> noted = replica.loop().fork(() -> note(hints));
      fanout.forAllAtOnce(step.siblings(), sibling -> tell(sibling, hints));
      noted.await();
    }
    return NO_LEVEL;
  }

  private void tell(String sibling, SetHints hints) {
    try {
      if (!lostSiblings.contains(sibling)) {
        fanout.askUntilDone(sibling, hints);
      }
    } catch (Unavailable e) {
      lostSiblings.add(sibling);
    }
  }

  private Stepped walkLevel(Step request) {
    Walk walk = new Walk(request, reading(request.marker()));
    Pairs level = Objects.requireNonNullElseGet(levels.remove(request.level()), Pairs::new);
    putOffIds -= request.level() < 0 ? level.ids.size() : 0;
    level.sort();
    walk.reading.expecting(level.ids.longStream());
    long visitedBefore = visited.size();
    for (int i = 0; i < level.ids.size(); i++) {
      walk.visit(level.ids.getLong(i), level.parents.getLong(i));
    }
    walk.send();
    return new Stepped(
        visited.size() - visitedBefore,
        walk.reached.toArray(),
        levels.containsKey(~request.level()));
  }

  private RefillCalls.Progress setHints(SetHints request) {
    requireBuild(request.marker());
    return new RefillCalls.Progress(
        !batches.attend(request.number(), () -> note(request)).isEmpty());
  }

  private boolean note(SetHints request) {
    Reading reading = reading(request.marker()).expecting(LongStream.of(request.ids()));
    for (int i = 0; i < request.ids().length; i++) {
      Row row = reading.stored(request.ids()[i]);
      if (row != null) {
        index.noteParent(row, request.parents()[i]);
      }
    }
    return true;
  }

  private void requireBuild(long marker) {
    if (marker != index.marks().builtAt()) {
      throw new Unavailable(
          "this copy of partition " + replica.partition() + " is of another build");
    }
  }

  private Reading reading(long marker) {
    var lens = new Lens(Lens.Side.PAST, index.marks().base(), 0);
    var view = new Viewpoint(marker, 0, true, replica.time().clockMs(), lens);
    return new Reading(replica, index, view, "hint_rows_read");
  }

  private void forgetOnceJudged() {
    if (!index.marks().awaitsOldGarbage()) {
      levels.clear();
      memory = 0;
      walkers = List.of();
      visited = new IdSet();
      unwritten = new Pairs();
    }
  }

  /** One step, with what it has yet to send. */
  private final class Walk {
    final IdSet reached = new IdSet();
    private final Step step;
    private final List<String> walkers = HintSetter.this.walkers;
    private final Reading reading;
    private final Int2ObjectSortedMap<Pairs> below = new Int2ObjectAVLTreeMap<>();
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
        if (!row.isSupported() || row.hints().support() != parent) {
          unwritten.add(id, parent);
        }
        if (unwritten.ids.size() >= limits.levelIds()) {
          writeSupports(step);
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

    private void pass(long id, long parent) {
      int partition = Ids.partition(id, replica.partitions());
      below.computeIfAbsent(partition, (int _) -> new Pairs()).add(id, parent);
      countUnsent();
    }

    private void countUnsent() {
      if (++unsent >= limits.stepIds()) {
        send();
      }
    }

    void send() {

      fanout.forEach(
          List.copyOf(below.keySet()),
          (Integer partition) -> {
            Pairs pairs = below.remove(partition.intValue());
            reached.add(partition);
            fanout.ask(
                walkers.get(partition),
                new Reach(
                    partition,
                    step.marker(),
                    step.nextLevel(),
                    pairs.ids.toLongArray(),
                    pairs.parents.toLongArray()));
          });
      unsent = 0;
    }
  }
}
