package winnow.collector.rebuild;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.rebuild.HintSetter.Task;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Unavailable;

/**
 * Gives the objects of a new index their supports, so that losing any other referrer costs no walk.
 *
 * <p>It goes down from the root a level at a time, and each object's support becomes the referrer
 * that reached it first. A parent outlives a passing link, so an object that refers back to some
 * other referrer is put off for as long as the flood keeps widening. The {@link HintSetter copies}
 * send the ids to each other; this only starts each level.
 *
 * <p>It may leave objects out, and ends if a walker fails, though not if one is slow. But it must
 * run only once for a build, since the supports of two floods could form a cycle.
 */
final class HintFlood {
  private static final Logger LOG = LoggerFactory.getLogger(HintFlood.class);

  /** A level of fewer objects is not worth its round trips for long: it is part of a chain. */
  private static final int NARROW_IDS = 1_024;

  private static final long PROBE_MS = 500;

  private final Fanout fanout;
  private final long marker;
  private final int narrowLevels;
  private final Predicate<String> slow;

  /** For each partition, its copies that are up. The first walks, and the others are told. */
  private final List<List<String>> copies = new ArrayList<>();

  private final List<String> walkers = new ArrayList<>();
  private final SortedSet<Integer> reached = new TreeSet<>();
  private final Int2LongMap memories = new Int2LongOpenHashMap();

  /** For each level, the partitions that have put objects off there. */
  private final NavigableMap<Integer, SortedSet<Integer>> putOff = new TreeMap<>();

  private long levelIds;
  private long steps;

  HintFlood(Fanout fanout, long marker, CollectorTuning limits, Predicate<String> slow) {
    this.slow = slow;
    this.fanout = fanout;
    this.marker = marker;
    narrowLevels = limits.storage().hinting().narrowLevels();
  }

  /**
   * In a fiber.
   *
   * @param caughtUp whether a copy that does not serve by now is not worth waiting for
   */
  void run(Topology topology, BooleanSupplier caughtUp) {
    List<Integer> all = IntStream.range(0, topology.partitions()).boxed().toList();
    attempt(
        () -> {
          chooseWalkers(topology);
          fanout.forEach(all, partition -> enlist(partition, caughtUp));
          fanout.forAllAtOnce(all, partition -> perform(Task.FIND_LEAVES, 0, 0, partition));
          walkFromTheRoot();
          fanout.forEach(
              all,
              partition ->
                  copies.get(partition).forEach(copy -> awaitServing(copy, partition, caughtUp)));
        });
    fanout.forAllAtOnce(
        List.copyOf(memories.keySet()),
        partition -> attempt(() -> perform(Task.WRITE_SUPPORTS, 0, 0, partition)));
    LOG.info("the supports of the new index are written");
  }

  private static void attempt(Runnable work) {
    try {
      work.run();
    } catch (Unavailable e) {
      LOG.warn("some hints of the new index are left for sweeps to repair: {}", e.getMessage());
    }
  }

  private void enlist(int partition, BooleanSupplier caughtUp) {
    String walker = walkers.get(partition);
    awaitServing(walker, partition, caughtUp);
    memories.put(partition, fanout.ask(walker, new HintSetter.Enlist(partition, walkers)).memory());
  }

  private void walkFromTheRoot() {
    long beganMs = fanout.loop().millis();
    int top = Ids.partition(Ids.ROOT, walkers.size());
    long[] root = {Ids.ROOT};
    fanout.ask(walkers.get(top), new HintSetter.Reach(top, marker, 0, root, root));
    reached.add(top);
    int level = 0;
    for (int narrow = 0; !(reached.isEmpty() && putOff.isEmpty()) && narrow < narrowLevels; ) {
      walkLevel(level++);
      narrow += levelIds < NARROW_IDS ? 1 : 0;
    }
    LOG.info(
        "the flood of supports took {} ms for {} levels", fanout.loop().millis() - beganMs, level);
  }

  private void chooseWalkers(Topology topology) {
    for (int partition = 0; partition < topology.partitions(); partition++) {
      List<String> up = new ArrayList<>();
      topology.copies(Role.COLLECTOR, partition).stream()
          .filter(Topology.Node::up)
          .forEach(node -> up.add(node.member().address()));
      if (up.isEmpty()) {
        throw new Unavailable("no copy of partition " + partition + " is up");
      }
      up.sort(
          Comparator.comparing(slow::test)
              .thenComparingInt(it -> Collections.frequency(walkers, it)));
      copies.add(up);
      walkers.add(up.getFirst());
    }
  }

  private void awaitServing(String copy, int partition, BooleanSupplier caughtUp) {
    while (!caughtUp.getAsBoolean() && !serves(copy, partition)) {
      fanout.loop().sleep(PROBE_MS);
    }
  }

  private boolean serves(String copy, int partition) {
    try {
      fanout.network().call(copy, new RoutingCalls.Probe(partition), PROBE_MS).await();
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  /** Siblings refer to each other too, so what was put off may not wait for a flood along them. */
  private void walkLevel(int level) {
    List<Integer> partitions = List.copyOf(reached);
    long idsBefore = levelIds;
    reached.clear();
    levelIds = 0;
    fanout.forAllAtOnce(partitions, partition -> walk(level, level + 1, partition));
    if (levelIds <= idsBefore && !putOff.isEmpty()) {
      var oldest = putOff.pollFirstEntry();
      fanout.forAllAtOnce(
          List.copyOf(oldest.getValue()),
          partition -> walk(~oldest.getKey(), level + 1, partition));
    }
  }

  private HintSetter.Stepped perform(Task task, int level, int nextLevel, int partition) {
    List<String> own = copies.get(partition);
    var step =
        new HintSetter.Step(
            partition,
            marker,
            memories.get(partition),
            ++steps,
            task,
            level,
            nextLevel,
            own.subList(1, own.size()));
    List<HintSetter.Stepped> result = List.of();
    while (result.isEmpty()) {
      result = fanout.ask(own.getFirst(), step).result();
    }
    return result.getFirst();
  }

  private void walk(int level, int nextLevel, int partition) {
    HintSetter.Stepped reply = perform(Task.WALK_A_LEVEL, level, nextLevel, partition);
    levelIds += reply.ids();
    if (level >= 0 && reply.putOff()) {
      putOff.computeIfAbsent(level, _ -> new TreeSet<>()).add(partition);
    }
    Arrays.stream(reply.reachedPartitions()).forEach(other -> reached.add((int) other));
  }
}
