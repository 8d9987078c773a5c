package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.model.LedgerMembers;
import winnow.runtime.Promise;
import winnow.world.Weather;
import winnow.world.World;

/**
 * One seeded run of a model cluster through restarts, lost disks and a hostile network. A disk goes
 * bad only when the last bad one has been proven: that is what the rule promises to survive. Where
 * the members change, a disk goes bad only in a ledger of two or more, but its old copy may be from
 * any time. It may go bad in the middle of a change.
 */
final class History {
  private static final int NODES = 6;

  /** The founders. */
  final List<String> members;

  /** By the number that stands for each in a log. */
  final List<LedgerMembers> lists = new ArrayList<>(List.of(LedgerMembers.NONE));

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
  private LedgerMembers inForce;
  private boolean changes;
  private boolean amidChanges;
  private ModelRaft changer;
  private Promise<?> change = Promise.of(true);

  History(long seed, int size, boolean withRule) {
    this.withRule = withRule;
    world = new World(seed);
    random = world.random();
    members = IntStream.range(0, size).mapToObj(i -> "m" + i).toList();
    inForce = LedgerMembers.founding(members);
  }

  History changingMembers() {
    changes = true;
    amidChanges = random.nextBoolean();
    return this;
  }

  LedgerMembers inForce() {
    return inForce;
  }

  int number(LedgerMembers list) {
    if (!lists.contains(list)) {
      lists.add(list);
    }
    return lists.indexOf(list);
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
    for (int step = 0; step < (changes ? 120 : 60); step++) {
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
        () ->
            longest.length > before
                && !inForce.isChanging()
                && inForce.addresses().stream().allMatch(it -> run(it).proven());
    assertThat(world.runUntil(recovered, 120_000))
        .as(() -> "the cluster recovers: " + this)
        .isTrue();
  }

  @Override
  public String toString() {
    return runs.entrySet().stream()
        .map(
            run ->
                "%n%s: %s"
                    .formatted(run.getKey(), run.getValue().standing(run.getValue().proven())))
        .collect(Collectors.joining("", inForce.toString(), ""));
  }

  void awaitCommit() {
    int before = longest.length;
    assertThat(world.runUntil(() -> longest.length > before, 120_000)).as("a commit").isTrue();
  }

  private void disturb() {
    bad.removeIf(member -> runs.get(member).proven());
    if (changes && random.nextInt(3) > 0) {
      changeAny();
      world.runFor(random.nextLong(600));
    }
    runs.forEach(
        (member, run) -> backups.computeIfAbsent(member, _ -> new ArrayList<>()).add(run.disk()));
    String member = any(inForce.everyone());
    switch (random.nextInt(changes ? 24 : 13)) {
      case 0, 1, 2, 3 -> spoil(member);
      case 4 -> restart(member, runs.get(member).disk());
      case 5 -> {
        List.copyOf(runs.keySet()).forEach(each -> restart(each, runs.get(each).disk()));
        spoil(member);
      }
      case 6 -> slow(member, 0.6);
      case 7 -> slow(leader().orElse(member), 0.7);
      case 12 -> {
        stop(member);
        restart(member, runs.get(member).disk());
        if (random.nextBoolean()) {
          spoil(member);
        }
      }
      default -> slowLinks.keySet().removeIf(_ -> random.nextInt(3) > 0);
    }
  }

  Optional<String> leader() {
    return runs.keySet().stream().filter(each -> runs.get(each).leading()).findAny();
  }

  /** It says its farewell, and then takes no part until it is restarted. */
  void stop(String member) {
    ModelRaft run = run(member);
    world.call(run.loop, run::stop);
  }

  /** An operator keeps the members whose disks are bad, and does not shrink below two then. */
  private void changeAny() {
    String node = "m" + random.nextInt(NODES);
    boolean adds = inForce.seatOf(node).isEmpty();
    if (bad.isEmpty() || (amidChanges && (adds || (!bad.contains(node) && isSturdy(3))))) {
      toggle(node);
    }
  }

  /** Has the leader begin to add the node, or to remove it. */
  void toggle(String node) {
    Optional<ModelRaft> leader = leader().filter(it -> !it.equals(node)).map(this::run);
    if (leader.isEmpty() || !change.isDone() || !leader.get().list().equals(inForce)) {
      return;
    }
    List<String> wanted = new ArrayList<>(inForce.addresses());
    if (!wanted.remove(node)) {
      wanted.add(node);
      if (!runs.containsKey(node)) {
        restart(node, ModelRaft.Disk.EMPTY);
      }
    }
    Promise<Boolean> done = new Promise<>();
    change = done;
    changer = leader.get();
    changer.loop.execute(
        () ->
            leader
                .get()
                .loop
                .fork(() -> leader.get().change(wanted))
                .whenDone(() -> done.complete(true)));
  }

  /** Whether every member's log has a list of so many, and no other is being prepared. */
  private boolean isSturdy(int least) {
    return !changes
        || (change.isDone()
            && Stream.concat(
                    Stream.of(inForce),
                    inForce.everyone().stream()
                        .filter(it -> !bad.contains(it))
                        .map(it -> run(it).list()))
                .flatMap(list -> list.quorums().stream())
                .allMatch(some -> some.size() >= least));
  }

  private boolean isSettled() {
    return inForce.everyone().stream()
        .filter(member -> !bad.contains(member))
        .map(this::run)
        .allMatch(run -> !run.list().isChanging() && run.disk().condition() == Condition.WHOLE);
  }

  /**
   * The founders' list while that holds. Later it may be out of date, unless it would name the
   * member alone.
   */
  private List<String> seedsOf(String member) {
    if (members.contains(member)
        && (!inForce.isChanged() || (members.size() > 1 && random.nextBoolean()))) {
      return members;
    }
    List<String> seeds =
        new ArrayList<>(
            Stream.concat(inForce.everyone().stream(), Stream.of(member)).distinct().toList());
    if (inForce.isChanged()) {
      Collections.shuffle(seeds, new Random(random.nextLong()));
    }
    return seeds;
  }

  /** Messages on a slow link arrive after their sender may have restarted. */
  private void slow(String member, double share) {
    for (String other : runs.keySet()) {
      if (!other.equals(member) && random.nextDouble() < share) {
        slowLinks.put(member + other, random.nextLong(1000, 8000));
        slowLinks.put(other + member, random.nextBoolean() ? 0 : random.nextLong(8000));
      }
    }
  }

  private void spoil(String member) {
    if (bad.stream().allMatch(member::equals)
        && inForce.seatOf(member).isPresent()
        && isSturdy(2)
        && (!changes || amidChanges || isSettled())) {
      bad.add(member);
      restart(
          member,
          random.nextBoolean()
              ? ModelRaft.Disk.EMPTY
              : any(backups.getOrDefault(member, List.of(ModelRaft.Disk.EMPTY))));
    }
  }

  void restart(String member, ModelRaft.Disk disk) {
    restart(member, disk, seedsOf(member));
  }

  void restart(String member, ModelRaft.Disk disk, List<String> seeds) {
    if (runs.containsKey(member)) {
      world.machine(member).crash();
      if (run(member) == changer) {
        change = Promise.of(true);
      }
    }
    runs.put(member, new ModelRaft(this, member, seeds, world.host(member), disk, withRule));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void elected(String member, long term, long[] log) {
    assertThat(leaders.put(term, member)).as("unsafe: a second leader in term %d", term).isNull();
    committedByTerm.headMap(term).values().forEach(earlier -> assertExtends(log, earlier));
  }

  void committed(long term, long[] log, LedgerMembers list) {
    if (log.length > longest.length && list.isChanged()) {
      inForce = list;
    }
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
