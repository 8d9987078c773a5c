package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.Heartbeat;
import winnow.world.Machine;
import winnow.world.MemoryDisk;
import winnow.world.Weather;
import winnow.world.World;

/** Seeded faults of every kind, one store at a time, while the log moves and is cut. */
class StormTest {
  @Test
  void everyCopyEndsRight() {
    long first = Long.getLong("seed", 0);
    long count = Long.getLong("seeds", System.getProperty("seed") == null ? 30 : 1);
    for (long seed = first; seed < first + count; seed++) {
      try {
        storm(seed);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "replay with: mvn -Dquick -pl replica -am test -Dtest=StormTest -Dseed=" + seed, e);
      }
    }
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(storm(7)).isEqualTo(storm(7)).isNotEqualTo(storm(8));
  }

  private static long storm(long seed) {
    Scene scene = new Scene(seed, 4, 4, (int) (seed % 3));
    World world = scene.world;
    scene.stores.forEach(store -> world.machine(store).setSlowestOffload(200));
    Set<String> harmed = new TreeSet<>();
    for (int round = 0; round < 6; round++) {
      world.wires().setWeather(world.random().nextBoolean() ? Weather.STORMY : Weather.CALM);
      String victim = scene.stores.get(world.random().nextInt(scene.stores.size()));
      MemoryDisk.Backup earlier = world.machine(victim).disk().backUp();
      scene.work(2_000);
      cutLog(scene);
      strike(scene, victim, earlier, harmed);
      scene.work(world.random().nextInt(3_000));
      world.wires().heal();
      world.wires().setWeather(Weather.CALM);
      world.machine(victim).disk().relent();
      if (!world.machine(victim).isUp()) {
        scene.start(victim);
      }
      scene.assertAllCopiesRight();
      // A copy that loses data repairs itself and ends up right, so the repair is what shows it.
      assertThat(scene.stores)
          .filteredOn(store -> scene.counter(store, "replicas_damaged") > 0)
          .isSubsetOf(harmed);
    }
    return world.fingerprint();
  }

  private static void strike(
      Scene scene, String victim, MemoryDisk.Backup earlier, Set<String> harmed) {
    Machine machine = scene.world.machine(victim);
    RandomGenerator random = scene.world.random();
    switch (random.nextInt(7)) {
      case 0 -> machine.crash();
      case 1 -> machine.disk().wipe();
      case 2 -> machine.disk().rollBack(earlier);
      case 3 -> {
        harmed.add(victim);
        machine.disk().tables("partitions").stream().limit(1).forEach(machine.disk()::damage);
      }
      case 4 -> scene.world.wires().partition(List.of(victim), ScriptedLedger.MEMBERS);
      case 5 -> {
        machine.pause();
        scene.work(3_000);
        machine.resume();
      }
      default -> {
        int shift = random.nextInt(4);
        scene.place(at -> IntStream.range(at, at + 3).map(i -> (i + shift) % 4).toArray());
      }
    }
    if (!machine.isUp()) {
      scene.start(victim);
    }
    machine.disk().crashAfter(random.nextInt(1, 200));
  }

  /** Cuts below what every copy has reported durable. */
  private static void cutLog(Scene scene) {
    scene.ledger.cutAt(
        scene.stores.stream()
            .flatMap(store -> scene.ledger.heartbeatOf(store).replicas().stream())
            .mapToLong(Heartbeat.Progress::durable)
            .min()
            .orElse(0));
  }
}
