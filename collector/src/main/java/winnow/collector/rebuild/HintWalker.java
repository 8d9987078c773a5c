package winnow.collector.rebuild;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.past.PastLinks;
import winnow.collector.index.sort.PairSort;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.rebuild.hints.HintCalls;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One partition's memory of one {@link HintFlood}. It reads each level in the order of ids, and
 * each row as the judge would: as of the last verdict, or in a build as of the base. It keeps a
 * bounded share of a level, so the widest levels of a huge graph get no supports.
 *
 * <p>Most objects are leaves that have their support already. One scan finds them beforehand, and
 * they take no room in a level. Each level touches nearly every block, so a build writes the
 * supports of many levels together.
 */
final class HintWalker {
  static final String ROWS_READ = "hint_rows_read";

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
  private final HintCalls.Enlist enlisted;
  private final Predicate<HintCalls.SetHints> ownCopy;
  private final long memory;
  private final CollectorTuning.Hinting limits;
  private final Fanout fanout;
  private final DeduplicatedWork<HintCalls.Stepped> steps;
  private final Int2ObjectSortedMap<Pairs> levels = new Int2ObjectAVLTreeMap<>();
  private final IdSet visited = new IdSet();

  /** They have failed to answer, and get the rest of their supports after the build. */
  private final Set<String> lostSiblings = new HashSet<>();

  private Pairs unwritten = new Pairs();
  private int putOffIds;
  private long batchesSent;
  private boolean leftOut;
  private boolean isStopped;

  /** {@code ownCopy} writes a build's supports into this copy, in a fiber. */
  HintWalker(
      Replica replica,
      Index index,
      HintCalls.Enlist enlisted,
      Predicate<HintCalls.SetHints> ownCopy) {
    this.replica = replica;
    this.index = index;
    this.enlisted = enlisted;
    this.ownCopy = ownCopy;
    memory = replica.loop().random().nextLong();
    limits = index.limits().storage().hinting();
    int calls = HintFlood.SMALL_CALLS_AS_ONE * index.limits().sweeping().buildCalls();
    fanout = new Fanout(replica.loop(), replica.network(), calls);
    steps = new DeduplicatedWork<>(replica.loop());
  }

  long flood() {
    return enlisted.flood();
  }

  long memory() {
    return memory;
  }

  boolean mends() {
    return enlisted.marker() == 0;
  }

  /** Ends the step that is under way. */
  void stop() {
    isStopped = true;
  }

  void reach(HintCalls.Reach request) {
    Pairs level = levels.computeIfAbsent(request.level(), (int _) -> new Pairs());
    for (int i = 0; i < request.ids().length; i++) {
      if (!visited.contains(request.ids()[i])) {
        if (level.ids.size() >= limits.levelIds()) {
          leftOut = true;
          return;
        }
        level.add(request.ids()[i], request.parents()[i]);
      }
    }
  }

  /** In a fiber. */
  HintCalls.Stepping step(HintCalls.Step request) {
    replica.awaitPosition(request.position());
    return new HintCalls.Stepping(steps.attend(request.number(), () -> new Walk(request).run()));
  }

  /** In a fiber. The judge may have given an object a support since, or its parent may be gone. */
  HintCalls.Lines lines(HintCalls.GetLines request) {
    Pairs all = unwritten;
    Reading reading = new Reading(replica, index, request.view(), ROWS_READ);
    int end = Math.min(all.ids.size(), request.from() + request.count());
    reading.expecting(IntStream.range(request.from(), end).mapToLong(all.ids::getLong));
    List<Lowered> lines = new ArrayList<>();
    for (int i = request.from(); i < end; i++) {
      long parent = all.parents.getLong(i);
      PastLinks judged = reading.asJudged(all.ids.getLong(i));
      if (judged != null
          && SupportCensus.lacksSupport(judged.present(), index)
          && judged.hadReferrer(parent)) {
        lines.add(new Lowered(judged.present().id(), Rank.OLD, parent));
      }
    }
    return new HintCalls.Lines(lines);
  }

  /** Its sole referrer supports it, and it refers to no other object. */
  private static boolean isSupportedLeaf(Row row) {
    return row.id() != Ids.ROOT
        && row.referrers().count() == 1
        && row.isSupported()
        && row.referents().count() == (refersTo(row, row.hints().support()) ? 1 : 0);
  }

  private static boolean mayHaveBetter(Row row, long parent) {
    return !refersTo(row, parent)
        && Arrays.stream(row.referrers().inline()).anyMatch(other -> refersTo(row, other));
  }

  private static boolean refersTo(Row row, long id) {
    return Arrays.binarySearch(row.referents().inline(), id) >= 0;
  }

  /** One step, with what it has yet to send. */
  private final class Walk {
    private final HintCalls.Step step;
    private final Reading reading;
    private final IdSet reached = new IdSet();
    private final Int2ObjectSortedMap<Pairs> below = new Int2ObjectAVLTreeMap<>();
    private long taken;
    private int unsent;

    Walk(HintCalls.Step step) {
      this.step = step;
      var view = new Viewpoint(enlisted.marker(), 0, true, replica.time().clockMs());
      reading = new Reading(replica, index, view, ROWS_READ);
    }

    HintCalls.Stepped run() {
      switch (step.task()) {
        case FIND_LEAVES -> findLeaves();
        case WALK_A_LEVEL -> walkLevel();
        case WALK_THE_LOGGED -> forEach(takeUnwritten(), this::passIfLogged);
        case WRITE_SUPPORTS, WRITE_THE_LAST -> writeSupports();
      }
      send();
      return new HintCalls.Stepped(
          taken,
          reached.toArray(),
          levels.containsKey(~step.level()),
          unwritten.ids.size(),
          leftOut);
    }

    /** Null unless it is one that the flood may pass through. */
    private @Nullable Row read(long id) {
      if (isStopped) {
        throw new Unavailable("the flood has ended");
      }
      PastLinks judged = reading.asJudged(id);
      Row row = judged == null ? null : judged.row();
      // What ranks higher is newer than the build, and supports nothing that the build wrote.
      boolean mayPass =
          row != null
              && (id == Ids.ROOT
                  || (!Rank.OLD.isBelow(row.rank()) && index.marks().of(row).isNone()));
      return mayPass ? row : null;
    }

    private void findLeaves() {
      RowsAhead ahead = index.ahead().overAll();
      for (long from = 0; from >= 0; ) {
        LongArrayList ids = new LongArrayList();
        ahead.reach(from);
        from = index.idsOfBlock(from, ids::add);
        for (long id : ids.toLongArray()) {
          Row row = read(id);
          if (row != null && isSupportedLeaf(row)) {
            visited.add(id);
          }
        }
      }
    }

    private void walkLevel() {
      Pairs level = Objects.requireNonNullElseGet(levels.remove(step.level()), Pairs::new);
      putOffIds -= step.level() < 0 ? level.ids.size() : 0;
      forEach(level, this::visit);
    }

    private void forEach(Pairs pairs, LongLongBiConsumer work) {
      pairs.sort();
      reading.expecting(pairs.ids.longStream());
      for (int i = 0; i < pairs.ids.size(); i++) {
        work.accept(pairs.ids.getLong(i), pairs.parents.getLong(i));
      }
    }

    private void visit(long id, long parent) {
      Row row = visited.contains(id) ? null : read(id);
      if (row == null) {
        return;
      }
      if (!SupportCensus.lacksSupport(row, index)) {
        // The judge has ranked one that lies lower, and all its supports rank lower still.
        if (id == Ids.ROOT || row.rank().isBelow(Rank.OLD) || row.hints().support() == parent) {
          take(id);
          passReferents(row, parent);
        }
      } else if (step.level() >= 0 && putOffIds < limits.levelIds() && mayHaveBetter(row, parent)) {
        levels.computeIfAbsent(~step.level(), (int _) -> new Pairs()).add(id, parent);
        putOffIds++;
      } else {
        take(id);
        unwritten.add(id, parent);
        if (!mends()) {
          passReferents(row, parent);
        }
      }
    }

    private void take(long id) {
      visited.add(id);
      taken++;
    }

    private void passIfLogged(long id, long parent) {
      Row row = read(id);
      if (row != null && row.hints().support() == parent) {
        passReferents(row, parent);
      }
    }

    private void passReferents(Row row, long parent) {
      reading.referentsAsJudged(
          row,
          referent -> {
            if (referent != parent) {
              int partition = Ids.partition(referent, replica.partitions());
              below.computeIfAbsent(partition, (int _) -> new Pairs()).add(referent, row.id());
              if (++unsent >= limits.stepIds()) {
                send();
              }
            }
          });
    }

    private void send() {
      fanout.forEach(
          List.copyOf(below.keySet()),
          (Integer partition) -> {
            Pairs pairs = below.remove(partition.intValue());
            reached.add(partition);
            fanout.ask(
                enlisted.walkers().get(partition),
                new HintCalls.Reach(
                    partition,
                    flood(),
                    step.nextLevel(),
                    pairs.ids.toLongArray(),
                    pairs.parents.toLongArray()));
          });
      unsent = 0;
    }

    private Pairs takeUnwritten() {
      Pairs all = unwritten;
      unwritten = new Pairs();
      return all;
    }

    private void writeSupports() {
      Pairs all = takeUnwritten();
      all.sort();
      int from = 0;
      do {
        int to = Math.min(from + limits.stepIds(), all.ids.size());
        var hints =
            new HintCalls.SetHints(
                replica.partition(),
                enlisted.marker(),
                ++batchesSent,
                all.ids.subList(from, to).toLongArray(),
                all.parents.subList(from, to).toLongArray(),
                step.task() == HintCalls.Task.WRITE_THE_LAST && to == all.ids.size());
        Promise<Boolean> noted = replica.loop().fork(() -> ownCopy.test(hints));
        fanout.forAllAtOnce(step.siblings(), sibling -> tell(sibling, hints));
        noted.await();
        from = to;
      } while (from < all.ids.size());
    }

    private void tell(String sibling, HintCalls.SetHints hints) {
      try {
        if (!lostSiblings.contains(sibling)) {
          fanout.askUntilDone(sibling, hints);
        }
      } catch (Unavailable e) {
        lostSiblings.add(sibling);
      }
    }
  }
}
