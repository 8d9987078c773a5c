package winnow.collector.rebuild;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import winnow.collector.index.CollectorTuning;
import winnow.collector.rebuild.hints.HintCalls;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.runtime.Unavailable;

/**
 * Finds a support for each object that has none, so that losing any other referrer costs no walk.
 *
 * <p>It goes down from the root a level at a time, and each such object's support becomes the
 * referrer that reached it first. A parent outlives a passing link, so an object that refers back
 * to some other referrer is put off for as long as the flood keeps widening. An object that has a
 * support is entered only from there. The {@link HintWalker}s send the ids to each other; this only
 * starts each level. Every method waits, and throws {@link Unavailable} if a walker is lost.
 *
 * <p>{@link BuildFlood} and {@link SupportMender} see to it that the supports are stored.
 */
final class HintFlood {
  /** Each level waits for a call to every partition, and each of those calls is small. */
  static final int SMALL_CALLS_AS_ONE = 8;

  static final long PROBE_MS = 2_000;

  /** A level of fewer objects is not worth its round trips for long: it is part of a chain. */
  private static final int NARROW_IDS = 1_024;

  /** Hears of each level before the next begins. It may wait. */
  interface Levels {
    /** {@code unwritten} has, by partition, how many supports its walker holds. */
    void walked(SortedMap<Integer, Integer> unwritten, int nextLevel);
  }

  private final Fanout fanout;
  private final int narrowLevels;
  private final List<String> walkers = new ArrayList<>();
  private final SortedMap<Integer, Long> memories = new TreeMap<>();
  private final SortedSet<Integer> reached = new TreeSet<>();

  /** For each level, the partitions that have put objects off there. */
  private final NavigableMap<Integer, SortedSet<Integer>> putOff = new TreeMap<>();

  private long levelIds;
  private long steps;
  private boolean leftOut;

  /**
   * Chooses a walker for each partition: one that lacks supports, and then one that is not slow.
   *
   * @param lacks from {@link #canvass}
   */
  HintFlood(
      Fanout fanout,
      CollectorTuning limits,
      List<Map<String, Boolean>> lacks,
      Predicate<String> slow) {
    this.fanout = fanout;
    narrowLevels = limits.storage().hinting().narrowLevels();
    Multiset<String> chosen = HashMultiset.create();
    for (Map<String, Boolean> copies : lacks) {
      List<String> serving = new ArrayList<>(copies.keySet());
      // Two nodes that cannot reach each other should not meet in every attempt.
      Collections.shuffle(serving, fanout.loop().random());
      String walker =
          serving.stream()
              .min(
                  Comparator.comparing((String copy) -> !copies.getOrDefault(copy, false))
                      .thenComparing(slow::test)
                      .thenComparingInt(chosen::count))
              .orElseThrow(
                  () -> new Unavailable("no copy of partition " + walkers.size() + " serves"));
      walkers.add(walker);
      chosen.add(walker);
    }
  }

  /** For each partition, the copies that serve at the position, and whether they lack supports. */
  static List<Map<String, Boolean>> canvass(Fanout fanout, Topology topology, long position) {
    SortedMap<Integer, Map<String, Boolean>> all = new TreeMap<>();
    fanout.forEach(
        IntStream.range(0, topology.partitions()).boxed().toList(),
        partition -> {
          var request = new HintCalls.GetLack(partition, position);
          var answers = fanout.network().canvass(up(topology, partition), request, PROBE_MS);
          all.put(partition, Maps.transformValues(answers, HintCalls.Lack::lacksSupports));
        });
    return List.copyOf(all.values());
  }

  static List<String> up(Topology topology, int partition) {
    return topology.copies(Role.COLLECTOR, partition).stream()
        .filter(Topology.Node::up)
        .map(node -> node.member().address())
        .toList();
  }

  String walker(int partition) {
    return walkers.get(partition);
  }

  /** By partition, the names of the memories of the walkers that have been enlisted. */
  SortedMap<Integer, Long> memories() {
    return memories;
  }

  /** Whether a level was too wide or a chain too long for it. That would happen again. */
  boolean hasLeftOut() {
    return leftOut;
  }

  /** Returns the number of levels. The marker is as in {@link HintCalls.Enlist}. */
  int walk(long marker, Levels levels) {
    long name = fanout.loop().random().nextLong();
    List<Integer> all = IntStream.range(0, walkers.size()).boxed().toList();
    fanout.forEach(
        all,
        partition -> {
          var request = new HintCalls.Enlist(partition, name, marker, walkers);
          memories.put(partition, fanout.ask(walker(partition), request).memory());
        });
    fanout.forAllAtOnce(
        all, partition -> perform(HintCalls.Task.FIND_LEAVES, 0, 0, partition, 0, List.of()));
    int top = Ids.partition(Ids.ROOT, walkers.size());
    long[] root = {Ids.ROOT};
    fanout.ask(walker(top), new HintCalls.Reach(top, name, 0, root, root));
    reached.add(top);
    int level = 0;
    for (int narrow = 0; !isDone() && narrow < narrowLevels; ) {
      walkLevel(level++, levels);
      narrow += levelIds < NARROW_IDS ? 1 : 0;
    }
    leftOut |= !isDone();
    return level;
  }

  /** In a mend, once the log has the supports of these partitions' last step by this position. */
  void walkTheLogged(List<Integer> partitions, int nextLevel, long position) {
    fanout.forAllAtOnce(
        partitions,
        it -> note(perform(HintCalls.Task.WALK_THE_LOGGED, 0, nextLevel, it, position, List.of())));
  }

  /** In a build. */
  void write(int partition, Topology topology, boolean isLast) {
    List<String> siblings = new ArrayList<>(up(topology, partition));
    siblings.remove(walker(partition));
    var task = isLast ? HintCalls.Task.WRITE_THE_LAST : HintCalls.Task.WRITE_SUPPORTS;
    perform(task, 0, 0, partition, 0, siblings);
  }

  /** Has the walkers forget it, and does not wait. */
  void end(HintCalls.Outcome outcome) {
    memories.forEach(
        (partition, memory) ->
            fanout
                .network()
                .call(walker(partition), new HintCalls.End(partition, memory, outcome), PROBE_MS));
  }

  private boolean isDone() {
    return reached.isEmpty() && putOff.isEmpty();
  }

  /** Siblings refer to each other too, so what was put off may not wait for a flood along them. */
  private void walkLevel(int level, Levels levels) {
    List<Integer> partitions = List.copyOf(reached);
    long idsBefore = levelIds;
    reached.clear();
    levelIds = 0;
    walkAll(partitions, level, level + 1, levels);
    if (levelIds <= idsBefore && !putOff.isEmpty()) {
      var oldest = putOff.pollFirstEntry();
      walkAll(List.copyOf(oldest.getValue()), ~oldest.getKey(), level + 1, levels);
    }
  }

  private void walkAll(List<Integer> partitions, int level, int nextLevel, Levels levels) {
    SortedMap<Integer, Integer> unwritten = new TreeMap<>();
    fanout.forAllAtOnce(
        partitions,
        partition -> {
          HintCalls.Stepped reply =
              perform(HintCalls.Task.WALK_A_LEVEL, level, nextLevel, partition, 0, List.of());
          note(reply);
          if (level >= 0 && reply.putOff()) {
            putOff.computeIfAbsent(level, _ -> new TreeSet<>()).add(partition);
          }
          if (reply.unwritten() > 0) {
            unwritten.put(partition, reply.unwritten());
          }
        });
    levels.walked(unwritten, nextLevel);
  }

  private void note(HintCalls.Stepped reply) {
    levelIds += reply.ids();
    leftOut |= reply.leftOut();
    Arrays.stream(reply.reachedPartitions()).forEach(other -> reached.add((int) other));
  }

  private HintCalls.Stepped perform(
      HintCalls.Task task,
      int level,
      int nextLevel,
      int partition,
      long position,
      List<String> siblings) {
    long memory = Objects.requireNonNull(memories.get(partition));
    var step =
        new HintCalls.Step(partition, memory, ++steps, position, task, level, nextLevel, siblings);
    List<HintCalls.Stepped> result = List.of();
    while (result.isEmpty()) {
      result = fanout.ask(walker(partition), step).result();
    }
    return result.getFirst();
  }
}
