package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import winnow.world.Weather;
import winnow.world.World;

/**
 * One seeded run of a model cluster through restarts, lost disks and a hostile network. A disk goes
 * bad only when the last bad one has been proven: that is what the rule promises to survive.
 */
final class History {
  final List<String> members;
  final World world;
  private final RandomGenerator random;
  private final boolean withRule;
  private final Map<String, ModelRaft> runs = new LinkedHashMap<>();
  private final Map<String, List<ModelRaft.Disk>> backups = new HashMap<>();
  private final Set<String> bad = new LinkedHashSet<>();
  private final Map<String, Long> slowLinks = new HashMap<>();
  private final Map<Long, String> leaders = new HashMap<>();
  private final NavigableMap<Long, long[]> committedByTerm = new TreeMap<>();
  private long[] longest = new long[0];

  History(long seed, int size, boolean withRule) {
    this.withRule = withRule;
    world = new World(seed);
    random = world.random();
    members = IntStream.range(0, size).mapToObj(i -> "m" + i).toList();
  }

  int majority() {
    return members.size() / 2 + 1;
  }

  void boot() {
    bad.addAll(members);
    members.forEach(member -> restart(member, ModelRaft.Disk.EMPTY));
  }

  ModelRaft run(String member) {
    return runs.get(member);
  }

  /** Throws an AssertionError if a commit is lost, or the cluster does not recover. */
  void play() {
    boot();
    world.wires().setWeather(random.nextBoolean() ? Weather.CALM : Weather.STORMY);
    world.wires().delay(message -> slowLinks.getOrDefault(message.from() + message.to(), 0L));
    for (int step = 0; step < 60; step++) {
      world.runFor(random.nextLong(random.nextBoolean() ? 150 : 1500));
      disturb();
    }
    recover();
  }

  void recover() {
    world.wires().heal();
    world.wires().setWeather(Weather.CALM);
    int before = longest.length;
    BooleanSupplier recovered =
        () -> longest.length > before && runs.values().stream().allMatch(ModelRaft::proven);
    assertThat(world.runUntil(recovered, 120_000)).as("the cluster recovers").isTrue();
  }

  void awaitCommit() {
    int before = longest.length;
    assertThat(world.runUntil(() -> longest.length > before, 120_000)).as("a commit").isTrue();
  }

  private void disturb() {
    bad.removeIf(member -> runs.get(member).proven());
    runs.forEach(
        (member, run) -> backups.computeIfAbsent(member, _ -> new ArrayList<>()).add(run.disk()));
    String member = any(members);
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> spoil(member);
      case 4 -> restart(member, runs.get(member).disk());
      case 5 -> {
        members.forEach(each -> restart(each, runs.get(each).disk()));
        spoil(member);
      }
      case 6 -> slow(member, 0.6);
      case 7 ->
          slow(
              members.stream().filter(each -> runs.get(each).leading()).findAny().orElse(member),
              0.7);
      default -> slowLinks.keySet().removeIf(_ -> random.nextInt(3) > 0);
    }
  }

  /** Messages on a slow link arrive after their sender may have restarted. */
  private void slow(String member, double share) {
    for (String other : members) {
      if (!other.equals(member) && random.nextDouble() < share) {
        slowLinks.put(member + other, random.nextLong(1000, 8000));
        slowLinks.put(other + member, random.nextBoolean() ? 0 : random.nextLong(8000));
      }
    }
  }

  private void spoil(String member) {
    if (bad.stream().allMatch(member::equals)) {
      bad.add(member);
      restart(member, random.nextBoolean() ? ModelRaft.Disk.EMPTY : any(backups.get(member)));
    }
  }

  void restart(String member, ModelRaft.Disk disk) {
    if (runs.containsKey(member)) {
      world.machine(member).crash();
    }
    runs.put(member, new ModelRaft(this, member, world.host(member), disk, withRule));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void elected(String member, long term, long[] log) {
    assertThat(leaders.put(term, member)).as("unsafe: a second leader in term %d", term).isNull();
    committedByTerm.headMap(term).values().forEach(earlier -> assertExtends(log, earlier));
  }

  void committed(long term, long[] log) {
    committedByTerm.put(term, log);
    long[] shorter = log.length < longest.length ? log : longest;
    longest = log.length < longest.length ? longest : log;
    assertExtends(longest, shorter);
  }

  private static void assertExtends(long[] log, long[] committed) {
    int differs = Arrays.mismatch(log, committed);
    if (differs >= 0 && differs < committed.length) {
      throw new AssertionError("unsafe: committed entry " + differs + " is lost");
    }
  }
}
