package winnow.collector;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Lineage;
import winnow.model.codec.Codec;
import winnow.model.log.Notice;
import winnow.world.Weather;

/**
 * Random graphs and histories, judged by brute force. Edits aim at what is being swept, nodes
 * crash, and the limits are so small that a few dozen objects take every path.
 */
class RandomHistoryTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SEEDS = Long.getLong("seeds", 150);

  @TestFactory
  Stream<DynamicTest> reclaimsAllTheGarbageAndNothingElse() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> replay(seed)));
  }

  private static void replay(long seed) {
    try {
      Story story = new Story(seed);
      if (Boolean.getBoolean("trace")) {
        story.scene.ledger.traces = true;
      }
      story.run();
    } catch (AssertionError | RuntimeException e) {
      String command = "./winnow test -pl collector -am -Dtest=RandomHistoryTest -Dseeds=1 -Dseed=";
      throw new AssertionError(e.getMessage() + "\nreplay with: " + command + seed, e);
    }
  }

  private static final class Story {
    private final RandomGenerator random;
    private final Scene scene;

    Story(long seed) {
      random = new SplittableRandom(seed);
      scene =
          new Scene(
              seed,
              seed % 5 == 0 ? CollectorTuning.STANDARD : tinyLimits(),
              seed % 4 == 3 ? Codec.PREVIOUS_SCHEMA : Codec.SCHEMA);
      scene.ledger.early = random.nextInt(4) > 0;
    }

    void run() {
      build(random.nextInt(5, 80));
      boolean faults = random.nextBoolean();
      if (faults) {
        scene.world.wires().setWeather(new Weather(0.005, 0.05, 0.02, 500, 3_000));
      }
      double racing = random.nextDouble(0.4);
      scene.ledger.beforeStep = _ -> race(racing);
      for (int step = random.nextInt(10, 60); step > 0; step--) {
        edit();
        if (faults && random.nextInt(6) == 0) {
          fault();
        }
        scene.world.runFor(random.nextInt(4) == 0 ? random.nextInt(3_000) : random.nextInt(50));
      }
      scene.ledger.beforeStep = _ -> {};
      scene.ledger.append(new Notice.Resume());
      scene.world.wires().setWeather(Weather.CALM);
      Scene.NODES.forEach(scene::restart);
      scene.settle();
      scene.assertIndexIsTheGraph();
    }

    private CollectorTuning tinyLimits() {
      return new CollectorTuning(
          upTo(4),
          upTo(4),
          upTo(8),
          upTo(random.nextBoolean() ? 8 : 200),
          upTo(16),
          upTo(4),
          upTo(8),
          upTo(4),
          1_000,
          new CollectorTuning.Paging(
              upTo(4), 4_096, upTo(4), upTo(4), upTo(3), 64, 4_096, 512 << 10, upTo(4)),
          CollectorTuning.STANDARD.searching(),
          CollectorTuning.STANDARD.sweeping(),
          new CollectorTuning.Early(upTo(4), upTo(4), 120_000),
          new CollectorTuning.Spreading(
              upTo(6) - 1, upTo(4), upTo(4), upTo(4), upTo(3), 120_000, upTo(3)),
          new CollectorTuning.Storage(
              upTo(40), upTo(3), 1, 1, 1, CollectorTuning.STANDARD.storage().hinting()));
    }

    /** A tree with some parent pointers, cross links and missing edges. */
    private void build(int size) {
      double back = random.nextInt(3) / 2.0;
      double cross = random.nextInt(3) / 3.0;
      LongArrayList ids = LongArrayList.of(Ids.ROOT);
      Scene.Edit edit = scene.edit();
      while (ids.size() < size) {
        long parent =
            ids.getLong(random.nextBoolean() ? ids.size() - 1 : random.nextInt(ids.size()));
        long id = newId();
        ids.add(id);
        edit.link(id).link(parent, maybe(0.9, id)).link(id, maybe(back, parent));
        edit.link(id, maybe(cross, ids.getLong(random.nextInt(ids.size()))));
      }
      edit.commit();
    }

    private void edit() {
      Scene.Edit edit = scene.edit();
      for (int change = upTo(3); change > 0; change--) {
        long id = someObject();
        long[] refs = scene.graph.refs(id);
        switch (random.nextInt(7)) {
          case 0, 1, 2 ->
              edit.unlink(id, refs.length == 0 ? id : refs[random.nextInt(refs.length)]);
          case 3, 4 -> edit.link(id, someObject());
          default -> {
            long created = newId();
            edit.link(created, maybe(0.5, someObject())).link(id, maybe(0.6, created));
          }
        }
      }
      edit.tryCommit();
    }

    private void race(double chance) {
      if (random.nextDouble() < chance / 4) {
        scene.ledger.lapseSeals();
      }
      if (random.nextDouble() < chance) {
        scene.world.after(random.nextInt(4), this::edit);
      }
    }

    private void fault() {
      String node = Scene.NODES.get(random.nextInt(Scene.NODES.size()));
      switch (random.nextInt(5)) {
        case 0 -> scene.ledger.append(new Notice.NewLeader(Lineage.Term.NONE));
        case 1 ->
            scene.ledger.append(
                random.nextInt(4) == 0 ? new Notice.Pause("a test") : new Notice.Resume());
        case 2 -> scene.crash(node);
        default -> scene.restart(node);
      }
    }

    private long someObject() {
      IdSet condemned = scene.ledger.condemned().and(scene.graph.living());
      boolean aim = !condemned.isEmpty() && random.nextBoolean();
      long[] ids = (aim ? condemned : scene.graph.living()).toArray();
      return ids[random.nextInt(ids.length)];
    }

    private long newId() {
      return random.nextInt(3) == 0 ? scene.farId() : scene.nearId();
    }

    private long[] maybe(double chance, long id) {
      return random.nextDouble() < chance ? new long[] {id} : new long[0];
    }

    private int upTo(int most) {
      return 1 + random.nextInt(most);
    }
  }
}
